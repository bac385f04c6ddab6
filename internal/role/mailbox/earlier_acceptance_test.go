package mailbox_test

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// Every server is restored, and the entry's backup is newer than the mailbox tier's. An earlier acceptance covers the difference.
func TestLossUnderAnEarlierAcceptanceIsAnnouncedInANewRound(t *testing.T) {
	t.Parallel()
	h, address := startHarness(t, 1), [onion.AddressSize]byte{31: 1}
	h.commitWrite(address)
	h.editControlNodes(saveBackup)
	lostRound, _ := h.commitWrite(address)
	var entryDecision *hushpb.Signed
	h.chain.updateState(func() { entryDecision = h.chain.lastDecision })
	entryRound := h.round
	h.updateTopology(func(topology *hushpb.Topology) { topology.AcceptedLossRound = entryRound })
	indexedRound := h.runRounds(3).Round
	time.Sleep(time.Until(h.Network.CloseTime(indexedRound))) // The harness opens rounds early.

	h.round = entryRound
	h.chain.updateState(func() { h.chain.lastDecision = entryDecision })
	h.editControlNodes(restoreBackup)
	h.commitWrite(address)
	if !h.isLossAnnounced(lostRound, indexedRound) {
		t.Errorf("no index after round %d announces the loss of round %d", indexedRound, lostRound)
	}
}
