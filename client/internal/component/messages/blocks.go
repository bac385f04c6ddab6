package messages

import (
	"fmt"
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/projection"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
)

// This file stores what projection.FindVisibility defers or collapses.

// deferredUpdate is a post that waits for the end of a block. Unlike a contact's channel, a group's is read during one.
type deferredUpdate struct {
	Message         *schema.Message
	Evidence        []byte
	CompletionRound uint64         `cbor:",omitzero"`
	Order           GroupNameOrder `cbor:",omitzero"`
}

// BuildDeferredPrefix starts the keys of the group's deferredUpdates. Like the history, they outlast the membership.
func BuildDeferredPrefix(groupID schema.ID) []byte {
	return schema.TableReceived.BuildKey(groupID[:], []byte("deferred "))
}

// DeferUpdate keeps each text, edit and reaction from before the block. Of the names, it keeps only the author's last of each kind.
func (t *Table) DeferUpdate(conversation *schema.Conversation, message *schema.Message, order GroupNameOrder) {
	key := slices.Concat(BuildDeferredPrefix(conversation.ID), message.Author[:], []byte{byte(message.Content.Kind)})
	switch {
	case message.IsAction() && !message.Content.Kind.IsReportable(): // See projection.FindVisibility.
		unnamed := *message
		unnamed.PairedName = nil
		t.insertAction(conversation, &unnamed)
		return
	case message.IsTextOrAction():
		blocks := t.Profile.GetBlocks(message.Author)
		blocks.IsActive = true
		if projection.FindVisibility(message.BuildUpdate(update.KindText), blocks) == projection.Discarded {
			return
		}
		key = slices.Concat(key, schema.EncodeUint64(message.Sequence), message.ID[:])
	case order.IsRepeated:
		key = append(key, 1)
	}
	if previous := database.FindTransient[deferredUpdate](&t.DB, key); previous == nil || previous.Message.Sequence < message.Sequence {
		database.PutTransient(&t.DB, key, message.Round, deferredUpdate{message, message.Evidence, message.CompletionRound, order})
	}
}

// ApplyDeferredUpdates inserts the deferredUpdates whose authors are no longer blocked, if they can still be reported.
func (t *Table) ApplyDeferredUpdates(conversation *schema.Conversation) {
	for _, key := range t.DB.ListKeys(BuildDeferredPrefix(conversation.ID)) {
		deferred := database.FindTransient[deferredUpdate](&t.DB, key)
		if deferred == nil || t.Profile.IsBlocked(deferred.Message.Author) {
			continue
		}
		message := deferred.Message
		message.Evidence, message.CompletionRound = deferred.Evidence, deferred.CompletionRound
		t.DB.Delete(key)
		switch {
		case t.Clock.IsExpired(message.Round) || t.FindMessage(message.ID) != nil:
		case message.IsTextOrAction():
			t.InsertPost(conversation, message)
		case message.Content.Kind == franking.KindGroupName:
			t.InsertGroupName(conversation, message, deferred.Order)
		default:
			t.InsertName(conversation, message)
		}
	}
}

// collapseText stores a text outside the history, which gets an event in its place.
func (t *Table) collapseText(conversation *schema.Conversation, message *schema.Message) {
	message.IsCollapsed = true
	t.InsertMessage(conversation, message)
	event := schema.HistoryEvent{
		Kind: schema.HistoryCollapsed, Actor: t.authors.DescribeMember(conversation, message.Author), MessageID: message.ID,
	}
	t.timeline.PutEvent(conversation, message.GetPosition(), message.Round, event)
}

// ExpandMessage is Client.ExpandMessage.
func (t *Table) ExpandMessage(messageID string) (*schema.Message, error) {
	message, err := t.GetMessage(messageID)
	if err != nil {
		return nil, err
	}
	if !message.IsCollapsed {
		return nil, fmt.Errorf("%w: the message is not collapsed", schema.ErrNotAllowed)
	}
	if t.isTooOldToShow(message) {
		return nil, fmt.Errorf("%w: the message is over 30 days old, and could not be reported", schema.ErrNotAllowed)
	}
	conversation, u := t.conversations.ByID[message.ConversationID], t.LoadUpdate(message)
	message.Evidence = t.LoadEvidence(message)
	t.deleteRow(message)
	t.DB.Delete(buildTombstoneKey(conversation.ID, message.ID))
	u.Kind, message.IsCollapsed = update.KindText, false
	if conversation.Contact != nil {
		message.TimerSeconds = projection.FindTimer(u, conversation.Contact.ListOwnTimers())
	}
	t.showText(conversation, message, u)
	return message, nil
}
