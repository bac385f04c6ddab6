package load

import (
	"context"
	"crypto/rand"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/bench/history"
	"hushmarket.example/hush/internal/client/harness"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/rendition"
)

// maxPhotoDownloadCount is below the session's limit of concurrent downloads.
const maxPhotoDownloadCount = 128

// photo is what the message of a file tells its recipients. Its other fields are final once uploaded is closed.
type photo struct {
	uploaded chan struct{}
	// preview and file have no Operations.
	preview, file rendition.Sealed
	// messageRound is the first round that could store a message sent after the upload. It is 0 if the upload failed.
	messageRound uint64
}

func sealRandomRendition(seed rendition.Seed, size int) (sealed *rendition.Sealed, hash string, err error) {
	plaintext := make([]byte, size)
	rand.Read(plaintext)
	hash = history.HashText(string(plaintext))
	sealed, err = rendition.Seal(seed, plaintext)
	return sealed, hash, err
}

// getSession returns the current client's session, and a context that ends when that client is replaced.
func (m *member) getSession() (*session.Session, context.Context) {
	m.clientMutex.RLock()
	defer m.clientMutex.RUnlock()
	return harness.GetSession(m.client), m.clientLifetime
}

// recordTransfer records a start at scheduled, and then the success or the error of transfer, which sets the hashes of
// finished. A transfer that Close ends has neither, so the checker finds it unfinished.
func (m *member) recordTransfer(kind string, messageNumber uint64, scheduled time.Time, transfer func(finished *history.Event) error) (isFinished bool) {
	event := history.Event{Type: history.TypeTransfer, Kind: kind, Message: messageNumber, State: history.StageStarted}
	m.recordEventAt(scheduled, event)
	err := transfer(&event)
	if event.State = history.StageFinished; err == nil {
		m.recordEvent(event)
	} else if m.generator.lifetime.Err() == nil {
		m.recordError(kind, err)
	}
	return err == nil
}

// startTransfer runs job concurrently, and counts it in memberCount meanwhile, so that the drain waits for it.
func (m *member) startTransfer(memberCount *atomic.Int64, job func()) {
	memberCount.Add(1)
	m.generator.transferCount.Add(1)
	m.generator.startJob(func() {
		job()
		memberCount.Add(-1)
		m.generator.transferCount.Add(-1)
	})
}

// startUpload does not wait for the upload.
func (m *member) startUpload(messageNumber uint64, scheduled time.Time) {
	added := &photo{uploaded: make(chan struct{})}
	m.generator.photos.Store(messageNumber, added)
	m.startTransfer(&m.outstandingCount, func() {
		defer close(added.uploaded)
		m.recordTransfer(history.TransferUpload, messageNumber, scheduled, func(finished *history.Event) error { return m.uploadPhoto(added, finished) })
	})
}

func (m *member) uploadPhoto(added *photo, finished *history.Event) error {
	g, seed := m.generator, rendition.NewSeed()
	preview, previewHash, err := sealRandomRendition(seed, g.Plan.Workload.Photos.PreviewBytes)
	if err != nil {
		return err
	}
	file, fileHash, err := sealRandomRendition(seed, g.Plan.Workload.Photos.Bytes)
	if err != nil {
		return err
	}
	finished.Hash, finished.PreviewHash = fileHash, previewHash
	operations, err := rendition.ListUploadSlots(preview, file)
	if err != nil {
		return err
	}
	current, _ := m.getSession() // Only phones upload, and their clients are never replaced.
	progress, err := current.UploadChunks(g.buildUploadContext(), session.Upload{Operations: operations})
	if preview.Operations, file.Operations = nil, nil; err == nil {
		added.preview, added.file, added.messageRound = *preview, *file, progress.LastRound+1
	}
	return err
}

// startDownloads fetches the preview, and then the file if hasFile.
func (m *member) startDownloads(messageNumber uint64, hasFile bool) {
	stored, _ := m.generator.photos.Load(messageNumber)
	source := stored.(*photo)
	m.startTransfer(&m.downloadCount, func() {
		if <-source.uploaded; source.messageRound == 0 {
			return
		}
		download := func(kind string, sealed *rendition.Sealed, priority int) (isFinished bool) {
			return m.recordTransfer(kind, messageNumber, time.Now(), func(finished *history.Event) error {
				plaintext, err := m.downloadRendition(sealed, source.messageRound, priority)
				finished.Hash = history.HashText(string(plaintext))
				return err
			})
		}
		if download(history.TransferPreview, &source.preview, 1) && hasFile {
			download(history.TransferPhoto, &source.file, 0)
		}
	})
}

// downloadRendition continues with the next client after a restart.
func (m *member) downloadRendition(sealed *rendition.Sealed, messageRound uint64, priority int) ([]byte, error) {
	m.downloadTurns <- struct{}{}
	defer func() { <-m.downloadTurns }()
	assembly, err := rendition.NewAssembly(sealed.Descriptor, sealed.Locator)
	if err != nil {
		return nil, err
	}
	for {
		current, ctx := m.getSession()
		plaintext, err := current.DownloadRendition(ctx, session.Download{Assembly: assembly, MessageRound: messageRound, Priority: priority})
		if err == nil || ctx.Err() == nil || m.generator.lifetime.Err() != nil {
			return plaintext, err
		}
	}
}
