package client

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/internal/client/session"
)

// A catch-up reveals channels: a group's next version, or the links in the profile log. Their digests have passed by then.
// So the indexes stay in memory until the absence has been read, and such a channel costs no read unless they list it.

const (
	// maxRetainedIndexCount exceeds the digests of 30 days. An index of over maxRetainedRoundCount rounds' hints is not retained.
	maxRetainedIndexCount = 8192
	maxRetainedRoundCount = 256
)

// retainIndex takes each new index. It retains a run of consecutive ones that starts with a digest.
func (t *readerTable) retainIndex(index session.Index) {
	readers := t.selectIndex(index.IsBroadcast)
	if count := len(readers.retained); count >= maxRetainedIndexCount || count > 0 && readers.retained[count-1].LastRound+1 != index.FirstRound {
		readers.retained = nil
	}
	switch {
	case index.Digest != nil:
		index.Rounds, t.lastDigestRound = nil, max(t.lastDigestRound, index.LastRound)
		readers.retained = append(readers.retained, index)
	case len(readers.retained) > 0 && len(index.Rounds) <= maxRetainedRoundCount:
		readers.retained = append(readers.retained, index)
	}
}

func (t *readerTable) releaseIndexes() {
	t.bucket.retained, t.broadcast.retained, t.lastDigestRound = nil, nil, 0
}

// matchDigest gives r a probe of each mailbox that index, a digest of r's kind, lists from firstRound to lastRound.
// A group's address is never tested against a bucket's digest: the exit could plant it there, and learn its members' buckets.
func (t *readerTable) matchDigest(r *reader, index session.Index, firstRound, lastRound uint64, isDaily bool) {
	for firstRound, lastRound = max(firstRound, index.FirstRound), min(lastRound, index.LastRound); firstRound <= lastRound; {
		period := channel.FindPeriod(t.network, firstRound, isDaily)
		if index.Digest.Contains(r.buildMailbox(period).DeriveAddress()) {
			t.updateCursor(r, period, func(cursor *channel.Cursor) { cursor.AddProbe(firstRound, min(period.LastRound, lastRound)) })
		}
		firstRound = period.LastRound + 1
	}
}

// probeChannel finds the records of r's daily mailboxes from firstRound to lastRound, whose hints were not examined for r.
// It reads each mailbox that the retained indexes do not rule out.
func (t *readerTable) probeChannel(r *reader, firstRound, lastRound uint64) {
	if r == nil {
		return
	}
	firstRound = max(firstRound, t.clock.getFirstLiveRound(lastRound))
	if r.kind == channelFork {
		firstRound = max(firstRound, t.conversations.byID[r.ownerID].Group.findRetainedChannel(r.key).FirstRound)
	}
	retained := t.selectIndex(r.isBroadcast()).retained
	if len(retained) == 0 || firstRound > lastRound {
		t.probeDays(r, firstRound, lastRound)
		return
	}
	if r.kind == channelContact { // See findFirstShownRound.
		firstRound = channel.FindPeriod(t.network, firstRound, true).FirstRound
	}
	t.probeDays(r, firstRound, min(lastRound, max(retained[0].FirstRound, 1)-1))
	t.matchRetainedIndexes(r, retained, firstRound, lastRound)
	t.probeDays(r, max(firstRound, retained[len(retained)-1].LastRound+1), lastRound)
}

func (t *readerTable) probeDays(r *reader, firstRound, lastRound uint64) {
	for firstRound <= lastRound {
		period := channel.FindPeriod(t.network, firstRound, true)
		t.updateCursor(r, period, func(cursor *channel.Cursor) { cursor.AddProbe(firstRound, min(period.LastRound, lastRound)) })
		firstRound = period.LastRound + 1
	}
}

func (t *readerTable) matchRetainedIndexes(r *reader, retained []session.Index, firstRound, lastRound uint64) {
	var matcher channel.Matcher
	matcher.AppendKey(r.key.DeriveHintKey())
	for _, index := range retained {
		if index.Digest != nil {
			t.matchDigest(r, index, firstRound, lastRound, true)
		}
		for _, hints := range index.Rounds {
			if firstRound <= hints.Round && hints.Round <= lastRound {
				matcher.Match(hints.Round, hints.Hints, func(int, bool) { t.probeDays(r, hints.Round, hints.Round) })
			}
		}
	}
}
