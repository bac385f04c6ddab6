package liverows

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/live"
)

func TestSheddingKeepsTheTrackerHealthyAndTheMixReadsDistantRows(t *testing.T) {
	for period, expectedClaim := range map[uint64]bool{2: false, live.MaxQueryPeriod: true} {
		tracker, table, channel := NewTracker(nil), new(Table), new(modelChannel)
		tracker.AddChannel(channel, false)
		round := period
		for ; round <= 3*period; round++ {
			offerOrdinals(table, channel, round, 8)
			if tracker.MatchOffer(table, round%period == 0); round%period == 0 {
				tracker.answeredRound.Store(round)
			}
			if !tracker.IsHealthy(round) {
				t.Fatalf("period %d: the tracker is unhealthy in round %d", period, round)
			}
		}
		offerOrdinals(table, channel, round, 8, 0)
		tracker.MatchOffer(table, false)
		if isClaimed := tracker.ClaimRecord(Progress{Channel: channel, LastRound: 100}, 0, round, round); isClaimed != expectedClaim {
			t.Errorf("period %d: ClaimRecord returned %t, expected %t", period, isClaimed, expectedClaim)
		}
		for range live.MaxQueryPeriod + graceRounds {
			round++
			offerOrdinals(table, channel, round, 8)
			tracker.MatchOffer(table, false)
		}
		if tracker.IsHealthy(round) {
			t.Errorf("period %d: offers without any query keep the tracker healthy", period)
		}
	}
}
