package groupchanges

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
)

// A change, from whichever channel, is only stored. followResolution then moves the group to the tip of the resolved chain.

// receiveChange takes an envelope from the channel of changes of parent.
func (c *Changes) receiveChange(conversation *schema.Conversation, parent *group.State, envelope *schema.ReceivedEnvelope) {
	if envelope.Head.Fragment.IsChannelBound {
		original := group.Retransmission{
			Round: envelope.CompletionRound, TrailerRound: envelope.Head.Round, Trailer: envelope.Head.Trailer, Envelope: envelope.Data,
		}
		c.AddChange(conversation, parent, original, group.Change{StoredRound: original.Round, Round: original.Round},
			c.forks.HasLostFragment(envelope))
	}
}

// ReceiveForkRecord takes an envelope from a retained fork channel, or a retained channel of changes, with key.
func (c *Changes) ReceiveForkRecord(conversation *schema.Conversation, key channel.Key, envelope *schema.ReceivedEnvelope) {
	g, round := conversation.Group, envelope.CompletionRound
	retained := g.FindRetainedChannel(key)
	if round < retained.FirstRound { // Members who were reading then would not have seen it.
		return
	}
	parent := grouphistory.ResolveGroup(c.Environment, conversation).FindVersion(key)
	if retained.Kind == group.ChannelChanges {
		c.receiveChange(conversation, parent.State, envelope)
		return
	}
	retransmission, isParsed := group.ParseRetransmission(envelope.Data)
	author, encoded, isSigned := parent.VerifyPost(conversation.ID[:], retransmission.Envelope)
	payload, err := payloads.ParsePayload(encoded)
	if !isParsed || !isSigned || err != nil {
		return
	}
	claimedRound := min(max(retransmission.Round, parent.Round+1), round)
	if payload.GetGroupChange() != nil {
		// A false claim must not hide the posts from before the loss.
		copied := group.Change{StoredRound: round, Round: claimedRound, IsRetransmitted: true, IsRenewal: c.Clock.NeedsRenewals(g, parent)}
		if !grouphistory.LoadLosses(c.Environment).ContainsRound(claimedRound) && !copied.IsRenewal {
			copied.Round = max(claimedRound, retained.FirstRound-1)
		}
		c.AddChange(conversation, parent.State, retransmission, copied, c.forks.HasLostFragment(envelope))
	} else if (payload.GetGroupLeave() || payload.GetHasLeft()) && g.State != nil && g.Removal == nil {
		original := *envelope
		original.ID, original.Data = schema.DeriveID(retransmission.Envelope), retransmission.Envelope
		c.applyDeparture(conversation, receivedPost{
			ReceivedEnvelope: &original, payload: payload, author: author, forkKey: key, originalRound: claimedRound, precedesChange: true,
		})
	} else if len(payload.Origins) > 0 && len(payload.Content) == 0 {
		isCurrentAuthor := g.State == nil || g.State.FindRole(author) != group.RoleNone
		if isCurrentAuthor && c.authors.HasProvenKey(conversation, author) {
			c.receiveOrigins(conversation, receivedPost{ReceivedEnvelope: envelope, payload: payload, author: author})
		}
	} else if author.MemberKey == c.Profile.MemberKey && g.State != nil {
		c.pins.ReceiveRelayedPost(conversation, schema.DeriveID(retransmission.Envelope), payload)
	}
}

// AddChange stores copied, a copy of the change of parent in record, if it is valid and can affect the chain.
// With hasLostFragment, this member retransmits it.
func (c *Changes) AddChange(
	conversation *schema.Conversation, parent *group.State, record group.Retransmission, copied group.Change, hasLostFragment bool,
) {
	g := conversation.Group
	copied.ForkKey, copied.Envelope = group.DeriveForkKey(parent.Key), record.Envelope
	copied.IsSuccession = c.verifySuccession(conversation, parent, record.Envelope)
	child := grouphistory.ResolveChanges(c.Environment, conversation, parent, g.VersionRound, copied).Chain[0].GetSuccessor()
	if child == nil || g.IsReadingBacklog() {
		return
	}
	if c.verifyChangeTrailer(child, record) {
		copied.TrailerRound = record.TrailerRound
	} else {
		record.Trailer = nil
	}
	lost, isCertified := grouphistory.LoadLosses(c.Environment).FindRange(copied.TrailerRound)
	if isCertified && copied.IsRetransmitted {
		copied.Round = min(max(copied.Round, copied.TrailerRound), lost.LastRound)
	}
	if grouphistory.IsCopyRedundant(c.Environment, conversation, copied) {
		return
	}
	isFirstChange := g.State != nil && parent.Key == g.State.Key && g.Removal == nil
	if !isFirstChange && !isCertified {
		resolution := grouphistory.ResolveGroup(c.Environment, conversation)
		version := resolution.FindVersion(parent.Key)
		if version == nil || resolution.CountDiscarded(version, child.Author) >= grouphistory.MaxDiscardedCount {
			return
		}
	}
	grouphistory.StoreChange(c.Environment, conversation, copied)
	retransmission := outbox.NewRetransmission(c.Environment, conversation, copied.ForkKey, record)
	c.forks.RetainRetransmission(retransmission, copied.StoredRound, hasLostFragment)
	if isFirstChange && len(g.RetainedChannels) == 0 { // No loss affects the version, so the earlier history cannot matter.
		c.applyVersion(conversation, child, false)
		return
	}
	c.followResolution(conversation)
}

// verifyChangeTrailer reports whether the trailer of record commits to the change of version, and was not 30 days old when stored.
func (c *Changes) verifyChangeTrailer(version *group.Version, record group.Retransmission) bool {
	if record.TrailerRound < c.Clock.GetFirstLiveRound(version.StoredRound) || record.TrailerRound > version.StoredRound {
		return false
	}
	seed, content := version.Parent.CommitChange(version.Envelope)
	_, ok := c.verifier.VerifyTrailer(record.TrailerRound, seed, content, record.Trailer, version.Author.MemberKey)
	return ok
}

// RecordLoss takes a range of rounds whose records may be lost.
func (c *Changes) RecordLoss(lost schema.RoundRange) {
	c.forks.RecordLoss(lost)
	c.retransmitter.RecordLostAttempts(lost)
	for _, conversation := range schema.ScanByID(c.conversations.ByID) {
		if g := conversation.Group; g != nil && (g.State != nil || g.Joining != nil || conversation.State == schema.ConversationRemoved) {
			g.Interruption, g.Resolution = lost, nil
			c.DB.SaveRecord(conversation)
			c.followResolution(conversation)
			c.forks.ProbeAfterInterruption(conversation, lost)
		}
	}
}

// followResolution makes the group's state, readers and proposals match its history. It is safe to call at any time.
func (c *Changes) followResolution(conversation *schema.Conversation) {
	g, resolution := conversation.Group, grouphistory.ResolveGroup(c.Environment, conversation)
	if resolution == nil || g.IsReadingBacklog() {
		return
	}
	readers, previous := c.forks.MapReaders(conversation), g.Reproposal
	g.Reproposal = group.Reproposal{} // It is for the tip only.
	if g.State == nil {
		c.retransmitter.HoldRefusedPosts(conversation, resolution)
		c.reviseTimers(conversation, resolution.Chain[0].Round+1)
		c.revertRemoval(conversation, resolution)
	} else if current := resolution.FindVersion(g.State.Key); current.IsDiscarded {
		c.switchBranch(conversation, resolution, current)
	} else if successor := current.GetSuccessor(); g.Removal == nil || successor != nil && !successor.RemovesSelf {
		c.cancelRemoval(conversation)
		c.applySuccessors(conversation, current, false)
	}
	c.forks.UpdateRetainedChannels(conversation, readers)
	g = conversation.Group
	if g.State == nil || g.Removal != nil {
		return
	}
	if resolution.IsContested() {
		c.forks.ContestVersion(conversation)
	}
	g.Reproposal = resolution.FindReproposal()
	if !g.Reproposal.IsEmpty() || !previous.IsEmpty() {
		c.intents.ReplaceProposal(conversation)
	}
	if g.State != nil && g.Reproposal.IsEmpty() {
		c.announceAbandonment(conversation, resolution)
	}
}

// applySuccessors moves from version, the current one, to the tip or the end of the membership.
func (c *Changes) applySuccessors(conversation *schema.Conversation, version *group.Version, isSwitch bool) {
	g := conversation.Group
	for next := version.GetSuccessor(); next != nil && conversation.Group == g && g.Removal == nil; next = next.GetSuccessor() {
		c.applyVersion(conversation, next, isSwitch)
	}
}

// cancelRemoval reads the posts again that were refused for following a removal that is now discarded.
func (c *Changes) cancelRemoval(conversation *schema.Conversation) {
	if g := conversation.Group; g.Removal != nil {
		posts := c.readers.FindReader(conversation.ID, g.State.Key)
		c.readers.RereadRounds(posts, schema.RoundRange{FirstRound: g.Removal.Deadline.Round, LastRound: c.Clock.GetCurrentRound()})
		g.Removal = nil
	}
}

// switchBranch moves from discarded, the current version, to the tip.
func (c *Changes) switchBranch(conversation *schema.Conversation, resolution *group.Resolution, discarded *group.Version) {
	g, forkPoint, heardRound := conversation.Group, discarded.FindForkPoint(), conversation.Group.HeardRound
	c.cancelRemoval(conversation)
	g.Retired = slices.DeleteFunc(g.Retired, func(retired schema.RetiredChannel) bool {
		version := resolution.FindVersion(retired.Key)
		isAbandoned := version != nil && (version.IsDiscarded || version == forkPoint)
		if isAbandoned {
			c.DB.Delete(schema.BuildRetiredKey(conversation, retired.Key))
		}
		return isAbandoned
	})
	c.authors.RequireProofs(conversation, g.State, forkPoint.State)
	g.State, g.VersionRound = forkPoint.State, forkPoint.Round
	firstRound := forkPoint.GetSuccessor().Round
	for version := discarded; version != forkPoint; version = version.Parent {
		firstRound = min(firstRound, version.Round)
	}
	// The discarded branch can have refused posts of the fork point's channel that the other branch permits.
	if posts := c.readers.FindReader(conversation.ID, g.State.Key); posts != nil {
		c.readers.RereadRounds(posts, schema.RoundRange{FirstRound: firstRound, LastRound: c.Clock.GetCurrentRound()})
	}
	departedKeys := slices.Clone(g.Departed)
	c.applySuccessors(conversation, forkPoint, true)
	if conversation.Group != g || g.Removal != nil {
		return
	}
	round, pendingKeys := c.Clock.GetCurrentRound(), resolution.FindReproposal().RemovedKeys
	var revertedKeys [][32]byte
	for version := discarded; version != forkPoint; version = version.Parent {
		revertedKeys = append(revertedKeys, ListRevertedRemovals(version, g.State)...)
	}
	c.reviseActions(conversation, firstRound)
	c.reviseLostActions(conversation)
	c.RecordResynchronization(conversation, round)
	for _, version := range resolution.Chain[slices.Index(resolution.Chain, forkPoint)+1:] {
		for _, member := range listConfirmedDepartures(version.Parent.State, version) {
			if !slices.Contains(departedKeys, member.MemberKey) && !g.HasMember(member.MemberKey) && discarded.FindRole(member) != group.RoleNone {
				c.InsertDeparture(conversation, member, version.Round)
				departedKeys = append(departedKeys, member.MemberKey)
			}
		}
	}
	c.InsertRosterEvents(conversation, schema.Participant{}, round, firstRound, discarded.State, departedKeys)
	c.RecordDelayedRemoval(conversation, discarded.State, forkPoint.GetSuccessor().Round, heardRound)
	g.Departed = slices.DeleteFunc(g.Departed, func(memberKey [32]byte) bool { return !g.HasMember(memberKey) })
	c.announcer.InvalidateAnnouncement(conversation)
	c.announcer.RepeatGroupName(conversation)
	c.RetransmitAbandonedPosts(conversation, firstRound, slices.ContainsFunc(revertedKeys, func(key [32]byte) bool {
		return !slices.Contains(pendingKeys, key)
	}))
}

// ListRevertedRemovals returns the member keys that the change of abandoned removed, and that state has.
func ListRevertedRemovals(abandoned *group.Version, state *group.State) (memberKeys [][32]byte) {
	removed, _ := grouprepair.ListRosterChanges(abandoned.Parent.State, abandoned.State)
	for _, member := range removed {
		if state.FindRole(member) != group.RoleNone {
			memberKeys = append(memberKeys, member.MemberKey)
		}
	}
	return memberKeys
}

// RetransmitAbandonedPosts takes this member's posts after round.
// If a removal is reverted, they were not meant for its member, and are held.
func (c *Changes) RetransmitAbandonedPosts(conversation *schema.Conversation, round uint64, isRemovalReverted bool) {
	if !isRemovalReverted {
		c.retransmitter.RetransmitPostsAfter(conversation, round)
		return
	}
	c.outbox.AbandonPosts(conversation)
	for _, sent := range c.retransmitter.ListPostsAfter(conversation, round) {
		c.retransmitter.HoldPost(sent)
	}
}

// revertRemoval returns a removed member to the group if its removal is discarded, and no admin will propose that again.
func (c *Changes) revertRemoval(conversation *schema.Conversation, resolution *group.Resolution) {
	index := slices.IndexFunc(resolution.Discarded, func(version *group.Version) bool { return version.RemovesSelf })
	if conversation.State != schema.ConversationRemoved || index < 0 || resolution.GetTip().RemovesSelf ||
		slices.Contains(resolution.FindReproposal().RemovedKeys, c.Profile.MemberKey) {
		return
	}
	g, forkPoint := conversation.Group, resolution.Discarded[index].FindForkPoint()
	conversation.State, g.State, g.VersionRound = schema.ConversationActive, forkPoint.State, forkPoint.Round
	c.notices.RemoveNotice(schema.NoticeRemoved, conversation.ID)
	c.applySuccessors(conversation, forkPoint, true)
	for _, lost := range grouphistory.LoadLosses(c.Environment) { // The witnesses of the removal have revoked those responses.
		c.outbox.RequeueResponses(conversation, lost)
	}
	c.RecordResynchronization(conversation, c.Clock.GetCurrentRound())
	c.announcer.InvalidateAnnouncement(conversation)
}

func (c *Changes) RecordResynchronization(conversation *schema.Conversation, round uint64) {
	c.timeline.InsertEvent(conversation, round, schema.HistoryEvent{Kind: schema.HistoryResynchronized})
	c.notices.AddNotice(schema.NoticeResynchronized, conversation.ID, c.Network.CloseTime(round))
}

// announceAbandonment tells the members whom a discarded branch has added to check their version. They cannot read the fork.
func (c *Changes) announceAbandonment(conversation *schema.Conversation, resolution *group.Resolution) {
	g := conversation.Group
	for _, version := range resolution.Discarded {
		self, _ := version.FindMember(c.Profile.MemberKey)
		_, added := grouprepair.ListRosterChanges(version.FindForkPoint().State, version.State)
		keyID := schema.DeriveKeyID(version.Key)
		if len(added) == 0 || version.RemovesSelf || !self.IsAdmin && !c.Profile.IsAdmin(conversation) || !version.IsGuarded() ||
			g.FindRetainedChannel(version.Key) == nil || slices.Contains(g.AbandonedKeyIDs, keyID) {
			continue
		}
		g.AbandonedKeyIDs = schema.AppendBounded(g.AbandonedKeyIDs, keyID, 2*grouphistory.MaxDiscardedCount)
		c.composer.SendAbandonment(conversation, version.Key)
	}
}

// SweepHistories erases the expired keys of each group, and all its versions 30 days after this member's removal or departure.
func (c *Changes) SweepHistories() {
	for _, conversation := range schema.ScanByID(c.conversations.ByID) {
		if conversation.Group == nil {
			continue
		}
		c.welcomer.SweepWelcomes(conversation)
		c.versions.SweepWithdrawalKeys(conversation)
		c.versions.SweepAuthorSeed(conversation)
		c.pins.SweepCopies(conversation)
		c.sweepWithheldPosts(conversation)
		switch g := conversation.Group; {
		case !c.DB.HasKey(grouphistory.BuildRootKey(conversation)):
		case g.State == nil && c.Clock.IsExpired(g.VersionRound):
			grouphistory.EraseHistory(c.Environment, conversation)
			c.conversations.SaveConversation(conversation)
			c.readers.UpdateReaders(conversation)
		default:
			c.forks.ReleaseReadLosses(conversation)
			grouphistory.PruneHistory(c.Environment, conversation)
			c.forks.SweepEarlierSuccessions(conversation)
			c.followResolution(conversation)
		}
	}
}

// RecordDelayedRemoval tells the member if the group had a post between a removal of round and the time at which this member
// applied it. previous is the version that it had meanwhile, and heardRound its schema.Group.HeardRound.
func (c *Changes) RecordDelayedRemoval(conversation *schema.Conversation, previous *group.State, round, heardRound uint64) {
	removed, _ := grouprepair.ListRosterChanges(previous, conversation.Group.State)
	wasRemoved := slices.ContainsFunc(removed, func(member group.Member) bool { return c.authors.WasRemoved(conversation, member.MemberKey) })
	if wasRemoved && (heardRound > round || len(c.retransmitter.ListPostsAfter(conversation, round)) > 0) {
		c.notices.AddNotice(schema.NoticeRemovalDelayed, conversation.ID, c.Network.CloseTime(round))
	}
}
