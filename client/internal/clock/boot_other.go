//go:build !linux && !darwin && !windows

package clock

import "hushmarket.example/hush/client/internal/networktime"

// readBootClock returns no reading: a browser offers no clock that outlives its page and ignores a step.
func readBootClock() networktime.BootReading { return networktime.BootReading{} }
