package controlstate

// A chunk store acknowledges no chunk before its record here covers it, and removes none in a handover before the record
// permits that. So a store that is behind its record has lost chunks, and a record that is behind its store has been rolled back.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// GetHoldings returns the shard's record, which is empty if its store has never reported.
func GetHoldings(head *Head, shard uint32) *hushpb.HoldingsRecord {
	if record := head.Holdings[shard]; record != nil {
		return record
	}
	return new(hushpb.HoldingsRecord)
}

// HasEffect reports whether update would change head.
func HasEffect(head *Head, update *hushpb.HoldingsUpdate) bool {
	record := GetHoldings(head, update.Shard)
	return proto.Equal(record, update.Previous) && (!isUnchanged(record, update) ||
		slices.ContainsFunc(update.Losses, func(loss *hushpb.AcceptedLoss) bool { return needsAnnouncement(head, loss) }))
}

func isUnchanged(record *hushpb.HoldingsRecord, update *hushpb.HoldingsUpdate) bool {
	next := update.GetNext()
	return record.Revision != 0 && proto.Equal(record.Marker, next.GetMarker()) && record.HoldsChunks == next.GetHoldsChunks() &&
		record.ExportSerial >= max(next.GetExportSerial(), update.ExportSerial)
}

func (t transaction) updateHoldings(update *hushpb.HoldingsUpdate) {
	if !HasEffect(t.head, update) {
		return
	}
	record, next, announcedRound := GetHoldings(t.head, update.Shard), update.GetNext(), GetLastOpenedRound(t.head)+1
	if update.ExportSerial > record.ExportSerial {
		// This group has lost the record of a handover, so the records of the new owners cannot show whether they have its chunks.
		t.announceLoss(&hushpb.AcceptedLoss{FirstRound: 1, LastRound: next.GetRound(), IsChunksOnly: true}, announcedRound)
	}
	for _, loss := range update.Losses {
		t.announceLoss(loss, announcedRound)
	}
	if t.head.Holdings == nil {
		t.head.Holdings, t.head.FirstHoldingsRound = map[uint32]*hushpb.HoldingsRecord{}, next.GetRound()
		t.announceUnrecordedHandovers()
	}
	t.head.Holdings[update.Shard] = &hushpb.HoldingsRecord{
		Revision: record.Revision + 1, Marker: next.GetMarker(), HoldsChunks: next.GetHoldsChunks(), Round: next.GetRound(),
		ExportSerial: max(record.ExportSerial, next.GetExportSerial(), update.ExportSerial),
	}
}

// announceUnrecordedHandovers announces the chunks of all rounds if the accepted loss precedes the first record, and the tier has had
// several shards. The fourth release handed chunks over without a serial, so nothing shows whether a new owner has lost them.
func (t transaction) announceUnrecordedHandovers() {
	if lossRound := t.head.AcceptedLossRound; lossRound != 0 && lossRound <= t.head.FirstHoldingsRound && len(t.head.FirstCommittedRounds) > 1 {
		t.announceLoss(&hushpb.AcceptedLoss{FirstRound: 1, LastRound: lossRound, IsChunksOnly: true}, GetLastOpenedRound(t.head)+1)
	}
}
