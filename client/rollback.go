package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/internal/client/session"
)

// When every server is restored from one backup, only clients know of the lost rounds: they had replies in
// rounds that a signed index now shows as not committed. Each then rewinds its cursors, and writes its envelopes again.

// maxReplyRoundCount bounds replyLog.Rounds.
const maxReplyRoundCount = 64

// replyLog holds rounds with an authentic reply, ascending: the newest up to progressRecord.IndexRound, and all later ones.
type replyLog struct {
	Rounds []uint64
	// Gaps holds the newest accepted losses, and runs of rounds that did not commit. A committed round followed each.
	Gaps []roundRange `cbor:",omitempty"`
}

func (*replyLog) GetKey() []byte { return tableReplyLog.buildKey() }

// rollbackDetector finds the rounds that the servers have lost, and has their envelopes written again.
type rollbackDetector struct {
	*environment
	notices       *noticeTable
	conversations *conversationTable
	resends       *resendTable
	readers       *readerTable
	outbox        *outbox
	postResender  *groupResender
	groupChecks   *groupChecks
	log           *profileLog
	reports       *reportTable

	replyLog replyLog
}

func (d *rollbackDetector) loadReplyLog() { d.db.LoadValue(d.replyLog.GetKey(), &d.replyLog) }

func (d *rollbackDetector) recordReplyRound(round uint64) {
	log := &d.replyLog
	if position, isFound := slices.BinarySearch(log.Rounds, round); !isFound {
		log.Rounds = slices.Insert(log.Rounds, position, round)
		indexedCount, _ := slices.BinarySearch(log.Rounds, d.clock.IndexRound+1)
		log.Rounds = slices.Delete(log.Rounds, 0, max(indexedCount-1, len(log.Rounds)-maxReplyRoundCount, 0))
		d.db.SaveRecord(log)
	}
}

// detectRollback takes an index of the member's bucket before its hints are applied.
func (d *rollbackDetector) detectRollback(index session.Index) {
	var firstLostRound, lastLostRound uint64
	for i, round := range d.replyLog.Rounds {
		if round+index.IdleRoundCount < index.FirstRound || round > index.LastRound {
			continue
		}
		position, isCommitted := slices.BinarySearchFunc(index.Rounds, round, func(hints session.RoundHints, round uint64) int { return cmp.Compare(hints.Round, round) })
		if isCommitted {
			continue
		}
		firstIdleRound := index.FirstRound - index.IdleRoundCount
		if position > 0 {
			firstIdleRound = index.Rounds[position-1].Round + 1
		}
		firstLostRound, lastLostRound = cmp.Or(firstLostRound, max(firstIdleRound, 1)), round
		d.replyLog.Rounds[i] = firstLostRound - 1 // It reveals a later restore from an older backup.
	}
	if lastLostRound != 0 {
		slices.Sort(d.replyLog.Rounds)
		d.db.SaveRecord(&d.replyLog)
		d.recoverFromRollback(firstLostRound, lastLostRound)
	}
}

// recoverFromRollback takes the first lost round, and the last in which this member had a reply.
func (d *rollbackDetector) recoverFromRollback(firstRound, lastRound uint64) {
	for _, r := range d.readers.listAll() {
		for _, isDaily := range []bool{false, true} { // Earlier periods get no new records, and later ones had no reply.
			d.rewindCursor(r, channel.FindPeriod(d.network, lastRound, isDaily), firstRound)
		}
	}
	d.recoverLostRecords(firstRound, lastRound)
}

// applyAcceptedLosses takes the losses of shards that were announced after previousRound. A shard reuses no
// index afterwards, so cursors stay. The index names no shard, so each envelope of those rounds is written again.
func (d *rollbackDetector) applyAcceptedLosses(index session.Index, previousRound uint64) {
	for _, loss := range index.Losses {
		if loss.AnnouncedRound > previousRound && loss.FirstRound <= loss.LastRound && loss.LastRound <= index.LastRound {
			d.rereadGap(loss.FirstRound, previousRound)
			d.recordGap(roundRange{loss.FirstRound, loss.LastRound})
			d.recoverLostRecords(max(loss.FirstRound, d.clock.getFirstLiveRound(loss.LastRound)), loss.LastRound)
		}
	}
}

// recoverLostRecords writes again what was stored from firstRound to lastRound, and tells the member.
func (d *rollbackDetector) recoverLostRecords(firstRound, lastRound uint64) {
	lostPosts := map[identifier][]sentEnvelope{}
	for _, envelope := range d.outbox.markLost(roundRange{firstRound, lastRound}) {
		if envelope.Route.Kind == routePost {
			lostPosts[envelope.ConversationID] = append(lostPosts[envelope.ConversationID], envelope)
		} else {
			d.outbox.resendEnvelope(envelope)
		}
	}
	for id, conversation := range scanByID(d.conversations.byID) {
		d.outbox.endBackloggedSession(conversation)
		d.postResender.resendPosts(conversation, lostPosts[id])
	}
	d.groupChecks.recoverGroups(roundRange{firstRound, lastRound})
	d.log.repeatRunEntry()
	d.account.MarkLost(firstRound, lastRound)
	d.reports.recoverReports(lastRound)
	d.reports.copies.repeatLostCopies(roundRange{firstRound, lastRound})
	d.notices.extendNotice(NoticeRollback, d.network.OpenTime(firstRound))
}
