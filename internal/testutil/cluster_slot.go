package testutil

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/gofrs/flock"
)

const (
	coresPerCluster = 4
	// maxClusterCount applies however many cores there are, because all nodes sync to one disk.
	maxClusterCount  = 6
	slotPollInterval = 20 * time.Millisecond
)

// AcquireClusterSlot blocks until the machine has capacity for another test network of 21 or more
// nodes. "go test ./..." runs a process per core, each with a parallel test per core, and so many
// networks cannot finish rounds in real time. The slots are therefore file locks, which all test
// processes share and a crash releases.
//
// Call it after t.Parallel and before starting a timeout. A test must not hold two slots.
func AcquireClusterSlot() (release func()) {
	newLock := func(name any) *flock.Flock {
		return flock.New(filepath.Join(os.TempDir(), fmt.Sprintf("hush-test-%d-slot-%v.lock", os.Getuid(), name)))
	}
	// Only the holder of queue polls, so a process cannot retake a slot ahead of one that waits.
	queue := newLock("queue")
	PanicOnError(queue.Lock())
	defer func() { PanicOnError(queue.Unlock()) }()
	for slotCount := min(max(runtime.GOMAXPROCS(0)/coresPerCluster, 1), maxClusterCount); ; time.Sleep(slotPollInterval) {
		for index := range slotCount {
			if slot := newLock(index); RequireValue(slot.TryLock()) {
				return func() { PanicOnError(slot.Unlock()) }
			}
		}
	}
}
