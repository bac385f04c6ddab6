package groupannounce

import (
	"encoding/binary"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/authentication"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A roster is only the admins' claim. Each member announces its own name, with a proof that its author
// key belongs to its member key. On every channel, that precedes the posts that a reader needs it for.
// A text that is written while an announcement is due carries it, and so needs no second record.

// MaxEagerGroupSize is the largest group whose members announce their names after each addition. See also backoff.go.
const MaxEagerGroupSize = 16

// proofInterval bounds the age of the proof that precedes a text without one, and so the time by which that proof expires first.
const proofInterval = time.Hour

// Announcer tells groups this member's name and author proof.
type Announcer struct {
	*environment.Environment
	outbox   *outbox.Outbox
	composer *composer.Composer
}

// InvalidateAnnouncement notes that some member of the group lacks this member's current name or its proof.
//
// Only its author can deliver a name: whoever relays evidence knows the seed, and so could forge its
// sender binding. In a large group the name waits for a post, or each join would cost a read per member.
func (a *Announcer) InvalidateAnnouncement(conversation *schema.Conversation) {
	g := conversation.Group
	g.NextAnnouncementRound, g.AwaitsAnnouncement, g.IsAnnouncementOwed = 0, true, true
	a.WithdrawAnnouncements(conversation)
	a.DB.SaveRecord(conversation)
	if g.State != nil && (g.IsRenamePending && conversation.State == schema.ConversationActive || a.IsEagerAnnouncer(conversation) ||
		a.isDelayedAnnouncementDue(conversation) || a.outbox.HasEntry(conversation, schema.RoutePost)) {
		a.AnnounceName(conversation)
	}
}

// IsEagerAnnouncer reports whether this member announces without having posted: any member of a
// small group, and the first MaxEagerGroupSize admins of a large one.
func (a *Announcer) IsEagerAnnouncer(conversation *schema.Conversation) bool {
	members := conversation.Group.State.Roster
	if len(members) > MaxEagerGroupSize {
		members = slices.DeleteFunc(slices.Clone(members), func(member group.Member) bool { return !member.IsAdmin })
	}
	return conversation.State == schema.ConversationActive &&
		slices.ContainsFunc(members[:min(len(members), MaxEagerGroupSize)], func(member group.Member) bool {
			return member.MemberKey == a.Profile.MemberKey
		})
}

// AnnounceRename tells the group of this member's new name now, whatever its size.
func (a *Announcer) AnnounceRename(conversation *schema.Conversation) {
	conversation.Group.IsRenamePending, conversation.Group.IsPairedNamePending = conversation.State == schema.ConversationActive, true
	a.InvalidateAnnouncement(conversation)
}

// AnnounceName sends an announcement if one is due. It repeats in time for the name to stay reportable.
func (a *Announcer) AnnounceName(conversation *schema.Conversation) {
	g := conversation.Group
	if a.Clock.GetCurrentRound() < g.NextAnnouncementRound || a.Profile.IsNameHeld() && !g.AwaitsAnnouncement {
		return
	}
	a.scheduleAnnouncement(g)
	g.AnnouncementID, g.IsNamePending = a.composer.SendVersionPayload(conversation, schema.RouteAnnouncement,
		a.Profile.NewAnnouncementPayload()), a.Profile.IsNameHeld()
}

// scheduleAnnouncement follows an announcement.
func (a *Announcer) scheduleAnnouncement(g *schema.Group) {
	round := a.Clock.GetCurrentRound()
	g.IsAnnouncementOwed, g.NextProofRound = false, round+a.Network.CountRounds(proofInterval)
	g.NextAnnouncementRound, g.HasSentProof = round+a.Network.CountRounds(RenewalInterval), true
}

// AttachAnnouncement adds this member's name and proof to the payload of a text if they are due, and reports whether it did.
// Each text carries them until one is delivered, so none waits for another, and any can be cancelled.
// mayAddName allows the optional name. The profile log must then have no newer one.
func (a *Announcer) AttachAnnouncement(conversation *schema.Conversation, payload *hushpb.Payload, mayAddName bool) bool {
	g := conversation.Group
	recordCount := a.countPostRecords(payload)
	payload.AuthorProof = authentication.ProveAuthor(&a.Profile, conversation)
	if (g.IsPairedNamePending || a.Clock.GetCurrentRound() >= g.NextAnnouncementRound) && !a.Profile.IsNameHeld() {
		payload.PairedName = a.Profile.NewNamePayload().Content
		return true
	}
	// The proof, and then the name, replace padding in any other text, for a reader who has the announcement in its backlog.
	// A text that is written offline gets no name, because a rename would then have to seal it again.
	if mayAddName && !a.Profile.IsNameHeld() && a.Connection.Status.State == session.StateOnline {
		payload.PairedName, payload.IsNameOptional = a.Profile.NewNamePayload().Content, true
		if a.countPostRecords(payload) == recordCount {
			return false
		}
		payload.PairedName, payload.IsNameOptional = nil, false
	}
	switch round := a.Clock.GetCurrentRound(); {
	case a.countPostRecords(payload) == recordCount:
	case round < g.NextProofRound:
		payload.AuthorProof = nil
	default:
		g.NextProofRound = round + a.Network.CountRounds(proofInterval)
	}
	return false
}

func (a *Announcer) countPostRecords(payload *hushpb.Payload) int {
	const maxSequenceSize = 1 + binary.MaxVarintLen64
	return len(channel.Split(make([]byte, group.PostHeaderSize+len(payloads.EncodePayload(payload))+maxSequenceSize),
		a.Network.OnionLayout.RecordBodySize, false))
}

// RecordAnnouncement follows the delivery of a text that carries an announcement.
func (a *Announcer) RecordAnnouncement(conversation *schema.Conversation) {
	g := conversation.Group
	g.AwaitsAnnouncement, g.IsNamePending, g.IsPairedNamePending = false, false, false
	a.scheduleAnnouncement(g)
	a.DB.SaveRecord(conversation)
}

// WithdrawAnnouncements follows a change that outdates the unsent announcements. A text that carries one then needs another.
func (a *Announcer) WithdrawAnnouncements(conversation *schema.Conversation) {
	a.outbox.RemoveEntries(a.outbox.ListEntries(conversation, schema.RouteAnnouncement)...)
	for _, entry := range a.outbox.ListEntries(conversation, schema.RoutePost) {
		entry.IsAnnouncement = false
		a.DB.SaveRecord(entry)
	}
}

// ReconcileAnnouncement sends the announcement that a post waits for, or releases the posts once it is stored.
func (a *Announcer) ReconcileAnnouncement(conversation *schema.Conversation) {
	switch g := conversation.Group; {
	case !g.HasSentProof && g.NextAnnouncementRound != 0:
		a.InvalidateAnnouncement(conversation)
	case g.IsAnnouncementOwed && a.isDelayedAnnouncementDue(conversation):
		a.AnnounceName(conversation)
	case !g.AwaitsAnnouncement || a.outbox.HasEntry(conversation, schema.RouteAnnouncement):
	case g.NextAnnouncementRound != 0:
		g.AwaitsAnnouncement = false
		a.DB.SaveRecord(conversation)
	case slices.ContainsFunc(a.outbox.ListEntries(conversation, schema.RoutePost), func(entry *schema.OutboxEntry) bool {
		return !entry.IsAnnouncement
	}):
		a.AnnounceName(conversation)
	}
}

// RepeatGroupName posts the group's name for the members that another admin has added, if this admin chose it.
func (a *Announcer) RepeatGroupName(conversation *schema.Conversation) {
	if payload := newOwnGroupNamePayload(conversation); payload != nil && a.Profile.IsAdmin(conversation) {
		payload.Control = &hushpb.Payload_IsRepeatedName{IsRepeatedName: true}
		a.composer.SendPayload(conversation, payload)
	}
}

// newOwnGroupNamePayload returns a payload that franks the group's name, or nil unless this member
// chose it. Franking another admin's text would make it reportable against this member (I2).
func newOwnGroupNamePayload(conversation *schema.Conversation) *hushpb.Payload {
	if conversation.DisplayName == "" || !conversation.DisplayNameID.IsZero() || conversation.Group.HasIntent(schema.IntentRename) {
		return nil
	}
	payload := payloads.NewContentPayload(franking.Content{Kind: franking.KindGroupName, Text: conversation.DisplayName})
	payload.NameRound = conversation.Group.NameRound
	return payload
}
