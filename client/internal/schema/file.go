package schema

import (
	"errors"
	"fmt"
	"slices"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/rendition"
)

// The tables of files. Each comment gives the rest of the key, and the value.
const (
	TableActiveFiles Table = 100 // file -> File for which IsActive holds
	TableIdleFiles   Table = 101 // file -> any other File
	TableRenditions  Table = 102 // file, rendition index -> plaintext
	TableFilePages   Table = 103 // file, rendition index, block index -> ciphertext of an unfinished download
	TableUploadState Table = 104 // -> transfers.uploadState
	TableFileCharges Table = 105 // -> the sum of all Charges; author, day -> the sum of those with that Author and Day
)

// The refusals of a file.
var (
	ErrFileTooLarge = fmt.Errorf("%w: the file is too large", ErrLimitExceeded)
	ErrUploadQuota  = fmt.Errorf("%w: the upload quota is spent", ErrLimitExceeded)
)

// The failures of a download.
var (
	ErrFileUnavailable = errors.New("the servers do not have the file: it has expired, or its sender must upload it again")
	ErrInvalidFile     = errors.New("the file is not the one that its message describes")
)

// The indexes of a file's renditions, in the order of their download.
const (
	RenditionPreview = iota
	RenditionFile
	RenditionCount
)

// Plaintexts has nil for each rendition that does not exist or is not held.
type Plaintexts [RenditionCount][]byte

// ListRenditions returns the zero value for a rendition that attachment lacks.
func ListRenditions(attachment franking.Attachment) [RenditionCount]franking.Rendition {
	return [...]franking.Rendition{RenditionPreview: attachment.Preview, RenditionFile: attachment.File}
}

// ParseLocators sets the Locators of m, whose Content is that of payload. A sender cannot make it store further bytes.
func (m *Message) ParseLocators(payload *hushpb.Payload) {
	if !m.Content.Attachment.IsZero() {
		m.Locators = slices.Clone(payload.Locators[:min(len(payload.Locators), RenditionCount*rendition.LocatorSize)])
	}
}

// RenditionState says what this profile has of a rendition. The values are part of the disk format.
type RenditionState uint8

const (
	RenditionAbsent    RenditionState = 0
	RenditionRequested RenditionState = 1
	// RenditionHeld means that TableRenditions has the plaintext, and that it has passed every check.
	RenditionHeld RenditionState = 2
	// RenditionUnavailable means that the servers lacked a chunk.
	RenditionUnavailable RenditionState = 3
	// RenditionInvalid means that the plaintext had another digest or type than its message states.
	RenditionInvalid RenditionState = 4
)

// Rendition is the local state of one rendition.
type Rendition struct {
	State RenditionState `cbor:",omitzero"`
	// Size is 0 if the file has no such rendition. ReceivedSize counts the bytes in TableFilePages.
	Size, ReceivedSize int `cbor:",omitzero"`
	// RetryRound, if not 0, is when an unavailable rendition is requested again. AbsenceCount counts the attempts that have failed so.
	RetryRound   uint64 `cbor:",omitzero"`
	AbsenceCount int    `cbor:",omitzero"`
}

// IsPending reports whether r needs read slots, now or from its RetryRound on.
func (r Rendition) IsPending() bool { return r.State == RenditionRequested || r.RetryRound != 0 }

// File is the local state of a message's attachment, or of the copy that a report holds.
type File struct {
	// ID is random and local, because the ID of a message can change, and a sender chooses everything else.
	ID, MessageID, ConversationID ID
	// TimeMs is that of the message.
	TimeMs     int64
	Renditions [RenditionCount]Rendition
	// IsExplicit means that the member has asked for the download. On a report's copy, it has asked to send the whole file at once.
	IsExplicit bool `cbor:",omitzero"`
	// IsReportCopy marks the copy for the report of MessageID, which outlasts that message.
	IsReportCopy bool `cbor:",omitzero"`
	// Source is set on a report's copy.
	Source *FileSource `cbor:",omitempty"`
	// Charge is set once an automatic download has started.
	Charge *Charge `cbor:",omitempty"`
	// Upload is set on a file that this profile has sent, and on a report's copy.
	Upload *Upload `cbor:",omitempty"`
}

// FileSource holds the fields of a Message that a download needs. Round is 0, and Locators nil, until that message has been found.
type FileSource struct {
	Attachment franking.Attachment
	Locators   []byte `cbor:",omitempty"`
	Round      uint64 `cbor:",omitzero"`
}

// Charge is what a File takes of the budgets for automatic downloads, until it is erased.
type Charge struct {
	Author [32]byte
	// Day counts from round 0 to the start of the first download.
	Day uint64
	// Sizes has 0 for a rendition without an automatic download.
	Sizes [RenditionCount]int
}

// IsDownloading reports whether a rendition is pending.
func (f *File) IsDownloading() bool { return slices.ContainsFunc(f.Renditions[:], Rendition.IsPending) }

// IsActive reports whether f stays in memory.
func (f *File) IsActive() bool {
	return f.IsDownloading() || f.IsReportCopy || f.Upload != nil && (f.Upload.IsImmediate || f.Upload.NeedsCheck)
}

// Upload is the state of the upload of a File's held renditions.
type Upload struct {
	Seed     rendition.Seed
	Progress session.UploadProgress
	// Generation increases with each Restart, so that an earlier attempt cannot save its progress.
	Generation uint32 `cbor:",omitzero"`
	// IsImmediate is set on an unfinished upload that waits neither for an outbox entry nor for a cover upload.
	IsImmediate bool `cbor:",omitzero"`
	// NeedsCheck means that the servers may have lost a chunk. CheckedCount counts the first chunks that a read has found since.
	NeedsCheck   bool `cbor:",omitzero"`
	CheckedCount int  `cbor:",omitzero"`
	// Problem is why the last attempt failed. The next starts in RetryRound.
	Problem    TransferProblem `cbor:",omitzero"`
	RetryRound uint64          `cbor:",omitzero"`
}

// IsComplete reports whether every slot is acknowledged.
func (u *Upload) IsComplete() bool {
	return len(u.Progress.IsAcknowledged) > 0 && u.Progress.CountRemaining() == 0
}

// Restart discards the acknowledgements.
func (u *Upload) Restart() {
	u.Progress, u.Generation, u.NeedsCheck, u.CheckedCount = session.UploadProgress{}, u.Generation+1, false, 0
}

// TransferProblem is documented as client.TransferProblem.
type TransferProblem string

// The values that an Upload can have.
const (
	ProblemQuota       TransferProblem = "quota"
	ProblemStorageFull TransferProblem = "storage_full"
)

// The problems of a running upload, which are not stored.
const (
	ProblemUnavailable TransferProblem = "unavailable"
	ProblemSlowLink    TransferProblem = "slow_link"
)

// GetAttachmentKind returns a value of client.AttachmentKind, or "" for the zero attachment.
func GetAttachmentKind(attachment franking.Attachment) string {
	switch {
	case attachment.IsZero():
		return ""
	case attachment.IsPhoto():
		return "photo"
	case attachment.File.Type.IsAudio():
		return "voice"
	}
	return "file"
}
