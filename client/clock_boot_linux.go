package client

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"hushmarket.example/hush/client/internal/networktime"
)

// getBootID returns 0 if the system does not reveal it.
var getBootID = sync.OnceValue(func() uint64 {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	digest := sha256.Sum256(id)
	return binary.BigEndian.Uint64(digest[:])
})

func readBootClock() networktime.BootReading {
	var uptime unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) != nil {
		return networktime.BootReading{}
	}
	return networktime.BootReading{ID: getBootID(), UptimeMs: uptime.Nano() / 1e6}
}
