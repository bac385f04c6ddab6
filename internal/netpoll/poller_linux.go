package netpoll

import (
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"hushmarket.example/hush/internal/parallel"
)

const (
	// passInterval is the least time between the starts of two passes, and so about the longest delay of a read.
	passInterval = 2 * time.Millisecond
	// A pass reads at most maxPassSocketCount sockets, and about maxPassReadSize bytes from each.
	maxPassSocketCount = 1024
	maxPassReadSize    = 64 << 10
	// socketsPerTask is the number of readable sockets that justifies another thread.
	socketsPerTask = 64
	// idleCheckInterval bounds the time for which a Poller without sockets keeps its goroutine.
	idleCheckInterval = time.Second
)

// Poller reads sockets. The zero value is ready to use. It holds a goroutine and a descriptor only while it has sockets.
type Poller struct {
	mutex sync.Mutex
	// sockets is keyed by an ID, because an event may outlive its descriptor. It is nil unless runPasses runs.
	sockets map[int32]*Socket
	lastID  int32
	epoll   int
}

// Serve calls readAvailable at once, and then whenever socket is readable, until socket closes or a
// call returns an error other than ErrWouldBlock. It returns that error, after the last call.
//
// readAvailable must read until an error, and must block on nothing else. Read deadlines do not apply.
// Serve may be called once for each Socket.
func (p *Poller) Serve(socket *Socket, readAvailable func() error) error {
	_ = socket.SetReadDeadline(time.Time{}) // It fails only if the read does.
	id, err := p.addSocket(socket)
	if err != nil {
		return readAvailable() // Its reads block, as on other systems.
	}
	defer p.removeSocket(id, socket)
	result := make(chan error, 1)
	socket.setReader(readAvailable, result)
	defer socket.setReader(nil, nil)
	socket.runReader() // A layer above socket may have buffered bytes.
	select {
	case err := <-result:
		return err
	case <-socket.closed:
		return net.ErrClosed
	}
}

func (s *Socket) setReader(readAvailable func() error, result chan error) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.readAvailable, s.readResult = readAvailable, result
}

func (s *Socket) runReader() {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if s.readAvailable == nil {
		return
	}
	s.readBudget = maxPassReadSize
	if err := s.readAvailable(); !errors.Is(err, ErrWouldBlock) {
		s.readAvailable = nil
		s.readResult <- err
	}
}

// addSocket moves socket from the runtime's poller to p. After an error, socket is unchanged.
func (p *Poller) addSocket(socket *Socket) (id int32, err error) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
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

func (p *Poller) registerDescriptor(descriptor int, socket *Socket) (id int32, err error) {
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
	if err = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: p.lastID}); err == nil {
		p.sockets[p.lastID] = socket
	}
	return p.lastID, err
}

func (p *Poller) removeSocket(id int32, socket *Socket) {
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
func (p *Poller) runPasses(epoll int) {
	defer closeDescriptor(epoll)
	_ = unix.SetNonblock(epoll, true) // After an error, waitForEvents returns at once.
	events, readable := make([]unix.EpollEvent, maxPassSocketCount), make([]*Socket, 0, maxPassSocketCount)
	for {
		eventCount := waitForEvents(epoll, events)
		startTime := time.Now()
		sockets, isRunning := p.appendSockets(readable, events[:eventCount])
		if !isRunning {
			return
		}
		parallel.RunTasks((len(sockets)+socketsPerTask-1)/socketsPerTask, func(index int) {
			for _, socket := range sockets[index*socketsPerTask : min((index+1)*socketsPerTask, len(sockets))] {
				socket.runReader()
			}
		})
		clear(sockets)
		time.Sleep(passInterval - time.Since(startTime))
	}
}

// appendSockets appends the socket of each event. It stops a Poller that has no sockets.
func (p *Poller) appendSockets(sockets []*Socket, events []unix.EpollEvent) (_ []*Socket, isRunning bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.sockets) == 0 {
		p.sockets = nil
		return nil, false
	}
	for _, event := range events {
		if socket := p.sockets[event.Fd]; socket != nil {
			sockets = append(sockets, socket)
		}
	}
	return sockets, true
}

// waitForEvents returns 0 after idleCheckInterval or an error. It waits in the runtime's poller,
// because a blocking system call can keep a processor from other goroutines for 10 ms.
func waitForEvents(epoll int, events []unix.EpollEvent) (eventCount int) {
	pollEvents := func(uintptr) bool {
		count, _ := unix.EpollWait(epoll, events, 0)
		eventCount = max(count, 0)
		return eventCount > 0
	}
	if pollEvents(0) {
		return eventCount
	}
	file, err := openRuntimeFile(epoll)
	if err != nil {
		return 0
	}
	defer file.Close()
	if rawConn, err := file.SyscallConn(); err == nil && file.SetReadDeadline(time.Now().Add(idleCheckInterval)) == nil {
		_ = rawConn.Read(pollEvents)
	}
	return eventCount
}
