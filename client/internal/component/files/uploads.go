package files

import (
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/rendition"
)

// maxUploadAge is the longest time from an upload to its message. Its chunks then outlast that message by a day.
const maxUploadAge = (directory.ChunkLifetime - directory.MessageLifetime) / 2

// CreateUpload stores the checked plaintexts of message, which is about to be queued, and sets its FileID and Locators.
func (t *Table) CreateUpload(message *schema.Message, plaintexts schema.Plaintexts) {
	file := &schema.File{ID: schema.GenerateID(), Upload: new(schema.Upload)}
	for index, plaintext := range plaintexts {
		if plaintext != nil {
			t.HoldRendition(file, index, plaintext)
		}
	}
	message.FileID = file.ID
	t.replaceSeed(file, message)
}

// RenewStaleUpload precedes a new sealing of message. A repeated chunk keeps its first expiry, so a stale upload needs other addresses.
func (t *Table) RenewStaleUpload(message *schema.Message) {
	if t.IsUploadStale(message) {
		t.replaceSeed(t.FindFile(message.FileID), message)
	}
}

func (t *Table) replaceSeed(file *schema.File, message *schema.Message) {
	file.Upload.Seed, message.Locators = rendition.NewSeed(), nil
	file.Upload.Restart()
	for _, described := range slices.Backward(new(schema.ListRenditions(message.Content.Attachment))[:]) {
		if described.Size != 0 {
			message.Locators = file.Upload.Seed.DeriveLocator(described.Digest).Append(message.Locators)
		}
	}
	t.SaveFile(file)
}

// FindLocator returns false if the sender of message has omitted the locator of the rendition with index.
func FindLocator(message *schema.Message, index int) (rendition.Locator, bool) {
	offset := (schema.RenditionFile - index) * rendition.LocatorSize
	return rendition.ParseLocator(message.Locators[min(offset, len(message.Locators)):])
}

// findUpload takes a message that may be nil.
func (t *Table) findUpload(message *schema.Message) *schema.Upload {
	if message != nil {
		if file := t.FindFile(message.FileID); file != nil {
			return file.Upload
		}
	}
	return nil
}

// IsUploadStale reports whether message, which may be nil, has a chunk that is older than maxUploadAge.
func (t *Table) IsUploadStale(message *schema.Message) bool {
	upload := t.findUpload(message)
	return upload != nil && upload.Progress.FirstRound != 0 &&
		upload.Progress.FirstRound+t.Network.CountRounds(maxUploadAge) < t.Clock.GetOpenRound()
}

// AwaitsUpload reports whether the servers may lack a chunk of message, which may be nil.
func (t *Table) AwaitsUpload(message *schema.Message) bool {
	upload := t.findUpload(message)
	return upload != nil && (!upload.IsComplete() || t.HasExpiredChunks(upload))
}

// HasExpiredChunks reports whether the servers have erased an acknowledged chunk of upload, or replace it if it is sent again.
func (t *Table) HasExpiredChunks(upload *schema.Upload) bool {
	firstRound := upload.Progress.FirstRound
	return firstRound != 0 && firstRound+t.Network.CountRounds(directory.ChunkLifetime) < t.Clock.GetCurrentRound()
}

// ListExpiredUploads returns the complete uploads whose chunks have expired, and whose messages may not have.
func (t *Table) ListExpiredUploads() []*schema.File {
	return slices.DeleteFunc(database.ListValues[schema.File](&t.DB, schema.TableIdleFiles.BuildKey()), func(file *schema.File) bool {
		return file.Upload == nil || !file.Upload.IsComplete() || !t.HasExpiredChunks(file.Upload) ||
			t.Clock.IsExpired(file.Upload.Progress.FirstRound+t.Network.CountRounds(directory.ChunkLifetime))
	})
}

// ListLostUploads returns the files with an unexpired chunk that was stored in rounds.
func (t *Table) ListLostUploads(rounds schema.RoundRange) []*schema.File {
	files := database.ListValues[schema.File](&t.DB, schema.TableIdleFiles.BuildKey())
	for _, file := range schema.ScanByID(t.Active) {
		files = append(files, file)
	}
	loss := &hushpb.AcceptedLoss{FirstRound: rounds.FirstRound, LastRound: rounds.LastRound}
	return slices.DeleteFunc(files, func(file *schema.File) bool {
		return file.Upload == nil || !file.Upload.Progress.MayBeLost(loss) || t.HasExpiredChunks(file.Upload)
	})
}
