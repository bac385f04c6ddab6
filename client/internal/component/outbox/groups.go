package outbox

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// NewRetransmission returns the retained form of record, which is for the version with forkKey.
func NewRetransmission(
	e *environment.Environment, conversation *schema.Conversation, forkKey channel.Key, record group.Retransmission,
) schema.SentEnvelope {
	return schema.SentEnvelope{
		ConversationID: conversation.ID, Route: schema.Route{Kind: schema.RouteFork, Key: forkKey}, FirstRound: record.Round,
		OriginalRound: record.Round,
		Fragments:     channel.Split(record.Encode(), e.Network.OnionLayout.RecordBodySize, true),
	}
}

func (o *Outbox) HasRetransmission() bool {
	return slices.ContainsFunc(o.Entries, func(entry *schema.OutboxEntry) bool {
		return entry.IsRetransmission && entry.Route.Kind == schema.RouteFork
	})
}

// NewFinalStatement returns this member's statement that it has left in round, for the fork channel with forkKey.
func (o *Outbox) NewFinalStatement(conversation *schema.Conversation, forkKey channel.Key, round uint64) schema.SentEnvelope {
	payload := hushpb.Marshal(&hushpb.Payload{
		VersionId: grouphistory.DeriveVersionID(forkKey), Control: &hushpb.Payload_HasLeft{HasLeft: true},
	})
	envelope := group.SignPost(conversation.ID[:], o.Profile.MemberKey, conversation.Group.AuthorSeed, payload)
	return NewRetransmission(o.Environment, conversation, forkKey, group.Retransmission{Round: round, Envelope: envelope})
}

// MarkAttemptedPostsHeld sets WasHeld for the texts that a restored profile may have stored after its departure.
// Readers show those until an admin's change has removed it.
func (o *Outbox) MarkAttemptedPostsHeld(conversation *schema.Conversation) {
	for _, entry := range o.ListEntries(conversation) {
		if entry.IsGroupTextOrResponse() && entry.IsAttempted() {
			entry.WasHeld = true
			o.DB.SaveRecord(entry)
		}
	}
}

// AnnounceMembershipEnd precedes the erasure of the group's keys in round. After a loss, the chain may yet change to one that
// lists this member, so a statement goes to each retained fork channel.
func (o *Outbox) AnnounceMembershipEnd(conversation *schema.Conversation, round uint64) {
	for _, retained := range conversation.Group.RetainedChannels {
		if retained.Kind == group.ChannelFork {
			statement := o.NewFinalStatement(conversation, retained.Key, round)
			database.PutTransient(&o.DB, statement.BuildKey(), max(round, o.Clock.GetCurrentRound()), statement)
			o.RetransmitEnvelope(statement)
		}
	}
}

// AbandonRemovedGroup ends a removed member's wait for its removal to be discarded. conversation may be any.
func (o *Outbox) AbandonRemovedGroup(conversation *schema.Conversation) {
	if conversation.State == schema.ConversationRemoved {
		o.AnnounceMembershipEnd(conversation, conversation.Group.VersionRound)
	}
	grouphistory.EraseHistory(o.Environment, conversation)
}

// AbandonPosts fails the group's unfinished texts, and holds those whose retransmissions are queued.
func (o *Outbox) AbandonPosts(conversation *schema.Conversation) {
	for _, entry := range o.ListEntries(conversation, schema.RoutePost) {
		if entry.IsGroupText() && !entry.IsRemoved {
			o.AbandonEntry(entry, schema.MessageFailed)
		}
	}
}

// AwaitsSnapshot reports whether entry must follow a queued snapshot.
func (o *Outbox) AwaitsSnapshot(conversation *schema.Conversation, entry *schema.OutboxEntry) bool {
	isAnnouncement := entry.Route.Kind == schema.RouteAnnouncement
	if !entry.IsGroupText() && !isAnnouncement || !o.HasEntry(conversation, schema.RouteSnapshot) {
		return false
	}
	isNewText := func(post *schema.OutboxEntry) bool { return !post.MessageID.IsZero() }
	canOvertake := isNewText(entry) || isAnnouncement && slices.ContainsFunc(o.ListEntries(conversation, schema.RoutePost), isNewText)
	return !canOvertake || slices.ContainsFunc(o.ListEntries(conversation, schema.RouteSnapshot), func(snapshot *schema.OutboxEntry) bool {
		return !snapshot.IsRetransmission
	})
}
