package receive

import (
	"time"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/contacts"
	"hushmarket.example/hush/client/internal/component/groupchanges"
	"hushmarket.example/hush/client/internal/component/groupintents"
	"hushmarket.example/hush/client/internal/component/inbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/component/rollback"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	// ProgressSaveInterval bounds the time whose indexes are downloaded again after a crash.
	ProgressSaveInterval = 256 * time.Second
	// maxBatchSize digests are those of a day. A longer transaction would delay the filling of slots.
	maxBatchSize = 144
)

// IndexFollower applies the signed indexes: it gives the readers their hints, and advances the clock.
type IndexFollower struct {
	*environment.Environment
	expiry      *ExpiryDetector
	live        *readers.Live
	readers     *readers.Table
	readPolicy  *readpolicy.Policy
	contacts    *contacts.Sync
	versions    *groupintents.Versions
	groupChecks *groupchanges.Checks
	consumer    *RecordConsumer
	rollback    *rollback.Detector
	changes     *groupchanges.Changes
	inbox       *inbox.Inbox

	// ReceivedIndexRound ends the newest index of the member's bucket. After a crash, it may be below clock.Progress.IndexRound.
	ReceivedIndexRound uint64
	// batch holds the digests that wait for the next transaction.
	batch []session.Index
}

// TakeBatch returns the indexes to apply, which end with index, or none while further digests of the absence are due.
// A transaction for each would cost a thousand syncs of the store after a week.
func (f *IndexFollower) TakeBatch(index session.Index) (batch []session.Index) {
	f.batch = append(f.batch, index)
	if index.Digest != nil && len(f.batch) < maxBatchSize &&
		index.LastRound+digest.NewSpans(f.Network).ShortRounds < f.Connection.Status.SyncRound {
		return nil
	}
	batch, f.batch = f.batch, nil
	return batch
}

func (f *IndexFollower) ApplyBucketIndex(index session.Index) {
	previousRound := f.Clock.IndexRound
	f.ReceivedIndexRound = index.LastRound
	if index.LastRound <= previousRound {
		return
	}
	index.DropRoundsBefore(previousRound + 1)
	f.expiry.DetectExpiredRecords(index.LastRound)
	f.expiry.detectExpiredHints(index)
	f.rollback.DetectRollback(index)
	f.rollback.TrackGaps(index, previousRound)
	f.rollback.ApplyAcceptedLosses(index, previousRound)
	f.live.RecordCommittedRounds(index, previousRound)
	f.groupChecks.RecordInterruptions(index)
	f.matchHints(index, previousRound)
	f.Clock.IndexRound = max(previousRound, index.LastRound)
	f.consumer.resumeReaders()
	if interval := f.Network.CountRoundsCeil(ProgressSaveInterval); previousRound/interval != f.Clock.IndexRound/interval {
		f.Clock.AdvanceResumeRound(f.Clock.IndexRound)
		f.SweepTransients()
	}
	if f.Connection.IsBackground { // The group digests have preceded this index.
		f.groupChecks.MaintainGroups()
	}
	f.versions.ReleaseGroupLinks()
	if round := f.readers.LastDigestRound; round != 0 && f.readPolicy.HasReadThrough(round) {
		f.readers.ReleaseIndexes()
	}
}

func (f *IndexFollower) ApplyBroadcastIndex(index session.Index) {
	if f.Connection.IsLogOnly {
		f.readers.RetainIndex(index) // The end of the pause then needs no probe.
		return                       // To its groups, this member is still offline.
	}
	if index.LastRound <= f.Clock.BroadcastRound {
		return
	}
	index.DropRoundsBefore(f.Clock.BroadcastRound + 1)
	f.expiry.DetectExpiredRecords(index.LastRound)
	if index.FirstRound > f.Clock.BroadcastRound+1 {
		f.probeBroadcastChannels(index.FirstRound - 1)
	}
	if index.Digest != nil {
		f.expiry.recordGroupGaps(index.LastRound)
	}
	f.matchHints(index, f.Clock.BroadcastRound)
	if index.Digest != nil {
		f.readers.StoreDigests()
	}
	f.Clock.BroadcastRound = max(f.Clock.BroadcastRound, index.LastRound)
	f.consumer.resumeReaders()
	if f.Clock.BroadcastRound >= f.Connection.Status.SyncRound {
		f.groupChecks.MaintainGroups()
	}
}

// matchHints gives the readers their hints of the rounds after previousRound.
func (f *IndexFollower) matchHints(index session.Index, previousRound uint64) {
	readers := f.readers.SelectIndex(index.IsBroadcast)
	f.readers.RetainIndex(index)
	if index.Digest != nil {
		for _, r := range readers.List {
			firstRound := max(index.FirstRound, f.readPolicy.FindReaderBlockEnd(r, index.FirstRound))
			f.readers.MatchDigest(r, index, firstRound, index.LastRound, true)
			if r.Kind == schema.ChannelContact {
				f.readers.MatchDigest(r, index, firstRound, index.LastRound, false)
			}
		}
		return
	}
	readers.Matcher.PrepareIndex(len(index.Rounds))
	for _, hints := range index.Rounds {
		if hints.Round <= previousRound {
			continue
		}
		readers.Matcher.Match(hints, func(keyIndex int, isDaily bool) {
			if r := readers.List[keyIndex]; (isDaily || r.Kind == schema.ChannelContact) && f.readPolicy.FindReaderBlockEnd(r, hints.Round) == 0 {
				f.readers.UpdateCursor(r, channel.FindPeriod(f.Network, hints.Round, isDaily), func(cursor *channel.Cursor) {
					cursor.AddHint(hints.Round)
				})
			}
		})
	}
}

// probeBroadcastChannels replaces the broadcast hints up to lastRound with probes of each channel. A profile lacks them only
// after a run with its conversations paused, or if an earlier release last ran it in the background.
func (f *IndexFollower) probeBroadcastChannels(lastRound uint64) {
	firstRound := max(f.Clock.BroadcastRound+1, f.Clock.GetFirstLiveRound(f.Connection.Status.SyncRound))
	for _, r := range f.readers.Broadcast.List {
		f.readers.ProbeChannel(r, firstRound, lastRound)
	}
	f.expiry.recordGroupGaps(lastRound)
	f.Clock.BroadcastRound = max(f.Clock.BroadcastRound, lastRound)
}

// SweepTransients deletes expired transient values, once a day.
func (f *IndexFollower) SweepTransients() {
	round := f.Clock.IndexRound
	if round < f.Clock.SweepRound+f.Network.CountRounds(24*time.Hour) {
		return
	}
	f.groupChecks.RenewChanges()
	f.changes.SweepHistories()
	f.DB.DeleteTransients(store.Span{Start: schema.TableIdleCursors.BuildKey(), End: schema.TableEnd.BuildKey()},
		round-min(round, f.Network.CountRounds(directory.ReportWindow)))
	f.contacts.SweepDismissed()
	f.consumer.messages.ReviewActions(round, f.inbox.EraseText)
	f.consumer.messages.ApplyLoggedDeletions(f.inbox.EraseText)
	f.consumer.messages.RepeatExpiredUploads()
	f.Account.EvictExpiredRegisters()
	f.Clock.SweepRound = round
	f.Clock.SaveProgress()
}
