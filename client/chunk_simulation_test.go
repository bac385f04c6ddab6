package client

import (
	"bytes"
	"context"
	"image"
	"image/jpeg"
	"maps"
	"math/rand/v2"
	"slices"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// simulatedChunkStore models the upload class and the chunk store.
type simulatedChunkStore struct {
	chunks map[[onion.AddressSize]byte]storedChunk
	// slotCounts and readCounts count each member's upload slots and reads of chunks.
	slotCounts, readCounts map[*member]int
	// failure, unless nil, ends each upload.
	failure error
}

type storedChunk struct {
	data  []byte
	round uint64
}

// enableChunkStore makes each online member send one round of its due upload in each round.
func (s *simulation) enableChunkStore() *simulatedChunkStore {
	s.chunkStore = &simulatedChunkStore{
		chunks: map[[onion.AddressSize]byte]storedChunk{}, slotCounts: map[*member]int{}, readCounts: map[*member]int{},
	}
	return s.chunkStore
}

func (s *simulation) serveUpload(m *member) {
	if s.chunkStore == nil {
		return
	}
	if attempt := m.transfers.Uploads.TakeAttempt(); attempt != nil {
		m.transfers.Uploads.FinishAttempt(attempt, s.storeChunks(m, attempt.Upload, s.keys.GetClass(onion.ClassUpload).MaxRoundSlots))
	}
}

// storeChunks acknowledges up to slotCount slots. It returns context.Canceled if others remain.
func (s *simulation) storeChunks(m *member, upload session.Upload, slotCount int) error {
	store, progress := s.chunkStore, upload.Progress
	if store.failure != nil {
		return store.failure
	}
	progress.IsAcknowledged = slices.Concat(progress.IsAcknowledged, make([]bool, len(upload.Operations)-len(progress.IsAcknowledged)))
	for index, operation := range upload.Operations {
		if progress.IsAcknowledged[index] || slotCount == 0 {
			continue
		}
		progress.IsAcknowledged[index], slotCount, store.slotCounts[m] = true, slotCount-1, store.slotCounts[m]+1
		if operation.Kind == onion.OperationStoreChunk {
			address := operation.ResolveGuard().Address
			if s.findChunk(address) == nil {
				store.chunks[address] = storedChunk{operation.Body, s.round}
			}
			if round := store.chunks[address].round; progress.FirstRound == 0 || round < progress.FirstRound {
				progress.FirstRound = round
			}
			progress.LastRound = s.round
		}
	}
	if err := upload.SaveProgress(progress); err != nil || progress.CountRemaining() == 0 {
		return err
	}
	return context.Canceled
}

// sendCoverUpload reports whether another upload has replaced the cover.
func (s *simulation) sendCoverUpload(m *member) bool {
	upload, isReplaced := m.transfers.Uploads.LoadCoverSchedule().TakeReplacement()
	if isReplaced {
		testutil.PanicOnError(s.storeChunks(m, upload, len(upload.Operations)))
	}
	return isReplaced
}

func (s *simulation) findChunk(address [onion.AddressSize]byte) []byte {
	if chunk := s.chunkStore.chunks[address]; chunk.round+s.network.CountRounds(directory.ChunkLifetime) >= s.round {
		return chunk.data
	}
	return nil
}

func (s *simulation) readChunk(m *member, operation onion.Operation) onion.Result {
	s.chunkStore.readCounts[m]++
	if chunk := s.findChunk(operation.Address); chunk != nil {
		return onion.Result{Kind: onion.ResultChunkPage, Data: s.keys.GetLayout(onion.ClassRead).SliceChunkPage(chunk, operation.StartIndex)}
	}
	return onion.Result{Kind: onion.ResultAbsent}
}

// loseChunks erases the chunks that were stored after round. c may be nil.
func (c *simulatedChunkStore) loseChunks(round uint64) {
	if c != nil {
		maps.DeleteFunc(c.chunks, func(_ [onion.AddressSize]byte, chunk storedChunk) bool { return chunk.round > round })
	}
}

func generateBytes(seed byte, size int) []byte {
	generated := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(generated) // It never fails.
	return generated
}

// generatePhoto returns noise: a photo of about 40 KB, and a preview of about 3 KB.
func generatePhoto(seed byte) PreparedFile {
	encodeNoise := func(side int) []byte {
		var encoded bytes.Buffer
		pixels := &image.Gray{Pix: generateBytes(seed, side*side), Stride: side, Rect: image.Rect(0, 0, side, side)}
		testutil.PanicOnError(jpeg.Encode(&encoded, pixels, nil))
		return encoded.Bytes()
	}
	return PreparedFile{Data: encodeNoise(256), Preview: encodeNoise(64), Placeholder: generateBytes(seed, PlaceholderSize)}
}

func (m *member) sendFile(conversationID string, file PreparedFile, caption string) Message {
	return testutil.RequireValue(m.SendFile(conversationID, file, caption, ""))
}

// getAttachmentView returns the zero value until m has the message.
func (m *member) getAttachmentView(message Message) (attachment Attachment) {
	if current, err := m.GetMessage(message.ID); err == nil && current.Attachment != nil {
		return *current.Attachment
	}
	return attachment
}

// expectFile runs until m has downloaded the file of message, and checks its bytes.
func (s *simulation) expectFile(m *member, message Message, expected PreparedFile) {
	s.t.Helper()
	s.runUntil(func() bool {
		attachment := m.getAttachmentView(message)
		return attachment.State == AttachmentComplete && attachment.HasPreview == (expected.Preview != nil)
	})
	preview, _ := m.ReadPreview(message.ID)
	if file, err := m.ReadFile(message.ID); !bytes.Equal(file, expected.Data) || !bytes.Equal(preview, expected.Preview) {
		s.t.Fatalf("%s has a file of %d bytes and a preview of %d, expected other bytes: %v", m.env.Profile.Name, len(file), len(preview), err)
	}
}
