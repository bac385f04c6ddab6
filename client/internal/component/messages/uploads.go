package messages

import "hushmarket.example/hush/client/internal/schema"

// RepeatExpiredUploads uploads each file again that has expired before its message. That follows a message which was held or
// interrupted for days after its upload, and could not be sealed again because a recipient may have had it.
func (t *Table) RepeatExpiredUploads() {
	for _, file := range t.files.ListExpiredUploads() {
		if message := t.FindMessage(file.MessageID); message != nil && message.State == schema.MessageDelivered && !message.IsDeleted() &&
			!t.Clock.IsExpired(message.Round) {
			file.Upload.Restart()
			file.Upload.IsImmediate = true
			t.files.SaveFile(file)
		}
	}
}

// AwaitsUpload reports whether message, which may be nil, has an unfinished upload.
func (t *Table) AwaitsUpload(message *schema.Message) bool { return t.files.AwaitsUpload(message) }
