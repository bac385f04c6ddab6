package membercli

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"hushmarket.example/hush/client"
	"hushmarket.example/hush/internal/testutil"
)

func TestAgentWaitsForAOneShotCommandUntilItsTimeout(t *testing.T) {
	options := client.Options{Directory: t.TempDir(), Passphrase: "a"}
	testutil.RequireNoError(t, joinTestNetwork(t, options).Close())
	synctest.Test(t, func(t *testing.T) {
		oneShot := testutil.RequireValue(client.Open(options))
		time.AfterFunc(defaultTimeout, func() { testutil.PanicOnError(oneShot.Close()) })
		member, err := openWhenUnlocked(t.Context(), options)
		if err != nil {
			time.Sleep(defaultTimeout)
			t.Fatalf("got %v, expected the profile once the command had ended", err)
		}
		defer member.Close()
		if _, err := openWhenUnlocked(t.Context(), options); !errors.Is(err, client.ErrLocked) {
			t.Errorf("got %v for a profile that stays open, expected ErrLocked", err)
		}
	})
}
