package rollback

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/accountsync"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupchanges"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readers"
	"hushmarket.example/hush/client/internal/component/reports"
	"hushmarket.example/hush/client/internal/component/resends"
	"hushmarket.example/hush/client/internal/component/transfers"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
)

// When every server is restored from one backup, only clients know of the lost rounds: they had replies in
// rounds that a signed index now shows as not committed. Each then rewinds its cursors, and writes its envelopes again.

// maxReplyRoundCount bounds schema.ReplyLog.Rounds.
const maxReplyRoundCount = 64

// Detector finds the rounds that the servers have lost, and has their envelopes written again.
type Detector struct {
	*environment.Environment
	notices       *conversations.Notices
	conversations *conversations.Table
	resends       *resends.Table
	readers       *readers.Table
	outbox        *outbox.Outbox
	retransmitter *grouprepair.Retransmitter
	groupChecks   *groupchanges.Checks
	log           *accountsync.Log
	reports       *reports.Table
	copies        *reports.Backups
	uploads       *transfers.Uploads

	ReplyLog schema.ReplyLog
}

func (d *Detector) LoadReplyLog() { d.DB.LoadValue(d.ReplyLog.GetKey(), &d.ReplyLog) }

func (d *Detector) RecordReplyRound(round uint64) {
	log := &d.ReplyLog
	if position, isFound := slices.BinarySearch(log.Rounds, round); !isFound {
		log.Rounds = slices.Insert(log.Rounds, position, round)
		indexedCount, _ := slices.BinarySearch(log.Rounds, d.Clock.IndexRound+1)
		log.Rounds = slices.Delete(log.Rounds, 0, max(indexedCount-1, len(log.Rounds)-maxReplyRoundCount, 0))
		d.DB.SaveRecord(log)
	}
}

// DetectRollback takes an index of the member's bucket before its hints are applied.
func (d *Detector) DetectRollback(index session.Index) {
	var losses []schema.RoundRange // One index can show several, and the rounds between them have kept their records.
	for i, round := range d.ReplyLog.Rounds {
		if round+index.IdleRoundCount < index.FirstRound || round > index.LastRound {
			continue
		}
		position, isCommitted := slices.BinarySearchFunc(index.Rounds, round, func(hints session.RoundHints, round uint64) int {
			return cmp.Compare(hints.Round, round)
		})
		if isCommitted {
			continue
		}
		firstIdleRound := index.FirstRound - index.IdleRoundCount
		if position > 0 {
			firstIdleRound = index.Rounds[position-1].Round + 1
		}
		lost := schema.RoundRange{FirstRound: max(firstIdleRound, 1), LastRound: round}
		losses = append(slices.DeleteFunc(losses, func(other schema.RoundRange) bool { return other.FirstRound == lost.FirstRound }), lost)
		d.ReplyLog.Rounds[i] = lost.FirstRound - 1 // It reveals a later restore from an older backup.
	}
	if len(losses) > 0 {
		slices.Sort(d.ReplyLog.Rounds)
		d.DB.SaveRecord(&d.ReplyLog)
	}
	for _, lost := range losses {
		d.recoverFromRollback(lost.FirstRound, lost.LastRound)
	}
}

// recoverFromRollback takes the first lost round, and the last in which this member had a reply.
func (d *Detector) recoverFromRollback(firstRound, lastRound uint64) {
	for _, r := range d.readers.ListAll() {
		for _, isDaily := range []bool{false, true} { // Earlier periods get no new records, and later ones had no reply.
			d.rewindCursor(r, channel.FindPeriod(d.Network, lastRound, isDaily), firstRound)
		}
	}
	d.recoverLostRecords(firstRound, lastRound)
}

// ApplyAcceptedLosses takes the losses of shards that were announced after previousRound. A shard reuses no
// index afterwards, so cursors stay. The index names no shard, so each envelope of those rounds is written again.
func (d *Detector) ApplyAcceptedLosses(index session.Index, previousRound uint64) {
	for _, loss := range index.Losses {
		switch {
		case loss.AnnouncedRound <= previousRound || loss.FirstRound > loss.LastRound:
		case loss.IsChunksOnly:
			d.uploads.RepeatLostUploads(schema.RoundRange{FirstRound: loss.FirstRound, LastRound: loss.LastRound})
		case loss.LastRound <= index.LastRound:
			d.rereadGap(loss.FirstRound, previousRound)
			d.recordGap(schema.RoundRange{FirstRound: loss.FirstRound, LastRound: loss.LastRound})
			d.recoverLostRecords(max(loss.FirstRound, d.Clock.GetFirstLiveRound(loss.LastRound)), loss.LastRound)
		}
	}
}

// recoverLostRecords writes again what was stored from firstRound to lastRound, and tells the member.
func (d *Detector) recoverLostRecords(firstRound, lastRound uint64) {
	lostPosts := map[schema.ID][]schema.SentEnvelope{}
	for _, envelope := range d.outbox.MarkLost(schema.RoundRange{FirstRound: firstRound, LastRound: lastRound}) {
		if envelope.Route.Kind == schema.RoutePost {
			lostPosts[envelope.ConversationID] = append(lostPosts[envelope.ConversationID], envelope)
		} else {
			d.outbox.RetransmitEnvelope(envelope)
		}
	}
	for id, conversation := range schema.ScanByID(d.conversations.ByID) {
		d.outbox.EndBackloggedSession(conversation)
		d.retransmitter.RetransmitPosts(conversation, lostPosts[id])
		d.outbox.RequeueResponses(conversation, schema.RoundRange{FirstRound: firstRound, LastRound: lastRound})
	}
	d.groupChecks.RecoverGroups(schema.RoundRange{FirstRound: firstRound, LastRound: lastRound})
	d.log.RecoverLostEntries(schema.RoundRange{FirstRound: firstRound, LastRound: lastRound})
	d.reports.RecoverReports(lastRound)
	d.copies.RetransmitLostBackups(schema.RoundRange{FirstRound: firstRound, LastRound: lastRound})
	d.uploads.RepeatLostUploads(schema.RoundRange{FirstRound: firstRound, LastRound: lastRound})
	d.notices.ExtendNotice(schema.NoticeRollback, d.Network.OpenTime(firstRound))
}

// Wire connects d to its dependencies, and precedes every other use.
func (d *Detector) Wire(
	env *environment.Environment, conversations *conversations.Components, resends *resends.Table, readers *readers.Components,
	outbox *outbox.Outbox, reports *reports.Components, grouprepair *grouprepair.Components, groupchanges *groupchanges.Components,
	accountsync *accountsync.Components, transfers *transfers.Components,
) {
	*d = Detector{
		Environment: env, notices: &conversations.Notices, conversations: &conversations.Table, readers: &readers.Table, outbox: outbox,
		retransmitter: &grouprepair.Retransmitter, groupChecks: &groupchanges.Checks, log: &accountsync.Log,
		reports: &reports.Table, resends: resends, copies: &reports.Backups, uploads: &transfers.Uploads,
	}
}

// SeedReplyLog records the rounds of each conversation's newest texts, which committed. Release 1 kept no schema.ReplyLog.
func (d *Detector) SeedReplyLog(messages *messages.Table) {
	for _, conversation := range schema.ScanByID(d.conversations.ByID) {
		var newestRound uint64
		for text := range messages.ScanTexts(conversation) {
			newestRound = max(newestRound, text.Round)
		}
		if newestRound != 0 {
			d.RecordReplyRound(newestRound)
		}
	}
}
