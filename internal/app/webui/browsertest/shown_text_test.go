package browsertest

import (
	"testing"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/testutil"
)

func TestOnlyTextsOnTheScreenStartTheirTimers(t *testing.T) {
	const messageCount, permanentCount = 60, 24
	page, steward, conversationID := openDisappearingBacklog(t, messageCount, permanentCount)
	page.clickControls("Go to the newest message")
	page.waitUntil("isMessageInView('Text %d.')", messageCount-1)
	var messages []client.Message
	nodetest.WaitUntil(t, "the newest text and the skipped permanent ones are read", func() bool {
		messages = testutil.RequireValue(steward.ListMessages(conversationID, client.Page{}))
		return !messages[messageCount-1].IsUnread && !messages[permanentCount-1].IsUnread
	})
	if skipped := messages[permanentCount]; !skipped.IsUnread || skipped.TimerSeconds == 0 {
		t.Errorf("the skipped text has IsUnread %t and TimerSeconds %d, expected an unread disappearing one", skipped.IsUnread, skipped.TimerSeconds)
	}
}
