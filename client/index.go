package client

import (
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/base/random"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	// progressSaveInterval bounds the time whose indexes are downloaded again after a crash.
	progressSaveInterval = 256 * time.Second
	// maxBatchSize digests are those of a day. A longer transaction would delay the filling of slots.
	maxBatchSize = 144
	// backgroundProbeInterval is the least time between probes of all broadcast channels in the background.
	backgroundProbeInterval = 10 * time.Minute
)

// indexFollower applies the signed indexes: it gives the readers their hints, and advances the clock.
type indexFollower struct {
	*environment
	notices       *noticeTable
	conversations *conversationTable
	connection    *connectionState
	live          *liveReads
	readers       *readerTable
	readPolicy    *readPolicy
	contacts      *contactSync
	versions      *groupVersions
	groupChecks   *groupChecks
	consumer      *recordConsumer
	rollback      *rollbackDetector

	// receivedIndexRound ends the newest index of the member's bucket. After a crash, it may be below progressRecord.IndexRound.
	receivedIndexRound uint64
	// batch holds the digests that wait for the next transaction.
	batch []session.Index
}

// takeBatch returns the indexes to apply, which end with index, or none while further digests of the absence are due.
// A transaction for each would cost a thousand syncs of the store after a week.
func (f *indexFollower) takeBatch(index session.Index) (batch []session.Index) {
	f.batch = append(f.batch, index)
	if index.Digest != nil && len(f.batch) < maxBatchSize && index.LastRound+digest.NewSpans(f.network).ShortRounds < f.connection.status.SyncRound {
		return nil
	}
	batch, f.batch = f.batch, nil
	return batch
}

func (f *indexFollower) applyBucketIndex(index session.Index) {
	previousRound := f.clock.IndexRound
	if f.receivedIndexRound = index.LastRound; index.LastRound <= previousRound {
		return
	}
	index.DropRoundsBefore(previousRound + 1)
	// A round is lost if its hints have expired, or if its messages are too old to be shown.
	firstLiveRound := f.clock.getFirstLiveRound(max(index.LastRound, f.connection.status.SyncRound))
	unreadRound := cmp.Or(f.clock.PausedRound, previousRound+1)
	if firstRound := max(index.FirstRound, firstLiveRound); firstRound > previousRound+1 || firstLiveRound > unreadRound {
		unreadRound = firstRound + f.network.CountRounds(minResetInterval) // Each index would otherwise repeat this.
		f.notices.addNotice(NoticeMissedMessages, identifier{}, f.network.OpenTime(firstRound))
		f.contacts.resynchronizeTimers()
	}
	if f.clock.PausedRound = 0; f.connection.isLogOnly {
		f.clock.PausedRound = unreadRound
	}
	f.rollback.detectRollback(index)
	f.rollback.trackGaps(index, previousRound)
	f.rollback.applyAcceptedLosses(index, previousRound)
	f.live.recordCommittedRounds(index, previousRound)
	f.groupChecks.recordInterruptions(index)
	f.matchHints(index, previousRound)
	f.clock.IndexRound = max(previousRound, index.LastRound)
	f.consumer.resumeReaders()
	if interval := f.network.CountRoundsCeil(progressSaveInterval); previousRound/interval != f.clock.IndexRound/interval {
		f.clock.advanceResumeRound(f.clock.IndexRound)
		f.sweepTransients()
	}
	// The first wave of a catch-up follows this index, and can precede the first broadcast index.
	switch syncRound := f.connection.status.SyncRound; {
	case f.connection.isLogOnly:
	case f.connection.isBackground && f.needsBackgroundProbe():
		f.probeBroadcastChannels(f.clock.IndexRound)
	case f.clock.BroadcastRound < syncRound && syncRound <= f.clock.IndexRound:
		f.probeBroadcastChannels(syncRound)
	}
	if f.connection.isBackground {
		f.groupChecks.maintainGroups()
	}
	f.versions.releaseGroupLinks()
	if round := f.readers.lastDigestRound; round != 0 && f.readPolicy.hasReadThrough(round) {
		f.readers.releaseIndexes()
	}
}

func (f *indexFollower) applyBroadcastIndex(index session.Index) {
	if f.connection.isLogOnly {
		return // To its groups, this member is still offline.
	}
	if index.LastRound <= f.clock.BroadcastRound {
		return
	}
	index.DropRoundsBefore(f.clock.BroadcastRound + 1)
	if index.FirstRound > f.clock.BroadcastRound+1 {
		f.probeBroadcastChannels(index.FirstRound - 1)
	}
	if index.Digest != nil {
		f.recordGroupGaps(index.LastRound)
	}
	f.matchHints(index, f.clock.BroadcastRound)
	f.clock.BroadcastRound = max(f.clock.BroadcastRound, index.LastRound)
	if f.consumer.resumeReaders(); f.clock.BroadcastRound >= f.connection.status.SyncRound {
		f.groupChecks.maintainGroups()
	}
}

// matchHints gives the readers their hints of the rounds after previousRound.
func (f *indexFollower) matchHints(index session.Index, previousRound uint64) {
	readers := f.readers.selectIndex(index.IsBroadcast)
	if f.readers.retainIndex(index); index.Digest != nil {
		for _, r := range readers.list {
			firstRound := max(index.FirstRound, f.readPolicy.findReaderBlockEnd(r, index.FirstRound))
			if f.readers.matchDigest(r, index, firstRound, index.LastRound, true); r.kind == channelContact {
				f.readers.matchDigest(r, index, firstRound, index.LastRound, false)
			}
		}
		return
	}
	readers.matcher.PrepareIndex(len(index.Rounds))
	for _, hints := range index.Rounds {
		if hints.Round <= previousRound {
			continue
		}
		readers.matcher.Match(hints.Round, hints.Hints, func(keyIndex int, isDaily bool) {
			if r := readers.list[keyIndex]; (isDaily || r.kind == channelContact) && f.readPolicy.findReaderBlockEnd(r, hints.Round) == 0 {
				f.readers.updateCursor(r, channel.FindPeriod(f.network, hints.Round, isDaily), func(cursor *channel.Cursor) { cursor.AddHint(hints.Round) })
			}
		})
	}
}

// probeBroadcastChannels replaces the broadcast hints up to lastRound, which the client did not stream, with probes of each channel.
func (f *indexFollower) probeBroadcastChannels(lastRound uint64) {
	firstRound := max(f.clock.BroadcastRound+1, f.clock.getFirstLiveRound(f.connection.status.SyncRound))
	for _, r := range f.readers.broadcast.list {
		f.readers.probeChannel(r, firstRound, lastRound)
	}
	f.recordGroupGaps(lastRound)
	f.clock.BroadcastRound = max(f.clock.BroadcastRound, lastRound)
}

// recordGroupGaps tells the groups that the member was away after BroadcastRound, until lastRound or the time that it came online.
func (f *indexFollower) recordGroupGaps(lastRound uint64) {
	firstRound, lastRound := f.clock.BroadcastRound+1, max(lastRound, f.connection.status.SyncRound)
	for _, r := range slices.Clone(f.readers.broadcast.list) { // recordGap can change the table.
		if r.kind == channelGroup && firstRound <= lastRound {
			f.groupChecks.recordGap(f.conversations.byID[r.ownerID], firstRound, lastRound)
		}
	}
}

func (f *indexFollower) needsBackgroundProbe() bool {
	interval := f.network.CountRounds(backgroundProbeInterval + random.N(backgroundProbeInterval))
	return f.connection.syncCount.Load() > 0 || f.clock.BroadcastRound < f.connection.status.SyncRound ||
		f.clock.BroadcastRound+interval < f.clock.IndexRound || f.clock.hasDayEnded()
}

// sweepTransients deletes expired transient values, once a day.
func (f *indexFollower) sweepTransients() {
	round := f.clock.IndexRound
	if round < f.clock.SweepRound+f.network.CountRounds(24*time.Hour) {
		return
	}
	f.groupChecks.renewChanges()
	f.groupChecks.changes.sweepHistories()
	f.db.DeleteTransients(store.Span{Start: tableIdleCursors.buildKey(), End: tableEnd.buildKey()}, round-min(round, f.network.CountRounds(directory.ReportWindow)))
	f.contacts.sweepDismissed()
	f.account.evictExpiredRegisters()
	f.clock.SweepRound = round
	f.clock.saveProgress()
}
