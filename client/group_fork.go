package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

// If the servers lose a change, those who applied it and those who did not are on different channels, and may have no
// admin in common. The first have erased the superseded key, but keep that of its fork channel, which is derived one way
// and carries only the IDs of successor versions. After an interruption, members read the fork channels of the versions that
// it may have affected. Whoever reads another successor than its own is told, and writes its own for the other side.

const (
	labelForkChannel = "hush/v1/group/fork-channel\x00"
	// A claim is type || ID of the fork channel's key || ID of the successor's key, which only forkClaimSuccessor has.
	forkClaimSuccessor = 1
	// forkClaimAbandoned is from an admin who has replaced the version with another admin's snapshot.
	forkClaimAbandoned = 2
	// forkClaimPosted is from a member who posted after the interruption, and can no longer learn of a fork.
	forkClaimPosted = 3
	// maxForkWatchCount bounds forkRecord.ForkWatches.
	maxForkWatchCount = 16
)

// roundRange includes both of its rounds.
type roundRange struct{ FirstRound, LastRound uint64 }

func (r roundRange) containsRound(round uint64) bool {
	return r.FirstRound <= round && round <= r.LastRound
}

type forkRecord struct {
	// Interruption is the newest range of rounds whose records may be lost.
	Interruption roundRange   `cbor:",omitzero"`
	ForkWatches  []*forkWatch `cbor:",omitempty"`
	// IsAdopted means that the member has replaced a version with a snapshot, whose admin may yet abandon it.
	IsAdopted bool `cbor:",omitzero"`
}

// succession is a change that this member has applied in Round. ForkKey is that of the superseded version.
type succession struct {
	ForkKey     channel.Key
	SuccessorID identifier
	Round       uint64
}

type forkWatch struct {
	Key channel.Key
	// SuccessorID is zero while the version is current.
	SuccessorID identifier
	// ClaimedIDs holds up to two successors that were read, so one differs from SuccessorID if any does.
	ClaimedIDs []identifier
	// InterruptionRound ends the newest interruption that affects the version.
	InterruptionRound uint64
	// IsLost means that an interruption covers the change to SuccessorID.
	IsLost, IsWritten, IsNotified bool
	// IsAbandoned is set by the first forkClaimAbandoned, so that further ones cause no version check.
	IsAbandoned bool `cbor:",omitzero"`
}

func (w *forkWatch) isContradicted() bool {
	return slices.ContainsFunc(w.ClaimedIDs, func(id identifier) bool { return id != w.SuccessorID })
}

// isPossiblyStale is Conversation.MayBeStale.
func (g *groupRecord) isPossiblyStale() bool {
	return g.MayBeStale || slices.ContainsFunc(g.ForkWatches, (*forkWatch).isContradicted)
}

func (g *groupRecord) findForkWatch(key channel.Key) *forkWatch {
	if index := slices.IndexFunc(g.ForkWatches, func(w *forkWatch) bool { return w.Key == key }); index >= 0 {
		return g.ForkWatches[index]
	}
	return nil
}

func deriveForkKey(key channel.Key) channel.Key {
	return symmetric.ComputeMAC(key[:], []byte(labelForkChannel))
}

func (s *succession) buildKey(conversation *conversationRecord) []byte {
	return tableGroupSuccessions.buildKey(conversation.ID[:], encodeUint64(s.Round), s.SuccessorID[:])
}

// groupForks detects that members have applied different changes to one version of a group.
type groupForks struct {
	*environment
	notices       *noticeTable
	conversations *conversationTable
	timeline      *timeline
	readers       *readerTable
	outbox        *outbox
}

func (f *groupForks) listSuccessions(conversation *conversationRecord) []*succession {
	return database.ListValues[succession](&f.db, tableGroupSuccessions.buildKey(conversation.ID[:]))
}

// recordSuccession precedes the move to the version with successorKey, which a change in round created.
func (f *groupForks) recordSuccession(conversation *conversationRecord, successorKey channel.Key, round uint64) {
	g := conversation.Group
	for _, earlier := range f.listSuccessions(conversation) {
		if f.clock.isExpired(earlier.Round) {
			f.db.Delete(earlier.buildKey(conversation))
		}
	}
	applied := succession{deriveForkKey(g.state.Key), deriveIdentifier(successorKey[:]), round}
	f.db.PutValue(applied.buildKey(conversation), applied)
	if w := g.findForkWatch(applied.ForkKey); w != nil {
		w.SuccessorID, w.IsLost = applied.SuccessorID, g.Interruption.containsRound(round)
	}
}

// clearSuccessions follows a snapshot, which need not descend from the member's versions, and the end of a membership.
func (f *groupForks) clearSuccessions(conversation *conversationRecord) {
	conversation.Group.ForkWatches = nil
	f.db.DeletePrefix(tableGroupSuccessions.buildKey(conversation.ID[:]))
}

// watchAllForks takes a range of rounds whose records may be lost.
func (f *groupForks) watchAllForks(interruption roundRange) {
	for _, conversation := range scanByID(f.conversations.byID) {
		if g := conversation.Group; g != nil && (g.state != nil || g.Joining != nil) {
			f.watchForks(conversation, interruption)
		}
	}
}

func (f *groupForks) watchForks(conversation *conversationRecord, interruption roundRange) {
	g := conversation.Group
	g.Interruption = interruption
	for _, w := range g.ForkWatches {
		w.IsWritten = false // The claim may be lost too.
	}
	isFirstLater := true
	for _, applied := range f.listSuccessions(conversation) {
		if isLost := interruption.containsRound(applied.Round); isLost || applied.Round > interruption.LastRound && isFirstLater {
			w := f.addForkWatch(conversation, applied.ForkKey)
			w.SuccessorID, w.IsLost, isFirstLater = applied.SuccessorID, w.IsLost || isLost, isLost
		}
	}
	f.watchCurrentFork(conversation)
	f.db.SaveRecord(conversation)
}

// watchCurrentFork reads the fork channel of a version that precedes the end of the newest interruption, or that is adopted.
func (f *groupForks) watchCurrentFork(conversation *conversationRecord) {
	if g := conversation.Group; g.state != nil && g.Interruption.LastRound != 0 && (g.IsAdopted || g.Interruption.LastRound >= g.VersionRound) && !f.clock.isExpired(g.Interruption.LastRound) {
		f.addForkWatch(conversation, deriveForkKey(g.state.Key))
	}
}

func (f *groupForks) addForkWatch(conversation *conversationRecord, key channel.Key) *forkWatch {
	g := conversation.Group
	w := g.findForkWatch(key)
	if w == nil {
		if w = (&forkWatch{Key: key}); len(g.ForkWatches) == maxForkWatchCount {
			// The oldest watch is of the version that most members have held.
			g.ForkWatches = slices.Delete(g.ForkWatches, 1, 2)
		}
		g.ForkWatches = append(g.ForkWatches, w)
		f.readers.updateReaders(conversation)
		f.readers.probeChannel(f.readers.findReader(conversation.ID, key), g.Interruption.LastRound+1, f.clock.BroadcastRound)
	}
	w.InterruptionRound = max(w.InterruptionRound, g.Interruption.LastRound)
	return w
}

func (f *groupForks) sendForkClaim(conversation *conversationRecord, claimType byte, key channel.Key, successorID identifier) {
	keyID := deriveIdentifier(key[:])
	f.outbox.enqueueEnvelope(conversation, route{Kind: routeFork, Key: key}, slices.Concat([]byte{claimType}, keyID[:], successorID[:]), nil)
}

// reconcileAdoption follows the replacement of previous with a snapshot. Members whom this admin has welcomed to
// previous would otherwise stay there unwarned, as this member would if the snapshot's admin abandoned its version.
func (f *groupForks) reconcileAdoption(conversation *conversationRecord, previous *group.State) {
	if self, _ := previous.FindMember(f.profile.MemberKey); self.IsAdmin {
		f.sendForkClaim(conversation, forkClaimAbandoned, deriveForkKey(previous.Key), identifier{})
	}
	conversation.Group.IsAdopted = true
	f.watchCurrentFork(conversation)
}

// sendFinalForkClaims precedes the end of a membership. Members who applied a lost change have not read this member's later posts.
func (f *groupForks) sendFinalForkClaims(conversation *conversationRecord) {
	g := conversation.Group
	isRecent := func(sent *database.Transient[sentEnvelope]) bool {
		return sent.Value.Route.Kind == routePost && sent.Round > g.Interruption.LastRound
	}
	if len(g.ForkWatches) == 0 || !slices.ContainsFunc(f.outbox.listSentEnvelopes(conversation), isRecent) {
		return
	}
	for _, w := range g.ForkWatches {
		if !w.IsLost {
			f.sendForkClaim(conversation, forkClaimPosted, w.Key, identifier{})
		}
	}
}

// receiveForkClaim takes an envelope from the fork channel with key.
func (f *groupForks) receiveForkClaim(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope) bool {
	if len(envelope.data) != 1+2*len(identifier{}) {
		return false
	}
	w, claimedID := conversation.Group.findForkWatch(key), identifier(envelope.data[1+len(identifier{}):])
	switch g, claimType := conversation.Group, envelope.data[0]; {
	case claimType == forkClaimAbandoned && w.SuccessorID.isZero() && !w.IsAbandoned:
		w.IsAbandoned, g.IsCheckDue = true, true
		f.db.SaveRecord(conversation)
	case claimType == forkClaimPosted && w.IsLost:
		f.timeline.addGap(conversation, gapRecord{GapRestored, min(w.InterruptionRound, envelope.completionRound), envelope.completionRound})
	case claimType == forkClaimSuccessor && len(w.ClaimedIDs) < 2 && !slices.Contains(w.ClaimedIDs, claimedID):
		w.ClaimedIDs = append(w.ClaimedIDs, claimedID)
		f.conversations.saveConversation(conversation)
		f.reconcileForks(conversation)
	}
	return false // A member who adopts that version again must read the claim again.
}

// reconcileForks writes the claims and adds the notices that are due, and ends the expired watches.
func (f *groupForks) reconcileForks(conversation *conversationRecord) {
	g := conversation.Group
	for _, w := range g.ForkWatches {
		if w.isContradicted() && !w.IsNotified {
			w.IsNotified, g.IsCheckDue = true, true
			f.notices.addNotice(NoticeGroupDiverged, conversation.ID, f.network.CloseTime(f.clock.getCurrentRound()))
			f.db.SaveRecord(conversation)
		}
		if !w.IsWritten && !w.SuccessorID.isZero() && (w.IsLost || w.isContradicted()) {
			w.IsWritten = true
			f.sendForkClaim(conversation, forkClaimSuccessor, w.Key, w.SuccessorID)
			f.db.SaveRecord(conversation)
		}
	}
	if isExpired := func(w *forkWatch) bool { return f.clock.isExpired(w.InterruptionRound) }; slices.ContainsFunc(g.ForkWatches, isExpired) {
		g.ForkWatches = slices.DeleteFunc(g.ForkWatches, isExpired)
		f.conversations.saveConversation(conversation)
		f.readers.updateReaders(conversation)
	}
}
