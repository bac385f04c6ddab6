package transfers

import (
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/onion"
)

// openScanCount is the number of an opened conversation's newest messages whose renditions are requested.
const openScanCount = 100

// SetOpenConversation is Client.SetOpenConversation.
func (d *Downloads) SetOpenConversation(id schema.ID) {
	d.openID, d.openState = id, ""
	d.requestOpenConversation()
}

// requestOpenConversation requests what was withdrawn, or was not allowed when its message arrived.
func (d *Downloads) requestOpenConversation() {
	conversation := d.conversations.ByID[d.openID]
	if conversation == nil || conversation.State == d.openState {
		return
	}
	d.openState = conversation.State
	var newest []*schema.Message
	for message := range d.messages.ScanTextsBackward(conversation) {
		if newest = append(newest, message); len(newest) == openScanCount {
			break
		}
	}
	for _, message := range slices.Backward(newest) {
		if d.files.RequestAutomatically(conversation, message) {
			d.messages.EmitMessage(schema.EventAttachment, message)
		}
	}
}

// EstimateTimeLeft returns the time until file is downloaded, if no text needs a read slot. It returns 0 if that is unknown.
func (d *Downloads) EstimateTimeLeft(file *schema.File) time.Duration {
	own, keys := renditionID{file.ID, schema.RenditionFile}, d.Documents.FindNewestDirectory(d.Clock.FilledRound)
	if keys == nil || file.Renditions[own.index].State != schema.RenditionRequested || d.Connection.IsBackground {
		return 0
	}
	pageCount, pageSize := 0, keys.GetLayout(onion.ClassRead).CountPageBlocks()*onion.ChunkBlockSize
	for _, other := range d.files.Active {
		for index, state := range other.Renditions {
			if state.State == schema.RenditionRequested && d.compareTurns(renditionID{other.ID, index}, own) <= 0 {
				pageCount += (max(state.Size-state.ReceivedSize, 1) + pageSize - 1) / pageSize
			}
		}
	}
	return time.Duration(pageCount) * session.GetReadInterval(d.Profile.DataUsage == schema.DataLow)
}
