package client

import (
	"math"

	"hushmarket.example/hush/client/internal/database"
)

// A group's paused link is read, because the members whom the lost profile added may await their welcomes. Its
// unanswered requests are skipped, and are read again when the pause ends.

func (r *linkRecord) isReadingPaused() bool { return r.IsPaused && r.GroupID.isZero() }

func (r *linkRecord) buildSkippedRoundKey() []byte { return buildScopedKey(r.ID, identifier{}) }

// recordSkippedRequest takes the round of a request's head on a paused link.
func (t *linkTable) recordSkippedRequest(link *linkRecord, round uint64) {
	if firstRound := database.FindTransient[uint64](&t.db, link.buildSkippedRoundKey()); firstRound != nil {
		round = min(round, *firstRound)
	}
	database.PutTransient(&t.db, link.buildSkippedRoundKey(), t.clock.getCurrentRound(), round)
}

// setLinkPaused sets link.IsPaused. The caller saves link.
func (t *linkTable) setLinkPaused(link *linkRecord, isPaused bool) {
	link.IsPaused = isPaused
	if firstRound := database.FindTransient[uint64](&t.db, link.buildSkippedRoundKey()); firstRound != nil && !isPaused {
		t.db.Delete(link.buildSkippedRoundKey())
		t.readers.rereadRounds(t.readers.findLinkReader(link), roundRange{*firstRound, math.MaxUint64})
	}
}
