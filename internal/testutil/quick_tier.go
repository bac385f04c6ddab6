package testutil

import "testing"

// SkipInQuickTier skips a test that waits in real time, under "go test -short". The race tests pass -short too, and run it.
// An example or a benchmark is never skipped.
func SkipInQuickTier(t testing.TB, reason string) {
	t.Helper()
	if _, isTest := t.(*testing.T); isTest && testing.Short() && !IsRaceEnabled() {
		t.Skip(reason)
	}
}

// ReserveCluster is AcquireClusterSlots until the end of a test, which is not in the quick tier.
func ReserveCluster(t testing.TB, size ClusterSize) {
	t.Helper()
	SkipInQuickTier(t, "it starts a network")
	t.Cleanup(AcquireClusterSlots(size))
}
