package transfers

import (
	"crypto/sha256"
	"math"
	"time"

	"hushmarket.example/hush/client/internal/component/files"
	"hushmarket.example/hush/client/internal/schedule"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/onion"
)

// A brief gap in the committed rounds is almost always an abort, which the entry can cause in order to see whether an upload is
// repeated, as a cover upload never is. So the sender reads its chunks in idle slots, and repeats the upload only if one is absent.

// checkDelay follows an upload's last round. An acknowledged chunk can become visible some rounds after its own.
const checkDelay = 10 * time.Second

// CheckUploads takes a brief gap.
func (u *Uploads) CheckUploads(rounds schema.RoundRange) {
	if u.lastUploadRound == 0 {
		u.lastUploadRound = 1
		for _, file := range u.files.ListLostUploads(schema.RoundRange{LastRound: math.MaxUint64}) {
			u.lastUploadRound = max(u.lastUploadRound, file.Upload.Progress.LastRound)
		}
	}
	if rounds.FirstRound > u.lastUploadRound {
		return
	}
	for _, file := range u.files.ListLostUploads(rounds) {
		file.Upload.NeedsCheck, file.Upload.CheckedCount = true, 0
		u.files.SaveFile(file)
	}
}

// AppendCheckFlow adds the flow that reads one page of each such chunk to the deferred flows.
func (u *Uploads) AppendCheckFlow(deferred []schedule.Flow) []schedule.Flow {
	if len(u.files.Active) == 0 {
		return deferred
	}
	return append(deferred, schedule.Flow{
		Operations: schedule.OperationsRead, IsBulk: true, IsIdle: true, ServedRound: &u.checkServedRound,
		StartTask: func(plan *schedule.Plan) *schedule.Task {
			if u.isChecking || !plan.AcceptsPages() {
				return nil
			}
			for _, file := range schema.ScanByID(u.files.Active) {
				if file.Upload != nil && file.Upload.NeedsCheck && file.Upload.IsComplete() &&
					u.Clock.GetCurrentRound() > file.Upload.Progress.LastRound+u.Network.CountRounds(checkDelay) {
					return u.startCheck(file)
				}
			}
			return nil
		},
	})
}

// startCheck returns nil, and ends the check, if file has no further chunk.
func (u *Uploads) startCheck(file *schema.File) *schedule.Task {
	read, hasChunk := u.buildChunkRead(file)
	if !hasChunk || u.files.HasExpiredChunks(file.Upload) {
		file.Upload.NeedsCheck, file.Upload.CheckedCount = false, 0
		u.files.SaveFile(file)
		return nil
	}
	attempt, checkedCount := &Attempt{fileID: file.ID, generation: file.Upload.Generation}, file.Upload.CheckedCount
	task := &schedule.Task{HandleResult: func(result *onion.Result) {
		u.isChecking = false
		switch file := u.findAttemptFile(attempt); {
		case file == nil:
		case result.Kind == onion.ResultAbsent && result.AsOf > file.Upload.Progress.LastRound:
			u.repeatUpload(file)
		case result.Kind == onion.ResultChunkPage && file.Upload.CheckedCount == checkedCount:
			file.Upload.CheckedCount++
			u.files.SaveFile(file)
		}
	}}
	u.isChecking, task.Slot.Operation = true, read
	return task
}

// buildChunkRead returns the read of the first unchecked chunk of file.
func (u *Uploads) buildChunkRead(file *schema.File) (_ onion.Operation, hasChunk bool) {
	chunkIndex := file.Upload.CheckedCount
	for index, state := range file.Renditions {
		if chunkCount := (state.Size + onion.ChunkSize - 1) / onion.ChunkSize; chunkIndex >= chunkCount {
			chunkIndex -= chunkCount
		} else if locator, hasLocator := u.findUploadLocator(file, index); hasLocator {
			return locator.BuildRead(chunkIndex * onion.ChunkBlockCount), true
		}
	}
	return onion.Operation{}, false
}

// findUploadLocator returns the locator under which this member has uploaded the rendition of file with index.
func (u *Uploads) findUploadLocator(file *schema.File, index int) (_ rendition.Locator, hasLocator bool) {
	if file.IsReportCopy { // Its message names the original chunks, and may be deleted.
		return file.Upload.Seed.DeriveLocator(sha256.Sum256(u.files.LoadRendition(file.ID, index))), true
	}
	if message := u.messages.FindMessage(file.MessageID); message != nil {
		return files.FindLocator(message, index)
	}
	return rendition.Locator{}, false
}
