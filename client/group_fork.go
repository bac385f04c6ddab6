package client

import (
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

// If the servers lose a change, those who applied it and those who did not are on different channels, and may have no
// admin in common. The first have erased the superseded key, but keep that of its fork channel, which is derived one way
// and carries no post. After an interruption, members read the fork channels of the versions that it may have affected, and
// find the lost changes there (group_repeat.go). Whoever reads the ID of another successor than its own is told, and
// writes its own for the other side (group_merge.go).

const (
	labelForkChannel = "hush/v1/group/fork-channel\x00"
	// A claim is type || ID of the fork channel's key || ID of the successor's key, which forkClaimAbandoned and forkClaimPosted lack.
	forkClaimSuccessor = 1
	// forkClaimAbandoned is from an admin who has replaced the version with another admin's snapshot.
	forkClaimAbandoned = 2
	// forkClaimPosted is from a member who posted after the interruption, and can no longer learn of a fork.
	forkClaimPosted = 3
	// forkClaimWithdrawn is from a member who has abandoned the successor.
	forkClaimWithdrawn = 4
	// forkClaimPostedOnSuccessor is forkClaimPosted from a member who has applied the lost change. 5 is forkRepetition.
	forkClaimPostedOnSuccessor = 6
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
	// LostRounds is the newest range that the servers are known to have lost. This member may yet process a record of it.
	LostRounds roundRange `cbor:",omitzero"`
	// InterruptionEnds holds the last rounds of the interruptions since VersionRound, ascending.
	InterruptionEnds []uint64 `cbor:",omitempty"`
	// ReturnRound ended this member's newest absence of over directory.MessageLifetime, or is 0.
	ReturnRound uint64 `cbor:",omitzero"`
	// DetectionRound is when this member last learned of an interruption in the background.
	DetectionRound uint64 `cbor:",omitzero"`
	// DueRenewals identifies the retained repetitions that this admin has yet to queue for their renewal.
	DueRenewals []identifier `cbor:",omitempty"`
	// PendingClaims follow the intents that repeat the changes of an abandoned branch.
	PendingClaims []pendingClaim `cbor:",omitempty"`
}

type pendingClaim struct {
	Route    route
	Envelope []byte
}

func newForkClaim(claimType byte, key channel.Key, successorID identifier) pendingClaim {
	keyID := deriveIdentifier(key[:])
	return pendingClaim{route{Kind: routeFork, Key: key}, slices.Concat([]byte{claimType}, keyID[:], successorID[:])}
}

// succession is a change that this member has applied in Round. ForkKey is that of the superseded version.
type succession struct {
	ForkKey     channel.Key
	SuccessorID identifier
	Round       uint64
	// Removed and Added hold the roster entries that the change affected, and Intents this member's that it fulfilled.
	Removed, Added []group.Member `cbor:",omitempty"`
	// Author made the change.
	Author  group.Member `cbor:",omitzero"`
	Intents []intent     `cbor:",omitempty"`
}

type forkWatch struct {
	Key channel.Key
	// SuccessorID is zero while the version is current.
	SuccessorID identifier
	// ClaimedIDs holds up to two successors that were read, so one differs from SuccessorID if any does.
	ClaimedIDs []identifier
	// WithdrawnID is the newest successor of a forkClaimWithdrawn.
	WithdrawnID identifier `cbor:",omitzero"`
	// PostedID and PostedRound are those of the newest forkClaimPostedOnSuccessor.
	PostedID    identifier `cbor:",omitzero"`
	PostedRound uint64     `cbor:",omitzero"`
	// FirstRound follows the first interruption that affects the version.
	FirstRound uint64 `cbor:",omitzero"`
	// FirstLostRound starts the earliest interruption since the watch began.
	FirstLostRound uint64 `cbor:",omitzero"`
	// InterruptionRound ends the newest interruption or long absence that affects the version.
	InterruptionRound uint64
	// IsLost means that an interruption covers the change to SuccessorID.
	IsLost, IsWritten, IsNotified bool
	// IsAbandoned is set by the first claim that abandons this member's branch, so that further ones cause no version check.
	IsAbandoned bool `cbor:",omitzero"`
	// IsRivalEmpty means that every member was seen on this member's branch. It does not count with IsAbandoned.
	IsRivalEmpty bool `cbor:",omitzero"`
}

// findRivalID returns a claimed successor that is neither this member's nor withdrawn, or the zero identifier.
func (w *forkWatch) findRivalID() identifier {
	if index := slices.IndexFunc(w.ClaimedIDs, func(id identifier) bool { return id != w.SuccessorID && id != w.WithdrawnID }); index >= 0 {
		return w.ClaimedIDs[index]
	}
	return identifier{}
}

func (w *forkWatch) isContradicted() bool {
	return !w.findRivalID().isZero() && (!w.IsRivalEmpty || w.IsAbandoned)
}

// isPossiblyStale is Conversation.MayBeStale.
func (g *groupRecord) isPossiblyStale() bool {
	return g.MayBeStale || g.ForkWarning.Round != 0 || slices.ContainsFunc(g.ForkWatches, (*forkWatch).isContradicted)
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

// recordSuccession precedes the move to successor, which the change in post created.
func (f *groupForks) recordSuccession(conversation *conversationRecord, successor *group.State, post receivedPost) {
	g := conversation.Group
	for _, earlier := range f.listSuccessions(conversation) {
		if f.clock.isExpired(earlier.Round) {
			f.db.Delete(earlier.buildKey(conversation))
		}
	}
	applied := succession{ForkKey: deriveForkKey(g.state.Key), SuccessorID: deriveIdentifier(successor.Key[:]), Round: post.getOriginalRound()}
	applied.Author = post.author
	applied.Removed, applied.Added = listRosterChanges(g.state, successor)
	if post.id == g.ProposalID { // Any admin repeats a removal, and intentLeave is still pending.
		applied.Intents = slices.DeleteFunc(slices.Clone(g.Intents), func(i intent) bool { return !i.IsProposed || i.Kind == intentRemove || i.Kind == intentLeave })
	}
	f.db.PutValue(applied.buildKey(conversation), applied)
	if w := g.findForkWatch(applied.ForkKey); w != nil {
		isLost := g.LostRounds.containsRound(applied.Round) || g.Interruption.containsRound(applied.Round) || post.originalRound != 0
		w.SuccessorID, w.IsLost = applied.SuccessorID, isLost && !f.clock.isExpired(applied.Round)
		f.removeDivergedNotice(conversation)
		f.markRivalPosts(conversation, w)
	}
}

// markRivalPosts adds a gap if a former member has posted on another successor than this member's.
func (f *groupForks) markRivalPosts(conversation *conversationRecord, w *forkWatch) {
	if !w.PostedID.isZero() && !w.SuccessorID.isZero() && w.PostedID != w.SuccessorID {
		f.timeline.addGap(conversation, gapRecord{GapRestored, min(cmp.Or(w.FirstLostRound, w.InterruptionRound), w.PostedRound), w.PostedRound})
	}
}

// removeDivergedNotice follows the end of one cause of Conversation.MayBeStale.
func (f *groupForks) removeDivergedNotice(conversation *conversationRecord) {
	if !conversation.Group.isPossiblyStale() {
		f.notices.removeNotice(NoticeGroupDiverged, conversation.ID)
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
	g.recordInterruptionEnd(interruption.LastRound)
	for _, w := range g.ForkWatches {
		w.IsWritten = false // The claim may be lost too.
	}
	isFirstLater := true
	for _, applied := range f.listSuccessions(conversation) {
		if isLost := interruption.containsRound(applied.Round); isLost || applied.Round > interruption.LastRound && isFirstLater {
			w := f.addForkWatch(conversation, applied.ForkKey)
			w.SuccessorID, w.IsLost, isFirstLater = applied.SuccessorID, w.IsLost || isLost, isLost
			f.conversations.saveConversation(conversation) // Its event causes the logging of a settingSuccessor.
		}
	}
	f.watchCurrentFork(conversation)
	lastRound := max(f.clock.getCurrentRound(), interruption.LastRound+1)
	if w := g.findCurrentWatch(); w != nil && f.readers.live.connection.isBackground { // Its next probe of all channels can take 20 minutes.
		f.readers.probeChannel(f.readers.findReader(conversation.ID, w.Key), interruption.LastRound+1, lastRound)
		openRound := f.clock.getOpenRound()
		g.DetectionRound = max(lastRound, f.clock.FilledRound, openRound)
	}
	f.db.SaveRecord(conversation)
}

// watchCurrentFork reads the fork channel of a version that precedes the end of the newest interruption, that is adopted,
// or whose change may have expired.
func (f *groupForks) watchCurrentFork(conversation *conversationRecord) {
	g := conversation.Group
	isInterrupted := g.Interruption.LastRound != 0 && (g.IsAdopted || g.Interruption.LastRound >= g.VersionRound) && !f.clock.isExpired(g.Interruption.LastRound)
	if g.state != nil && (isInterrupted || f.clock.mayLackExpiredChange(g)) {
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
		w.FirstRound = min(cmp.Or(g.findInterruptionEnd(), g.Interruption.LastRound), g.Interruption.LastRound) + 1
		if f.clock.mayLackExpiredChange(g) {
			w.FirstRound = f.clock.getFirstLiveRound(g.ReturnRound)
		}
		f.readers.probeChannel(f.readers.findReader(conversation.ID, key), w.FirstRound, max(f.clock.BroadcastRound, min(g.DetectionRound, f.clock.getCurrentRound())))
	}
	w.FirstLostRound = min(cmp.Or(w.FirstLostRound, g.Interruption.FirstRound), g.Interruption.FirstRound)
	w.InterruptionRound = max(w.InterruptionRound, g.Interruption.LastRound, g.ReturnRound)
	return w
}

func (f *groupForks) sendForkClaim(conversation *conversationRecord, claimType byte, key channel.Key, successorID identifier) {
	claim := newForkClaim(claimType, key, successorID)
	f.outbox.enqueueEnvelope(conversation, claim.Route, claim.Envelope, nil)
}

// reconcileAdoption follows the replacement of previous with a snapshot. Members whom this admin has welcomed to
// previous would otherwise stay there unwarned, as this member would if the snapshot's admin abandoned its version.
func (f *groupForks) reconcileAdoption(conversation *conversationRecord, previous *group.State) {
	if self, _ := previous.FindMember(f.profile.MemberKey); self.IsAdmin {
		conversation.Group.PendingClaims = append(conversation.Group.PendingClaims, newForkClaim(forkClaimAbandoned, deriveForkKey(previous.Key), identifier{}))
	}
	conversation.Group.IsAdopted = true
	f.watchCurrentFork(conversation)
}

// withdrawSuccessions precedes the adoption of a snapshot that lacks abandoned, from the admin with adminKey. The branch's
// other members can follow only if that is one of their admins. Otherwise only an admin's adoption ends the branch.
func (f *groupForks) withdrawSuccessions(conversation *conversationRecord, abandoned []*succession, adminKey [32]byte) {
	g := conversation.Group
	for _, applied := range abandoned {
		if w := g.findForkWatch(applied.ForkKey); w != nil && !w.findRivalID().isZero() {
			if f.profile.isAdmin(conversation) || g.isAdminKey(adminKey[:]) {
				g.PendingClaims = append(g.PendingClaims, newForkClaim(forkClaimWithdrawn, w.Key, w.SuccessorID))
			}
			f.deleteRepetitions(conversation, applied.Round-1)
		}
	}
}

func (f *groupForks) sendPendingClaims(conversation *conversationRecord) {
	for _, claim := range conversation.Group.PendingClaims {
		f.outbox.enqueueEnvelope(conversation, claim.Route, claim.Envelope, nil)
	}
	conversation.Group.PendingClaims = nil
	f.db.SaveRecord(conversation)
}

// sendFinalForkClaims precedes the end of a membership. Members on the other side of a lost change have not read this member's later posts.
func (f *groupForks) sendFinalForkClaims(conversation *conversationRecord) {
	g := conversation.Group
	f.sendPendingClaims(conversation)
	isRecent := func(sent *database.Transient[sentEnvelope]) bool {
		return sent.Value.Route.Kind == routePost && sent.Round > g.Interruption.LastRound
	}
	if len(g.ForkWatches) == 0 || !slices.ContainsFunc(f.outbox.listSentEnvelopes(conversation), isRecent) {
		return
	}
	for _, w := range g.ForkWatches {
		if !w.IsLost {
			f.sendForkClaim(conversation, forkClaimPosted, w.Key, identifier{})
		} else {
			f.sendForkClaim(conversation, forkClaimPostedOnSuccessor, w.Key, w.SuccessorID)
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
	case claimType == forkClaimAbandoned && w.SuccessorID.isZero() && !w.IsAbandoned,
		claimType == forkClaimWithdrawn && claimedID == w.SuccessorID && !w.IsAbandoned:
		w.IsAbandoned, g.IsCheckDue = true, true
		f.db.SaveRecord(conversation)
	case claimType == forkClaimWithdrawn && claimedID != w.SuccessorID:
		w.WithdrawnID = claimedID
		f.conversations.saveConversation(conversation)
		f.removeDivergedNotice(conversation)
	case claimType == forkClaimPosted && w.IsLost:
		f.timeline.addGap(conversation, gapRecord{GapRestored, min(cmp.Or(w.FirstLostRound, w.InterruptionRound), envelope.completionRound), envelope.completionRound})
	case claimType == forkClaimPostedOnSuccessor:
		w.PostedID, w.PostedRound = claimedID, envelope.completionRound
		f.db.SaveRecord(conversation)
		f.markRivalPosts(conversation, w)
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
	if len(g.PendingClaims) > 0 && len(g.Intents) == 0 {
		f.sendPendingClaims(conversation)
	}
	isRepetition := func(entry *outboxEntry) bool { return entry.IsResend }
	for _, w := range g.ForkWatches {
		if w.isContradicted() && !w.IsNotified {
			w.IsNotified, g.IsCheckDue = true, true
			f.notices.addNotice(NoticeGroupDiverged, conversation.ID, f.network.CloseTime(f.clock.getCurrentRound()))
			f.db.SaveRecord(conversation)
		}
		// A claim follows the repetition of its change, which makes it true for those who apply that.
		if !w.IsWritten && !w.SuccessorID.isZero() && (w.IsLost || w.isContradicted()) && !slices.ContainsFunc(f.outbox.listEntries(conversation, routeFork), isRepetition) {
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

// isAdminKey reports whether memberKey, which may be malformed, is that of an admin of the current version.
func (g *groupRecord) isAdminKey(memberKey []byte) bool {
	return slices.ContainsFunc(g.state.Roster, func(member group.Member) bool {
		return member.IsAdmin && string(member.MemberKey[:]) == string(memberKey)
	})
}
