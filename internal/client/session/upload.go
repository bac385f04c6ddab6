package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/onion"
)

// ErrChunkRefused means that the chunk store is full, or that an address holds another chunk.
var ErrChunkRefused = errors.New("the servers have no room for files now")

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
	// SaveProgress, if set, is called after each change of Progress. It delays the upload, and an error ends it.
	SaveProgress func(UploadProgress) error

	// refusedIndexes are those in Operations of the chunks that the store has refused.
	refusedIndexes []int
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
	// turn holds a value while an upload runs. It guards pacer.
	turn  chan struct{}
	pacer uploadPacer
}

func newUploader(member *member, connector *connector) uploader {
	return uploader{member: member, connector: connector, turn: make(chan struct{}, 1)}
}

// UploadChunks returns nil once a quorum has synced every chunk. It retries after every failure and overload until ctx ends,
// in the same way for a chunk and for a no-op. It fails with an *UploadBudgetError or ErrChunkRefused, or if the member
// is suspended. It works without Run. The result covers the slots that were acknowledged, also after an error.
func (s *Session) UploadChunks(ctx context.Context, upload Upload) (UploadProgress, error) {
	return s.uploader.runUpload(ctx, &upload)
}

func (u *uploader) runUpload(ctx context.Context, upload *Upload) (UploadProgress, error) {
	progress := &upload.Progress
	if count := len(progress.IsAcknowledged); count != 0 && count != len(upload.Operations) {
		return *progress, fmt.Errorf("IsAcknowledged has %d elements, expected 0 or %d", count, len(upload.Operations))
	}
	progress.IsAcknowledged = slices.Concat(progress.IsAcknowledged, make([]bool, len(upload.Operations)-len(progress.IsAcknowledged)))
	select {
	case u.turn <- struct{}{}:
		defer func() { <-u.turn }()
	case <-ctx.Done():
		return *progress, ctx.Err()
	}
	dialer, retries := u.member.newDialer(), backoff{}
	var cause error
	for !upload.isFinished() {
		if err := retries.waitForRetry(ctx); err != nil {
			return *progress, errors.Join(err, cause)
		}
		connection, err := u.connector.dialShard(ctx, dialer, func(string) bool { return false })
		transfer := &uploadTransfer{uploader: u, upload: upload, connection: connection}
		if err == nil {
			err = transfer.sendChunks(ctx)
		}
		if refusal, _ := errors.AsType[refusalError](err); transfer.failure != nil || refusal.GetReason() == hushpb.Refusal_REASON_SUSPENDED {
			return *progress, cmp.Or(transfer.failure, err)
		}
		if cause = err; transfer.hasProgress {
			retries = backoff{}
		}
		if errors.Is(err, errUploadOverloaded) {
			retries.limit, retries.maxLimit = max(retries.limit, minOverloadBackoff), maxOverloadBackoff
		}
	}
	if len(upload.refusedIndexes) > 0 {
		return *progress, ErrChunkRefused
	}
	return *progress, nil
}
