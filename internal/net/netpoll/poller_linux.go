package netpoll

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A pass reads at most maxPassSocketCount sockets, and about maxPassReadSize bytes from each.
	maxPassSocketCount = 1024
	maxPassReadSize    = 64 << 10
	// socketsPerShard is the number of sockets that justifies another thread.
	socketsPerShard = 1024
	// idleTimeoutMs bounds the time for which a shard without sockets keeps its goroutine.
	idleTimeoutMs = 1000
)

// Poller reads sockets. The zero value is ready to use. It holds goroutines and descriptors only while it has sockets.
type Poller struct {
	mutex  sync.Mutex
	shards []*pollerShard
}

// pollerShard is one epoll instance and the goroutine that reads its sockets. Shards never wait for each other.
type pollerShard struct {
	// serveCount is the number of sockets that are assigned to the shard.
	serveCount atomic.Int32

	mutex sync.Mutex
	// sockets is keyed by an ID, because an event may outlive its descriptor. It is nil unless runPasses runs.
	sockets map[int32]*Socket
	lastID  int32
	epoll   int
}

// startPolling leaves socket unchanged after an error.
func (p *Poller) startPolling(socket *Socket, readAvailable func() error, handleResult func(error)) error {
	shard := p.assignShard()
	id, err := shard.addSocket(socket)
	if err != nil {
		shard.serveCount.Add(-1)
		return err
	}
	reading, stopReader := context.WithCancelCause(socket.lifetime)
	socket.setReader(readAvailable, stopReader)
	// A layer above socket may have buffered bytes, and an event may have preceded the reader.
	socket.runReader(time.Now())
	shard.rearmSocket(id, socket)
	context.AfterFunc(reading, func() {
		socket.setReader(nil, nil)
		shard.removeSocket(id, socket)
		shard.serveCount.Add(-1)
		handleResult(context.Cause(reading))
	})
	return nil
}

// assignShard increments the serveCount of the least loaded shard. There is at most one for every two cores.
func (p *Poller) assignShard() (shard *pollerShard) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.shards) > 0 {
		shard = slices.MinFunc(p.shards, func(a, b *pollerShard) int { return cmp.Compare(a.serveCount.Load(), b.serveCount.Load()) })
	}
	if shard == nil || shard.serveCount.Load() >= socketsPerShard && 2*len(p.shards) < runtime.GOMAXPROCS(0) {
		shard = new(pollerShard)
		p.shards = append(p.shards, shard)
	}
	shard.serveCount.Add(1)
	return shard
}

func (s *Socket) setReader(readAvailable func() error, stopReader context.CancelCauseFunc) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.readAvailable, s.stopReader = readAvailable, stopReader
}

// runReader reports whether it may have left bytes in the kernel's buffer.
func (s *Socket) runReader(earliestArrival time.Time) (hasRemainder bool) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if s.readAvailable == nil {
		return false
	}
	s.readBudget, s.isEmpty, s.earliestArrival = maxPassReadSize, false, earliestArrival
	if err := s.readAvailable(); !errors.Is(err, ErrWouldBlock) {
		s.readAvailable = nil
		s.stopReader(err)
		return false
	}
	return !s.isEmpty
}

// newSubscription is edge-triggered, or the kernel would poll each socket again in the pass after its event.
func newSubscription(id int32) *unix.EpollEvent {
	return &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLPRI | unix.EPOLLET, Fd: id}
}

// rearmSocket causes another event if socket is readable.
func (p *pollerShard) rearmSocket(id int32, socket *Socket) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if socket.isPolled && p.sockets[id] == socket {
		_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_MOD, socket.descriptor, newSubscription(id)) // It allocates nothing.
	}
}

// addSocket moves socket from the runtime's poller to p. After an error, socket is unchanged.
func (p *pollerShard) addSocket(socket *Socket) (id int32, err error) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	if socket.isPolled {
		return p.registerDescriptor(socket.descriptor, socket)
	}
	socket.waitUntilDrainedLocked()
	if socket.descriptor == noDescriptor {
		return 0, errors.ErrUnsupported
	}
	duplicate, err := unix.FcntlInt(uintptr(socket.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	if id, err = p.registerDescriptor(duplicate, socket); err != nil {
		closeDescriptor(duplicate)
		return 0, err
	}
	socket.Conn.Close()
	socket.descriptor, socket.isPolled = duplicate, true
	return id, nil
}

func (p *pollerShard) registerDescriptor(descriptor int, socket *Socket) (id int32, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sockets == nil {
		if p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return 0, err
		}
		p.sockets = map[int32]*Socket{}
		go p.runPasses(p.epoll)
	}
	for p.lastID++; p.sockets[p.lastID] != nil; {
		p.lastID++
	}
	if err = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, descriptor, newSubscription(p.lastID)); err == nil {
		p.sockets[p.lastID] = socket
	}
	return p.lastID, err
}

func (p *pollerShard) removeSocket(id int32, socket *Socket) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if socket.isPolled { // The kernel removes a closed socket.
		_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, socket.descriptor, nil)
	}
	delete(p.sockets, id)
}

// runPasses sleeps between passes, so that a packet that arrives under load wakes no thread.
func (p *pollerShard) runPasses(epoll int) {
	defer closeDescriptor(epoll)
	events, readable := make([]unix.EpollEvent, maxPassSocketCount), make([]*Socket, 0, maxPassSocketCount)
	// Each event's bytes have arrived after drainTime, when the shard last had or took all events.
	for drainTime := time.Now(); ; {
		eventCount, _ := unix.EpollWait(epoll, events, 0) // After an error, it is -1.
		if eventCount <= 0 {
			eventCount, _ = unix.EpollWait(epoll, events, idleTimeoutMs)
			drainTime = time.Now()
		}
		startTime := time.Now()
		sockets, isRunning := p.appendSockets(readable, events[:max(eventCount, 0)])
		if !isRunning {
			return
		}
		for index, socket := range sockets {
			// A short read empties the buffer, unless it stopped at the end of the stream or at an urgent byte.
			if event := events[index]; socket != nil && (socket.runReader(drainTime) || event.Events != unix.EPOLLIN) {
				p.rearmSocket(event.Fd, socket)
			}
		}
		if clear(sockets); eventCount < len(events) {
			drainTime = startTime
			time.Sleep(passInterval - time.Since(startTime))
		}
	}
}

// appendSockets appends the socket of each event, or nil. It stops a shard that has no sockets.
func (p *pollerShard) appendSockets(sockets []*Socket, events []unix.EpollEvent) (_ []*Socket, isRunning bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.sockets) == 0 {
		p.sockets = nil
		return nil, false
	}
	for _, event := range events {
		sockets = append(sockets, p.sockets[event.Fd])
	}
	return sockets, true
}
