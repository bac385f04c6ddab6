package transfers

import (
	"fmt"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/onion"
)

// The entry enforces the upload budget. This file mirrors it, so that a file that does not fit is refused before it is queued.
// The mirror omits cover uploads and repeated slots, and so is never the stricter one.

// reserveDivisor gives the part of the burst that the repetitions after a loss leave to new files.
const reserveDivisor = 4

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

// CheckQuota refuses the renditions of a new file unless the budget covers them and the unfinished uploads that precede it.
func (u *Uploads) CheckQuota(plaintexts schema.Plaintexts) error {
	slotCount := rendition.CountUploadSlots(len(plaintexts[schema.RenditionPreview]), len(plaintexts[schema.RenditionFile]))
	for _, file := range u.listNeededFiles() {
		if !u.isRepetition(file) {
			slotCount += countRemainingSlots(file)
		}
	}
	if delay := u.computeQuotaDelay(slotCount); delay > 0 {
		return fmt.Errorf("%w: this file will fit in %s", schema.ErrUploadQuota, delay.Truncate(time.Minute)+time.Minute)
	}
	return nil
}

// computeQuotaDelay returns the time until the budget covers slotCount slots.
func (u *Uploads) computeQuotaDelay(slotCount int) time.Duration {
	class := u.findClass()
	if class.BurstSlots == 0 {
		return 0
	}
	debt := max(time.UnixMilli(u.loadState().FullQuotaMs).Sub(u.Clock.GetNetworkTime()), 0)
	return max(debt+time.Duration(slotCount-class.BurstSlots)*class.SlotInterval, 0)
}

// isRepetition reports whether the message of a needed file has left already.
func (u *Uploads) isRepetition(file *schema.File) bool {
	return !file.IsReportCopy && !slices.ContainsFunc(u.listQueuedFiles(), func(queued *schema.File) bool { return queued.ID == file.ID })
}

// deferRepetition reports whether the due upload of file must wait, so that it leaves the reserve. One that cannot waits for a full budget.
func (u *Uploads) deferRepetition(file *schema.File) bool {
	burstSlots := u.findClass().BurstSlots
	delay := u.computeQuotaDelay(min(countRemainingSlots(file)+burstSlots/reserveDivisor, burstSlots))
	if delay == 0 || !u.isRepetition(file) {
		return false
	}
	file.Upload.Problem, file.Upload.RetryRound = schema.ProblemQuota, u.Clock.GetOpenRound()+u.Network.CountRoundsCeil(delay)+1
	u.files.SaveFile(file)
	u.progress.emitChange(file)
	return true
}

// computeRefusalDelay doubles with each refusal by the chunk store, until the attempts spend half of the budget's refill.
// The entry charges them, because it cannot see a refusal.
func (u *Uploads) computeRefusalDelay() time.Duration {
	slotCount := 0
	for _, file := range u.listNeededFiles() {
		slotCount += min(countRemainingSlots(file), rendition.MaxCoverSlotCount)
	}
	maxDelay := max(2*time.Duration(slotCount)*u.findClass().SlotInterval, refusalRetryDelay)
	return min(refusalRetryDelay<<min(u.refusalCount, 16), maxDelay)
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
