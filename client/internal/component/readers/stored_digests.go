package readers

import (
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/digest"
)

// A run can end before it has followed a group's changes. The next one must not ask for the absence's digests again, because the
// entry would learn that (I10), and without them each version costs a probe of every day in three channels. So the profile keeps
// the group digests while such changes are unread. It omits those of the last day, which would save few probes and delay most opens.

// storedDigest is the value of schema.TableDigests.
type storedDigest struct {
	FirstRound, LastRound uint64
	Hints                 *digest.Hints
}

func (d *storedDigest) buildKey() []byte {
	return schema.TableDigests.BuildKey(schema.EncodeUint64(d.FirstRound))
}

// LoadDigests reads the digests that earlier runs have stored, and deletes the expired ones.
func (t *Table) LoadDigests() {
	for _, stored := range database.ListValues[storedDigest](&t.DB, schema.TableDigests.BuildKey()) {
		if stored.LastRound < t.Clock.GetFirstLiveRound(t.Clock.BroadcastRound) {
			t.DB.Delete(stored.buildKey())
		} else {
			t.storedDigests, t.LastDigestRound = append(t.storedDigests, stored), stored.LastRound
		}
	}
}

// StoreDigests follows the matching of a group digest. It stores the retained ones if a group may have an unread change.
func (t *Table) StoreDigests() {
	dayRounds, newestRound := digest.NewSpans(t.Network).DayRounds, t.GetNewestRound()
	if !slices.ContainsFunc(t.Pending, func(r *Reader) bool { return r.Kind == schema.ChannelChange || r.Kind == schema.ChannelFork }) {
		return
	}
	for _, index := range t.Broadcast.retained {
		count := len(t.storedDigests)
		if index.Digest != nil && index.LastRound+dayRounds < newestRound && count < maxRetainedIndexCount &&
			(count == 0 || t.storedDigests[count-1].LastRound < index.FirstRound) {
			stored := &storedDigest{index.FirstRound, index.LastRound, index.Digest}
			t.DB.PutValue(stored.buildKey(), stored)
			t.storedDigests = append(t.storedDigests, stored)
		}
	}
}

func (t *Table) deleteStoredDigests() {
	if len(t.storedDigests) > 0 {
		t.DB.DeletePrefix(schema.TableDigests.BuildKey())
		t.storedDigests = nil
	}
}

// probeUnlistedDays is probeDays, except for the mailboxes that a stored digest rules out.
func (t *Table) probeUnlistedDays(r *Reader, firstRound, lastRound uint64) {
	for _, stored := range t.storedDigests {
		if !r.IsBroadcast() || stored.LastRound < firstRound || stored.FirstRound > lastRound {
			continue
		}
		t.probeDays(r, firstRound, max(stored.FirstRound, 1)-1)
		index := session.Index{FirstRound: stored.FirstRound, LastRound: stored.LastRound, Digest: stored.Hints}
		t.MatchDigest(r, index, firstRound, lastRound, true)
		firstRound = stored.LastRound + 1
	}
	t.probeDays(r, firstRound, lastRound)
}
