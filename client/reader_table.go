package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/internal/client/session"
)

// readerTable holds a client's readers, so that a round without messages visits none of them.
type readerTable struct {
	*environment
	conversations *conversationTable
	live          *liveReads

	// logReader is nil until the profile log is enabled.
	logReader *reader
	// Each reader is in the list of the index that holds its hints.
	bucket, broadcast indexReaders
	// pending holds exactly the readers that have cursors.
	pending []*reader
	// lastDigestRound ends the newest retained digest, or is 0.
	lastDigestRound uint64
}

type indexReaders struct {
	// list parallels the keys of matcher.
	list    []*reader
	matcher channel.Matcher
	// retained is ascending, and has no gap. See index_match.go.
	retained []session.Index
}

func (t *readerTable) selectIndex(isBroadcast bool) *indexReaders {
	if isBroadcast {
		return &t.broadcast
	}
	return &t.bucket
}

// listAll returns a copy.
func (t *readerTable) listAll() []*reader { return slices.Concat(t.bucket.list, t.broadcast.list) }

func (t *readerTable) addReader(r *reader) {
	index := t.selectIndex(r.isBroadcast())
	index.list = append(index.list, r)
	index.matcher.AppendKey(r.key.DeriveHintKey())
}

func (t *readerTable) removeReader(r *reader) {
	t.setCursors(r, nil)
	index := t.selectIndex(r.isBroadcast())
	position := slices.Index(index.list, r)
	index.list = slices.Delete(index.list, position, position+1)
	index.matcher.DeleteKey(position)
}

// setCursors is the only writer of r.cursors.
func (t *readerTable) setCursors(r *reader, cursors []*channel.Cursor) {
	if len(cursors) == 0 {
		t.setBehind(r, false)
		t.pending = slices.DeleteFunc(t.pending, func(other *reader) bool { return other == r })
	} else if len(r.cursors) == 0 {
		t.pending = append(t.pending, r)
	}
	r.cursors = cursors
}

// setWatches makes the owner's readers match watches.
func (t *readerTable) setWatches(ownerID identifier, watches ...watch) {
	for _, r := range t.listAll() {
		if r.ownerID == ownerID && !slices.Contains(watches, r.watch) {
			t.removeReader(r)
			t.live.removeLiveChannels(r)
			t.db.DeletePrefix(tableCursors.buildKey(r.ownerID[:], r.key[:]))
			t.db.DeletePrefix(tableBufferedRecords.buildKey(r.ownerID[:], r.key[:]))
			t.db.DeletePrefix(tableIdleCursors.buildKey(r.ownerID[:], r.key[:]))
		}
	}
	for _, w := range watches {
		if t.findReader(ownerID, w.key) == nil {
			r := &reader{watch: w, ownerID: ownerID}
			if w.kind == channelGroup || w.kind == channelChange || w.kind == channelFork {
				r.guard = t.conversations.byID[ownerID].Group.findGuard(w.key)
			}
			t.addReader(r)
			t.live.addLiveChannels(r)
			t.setCursors(r, t.loadCursors(r))
		}
	}
	if len(watches) == 0 {
		t.db.DeletePrefix(tableFragments.buildKey(ownerID[:]))
		t.db.DeletePrefix(tableHeads.buildKey(ownerID[:]))
	}
}

// updateReaders makes the conversation's readers match its state.
func (t *readerTable) updateReaders(conversation *conversationRecord) {
	var watches []watch
	if conversation.Group != nil {
		watches = t.listGroupWatches(conversation)
	} else if conversation.isListed() || conversation.Contact.IsFormerContact {
		watches = conversation.Contact.listWatches()
	}
	t.setWatches(conversation.ID, watches...)
}

func (t *readerTable) listGroupWatches(conversation *conversationRecord) (watches []watch) {
	g := conversation.Group
	for _, joining := range g.listJoinings() {
		if watches = append(watches, joining.getWatch()); joining.awaitsApproval() {
			watches = append(watches, watch{channelApproval, joining.ApprovalKey})
		}
	}
	if g.state != nil {
		if watches = append(watches, watch{channelGroup, g.state.Key}); g.state.IsGuarded() {
			watches = append(watches, watch{channelChange, g.state.GetChangeKey()})
		}
	}
	for _, retired := range g.Retired {
		watches = append(watches, watch{channelGroup, retired.Key})
	}
	watches = append(watches, g.listRetainedWatches()...)
	if t.profile.isAdmin(conversation) {
		watches = append(watches, watch{channelCheck, deriveCheckLink(conversation).deriveChannelKey()})
	}
	for _, key := range g.WithdrawalKeys {
		watches = append(watches, watch{channelWithdrawal, key})
	}
	return watches
}

func (t *readerTable) watchLog(key channel.Key) {
	t.setWatches(logOwnerID, watch{channelLog, key})
	t.logReader = t.findReader(logOwnerID, key)
}

func (t *readerTable) findReader(ownerID identifier, key channel.Key) *reader {
	for _, r := range t.listAll() {
		if r.ownerID == ownerID && r.key == key {
			return r
		}
	}
	return nil
}

func (t *readerTable) findLinkReader(link *linkRecord) *reader {
	return t.findReader(link.ID, link.deriveChannelKey())
}

func (t *readerTable) findChangeReader(conversation *conversationRecord) *reader {
	return t.findReader(conversation.ID, conversation.Group.state.GetChangeKey())
}

// updateCursor applies change to the cursor of period, and stores it.
func (t *readerTable) updateCursor(r *reader, period channel.Period, change func(*channel.Cursor)) {
	index, isPending := slices.BinarySearchFunc(r.cursors, period, func(cursor *channel.Cursor, period channel.Period) int {
		return cmp.Or(cmp.Compare(cursor.Period.FirstRound, period.FirstRound), cmp.Compare(cursor.Period.LastRound, period.LastRound))
	})
	pendingKey, idleKey := r.buildCursorKey(tableCursors, period), r.buildCursorKey(tableIdleCursors, period)
	if !isPending {
		t.setCursors(r, slices.Insert(r.cursors, index, cmp.Or(database.FindTransient[channel.Cursor](&t.db, idleKey), &channel.Cursor{Period: period})))
	}
	cursor := r.cursors[index]
	change(cursor)
	t.deleteDroppedRecords(r, cursor)
	if cursor.CountPending() > 0 {
		t.db.PutValue(pendingKey, cursor)
	} else {
		t.setCursors(r, slices.Delete(r.cursors, index, index+1))
		t.db.Delete(pendingKey)
		database.PutTransient(&t.db, idleKey, period.LastRound, cursor)
	}
	t.clock.saveProgress()
}

// addConversation stores a new or reopened conversation, and starts to read its channels.
func (t *readerTable) addConversation(conversation *conversationRecord) {
	conversation.UpdatedMs = t.clock.getNetworkTime().UnixMilli()
	t.conversations.trackConversation(conversation)
	t.conversations.saveConversation(conversation)
	t.updateReaders(conversation)
}

// rereadRounds rewinds the mailboxes of rounds that r has read.
func (t *readerTable) rereadRounds(r *reader, rounds roundRange) {
	cursors := slices.Clone(r.cursors)
	for _, idle := range database.ListValues[database.Transient[channel.Cursor]](&t.db, tableIdleCursors.buildKey(r.ownerID[:], r.key[:])) {
		cursors = append(cursors, &idle.Value)
	}
	for _, cursor := range cursors {
		if period := cursor.Period; period.FirstRound <= rounds.LastRound && rounds.FirstRound <= period.LastRound {
			t.updateCursor(r, period, func(cursor *channel.Cursor) { cursor.Rewind(max(rounds.FirstRound, period.FirstRound)) })
		}
	}
}
