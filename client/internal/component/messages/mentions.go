package messages

import (
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
)

func buildMentionKey(text *schema.Message) []byte {
	return schema.TableUnreadMentions.BuildKey(text.ConversationID[:], text.ID[:])
}

// updateMention precedes the storing of a new or edited text.
func (t *Table) updateMention(conversation *schema.Conversation, text *schema.Message) {
	wasMention, shown := text.IsMention, t.FindShownVersion(text)
	text.IsMention = conversation.Group != nil && text.Author != t.Profile.MemberKey && shown != nil &&
		projection.IsMentioned(shown.Content.Text, t.Profile.Name)
	if text.IsMention && text.IsUnread && !text.HasUnreadEdit { // A mention passes a mute, so edits could repeat one indefinitely.
		t.DB.Put(buildMentionKey(text), []byte{1})
	} else if wasMention {
		t.DB.Delete(buildMentionKey(text))
	}
	if text.IsMention != wasMention {
		t.conversations.EmitConversation(conversation)
	}
}

// CountUnreadMentions returns the number of a group's unread posts that mention this member.
func (t *Table) CountUnreadMentions(conversation *schema.Conversation) int {
	if conversation.Group == nil || conversation.UnreadCount == 0 {
		return 0
	}
	return len(t.DB.ListKeys(schema.TableUnreadMentions.BuildKey(conversation.ID[:])))
}
