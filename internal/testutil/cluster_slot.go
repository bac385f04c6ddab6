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
	// A machine has a slot for each core. A network of 21 or more nodes takes replicatedSlotCount of them.
	replicatedSlotCount = 4
	// maxSlotCount applies however many cores there are, because all nodes sync to one disk.
	maxSlotCount     = 6 * replicatedSlotCount
	slotPollInterval = 20 * time.Millisecond
)

// AcquireClusterSlot blocks until the machine has capacity for another test network of 21 or more
// nodes. "go test ./..." runs a process per core, each with a parallel test per core, and so many
// networks cannot finish rounds in real time. The slots are therefore file locks, which all test
// processes share and a crash releases.
//
// Call it after t.Parallel and before starting a timeout. A test must not call it twice.
func AcquireClusterSlot() (release func()) { return acquireSlots(replicatedSlotCount) }

// AcquireUnreplicatedClusterSlot is AcquireClusterSlot for a network with one node for each operator.
// Several of those run at once even on 2 cores.
func AcquireUnreplicatedClusterSlot() (release func()) { return acquireSlots(1) }

func acquireSlots(count int) (release func()) {
	newLock := func(name any) *flock.Flock {
		return flock.New(filepath.Join(os.TempDir(), fmt.Sprintf("hush-test-%d-core-%v.lock", os.Getuid(), name)))
	}
	// Only the holder of queue takes slots. So no two processes each hold a part of what they need,
	// and a process cannot retake a slot ahead of one that waits.
	queue := newLock("queue")
	PanicOnError(queue.Lock())
	defer func() { PanicOnError(queue.Unlock()) }()
	var held []*flock.Flock
	slotCount := min(max(runtime.GOMAXPROCS(0), replicatedSlotCount), maxSlotCount)
	for index := 0; len(held) < count; index++ {
		if slot := newLock(index % slotCount); RequireValue(slot.TryLock()) {
			held = append(held, slot)
		} else if (index+1)%slotCount == 0 {
			time.Sleep(slotPollInterval)
		}
	}
	return func() {
		for _, slot := range held {
			PanicOnError(slot.Unlock())
		}
	}
}
