package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A text is accepted if the version of its channel allows it. If it was stored in a later round than
// the change that superseded that version, the next version must allow it too. Neither depends on when
// it is read, so all readers agree, and the author can tell the result from the rounds of its fragments.

// postDeadline is a change that took away this member's right to post: its channel and its round.
type postDeadline struct {
	Key   channel.Key
	Round uint64
}

// canPost reports whether the post in entry may be written in round. An admin's posts follow its own changes.
func (c *Client) canPost(conversation *conversationRecord, entry *outboxEntry, round uint64) bool {
	g := conversation.Group
	return g.ProposalID.isZero() && (!g.AwaitsAnnouncement || entry.IsAnnouncement) && c.isVersionRecent(conversation, round)
}

func (e *outboxEntry) isGroupText() bool { return e.Route.Kind == routePost && !e.MessageID.isZero() }

// settlePosts finishes the stored texts for which the channel has shown whether a change preceded them.
func (c *Client) settlePosts(conversation *conversationRecord) {
	for _, entry := range c.listEntries(conversation, routePost) {
		if entry.isRemoved || !entry.isGroupText() || !entry.isStored() {
			continue
		}
		switch deadline, state := entry.Deadline, conversation.Group.state; {
		case deadline != nil && entry.getCompletionRound() > deadline.Round &&
			slices.ContainsFunc(entry.Fragments, func(fragment *outboxFragment) bool { return fragment.Mailbox.Key == deadline.Key }):
			c.finishEntry(entry, MessageFailed)
		case deadline != nil || state == nil || c.hasReadChanges(conversation, entry.getCompletionRound()-1):
			c.finishEntry(entry, MessageDelivered)
		}
	}
}

// setPostDeadline gives deadline to the unfinished texts, and returns their entries, which the caller must abandon.
func (c *Client) setPostDeadline(conversation *conversationRecord, deadline postDeadline) (entries []*outboxEntry) {
	for _, entry := range c.listEntries(conversation, routePost) {
		if entry.isGroupText() && entry.Deadline == nil {
			entry.Deadline, entries = &deadline, append(entries, entry)
			c.saveRecord(entry)
		}
	}
	return entries
}

// receivedPost is a post whose signature has been verified.
type receivedPost struct {
	*receivedEnvelope
	payload *hushpb.Payload
	author  group.Member
	// isCurrent means that the post's channel is one of the current version. precedesChange is also set if a change overtook the post.
	isCurrent, precedesChange bool
	// role is the author's for a text. laterRole takes account of a change in the post's own round too.
	role, laterRole group.Role
}

// receivePost takes an envelope whose last-written fragment is on the group's channel with the given key.
func (c *Client) receivePost(conversation *conversationRecord, key channel.Key, envelope *receivedEnvelope) bool {
	g := conversation.Group
	state, successor, changeRound := g.state, g.state, envelope.completionRound
	isCurrent, isOvertaken := g.isCurrentChannel(key), false
	if retired := g.findRetired(key); retired != nil && retired.state != nil {
		state, successor, changeRound = retired.state, retired.successor, c.getChangeRound(retired)
		if isOvertaken = state.IsGuarded() && envelope.completionRound <= changeRound; isOvertaken {
			successor = state
		}
	}
	author, encoded, ok := state.VerifyPost(conversation.ID[:], envelope.data)
	payload, err := hushpb.Unmarshal[hushpb.Payload](encoded)
	if !ok || err != nil || key != state.Key && isCurrent && payload.GetGroupChange() == nil {
		return false
	}
	post := receivedPost{receivedEnvelope: envelope, payload: payload, author: author, isCurrent: isCurrent, precedesChange: isCurrent || isOvertaken, role: state.FindRole(author)}
	if post.laterRole = min(post.role, successor.FindRole(author)); envelope.completionRound > changeRound {
		post.role = post.laterRole
	}
	isAuthenticated := c.authenticateAuthor(conversation, state, author, payload.AuthorProof) || c.precedesProofs(envelope)
	c.observePost(conversation, post)
	switch {
	case payload.GetGroupChange() != nil:
		return key == g.state.GetChangeKey() && envelope.head.Fragment.IsChannelBound && c.applyChange(conversation, post)
	case payload.GetGroupLeave():
		return c.applyDeparture(conversation, post)
	case g.IsDeleted:
	case payload.GetContactOffer() != nil && author.MemberKey != c.profile.MemberKey && post.role != group.RoleNone:
		return c.receiveOffer(conversation, author.MemberKey, payload.GetContactOffer(), envelope)
	case len(payload.Content) == 0 || payload.GetIsRepeatedName() && conversation.DisplayName != "":
	case post.role == group.RoleNone:
		return false // These fragments may be copies of ones that precede the removal.
	case conversation.State != ConversationActive || c.wasBlocked(author.MemberKey, envelope.head.Round):
	case !isAuthenticated:
		c.recordWithheld(conversation, author, envelope.completionRound)
		return false
	default:
		return c.applyGroupContent(conversation, post)
	}
	return true
}

// observePost notes what any post shows about the channel.
func (c *Client) observePost(conversation *conversationRecord, post receivedPost) {
	g := conversation.Group
	if post.isCurrent && post.author.IsAdmin && post.payload.GetChangeNotice() {
		g.IsChangeExpected = true
		c.saveRecord(conversation)
	}
	switch {
	case !post.isCurrent:
	case post.id == g.AnnouncementID:
		g.AnnouncementID = identifier{}
		c.saveRecord(conversation)
	case post.author.MemberKey != c.profile.MemberKey:
		g.HeardRound = max(g.HeardRound, post.completionRound)
		c.saveRecord(conversation)
		if g.MayBeStale && g.isVersionConfirmed(post) {
			g.MayBeStale, g.Divergence = false, nil
			c.saveConversation(conversation)
		}
	}
}

func (c *Client) applyGroupContent(conversation *conversationRecord, post receivedPost) bool {
	switch message := c.verifyContent(post.receivedEnvelope, post.payload, post.author.MemberKey); {
	case message == nil:
		return false
	case message.Content.Kind == franking.KindText && post.role < group.RolePoster,
		message.Content.Kind == franking.KindGroupName && post.laterRole != group.RoleAdmin:
		return false // These fragments may be copies of ones that precede the change of role.
	case message.Content.Kind == franking.KindText:
		if name := message.pairedName; name != nil && name.Author != c.profile.MemberKey {
			c.insertName(conversation, name, name.Content.Text)
		}
		c.insertText(conversation, message)
	case message.Content.Kind == franking.KindDisplayName && message.Author != c.profile.MemberKey:
		c.insertName(conversation, message, message.Content.Text)
	case message.Content.Kind == franking.KindGroupName:
		if !post.payload.GetIsRepeatedName() && message.Content.Text != conversation.DisplayName {
			c.insertEvent(conversation, message.Round, historyEventRecord{
				Kind: HistoryGroupRenamed, Actor: c.describeMember(conversation, message.Author), Text: message.Content.Text,
			})
		}
		if g := conversation.Group; post.isCurrent || post.completionRound >= g.NameRound {
			g.NameRound = post.completionRound
			c.insertGroupName(conversation, message)
		}
		if post.isCurrent { // Otherwise a member whom the change added lacks the name, and retryLostIntents repeats it.
			c.finishIntents(conversation, "", func(i intent) bool { return i.PostID == post.id })
		}
	}
	return true
}

func (c *Client) insertGroupName(conversation *conversationRecord, message *messageRecord) {
	conversation.DisplayName, conversation.DisplayNameID = message.Content.Text, identifier{}
	if message.Author != c.profile.MemberKey {
		conversation.DisplayNameID = message.ID
		c.insertMessage(conversation, message)
	}
	c.saveConversation(conversation)
}
