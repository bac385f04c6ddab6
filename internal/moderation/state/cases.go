package state

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/hushpb"
)

const (
	stateEscalated = hushpb.CaseState_CASE_STATE_ESCALATED
	stateOpen      = hushpb.CaseState_CASE_STATE_OPEN
	stateClosed    = hushpb.CaseState_CASE_STATE_CLOSED

	// maxDeletedCases bounds the work of one Expire command.
	maxDeletedCases = 1000
)

// buildTimePrefix returns where unixMs falls among the cases of a state. Unresolved cases ascend by
// due time, and closed cases descend by closing time.
func buildTimePrefix(state hushpb.CaseState, unixMs uint64) []byte {
	if state == stateClosed {
		unixMs = ^unixMs
	}
	return caseTable.buildKey([]byte{byte(state)}, encodeUint64(unixMs))
}

func buildCaseKey(c *hushpb.Case) []byte {
	if c.State == stateClosed {
		return append(buildTimePrefix(c.State, c.ClosedUnixMs), c.Id...)
	}
	return append(buildTimePrefix(c.State, c.DueUnixMs), c.Id...)
}

func buildSenderPrefix(sender string) []byte {
	return senderCaseTable.buildKey([]byte(sender), []byte{0})
}

// buildSenderCaseKey ends with the case's urgency: state, descending category, time and ID.
func buildSenderCaseKey(c *hushpb.Case) []byte {
	return slices.Concat(buildSenderPrefix(c.Message.GetSender()), []byte{byte(c.State), ^byte(c.Category)}, buildCaseKey(c)[2:])
}

// HasCase reports whether a case exists.
func (v *View) HasCase(id string) bool { return v.getBytes(caseIDTable.buildKey([]byte(id))) != nil }

func (v *View) findCase(id string) *hushpb.Case {
	if key := v.getBytes(caseIDTable.buildKey([]byte(id))); key != nil {
		return get[hushpb.Case](v, key)
	}
	return nil
}

// fileReport opens or joins a case. Joining can only raise the category and advance the due time,
// and does not change a closed case.
func (t *transaction) fileReport(report *hushpb.FiledReport) {
	filed := report.Case
	previous := t.findCase(filed.Id)
	updated := proto.CloneOf(previous)
	switch {
	case previous == nil && report.Evidence == nil:
		return // The case expired after the proposer saw it.
	case previous == nil:
		updated, filed.State = filed, stateOpen
		t.put(evidenceTable.buildKey([]byte(filed.Id)), report.Evidence)
		if filed.Message.Sender != "" {
			t.addMember(report.SenderKey) // A rollback may have lost the member.
		}
	case previous.State == stateClosed:
		t.addLateReporter(previous, report)
		return
	}
	if t.addReporter(filed.Id, report.Reporter) {
		updated.ReportCount++
	}
	updated.Category = max(updated.Category, filed.Category)
	updated.ReportedUnixMs = min(updated.ReportedUnixMs, filed.ReportedUnixMs)
	updated.DueUnixMs = min(updated.DueUnixMs, filed.DueUnixMs)
	t.replaceCase(previous, updated)
}

// replaceCase is the one writer of caseTable and its indexes. previous is nil for a new case, and
// updated is nil to delete one.
func (t *transaction) replaceCase(previous, updated *hushpb.Case) {
	if previous != nil && updated != nil && slices.Equal(buildSenderCaseKey(previous), buildSenderCaseKey(updated)) {
		t.put(buildCaseKey(updated), updated)
		return
	}
	if previous != nil {
		t.delete(buildCaseKey(previous))
		t.delete(caseIDTable.buildKey([]byte(previous.Id)))
		t.delete(buildSenderCaseKey(previous))
		t.countCase(previous, -1)
	}
	if updated != nil {
		key := buildCaseKey(updated)
		t.put(key, updated)
		t.putBytes(caseIDTable.buildKey([]byte(updated.Id)), key)
		t.putBytes(buildSenderCaseKey(updated), key)
		t.countCase(updated, +1)
	}
}

// countCase updates the totals and the sender's queue row after a case was added (+1) or removed (-1).
func (t *transaction) countCase(c *hushpb.Case, change int) {
	t.Totals.CaseCounts[c.State] += uint64(change)
	if c.State == stateClosed {
		return
	}
	senderKey, prefix := senderTable.buildKey([]byte(c.Message.GetSender())), buildSenderPrefix(c.Message.GetSender())
	entry := decode[hushpb.SenderQueueEntry](t.View, t.getBytes(senderKey))
	if entry.QueueKey != nil {
		t.delete(entry.QueueKey)
	}
	if entry.UnresolvedCount += uint64(change); entry.UnresolvedCount == 0 {
		t.delete(senderKey)
		return
	}
	if firstKey, caseKey := findFirst(t.scanPrefix(prefix)); firstKey != nil {
		entry.QueueKey = queueTable.buildKey(firstKey[len(prefix):])
		t.putBytes(entry.QueueKey, caseKey)
		t.put(senderKey, entry)
	}
}

func (v *View) scanClosedBefore(unixMs uint64) iter.Seq2[[]byte, []byte] {
	return v.scanRange(computePrefixEnd(buildTimePrefix(stateClosed, unixMs)), computePrefixEnd(caseTable.buildKey()))
}

// HasCaseClosedBefore reports whether an Expire command with this start time has a case to delete.
func (v *View) HasCaseClosedBefore(unixMs uint64) bool {
	key, _ := findFirst(v.scanClosedBefore(unixMs))
	return key != nil
}

// deleteClosedCases deletes only cases whose messages' keys are erased, so no replay can reopen them.
func (t *transaction) deleteClosedCases(beforeUnixMs uint64) {
	deletedCount := 0
	for _, value := range t.scanClosedBefore(beforeUnixMs) {
		closed := decode[hushpb.Case](t.View, value)
		t.replaceCase(closed, nil)
		t.delete(evidenceTable.buildKey([]byte(closed.Id)))
		if deletedCount++; deletedCount == maxDeletedCases {
			return
		}
	}
}
