package moderation_test

import (
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role/moderation/keyring"
	"hushmarket.example/hush/internal/testutil"
)

// commitRoundAt advances the clocks, and waits for a committed round.
func (c *conversation) commitRoundAt(offset time.Duration) {
	c.advanceClock(offset)
	c.sendText(c.sender, c.recipient, testutil.RequireValue(c.sender.ListConversations())[0].ID, "a later text")
}

// endReportWindow advances the clocks to day 34. One jump would be an outage, and so extend the windows of day 0.
func (c *conversation) endReportWindow() {
	c.commitRoundAt(31 * day)
	c.advanceClock(34 * day)
}

func TestOutageDoesNotExpireATimelyReport(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	ratchet := testutil.RequireValue(keyring.ParseBackup(testutil.RequireValue(c.admin.ExportKeys(c.ctx, nil)).Code))[0]
	c.commitRoundAt(25 * day)
	c.stopOperator(directory.Moderation)
	c.advanceClock(29 * day)
	report := testutil.RequireValue(c.recipient.SubmitEncodedReport(c.report, client.CategoryThreat))
	c.stopMember(c.recipient)
	c.advanceClock(33 * day)
	c.startOperator(directory.Moderation)
	c.expectVerdict(c.report, franking.VerdictVerified)

	// The reporter returns on the last day of the grace, which has kept the key.
	c.advanceClock(34 * day)
	c.startMember(c.recipient)
	c.waitForVerdict(report.ID, franking.VerdictVerified)

	c.advanceClock(35*day + time.Hour)
	c.waitForVerdict(c.submitReport(), franking.VerdictExpired)
	nodetest.WaitUntil(t, "the first key is erased", func() bool { return !c.isOnModerationDisks(ratchet.ChainKey) })
}
