package clock

import (
	"sync"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"

	"hushmarket.example/hush/client/internal/networktime"
	"hushmarket.example/hush/client/internal/schema"
)

// getBootCount returns a number that Windows increments at each boot.
var getBootCount = sync.OnceValues(func() (uint64, error) {
	const path = `SYSTEM\CurrentControlSet\Control\Session Manager\Memory Management\PrefetchParameters`
	key, err := registry.OpenKey(registry.LOCAL_MACHINE, path, registry.QUERY_VALUE)
	if err != nil {
		return 0, err
	}
	defer key.Close()
	count, _, err := key.GetIntegerValue("BootId")
	return count, err
})

// readBootClock uses GetTickCount64, which continues during a sleep.
func readBootClock() networktime.BootReading {
	count, err := getBootCount()
	if err != nil {
		return networktime.BootReading{}
	}
	return networktime.NewBootReading(schema.EncodeUint64(count), windows.DurationSinceBoot().Milliseconds())
}
