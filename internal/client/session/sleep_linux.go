package session

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// sleepUntil returns at dueAt, with the precision of the kernel's timers. On Linux, an idle Go runtime waits for whole
// milliseconds, so the lateness of a Go timer shows when the process last finished any work, modulo 1 ms.
func sleepUntil(dueAt instant) {
	// This covers a failure to create the timer.
	defer func() { time.Sleep(dueAt - readMonotonic()) }()
	if dueAt <= readMonotonic() {
		return
	}
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return
	}
	timer := os.NewFile(uintptr(descriptor), "timerfd")
	defer timer.Close()
	// A busy runtime checks its own timers more often than its descriptors, so the read has a deadline too.
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(max(dueAt-readMonotonic(), 1).Nanoseconds())}
	if unix.TimerfdSettime(descriptor, 0, &expiry, nil) == nil && timer.SetReadDeadline(monotonicOrigin.Add(dueAt)) == nil {
		_, _ = timer.Read(make([]byte, 8))
	}
}
