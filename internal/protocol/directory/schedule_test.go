package directory

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

func TestScheduleAndKeyPeriodsFollowTheRoundInterval(t *testing.T) {
	for intervalMs, expected := range map[uint32]Schedule{
		50:     {1, 1, 1_728_000, 240, 800},
		500:    {1, 8, 172_800, 24, 80},
		1000:   {1, 16, 86_400, 12, 40},
		60_000: {1, 16, 1440, 1, 1},
	} {
		parameters := NewDefaultParameters()
		parameters.RoundIntervalMs, parameters.RoundTimeoutMs = intervalMs, 60_000
		network := testutil.RequireValue(NewNetwork(time.Unix(0, 0), slices.Repeat([]ed25519.PublicKey{make([]byte, 32)}, len(Operators)), parameters))
		if network.Schedule != expected {
			t.Errorf("at %d ms, the schedule is %+v, expected %+v", intervalMs, network.Schedule, expected)
		}
		periods := [2]int64{network.OpenTime(network.Parameters.OnionKeyRounds).Unix(), network.OpenTime(network.Parameters.EpochRounds).Unix()}
		if periods != [2]int64{3600, 86_400} {
			t.Errorf("at %d ms, an onion key and an epoch last %v seconds, expected an hour and a day", intervalMs, periods)
		}
	}
}
