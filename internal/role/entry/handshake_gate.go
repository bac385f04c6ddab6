package entry

import (
	"container/list"
	"runtime"
	"sync"
	"time"
)

// handshakeGate bounds the handshakes that wait for a core. The scheduler gives each goroutine an equal turn, so thousands
// of them would leave none to Raft, and a replica without a leader disconnects its members, who add more handshakes.
// The newest waiter is next, because its member is the least likely to have given up. The zero value is ready to use.
type handshakeGate struct {
	mutex sync.Mutex
	// runnableCount is at most maxRunnableHandshakes, and equals it if waiters is not empty.
	runnableCount int
	// waiters holds a chan struct{} for each, newest last.
	waiters list.List
}

// waitForTurn returns true once the process's runnable goroutines have had a turn. It returns false if
// the wait for other handshakes ends with closed or after handshakeQueueTimeout.
func (g *handshakeGate) waitForTurn(closed <-chan struct{}) bool {
	if !g.acquireSlot(closed) {
		return false
	}
	runtime.Gosched()
	g.releaseSlot()
	return true
}

func (g *handshakeGate) acquireSlot(closed <-chan struct{}) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.runnableCount < maxRunnableHandshakes {
		g.runnableCount++
		return true
	}
	granted := make(chan struct{}, 1)
	waiter := g.waiters.PushBack(granted)
	g.mutex.Unlock()
	var isGranted bool
	select {
	case _, isGranted = <-granted:
	case <-closed:
	case <-time.After(handshakeQueueTimeout):
	}
	g.mutex.Lock()
	g.waiters.Remove(waiter)
	return isGranted || len(granted) > 0
}

func (g *handshakeGate) releaseSlot() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if newest := g.waiters.Back(); newest != nil {
		g.waiters.Remove(newest).(chan struct{}) <- struct{}{}
	} else {
		g.runnableCount--
	}
}
