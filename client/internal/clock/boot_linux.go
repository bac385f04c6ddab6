package clock

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"hushmarket.example/hush/client/internal/networktime"
)

var getBootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

func readBootClock() networktime.BootReading {
	var uptime unix.Timespec
	id, err := getBootID()
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) != nil {
		return networktime.BootReading{}
	}
	return networktime.NewBootReading(id, uptime.Nano()/1e6)
}
