package transfers

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"hushmarket.example/hush/client/internal/component/files"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/rendition"
)

// The first delay after an attempt that the chunk store has refused, and that after any other failure.
const (
	refusalRetryDelay = 5 * time.Minute
	failureRetryDelay = 10 * time.Second
)

var transferProblems = map[session.UploadProblem]schema.TransferProblem{
	session.UploadProblemUnavailable: schema.ProblemUnavailable,
	session.UploadProblemSlowLink:    schema.ProblemSlowLink,
}

// Uploads sends the chunks of one file at a time, and the cover uploads.
type Uploads struct {
	*environment.Environment
	session  *session.Session
	files    *files.Table
	messages *messages.Table
	outbox   *outbox.Outbox
	progress *progressEmitter
	copies   *Copies

	due notify.Signal
	// running is nil, or the result of TakeAttempt that has not finished.
	running        *Attempt
	nextEventRound uint64
	// problem is that of the session's running upload, for which every file waits.
	problem schema.TransferProblem
	// refusalCount counts the attempts that the chunk store has refused since the last complete one.
	refusalCount int
	// lastUploadRound is 0, or at least that of the newest acknowledged chunk. It spares most gaps a scan of the files.
	lastUploadRound uint64
	// isChecking means that a read of AppendCheckFlow is in flight.
	isChecking       bool
	checkServedRound uint64
}

// Attempt is one call of session.Session.UploadChunks.
type Attempt struct {
	// Upload has a SaveProgress that takes the profile lock.
	Upload     session.Upload
	fileID     schema.ID
	generation uint32
	// The attempt began in startRound, with startCount unacknowledged slots.
	startRound uint64
	startCount int
}

// RunUploads sends each due upload until ctx ends. It takes the profile lock itself.
func (u *Uploads) RunUploads(ctx context.Context) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() { u.watchProblem(ctx) })
	for ctx.Err() == nil {
		due := u.due.Changed()
		if attempt := u.TakeAttempt(); attempt != nil {
			u.FinishAttempt(attempt, u.runAttempt(ctx, attempt))
			continue
		}
		select {
		case <-due:
		case <-ctx.Done():
		}
	}
}

// runAttempt cancels the upload of attempt as soon as a transaction makes it obsolete.
func (u *Uploads) runAttempt(ctx context.Context, attempt *Attempt) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	upload, cancelled := attempt.Upload, make(chan struct{})
	watcher.Go(func() {
		if u.DB.WaitUntil(ctx, func() bool { return u.isObsolete(attempt) }) == nil {
			close(cancelled)
		}
	})
	upload.Cancelled = cancelled
	_, err := u.session.UploadChunks(ctx, upload)
	return err
}

// watchProblem copies the session's problem until ctx ends.
func (u *Uploads) watchProblem(ctx context.Context) {
	for copied := session.UploadProblemNone; ctx.Err() == nil; {
		problem, changed := u.session.WatchUploadProblem()
		if problem != copied {
			copied = problem
			_ = u.DB.Run(func() error { // A stopped client shows nothing.
				u.problem = transferProblems[problem]
				for _, file := range u.listNeededFiles() {
					u.progress.emitChange(file)
				}
				return nil
			})
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// FindProblem returns why the unfinished upload of file waits, and the time of its next attempt if that is fixed.
func (u *Uploads) FindProblem(file *schema.File) (_ schema.TransferProblem, retryTime time.Time) {
	if upload := file.Upload; upload.Problem != "" && (u.problem == "" || upload.RetryRound > u.Clock.GetOpenRound()) {
		return upload.Problem, u.Network.OpenTime(upload.RetryRound)
	}
	return u.problem, time.Time{}
}

// StartDueUpload follows each fill of a round, and each request for an upload.
func (u *Uploads) StartDueUpload() {
	if u.running == nil && u.findDueFile() != nil {
		u.due.Broadcast()
	}
}

// listQueuedFiles returns the unfinished uploads of the outbox, in its order.
func (u *Uploads) listQueuedFiles() (queued []*schema.File) {
	for _, entry := range u.outbox.Entries {
		if message := u.outbox.FindEntryMessage(entry); entry.AbandonedState == "" && u.files.AwaitsUpload(message) {
			queued = append(queued, u.files.FindFile(message.FileID))
		}
	}
	return queued
}

// listNeededFiles returns the unfinished uploads that wait for no cover upload: those of the outbox, and then the others.
func (u *Uploads) listNeededFiles() []*schema.File {
	needed := u.listQueuedFiles()
	for _, file := range u.files.Active {
		if file.Upload != nil && file.Upload.IsImmediate && !slices.Contains(needed, file) {
			needed = append(needed, file)
		}
	}
	return needed
}

func (u *Uploads) findDueFile() *schema.File {
	if u.Connection.IsLogOnly || u.Profile.IsSuspended {
		return nil
	}
	for _, file := range u.listNeededFiles() {
		if file.Upload.RetryRound <= u.Clock.GetOpenRound() {
			return file
		}
	}
	return nil
}

// TakeAttempt returns nil if no upload is due. FinishAttempt must follow any other result. Both take the profile lock themselves.
func (u *Uploads) TakeAttempt() *Attempt {
	attempt := u.prepareAttempt(func() *schema.File {
		file := u.findDueFile()
		for file != nil && u.deferRepetition(file) {
			file = u.findDueFile()
		}
		return file
	})
	u.DB.View(func() { u.running = attempt })
	return attempt
}

// prepareAttempt encrypts outside the profile lock.
func (u *Uploads) prepareAttempt(findFile func() *schema.File) *Attempt {
	var seed rendition.Seed
	var plaintexts schema.Plaintexts
	attempt, _ := database.Evaluate(&u.DB, func() (*Attempt, error) { // A stopped client uploads nothing.
		file := findFile()
		if file == nil {
			return nil, nil
		}
		if u.files.HasExpiredChunks(file.Upload) {
			file.Upload.Restart()
			u.files.SaveFile(file)
		}
		seed, plaintexts = file.Upload.Seed, u.files.LoadPlaintexts(file.ID)
		return &Attempt{
			Upload: session.Upload{Progress: file.Upload.Progress}, fileID: file.ID, generation: file.Upload.Generation,
			startRound: u.Clock.GetOpenRound(), startCount: countRemainingSlots(file),
		}, nil
	})
	if attempt == nil {
		return nil
	}
	var renditions []*rendition.Sealed
	for _, plaintext := range plaintexts {
		if sealed, err := rendition.Seal(seed, plaintext); err == nil { // Otherwise it is not held.
			renditions = append(renditions, sealed)
		}
	}
	attempt.Upload.Operations, _ = rendition.ListUploadSlots(renditions...) // The largest size class holds every valid attachment.
	attempt.Upload.SaveProgress = func(progress session.UploadProgress) error {
		return u.DB.Run(func() error { return u.saveProgress(attempt, progress) })
	}
	return attempt
}

// findAttemptFile returns nil if the file of attempt is erased, or its upload has restarted.
func (u *Uploads) findAttemptFile(attempt *Attempt) *schema.File {
	if file := u.files.FindFile(attempt.fileID); file != nil && file.Upload.Generation == attempt.generation {
		return file
	}
	return nil
}

// saveProgress ends an obsolete upload only if no cover upload has its size. A cover upload never ends early.
func (u *Uploads) saveProgress(attempt *Attempt, progress session.UploadProgress) error {
	file := u.findAttemptFile(attempt)
	if file != nil && progress.CountRemaining() < countRemainingSlots(file) {
		u.chargeQuota(countRemainingSlots(file) - progress.CountRemaining())
		progress.IsAcknowledged = slices.Clone(progress.IsAcknowledged)
		upload := file.Upload
		upload.Progress, upload.Problem, upload.RetryRound = progress, "", 0
		if u.lastUploadRound != 0 {
			u.lastUploadRound = max(u.lastUploadRound, progress.LastRound)
		}
		if upload.IsComplete() {
			upload.IsImmediate, u.nextEventRound = false, 0
		}
		u.files.SaveFile(file)
		u.progress.emitProgress(file, &u.nextEventRound)
	}
	if u.isObsolete(attempt) && len(attempt.Upload.Operations) > rendition.MaxCoverSlotCount {
		return session.ErrUploadCancelled
	}
	return nil
}

// isObsolete reports whether the file of attempt is cancelled or erased, or its upload has restarted.
func (u *Uploads) isObsolete(attempt *Attempt) bool {
	file := u.findAttemptFile(attempt)
	return file == nil || !file.IsReportCopy && !file.Upload.IsComplete() &&
		!slices.ContainsFunc(u.listNeededFiles(), func(needed *schema.File) bool { return needed.ID == file.ID })
}

// FinishAttempt takes the error of the attempt's upload.
func (u *Uploads) FinishAttempt(attempt *Attempt, err error) {
	_ = u.DB.Run(func() error { // A stopped client repeats the attempt after its restart.
		if u.running = nil; err == nil {
			u.refusalCount = 0
		}
		file := u.findAttemptFile(attempt)
		if file == nil || err == nil || errors.Is(err, context.Canceled) || errors.Is(err, session.ErrUploadCancelled) {
			return nil
		}
		upload, round := file.Upload, u.Clock.GetOpenRound()
		upload.Problem, upload.RetryRound = "", round+u.Network.CountRoundsCeil(failureRetryDelay)
		if refusal, isOverBudget := errors.AsType[*session.UploadBudgetError](err); isOverBudget {
			upload.Problem, upload.RetryRound = schema.ProblemQuota, max(upload.RetryRound, u.Network.RoundAt(refusal.RetryTime)+1)
			u.correctQuota(countRemainingSlots(file), refusal.RetryTime)
		} else if errors.Is(err, session.ErrChunkRefused) {
			upload.Problem, upload.RetryRound = schema.ProblemStorageFull, round+u.Network.CountRoundsCeil(u.computeRefusalDelay())
			u.refusalCount++
		}
		u.files.SaveFile(file)
		u.progress.emitChange(file)
		return nil
	})
}

// RepeatLostUploads follows a loss of the chunks that were stored in rounds. It keeps each seed, which a message may have named.
func (u *Uploads) RepeatLostUploads(rounds schema.RoundRange) {
	for _, file := range u.files.ListLostUploads(rounds) {
		u.repeatUpload(file)
	}
}

func (u *Uploads) repeatUpload(file *schema.File) {
	restartUpload(file)
	if message := u.messages.FindMessage(file.MessageID); message != nil && !file.IsReportCopy {
		file.Upload.IsImmediate = message.State != schema.MessageFailed && message.State != schema.MessageCancelled && !message.IsDeleted()
	}
	u.files.SaveFile(file)
	u.progress.emitChange(file)
}

// HasImmediateUpload reports whether an upload outside the outbox is unfinished and due.
func (u *Uploads) HasImmediateUpload() bool {
	for _, file := range u.files.Active {
		if file.Upload != nil && file.Upload.IsImmediate && file.Upload.RetryRound <= u.Clock.GetOpenRound() {
			return true
		}
	}
	return false
}

// countSlots returns the size class of the held renditions of file.
func countSlots(file *schema.File) int {
	var sizes []int
	for _, state := range file.Renditions {
		if state.State == schema.RenditionHeld {
			sizes = append(sizes, state.Size)
		}
	}
	return rendition.CountUploadSlots(sizes...)
}

func countRemainingSlots(file *schema.File) int {
	if progress := file.Upload.Progress; len(progress.IsAcknowledged) > 0 {
		return progress.CountRemaining()
	}
	return countSlots(file)
}

// MeasureProgress returns the acknowledged part of the upload of file, from 0 to 1, and the time left, or 0 if that is unknown.
func (u *Uploads) MeasureProgress(file *schema.File) (fraction float64, timeLeft time.Duration) {
	remainingCount := countRemainingSlots(file)
	if attempt := u.running; attempt != nil && attempt.fileID == file.ID && remainingCount < attempt.startCount {
		elapsed := u.Clock.GetNetworkTime().Sub(u.Network.OpenTime(attempt.startRound))
		timeLeft = max(elapsed, 0) * time.Duration(remainingCount) / time.Duration(attempt.startCount-remainingCount)
	}
	return 1 - float64(remainingCount)/float64(countSlots(file)), timeLeft
}
