package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/onion"
)

// ErrChunkRefused means that the chunk store is full, or that an address holds another chunk.
var ErrChunkRefused = errors.New("the servers have no room for files now")

// ErrUploadCancelled follows the closing of Upload.Cancelled.
var ErrUploadCancelled = errors.New("the upload is cancelled")

const (
	// A connection that has spent chunks in vain, or has found the uplink too slow, is followed by a longer backoff than a failed dial.
	minAttemptBackoff = time.Second
	slowUplinkBackoff = 30 * time.Second
	maxAttemptBackoff = 5 * time.Minute
	// uploadHedgeDelay lets a slow uplink finish one handshake before it gets a second.
	uploadHedgeDelay = 700 * time.Millisecond
)

// UploadProblem says why the running upload makes no progress. It is retried regardless.
type UploadProblem int32

// The values of an UploadProblem.
const (
	UploadProblemNone UploadProblem = iota
	// UploadProblemUnavailable means that the entry is unreachable or permits no chunks, or that the upload rounds fail.
	UploadProblemUnavailable
	// UploadProblemSlowLink means that the uplink cannot deliver a chunk for its round, beside the member's other slots.
	UploadProblemSlowLink
)

// UploadBudgetError means that the member's upload budget does not cover the rest of an upload.
type UploadBudgetError struct {
	// RetryTime is when it will, by the entry's clock.
	RetryTime time.Time
}

func (e *UploadBudgetError) Error() string {
	return fmt.Sprintf("the upload budget does not cover this file until %s", e.RetryTime.UTC().Format(time.RFC3339))
}

// Upload describes the transfer of one file's renditions, or a cover upload.
type Upload struct {
	// Operations is a result of rendition.ListUploadSlots or rendition.ListCoverSlots.
	Operations []onion.Operation
	// Progress may be that of an earlier attempt with the same Operations.
	Progress UploadProgress
	// SaveProgress, if set, is called with the newest Progress after each change. It runs beside the upload, so that the
	// entry cannot time it. An error ends the upload.
	SaveProgress func(UploadProgress) error
	// Cancelled, once closed, ends the upload, and no further chunk leaves. If the entry has seen the upload, and a cover upload
	// can have its size class, it continues as one instead, because an early end would show that it is real.
	Cancelled <-chan struct{}

	// refusedIndexes are those in Operations of the chunks that the store has refused.
	refusedIndexes []int
	// unsaved holds the newest Progress that SaveProgress has not got.
	unsaved chan UploadProgress
}

func (u *Upload) isCancelled() bool {
	select {
	case <-u.Cancelled:
		return true
	default:
		return false
	}
}

// getOperation returns a no-op after a cancellation.
func (u *Upload) getOperation(index int) onion.Operation {
	if u.isCancelled() {
		return onion.Operation{}
	}
	return u.Operations[index]
}

// publishProgress does not block. After a cancellation, an acknowledgement may be that of a no-op.
func (u *Upload) publishProgress() {
	if u.isCancelled() {
		return
	}
	progress := u.Progress
	progress.IsAcknowledged = slices.Clone(progress.IsAcknowledged)
	select {
	case <-u.unsaved:
	default:
	}
	u.unsaved <- progress
}

// saveProgress returns once unsaved is closed, or SaveProgress fails.
func (u *Upload) saveProgress() error {
	for progress := range u.unsaved {
		if u.SaveProgress != nil {
			if err := u.SaveProgress(progress); err != nil {
				return err
			}
		}
	}
	return nil
}

// isFinished is false after a refusal if a cover upload has this size class. The store refuses no slot of that, so
// an early end would show the entry that the upload is real.
func (u *Upload) isFinished() bool {
	refusedCount := len(u.refusedIndexes)
	return u.Progress.CountRemaining() == refusedCount || refusedCount > 0 && len(u.Operations) > rendition.MaxCoverSlotCount
}

// UploadProgress records the acknowledged slots.
type UploadProgress struct {
	// IsAcknowledged parallels Upload.Operations, or is empty.
	IsAcknowledged []bool
	// The chunks were synced from FirstRound to LastRound. They expire directory.ChunkLifetime after FirstRound.
	FirstRound, LastRound uint64
}

// CountRemaining returns the number of slots without an acknowledgement.
func (p UploadProgress) CountRemaining() (count int) {
	for _, isAcknowledged := range p.IsAcknowledged {
		if !isAcknowledged {
			count++
		}
	}
	return count
}

// MayBeLost reports whether loss covers the upload. The sender must then repeat it, with an empty Progress.
func (p UploadProgress) MayBeLost(loss *hushpb.AcceptedLoss) bool {
	return p.FirstRound != 0 && loss.FirstRound <= p.LastRound && p.FirstRound <= loss.LastRound
}

// uploader runs one upload at a time, each on its own connection, so that no chunk waits in front of a write slot.
type uploader struct {
	member    *member
	connector *connector
	// turn holds a value while an upload runs. It guards pacer, and lastRound, which is that of the newest submission.
	turn      chan struct{}
	pacer     uploadPacer
	lastRound uint64

	problem        atomic.Int32
	problemChanged notify.Signal
}

func newUploader(member *member, connector *connector) uploader {
	return uploader{member: member, connector: connector, turn: make(chan struct{}, 1)}
}

func (u *uploader) setProblem(problem UploadProblem) {
	if u.problem.Swap(int32(problem)) != int32(problem) {
		u.problemChanged.Broadcast()
	}
}

// WatchUploadProblem returns the problem of the running upload, for which every other one waits, and a channel that its next change closes.
func (s *Session) WatchUploadProblem() (_ UploadProblem, changed <-chan struct{}) {
	changed = s.uploader.problemChanged.Changed()
	return UploadProblem(s.uploader.problem.Load()), changed
}

// UploadChunks returns nil once a quorum has synced every chunk. It retries after every failure and overload until ctx ends,
// in the same way for a chunk and for a no-op. It fails with an *UploadBudgetError, ErrChunkRefused or ErrUploadCancelled, or if
// the member is suspended. It works without Run. The result covers the slots that were acknowledged, also after an error other
// than a cancellation.
func (s *Session) UploadChunks(ctx context.Context, upload Upload) (UploadProgress, error) {
	progress := &upload.Progress
	if count := len(progress.IsAcknowledged); count != 0 && count != len(upload.Operations) {
		return *progress, fmt.Errorf("IsAcknowledged has %d elements, expected 0 or %d", count, len(upload.Operations))
	}
	progress.IsAcknowledged = slices.Concat(progress.IsAcknowledged, make([]bool, len(upload.Operations)-len(progress.IsAcknowledged)))
	upload.unsaved = make(chan UploadProgress, 1)
	ctx, cancel := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	var saveError error
	var hasConnected atomic.Bool
	helpers.Go(func() {
		defer cancel()
		saveError = upload.saveProgress()
	})
	helpers.Go(func() {
		select {
		case <-upload.Cancelled:
			if len(upload.Operations) > rendition.MaxCoverSlotCount || !hasConnected.Load() {
				cancel()
			}
		case <-ctx.Done():
		}
	})
	err := s.uploader.runUpload(ctx, &upload, &hasConnected)
	close(upload.unsaved)
	if helpers.Wait(); upload.isCancelled() {
		return UploadProgress{}, ErrUploadCancelled
	}
	return *progress, cmp.Or(saveError, err)
}

func (u *uploader) runUpload(ctx context.Context, upload *Upload, hasConnected *atomic.Bool) error {
	select {
	case u.turn <- struct{}{}:
		defer func() { <-u.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	defer u.setProblem(UploadProblemNone)
	dialer, retries, progressAt := u.member.newDialer(), backoff{}, readMonotonic()
	var cause error
	wastedCount := 0 // It counts the connections since progressAt that have sent chunks.
	slowCount := 0   // It counts the consecutive ones that found the uplink too slow. A stall of the entry looks the same, once.
	for !upload.isFinished() {
		if err := u.waitForRetry(ctx, &retries, slowCount > 1); err != nil {
			return errors.Join(err, cause)
		}
		connection, err := u.dialReplica(ctx, dialer)
		transfer := &uploadTransfer{uploader: u, upload: upload, connection: connection}
		if wastedCount > 1 {
			transfer.failedCount = maxFailedAttempts - 1
		}
		if err == nil {
			hasConnected.Store(true)
			err = transfer.sendChunks(ctx)
		}
		if refusal, _ := errors.AsType[refusalError](err); transfer.failure != nil || refusal.GetReason() == hushpb.Refusal_REASON_SUSPENDED {
			return cmp.Or(transfer.failure, err)
		}
		if cause = err; transfer.hasProgress {
			retries, progressAt, wastedCount = backoff{}, readMonotonic(), 0
		}
		if slowCount++; !errors.Is(err, errSlowUplink) || !u.pacer.isTooSlow() {
			slowCount = 0
		}
		switch {
		case errors.Is(err, errSlowUplink), u.pacer.isTooSlow():
			u.setProblem(UploadProblemSlowLink)
		case ctx.Err() == nil && readMonotonic()-progressAt > permitProblemDelay:
			u.setProblem(UploadProblemUnavailable)
		}
		if transfer.hasSubmitted && !transfer.hasProgress {
			wastedCount++
		}
		if wastedCount >= maxFailedAttempts && transfer.hasSubmitted || errors.Is(err, errSlowUplink) || errors.Is(err, errAttemptsFailed) {
			retries.limit, retries.maxLimit = max(retries.limit, minAttemptBackoff), maxAttemptBackoff
		} else {
			retries.limit, retries.maxLimit = min(retries.limit, maxBackoff), 0
		}
	}
	if len(upload.refusedIndexes) > 0 {
		return ErrChunkRefused
	}
	return nil
}

// waitForRetry waits longer on an uplink that also delays the session's slots, to which a handshake is a burden.
// That wait ends once they are no longer delayed.
func (u *uploader) waitForRetry(ctx context.Context, retries *backoff, isSlow bool) error {
	if !isSlow || !u.isSessionDelayed() {
		return retries.waitForRetry(ctx)
	}
	retries.limit = min(max(2*retries.limit, slowUplinkBackoff), maxAttemptBackoff)
	for end := readMonotonic() + retries.limit; readMonotonic() < end; {
		if err := notify.Sleep(ctx, time.Second); err != nil {
			return err
		}
		if !u.isSessionDelayed() {
			u.pacer, retries.limit = uploadPacer{}, 0
			break
		}
	}
	return nil
}

func (u *uploader) isSessionDelayed() bool {
	u.connector.mutex.Lock()
	defer u.connector.mutex.Unlock()
	uplink := u.connector.uplink
	return uplink.connection != nil && uplink.timing.transitDelay.Value > u.connector.clock.estimateRoundTrip()+releaseDelay+fragmentPeriod/2
}

// dialReplica prefers the replica of the session's connection, which has shown that it works, and how long a round trip takes.
func (u *uploader) dialReplica(ctx context.Context, dialer *dialer) (*connection, error) {
	_, addresses := u.connector.selectShard(dialer)
	u.connector.mutex.Lock()
	if dialer.extraHedgeDelay = 0; u.connector.uplink.connection != nil {
		dialer.homeAddress = u.connector.uplink.connection.address
		dialer.extraHedgeDelay = uploadHedgeDelay + time.Duration(countDialRoundTrips()+2)*u.connector.clock.estimateRoundTrip()
	}
	u.connector.mutex.Unlock()
	return dialer.dialAny(ctx, addresses)
}
