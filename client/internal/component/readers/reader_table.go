package readers

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/onion"
)

// Table holds a client's readers, so that a round without messages visits none of them.
type Table struct {
	*environment.Environment
	conversations *conversations.Table
	live          *Live

	// LogReader is nil until the profile log is enabled.
	LogReader *Reader
	// Each reader is in the list of the index that holds its hints.
	bucket, Broadcast IndexReaders
	// Pending holds exactly the readers that have cursors.
	Pending []*Reader
	// LastDigestRound ends the newest retained digest, or is 0.
	LastDigestRound uint64
	// storedDigests mirrors schema.TableDigests, and is ascending.
	storedDigests []*storedDigest
	// prefetches is by address, and lasts as long as the retained digests.
	prefetches map[[onion.AddressSize]byte]*Prefetch
}

type IndexReaders struct {
	// List parallels the keys of matcher.
	List    []*Reader
	Matcher channel.Matcher
	// retained is ascending, and has no gap. See index_match.go.
	retained []session.Index
	// recent is the same for the last few broadcast indexes, also without a digest.
	recent []session.Index
}

func (t *Table) SelectIndex(isBroadcast bool) *IndexReaders {
	if isBroadcast {
		return &t.Broadcast
	}
	return &t.bucket
}

// ListAll returns a copy.
func (t *Table) ListAll() []*Reader { return slices.Concat(t.bucket.List, t.Broadcast.List) }

func (t *Table) addReader(r *Reader) {
	index := t.SelectIndex(r.IsBroadcast())
	index.List = append(index.List, r)
	index.Matcher.AppendKey(r.Key.DeriveHintKey())
}

func (t *Table) removeReader(r *Reader) {
	t.setCursors(r, nil)
	index := t.SelectIndex(r.IsBroadcast())
	position := slices.Index(index.List, r)
	index.List = slices.Delete(index.List, position, position+1)
	index.Matcher.DeleteKey(position)
}

// setCursors is the only writer of r.cursors.
func (t *Table) setCursors(r *Reader, cursors []*channel.Cursor) {
	if len(cursors) == 0 {
		t.SetBehind(r, false)
		t.Pending = slices.DeleteFunc(t.Pending, func(other *Reader) bool { return other == r })
		if len(r.Cursors) > 0 {
			t.PublishResponseProgress(r)
		}
	} else if len(r.Cursors) == 0 {
		t.Pending = append(t.Pending, r)
	}
	r.Cursors = cursors
}

// SetWatches makes the owner's readers match watches.
func (t *Table) SetWatches(ownerID schema.ID, watches ...schema.Watch) {
	for _, r := range t.ListAll() {
		if r.OwnerID == ownerID && !slices.Contains(watches, r.Watch) {
			t.removeReader(r)
			t.live.removeLiveChannels(r)
			t.DB.DeletePrefix(schema.TableCursors.BuildKey(r.OwnerID[:], r.Key[:]))
			t.DB.DeletePrefix(schema.TableBufferedRecords.BuildKey(r.OwnerID[:], r.Key[:]))
			t.DB.DeletePrefix(schema.TableIdleCursors.BuildKey(r.OwnerID[:], r.Key[:]))
		}
	}
	for _, w := range watches {
		if t.FindReader(ownerID, w.Key) == nil {
			r := &Reader{Watch: w, OwnerID: ownerID}
			if w.Kind == schema.ChannelGroup || w.Kind == schema.ChannelChange || w.Kind == schema.ChannelFork || w.Kind == schema.ChannelApproval {
				r.Guard = t.conversations.ByID[ownerID].Group.FindGuard(w.Key)
			}
			if t.addReader(r); r.IsResponses() { // A live read of one would take the query of a text.
				r.Guard.IsGuarded = true
			} else {
				t.live.addLiveChannels(r)
			}
			t.setCursors(r, t.loadCursors(r))
		}
	}
	if len(watches) == 0 {
		t.DB.DeletePrefix(schema.TableFragments.BuildKey(ownerID[:]))
		t.DB.DeletePrefix(schema.TableHeads.BuildKey(ownerID[:]))
	}
}

// UpdateReaders makes the conversation's readers match its state.
func (t *Table) UpdateReaders(conversation *schema.Conversation) {
	var watches []schema.Watch
	if conversation.Group != nil {
		watches = t.ListGroupWatches(conversation)
	} else if conversation.IsListed() || conversation.Contact.IsFormerContact {
		watches = conversation.Contact.ListWatches()
	}
	t.SetWatches(conversation.ID, watches...)
}

func (t *Table) ListGroupWatches(conversation *schema.Conversation) (watches []schema.Watch) {
	g := conversation.Group
	for _, joining := range g.ListJoinings() {
		watches = append(watches, joining.GetWatch())
		if joining.AwaitsApproval() {
			watches = append(watches, schema.Watch{Kind: schema.ChannelApproval, Key: joining.ApprovalKey})
		}
	}
	if g.State != nil {
		watches = append(watches, schema.Watch{Kind: schema.ChannelGroup, Key: g.State.Key}, schema.NewResponseWatch(g.State.Key))
		if g.State.IsGuarded() {
			watches = append(watches, schema.Watch{Kind: schema.ChannelChange, Key: g.State.GetChangeKey()})
		}
	}
	for _, retired := range g.Retired {
		watches = append(watches, schema.Watch{Kind: schema.ChannelGroup, Key: retired.Key}, schema.NewResponseWatch(retired.Key))
	}
	watches = append(watches, g.ListRetainedWatches()...)
	for _, key := range g.ProbedForkKeys {
		watches = append(watches, schema.Watch{Kind: schema.ChannelDeparture, Key: key})
	}
	if t.Profile.IsAdmin(conversation) {
		watches = append(watches, schema.Watch{Kind: schema.ChannelCheck, Key: schema.DeriveCheckLink(conversation).DeriveChannelKey()})
	}
	for _, key := range g.WithdrawalKeys {
		watches = append(watches, schema.Watch{Kind: schema.ChannelWithdrawal, Key: key})
	}
	for _, key := range g.SharedWithdrawalKeys {
		watches = append(watches, schema.Watch{Kind: schema.ChannelWithdrawal, Key: key, IsShared: true})
	}
	return watches
}

func (t *Table) WatchLog(key channel.Key) {
	t.SetWatches(LogOwnerID, schema.Watch{Kind: schema.ChannelLog, Key: key})
	t.LogReader = t.FindReader(LogOwnerID, key)
}

func (t *Table) FindReader(ownerID schema.ID, key channel.Key) *Reader {
	for _, r := range t.ListAll() {
		if r.OwnerID == ownerID && r.Key == key {
			return r
		}
	}
	return nil
}

func (t *Table) FindLinkReader(link *schema.Link) *Reader {
	return t.FindReader(link.ID, link.DeriveChannelKey())
}

func (t *Table) FindChangeReader(conversation *schema.Conversation) *Reader {
	return t.FindReader(conversation.ID, conversation.Group.State.GetChangeKey())
}

// GetNewestRound returns the round against which the age of an unread record is measured. It may precede the absence's indexes.
func (t *Table) GetNewestRound() uint64 {
	return max(t.Clock.GetCurrentRound(), t.Connection.Status.SyncRound)
}

// UpdateCursor applies change to the cursor of period, and stores it.
func (t *Table) UpdateCursor(r *Reader, period channel.Period, change func(*channel.Cursor)) {
	index, isPending := slices.BinarySearchFunc(r.Cursors, period, func(cursor *channel.Cursor, period channel.Period) int {
		return cmp.Or(cmp.Compare(cursor.Period.FirstRound, period.FirstRound), cmp.Compare(cursor.Period.LastRound, period.LastRound))
	})
	pendingKey, idleKey := r.buildCursorKey(schema.TableCursors, period), r.buildCursorKey(schema.TableIdleCursors, period)
	if !isPending {
		t.setCursors(r,
			slices.Insert(r.Cursors, index, cmp.Or(database.FindTransient[channel.Cursor](&t.DB, idleKey), &channel.Cursor{Period: period})))
	}
	cursor := r.Cursors[index]
	firstLiveRound := t.Clock.GetFirstLiveRound(t.GetNewestRound())
	wasLive := !isPending || cursor.FindOldestRound() > firstLiveRound
	if change(cursor); wasLive && cursor.FindOldestRound() <= firstLiveRound {
		cursor.ExpiryRound = firstLiveRound // A probe or a rewind has reached rounds that did not expire while they were pending.
	}
	t.deleteDroppedRecords(r, cursor)
	if cursor.CountPending() > 0 {
		t.DB.PutValue(pendingKey, cursor)
	} else {
		t.setCursors(r, slices.Delete(r.Cursors, index, index+1))
		t.DB.Delete(pendingKey)
		database.PutTransient(&t.DB, idleKey, period.LastRound, cursor)
	}
	t.Clock.SaveProgress()
}

// AddConversation stores a new or reopened conversation, and starts to read its channels.
func (t *Table) AddConversation(conversation *schema.Conversation) {
	conversation.UpdatedMs = t.Clock.GetNetworkTime().UnixMilli()
	t.conversations.TrackConversation(conversation)
	t.conversations.SaveConversation(conversation)
	t.UpdateReaders(conversation)
}

// RereadRounds rewinds the mailboxes of rounds that r has read.
func (t *Table) RereadRounds(r *Reader, rounds schema.RoundRange) {
	cursors := slices.Clone(r.Cursors)
	for _, idle := range database.ListValues[database.Transient[channel.Cursor]](&t.DB,
		schema.TableIdleCursors.BuildKey(r.OwnerID[:], r.Key[:])) {
		cursors = append(cursors, &idle.Value)
	}
	for _, cursor := range cursors {
		if period := cursor.Period; period.FirstRound <= rounds.LastRound && rounds.FirstRound <= period.LastRound {
			t.UpdateCursor(r, period, func(cursor *channel.Cursor) { cursor.Rewind(max(rounds.FirstRound, period.FirstRound)) })
		}
	}
}

const LabelLogChannel = "hush/v1/log/channel\x00"

// LogOwnerID owns the log's reader.
var LogOwnerID = schema.DeriveID([]byte(LabelLogChannel))
