package messages

import (
	"math"
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
)

func (t *Table) IsReceived(id schema.ID) bool {
	return t.DB.HasKey(schema.TableReceived.BuildKey(id[:])) || t.DB.HasKey(schema.TableMessageKeys.BuildKey(id[:]))
}

// receivedMark is a database.Transient with another value. ContactID is the direct conversation whose envelope or text has the ID, or zero.
type receivedMark struct {
	Round     uint64
	ContactID schema.ID `cbor:",omitzero"`
}

func (t *Table) MarkReceived(id schema.ID) {
	database.PutTransient(&t.DB, schema.TableReceived.BuildKey(id[:]), t.Clock.GetCurrentRound(), true)
}

// MarkReceivedFrom is MarkReceived for an ID of round from ownerID's channel. A contact can copy another conversation's
// envelope, or choose the ID of a returned text, so its mark counts only in its own conversation.
func (t *Table) MarkReceivedFrom(ownerID, id schema.ID, round uint64) {
	mark := receivedMark{Round: max(round, t.Clock.GetCurrentRound())}
	if conversation := t.conversations.ByID[ownerID]; conversation != nil && conversation.Contact != nil {
		mark.ContactID = ownerID
	}
	t.DB.PutValue(schema.TableReceived.BuildKey(id[:]), mark)
}

// buildTombstoneKey hashes conversationID, so that the key does not reveal an erased conversation.
func buildTombstoneKey(conversationID, messageID schema.ID) []byte {
	return schema.BuildScopedKey(schema.DeriveID(slices.Concat([]byte("deleted text\x00"), conversationID[:], messageID[:])), schema.ID{})
}

// recordTombstone marks a deleted text as received, without expiry. An author who lacks the acknowledgement
// writes the same envelope again, after any length of time.
func (t *Table) recordTombstone(conversation *schema.Conversation, id schema.ID) {
	if conversation.Group == nil || schema.HasMembership(conversation) {
		database.PutTransient(&t.DB, buildTombstoneKey(conversation.ID, id), math.MaxUint64, true)
	}
}

// IsDuplicate reports whether an envelope of ownerID's channel was received before.
//
// A contact chooses the ID of a recovered text, and could choose that of a post which this member has
// yet to read. So such a text gives way to another conversation's envelope, and gets a new ID.
func (t *Table) IsDuplicate(ownerID schema.ID, envelope *schema.ReceivedEnvelope) bool {
	if !t.IsReceived(envelope.ID) {
		return t.DB.HasKey(buildTombstoneKey(ownerID, envelope.ID))
	}
	switch message := t.FindMessage(envelope.ID); {
	case message == nil:
		var mark receivedMark
		t.DB.LoadValue(schema.TableReceived.BuildKey(envelope.ID[:]), &mark)
		return mark.ContactID.IsZero() || mark.ContactID == ownerID || t.DB.HasKey(buildTombstoneKey(ownerID, envelope.ID))
	case message.ConversationID == ownerID &&
		(t.PrefersRetransmission(message, envelope.Head.Round) || t.AwaitsRepetition(message, envelope.Head.Round)):
		return false
	case message.ConversationID == ownerID:
		if held := (schema.OutboxEntry{ConversationID: ownerID, MessageID: message.ID}); message.State == schema.MessageHeld &&
			t.DB.LoadValue(schema.BuildHeldKey(&held), &held) && !held.IsPartlyShown {
			if held.Route.Kind == schema.RoutePost {
				return false // The group may have refused it. See applyGroupContent.
			}
			t.SettleHeldMessage(message, envelope.Head.Round)
		}
	case message.IsRecovered && message.IsAction() && t.conversations.ByID[message.ConversationID].Contact != nil:
		moved := *message
		moved.ID, moved.Evidence = schema.GenerateID(), t.LoadEvidence(message)
		t.DeleteMessage(message)
		t.insertAction(t.conversations.ByID[message.ConversationID], &moved)
		return false
	case message.IsRecovered && t.conversations.ByID[message.ConversationID].Contact != nil:
		u, moved := t.LoadUpdate(message), *message
		moved.ID, moved.Evidence = schema.GenerateID(), t.LoadEvidence(message)
		t.DeleteMessage(message)
		if !moved.IsUnread || moved.HasUnreadEdit {
			t.StartTimer(&moved)
		}
		t.reinsertText(&moved, u)
		return false
	}
	return true
}
