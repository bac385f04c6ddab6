package state

// The queue has one row for each sender with an unresolved case.

import (
	"bytes"
	"iter"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// enqueueCase makes an unresolved case its sender's row in the queue if it is their most urgent.
func (t *transaction) enqueueCase(c *hushpb.Case) {
	if c.State == stateClosed {
		return
	}
	sender := c.Message.GetSender()
	entry, queueKey := t.getQueueEntry(sender), buildQueueKey(sender, buildSenderCaseKey(c))
	if entry.UnresolvedCount++; entry.UnresolvedCount == 1 || bytes.Compare(queueKey, entry.QueueKey) < 0 {
		if entry.QueueKey != nil {
			t.deleteKey(entry.QueueKey)
		}
		entry.QueueKey = queueKey
		t.putQueueRow(queueKey, c)
	}
	t.putMessage(senderTable.buildKey([]byte(sender)), entry)
}

// dequeueCase reverses enqueueCase for a case that has left senderCaseTable.
func (t *transaction) dequeueCase(c *hushpb.Case) {
	if c.State == stateClosed {
		return
	}
	sender := c.Message.GetSender()
	entry := t.getQueueEntry(sender)
	t.deleteKey(entry.QueueKey)
	if entry.UnresolvedCount--; entry.UnresolvedCount == 0 {
		t.deleteKey(senderTable.buildKey([]byte(sender)))
	} else if firstKey, caseKey := findFirst(t.scanPrefix(buildSenderPrefix(sender))); firstKey != nil {
		entry.QueueKey = buildQueueKey(sender, firstKey)
		t.putQueueRow(entry.QueueKey, get[hushpb.Case](t.View, caseKey))
		t.putMessage(senderTable.buildKey([]byte(sender)), entry)
	}
}

// getQueueEntry returns a zero entry for a sender without unresolved cases.
func (v *View) getQueueEntry(sender string) *hushpb.SenderQueueEntry {
	return decode[hushpb.SenderQueueEntry](v, v.getBytes(senderTable.buildKey([]byte(sender))))
}

func buildQueueKey(sender string, senderCaseKey []byte) []byte {
	return queueTable.buildKey(senderCaseKey[len(buildSenderPrefix(sender)):])
}

// putQueueRow ends the row with the category, so that a filter reads no case. first is nil after a storage failure.
func (t *transaction) putQueueRow(queueKey []byte, first *hushpb.Case) {
	if first == nil {
		return
	}
	row := buildCaseKey(first)
	if t.hasIndexes {
		row = append(row, byte(first.Category))
	}
	t.putBytes(queueKey, row)
}

// scanQueue yields the matching rows as viewer sees them, from a page token on, each with its own token.
func (v *View) scanQueue(viewer *hushpb.Moderator, filter caseFilter, token []byte) iter.Seq2[[]byte, *hushpb.SenderGroup] {
	return func(yield func([]byte, *hushpb.SenderGroup) bool) {
		for key, row := range v.scanRange(queueTable.buildKey(token), computePrefixEnd(queueTable.buildKey())) {
			mayShowOtherCase := hushpb.CaseState(row[1]) == stateEscalated && !viewer.GetSenior()
			if !mayShowOtherCase && !filter.matchQueueRow(row) {
				continue
			}
			first := get[hushpb.Case](v, row[:len(row)-1])
			sender := first.GetMessage().GetSender()
			if first == nil || isSelf(viewer, sender) {
				continue
			}
			group := &hushpb.SenderGroup{FirstCase: presentCase(first)}
			if v.summarizeUnresolvedCases(sender, group); filter.matchCase(selectRowCase(viewer, group)) && !yield(key[1:], group) {
				return
			}
		}
	}
}

// selectRowCase returns the case that a row shows viewer.
func selectRowCase(viewer *hushpb.Moderator, group *hushpb.SenderGroup) *hushpb.Case {
	if !viewer.GetSenior() && group.FirstOpenCase != nil {
		return group.FirstOpenCase
	}
	return group.FirstCase
}

// ListQueue returns a page of the queue as viewer sees it.
func (v *View) ListQueue(
	viewer *hushpb.Moderator, page *hushpb.Page, filter *hushpb.CaseFilter, nowUnixMs uint64,
) *hushpb.ListQueueResponse {
	response, current := new(hushpb.ListQueueResponse), v.mapClaims(nowUnixMs)
	for token, group := range v.scanQueue(viewer, newCaseFilter(filter, false, nowUnixMs), page.Token) {
		if len(response.Groups) == int(page.Size) {
			response.NextPageToken = bytes.Clone(token)
			break
		}
		sender := group.FirstCase.Message.GetSender()
		group.UnresolvedCount, group.Standing, group.Claim = v.getQueueEntry(sender).UnresolvedCount, v.getStanding(sender), current[sender]
		response.Groups = append(response.Groups, group)
	}
	return response
}

// summarizeUnresolvedCases sets FirstOpenCase and HighestCategory. Within a state, the cases
// without priority descend by category, so the scan ends at the first of them.
func (v *View) summarizeUnresolvedCases(sender string, group *hushpb.SenderGroup) {
	for _, state := range []hushpb.CaseState{stateEscalated, stateOpen} {
		for _, caseKey := range v.scanPrefix(append(buildSenderPrefix(sender), byte(state))) {
			unresolved := get[hushpb.Case](v, caseKey)
			group.HighestCategory = max(group.HighestCategory, unresolved.Category)
			if state == stateOpen && group.FirstOpenCase == nil {
				group.FirstOpenCase = presentCase(unresolved)
			}
			if unresolved.Priority == 0 {
				break
			}
		}
	}
}
