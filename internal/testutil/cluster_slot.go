package testutil

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/gofrs/flock"
)

// ClusterSize is the number of slots that a test network takes. A machine has one for each core, and at least ClusterLarge.
type ClusterSize int

// An idle network of 21 nodes uses half a core in one process, and a whole core as 21 processes.
const (
	// ClusterSmall has one node for each operator.
	ClusterSmall ClusterSize = 1
	// ClusterMedium is replicated, and runs in one process.
	ClusterMedium ClusterSize = 2
	// ClusterLarge has a process for each replica, carries load, or must meet a deadline. It has 2 cores to itself.
	ClusterLarge ClusterSize = 4
	// ClusterSole takes every slot, so that no other test network competes with it for the cores.
	ClusterSole = ClusterSize(maxSlotCount)
)

const (
	// maxSlotCount applies however many cores there are, because all nodes sync to one disk.
	maxSlotCount     = 6 * int(ClusterLarge)
	slotPollInterval = 20 * time.Millisecond
)

// AcquireClusterSlots blocks until the machine has capacity for another test network. "go test ./..."
// runs a process per core, each with a parallel test per core, and so many networks cannot finish
// rounds in real time. The slots are therefore file locks, which all test processes share and a
// crash releases.
//
// Call it after t.Parallel and before starting a timeout. A test must not call it twice.
func AcquireClusterSlots(size ClusterSize) (release func()) {
	newLock := func(name any) *flock.Flock {
		return flock.New(filepath.Join(os.TempDir(), fmt.Sprintf("hush-test-%d-core-%v.lock", os.Getuid(), name)))
	}
	// Only the holder of queue takes slots. So no two processes each hold a part of what they need,
	// and a process cannot retake a slot ahead of one that waits.
	queue := newLock("queue")
	PanicOnError(queue.Lock())
	defer func() { PanicOnError(queue.Unlock()) }()
	var held []*flock.Flock
	slotCount := min(max(runtime.GOMAXPROCS(0), int(ClusterLarge)), maxSlotCount)
	for index := 0; len(held) < min(int(size), slotCount); index++ {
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
