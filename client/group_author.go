package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/group"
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
	// HasSentProof is false if release 1 sent the newest announcement, which then had no author proof.
	HasSentProof bool
}

func (a authorRecord) isAuthenticated(authorKey [32]byte) bool {
	return !a.NeedsProof || slices.Contains(a.ProvenKeys, authorKey)
}

func (a *authorRecord) addProvenKey(authorKey [32]byte) {
	if !slices.Contains(a.ProvenKeys, authorKey) {
		a.ProvenKeys = append(a.ProvenKeys[max(len(a.ProvenKeys)+1-maxProvenKeyCount, 0):], authorKey)
	}
}

func (c *Client) updateAuthor(conversation *conversationRecord, memberKey [32]byte, change func(*authorRecord)) {
	author := c.loadAuthor(conversation.ID, memberKey)
	change(&author)
	c.putAuthor(conversation.ID, memberKey, author)
}

// mapRoster returns the entries of state, which may be nil, by member key.
func mapRoster(state *group.State) map[[32]byte]group.Member {
	members := map[[32]byte]group.Member{}
	if state != nil {
		for _, member := range state.Roster {
			members[member.MemberKey] = member
		}
	}
	return members
}

// requireProofs marks the author keys that next has and previous, which may be nil, lacks.
func (c *Client) requireProofs(conversation *conversationRecord, previous, next *group.State) {
	if previous == next {
		return
	}
	previousMembers := mapRoster(previous)
	for _, member := range next.Roster {
		replaced, isInRoster := previousMembers[member.MemberKey]
		if replaced.AuthorKey == member.AuthorKey || member.MemberKey == c.profile.MemberKey {
			continue
		}
		c.updateAuthor(conversation, member.MemberKey, func(author *authorRecord) {
			if isInRoster && !author.NeedsProof {
				author.addProvenKey(replaced.AuthorKey)
			}
			author.NeedsProof, author.WasRemoved = true, false
		})
	}
}

// markAuthenticated records that member has proved both of its keys.
func (c *Client) markAuthenticated(conversation *conversationRecord, member group.Member) {
	c.updateAuthor(conversation, member.MemberKey, func(author *authorRecord) { author.addProvenKey(member.AuthorKey) })
	c.saveConversation(conversation)
}

// authenticateAuthor reports whether author's keys belong together, by an earlier proof or by proof, which is for state.
func (c *Client) authenticateAuthor(conversation *conversationRecord, state *group.State, author group.Member, proof []byte) bool {
	record := c.loadAuthor(conversation.ID, author.MemberKey)
	// In an unguarded group, canGuard needs the proof of a trusted author too.
	if slices.Contains(record.ProvenKeys, author.AuthorKey) || !record.NeedsProof && state.IsGuarded() {
		return true
	}
	isProven := state.VerifyAuthor(conversation.ID[:], author, proof)
	if isProven {
		c.markAuthenticated(conversation, author)
	}
	return isProven || !record.NeedsProof
}

// describeEntry is describeMember for a roster entry, which may be unauthenticated.
func (c *Client) describeEntry(conversation *conversationRecord, member group.Member) participantRecord {
	if !c.loadAuthor(conversation.ID, member.MemberKey).isAuthenticated(member.AuthorKey) {
		return participantRecord{MemberKey: member.MemberKey, UnprovenKey: member.AuthorKey}
	}
	return c.describeMember(conversation, member.MemberKey)
}

// recordWithheld tells the member, once for each author key, that a post of round is not shown.
func (c *Client) recordWithheld(conversation *conversationRecord, member group.Member, round uint64) {
	if c.loadAuthor(conversation.ID, member.MemberKey).WithheldKey != member.AuthorKey {
		c.updateAuthor(conversation, member.MemberKey, func(author *authorRecord) { author.WithheldKey = member.AuthorKey })
		c.insertEvent(conversation, round, historyEventRecord{Kind: HistoryWithheld, Actor: c.describeEntry(conversation, member)})
	}
}

// sendVersionPayload queues payload, with this member's proof, for the current version only. It returns the envelope's ID.
func (c *Client) sendVersionPayload(conversation *conversationRecord, kind routeKind, payload *hushpb.Payload) identifier {
	g := conversation.Group
	payload.AuthorProof = c.proveAuthor(conversation)
	envelope := c.sealPayload(conversation, payload)
	key := g.state.Key
	if payload.GetGroupChange() != nil {
		key = g.state.GetChangeKey()
	}
	c.enqueueEnvelope(conversation, route{Kind: kind, Key: key}, envelope, payload)
	return deriveIdentifier(envelope)
}

// invalidateAnnouncement notes that some member of the group lacks this member's current name or its proof.
//
// Only its author can deliver a name: whoever relays evidence knows the seed, and so could forge its
// sender binding. In a large group the name waits for a post, or each join would cost a read per member.
func (c *Client) invalidateAnnouncement(conversation *conversationRecord) {
	g := conversation.Group
	g.NextAnnouncementRound, g.AwaitsAnnouncement = 0, true
	c.withdrawAnnouncements(conversation)
	c.saveRecord(conversation)
	if g.state != nil && (c.isEagerAnnouncer(conversation) || c.hasEntry(conversation, routePost)) {
		c.announceName(conversation)
	}
}

// isEagerAnnouncer reports whether this member announces without having posted: any member of a
// small group, and the first maxEagerGroupSize admins of a large one.
func (c *Client) isEagerAnnouncer(conversation *conversationRecord) bool {
	members := conversation.Group.state.Roster
	if len(members) > maxEagerGroupSize {
		members = slices.DeleteFunc(slices.Clone(members), func(member group.Member) bool { return !member.IsAdmin })
	}
	return conversation.State == ConversationActive &&
		slices.ContainsFunc(members[:min(len(members), maxEagerGroupSize)], func(member group.Member) bool { return member.MemberKey == c.profile.MemberKey })
}

// announceRename tells the group of this member's new name now, whatever its size.
func (c *Client) announceRename(conversation *conversationRecord) {
	if c.invalidateAnnouncement(conversation); conversation.State == ConversationActive {
		c.announceName(conversation)
	}
}

// announceName sends an announcement if one is due. It repeats in time for the name to stay reportable.
func (c *Client) announceName(conversation *conversationRecord) {
	g := conversation.Group
	if c.getCurrentRound() < g.NextAnnouncementRound || c.isNameHeld() && !g.AwaitsAnnouncement {
		return
	}
	c.scheduleAnnouncement(g)
	g.AnnouncementID, g.OwesName = c.sendVersionPayload(conversation, routeAnnouncement, c.newAnnouncementPayload()), c.isNameHeld()
}

// scheduleAnnouncement follows an announcement.
func (c *Client) scheduleAnnouncement(g *groupRecord) {
	g.NextAnnouncementRound, g.HasSentProof = c.getCurrentRound()+c.network.CountRounds(directory.MessageLifetime/2), true
}

// attachAnnouncement adds this member's name and proof to the payload of a text if they are due, and reports whether it did.
// Each text carries them until one is delivered, so none waits for another, and any can be cancelled.
func (c *Client) attachAnnouncement(conversation *conversationRecord, payload *hushpb.Payload) bool {
	g := conversation.Group
	if !payload.IsPaired || c.getCurrentRound() < g.NextAnnouncementRound || c.isNameHeld() {
		return false
	}
	payload.PairedName, payload.AuthorProof = c.newNamePayload().Content, c.proveAuthor(conversation)
	return true
}

func (c *Client) proveAuthor(conversation *conversationRecord) []byte {
	g := conversation.Group
	return g.state.ProveAuthor(conversation.ID[:], c.getMemberKeyPair(), g.getAuthorKeyPair().Public)
}

// recordAnnouncement follows the delivery of a text that carries an announcement.
func (c *Client) recordAnnouncement(conversation *conversationRecord) {
	g := conversation.Group
	g.AwaitsAnnouncement, g.OwesName = false, false
	c.scheduleAnnouncement(g)
	c.saveRecord(conversation)
}

// withdrawAnnouncements follows a change that outdates the unsent announcements. A text that carries one then needs another.
func (c *Client) withdrawAnnouncements(conversation *conversationRecord) {
	c.removeEntries(c.listEntries(conversation, routeAnnouncement)...)
	for _, entry := range c.listEntries(conversation, routePost) {
		entry.IsAnnouncement = false
		c.saveRecord(entry)
	}
}

// newAnnouncementPayload returns a payload with this member's name, or an empty one while that is held back.
func (c *Client) newAnnouncementPayload() *hushpb.Payload {
	if c.isNameHeld() {
		return new(hushpb.Payload)
	}
	return c.newNamePayload()
}

// reconcileAnnouncement sends the announcement that a post waits for, or releases the posts once it is stored.
func (c *Client) reconcileAnnouncement(conversation *conversationRecord) {
	switch g := conversation.Group; {
	case !g.HasSentProof && g.NextAnnouncementRound != 0:
		c.invalidateAnnouncement(conversation)
	case !g.AwaitsAnnouncement || c.hasEntry(conversation, routeAnnouncement):
	case g.NextAnnouncementRound != 0:
		g.AwaitsAnnouncement = false
		c.saveRecord(conversation)
	case slices.ContainsFunc(c.listEntries(conversation, routePost), func(entry *outboxEntry) bool { return !entry.IsAnnouncement }):
		c.announceName(conversation)
	}
}

func (c *Client) hasEntry(conversation *conversationRecord, kind routeKind) bool {
	return slices.ContainsFunc(c.outbox, func(entry *outboxEntry) bool {
		return entry.ConversationID == conversation.ID && entry.Route.Kind == kind
	})
}
