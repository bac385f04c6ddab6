package clock

import (
	"sync"

	"golang.org/x/sys/unix"

	"hushmarket.example/hush/client/internal/networktime"
)

var getBootSession = sync.OnceValues(func() (string, error) { return unix.Sysctl("kern.bootsessionuuid") })

// readBootClock uses CLOCK_MONOTONIC_RAW, which on macOS continues during a sleep.
func readBootClock() networktime.BootReading {
	var uptime unix.Timespec
	session, err := getBootSession()
	if err != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &uptime) != nil {
		return networktime.BootReading{}
	}
	return networktime.NewBootReading([]byte(session), uptime.Nano()/1e6)
}
