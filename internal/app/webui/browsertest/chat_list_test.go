package browsertest

import (
	"bytes"
	"testing"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/webui"
	"hushmarket.example/hush/internal/app/webui/memberapi"
	"hushmarket.example/hush/internal/testutil"
)

func TestChatListShowsThatATextWasNotSent(t *testing.T) {
	chat := openGatedChat(t, "")
	testutil.RequireValue(chat.member.Send(chat.conversationID, "Unsent"))
	var backup bytes.Buffer
	testutil.PanicOnError(chat.member.WriteBackup(&backup, "passphrase"))
	chat.clickControls("Cancel sending")
	chat.waitUntil("hasText('.list-row', 'Cancelled')")

	restored := testutil.RequireValue(client.Restore(client.Options{Directory: t.TempDir(), Passphrase: "passphrase"}, &backup, "passphrase"))
	t.Cleanup(func() { testutil.PanicOnError(restored.Close()) })
	openTab(t, webui.MemberPage, memberapi.New(t.TempDir(), restored)).waitUntil("hasText('.list-row', '1 held')")
}
