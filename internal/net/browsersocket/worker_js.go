package browsersocket

import (
	"sync"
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

	mutex       sync.Mutex
	connections map[int]*Conn
	lastID      int
	lastArrival time.Time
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

// GetLastArrival returns when the socket worker received the newest data that has reached this module. The runtime takes the next
// message only when every goroutine is blocked, so for a reader that has not blocked since its Read, it is the arrival of that data.
func GetLastArrival() time.Time {
	w := getWorker()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.lastArrival
}

func (w *socketWorker) postCommand(posted command) { w.port.Call("postMessage", posted) }

func (w *socketWorker) encodeTime(at time.Time) float64 {
	return w.originMs + float64(at.Sub(w.origin))/float64(time.Millisecond)
}

func (w *socketWorker) decodeTime(milliseconds float64) time.Time {
	return w.origin.Add(time.Duration((milliseconds - w.originMs) * float64(time.Millisecond)))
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
		w.lastArrival = w.decodeTime(message.Get("arrivedAt").Float())
		connection.receiveData(message.Get("data"))
	case "closed":
		delete(w.connections, connection.id)
		connection.markClosed()
	}
}
