package load

import (
	"crypto/rand"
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

func sealRandomRendition(seed rendition.Seed, size int) (*rendition.Sealed, error) {
	plaintext := make([]byte, size)
	rand.Read(plaintext)
	return rendition.Seal(seed, plaintext)
}

func (m *member) getSession() *session.Session {
	m.clientMutex.RLock()
	defer m.clientMutex.RUnlock()
	return harness.GetSession(m.client)
}

// recordTransfer calls transfer, and records its start at scheduled and its success.
func (m *member) recordTransfer(kind string, messageNumber uint64, scheduled time.Time, transfer func() error) error {
	event := history.Event{Type: history.TypeTransfer, Kind: kind, Message: messageNumber, State: history.StageStarted}
	m.recordEventAt(scheduled, event)
	err := transfer()
	if event.State = history.StageFinished; err == nil {
		m.recordEvent(event)
	}
	return err
}

// startUpload does not wait for the upload. One that outlasts the drain is an error.
func (m *member) startUpload(messageNumber uint64, scheduled time.Time) {
	added := &photo{uploaded: make(chan struct{})}
	m.generator.photos.Store(messageNumber, added)
	m.outstandingCount.Add(1)
	m.generator.startJob(func() {
		defer m.outstandingCount.Add(-1)
		defer close(added.uploaded)
		m.recordError("upload a photo", m.recordTransfer(history.TransferUpload, messageNumber, scheduled, func() error { return m.uploadPhoto(added) }))
	})
}

func (m *member) uploadPhoto(added *photo) error {
	g, seed := m.generator, rendition.NewSeed()
	preview, err := sealRandomRendition(seed, g.Plan.Workload.Photos.PreviewBytes)
	if err != nil {
		return err
	}
	file, err := sealRandomRendition(seed, g.Plan.Workload.Photos.Bytes)
	if err != nil {
		return err
	}
	operations, err := rendition.ListUploadSlots(preview, file)
	if err != nil {
		return err
	}
	progress, err := m.getSession().UploadChunks(g.buildUploadContext(), session.Upload{Operations: operations})
	if preview.Operations, file.Operations = nil, nil; err == nil {
		added.preview, added.file, added.messageRound = *preview, *file, progress.LastRound+1
	}
	return err
}

// startDownloads fetches the preview, and then the file if hasFile. The session checks each against the sender's SHA-256.
// Downloads use only idle slots, so the drain does not wait for them, and one that it ends is not an error.
func (m *member) startDownloads(messageNumber uint64, hasFile bool) {
	g := m.generator
	stored, _ := g.photos.Load(messageNumber)
	source := stored.(*photo)
	g.startJob(func() {
		if <-source.uploaded; source.messageRound == 0 {
			return
		}
		download := func(kind string, sealed *rendition.Sealed, priority int) error {
			return m.recordTransfer(kind, messageNumber, time.Now(), func() error { return m.downloadRendition(sealed, source.messageRound, priority) })
		}
		err := download(history.TransferPreview, &source.preview, 1)
		if err == nil && hasFile {
			err = download(history.TransferPhoto, &source.file, 0)
		}
		if g.lifetime.Err() == nil {
			m.recordError("download a photo", err)
		}
	})
}

func (m *member) downloadRendition(sealed *rendition.Sealed, messageRound uint64, priority int) error {
	m.downloadTurns <- struct{}{}
	defer func() { <-m.downloadTurns }()
	assembly, err := rendition.NewAssembly(sealed.Descriptor, sealed.Locator)
	if err != nil {
		return err
	}
	_, err = m.getSession().DownloadRendition(m.generator.lifetime, session.Download{Assembly: assembly, MessageRound: messageRound, Priority: priority})
	return err
}
