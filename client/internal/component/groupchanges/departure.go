package groupchanges

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// A change says whom it expels, and that alone decides who needs an approval to return. The history shows a departure by its author's
// signature, which can be behind a backlog. It takes the admin's word only if this member may be unable to read that.

// InsertDeparture stores the event that member left in round.
func (c *Changes) InsertDeparture(conversation *schema.Conversation, member group.Member, round uint64) {
	c.timeline.InsertEvent(conversation, round,
		schema.HistoryEvent{Kind: schema.HistoryLeft, Actor: c.authors.DescribeEntry(conversation, member)})
}

// markExpelledMembers follows the move to version.
func (c *Changes) markExpelledMembers(conversation *schema.Conversation, version *group.Version) {
	for _, memberKey := range version.ListExpelledKeys() {
		if version.NamesExpelledMembers() || !slices.Contains(conversation.Group.Departed, memberKey) {
			c.authors.UpdateAuthor(conversation, memberKey, func(author *schema.Author) { author.WasRemoved = true })
		}
	}
}

// listConfirmedDepartures returns the members of previous whom the change of version removes, and does not expel.
func listConfirmedDepartures(previous *group.State, version *group.Version) []group.Member {
	removed, _ := grouprepair.ListRosterChanges(previous, version.State)
	expelledKeys := version.ListExpelledKeys()
	return slices.DeleteFunc(removed, func(member group.Member) bool {
		_, isInRoster := version.FindMember(member.MemberKey)
		return isInRoster || slices.Contains(expelledKeys, member.MemberKey)
	})
}

// insertConfirmedDepartures follows the move from previous to version. It returns the keys of the members who need no other event.
func (c *Changes) insertConfirmedDepartures(conversation *schema.Conversation, previous *group.State, version *group.Version) [][32]byte {
	g := conversation.Group
	departedKeys := slices.Clone(g.Departed)
	for _, member := range listConfirmedDepartures(previous, version) {
		if slices.Contains(g.Departed, member.MemberKey) {
			continue
		}
		departedKeys = append(departedKeys, member.MemberKey)
		event := schema.HistoryEvent{
			Kind: schema.HistoryRemoved, Position: version.Round, Actor: c.authors.DescribeEntry(conversation, version.Author),
			Subject: c.authors.DescribeEntry(conversation, member),
		}
		if c.mayLackDeparture(conversation, previous, version) {
			event.Kind = schema.HistoryLeft
		}
		g.UnexplainedRemovals = schema.AppendBounded(g.UnexplainedRemovals, event, schema.MaxGroupSize)
	}
	c.insertUnexplainedRemovals(conversation)
	return departedKeys
}

// mayLackDeparture reports whether a departure before version may have expired, been lost, or preceded this member's first version.
func (c *Changes) mayLackDeparture(conversation *schema.Conversation, previous *group.State, version *group.Version) bool {
	g := conversation.Group
	return version.Round < version.StoredRound || version.Round <= g.ReturnRound || len(g.RetainedChannels) > 0 ||
		grouphistory.ResolveGroup(c.Environment, conversation).Chain[0].Key == previous.Key
}

// insertUnexplainedRemovals stores the events of the UnexplainedRemovals whose earlier posts have been read.
func (c *Changes) insertUnexplainedRemovals(conversation *schema.Conversation) {
	g := conversation.Group
	for len(g.UnexplainedRemovals) > 0 && !slices.ContainsFunc(g.Retired, func(retired schema.RetiredChannel) bool {
		return !c.groupOrder.HasReadChannel(conversation, retired.Key, min(retired.LastRound, g.UnexplainedRemovals[0].Position))
	}) {
		event := g.UnexplainedRemovals[0]
		if g.UnexplainedRemovals = g.UnexplainedRemovals[1:]; event.Kind == schema.HistoryLeft {
			event.Actor, event.Subject = event.Subject, schema.Participant{}
		}
		c.timeline.InsertEvent(conversation, event.Position, event)
	}
}

// applyOvertakenDeparture takes a departure that precedes the change which has ended its author's membership, and was read after that.
// It replaces the event of that change, as a reading in order would have it, and reports whether there was one.
func (c *Changes) applyOvertakenDeparture(conversation *schema.Conversation, post receivedPost) bool {
	g, memberKey := conversation.Group, post.author.MemberKey
	ended := grouphistory.ResolveGroup(c.Environment, conversation).FindVersion(post.forkKey)
	if named := post.payload.VersionId; ended == nil || ended.IsDiscarded ||
		len(named) > 0 && string(named) != string(grouphistory.DeriveVersionID(post.forkKey)) {
		return false
	}
	for ended != nil && ended.FindRole(post.author) != group.RoleNone {
		ended = ended.GetSuccessor()
	}
	// An expelled member can write a fork channel at any time, and claim any round.
	if ended == nil || post.originalRound != 0 && slices.Contains(ended.ListExpelledKeys(), memberKey) {
		return false
	}
	isRemoval := func(event schema.HistoryEvent) bool {
		return event.Subject.MemberKey == memberKey && event.Position == ended.Round
	}
	isReplaced := slices.ContainsFunc(g.UnexplainedRemovals, isRemoval)
	g.UnexplainedRemovals = slices.DeleteFunc(g.UnexplainedRemovals, isRemoval)
	for _, event := range database.ListValues[schema.HistoryEvent](&c.DB,
		schema.TableHistoryEvents.BuildKey(conversation.ID[:], schema.EncodeUint64(ended.Round))) {
		if event.Kind == schema.HistoryRemoved && isRemoval(*event) {
			c.DB.Delete(schema.BuildEventKey(conversation.ID, event.GetPosition()))
			isReplaced = true
		}
	}
	if !isReplaced {
		return false
	}
	c.InsertDeparture(conversation, post.author, post.getOriginalRound())
	if !ended.NamesExpelledMembers() {
		c.authors.UpdateAuthor(conversation, memberKey, func(author *schema.Author) { author.WasRemoved = false })
	}
	return true
}
