package browsertest

import (
	"bytes"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/testutil"
)

func TestUndatedTextFromABlockIsShownOnlyOnRequest(t *testing.T) {
	_, console := startNetwork(t)
	steward, tenant := joinMember(t, console, "Steward"), joinMember(t, console, "Tenant")
	conversationID := testutil.RequireValue(harness.Introduce(steward, tenant))
	testutil.PanicOnError(steward.SetLocalName(conversationID, "Tenant"))
	page := openMemberTab(t, t.TempDir(), steward)
	page.openChat("Tenant")
	testutil.PanicOnError(steward.SetBlocked(tenant.GetProfile().Member, true))

	// A restored profile does not know its clock's error until it connects, and so dates no text.
	var backup bytes.Buffer
	testutil.PanicOnError(tenant.WriteBackup(&backup, "passphrase"))
	restored := testutil.RequireValue(client.Restore(client.Options{Directory: t.TempDir(), Passphrase: "passphrase"}, &backup, "passphrase"))
	t.Cleanup(func() { testutil.PanicOnError(restored.Close()) })
	testutil.RequireValue(restored.Send(conversationID, "During"))
	time.Sleep(4 * time.Second) // The block must outlast the tolerance of the clocks.
	page.clickControls("Unblock")
	page.waitUntil("document.querySelector('#composer')")
	runDuring(t, restored, restored.Flush)

	page.waitForText(".history", "may have written this message while blocked")
	if evaluateScript[bool](page, "hasText('body', 'During')") {
		t.Error("the page shows the text before it is expanded")
	}
	page.clickControls("Show it")
	page.waitUntil("hasText('.message', 'During') && !findControl('Show it')")
}
