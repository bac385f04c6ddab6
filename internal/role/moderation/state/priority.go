package state

import (
	"bytes"
	"encoding/binary"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// encodeUrgency orders the cases of one state: by priority, then by category, and repeat reviews last. Within a
// priority the newest day is first, so the tokens that a flood spent on earlier days do not add up ahead of a report.
func encodeUrgency(c *hushpb.Case) []byte {
	switch {
	case c.Priority > 0:
		return binary.BigEndian.AppendUint32([]byte{^(byte(reportwire.CategoryThreat) + byte(c.Priority))}, ^c.PriorityDay)
	case c.IsRepeat:
		return []byte{^byte(0)}
	}
	return []byte{^byte(c.Category)}
}

// parseUrgency decodes the end of a key in senderCaseTable. dueUnixMs is valid only for an unresolved case.
func parseUrgency(urgency []byte) (state hushpb.CaseState, dueUnixMs uint64) {
	due := urgency[2:]
	if hasPriority := ^urgency[1] > byte(reportwire.CategoryThreat); hasPriority {
		due = due[4:]
	}
	return hushpb.CaseState(urgency[0]), binary.BigEndian.Uint64(due)
}

// raiseUrgency adds the category and priority of a report to an unresolved case.
func raiseUrgency(c, filed *hushpb.Case) {
	c.IsRepeat = c.IsRepeat && filed.Priority == 0 && filed.Category <= c.Category
	c.Category = max(c.Category, filed.Category)
	if filed.Priority > c.Priority || filed.Priority == c.Priority && filed.PriorityDay > c.PriorityDay {
		c.Priority, c.PriorityDay = filed.Priority, filed.PriorityDay
	}
}

// spendToken removes the priority of a report whose token was spent before.
func (t *transaction) spendToken(report *hushpb.FiledReport) {
	if report.Case.Priority == 0 {
		return
	}
	key := tokenTable.buildKey(encodeUint64(report.TokenExpiresUnixMs), report.TokenTag)
	if t.getBytes(key) != nil {
		report.Case.Priority, report.Case.PriorityDay = 0, 0
		return
	}
	t.putBytes(key, []byte{})
}

// deleteSpentTokens forgets the tokens that expired before unixMs.
func (t *transaction) deleteSpentTokens(unixMs uint64) {
	t.deleteRange(tokenTable.buildKey(), tokenTable.buildKey(encodeUint64(unixMs)))
}

func buildHolderKey(memberKey []byte) []byte {
	return holderTable.buildKey([]byte(formatFingerprint(memberKey)))
}

// NeedsRegistration reports whether join offers the first priority key of its member.
func (v *View) NeedsRegistration(join *hushpb.ModerationCommand_Join) bool {
	return len(join.PriorityKey) > 0 && v.getBytes(buildHolderKey(join.MemberKey)) == nil
}

// IsRegistered reports whether join offers the one priority key of its member.
func (v *View) IsRegistered(join *hushpb.ModerationCommand_Join) bool {
	return len(join.PriorityKey) > 0 && bytes.Equal(v.getBytes(buildHolderKey(join.MemberKey)), join.PriorityKey)
}

// registerPriorityKey keeps a member's first key, because each key has a budget of its own.
func (t *transaction) registerPriorityKey(join *hushpb.ModerationCommand_Join) {
	if t.NeedsRegistration(join) {
		t.putBytes(buildHolderKey(join.MemberKey), join.PriorityKey)
	}
}
