package client

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A roster is only the admins' claim. Each member announces its own name, with a proof that its author
// key belongs to its member key. On every channel, that precedes the posts that a reader needs it for.
// A text that is written while an announcement is due carries it, and so needs no second record.

const (
	// maxEagerGroupSize is the largest group whose members announce their names without having posted.
	maxEagerGroupSize = 16
	// maxProvenKeyCount bounds authorRecord.ProvenKeys. Retired channels can need earlier keys.
	maxProvenKeyCount = 4
)

type announcementRecord struct {
	// NextAnnouncementRound is the round from which a post is accompanied by an announcement.
	NextAnnouncementRound uint64
	// AwaitsAnnouncement holds this member's posts back until its next announcement is stored.
	AwaitsAnnouncement bool
	// AnnouncementID identifies this member's announcement until it has read that on the current channel.
	AnnouncementID identifier
	// OwesName is set if the newest announcement lacked the name, which a restore holds back.
	OwesName bool
	// IsRenamePending is set from a rename until this member has read its announcement on the current channel.
	IsRenamePending bool `cbor:",omitzero"`
	// OwesPairedName is set from a rename until a text has carried the name. After a loss, only texts are written again.
	OwesPairedName bool `cbor:",omitzero"`
	// HasSentProof is false if release 1 sent the newest announcement, which then had no author proof.
	HasSentProof bool
}

// groupAnnouncer tells groups this member's name and author proof.
type groupAnnouncer struct {
	*environment
	outbox   *outbox
	composer *composer
}

// invalidateAnnouncement notes that some member of the group lacks this member's current name or its proof.
//
// Only its author can deliver a name: whoever relays evidence knows the seed, and so could forge its
// sender binding. In a large group the name waits for a post, or each join would cost a read per member.
func (a *groupAnnouncer) invalidateAnnouncement(conversation *conversationRecord) {
	g := conversation.Group
	g.NextAnnouncementRound, g.AwaitsAnnouncement = 0, true
	a.withdrawAnnouncements(conversation)
	a.db.SaveRecord(conversation)
	if g.state != nil && (g.IsRenamePending && conversation.State == ConversationActive || a.isEagerAnnouncer(conversation) || a.outbox.hasEntry(conversation, routePost)) {
		a.announceName(conversation)
	}
}

// isEagerAnnouncer reports whether this member announces without having posted: any member of a
// small group, and the first maxEagerGroupSize admins of a large one.
func (a *groupAnnouncer) isEagerAnnouncer(conversation *conversationRecord) bool {
	members := conversation.Group.state.Roster
	if len(members) > maxEagerGroupSize {
		members = slices.DeleteFunc(slices.Clone(members), func(member group.Member) bool { return !member.IsAdmin })
	}
	return conversation.State == ConversationActive &&
		slices.ContainsFunc(members[:min(len(members), maxEagerGroupSize)], func(member group.Member) bool { return member.MemberKey == a.profile.MemberKey })
}

// announceRename tells the group of this member's new name now, whatever its size.
func (a *groupAnnouncer) announceRename(conversation *conversationRecord) {
	conversation.Group.IsRenamePending, conversation.Group.OwesPairedName = conversation.State == ConversationActive, true
	a.invalidateAnnouncement(conversation)
}

// announceName sends an announcement if one is due. It repeats in time for the name to stay reportable.
func (a *groupAnnouncer) announceName(conversation *conversationRecord) {
	g := conversation.Group
	if a.clock.getCurrentRound() < g.NextAnnouncementRound || a.profile.isNameHeld() && !g.AwaitsAnnouncement {
		return
	}
	a.scheduleAnnouncement(g)
	g.AnnouncementID, g.OwesName = a.composer.sendVersionPayload(conversation, routeAnnouncement, a.profile.newAnnouncementPayload()), a.profile.isNameHeld()
}

// scheduleAnnouncement follows an announcement.
func (a *groupAnnouncer) scheduleAnnouncement(g *groupRecord) {
	g.NextAnnouncementRound, g.HasSentProof = a.clock.getCurrentRound()+a.network.CountRounds(directory.MessageLifetime/2), true
}

// attachAnnouncement adds this member's name and proof to the payload of a text if they are due, and reports whether it did.
// Each text carries them until one is delivered, so none waits for another, and any can be cancelled.
func (a *groupAnnouncer) attachAnnouncement(conversation *conversationRecord, payload *hushpb.Payload) bool {
	g := conversation.Group
	recordCount := a.countPostRecords(payload)
	if payload.AuthorProof = a.profile.proveAuthor(conversation); (g.OwesPairedName || a.clock.getCurrentRound() >= g.NextAnnouncementRound) && !a.profile.isNameHeld() {
		payload.PairedName = a.profile.newNamePayload().Content
		return true
	}
	// The proof replaces padding in any other text, for a reader who has the announcement in its backlog.
	if a.countPostRecords(payload) > recordCount {
		payload.AuthorProof = nil
	}
	return false
}

func (a *groupAnnouncer) countPostRecords(payload *hushpb.Payload) int {
	const maxSequenceSize = 1 + binary.MaxVarintLen64
	return len(channel.Split(make([]byte, group.PostHeaderSize+proto.Size(payload)+maxSequenceSize), a.network.OnionLayout.RecordBodySize, false))
}

// recordAnnouncement follows the delivery of a text that carries an announcement.
func (a *groupAnnouncer) recordAnnouncement(conversation *conversationRecord) {
	g := conversation.Group
	g.AwaitsAnnouncement, g.OwesName, g.OwesPairedName = false, false, false
	a.scheduleAnnouncement(g)
	a.db.SaveRecord(conversation)
}

// withdrawAnnouncements follows a change that outdates the unsent announcements. A text that carries one then needs another.
func (a *groupAnnouncer) withdrawAnnouncements(conversation *conversationRecord) {
	a.outbox.removeEntries(a.outbox.listEntries(conversation, routeAnnouncement)...)
	for _, entry := range a.outbox.listEntries(conversation, routePost) {
		entry.IsAnnouncement = false
		a.db.SaveRecord(entry)
	}
}

// reconcileAnnouncement sends the announcement that a post waits for, or releases the posts once it is stored.
func (a *groupAnnouncer) reconcileAnnouncement(conversation *conversationRecord) {
	switch g := conversation.Group; {
	case !g.HasSentProof && g.NextAnnouncementRound != 0:
		a.invalidateAnnouncement(conversation)
	case !g.AwaitsAnnouncement || a.outbox.hasEntry(conversation, routeAnnouncement):
	case g.NextAnnouncementRound != 0:
		g.AwaitsAnnouncement = false
		a.db.SaveRecord(conversation)
	case slices.ContainsFunc(a.outbox.listEntries(conversation, routePost), func(entry *outboxEntry) bool { return !entry.IsAnnouncement }):
		a.announceName(conversation)
	}
}

// repeatGroupName posts the group's name for the members that another admin has added, if this admin chose it.
func (a *groupAnnouncer) repeatGroupName(conversation *conversationRecord) {
	if payload := newOwnGroupNamePayload(conversation); payload != nil && a.profile.isAdmin(conversation) {
		payload.Control = &hushpb.Payload_IsRepeatedName{IsRepeatedName: true}
		a.composer.sendPayload(conversation, payload)
	}
}

// newOwnGroupNamePayload returns a payload that franks the group's name, or nil unless this member
// chose it. Franking another admin's text would make it reportable against this member (I2).
func newOwnGroupNamePayload(conversation *conversationRecord) *hushpb.Payload {
	if conversation.DisplayName == "" || !conversation.DisplayNameID.isZero() || conversation.Group.hasIntent(intentRename) {
		return nil
	}
	payload := newContentPayload(franking.Content{Kind: franking.KindGroupName, Text: conversation.DisplayName})
	payload.NameRound = conversation.Group.NameRound
	return payload
}
