package messages

import (
	"cmp"
	"time"

	"hushmarket.example/hush/client/internal/schema"
)

// MaxTimerWait bounds how long a text outlasts its timer for unseen content. On low, a full queue of photos takes 11 hours.
const MaxTimerWait = 24 * time.Hour

// ExtendTimerForUnseenContent takes a text whose timer has ended. While its file is requested or its edit is unread, it starts the
// timer again and returns true. The member could otherwise neither see nor report those.
func (t *Table) ExtendTimerForUnseenContent(text *schema.Message) bool {
	file := t.files.Active[text.FileID]
	if isDownloading := file != nil && file.IsDownloading(); !isDownloading && !text.HasUnreadEdit || text.Author == t.Profile.MemberKey {
		return false
	}
	firstExpiryMs, nowMs := cmp.Or(text.FirstExpiryMs, text.ExpiryMs), t.Clock.GetNetworkTime().UnixMilli()
	expiryMs := min(nowMs+1000*int64(text.TimerSeconds), firstExpiryMs+MaxTimerWait.Milliseconds())
	if expiryMs <= nowMs {
		return false
	}
	t.DB.Delete(buildExpiryKey(text))
	text.FirstExpiryMs = firstExpiryMs
	t.setExpiry(text, expiryMs)
	t.PutMessage(text)
	return true
}
