package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
)

// TestEveryServerIsRestoredFromOneBackup has the sender online when the servers resume, and the reader offline.
func TestEveryServerIsRestoredFromOneBackup(t *testing.T) {
	t.Parallel()
	cluster, _, inviteCode := startNetwork(t, nodetest.Options{ReplicatedOperators: nodetest.ReplicateUnderRace(directory.Mailbox)})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	sender := testutil.RequireValue(client.Join(ctx, client.Options{}, inviteCode, "Sender"))
	reader := testutil.RequireValue(client.Join(ctx, client.Options{}, inviteCode, "Reader"))
	defer sender.Close()
	defer reader.Close()
	groupID := testutil.RequireValue(harness.IntroduceGroup("Tenants", sender, []*client.Client{reader}))
	conversationIDs := []string{testutil.RequireValue(harness.Introduce(sender, reader)), groupID}
	go func() { _ = sender.Run(ctx) }()

	var expected []string
	sendTexts := func(prefix string, count int) {
		for index := range count {
			expected = append(expected, fmt.Sprint(prefix, index))
			for _, id := range conversationIDs {
				testutil.RequireValue(sender.Send(id, fmt.Sprint(prefix, index)))
			}
		}
		testutil.RequireNoError(t, sender.Flush(ctx))
	}
	readTexts := func() {
		runCtx, stop := context.WithCancel(ctx)
		stopped := make(chan error)
		go func() { stopped <- reader.Run(runCtx) }()
		testutil.RequireNoError(t, reader.Sync(ctx))
		stop()
		if err := <-stopped; !errors.Is(err, context.Canceled) {
			t.Fatalf("Run returned %v, expected context.Canceled", err)
		}
		for _, id := range conversationIDs {
			var texts []string
			for _, message := range testutil.RequireValue(reader.ListMessages(id, client.Page{})) {
				texts = append(texts, message.Text)
			}
			if !slices.Equal(texts, expected) {
				t.Fatalf("the reader has %q, expected %q", texts, expected)
			}
		}
	}
	backupDirectory, nodeNames := t.TempDir(), cluster.ListNodes(directory.Operators...)
	editDisks := func(edit func(dataDirectory, copyDirectory string) error) {
		for _, name := range nodeNames {
			cluster.StopNode(name)
		}
		for _, name := range nodeNames {
			testutil.RequireNoError(t, edit(cluster.GetDataDirectory(name), filepath.Join(backupDirectory, name)))
			cluster.StartNode(name)
		}
		cluster.WaitReady()
	}

	sendTexts("kept", 3)
	editDisks(func(dataDirectory, copyDirectory string) error {
		return os.CopyFS(copyDirectory, os.DirFS(dataDirectory))
	})
	sendTexts("read and erased", 5)
	readTexts()
	sendTexts("unread and erased", 2)
	if notices := testutil.RequireValue(sender.ListNotices()); len(notices) > 0 {
		t.Fatalf("an outage caused the notices %+v", notices)
	}
	editDisks(func(dataDirectory, copyDirectory string) error {
		return errors.Join(os.RemoveAll(dataDirectory), os.Rename(copyDirectory, dataDirectory))
	})
	sendTexts("new", 4)
	nodetest.WaitUntil(t, "the sender has a notice", func() bool { return len(testutil.RequireValue(sender.ListNotices())) > 0 })
	testutil.RequireNoError(t, sender.Flush(ctx))
	readTexts()
}
