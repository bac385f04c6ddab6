package transfers

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/schema"
)

const (
	// previewRetention is how long after PinPreviewedFile a report can have the file of a message that has disappeared.
	previewRetention = 15 * time.Minute
	// maxPreviewedCount is the most messages that the page reports in one step.
	maxPreviewedCount = 20
)

// previewedFile holds the renditions of a message that may be erased between the preview of its report and the submission.
type previewedFile struct {
	message    *schema.Message
	plaintexts schema.Plaintexts
	endRound   uint64
}

// PinPreviewedFile follows each preview of the report of a message. If that message has disappeared, it extends the retention.
func (c *Copies) PinPreviewedFile(messageID string) {
	id := schema.ParseID(messageID)
	previewed := c.takePreviewedFile(id)
	message := c.messages.FindMessage(id)
	if message != nil && (message.TimerSeconds != 0 || message.IsPinCopy()) && !message.FileID.IsZero() {
		previewed = &previewedFile{message: message, plaintexts: c.files.LoadPlaintexts(message.FileID)}
	}
	if previewed != nil {
		previewed.endRound = c.Clock.GetOpenRound() + c.Network.CountRounds(previewRetention)
		c.previewed = schema.AppendBounded(c.previewed, previewed, maxPreviewedCount)
	}
}

// takePreviewedFile removes and returns the entry for messageID, or returns nil.
func (c *Copies) takePreviewedFile(messageID schema.ID) *previewedFile {
	index := slices.IndexFunc(c.previewed, func(previewed *previewedFile) bool { return previewed.message.ID == messageID })
	if index < 0 {
		return nil
	}
	previewed := c.previewed[index]
	c.previewed = slices.Delete(c.previewed, index, index+1)
	return previewed
}
