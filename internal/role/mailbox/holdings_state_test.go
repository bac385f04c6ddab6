package mailbox_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
)

func TestHoldingsUpdateNeedsTheCurrentRecord(t *testing.T) {
	h := newDigestHistory(t, smallSpans, 1)
	h.decideRound(true)
	applyUpdate := func(update *hushpb.HoldingsUpdate) *hushpb.HoldingsRecord {
		update.Shard = 1
		h.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Holdings{Holdings: update}})
		return controlstate.GetHoldings(h.Head, 1)
	}
	first := &hushpb.HoldingsUpdate{Previous: new(hushpb.HoldingsRecord), Next: &hushpb.HoldingsRecord{Round: 2}}
	empty := applyUpdate(first)
	holding := applyUpdate(&hushpb.HoldingsUpdate{Previous: empty, Next: &hushpb.HoldingsRecord{HoldsChunks: true, ExportSerial: 1}})
	unchanged := &hushpb.HoldingsUpdate{Previous: holding, Next: holding, ExportSerial: 1}
	for _, stale := range []*hushpb.HoldingsUpdate{first, {Previous: empty, Next: empty}, unchanged} {
		if record := applyUpdate(stale); !record.HoldsChunks || !proto.Equal(record, holding) || len(h.Head.Losses) > 0 {
			t.Fatalf("update %v left record %v and losses %v, expected no change", stale, record, h.Head.Losses)
		}
	}

	// The store has removed chunks in a handover that this state never permitted.
	applyUpdate(&hushpb.HoldingsUpdate{Previous: holding, Next: &hushpb.HoldingsRecord{Round: 9}, ExportSerial: 2})
	expected := &hushpb.AcceptedLoss{FirstRound: 1, LastRound: 9, AnnouncedRound: h.round + 1, IsChunksOnly: true}
	if len(h.Head.Losses) != 1 || !proto.Equal(h.Head.Losses[0], expected) {
		t.Errorf("the losses are %v, expected only %v", h.Head.Losses, expected)
	}
}
