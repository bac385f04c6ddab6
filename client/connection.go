package client

import (
	"cmp"
	"context"
	"sync/atomic"

	"hushmarket.example/hush/internal/client/session"
)

// connectionState is the state of the session, as the last transaction saw it. sessionControl changes it.
type connectionState struct {
	*environment

	status session.Status
	// firstOnlineRound is the first round that was filled after the session last came online.
	firstOnlineRound uint64
	// isBackground is set by applyDataUsage.
	isBackground bool
	// isLogOnly is set by Client.SetConversationsPaused.
	isLogOnly bool
	// syncCount is the number of calls of Client.Sync in progress. It needs no lock.
	syncCount atomic.Int32
	// cancelRun is nil unless Client.Run is in progress.
	cancelRun context.CancelFunc
}

// needsLiveReads must depend only on what the entry sees anyway (I10).
func (s *connectionState) needsLiveReads() bool {
	return s.status.State == session.StateOnline && !s.isBackground && s.profile.DataUsage != DataLow
}

// waitUnlessSuspended blocks until condition holds, or returns ErrSuspended while the entry refuses the member.
// It takes the profile lock itself.
func (s *connectionState) waitUnlessSuspended(ctx context.Context, condition func() bool) error {
	var suspensionErr error
	err := s.db.WaitUntil(ctx, func() bool {
		if condition() {
			return true
		}
		if s.status.State == session.StateSuspended {
			suspensionErr = ErrSuspended
		}
		return suspensionErr != nil
	})
	return cmp.Or(err, suspensionErr)
}
