package client_test

import (
	"context"
	"testing"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/testutil"
)

func TestDataSaverSendsAReplyWithinSeconds(t *testing.T) {
	t.Parallel()
	_, _, inviteCode := startNetwork(t, unreplicated)
	_, saver, id := joinContacts(t, inviteCode)
	testutil.PanicOnError(saver.SetDataUsage(client.DataSaver))
	go func() { _ = saver.Run(t.Context()) }()
	time.Sleep(14 * time.Second)

	// Each text waits for a slot of its own, so one slot in 40 s cannot send both in time.
	ctx, cancel := context.WithTimeout(t.Context(), 35*time.Second)
	defer cancel()
	for _, text := range []string{"Yes", "See you there"} {
		if _, err := saver.WaitMessage(ctx, testutil.RequireValue(saver.Send(id, text)).ID); err != nil {
			t.Fatalf("the text %q is unsent: %v", text, err)
		}
	}
}
