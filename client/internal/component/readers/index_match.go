package readers

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
)

// A catch-up reveals channels: a group's next version, or the links in the profile log. Their digests have passed by then.
// So the indexes stay in memory until the absence has been read, and such a channel costs no read unless they list it.

const (
	// maxRetainedIndexCount exceeds the digests of 30 days. An index of over maxRetainedRoundCount rounds' hints is not retained.
	maxRetainedIndexCount = 8192
	maxRetainedRoundCount = 256
	// maxRecentIndexCount covers the broadcast indexes that precede the bucket's index which shows a loss.
	maxRecentIndexCount = 2
)

// RetainIndex takes each new index. It retains a run of consecutive ones that starts with a digest.
func (t *Table) RetainIndex(index session.Index) {
	readers := t.SelectIndex(index.IsBroadcast)
	if index.IsBroadcast {
		readers.addRecentIndex(index)
	}
	if count := len(readers.retained); count >= maxRetainedIndexCount ||
		count > 0 && readers.retained[count-1].LastRound+1 != index.FirstRound {
		readers.retained = nil
	}
	switch {
	case index.Digest != nil:
		index.Rounds, t.LastDigestRound = nil, max(t.LastDigestRound, index.LastRound)
		readers.retained = append(readers.retained, index)
	case len(readers.retained) > 0 && len(index.Rounds) <= maxRetainedRoundCount:
		readers.retained = append(readers.retained, index)
	}
}

// addRecentIndex spares a member who is online the probes of its groups' fork channels. Each run of uncommitted rounds adds
// those channels, from its end on. All members would read them at once, just after an overload, and every post would wait.
func (r *IndexReaders) addRecentIndex(index session.Index) {
	switch count := len(r.recent); {
	case index.Digest != nil || len(index.Rounds) > maxRetainedRoundCount:
		r.recent = nil
	case count > 0 && r.recent[count-1].LastRound+1 != index.FirstRound:
		r.recent = []session.Index{index}
	default:
		r.recent = append(slices.Delete(r.recent, 0, max(count+1-maxRecentIndexCount, 0)), index)
	}
}

func (t *Table) ReleaseIndexes() {
	t.deleteStoredDigests()
	t.Broadcast.recent = nil
	t.bucket.retained, t.Broadcast.retained, t.LastDigestRound, t.prefetches = nil, nil, 0, nil
}

// MatchDigest gives r a probe of each mailbox that index, a digest of r's kind, lists from firstRound to lastRound.
// A group's address is never tested against a bucket's digest: the exit could plant it there, and learn its members' buckets.
func (t *Table) MatchDigest(r *Reader, index session.Index, firstRound, lastRound uint64, isDaily bool) {
	for firstRound, lastRound = max(firstRound, index.FirstRound), min(lastRound, index.LastRound); firstRound <= lastRound; {
		period := channel.FindPeriod(t.Network, firstRound, isDaily)
		if index.Digest.Contains(r.BuildMailbox(period).DeriveAddress()) {
			t.UpdateCursor(r, period, func(cursor *channel.Cursor) { cursor.AddProbe(firstRound, min(period.LastRound, lastRound)) })
		}
		firstRound = period.LastRound + 1
	}
}

// ProbeChannel finds the records of r's daily mailboxes from firstRound to lastRound, whose hints were not examined for r.
// It reads each mailbox that the retained indexes do not rule out.
func (t *Table) ProbeChannel(r *Reader, firstRound, lastRound uint64) {
	if r == nil {
		return
	}
	firstRound = max(firstRound, t.Clock.GetFirstLiveRound(lastRound))
	if r.Kind == schema.ChannelFork {
		firstRound = max(firstRound, t.conversations.ByID[r.OwnerID].Group.FindRetainedChannel(r.Key).FirstRound)
	}
	retained := t.SelectIndex(r.IsBroadcast()).retained
	if len(retained) == 0 && r.Kind == schema.ChannelFork {
		retained = t.Broadcast.recent
	}
	if len(retained) == 0 || firstRound > lastRound {
		t.probeUnlistedDays(r, firstRound, lastRound)
		return
	}
	if r.Kind == schema.ChannelContact { // See findFirstShownRound.
		firstRound = channel.FindPeriod(t.Network, firstRound, true).FirstRound
	}
	t.probeUnlistedDays(r, firstRound, min(lastRound, max(retained[0].FirstRound, 1)-1))
	t.matchRetainedIndexes(r, retained, firstRound, lastRound)
	t.probeDays(r, max(firstRound, retained[len(retained)-1].LastRound+1), lastRound)
}

func (t *Table) probeDays(r *Reader, firstRound, lastRound uint64) {
	for firstRound <= lastRound {
		period := channel.FindPeriod(t.Network, firstRound, true)
		t.UpdateCursor(r, period, func(cursor *channel.Cursor) { cursor.AddProbe(firstRound, min(period.LastRound, lastRound)) })
		firstRound = period.LastRound + 1
	}
}

func (t *Table) matchRetainedIndexes(r *Reader, retained []session.Index, firstRound, lastRound uint64) {
	var matcher channel.Matcher
	matcher.AppendKey(r.Key.DeriveHintKey())
	for _, index := range retained {
		if index.Digest != nil {
			t.MatchDigest(r, index, firstRound, lastRound, true)
		}
		for _, hints := range index.Rounds {
			if firstRound <= hints.Round && hints.Round <= lastRound {
				matcher.Match(hints, func(int, bool) { t.probeDays(r, hints.Round, hints.Round) })
			}
		}
	}
}

// ProbeAnswers is ProbeChannel for each channel that may hold the answer to joining, from firstRound on.
func (t *Table) ProbeAnswers(conversation *schema.Conversation, joining *schema.Joining, firstRound, lastRound uint64) {
	t.ProbeChannel(t.FindReader(conversation.ID, joining.GetWatch().Key), firstRound, lastRound)
	if joining.IsShared() { // A packed welcome is not repeated.
		t.ProbeChannel(t.FindReader(conversation.ID, joining.ApprovalKey), firstRound, t.Clock.BroadcastRound)
	}
}
