package preempt

import (
	"sync"
	"sync/atomic"
	"syscall/js"
	"time"

	"hushmarket.example/hush/internal/base/notify"
)

const timeSlice = 8 * time.Millisecond

var (
	processStart = time.Now()
	// sliceEnd is a duration since processStart.
	sliceEnd atomic.Int64
	resumed  notify.Signal
)

// getPort returns a port whose messages resume the goroutines. Unlike runtime.Gosched, a message passes through the event loop, and
// unlike a timer, it has no minimum delay.
var getPort = sync.OnceValue(func() js.Value {
	channel := js.Global().Get("MessageChannel").New()
	channel.Get("port2").Set("onmessage", js.FuncOf(func(js.Value, []js.Value) any {
		sliceEnd.Store(int64(time.Since(processStart) + timeSlice))
		resumed.Broadcast()
		return nil
	}))
	return channel.Get("port1")
})

// Yield lets the timers, the other goroutines and the browser's events run, if they have waited for a time slice.
func Yield() {
	if time.Since(processStart) > time.Duration(sliceEnd.Load()) {
		isResumed := resumed.Changed()
		getPort().Call("postMessage", nil)
		<-isResumed
	}
}
