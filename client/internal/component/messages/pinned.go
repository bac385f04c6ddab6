package messages

import "hushmarket.example/hush/client/internal/schema"

// InsertPinCopy stores the copy of a pinned text with its evidence. It has no update, because a group's version orders its pins.
func (t *Table) InsertPinCopy(conversation *schema.Conversation, copied *schema.Message) {
	t.insertRow(conversation, copied, copied.Round)
}

// EndCopyDownload follows the unpinning of the copy with id, which may be zero. The post of a copy keeps its own download.
func (t *Table) EndCopyDownload(id schema.ID) {
	if copied := t.FindMessage(id); copied != nil {
		if file := t.files.FindFile(copied.FileID); file != nil && file.MessageID == id {
			t.files.WithdrawRequests(file)
		}
	}
}
