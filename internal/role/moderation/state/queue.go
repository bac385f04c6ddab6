package state

// The queue has one row for each sender with an unresolved case.

import (
	"bytes"
	"iter"
	"math"
	"slices"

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
		yieldRow := func(key, row []byte) bool {
			first := get[hushpb.Case](v, row[:len(row)-1])
			sender := first.GetMessage().GetSender()
			if first == nil || isSelf(viewer, sender) {
				return true
			}
			group := &hushpb.SenderGroup{FirstCase: presentCase(first)}
			v.summarizeUnresolvedCases(sender, group)
			return !filter.matchCase(selectRowCase(viewer, group)) || yield(key[1:], group)
		}
		start := queueTable.buildKey(token)
		var escalated []queueRow
		if !viewer.GetSenior() {
			escalated = v.listEscalatedRows(start)
		}
		for key, row := range v.scanRange(start, computePrefixEnd(queueTable.buildKey())) {
			if hushpb.CaseState(row[1]) == stateEscalated && !viewer.GetSenior() || !filter.matchQueueRow(row) {
				continue
			}
			for ; len(escalated) > 0 && bytes.Compare(escalated[0].key, key) < 0; escalated = escalated[1:] {
				if !yieldRow(escalated[0].key, escalated[0].value) {
					return
				}
			}
			if !yieldRow(key, row) {
				return
			}
		}
		for _, row := range escalated {
			if !yieldRow(row.key, row.value) {
				return
			}
		}
	}
}

type queueRow struct{ key, value []byte }

// listEscalatedRows returns the rows of senders with an escalated case, in a junior's order from the key start on.
// A junior's row shows the sender's first open case if there is one, and so takes the key of that case.
// Any other row is last, because a junior can close none of its cases.
func (v *View) listEscalatedRows(start []byte) (rows []queueRow) {
	for key, value := range v.scanPrefix(queueTable.buildKey([]byte{byte(stateEscalated)})) {
		sender := get[hushpb.Case](v, value[:len(value)-1]).GetMessage().GetSender()
		if senderCaseKey, _ := findFirst(v.scanPrefix(append(buildSenderPrefix(sender), byte(stateOpen)))); senderCaseKey != nil {
			key = buildQueueKey(sender, senderCaseKey)
		} else {
			key = queueTable.buildKey([]byte{math.MaxUint8}, key[2:])
		}
		if bytes.Compare(key, start) >= 0 {
			rows = append(rows, queueRow{bytes.Clone(key), bytes.Clone(value)})
		}
	}
	slices.SortFunc(rows, func(first, second queueRow) int { return bytes.Compare(first.key, second.key) })
	return rows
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
