package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A change, from whichever channel, is only stored. followResolution then moves the group to the tip of the resolved chain.

// receiveChange takes an envelope from the channel of changes of parent.
func (c *groupChanges) receiveChange(conversation *conversationRecord, parent *group.State, envelope *receivedEnvelope) {
	if envelope.head.Fragment.IsChannelBound {
		original := group.Retransmission{
			Round: envelope.completionRound, TrailerRound: envelope.head.Round, Trailer: envelope.head.Trailer, Envelope: envelope.data,
		}
		c.addChange(conversation, parent, original, group.Change{StoredRound: original.Round, Round: original.Round})
	}
}

// receiveForkRecord takes an envelope from a retained fork channel, or a retained channel of changes, with key.
func (c *groupChanges) receiveForkRecord(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope) {
	g, round := conversation.Group, envelope.completionRound
	retained := g.findRetainedChannel(key)
	if round < retained.FirstRound { // Members who were reading then would not have seen it.
		return
	}
	parent := c.resolveGroup(conversation).FindVersion(key)
	if retained.Kind == group.ChannelChanges {
		c.receiveChange(conversation, parent.State, envelope)
		return
	}
	retransmission, isParsed := group.ParseRetransmission(envelope.data)
	author, encoded, isSigned := parent.VerifyPost(conversation.ID[:], retransmission.Envelope)
	payload, err := hushpb.Unmarshal[hushpb.Payload](encoded)
	if !isParsed || !isSigned || err != nil {
		return
	}
	claimedRound := min(max(retransmission.Round, parent.Round+1), round)
	if payload.GetGroupChange() != nil {
		// A false claim must not hide the posts from before the loss.
		copied := group.Change{StoredRound: round, Round: claimedRound, IsRetransmitted: true, IsRenewal: c.clock.needsRenewals(g, parent)}
		if !c.loadLosses().ContainsRound(claimedRound) && !copied.IsRenewal {
			copied.Round = max(claimedRound, retained.FirstRound-1)
		}
		c.addChange(conversation, parent.State, retransmission, copied)
	} else if (payload.GetGroupLeave() || payload.GetHasLeft()) && g.state != nil && g.Removal == nil {
		original := *envelope
		original.id, original.data = deriveIdentifier(retransmission.Envelope), retransmission.Envelope
		c.applyDeparture(conversation, receivedPost{
			receivedEnvelope: &original, payload: payload, author: author, forkKey: key, originalRound: claimedRound, precedesChange: true,
		})
	}
}

// addChange stores copied, a copy of the change of parent in record, if it is valid and can affect the chain.
func (c *groupChanges) addChange(conversation *conversationRecord, parent *group.State, record group.Retransmission, copied group.Change) {
	g := conversation.Group
	copied.ForkKey, copied.Envelope = group.DeriveForkKey(parent.Key), record.Envelope
	copied.IsSuccession = c.verifySuccession(conversation, parent, record.Envelope)
	child := c.resolveChanges(conversation, parent, g.VersionRound, copied).Chain[0].GetSuccessor()
	if child == nil || g.isReadingBacklog() {
		return
	}
	if c.verifyChangeTrailer(child, record) {
		copied.TrailerRound = record.TrailerRound
	} else {
		record.Trailer = nil
	}
	lost, isCertified := c.loadLosses().FindRange(copied.TrailerRound)
	if isCertified && copied.IsRetransmitted {
		copied.Round = min(max(copied.Round, copied.TrailerRound), lost.LastRound)
	}
	if c.isCopyRedundant(conversation, copied) {
		return
	}
	isFirstChange := g.state != nil && parent.Key == g.state.Key && g.Removal == nil
	if !isFirstChange && !isCertified {
		resolution := c.resolveGroup(conversation)
		version := resolution.FindVersion(parent.Key)
		if version == nil || resolution.CountDiscarded(version, child.Author) >= maxDiscardedCount {
			return
		}
	}
	c.storeChange(conversation, copied)
	repetition := c.newRepetition(conversation, copied.ForkKey, record)
	c.forks.retainRepetition(repetition, copied.StoredRound, g.LostRounds.containsRound(copied.StoredRound))
	if isFirstChange && len(g.RetainedChannels) == 0 { // No loss affects the version, so the earlier history cannot matter.
		c.applyVersion(conversation, child, false)
		return
	}
	c.followResolution(conversation)
}

// verifyChangeTrailer reports whether the trailer of record commits to the change of version, and was not 30 days old when stored.
func (c *groupChanges) verifyChangeTrailer(version *group.Version, record group.Retransmission) bool {
	if record.TrailerRound < c.clock.getFirstLiveRound(version.StoredRound) || record.TrailerRound > version.StoredRound {
		return false
	}
	seed, content := version.Parent.CommitChange(version.Envelope)
	_, ok := c.verifier.verifyTrailer(record.TrailerRound, seed, content, record.Trailer, version.Author.MemberKey)
	return ok
}

// recordLoss takes a range of rounds whose records may be lost.
func (c *groupChanges) recordLoss(lost roundRange) {
	c.forks.recordLoss(lost)
	for _, conversation := range scanByID(c.forks.conversations.byID) {
		if g := conversation.Group; g != nil && (g.state != nil || g.Joining != nil || conversation.State == ConversationRemoved) {
			g.Interruption, g.resolution = lost, nil
			c.db.SaveRecord(conversation)
			c.followResolution(conversation)
			c.forks.probeAfterInterruption(conversation, lost)
		}
	}
}

// followResolution makes the group's state, readers and proposals match its history. It is safe to call at any time.
func (c *groupChanges) followResolution(conversation *conversationRecord) {
	g, resolution := conversation.Group, c.resolveGroup(conversation)
	if resolution == nil || g.isReadingBacklog() {
		return
	}
	readers, previous := c.forks.mapReaders(conversation), g.Reproposal
	g.Reproposal = group.Reproposal{} // It is for the tip only.
	if g.state == nil && conversation.State == ConversationLeft {
		c.resender.holdRefusedPosts(conversation, resolution)
	} else if g.state == nil {
		c.revertRemoval(conversation, resolution)
	} else if current := resolution.FindVersion(g.state.Key); current.IsDiscarded {
		c.switchBranch(conversation, resolution, current)
	} else if successor := current.GetSuccessor(); g.Removal == nil || successor != nil && !successor.RemovesSelf {
		c.cancelRemoval(conversation)
		c.applySuccessors(conversation, current, false)
	}
	c.forks.updateRetainedChannels(conversation, readers)
	if g = conversation.Group; g.state == nil || g.Removal != nil {
		return
	}
	if resolution.IsContested() {
		c.forks.contestVersion(conversation)
	}
	if g.Reproposal = resolution.FindReproposal(); !g.Reproposal.IsEmpty() || !previous.IsEmpty() {
		c.intents.replaceProposal(conversation)
	}
	if g.state != nil && g.Reproposal.IsEmpty() {
		c.announceAbandonment(conversation, resolution)
	}
}

// applySuccessors moves from version, the current one, to the tip or the end of the membership.
func (c *groupChanges) applySuccessors(conversation *conversationRecord, version *group.Version, isSwitch bool) {
	g := conversation.Group
	for next := version.GetSuccessor(); next != nil && conversation.Group == g && g.Removal == nil; next = next.GetSuccessor() {
		c.applyVersion(conversation, next, isSwitch)
	}
}

// cancelRemoval reads the posts again that were refused for following a removal that is now discarded.
func (c *groupChanges) cancelRemoval(conversation *conversationRecord) {
	if g := conversation.Group; g.Removal != nil {
		posts := c.readers.findReader(conversation.ID, g.state.Key)
		c.readers.rereadRounds(posts, roundRange{g.Removal.Deadline.Round, c.clock.getCurrentRound()})
		g.Removal = nil
	}
}

// switchBranch moves from discarded, the current version, to the tip.
func (c *groupChanges) switchBranch(conversation *conversationRecord, resolution *group.Resolution, discarded *group.Version) {
	g, forkPoint, heardRound := conversation.Group, discarded.FindForkPoint(), conversation.Group.HeardRound
	c.cancelRemoval(conversation)
	g.Retired = slices.DeleteFunc(g.Retired, func(retired retiredChannel) bool {
		version := resolution.FindVersion(retired.Key)
		isAbandoned := version != nil && (version.IsDiscarded || version == forkPoint)
		if isAbandoned {
			c.db.Delete(buildRetiredKey(conversation, retired.Key))
		}
		return isAbandoned
	})
	c.authors.requireProofs(conversation, g.state, forkPoint.State)
	g.state, g.VersionRound = forkPoint.State, forkPoint.Round
	if c.applySuccessors(conversation, forkPoint, true); conversation.Group != g || g.Removal != nil {
		return
	}
	round, pendingKeys, firstRound := c.clock.getCurrentRound(), resolution.FindReproposal().RemovedKeys, forkPoint.GetSuccessor().Round
	var revertedKeys [][32]byte
	for version := discarded; version != forkPoint; version = version.Parent {
		revertedKeys, firstRound = append(revertedKeys, listRevertedRemovals(version, g.state)...), min(firstRound, version.Round)
	}
	c.recordResynchronization(conversation, round)
	c.insertRosterEvents(conversation, participantRecord{}, round, firstRound, discarded.State)
	c.recordDelayedRemoval(conversation, discarded.State, forkPoint.GetSuccessor().Round, heardRound)
	g.Departed = slices.DeleteFunc(g.Departed, func(memberKey [32]byte) bool { return !g.hasMember(memberKey) })
	c.announcer.invalidateAnnouncement(conversation)
	c.announcer.repeatGroupName(conversation)
	c.resendAbandonedPosts(conversation, firstRound, slices.ContainsFunc(revertedKeys, func(key [32]byte) bool {
		return !slices.Contains(pendingKeys, key)
	}))
}

// listRevertedRemovals returns the member keys that the change of abandoned removed, and that state has.
func listRevertedRemovals(abandoned *group.Version, state *group.State) (memberKeys [][32]byte) {
	removed, _ := listRosterChanges(abandoned.Parent.State, abandoned.State)
	for _, member := range removed {
		if state.FindRole(member) != group.RoleNone {
			memberKeys = append(memberKeys, member.MemberKey)
		}
	}
	return memberKeys
}

// resendAbandonedPosts takes this member's posts after round. If a removal is reverted, they were not meant for its member, and are held.
func (c *groupChanges) resendAbandonedPosts(conversation *conversationRecord, round uint64, isRemovalReverted bool) {
	if !isRemovalReverted {
		c.resender.resendPostsAfter(conversation, round)
		return
	}
	c.outbox.abandonPosts(conversation)
	for _, sent := range c.resender.listPostsAfter(conversation, round) {
		c.resender.holdPost(sent)
	}
}

// abandonPosts fails the group's unfinished texts, and holds those whose copies are queued.
func (o *outbox) abandonPosts(conversation *conversationRecord) {
	for _, entry := range o.listEntries(conversation, routePost) {
		if entry.isGroupText() && !entry.isRemoved {
			o.abandonEntry(entry, MessageFailed)
		}
	}
}

// revertRemoval returns a removed member to the group if its removal is discarded, and no admin will propose that again.
func (c *groupChanges) revertRemoval(conversation *conversationRecord, resolution *group.Resolution) {
	index := slices.IndexFunc(resolution.Discarded, func(version *group.Version) bool { return version.RemovesSelf })
	if conversation.State != ConversationRemoved || index < 0 || resolution.GetTip().RemovesSelf ||
		slices.Contains(resolution.FindReproposal().RemovedKeys, c.profile.MemberKey) {
		return
	}
	g, forkPoint := conversation.Group, resolution.Discarded[index].FindForkPoint()
	conversation.State, g.state, g.VersionRound = ConversationActive, forkPoint.State, forkPoint.Round
	c.notices.removeNotice(NoticeRemoved, conversation.ID)
	c.applySuccessors(conversation, forkPoint, true)
	c.recordResynchronization(conversation, c.clock.getCurrentRound())
	c.announcer.invalidateAnnouncement(conversation)
}

func (c *groupChanges) recordResynchronization(conversation *conversationRecord, round uint64) {
	c.timeline.insertEvent(conversation, round, historyEventRecord{Kind: HistoryResynchronized})
	c.notices.addNotice(NoticeResynchronized, conversation.ID, c.network.CloseTime(round))
}

// announceAbandonment tells the members whom a discarded branch has added to check their version. They cannot read the fork.
func (c *groupChanges) announceAbandonment(conversation *conversationRecord, resolution *group.Resolution) {
	g := conversation.Group
	for _, version := range resolution.Discarded {
		self, _ := version.FindMember(c.profile.MemberKey)
		_, added := listRosterChanges(version.FindForkPoint().State, version.State)
		keyID := deriveKeyID(version.Key)
		if len(added) == 0 || version.RemovesSelf || !self.IsAdmin && !c.profile.isAdmin(conversation) || !version.IsGuarded() ||
			g.findRetainedChannel(version.Key) == nil || slices.Contains(g.AbandonedKeyIDs, keyID) {
			continue
		}
		g.AbandonedKeyIDs = append(g.AbandonedKeyIDs[max(len(g.AbandonedKeyIDs)+1-2*maxDiscardedCount, 0):], keyID)
		c.intents.composer.sendAbandonment(conversation, version.Key)
	}
}

// sendAbandonment makes the members of the guarded version with key check it.
func (c *composer) sendAbandonment(conversation *conversationRecord, key channel.Key) {
	payload := &hushpb.Payload{VersionId: deriveVersionID(group.DeriveForkKey(key)), Control: &hushpb.Payload_IsAbandoned{IsAbandoned: true}}
	envelope := c.sealPayload(conversation, payload)
	c.outbox.enqueueEnvelope(conversation, route{Kind: routeAbandoned, Key: key}, envelope, nil)
}

// sweepHistories erases the expired keys of each group, and all its versions 30 days after this member's removal or departure.
func (c *groupChanges) sweepHistories() {
	for _, conversation := range scanByID(c.forks.conversations.byID) {
		if conversation.Group == nil {
			continue
		}
		c.versions.sweepWithdrawalKeys(conversation)
		c.versions.sweepAuthorSeed(conversation)
		switch g := conversation.Group; {
		case !c.db.HasKey(buildRootKey(conversation)):
		case g.state == nil && c.clock.isExpired(g.VersionRound):
			c.eraseHistory(conversation)
			c.forks.conversations.saveConversation(conversation)
			c.readers.updateReaders(conversation)
		default:
			c.forks.updateRetainedChannels(conversation, c.forks.mapReaders(conversation))
			c.pruneHistory(conversation)
			c.forks.sweepEarlierSuccessions(conversation)
			c.followResolution(conversation)
		}
	}
}

// recordDelayedRemoval tells the member if the group had a post between a removal of round and the time at which this member
// applied it. previous is the version that it had meanwhile, and heardRound its groupRecord.HeardRound.
func (c *groupChanges) recordDelayedRemoval(conversation *conversationRecord, previous *group.State, round, heardRound uint64) {
	removed, _ := listRosterChanges(previous, conversation.Group.state)
	wasRemoved := slices.ContainsFunc(removed, func(member group.Member) bool { return c.authors.wasRemoved(conversation, member.MemberKey) })
	if wasRemoved && (heardRound > round || len(c.resender.listPostsAfter(conversation, round)) > 0) {
		c.notices.addNotice(NoticeRemovalDelayed, conversation.ID, c.network.CloseTime(round))
	}
}
