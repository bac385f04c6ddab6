package browsertest

import (
	"bytes"
	"context"
	"sync"
	"testing"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/testutil"
)

// runDuring keeps member online until wait returns.
func runDuring(t *testing.T, member *client.Client, wait func(context.Context) error) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = member.Run(ctx) })
	err := wait(ctx)
	cancel()
	running.Wait()
	testutil.RequireNoError(t, err)
}

func TestRestoredPageRecoversALaterReport(t *testing.T) {
	_, console := startNetwork(t)
	sender, reporter := joinMember(t, console, "Sender"), joinMember(t, console, "Reporter")
	conversationID := testutil.RequireValue(harness.Introduce(sender, reporter))
	var backup bytes.Buffer
	testutil.PanicOnError(reporter.WriteBackup(&backup, passphrase))
	threat := testutil.RequireValue(sender.Send(conversationID, "A threat"))
	runDuring(t, sender, sender.Flush)
	runDuring(t, reporter, func(ctx context.Context) error {
		testutil.PanicOnError(reporter.Sync(ctx))
		testutil.RequireValue(reporter.SubmitReport(threat.ID, client.CategoryThreat))
		return reporter.Flush(ctx)
	})
	page := openMemberTab(t, t.TempDir(), testutil.RequireValue(client.Restore(client.Options{}, &backup, passphrase)))
	page.clickControls("Reports")
	page.waitUntil("hasText('main', 'still looking for reports') || hasText('main', 'A threat')") // The probes have random times.
	page.clickControls("Check now")
	page.waitUntil("hasText('main', 'A threat') && !hasText('main', 'still looking for reports')")
}
