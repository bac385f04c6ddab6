package client

import "hushmarket.example/hush/franking"

// Each copy of a post has its own round, tag and evidence. A member shows the first that it reads. If a change has overtaken
// a backlog, that may be the copy for a new member. The original then replaces it, as a reading in order would have it.
// A post that preceded this member's welcome by over maxAnnouncementDelay is replaced by its renewal (group_renewal.go).

// prefersCopy reports whether the head of round replaces that of message, if it is valid.
func (t *messageTable) prefersCopy(message *messageRecord, round uint64) bool {
	conversation := t.conversations.byID[message.ConversationID]
	if conversation.Group == nil || message.Content.Kind != franking.KindText || message.Author == t.profile.MemberKey && !message.IsRecovered {
		return false
	}
	firstTimelyRound := t.clock.getFirstTimelyRound(max(conversation.OpenedRound, conversation.Group.WelcomeRound))
	if message.Round < firstTimelyRound {
		return round >= firstTimelyRound && message.Author != t.profile.MemberKey
	}
	return max(firstTimelyRound, t.clock.getFirstTimelyRound(message.Round)) <= round && round < message.Round
}

// replaceEvidence gives shown the round, the tag and the evidence of verified, another copy of its post.
func (t *messageTable) replaceEvidence(shown, verified *messageRecord) {
	shown.Round, shown.Tag, shown.TimeMs = verified.Round, verified.Tag, min(shown.TimeMs, verified.TimeMs)
	shown.IsLate = verified.IsLate
	t.putMessage(shown)
	t.db.Put(tableEvidence.buildKey(shown.ID[:]), verified.evidence)
	t.conversations.emitConversation(t.conversations.byID[shown.ConversationID])
}
