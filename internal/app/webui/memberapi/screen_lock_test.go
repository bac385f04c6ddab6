package memberapi

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestScreenLocksAfterItsTimeoutAndStaysLocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lock screenLock
		expectLocked := func(step string, expected bool) {
			t.Helper()
			if actual := lock.isLocked(); actual != expected {
				t.Fatalf("%s: isLocked is %v, expected %v", step, actual, expected)
			}
		}
		time.Sleep(time.Hour)
		expectLocked("without a timeout", false)
		lock.setTimeout(time.Minute)
		for range 3 {
			time.Sleep(time.Minute - time.Second)
			lock.recordActivity()
		}
		expectLocked("during activity", false)

		// Nothing observes the lock while a phone sleeps, so the next call must not revive it.
		for step, call := range map[string]func(){"late activity": lock.recordActivity, "a later timeout": func() { lock.setTimeout(0) }} {
			lock.setTimeout(time.Minute)
			time.Sleep(time.Minute)
			call()
			expectLocked(step, true)
			lock.setLocked(false)
			expectLocked("after an unlock", false)
		}
	})
}
