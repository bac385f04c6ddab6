package groupintents

import (
	"slices"

	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/groupannounce"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/component/grouprepair"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/component/readpolicy"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

var changeKinds = map[schema.IntentKind]schema.GroupChangeKind{
	schema.IntentAdd: schema.ChangeAdd, schema.IntentRemove: schema.ChangeRemove, schema.IntentSetAdmin: schema.ChangeSetAdmin,
	schema.IntentSetAnnouncementOnly: schema.ChangeSetAnnouncementOnly, schema.IntentRename: schema.ChangeRename,
	schema.IntentLeave: schema.ChangeLeave, schema.IntentPin: schema.ChangePin, schema.IntentSetDescription: schema.ChangeSetDescription,
	schema.IntentSetTimer: schema.ChangeSetTimer,
	schema.IntentSetLink:  schema.ChangeSetLink,
}

func describeChange(i schema.Intent) schema.GroupChange {
	change := schema.GroupChange{
		Kind: changeKinds[i.Kind], IsEnabled: i.IsAnnouncementOnly || i.Kind == schema.IntentSetAdmin && i.Member.IsAdmin,
		State: schema.ChangePending,
	}
	if i.Member.MemberKey != [32]byte{} {
		change.Member = franking.FormatFingerprint(i.Member.MemberKey)
	}
	if i.Kind == schema.IntentPin {
		change.MessageID, change.IsEnabled = schema.ID(i.PinEdit.Pin.ID).String(), i.PinEdit.IsPinned
	}
	if i.Kind == schema.IntentSetLink {
		change.LinkID, change.IsEnabled = schema.DeriveEpochID(i.Link.Seeds[0]).String(), !i.Link.IsClosed
	}
	return change
}

func buildOutcomeKey(i schema.Intent, conversation *schema.Conversation) []byte {
	target := i.GetTarget()
	return schema.TableGroupOutcomes.BuildKey(conversation.ID[:], []byte{byte(i.Kind)}, target[:])
}

// Outcomes ends this member's intents and posts, once a group has accepted or refused them.
type Outcomes struct {
	*environment.Environment
	notices       *conversations.Notices
	conversations *conversations.Table
	authors       *conversations.Authors
	timeline      *conversations.Timeline
	groupOrder    *readpolicy.GroupOrder
	outbox        *outbox.Outbox
	welcomer      *groupannounce.Welcomer
	pins          *groupannounce.Pins
}

// FinishIntents ends the intents that match. They have taken effect if cause is empty, and otherwise failed.
func (o *Outcomes) FinishIntents(conversation *schema.Conversation, cause schema.FailureCause, isMatch func(schema.Intent) bool) {
	var finished, remaining []schema.Intent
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
	o.conversations.SaveConversation(conversation)
	for _, i := range finished {
		if i.Kind != schema.IntentWelcome {
			o.RecordOutcome(conversation, i, cause)
		}
	}
}

func (o *Outcomes) RecordOutcome(conversation *schema.Conversation, i schema.Intent, cause schema.FailureCause) {
	change := describeChange(i)
	change.State, change.Cause, change.Time = schema.ChangeApplied, cause, o.Clock.GetNetworkTime()
	if cause != "" {
		change.State, conversation.Group.IsDeleted = schema.ChangeFailed, conversation.Group.IsDeleted && i.Kind != schema.IntentLeave
		event := schema.HistoryEvent{Kind: schema.HistoryChangeFailed, Change: &change}
		if change.Member != "" {
			event.Subject = o.authors.DescribeEntry(conversation, i.Member)
		}
		o.timeline.InsertEvent(conversation, o.Clock.GetCurrentRound(), event)
		o.notices.AddNotice(schema.NoticeChangeFailed, conversation.ID, change.Time)
		isLeftToOthers := i.WelcomeRoute.IsSharedAnswer &&
			(cause == schema.CauseNotAdmin && o.welcomer.HasOtherAdminSince(conversation, i.RequestRound) || cause == schema.CauseSuspended)
		if i.Kind == schema.IntentAdd && !isLeftToOthers && cause != schema.CauseDeclined {
			o.welcomer.RefuseAddition(conversation, i)
		}
	}
	if cause == "" && i.Kind == schema.IntentSetDescription && i.PinEdit.IsPinned {
		o.pins.StoreDescription(conversation, i.PinEdit.Pin, i.Description, o.Clock.GetNetworkTime().UnixMilli())
	}
	o.DB.PutValue(buildOutcomeKey(i, conversation), change)
}

// FailUnwrittenIntents follows a suspension. An action that a mailbox may hold stays pending, and so does a departure.
func (o *Outcomes) FailUnwrittenIntents(conversation *schema.Conversation) {
	g := conversation.Group
	isAction := func(i schema.Intent) bool { return i.Kind != schema.IntentLeave && i.Kind != schema.IntentWelcome }
	if g == nil || !slices.ContainsFunc(g.Intents, isAction) {
		return
	}
	for _, entry := range o.outbox.ListEntries(conversation, schema.RouteChange, schema.RoutePost) {
		id := entry.DeriveEnvelopeID()
		switch index := slices.IndexFunc(g.Intents, func(i schema.Intent) bool { return i.PostID == id }); {
		case entry.IsAttempted():
		case id == g.ProposalID:
			g.ProposalID = schema.ID{}
			o.outbox.RemoveEntries(append(o.outbox.ListEntries(conversation, schema.RouteChangeMarker), entry)...)
		case index >= 0:
			g.Intents[index].PostID = schema.ID{}
			o.outbox.RemoveEntries(entry)
		}
	}
	o.FinishIntents(conversation, schema.CauseSuspended, func(i schema.Intent) bool {
		return isAction(i) && i.PostID.IsZero() && (!i.IsProposed || g.ProposalID.IsZero())
	})
}

// SettlePosts finishes the stored texts and responses for which the channel has shown whether a change preceded them.
func (o *Outcomes) SettlePosts(conversation *schema.Conversation) {
	for _, entry := range o.outbox.ListEntries(conversation) {
		if entry.IsRemoved || !entry.IsGroupTextOrResponse() || !entry.IsStored() {
			continue
		}
		switch deadline, state := entry.Deadline, conversation.Group.State; {
		case deadline != nil && deadline.ExcludesEntry(entry):
			entry.WasHeld = entry.WasHeld || o.mayIgnoreDeadline(conversation.Group, *deadline)
			o.outbox.FinishEntry(entry, schema.MessageFailed)
		case deadline == nil && state != nil && o.groupOrder.MayLackChange(conversation, entry.GetCompletionRound()-1):
		case entry.Route.Kind == schema.RouteResponse: // A new member lacks its target.
			o.outbox.FinishEntry(entry, schema.MessageDelivered)
		case o.lacksRequiredRole(conversation, entry):
			o.outbox.FinishEntry(entry, schema.MessageFailed)
		default:
			o.settleTimer(conversation, entry)
			entry.AwaitsRetransmission = entry.IsStoredPrivately(conversation.Group) || o.missesNewMember(conversation, entry)
			o.outbox.FinishEntry(entry, schema.MessageDelivered)
		}
	}
}

// SetPostDeadline gives deadline to all unfinished texts and responses.
func (o *Outcomes) SetPostDeadline(conversation *schema.Conversation, deadline schema.PostDeadline) {
	o.SetMatchingDeadlines(conversation, deadline, func(*schema.OutboxEntry) bool { return true })
}

// SetMatchingDeadlines gives deadline to the unfinished texts and responses that match,
// and returns their entries, which the caller must abandon.
func (o *Outcomes) SetMatchingDeadlines(
	conversation *schema.Conversation, deadline schema.PostDeadline, isMatch func(*schema.OutboxEntry) bool,
) (entries []*schema.OutboxEntry) {
	for _, entry := range o.outbox.ListEntries(conversation) {
		if entry.IsGroupTextOrResponse() && entry.Deadline == nil && isMatch(entry) {
			entry.Deadline, entries = &deadline, append(entries, entry)
			entry.WasHeld = entry.WasHeld || entry.IsAttempted() && o.mayIgnoreDeadline(conversation.Group, deadline)
			o.DB.SaveRecord(entry)
		}
	}
	return entries
}

// mayIgnoreDeadline reports whether other members may still accept posts on the channel of deadline: the servers have
// lost its change, or those members may have applied a lost change instead.
func (o *Outcomes) mayIgnoreDeadline(g *schema.Group, deadline schema.PostDeadline) bool {
	isRetained := g.FindRetainedChannel(group.DeriveForkKey(deadline.Key)) != nil
	aborts := grouphistory.LoadAborts(o.Environment)
	return slices.ContainsFunc(grouphistory.LoadLosses(o.Environment), func(lost group.RoundRange) bool {
		mayHaveRival := lost.LastRound < deadline.Round && deadline.Round <= lost.LastRound+o.Network.CountRoundsCeil(schema.MaxGroupLag)
		return isRetained && mayHaveRival && !slices.Contains(aborts, lost) || lost.ContainsRound(deadline.Round)
	})
}

func (o *Outcomes) ListGroupChanges(groupID string) ([]schema.GroupChange, error) {
	conversation, err := o.conversations.GetGroupConversation(groupID)
	if err != nil {
		return nil, err
	}
	changes := []schema.GroupChange{}
	for _, outcome := range database.ListValues[schema.GroupChange](&o.DB, schema.TableGroupOutcomes.BuildKey(conversation.ID[:])) {
		changes = append(changes, *outcome)
	}
	slices.SortStableFunc(changes, func(a, b schema.GroupChange) int { return a.Time.Compare(b.Time) })
	for _, i := range conversation.Group.Intents {
		if i.Kind != schema.IntentWelcome {
			changes = append(changes, describeChange(i))
		}
	}
	return changes, nil
}

// missesNewMember reports whether an addition preceded the storage of the text in entry, and followed the key of one of its fragments.
func (o *Outcomes) missesNewMember(conversation *schema.Conversation, entry *schema.OutboxEntry) bool {
	resolution := grouphistory.ResolveGroup(o.Environment, conversation)
	if resolution == nil || entry.MessageID.IsZero() || o.outbox.FindOvertakingRound(conversation, entry, o.timeline) != 0 {
		return false
	}
	current := resolution.ListVersionsSince(entry.GetCompletionRound())[0]
	return slices.ContainsFunc(entry.Fragments, func(fragment *schema.OutboxFragment) bool {
		written := resolution.FindVersion(fragment.Mailbox.Key)
		if written == nil || written.Round >= current.Round || current.RemovesSelf {
			return false
		}
		_, added := grouprepair.ListRosterChanges(written.State, current.State)
		return len(added) > 0
	})
}
