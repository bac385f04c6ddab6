package messages

import "hushmarket.example/hush/client/internal/schema"

// InsertPinCopy stores the copy of a pinned text with its evidence. It has no update, because a group's version orders its pins.
func (t *Table) InsertPinCopy(conversation *schema.Conversation, copied *schema.Message) {
	t.insertRow(conversation, copied, copied.Round)
}
