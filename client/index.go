package client

import (
	"math/rand/v2"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	// progressSaveInterval bounds the time whose indexes are downloaded again after a crash.
	progressSaveInterval = 256 * time.Second
	// backgroundProbeInterval is the least time between probes of all broadcast channels in the background.
	backgroundProbeInterval = 10 * time.Minute
)

// saveCatchUpCredit stores each change at once. The next session's slots would otherwise show when the last record was saved.
func (c *Client) saveCatchUpCredit(slotCount int) {
	if slotCount != c.progress.CatchUpCredit {
		c.progress.CatchUpCredit = slotCount
		c.saveRecord(&c.progress)
	}
}

func (c *Client) applyBucketIndex(index session.Index) {
	previousRound := c.progress.IndexRound
	if c.receivedIndexRound = index.LastRound; index.LastRound <= previousRound {
		return
	}
	index.DropRoundsBefore(previousRound + 1)
	// A round is lost if its hints have expired, or if its messages are too old to be shown.
	if firstRound := max(index.FirstRound, c.getFirstLiveRound(max(index.LastRound, c.sessionStatus.SyncRound))); firstRound > previousRound+1 {
		c.addNotice(NoticeMissedMessages, identifier{}, c.network.OpenTime(firstRound))
	}
	c.detectRollback(index)
	c.applyAcceptedLosses(index, previousRound)
	c.live.recordCommittedRounds(index, previousRound)
	c.recordInterruptions(index)
	c.matchHints(index, previousRound)
	c.progress.IndexRound = max(previousRound, index.LastRound)
	c.resumeReaders()
	if interval := c.network.CountRoundsCeil(progressSaveInterval); previousRound/interval != c.progress.IndexRound/interval {
		c.progress.ResumeRound = c.progress.IndexRound
		c.saveRecord(&c.progress)
		c.sweepTransients()
	}
	if c.isBackground && c.needsBackgroundProbe() {
		c.probeBroadcastChannels(c.progress.IndexRound)
	}
	if c.isBackground {
		c.maintainGroups()
	}
	c.releaseGroupLinks()
}

func (c *Client) applyBroadcastIndex(index session.Index) {
	if index.FirstRound > c.progress.BroadcastRound+1 {
		c.probeBroadcastChannels(index.FirstRound - 1)
	}
	c.matchHints(index, c.progress.BroadcastRound)
	c.progress.BroadcastRound = max(c.progress.BroadcastRound, index.LastRound)
	c.resumeReaders()
	c.maintainGroups()
}

// matchHints gives the readers their hints of the rounds after previousRound.
func (c *Client) matchHints(index session.Index, previousRound uint64) {
	readers := c.readers.selectIndex(index.IsBroadcast)
	readers.matcher.PrepareIndex(len(index.Rounds))
	for _, hints := range index.Rounds {
		if hints.Round <= previousRound {
			continue
		}
		readers.matcher.Match(hints.Round, hints.Hints, func(keyIndex int, isDaily bool) {
			if r := readers.list[keyIndex]; (isDaily || r.kind == channelContact) && c.findReaderBlockEnd(r, hints.Round) == 0 {
				c.updateCursor(r, channel.FindPeriod(c.network, hints.Round, isDaily), func(cursor *channel.Cursor) { cursor.AddHint(hints.Round) })
			}
		})
	}
}

// probeBroadcastChannels replaces the broadcast hints up to lastRound, which the client did not stream, with probes.
func (c *Client) probeBroadcastChannels(lastRound uint64) {
	firstRound := c.progress.BroadcastRound + 1
	for _, r := range c.readers.broadcast.list {
		c.probeChannel(r, firstRound, lastRound)
		if r.kind == channelGroup && firstRound <= lastRound {
			c.recordGap(c.conversations[r.ownerID], firstRound, lastRound)
		}
	}
	c.progress.BroadcastRound = max(c.progress.BroadcastRound, lastRound)
}

func (c *Client) needsBackgroundProbe() bool {
	interval := c.network.CountRounds(backgroundProbeInterval + rand.N(backgroundProbeInterval))
	return c.syncCount > 0 || c.progress.BroadcastRound < c.sessionStatus.SyncRound ||
		c.progress.BroadcastRound+interval < c.progress.IndexRound || c.hasDayEnded()
}

// getFirstLiveRound returns the oldest round whose messages may first be shown in currentRound.
func (c *Client) getFirstLiveRound(currentRound uint64) uint64 {
	return currentRound - min(currentRound, c.network.CountRounds(directory.MessageLifetime))
}

func (c *Client) isExpired(round uint64) bool {
	return round < c.getFirstLiveRound(c.getCurrentRound())
}
