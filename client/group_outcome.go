package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// postDeadline is a change that took away this member's right to post: its channel and its round.
type postDeadline struct {
	Key channel.Key
	// Round is 0 if the member missed the change. The deadline then applies only to the channel with Key.
	Round uint64
}

// excludesEntry reports whether the group refuses the text of entry, whose fragments are all stored.
func (d *postDeadline) excludesEntry(entry *outboxEntry) bool {
	if d.Round != 0 {
		return entry.getCompletionRound() > d.Round
	}
	return slices.ContainsFunc(entry.Fragments, func(fragment *outboxFragment) bool { return fragment.Mailbox.Key == d.Key })
}

var changeKinds = map[intentKind]GroupChangeKind{
	intentAdd: ChangeAdd, intentRemove: ChangeRemove, intentSetAdmin: ChangeSetAdmin,
	intentSetAnnouncementOnly: ChangeSetAnnouncementOnly, intentRename: ChangeRename, intentLeave: ChangeLeave,
}

func (i intent) describeChange() groupChangeRecord {
	change := groupChangeRecord{Kind: changeKinds[i.Kind], IsEnabled: i.IsAnnouncementOnly || i.Kind == intentSetAdmin && i.Member.IsAdmin, State: ChangePending}
	if i.Member.MemberKey != [32]byte{} {
		change.Member = franking.FormatFingerprint(i.Member.MemberKey)
	}
	return change
}

func (i intent) buildOutcomeKey(conversation *conversationRecord) []byte {
	return tableGroupOutcomes.buildKey(conversation.ID[:], []byte{byte(i.Kind)}, i.Member.MemberKey[:])
}

// groupOutcomes ends this member's intents and posts, once a group has accepted or refused them.
type groupOutcomes struct {
	*environment
	notices       *noticeTable
	conversations *conversationTable
	authors       *authorTable
	timeline      *timeline
	groupOrder    *groupOrder
	outbox        *outbox
	welcomer      *groupWelcomer
}

// finishIntents ends the intents that match. They have taken effect if cause is empty, and otherwise failed.
func (o *groupOutcomes) finishIntents(conversation *conversationRecord, cause FailureCause, isMatch func(intent) bool) {
	var finished, remaining []intent
	for _, i := range conversation.Group.Intents {
		if isMatch(i) {
			finished = append(finished, i)
		} else {
			remaining = append(remaining, i)
		}
	}
	if len(finished) == 0 {
		return
	}
	conversation.Group.Intents = remaining
	o.conversations.saveConversation(conversation)
	for _, i := range finished {
		if i.Kind != intentWelcome {
			o.recordOutcome(conversation, i, cause)
		}
	}
}

func (o *groupOutcomes) recordOutcome(conversation *conversationRecord, i intent, cause FailureCause) {
	change := i.describeChange()
	if change.State, change.Cause, change.Time = ChangeApplied, cause, o.clock.getNetworkTime(); cause != "" {
		change.State, conversation.Group.IsDeleted = ChangeFailed, conversation.Group.IsDeleted && i.Kind != intentLeave
		event := historyEventRecord{Kind: HistoryChangeFailed, Change: &change}
		if change.Member != "" {
			event.Subject = o.authors.describeEntry(conversation, i.Member)
		}
		o.timeline.insertEvent(conversation, o.clock.getCurrentRound(), event)
		o.notices.addNotice(NoticeChangeFailed, conversation.ID, change.Time)
		if i.Kind == intentAdd {
			o.welcomer.sendRefusal(conversation, i.Member.MemberKey, i.WelcomeRoute, hushpb.GroupRefusal_GROUP_REFUSAL_UNABLE)
		}
	}
	if cause == "" && i.Kind == intentRemove { // The member may have left first.
		o.authors.updateAuthor(conversation, i.Member.MemberKey, func(author *authorRecord) { author.WasRemoved = true })
	}
	o.db.PutValue(i.buildOutcomeKey(conversation), change)
}

// failUnwrittenIntents follows a suspension. An action that a mailbox may hold stays pending, and so does a departure.
func (o *groupOutcomes) failUnwrittenIntents(conversation *conversationRecord) {
	g := conversation.Group
	isAction := func(i intent) bool { return i.Kind != intentLeave && i.Kind != intentWelcome }
	if g == nil || !slices.ContainsFunc(g.Intents, isAction) {
		return
	}
	for _, entry := range o.outbox.listEntries(conversation, routeChange, routePost) {
		id := deriveIdentifier(newSentEnvelope(entry).joinFragments())
		switch index := slices.IndexFunc(g.Intents, func(i intent) bool { return i.PostID == id }); {
		case entry.isAttempted():
		case id == g.ProposalID:
			g.ProposalID = identifier{}
			o.outbox.removeEntries(append(o.outbox.listEntries(conversation, routeNotice), entry)...)
		case index >= 0:
			g.Intents[index].PostID = identifier{}
			o.outbox.removeEntries(entry)
		}
	}
	o.finishIntents(conversation, CauseSuspended, func(i intent) bool {
		return isAction(i) && i.PostID.isZero() && (!i.IsProposed || g.ProposalID.isZero())
	})
}

// settlePosts finishes the stored texts for which the channel has shown whether a change preceded them.
func (o *groupOutcomes) settlePosts(conversation *conversationRecord) {
	for _, entry := range o.outbox.listEntries(conversation, routePost) {
		if entry.isRemoved || !entry.isGroupText() || !entry.isStored() {
			continue
		}
		switch deadline, state := entry.Deadline, conversation.Group.state; {
		case deadline != nil && deadline.excludesEntry(entry):
			entry.WasHeld = entry.WasHeld || o.mayIgnoreDeadline(conversation.Group, *deadline)
			o.outbox.finishEntry(entry, MessageFailed)
		case deadline == nil && state != nil && o.groupOrder.mayLackChange(conversation, entry.getCompletionRound()-1):
		default:
			entry.awaitsCopy = entry.isStoredPrivately(conversation.Group) || o.missesNewMember(conversation, entry)
			o.outbox.finishEntry(entry, MessageDelivered)
		}
	}
}

// isRestricted reports whether g has a version, in which only others can post.
func (p *profileRecord) isRestricted(g *groupRecord) bool {
	if g.state == nil || !g.state.IsAnnouncementOnly {
		return false
	}
	self, _ := g.state.FindMember(p.MemberKey)
	return !self.IsAdmin
}

// setPostDeadline gives deadline to all unfinished texts.
func (o *groupOutcomes) setPostDeadline(conversation *conversationRecord, deadline postDeadline) {
	o.setMatchingDeadlines(conversation, deadline, func(*outboxEntry) bool { return true })
}

// setMatchingDeadlines gives deadline to the unfinished texts that match, and returns their entries, which the caller must abandon.
func (o *groupOutcomes) setMatchingDeadlines(conversation *conversationRecord, deadline postDeadline, isMatch func(*outboxEntry) bool) (entries []*outboxEntry) {
	for _, entry := range o.outbox.listEntries(conversation, routePost) {
		if entry.isGroupText() && entry.Deadline == nil && isMatch(entry) {
			entry.Deadline, entries = &deadline, append(entries, entry)
			entry.WasHeld = entry.WasHeld || entry.isAttempted() && o.mayIgnoreDeadline(conversation.Group, deadline)
			o.db.SaveRecord(entry)
		}
	}
	return entries
}

// mayIgnoreDeadline reports whether other members may still accept posts on the channel of deadline: the servers have
// lost its change, or those members may have applied a lost change instead.
func (o *groupOutcomes) mayIgnoreDeadline(g *groupRecord, deadline postDeadline) bool {
	isRetained := g.findRetainedChannel(group.DeriveForkKey(deadline.Key)) != nil
	return slices.ContainsFunc(o.loadLosses(), func(lost group.RoundRange) bool {
		mayHaveRival := lost.LastRound < deadline.Round && deadline.Round <= lost.LastRound+o.network.CountRoundsCeil(maxGroupLag)
		return isRetained && mayHaveRival || lost.ContainsRound(deadline.Round)
	})
}

func (o *groupOutcomes) listGroupChanges(groupID string) ([]groupChangeRecord, error) {
	conversation, err := o.conversations.getGroupConversation(groupID)
	if err != nil {
		return nil, err
	}
	changes := []groupChangeRecord{}
	for _, outcome := range database.ListValues[groupChangeRecord](&o.db, tableGroupOutcomes.buildKey(conversation.ID[:])) {
		changes = append(changes, *outcome)
	}
	slices.SortStableFunc(changes, func(a, b groupChangeRecord) int { return a.Time.Compare(b.Time) })
	for _, i := range conversation.Group.Intents {
		if i.Kind != intentWelcome {
			changes = append(changes, i.describeChange())
		}
	}
	return changes, nil
}
