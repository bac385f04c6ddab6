package environment

import (
	"cmp"
	"context"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/client/session"
)

// Connection is the state of the session, as the last transaction saw it. slots.SessionControl changes it.
type Connection struct {
	*Environment

	Status session.Status
	// FirstOnlineRound is the first round that was filled after the session last came online.
	FirstOnlineRound uint64
	// IsBackground is set by ApplyDataUsage.
	IsBackground bool
	// IsLogOnly is set by Client.SetConversationsPaused.
	IsLogOnly bool
	// CancelRun is nil unless Client.Run is in progress.
	CancelRun context.CancelFunc
}

// NeedsLiveReads must depend only on what the entry sees anyway (I10).
func (s *Connection) NeedsLiveReads() bool {
	return s.Status.State == session.StateOnline && !s.IsBackground && s.Profile.DataUsage != schema.DataLow
}

// WaitUnlessSuspended blocks until condition holds, or returns ErrSuspended while the entry refuses the member.
// It takes the profile lock itself.
func (s *Connection) WaitUnlessSuspended(ctx context.Context, condition func() bool) error {
	var suspensionErr error
	err := s.DB.WaitUntil(ctx, func() bool {
		if condition() {
			return true
		}
		if s.Status.State == session.StateSuspended {
			suspensionErr = schema.ErrSuspended
		}
		return suspensionErr != nil
	})
	return cmp.Or(err, suspensionErr)
}
