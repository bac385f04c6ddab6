package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

// If the servers lose a change, those who applied it and those who did not are on different channels, and may have no
// admin in common. The first have erased the superseded key, but keep that of its fork channel, which is derived one way
// and carries only the IDs of successor versions. After an interruption, members read the fork channels of the versions that
// it may have affected. Whoever reads another successor than its own is told, and writes its own for the other side.

const (
	labelForkChannel = "hush/v1/group/fork-channel\x00"
	// A claim is version || ID of the fork channel's key || ID of the successor's key.
	forkClaimVersion = 1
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

// watchCurrentFork reads the fork channel of a version that precedes the end of the newest interruption.
func (c *Client) watchCurrentFork(conversation *conversationRecord) {
	if g := conversation.Group; g.state != nil && g.Interruption.LastRound >= max(g.VersionRound, 1) && !c.isExpired(g.Interruption.LastRound) {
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

func buildForkClaim(key channel.Key, successorID identifier) []byte {
	keyID := deriveIdentifier(key[:])
	return slices.Concat([]byte{forkClaimVersion}, keyID[:], successorID[:])
}

// receiveForkClaim takes an envelope from the fork channel with key.
func (c *Client) receiveForkClaim(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope) bool {
	if len(envelope.data) != 1+2*len(identifier{}) || envelope.data[0] != forkClaimVersion {
		return false
	}
	w, claimedID := conversation.Group.findForkWatch(key), identifier(envelope.data[1+len(identifier{}):])
	if len(w.ClaimedIDs) < 2 && !slices.Contains(w.ClaimedIDs, claimedID) {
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
			c.enqueueEnvelope(conversation, route{Kind: routeFork, Key: w.Key}, buildForkClaim(w.Key, w.SuccessorID), nil)
			c.saveRecord(conversation)
		}
	}
	if isExpired := func(w *forkWatch) bool { return c.isExpired(w.InterruptionRound) }; slices.ContainsFunc(g.ForkWatches, isExpired) {
		g.ForkWatches = slices.DeleteFunc(g.ForkWatches, isExpired)
		c.saveConversation(conversation)
		c.updateReaders(conversation)
	}
}
