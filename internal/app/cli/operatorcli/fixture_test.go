package operatorcli_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/app/cli/operatorcli/operatortest"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/deploy/localcluster"
	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

const testTimeout = 5 * time.Minute

func TestMain(m *testing.M) {
	os.Setenv("HUSH_BACKUP_PASSPHRASE", "test passphrase")
	operatortest.RunTests(m)
}

type fixture struct {
	*testing.T
	ctx context.Context
}

func newFixture(t *testing.T) fixture {
	t.Parallel()
	testutil.ReserveCluster(t, testutil.ClusterLarge)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return fixture{t, ctx}
}

func (f fixture) executeCommand(arguments []string) (string, error) {
	return operatortest.ExecuteCommand(f.ctx, f.Output(), arguments)
}

func (f fixture) runCommand(arguments ...string) string {
	f.Helper()
	output, err := f.executeCommand(arguments)
	if err != nil {
		f.Fatalf("hush %v: %v", arguments, err)
	}
	return output
}

func (f fixture) expectFailure(expected string, arguments ...string) {
	f.Helper()
	if _, err := f.executeCommand(arguments); err == nil || !strings.Contains(err.Error(), expected) {
		f.Fatalf("hush %v returned %v, expected an error with %q", arguments, err, expected)
	}
}

func (f fixture) startCluster() (cluster *localcluster.Cluster, directoryFlag string) {
	return f.startClusterWithInterval(250 * time.Millisecond)
}

// startClusterWithInterval runs the nodes attached, so that a crash of the test leaves none.
func (f fixture) startClusterWithInterval(roundInterval time.Duration) (cluster *localcluster.Cluster, directoryFlag string) {
	network := provision.TestNetwork{Parameters: directory.NewDefaultParameters()}
	network.Parameters.RoundIntervalMs = uint32(roundInterval.Milliseconds())
	cluster = testutil.RequireValue(localcluster.Create(f.TempDir(), network, localcluster.Options{Attached: true}))
	f.Cleanup(func() { testutil.PanicOnError(cluster.Stop()) })
	testutil.PanicOnError(cluster.Start())
	testutil.PanicOnError(cluster.WaitReady(f.ctx))
	return cluster, "--dir=" + string(cluster.Deployment)
}

// conversation is a sender and a recipient that run the real client.
type conversation struct {
	fixture
	sender, recipient *client.Client
	id                string
	sentTexts         []string
}

func (f fixture) startConversation(inviteCode string) *conversation {
	joinMember := func() *client.Client {
		member := testutil.RequireValue(client.Join(f.ctx, client.Options{}, inviteCode, "Member"))
		f.Cleanup(func() { member.Close() })
		go func() { _ = member.Run(f.ctx) }()
		return member
	}
	c := &conversation{fixture: f, sender: joinMember(), recipient: joinMember()}
	c.id = testutil.RequireValue(harness.Introduce(c.sender, c.recipient))
	return c
}

// deliverMessage sends a message and waits until the mailbox has stored it.
func (c *conversation) deliverMessage() (messageID string) {
	text := fmt.Sprint("message ", len(c.sentTexts))
	c.sentTexts = append(c.sentTexts, text)
	message, err := c.sender.WaitMessage(c.ctx, testutil.RequireValue(c.sender.Send(c.id, text)).ID)
	if message.State != "delivered" {
		c.Errorf("%s is %q, expected delivered: %v", text, message.State, err)
	}
	return message.ID
}

// checkReceived checks that the recipient has each sent message exactly once, in order.
func (c *conversation) checkReceived() {
	var texts []string
	nodetest.WaitUntil(c, "the recipient has every message", func() bool {
		texts = nil
		for _, message := range testutil.RequireValue(c.recipient.ListMessages(c.id, client.Page{})) {
			texts = append(texts, message.Text)
		}
		return len(texts) >= len(c.sentTexts)
	})
	if !slices.Equal(texts, c.sentTexts) {
		c.Fatalf("received %q, expected %q", texts, c.sentTexts)
	}
}

func (c *conversation) checkReportVerifies(messageID string) {
	c.Helper()
	report := testutil.RequireValue(c.recipient.SubmitReport(messageID, client.CategoryThreat))
	if report = testutil.RequireValue(c.recipient.WaitVerdict(c.ctx, report.ID)); report.State != client.ReportVerified {
		c.Fatalf("the report is %s, expected verified", report.State)
	}
}

// runUnderLoad calls change while conversations exchange messages, all of which must arrive, as must a file from before.
func (f fixture) runUnderLoad(inviteCode string, change func()) {
	file := f.storeFile(inviteCode)
	var conversations []*conversation
	var senders sync.WaitGroup
	ctx, stopSenders := context.WithCancel(f.ctx)
	defer stopSenders()
	for range 4 {
		c := f.startConversation(inviteCode)
		conversations = append(conversations, c)
		senders.Go(func() {
			for ctx.Err() == nil {
				c.deliverMessage()
			}
			c.deliverMessage()
		})
	}
	f.Cleanup(senders.Wait)
	change()
	stopSenders()
	senders.Wait()
	for _, c := range conversations {
		c.checkReceived()
	}
	file.checkDownload()
}

func (f fixture) createInvite(cluster *localcluster.Cluster) string {
	return testutil.RequireValue(cluster.CreateInvite(f.ctx, 100))
}
