package moderation_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// sendText returns the ID of a message once the recipient has it.
func (c *conversation) sendText(sender, recipient *client.Client, conversationID, text string) string {
	sent, err := sender.Send(conversationID, text)
	testutil.RequireNoError(c.t, err)
	nodetest.WaitUntil(c.t, "the message arrives", func() bool {
		// A text that was dated before the sender learned of a step of the network's clock is sealed again, with another ID.
		sent = testutil.RequireValue(sender.GetMessage(sent.ID))
		_, err := recipient.ExportReport(sent.ID)
		return err == nil
	})
	return sent.ID
}

// The old disks hold no directory of the message's epoch, and the restarted hops publish new keys for it.
func TestRollbackPastTheDirectoryOfAReport(t *testing.T) {
	t.Parallel()
	for name, operators := range map[string][]directory.Operator{
		"hops and moderation": append(slices.Clone(directory.Hops), directory.Moderation),
		"whole cluster":       directory.Operators,
	} {
		t.Run(name, func(t *testing.T) {
			c := startConversation(t)
			stopAll := func() {
				for _, operator := range directory.Operators {
					c.stopOperator(operator)
				}
			}
			stopAll()
			oldDisks := t.TempDir()
			for _, node := range c.ListNodes(operators...) {
				testutil.RequireNoError(t, os.CopyFS(filepath.Join(oldDisks, node), os.DirFS(c.GetDataDirectory(node))))
			}
			for _, operator := range directory.Operators {
				c.startOperator(operator)
			}
			c.advanceClock(4*day + time.Hour)
			conversationID := testutil.RequireValue(c.sender.ListConversations())[0].ID
			messageID := c.sendText(c.sender, c.recipient, conversationID, "a later threat")
			exported := testutil.RequireValue(c.recipient.ExportReport(messageID))
			c.waitForVerdict(testutil.RequireValue(c.recipient.SubmitReport(messageID, client.CategoryThreat)).ID, franking.VerdictVerified)
			caseID := c.listCases()[0].Id

			// A member who connects returns the lost directory to the entry.
			c.stopMember(c.sender)
			c.stopMember(c.recipient)
			stopAll()
			for _, node := range c.ListNodes(operators...) {
				testutil.RequireNoError(t, os.RemoveAll(c.GetDataDirectory(node)))
				testutil.RequireNoError(t, os.CopyFS(c.GetDataDirectory(node), os.DirFS(filepath.Join(oldDisks, node))))
			}
			for _, node := range c.ListNodes(append(slices.Clone(directory.Hops), directory.Moderation)...) {
				c.StartNode(node)
			}
			c.expectVerdict(exported, franking.VerdictUnavailable)
			nodetest.WaitUntil(t, "the epoch has a new directory", func() bool {
				return c.GetNodeStore(c.ListNodes(directory.Moderation)[0]).FindNewestDirectory(c.Network.CountRounds(4*day)) != nil
			})
			c.expectVerdict(exported, franking.VerdictUnavailable)
			c.startOperator(directory.Mailbox)
			c.startMember(c.sender)
			c.startMember(c.recipient)
			nodetest.WaitUntil(t, "the case exists again", func() bool {
				_, err := c.admin.GetCase(c.ctx, &hushpb.GetCaseRequest{Id: caseID})
				return err == nil
			})
			c.takeAction(hushpb.Action_ACTION_WARN, caseID)
			nodetest.WaitUntil(t, "the reporter has the resolution", func() bool {
				testutil.RequireNoError(t, c.recipient.RefreshReports(c.ctx))
				return testutil.RequireValue(c.recipient.GetReport(messageID)).Resolution == "warned"
			})
		})
	}
}

func TestRollbackDoesNotReturnTheUseOfAnInvite(t *testing.T) {
	t.Parallel()
	c := startConversation(t)
	code := c.createInvite(1)
	c.stopOperator(directory.Moderation)
	oldDisks := c.saveDisks()
	c.startOperator(directory.Moderation)
	testutil.RequireValue(client.Join(c.ctx, client.Options{}, code, "first")).Close()
	_, err := c.admin.TakeAction(c.ctx, &hushpb.TakeActionRequest{Action: hushpb.Action_ACTION_SUSPEND, Member: c.sender.GetProfile().Member})
	testutil.RequireNoError(t, err)
	nodetest.WaitUntil(t, "the entry holds a later list", func() bool { return c.sender.GetStatus().State == "suspended" })

	c.rollBack(oldDisks)
	if _, err := client.Join(c.ctx, client.Options{}, code, "second"); err == nil || !strings.Contains(err.Error(), "ask a moderator for a new one") {
		t.Errorf("the second join gave %v, expected a refusal", err)
	}
	c.joinMember()
}
