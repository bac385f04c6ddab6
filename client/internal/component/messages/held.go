package messages

import (
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/store"
)

// ListHeldEntries returns the held entries of one conversation, or of all if conversationID is nil.
func (t *Table) ListHeldEntries(conversationID []byte) []*schema.OutboxEntry {
	return database.ListValues[schema.OutboxEntry](&t.DB, schema.TableHeld.BuildKey(conversationID))
}

// CountHeldTexts returns the number of a conversation's texts in MessageHeld.
func (t *Table) CountHeldTexts(conversationID schema.ID) (count int) {
	prefix := schema.TableHeld.BuildKey(conversationID[:])
	for key := range t.DB.Scan(store.SelectPrefix(prefix)) {
		if len(key) == len(prefix)+len(schema.ID{}) {
			count++
		}
	}
	return count
}

// TakeHeldEntry removes and returns the entry of message, or returns nil unless message is held.
func (t *Table) TakeHeldEntry(message *schema.Message) *schema.OutboxEntry {
	key, entry := schema.TableHeld.BuildKey(message.ConversationID[:], message.ID[:]), new(schema.OutboxEntry)
	if message.State != schema.MessageHeld || !t.DB.LoadValue(key, entry) {
		return nil
	}
	t.DB.Delete(key)
	return entry
}

// SettleHeldMessage follows evidence that the lost profile stored message in round.
func (t *Table) SettleHeldMessage(message *schema.Message, round uint64) {
	if entry := t.TakeHeldEntry(message); entry != nil {
		message.MarkDelivered(entry, round)
		t.StartTimer(message)
		t.SaveState(message)
	}
}
