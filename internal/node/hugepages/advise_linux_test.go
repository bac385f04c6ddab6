//go:build !race

package hugepages

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"hushmarket.example/hush/internal/testutil"
)

func TestAdviseHeapLeavesTheRangeUntouched(t *testing.T) {
	runtime.KeepAlive(make([]byte, blockSize/2))
	runtime.GC() // The first block now overlaps used pages.
	var before, after unix.Rusage
	testutil.RequireNoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
	AdviseHeap()
	testutil.RequireNoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))
	if growthMiB := (after.Maxrss - before.Maxrss) >> 10; growthMiB > 200 {
		t.Errorf("the peak resident size grew by %d MiB, expected at most 200", growthMiB)
	}
}
