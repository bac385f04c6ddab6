package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// joinContacts returns two unconnected contacts, and their conversation. The second has its profile on disk.
func joinContacts(t *testing.T, inviteCode string) (sender, recipient *client.Client, conversationID string) {
	sender = testutil.RequireValue(client.Join(t.Context(), client.Options{}, inviteCode, "Sender"))
	recipient = testutil.RequireValue(client.Join(t.Context(), client.Options{Directory: t.TempDir(), Passphrase: "a"},
		inviteCode, "Recipient"))
	t.Cleanup(func() { testutil.PanicOnError(sender.Close()); testutil.PanicOnError(recipient.Close()) })
	return sender, recipient, testutil.RequireValue(harness.Introduce(sender, recipient))
}

func TestCatchUpOnRealServers(t *testing.T) {
	const messageCount = 500
	cluster, _, inviteCode := startNetwork(t, nodetest.Options{
		Parameters: directory.NewDefaultParameters(), IsExclusive: true, IsUnreplicated: testutil.IsRaceEnabled(),
	})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	sender, recipient, id := joinContacts(t, inviteCode)
	for index := range messageCount {
		testutil.RequireValue(sender.Send(id, fmt.Sprint(index)))
	}
	cluster.SetClockOffset(time.Hour)
	sender.Boost(time.Minute)
	go func() { _ = sender.Run(ctx) }()
	testutil.PanicOnError(sender.Flush(ctx))

	start := time.Now()
	go func() { _ = recipient.Run(ctx) }()
	testutil.PanicOnError(recipient.Sync(ctx))
	elapsed, messages := time.Since(start), testutil.RequireValue(recipient.ListMessages(id, client.Page{}))
	if t.Logf("%d messages in %v", len(messages), elapsed); len(messages) != messageCount || elapsed > testutil.ScaleDeadline(10*time.Second) {
		t.Errorf("expected %d messages within 10 s", messageCount)
	}
}

func TestFullDiskRefusesMessagesOnly(t *testing.T) {
	t.Parallel()
	cluster, _, inviteCode := startNetwork(t, unreplicated)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	// A reserve of twice the free space leaves half of it, which only reports may use.
	setReserve := func(freeSpaceMultiple uint64) {
		usage := testutil.RequireValue(vfs.Default.GetDiskUsage(cluster.GetDataDirectory("mailbox-1")))
		topology := proto.CloneOf(cluster.Store.Topology(directory.Mailbox).Topology)
		topology.Version, topology.DiskReserveMib = topology.Version+1, uint32(freeSpaceMultiple*usage.AvailBytes>>20)
		cluster.PublishTopology(topology)
	}
	sender, recipient, id := joinContacts(t, inviteCode)
	go func() { _ = sender.Run(ctx) }()
	first := testutil.RequireValue(sender.Send(id, "before"))
	testutil.PanicOnError(sender.Flush(ctx))

	setReserve(2)
	var refused client.Message
	deliveredCount := 0
	nodetest.WaitUntil(t, "the shard refuses a message", func() bool {
		status := sender.GetStatus()
		if status.OutboxSize == 0 {
			refused, deliveredCount = testutil.RequireValue(sender.Send(id, "during")), deliveredCount+1
		}
		return status.IsStorageFull
	})
	go func() { _ = recipient.Run(ctx) }()
	testutil.PanicOnError(recipient.Sync(ctx))
	if report := testutil.RequireValue(recipient.WaitVerdict(ctx,
		testutil.RequireValue(recipient.SubmitReport(first.ID, "")).ID)); report.State != client.ReportVerified {
		t.Errorf("the report is %s, expected %s", report.State, client.ReportVerified)
	}
	time.Sleep(5 * time.Second) // Retries and their live rows must reach nobody either.
	expectMessageCount := func(expected int) {
		t.Helper()
		testutil.PanicOnError(recipient.Sync(ctx))
		if actual := len(testutil.RequireValue(recipient.ListMessages(id, client.Page{}))); actual != expected {
			t.Errorf("the recipient has %d messages, expected %d", actual, expected)
		}
	}
	expectMessageCount(deliveredCount)
	if state, status := testutil.RequireValue(sender.GetMessage(refused.ID)).State, sender.GetStatus(); state != client.MessageRetrying ||
		!status.IsStorageFull || status.IsStalled {
		t.Errorf("the refused message is %s with status %+v, expected retrying with IsStorageFull only", state, status)
	}

	setReserve(0)
	if state := testutil.RequireValue(sender.WaitMessage(ctx, refused.ID)).State; state != client.MessageDelivered ||
		sender.GetStatus().IsStorageFull {
		t.Errorf("with free space the message is %s, expected delivered without IsStorageFull", state)
	}
	expectMessageCount(deliveredCount + 1)
}
