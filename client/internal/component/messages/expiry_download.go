package messages

import (
	"cmp"
	"time"

	"hushmarket.example/hush/client/internal/schema"
)

// MaxDownloadWait bounds how long a text outlasts its timer for a requested file. On low, a full queue of photos takes 11 hours.
const MaxDownloadWait = 24 * time.Hour

// ExtendTimerForDownload takes a text whose timer has ended. While its file is requested, it starts the timer again and returns true.
// The member could otherwise neither see nor report that file.
func (t *Table) ExtendTimerForDownload(text *schema.Message) bool {
	if file := t.files.Active[text.FileID]; file == nil || !file.IsDownloading() || text.Author == t.Profile.MemberKey {
		return false
	}
	firstExpiryMs, nowMs := cmp.Or(text.FirstExpiryMs, text.ExpiryMs), t.Clock.GetNetworkTime().UnixMilli()
	expiryMs := min(nowMs+1000*int64(text.TimerSeconds), firstExpiryMs+MaxDownloadWait.Milliseconds())
	if expiryMs <= nowMs {
		return false
	}
	t.DB.Delete(buildExpiryKey(text))
	text.FirstExpiryMs = firstExpiryMs
	t.setExpiry(text, expiryMs)
	t.PutMessage(text)
	return true
}
