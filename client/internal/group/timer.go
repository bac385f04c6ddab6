package group

import (
	"cmp"
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// The bounds of a timer that is not 0. They are those of a direct chat.
const (
	MinTimer = 30 * time.Second
	MaxTimer = 365 * 24 * time.Hour
)

func isTimerValid(seconds uint32) bool {
	timer := time.Duration(seconds) * time.Second
	return timer == 0 || MinTimer <= timer && timer <= MaxTimer
}

// MaxEarlierTimerCount bounds the timers that a snapshot lists for earlier versions.
const MaxEarlierTimerCount = 8

// ParseEarlierTimers returns the valid timers that an encoded snapshot lists for earlier versions.
func ParseEarlierTimers(encoded []byte) []uint32 {
	snapshot, _ := hushpb.Unmarshal[hushpb.GroupSnapshot](encoded)
	timers := slices.DeleteFunc(snapshot.GetEarlierTimerSeconds(), func(seconds uint32) bool { return !isTimerValid(seconds) })
	return timers[:min(len(timers), MaxEarlierTimerCount)]
}

// FindPostTimer returns the timer of a post on the channel of written, in a round whose version was current.
// A post that races with a change disappears if either version has a timer.
func FindPostTimer(written, current *State) uint32 {
	return cmp.Or(current.TimerSeconds, written.TimerSeconds)
}

// findTimerReproposal returns the timer that discarded has set, or nil if a version of later, the chain since then, has had it
// or has set another.
func findTimerReproposal(discarded *Version, later []*Version) *uint32 {
	if slices.ContainsFunc(later, func(version *Version) bool {
		return version.TimerSeconds == discarded.TimerSeconds || version != later[0] && version.Change.TimerSeconds != nil
	}) {
		return nil
	}
	return new(discarded.TimerSeconds)
}
