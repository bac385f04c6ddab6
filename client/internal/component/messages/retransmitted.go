package messages

import (
	"hushmarket.example/hush/client/internal/component/grouphistory"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
)

// Each transmission of a post has its own round, tag and evidence. A member shows the first that it reads. If a change has overtaken
// a backlog, that may be the retransmission for a new member. The original then replaces it, as a reading in order would have it.
// A post that preceded this member's welcome by over clock.MaxAnnouncementDelay is replaced by its renewal (grouprepair/renewal.go).

// PrefersRetransmission reports whether the head of round replaces that of message, if it is valid.
func (t *Table) PrefersRetransmission(message *schema.Message, round uint64) bool {
	conversation := t.conversations.ByID[message.ConversationID]
	if conversation.Group == nil || !message.Content.Kind.IsMessage() && message.Content.Kind != franking.KindEdit ||
		message.Author == t.Profile.MemberKey && !message.IsRecovered {
		return false
	}
	if message.IsAction() && grouphistory.LoadLosses(t.Environment).ContainsRound(round) {
		return false // The edit would return to a lost round.
	}
	firstTimelyRound := t.Clock.GetFirstTimelyRound(max(conversation.OpenedRound, conversation.Group.WelcomeRound))
	if message.Round < firstTimelyRound {
		return round >= firstTimelyRound && message.Author != t.Profile.MemberKey
	}
	return max(firstTimelyRound, t.Clock.GetFirstTimelyRound(message.Round)) <= round && round < message.Round
}

// ReplaceEvidence gives shown the round, the tag and the evidence of verified, another copy of its post.
func (t *Table) ReplaceEvidence(shown, verified *schema.Message) {
	shown.Round, shown.Tag, shown.TimeMs = verified.Round, verified.Tag, min(shown.TimeMs, verified.TimeMs)
	shown.IsLate = verified.IsLate
	t.PutMessage(shown)
	t.DB.Put(schema.TableEvidence.BuildKey(shown.ID[:]), verified.Evidence)
	t.conversations.EmitConversation(t.conversations.ByID[shown.ConversationID])
}
