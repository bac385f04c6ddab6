package entry

import (
	"math"
	"sync"
	"time"

	"hushmarket.example/hush/internal/role"
)

// uptime tells which rounds began while this replica was running. A group whose replicas all
// restarted cannot tell whether its disks were rolled back, so a replica opens and seals only those.
type uptime struct {
	env   *role.Environment
	start time.Time

	mutex sync.Mutex
	// startRound is the lowest value that the agreed clock has implied, so a forward jump leaves it unchanged.
	startRound uint64
}

func newUptime(env *role.Environment) *uptime {
	return &uptime{env: env, start: time.Now(), startRound: math.MaxUint64}
}

// coversRound reports whether this replica started before round's open time.
func (u *uptime) coversRound(round uint64) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if round <= u.startRound && u.env.Clock.IsAgreed() {
		elapsed := time.Since(u.start) // Read first, so that a pause here overestimates startRound.
		u.startRound = min(u.startRound, u.env.Network.RoundAt(u.env.Clock.Now().Add(-elapsed)))
	}
	return round > u.startRound
}
