package links

import (
	"math"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
)

// A group's paused link is read, because the members whom the lost profile added may await their welcomes. Its
// unanswered requests are skipped, and are read again when the pause ends.

func buildSkippedRoundKey(r *schema.Link) []byte { return schema.BuildScopedKey(r.ID, schema.ID{}) }

// RecordSkippedRequest takes the round of a request's head on a paused link.
func (t *Table) RecordSkippedRequest(link *schema.Link, round uint64) {
	if firstRound := database.FindTransient[uint64](&t.DB, buildSkippedRoundKey(link)); firstRound != nil {
		round = min(round, *firstRound)
	}
	database.PutTransient(&t.DB, buildSkippedRoundKey(link), t.Clock.GetCurrentRound(), round)
}

// SetLinkPaused sets link.IsPaused. The caller saves link.
func (t *Table) SetLinkPaused(link *schema.Link, isPaused bool) {
	link.IsPaused = isPaused
	if firstRound := database.FindTransient[uint64](&t.DB, buildSkippedRoundKey(link)); firstRound != nil && !isPaused {
		t.DB.Delete(buildSkippedRoundKey(link))
		t.readers.RereadRounds(t.readers.FindLinkReader(link), schema.RoundRange{FirstRound: *firstRound, LastRound: math.MaxUint64})
	}
}
