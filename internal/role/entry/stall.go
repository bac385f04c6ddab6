package entry

import (
	"context"
	"maps"
	"slices"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// stallTimeout is how long no round may commit before members are told, unless the undecided rounds take longer.
const stallTimeout = 5 * time.Second

// announceStalls tells every member when rounds stop committing, and when they resume. A member with few or no
// submissions could not tell. The frames are the same for all members (I10).
func (m *memberRegistry) announceStalls(ctx context.Context) {
	network := m.env.Network
	timeout := max(stallTimeout, directory.MaxUndecidedRounds*network.RoundInterval) + network.RoundInterval
	var committedRound uint64
	commitTime, notified := time.Now(), map[*connection]bool{}
	for notify.Sleep(ctx, reportInterval) == nil {
		if committed := m.decisions.findNewestCommitted(); committed.GetRound() > committedRound {
			frame := &hushpb.ServerFrame{Decisions: []*hushpb.Signed{committed.signed}}
			sendToEach(slices.Collect(maps.Keys(notified)), func(conn *connection) { conn.sendFrames(frame) })
			committedRound, commitTime, notified = committed.Round, time.Now(), nil
		} else if time.Since(commitTime) >= timeout {
			frame, connected := &hushpb.ServerFrame{StalledRound: committedRound + 1}, map[*connection]bool{}
			for _, conn := range m.members.listConnections() {
				if connected[conn] = true; !notified[conn] {
					conn.sendFrames(frame)
				}
			}
			notified = connected
		}
	}
}

func (f *decisionFeed) findNewestCommitted() decision {
	for _, recent := range slices.Backward(f.listRecent()) {
		if recent.Committed {
			return recent
		}
	}
	return decision{}
}
