package client

import (
	"slices"

	"hushmarket.example/hush/internal/client/session"
)

// discardAbortedAttempts takes an index whose rounds from firstRound on were decided while this client was online,
// and are in no earlier index. Those that did not commit were aborted, because the client would have seen a commit.
func (o *outbox) discardAbortedAttempts(index session.Index, firstRound uint64) {
	isAborted := func(round uint64) bool { return round >= firstRound && index.IsUncommitted(round) }
	for _, entry := range o.entries {
		for _, fragment := range entry.Fragments {
			if slices.ContainsFunc(fragment.UnansweredRounds, isAborted) {
				fragment.UnansweredRounds = slices.DeleteFunc(fragment.UnansweredRounds, isAborted)
				o.db.SaveRecord(entry)
			}
		}
	}
}
