package session

import (
	"fmt"
	"testing"
	"time"

	"hushmarket.example/hush/internal/testutil"
)

// A Ping shows the longer path, but not the time that a frame of slots takes on the uplink.
func TestSlotsArriveInTimeOnASlowUplinkWhosePathBecomesLonger(t *testing.T) {
	const addedDelay, frameDuration = time.Second, 340 * time.Millisecond // That is 1,350 bytes at 32 kbit/s.
	config := startFakeEntryWithInterval(t, 500).configureMember(NewShared(), 0)
	config.Handler = newRecordingHandler(fillNothing)
	s, now := testutil.RequireValue(New(config)), readMonotonic()
	s.clock.addSample(time.Now().UnixNano(), now, now)
	s.clock.uplinkDelays = [3]time.Duration{addedDelay, addedDelay, addedDelay}
	s.timing.transitDelay.Value = s.member.network.RoundInterval // A sample is at most that much longer than the old round trip.
	planned := s.drafter.planRound(now)
	var err error
	if lead := s.member.network.CloseTime(planned.round).Sub(s.clock.estimateTime(planned.sendAt)); lead < addedDelay+frameDuration {
		err = fmt.Errorf("the slots leave %v before their close, expected at least %v", lead, addedDelay+frameDuration)
	}
	testutil.ExpectFailure(t, "on an uplink of 32 kbit/s, no text leaves after its connection's path has become a second longer", err)
}
