package browsertest

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

func TestAbsenceAndBackupPastRetention(t *testing.T) {
	const absence = 32 * 24 * time.Hour
	cluster, console := startNetwork(t)
	steward, traveler, restorer := joinMember(t, console, "Steward"), joinMember(t, console, "Traveler"), joinMember(t, console, "Restorer")
	var conversationIDs []string
	for _, contact := range []*client.Client{traveler, restorer} {
		conversationIDs = append(conversationIDs, testutil.RequireValue(harness.Introduce(steward, contact)))
		testutil.PanicOnError(contact.SetLocalName(conversationIDs[len(conversationIDs)-1], "Steward"))
	}
	runMember(t, func() *client.Client { return steward })
	deliverText := func(text string) {
		for _, id := range conversationIDs {
			testutil.RequireValue(steward.WaitMessage(t.Context(), testutil.RequireValue(steward.Send(id, text)).ID))
		}
	}
	deliverText("Read before")
	for _, contact := range []*client.Client{traveler, restorer} {
		ctx, goOffline := context.WithCancel(t.Context())
		go func() {
			defer goOffline()
			testutil.PanicOnError(contact.Sync(ctx))
		}()
		_ = contact.Run(ctx)
	}
	var backup bytes.Buffer
	backupPath := filepath.Join(t.TempDir(), "old.backup")
	testutil.PanicOnError(restorer.WriteBackup(&backup, passphrase))
	testutil.PanicOnError(os.WriteFile(backupPath, backup.Bytes(), 0o600))
	deliverText("Expired")

	cluster.SetClockOffset(absence)
	for _, name := range cluster.ListNodes(directory.Entry) {
		testutil.PanicOnError(cluster.GetNode(name).Clock.WaitUntil(t.Context(), time.Now().Add(absence)))
	}
	deliverText("Recent")

	returned, restored := openMemberTab(t, t.TempDir(), traveler), openMemberTab(t, t.TempDir(), nil)
	restored.clickControls("Restore a backup")
	restored.fillField("Passphrase of the backup", passphrase)
	restored.runActions(chromedp.SetUploadFiles(chromedp.CSS("[type=file]"), []string{backupPath}))
	restored.clickControls("Restore")
	restored.waitForText(".banners", "You restored a backup of")
	for index, page := range []*tab{returned, restored} {
		page.waitForText(".banners", "You were away for more than 30 days")
		page.openChat("Steward")
		page.waitUntil("hasText('.message', 'Read before') && hasText('.message', 'Recent')")
		page.sendMessage("Back again")
		page.waitForText(".message.out .metadata", "Delivered")
		if !testutil.PollUntil(stepTimeout, pollInterval, func() bool {
			return len(testutil.RequireValue(steward.SearchMessages(conversationIDs[index], "Back again", 0))) == 1
		}) {
			t.Errorf("the reply of member %d did not arrive", index)
		}
	}
	returned.waitUntil("!hasText('.message', 'Expired')")
	restored.checkScreen("old-backup")
}
