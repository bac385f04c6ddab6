package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/store"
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

func (c *Client) listSuccessions(conversation *conversationRecord) []*succession {
	return listValues[succession](c, tableGroupSuccessions.buildKey(conversation.ID[:]))
}

// recordSuccession precedes the move to the version with successorKey, which a change in round created.
func (c *Client) recordSuccession(conversation *conversationRecord, successorKey channel.Key, round uint64) {
	g := conversation.Group
	for _, earlier := range c.listSuccessions(conversation) {
		if c.isExpired(earlier.Round) {
			c.store.Delete(earlier.buildKey(conversation))
		}
	}
	applied := succession{deriveForkKey(g.state.Key), deriveIdentifier(successorKey[:]), round}
	c.store.Put(applied.buildKey(conversation), store.Encode(applied))
	if w := g.findForkWatch(applied.ForkKey); w != nil {
		w.SuccessorID, w.IsLost = applied.SuccessorID, g.Interruption.containsRound(round)
	}
}

// clearSuccessions follows a snapshot, which need not descend from the member's versions, and the end of a membership.
func (c *Client) clearSuccessions(conversation *conversationRecord) {
	conversation.Group.ForkWatches = nil
	c.deletePrefix(tableGroupSuccessions.buildKey(conversation.ID[:]))
}

// watchAllForks takes a range of rounds whose records may be lost.
func (c *Client) watchAllForks(interruption roundRange) {
	for _, conversation := range c.conversations {
		if g := conversation.Group; g != nil && (g.state != nil || g.Joining != nil) {
			c.watchForks(conversation, interruption)
		}
	}
}

func (c *Client) watchForks(conversation *conversationRecord, interruption roundRange) {
	g := conversation.Group
	g.Interruption = interruption
	for _, w := range g.ForkWatches {
		w.IsWritten = false // The claim may be lost too.
	}
	isFirstLater := true
	for _, applied := range c.listSuccessions(conversation) {
		if isLost := interruption.containsRound(applied.Round); isLost || applied.Round > interruption.LastRound && isFirstLater {
			w := c.addForkWatch(conversation, applied.ForkKey)
			w.SuccessorID, w.IsLost, isFirstLater = applied.SuccessorID, w.IsLost || isLost, isLost
		}
	}
	c.watchCurrentFork(conversation)
	c.saveRecord(conversation)
}

// watchCurrentFork reads the fork channel of a version that precedes the end of the newest interruption, or that is adopted.
func (c *Client) watchCurrentFork(conversation *conversationRecord) {
	if g := conversation.Group; g.state != nil && g.Interruption.LastRound != 0 && (g.IsAdopted || g.Interruption.LastRound >= g.VersionRound) && !c.isExpired(g.Interruption.LastRound) {
		c.addForkWatch(conversation, deriveForkKey(g.state.Key))
	}
}

func (c *Client) addForkWatch(conversation *conversationRecord, key channel.Key) *forkWatch {
	g := conversation.Group
	w := g.findForkWatch(key)
	if w == nil {
		if w = (&forkWatch{Key: key}); len(g.ForkWatches) == maxForkWatchCount {
			// The oldest watch is of the version that most members have held.
			g.ForkWatches = slices.Delete(g.ForkWatches, 1, 2)
		}
		g.ForkWatches = append(g.ForkWatches, w)
		c.updateReaders(conversation)
		c.probeChannel(c.findReader(conversation.ID, key), g.Interruption.LastRound+1, c.progress.BroadcastRound)
	}
	w.InterruptionRound = max(w.InterruptionRound, g.Interruption.LastRound)
	return w
}

func (c *Client) sendForkClaim(conversation *conversationRecord, claimType byte, key channel.Key, successorID identifier) {
	keyID := deriveIdentifier(key[:])
	c.enqueueEnvelope(conversation, route{Kind: routeFork, Key: key}, slices.Concat([]byte{claimType}, keyID[:], successorID[:]), nil)
}

// reconcileAdoption follows the replacement of previous with a snapshot. Members whom this admin has welcomed to
// previous would otherwise stay there unwarned, as this member would if the snapshot's admin abandoned its version.
func (c *Client) reconcileAdoption(conversation *conversationRecord, previous *group.State) {
	if self, _ := previous.FindMember(c.profile.MemberKey); self.IsAdmin {
		c.sendForkClaim(conversation, forkClaimAbandoned, deriveForkKey(previous.Key), identifier{})
	}
	conversation.Group.IsAdopted = true
	c.watchCurrentFork(conversation)
}

// sendFinalForkClaims precedes the end of a membership. Members who applied a lost change have not read this member's later posts.
func (c *Client) sendFinalForkClaims(conversation *conversationRecord) {
	g := conversation.Group
	isRecent := func(sent *transientValue[sentEnvelope]) bool {
		return sent.Value.Route.Kind == routePost && sent.Round > g.Interruption.LastRound
	}
	if len(g.ForkWatches) == 0 || !slices.ContainsFunc(listValues[transientValue[sentEnvelope]](c, tableSentEnvelopes.buildKey(conversation.ID[:])), isRecent) {
		return
	}
	for _, w := range g.ForkWatches {
		if !w.IsLost {
			c.sendForkClaim(conversation, forkClaimPosted, w.Key, identifier{})
		}
	}
}

// receiveForkClaim takes an envelope from the fork channel with key.
func (c *Client) receiveForkClaim(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope) bool {
	if len(envelope.data) != 1+2*len(identifier{}) {
		return false
	}
	w, claimedID := conversation.Group.findForkWatch(key), identifier(envelope.data[1+len(identifier{}):])
	switch g, claimType := conversation.Group, envelope.data[0]; {
	case claimType == forkClaimAbandoned && w.SuccessorID.isZero() && !w.IsAbandoned:
		w.IsAbandoned, g.IsCheckDue = true, true
		c.saveRecord(conversation)
	case claimType == forkClaimPosted && w.IsLost:
		c.addGap(conversation, gapRecord{GapRestored, min(w.InterruptionRound, envelope.completionRound), envelope.completionRound})
	case claimType == forkClaimSuccessor && len(w.ClaimedIDs) < 2 && !slices.Contains(w.ClaimedIDs, claimedID):
		w.ClaimedIDs = append(w.ClaimedIDs, claimedID)
		c.saveConversation(conversation)
		c.reconcileForks(conversation)
	}
	return false // A member who adopts that version again must read the claim again.
}

// reconcileForks writes the claims and adds the notices that are due, and ends the expired watches.
func (c *Client) reconcileForks(conversation *conversationRecord) {
	g := conversation.Group
	for _, w := range g.ForkWatches {
		if w.isContradicted() && !w.IsNotified {
			w.IsNotified, g.IsCheckDue = true, true
			c.addNotice(NoticeGroupDiverged, conversation.ID, c.network.CloseTime(c.getCurrentRound()))
			c.saveRecord(conversation)
		}
		if !w.IsWritten && !w.SuccessorID.isZero() && (w.IsLost || w.isContradicted()) {
			w.IsWritten = true
			c.sendForkClaim(conversation, forkClaimSuccessor, w.Key, w.SuccessorID)
			c.saveRecord(conversation)
		}
	}
	if isExpired := func(w *forkWatch) bool { return c.isExpired(w.InterruptionRound) }; slices.ContainsFunc(g.ForkWatches, isExpired) {
		g.ForkWatches = slices.DeleteFunc(g.ForkWatches, isExpired)
		c.saveConversation(conversation)
		c.updateReaders(conversation)
	}
}
