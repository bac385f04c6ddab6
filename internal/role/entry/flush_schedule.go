package entry

import (
	"sync"
	"time"
)

// flushSchedule bounds the time for which a frame waits to share a write, and so a packet,
// with a connection's next frame. The zero value is ready to use.
type flushSchedule struct {
	mutex  sync.Mutex
	origin time.Time
	// due holds the connections to flush at each multiple of flushInterval after origin.
	due map[time.Duration][]*connection
}

// scheduleFlush writes the unsent frames of conn, at most flushInterval before deadline. It ignores a zero deadline.
func (f *flushSchedule) scheduleFlush(conn *connection, deadline time.Time) {
	if deadline.IsZero() {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.due == nil {
		f.origin, f.due = time.Now(), map[time.Duration][]*connection{}
	}
	offset := deadline.Sub(f.origin).Truncate(flushInterval)
	if f.due[offset] == nil {
		time.AfterFunc(offset-time.Since(f.origin), func() { f.flushConnections(offset) })
	}
	f.due[offset] = append(f.due[offset], conn)
}

func (f *flushSchedule) flushConnections(offset time.Duration) {
	f.mutex.Lock()
	connections := f.due[offset]
	delete(f.due, offset)
	f.mutex.Unlock()
	sendToEach(connections, func(conn *connection) { conn.flushDueFrames(f.origin.Add(offset + flushInterval)) })
}
