package shardstate

import (
	"bytes"

	"hushmarket.example/hush/internal/replica/kv"
)

// eraseIntervalRounds spaces the erase passes, to keep Pebble's range tombstones few.
const eraseIntervalRounds = 16

func subtractRounds(round, count uint64) uint64 { return round - min(round, count) }

// findEraseEnd returns the round below which no result can show a record. It is derived from a
// committed round, which every hop and the control group checked against their clocks (invariant I9).
func (c Config) findEraseEnd(head *Head) uint64 {
	var round uint64
	if len(head.CommittedRounds) > 0 {
		round = head.CommittedRounds[0].Round
	} else if head.LastDecision.GetCommitted() {
		round = head.LastDecision.Round
	}
	return subtractRounds(round, c.LifetimeRounds) / eraseIntervalRounds * eraseIntervalRounds
}

// IsEraseDue reports whether an Erase command has work to do.
func (c Config) IsEraseDue(head *Head) bool {
	return len(head.EraseKey) > 0 || c.findEraseEnd(head) > head.EraseEndRound
}

// eraseExpired continues a pass over the expired records, which name the mailboxes to trim.
// It deletes the pages of each round that it completes.
func (t transaction) eraseExpired() {
	if !t.IsEraseDue(t.head) {
		return
	}
	if len(t.head.EraseKey) == 0 {
		t.head.EraseKey, t.head.EraseEndRound = kv.BuildKey(pageTable, t.head.EraseEndRound), t.findEraseEnd(t.head)
	}
	start, end := t.head.EraseKey, kv.BuildKey(pageTable, t.head.EraseEndRound)
	t.head.EraseKey = nil
	var removals []*change
	firstRound, endRound := t.head.EraseEndRound, t.head.EraseEndRound
	for key, loadPage := range t.Scan(start, end) {
		round, _ := kv.ParseKey(key)
		firstRound = min(firstRound, round)
		if len(removals) >= t.BatchKeys {
			t.head.EraseKey, endRound = bytes.Clone(key), round
			break
		}
		for _, expired := range t.parsePage(key, loadPage()) {
			removals = append(removals, &change{address: expired.getAddress()})
		}
	}
	// A record has no link if it is a duplicate or its partition has moved away.
	t.updateMailboxes(removals, func(m *mailbox, _ *change) { m.removeFirstLink(t.head.EraseEndRound) })
	t.describePageLog().DeleteValues(t.Writer, firstRound, kv.BuildKey(pageTable, endRound))
	if t.head.EraseKey != nil || t.head.EraseEndRound+t.LifetimeRounds < t.head.ReportHoldRound {
		return
	}
	t.eraseReports(subtractRounds(t.head.EraseEndRound, t.ReportRounds-t.LifetimeRounds))
}

// eraseReports deletes the reports that any shard first stored before endRound.
func (t transaction) eraseReports(endRound uint64) {
	t.DeleteRange([]byte{reportTable}, kv.BuildKey(reportTable, endRound))
	var expiryKeys [][]byte
	for key := range t.Scan([]byte{expiryTable}, kv.BuildKey(expiryTable, endRound)) {
		expiryKeys = append(expiryKeys, bytes.Clone(key))
	}
	for _, key := range expiryKeys {
		_, reportKey := kv.ParseKey(key)
		t.Delete(reportKey)
		t.Delete(key)
	}
}

// holdReportsAfterOutage precedes the commit of round. Rounds stop a few epochs after moderation does, so a report can
// expire unread only across a long gap between commits. Moderation then gets the reports' grace period to read them.
func (t transaction) holdReportsAfterOutage(round uint64) {
	if count := len(t.head.CommittedRounds); t.version >= 3 && count > 0 && round-t.head.CommittedRounds[count-1].Round > t.LifetimeRounds/2 {
		t.head.ReportHoldRound = round + t.ReportRounds - t.LifetimeRounds
	}
}
