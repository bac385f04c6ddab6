package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/onion"
)

// buildSlotOffer returns the slots of m in round.
func (s *simulation) buildSlotOffer(m *member, round uint64) session.Offer {
	offer := session.Offer{Round: round, Keys: s.keys, AcceptsReads: m.env.Connection.IsBackground}
	if offer.SlotCounts[onion.ClassWrite] = m.slotCount; !offer.AcceptsReads {
		offer.SlotCounts[onion.ClassRead] = m.slotCount
	}
	if m.hasLowDataFrames {
		offer.AcceptsReads, offer.PrefersWrites = true, true
		if offer.OverlaysReply = round%2 == 0; !offer.OverlaysReply {
			offer.SlotCounts[onion.ClassRead] = 0
		}
	}
	return offer
}

func (s *simulation) expectValidSlots(offer session.Offer, slots session.Slots) {
	for class := range onion.Class(onion.ClassCount) {
		if len(slots[class]) > offer.SlotCounts[class] {
			s.t.Fatalf("FillSlots returned %d %v slots, expected at most %d", len(slots[class]), class, offer.SlotCounts[class])
		}
		for _, slot := range slots[class] {
			isPage := slot.Operation.Kind != onion.OperationRead
			if isRead(slot.Operation) != (class == onion.ClassRead) && (!isRead(slot.Operation) || isPage || !offer.AcceptsReads) {
				s.t.Fatalf("FillSlots put an operation of kind %d in a %v slot", slot.Operation.Kind, class)
			}
		}
	}
}

func isRead(operation onion.Operation) bool {
	return operation.Kind == onion.OperationRead || operation.Kind == onion.OperationReadNewest || operation.Kind == onion.OperationReadChunk
}

func readNewestPage(records []onion.Record, pageIndex uint64, pageSize int) onion.Result {
	end := max(len(records)-int(pageIndex)*pageSize, 0)
	return onion.Result{Kind: onion.ResultRecords, RecordCount: getRecordCount(records), Records: records[max(end-pageSize, 0):end]}
}

func readMailbox(records []onion.Record, startIndex uint64, maxCount int) onion.Result {
	start, _ := slices.BinarySearchFunc(records, startIndex, func(record onion.Record, index uint64) int {
		return cmp.Compare(record.Index, index)
	})
	return onion.Result{
		Kind: onion.ResultRecords, RecordCount: getRecordCount(records), Records: records[start:min(len(records), start+maxCount)],
	}
}

// expectRoomForOverlay checks that a write slot reads only beside a page that leaves room for its record.
func (s *simulation) expectRoomForOverlay(offer session.Offer, writeSlots []session.Slot, pages *session.Outcome) {
	if !offer.OverlaysReply || pages == nil ||
		!slices.ContainsFunc(writeSlots, func(slot session.Slot) bool { return isRead(slot.Operation) }) {
		return
	}
	if page := pages.Results[0]; len(page.Records) == s.keys.GetLayout(onion.ClassRead).RecordsPerReply || page.Data != nil {
		s.t.Fatalf("a write slot of round %d reads beside a full page", offer.Round)
	}
}

// findCommittedRound returns the newest round that committed before s.round, or 0.
func (s *simulation) findCommittedRound() uint64 {
	if committed := s.hints[0]; len(committed) > 0 {
		return committed[len(committed)-1].Round
	}
	return 0
}

// servePages answers read slots as of the previous committed round. It returns nil without slots.
func (s *simulation) servePages(m *member, slots []session.Slot, injected fault) *session.Outcome {
	if len(slots) == 0 {
		return nil
	}
	outcome, asOf := &session.Outcome{Class: onion.ClassRead, Round: s.round, Kind: session.OutcomeReplied}, s.findCommittedRound()
	for index, slot := range slots {
		if m.operationCount[onion.OperationRead]++; s.alterSlot != nil {
			s.alterSlot(m, &slot)
		}
		var result onion.Result
		isLost := injected == faultRefused || injected == faultAborted || injected == faultRepliesLost ||
			injected == faultFirstOnionDropped && index == 0
		if !isLost && asOf != 0 && isRead(slot.Operation) {
			records := s.mailboxes[slot.Operation.Address]
			for len(records) > 0 && records[len(records)-1].Round == s.round {
				records = records[:len(records)-1]
			}
			pageSize := s.keys.GetLayout(onion.ClassRead).RecordsPerReply
			if result = readMailbox(records, slot.Operation.StartIndex, pageSize); slot.Operation.Kind == onion.OperationReadNewest {
				result = readNewestPage(records, slot.Operation.PageIndex, pageSize)
			} else if slot.Operation.Kind == onion.OperationReadChunk {
				result = s.readChunk(m, slot.Operation)
			}
			result.AsOf = asOf
		}
		outcome.Results = append(outcome.Results, result)
	}
	return outcome
}

// deliverPages takes the result of servePages. Delayed pages follow those of the next round.
func (s *simulation) deliverPages(m *member, pages *session.Outcome, injected fault) {
	outcomes := []*session.Outcome{pages, m.delayedPages}
	if m.delayedPages = nil; injected == faultRepliesDelayed {
		m.delayedPages, outcomes = pages, outcomes[1:]
	}
	for _, outcome := range outcomes {
		if outcome != nil {
			_ = sessionHandler{m.Client}.HandleOutcome(*outcome)
		}
	}
}

// catchUpSlotCount is a member.slotCount that stands for a catch-up.
const catchUpSlotCount = 64
