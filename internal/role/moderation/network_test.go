package moderation_test

// These tests run every role and real clients.

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/moderation/keyring"
	"hushmarket.example/hush/internal/testutil"
)

// conversation is a network on which sender has sent one message to recipient.
type conversation struct {
	*testCluster
	sender, recipient *client.Client
	report            []byte
	// stopFunctions holds, for each member, a function that returns once its Run has.
	stopFunctions map[*client.Client]func()
}

func startConversation(t *testing.T) *conversation {
	parameters := directory.NewDefaultParameters()
	parameters.RoundIntervalMs = 250
	c := &conversation{testCluster: startCluster(t, nodetest.Options{BuildRoles: server.BuildRoles, Parameters: parameters, ShardCount: 2})}
	c.stopFunctions = map[*client.Client]func(){}
	c.WaitReady()
	c.sender, c.recipient = c.joinMember(), c.joinMember()
	id, err := harness.Introduce(c.sender, c.recipient)
	testutil.RequireNoError(c.t, err)
	sent, err := c.sender.Send(id, "a threat")
	testutil.RequireNoError(c.t, err)
	nodetest.WaitUntil(t, "the message arrives", func() bool {
		c.report, err = c.recipient.ExportReport(sent.ID)
		return err == nil
	})
	return c
}

func (c *conversation) joinMember() *client.Client {
	member, err := client.Join(c.ctx, client.Options{}, c.createInvite(1), "name")
	testutil.RequireNoError(c.t, err)
	c.startMember(member)
	c.t.Cleanup(func() { c.stopMember(member); member.Close() })
	return member
}

func (c *conversation) startMember(member *client.Client) {
	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	running.Go(func() { _ = member.Run(ctx) })
	c.stopFunctions[member] = func() { cancel(); running.Wait() }
}

func (c *conversation) stopMember(member *client.Client) { c.stopFunctions[member]() }

// submitReport returns once the mailbox has acknowledged the report.
func (c *conversation) submitReport() (reportID string) {
	report, err := c.recipient.SubmitEncodedReport(c.report, client.CategoryThreat)
	testutil.RequireNoError(c.t, err)
	nodetest.WaitUntil(c.t, "the report is acknowledged", func() bool {
		current, err := c.recipient.GetReport(report.ID)
		return err == nil && current.State != report.State
	})
	return report.ID
}

func (c *conversation) waitForVerdict(reportID string, expected franking.Verdict) {
	c.t.Helper()
	if report, err := c.recipient.WaitVerdict(c.ctx, reportID); err != nil || report.Verdict != expected.String() {
		c.t.Fatalf("WaitVerdict = %q, %v; expected %v", report.Verdict, err, expected)
	}
}

// advanceClock sets every node's clock ahead by offset, and waits until the entry has agreed on it.
func (c *conversation) advanceClock(offset time.Duration) {
	c.SetClockOffset(offset)
	for _, name := range c.ListNodes(directory.Entry) {
		testutil.RequireNoError(c.t, c.GetNode(name).Clock.WaitUntil(c.ctx, time.Now().Add(offset)))
	}
}

// isOnModerationDisks reports whether a file of a moderation node contains secret, or could not be read.
func (c *conversation) isOnModerationDisks(secret []byte) (isFound bool) {
	for _, name := range c.ListNodes(directory.Moderation) {
		err := filepath.WalkDir(c.GetDataDirectory(name), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			isFound = isFound || bytes.Contains(content, secret)
			return err
		})
		isFound = isFound || err != nil
	}
	return isFound
}

func TestReportWindowAndKeyErasure(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	backup, err := c.admin.ExportKeys(c.ctx, nil)
	testutil.RequireNoError(c.t, err)
	ratchets, err := keyring.ParseBackup(backup.Code)
	testutil.RequireNoError(c.t, err)
	for _, offset := range []time.Duration{0, 15 * day, 30 * day} {
		c.advanceClock(offset)
		c.waitForVerdict(c.submitReport(), franking.VerdictVerified)
	}

	// The mailbox's round decides expiry, and the keys outlive the window until intake is drained.
	c.advanceClock(31 * day)
	nodetest.WaitUntil(t, "the entry can run on day 33 without moderation", func() bool {
		return c.GetNodeStore("hop1-1").FindNewestDirectory(c.Network.CountRounds(33*day)) != nil
	})
	c.waitForVerdict(c.submitReport(), franking.VerdictVerified)
	c.stopOperator(directory.Moderation)
	if !c.isOnModerationDisks(ratchets[0].ChainKey) {
		t.Fatal("the search does not find a key that is not yet erased")
	}
	pending := c.submitReport()
	c.advanceClock(33 * day)
	late := c.submitReport()
	c.startOperator(directory.Moderation)
	c.waitForVerdict(pending, franking.VerdictVerified)
	c.waitForVerdict(late, franking.VerdictExpired)

	nodetest.WaitUntil(t, "the first key is erased", func() bool { return !c.isOnModerationDisks(ratchets[0].ChainKey) })
	c.expectVerdict(c.report, franking.VerdictExpired)
	if summary, err := c.admin.GetSummary(c.ctx, nil); err != nil || summary.OpenCount != 1 || summary.OverdueCount != 1 || summary.MemberCount != 2 {
		t.Errorf("GetSummary = %v, %v; expected one overdue case and two members", summary, err)
	}
}

func TestRollbackKeepsSuspensionsAndRebuildsCases(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	c.stopOperator(directory.Moderation)
	oldDisks := c.saveDisks()
	c.startOperator(directory.Moderation)
	reportID := c.submitReport()
	c.waitForVerdict(reportID, franking.VerdictVerified)
	opened := c.listCases()[0]
	if opened.Message.Sender != c.sender.GetProfile().Member || string(opened.Message.Text) != "a threat" {
		t.Fatalf("case is %v", opened)
	}
	c.takeAction(hushpb.Action_ACTION_SUSPEND, opened.Id)
	nodetest.WaitUntil(t, "the sender is suspended and the reporter knows", func() bool {
		report, err := c.recipient.GetReport(reportID)
		return err == nil && report.Resolution == "suspended" && c.sender.GetStatus().State == "suspended"
	})

	c.rollBack(oldDisks)
	c.expectVerdict(c.report, franking.VerdictVerified)
	nodetest.WaitUntil(t, "the case and the suspension are restored", func() bool {
		detail, err := c.admin.GetCase(c.ctx, &hushpb.GetCaseRequest{Id: opened.Id})
		return err == nil && detail.Standing.GetSuspended()
	})
	if state := c.sender.GetStatus().State; state != "suspended" {
		t.Errorf("after the rollback, the sender is %s", state)
	}
}
