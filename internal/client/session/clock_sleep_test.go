package session

import (
	"testing"
	"time"
)

func TestSleepInvalidatesTheEntryClockUntilALaterSample(t *testing.T) {
	const entryOffset, sleep, roundTrip = 1000 * time.Hour, 8 * time.Hour, 100 * time.Millisecond
	var clock entryClock
	addSample := func(sent instant, entryTime, wallSkew time.Duration) {
		clock.addSampleWithSkew(int64(entryOffset+entryTime), sent, sent+roundTrip, wallSkew)
	}
	expectCurrent := func(step string, wallSkew time.Duration, expected bool) {
		t.Helper()
		if clock.isCurrent(wallSkew) != expected {
			t.Fatalf("isCurrent is %t after %s", !expected, step)
		}
	}
	addSample(0, 0, entryOffset)
	expectCurrent("the first sample", entryOffset, true)
	expectCurrent("a sleep", entryOffset+sleep, false)
	addSample(time.Second, time.Second, entryOffset+sleep)
	expectCurrent("an answer from before the sleep", entryOffset+sleep, false)
	addSample(2*time.Second, 2*time.Second+sleep, entryOffset+sleep)
	expectCurrent("an answer from after the sleep", entryOffset+sleep, true)
}
