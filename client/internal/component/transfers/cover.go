package transfers

import (
	"context"
	"time"

	"hushmarket.example/hush/internal/client/session"
)

// RunCoverUploads sends the cover uploads until ctx ends. It takes the profile lock itself.
func (u *Uploads) RunCoverUploads(ctx context.Context) {
	_ = u.session.SendCoverUploads(ctx, u.LoadCoverSchedule()) // Any other error than that of ctx has stopped the client.
}

// LoadCoverSchedule takes the profile lock itself, as the functions of its result do.
func (u *Uploads) LoadCoverSchedule() session.CoverSchedule {
	schedule := session.CoverSchedule{
		SaveDueTime: func(dueTime time.Time) error {
			return u.DB.Run(func() error {
				u.updateState(func(state *uploadState) { state.CoverDueMs = dueTime.UnixMilli() })
				return nil
			})
		},
		TakeReplacement: func() (session.Upload, bool) {
			if attempt := u.prepareAttempt(u.copies.findWaitingCopy); attempt != nil {
				return attempt.Upload, true
			}
			return session.Upload{}, false
		},
	}
	_ = u.DB.Run(func() error { // A stopped client sends nothing.
		if dueMs := u.loadState().CoverDueMs; dueMs != 0 {
			schedule.DueTime = time.UnixMilli(dueMs)
		}
		return nil
	})
	return schedule
}
