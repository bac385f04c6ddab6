package session

import (
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
)

func TestEmptyRoundsFollowTheAllowance(t *testing.T) {
	for allowance, expected := range map[uint32]uint64{directory.MaxSlotAllowance: 0, 64: 0, 32: 1, 16: 3, 1: 16} {
		throttled := schedule{Schedule: directory.Schedule{ForegroundSlots: 1, DayRounds: 1024}, allowance: allowance}
		if actual := throttled.countEmptyRounds(0, 0); actual != expected {
			t.Errorf("allowance %d gives %d empty rounds, expected %d", allowance, actual, expected)
		}
	}
}
