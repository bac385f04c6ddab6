package browsersocket

import (
	"sync"
	"sync/atomic"
	"syscall/js"
	"time"

	"hushmarket.example/hush/internal/base/notify"
)

type command = map[string]any

// socketWorker is this end of the link to the socket worker.
type socketWorker struct {
	port js.Value
	// The worker's clock read originMs at origin.
	origin   time.Time
	originMs float64
	resumed  notify.Signal
	// lastArrival is a duration since origin.
	lastArrival atomic.Int64

	mutex       sync.Mutex
	connections map[int]*Conn
	lastID      int
}

var getWorker = sync.OnceValue(func() *socketWorker {
	performance := js.Global().Get("performance")
	w := &socketWorker{port: js.Global().Get("socketWorker"), connections: map[int]*Conn{}}
	w.originMs = performance.Get("timeOrigin").Float() + performance.Call("now").Float()
	w.origin = time.Now()
	w.port.Set("onmessage", js.FuncOf(func(_ js.Value, events []js.Value) any {
		w.handleMessage(events[0].Get("data"))
		return nil
	}))
	return w
})

// WatchResumption returns a channel that is closed when the device next wakes or changes its network. Every Conn then closes.
func WatchResumption() <-chan struct{} { return getWorker().resumed.Changed() }

// GetLastArrival returns when the socket worker received the last byte of the latest Read of any Conn. The module has one thread, so
// for a reader that has not blocked since, that Read is its own.
func GetLastArrival() time.Time {
	w := getWorker()
	return w.origin.Add(time.Duration(w.lastArrival.Load()))
}

func (w *socketWorker) postCommand(posted command) { w.port.Call("postMessage", posted) }

func (w *socketWorker) encodeTime(at time.Time) float64 {
	return w.originMs + float64(at.Sub(w.origin))/float64(time.Millisecond)
}

func (w *socketWorker) addConnection(added *Conn) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lastID++
	added.id, w.connections[w.lastID] = w.lastID, added
}

// handleMessage must not block, because it holds the event loop. The last message of each connection is "closed".
func (w *socketWorker) handleMessage(message js.Value) {
	kind := message.Get("kind").String()
	if kind == "resumed" {
		w.resumed.Broadcast()
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	connection := w.connections[message.Get("id").Int()]
	switch kind {
	case "opened":
		close(connection.opened)
	case "data":
		connection.receiveData(message.Get("data"), time.Duration((message.Get("arrivedAt").Float()-w.originMs)*float64(time.Millisecond)))
	case "closed":
		delete(w.connections, connection.id)
		connection.markClosed()
	}
}
