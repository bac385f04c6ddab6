package testutil

import (
	"runtime/debug"
	"slices"
	"time"
)

// raceSlowdown is about the factor by which the race detector raises a node's CPU time.
const raceSlowdown = 6

// IsRaceEnabled reports whether the binary was built with the race detector.
func IsRaceEnabled() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// ScaleDeadline returns deadline, or under the race detector a multiple of it. The same test then
// asserts the strict value in a normal run, and only looks for data races in an instrumented one.
func ScaleDeadline(deadline time.Duration) time.Duration {
	if IsRaceEnabled() {
		return raceSlowdown * deadline
	}
	return deadline
}
