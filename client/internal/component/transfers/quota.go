package transfers

import (
	"fmt"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/onion"
)

// The entry enforces the upload budget. This file mirrors it, so that a file that does not fit is refused before it is queued.
// The mirror omits cover uploads and repetitions, and so is never the stricter one.

// uploadState holds Unix times in milliseconds.
type uploadState struct {
	// CoverDueMs is session.CoverSchedule.DueTime, or 0.
	CoverDueMs int64 `cbor:",omitzero"`
	// FullQuotaMs is when the budget will have refilled.
	FullQuotaMs int64 `cbor:",omitzero"`
}

func (u *Uploads) loadState() (state uploadState) {
	u.DB.LoadValue(schema.TableUploadState.BuildKey(), &state)
	return state
}

func (u *Uploads) updateState(change func(*uploadState)) {
	state := u.loadState()
	change(&state)
	u.DB.PutValue(schema.TableUploadState.BuildKey(), state)
}

// findClass returns the zero value, under which every file fits, if no directory covers the present.
func (u *Uploads) findClass() (class directory.Class) {
	if keys := u.Documents.FindNewestDirectory(u.Clock.GetOpenRound()); keys != nil {
		class = keys.GetClass(onion.ClassUpload)
	}
	return class
}

// CheckQuota refuses the renditions of a new file unless the budget covers them and the unfinished uploads.
func (u *Uploads) CheckQuota(plaintexts schema.Plaintexts) error {
	slotCount := rendition.CountUploadSlots(len(plaintexts[schema.RenditionPreview]), len(plaintexts[schema.RenditionFile]))
	for _, file := range u.listNeededFiles() {
		slotCount += countRemainingSlots(file)
	}
	class, now := u.findClass(), u.Clock.GetNetworkTime()
	debt := max(time.UnixMilli(u.loadState().FullQuotaMs).Sub(now), 0)
	if delay := debt + time.Duration(slotCount-class.BurstSlots)*class.SlotInterval; delay > 0 && class.BurstSlots > 0 {
		return fmt.Errorf("%w: this file will fit in %s", schema.ErrUploadQuota, delay.Truncate(time.Minute)+time.Minute)
	}
	return nil
}

func (u *Uploads) chargeQuota(slotCount int) {
	u.updateState(func(state *uploadState) {
		state.FullQuotaMs = max(state.FullQuotaMs, u.Clock.GetNetworkTime().UnixMilli()) +
			(time.Duration(slotCount) * u.findClass().SlotInterval).Milliseconds()
	})
}

// correctQuota takes the entry's statement that slotCount slots fit from retryTime on.
func (u *Uploads) correctQuota(slotCount int, retryTime time.Time) {
	class := u.findClass()
	u.updateState(func(state *uploadState) {
		state.FullQuotaMs = retryTime.Add(time.Duration(class.BurstSlots-slotCount) * class.SlotInterval).UnixMilli()
	})
}
