package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// TestLiveReadsSurviveEachEntryReplica stops each replica in turn, so one of them is the reader's front.
func TestLiveReadsSurviveEachEntryReplica(t *testing.T) {
	t.Parallel()
	cluster, _, inviteCode := startNetwork(t, nodetest.Options{ReplicatedOperators: nodetest.ReplicateUnderRace(directory.Entry)})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	var liveCount atomic.Int64
	trace := &client.Trace{Record: func(_ uint64, isLive bool, _ []client.Event) {
		if isLive {
			liveCount.Add(1)
		}
	}}
	sender := testutil.RequireValue(client.Join(ctx, client.Options{}, inviteCode, "Sender"))
	reader := testutil.RequireValue(client.Join(ctx, client.Options{Trace: trace}, inviteCode, "Reader"))
	defer sender.Close()
	defer reader.Close()
	conversationIDs := []string{
		testutil.RequireValue(harness.Introduce(sender, reader)),
		testutil.RequireValue(harness.IntroduceGroup("Tenants", sender, []*client.Client{reader})),
	}
	go func() { _ = sender.Run(ctx) }()
	go func() { _ = reader.Run(ctx) }()

	textCounts := map[string]int{}
	// A slow machine may leave any one text to the mix, so it sends texts until one arrives live.
	expectLiveTexts := func() {
		t.Helper()
		for _, id := range conversationIDs {
			nodetest.WaitUntil(t, "a text is read live", func() bool {
				previousCount := liveCount.Load()
				testutil.RequireValue(sender.Send(id, fmt.Sprint(textCounts[id])))
				textCounts[id]++
				testutil.RequireNoError(t, sender.Flush(ctx))
				testutil.RequireNoError(t, reader.Sync(ctx))
				return liveCount.Load() > previousCount && reader.GetStatus().IsLive
			})
		}
	}
	expectLiveTexts()
	for _, name := range cluster.ListNodes(directory.Entry) {
		cluster.StopNode(name)
		expectLiveTexts()
		cluster.StartNode(name)
		cluster.WaitReady()
	}
	for _, id := range conversationIDs {
		messages := testutil.RequireValue(reader.ListMessages(id, client.Page{}))
		for index, message := range messages {
			if message.Text != fmt.Sprint(index) || len(messages) != textCounts[id] {
				t.Fatalf("message %d of %d is %q, expected %d messages in order", index, len(messages), message.Text, textCounts[id])
			}
		}
	}
}
