package session

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/onion"
)

const (
	// meanCoverDelay is the mean time in the foreground from a due time to its cover upload. Without it,
	// the cover of a member who is mostly offline would always leave on connecting, unlike a file.
	meanCoverDelay = time.Minute
	// maxCoverGap is the longest time between two due times, as a multiple of the mean.
	maxCoverGap = 16
	// maxCoverLag is how long a due cover upload waits for the foreground, in which most files leave. Data saver has no foreground.
	maxCoverLag = 24 * time.Hour
)

// CoverSchedule holds the state of a member's cover uploads, which must outlast its sessions.
type CoverSchedule struct {
	// DueTime is the last argument of SaveDueTime, or zero.
	DueTime     time.Time
	SaveDueTime func(time.Time) error
	// TakeReplacement, if set, may return an upload to send instead of the cover, such as a reporter's copy of a file.
	// It learns the outcome through its SaveProgress.
	TakeReplacement func() (_ Upload, found bool)

	// meanDelay replaces meanCoverDelay in tests.
	meanDelay time.Duration
}

// SendCoverUploads sends uploads that store nothing until ctx ends or SaveDueTime fails. Their times depend only on
// randomness, and on when the session is online, and in which schedule (I10). Each outlasts an outage or a slow
// link as a file does, and a refused one is not repeated.
func (s *Session) SendCoverUploads(ctx context.Context, schedule CoverSchedule) error {
	for notify.Sleep(ctx, drawExponential(cmp.Or(schedule.meanDelay, meanCoverDelay))) == nil {
		now, interval, isBackground, isActive := s.findCoverInterval()
		if !isActive {
			continue
		}
		dueTime, isDue := advanceDueTime(schedule.DueTime, now, interval, rand.ExpFloat64())
		if isDue && isBackground && now.Sub(schedule.DueTime) < maxCoverLag {
			continue
		}
		if !dueTime.Equal(schedule.DueTime) {
			if err := schedule.SaveDueTime(dueTime); err != nil {
				return err
			}
		}
		if schedule.DueTime = dueTime; isDue {
			s.sendCoverUpload(ctx, schedule)
		}
	}
	return ctx.Err()
}

// advanceDueTime follows a Poisson process, in which the wait for the foreground does not lower the rate.
// A long absence earns at most a day of uploads. exponential is a random value with mean 1.
func advanceDueTime(dueTime, now time.Time, interval time.Duration, exponential float64) (next time.Time, isDue bool) {
	gap := time.Duration(min(exponential, maxCoverGap) * float64(interval))
	switch earliest := now.Add(-maxCoverLag); {
	case dueTime.IsZero(), dueTime.After(now.Add(maxCoverGap * interval)): // A wrong clock has set it.
		return now.Add(gap), false
	case dueTime.After(now):
		return dueTime, false
	case dueTime.Before(earliest):
		return earliest.Add(gap), true
	}
	return dueTime.Add(gap), true
}

func (s *Session) sendCoverUpload(ctx context.Context, schedule CoverSchedule) {
	upload := Upload{Operations: rendition.ListCoverSlots(rand.Uint64())}
	if schedule.TakeReplacement != nil {
		if replacement, found := schedule.TakeReplacement(); found {
			upload = replacement
		}
	}
	_, _ = s.UploadChunks(ctx, upload) // Nothing depends on a cover upload.
}

// findCoverInterval returns false for isActive unless the session is online.
func (s *Session) findCoverInterval() (now time.Time, interval time.Duration, isBackground, isActive bool) {
	now, isActive = s.Now()
	keys := s.member.store.FindNewestDirectory(s.member.network.RoundAt(now))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !isActive || keys == nil || !s.status.isOnline() {
		return now, 0, false, false
	}
	return now, keys.GetClass(onion.ClassUpload).CoverInterval, s.schedule.isBackground, true
}

func drawExponential(mean time.Duration) time.Duration {
	return time.Duration(rand.ExpFloat64() * float64(mean))
}
