package moderation

import (
	"context"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/moderation/state"
)

const timerInterval = 250 * time.Millisecond

// runTimers gives the state machine, which reads no clock, the time whenever a change is due.
func (m *Moderation) runTimers(ctx context.Context) (madeProgress bool, err error) {
	var isDue bool
	if err := m.readState(func(view *state.View) {
		nowUnixMs, intakeUnixMs := m.getNowUnixMs(), m.findNewestCursorUnixMs(view)
		isDue = view.HasDueTimers(nowUnixMs) || view.HasReachedFallback(intakeUnixMs) || view.HasEndedSuspension(nowUnixMs, intakeUnixMs)
	}); err != nil || !isDue {
		return false, err
	}
	// It reports no progress, so that a flood of replays shares one command for each timerInterval.
	return false, m.proposeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_RunTimers_{RunTimers: new(hushpb.ModerationCommand_RunTimers)}})
}
