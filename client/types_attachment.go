package client

import (
	"time"

	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/media"
)

// Limits of an attachment. Sizes are in bytes.
const (
	MaxFileSize     = franking.MaxFileSize
	MaxPreviewSize  = franking.MaxPreviewSize
	MaxCaptionSize  = franking.MaxCaptionSize
	PlaceholderSize = franking.PlaceholderSize
	// MaxPhotoSide bounds the width and the height of a photo, in pixels.
	MaxPhotoSide = media.MaxPhotoSide
	// With DataLow, a photo within TargetPhotoSize is downloaded in 75 s, and a preview within TargetPreviewSize in 7 s.
	TargetPhotoSize   = media.TargetPhotoSize
	TargetPreviewSize = media.TargetPreviewSize
	// DetailedPhotoSize keeps a full page of 8-point print legible, and takes about 2 minutes.
	DetailedPhotoSize = media.DetailedPhotoSize
)

// The causes for which [Client.SendFile] refuses a file. Each wraps [ErrLimitExceeded].
var (
	ErrFileTooLarge = schema.ErrFileTooLarge
	ErrUploadQuota  = schema.ErrUploadQuota
)

// ErrFileUnavailable is the error of [Client.WaitFile] for AttachmentUnavailable, and ErrInvalidFile that for AttachmentInvalid.
var (
	ErrFileUnavailable = schema.ErrFileUnavailable
	ErrInvalidFile     = schema.ErrInvalidFile
)

// PreparedFile is a file to send. Package photo prepares a photo. Any other file is sent unchanged, with its metadata.
type PreparedFile struct {
	// Name is shown to the recipients and to a moderator. It may be empty. Its directories are removed.
	Name string
	Data []byte
	// Preview makes the file a photo. It and Data must then be JPEGs, from which the client removes all metadata.
	Preview []byte
	// Placeholder is set with Preview: 4 by 4 pixels, row by row, each with a red, a green and a blue byte.
	Placeholder []byte
	// Duration makes the file a voice note. Data must then be Ogg, WebM or MP4.
	Duration time.Duration
}

// AttachmentKind says how to show an attachment.
type AttachmentKind string

// The kinds of attachment. The client returns the bytes of a photo or a voice note only if they have that type.
const (
	AttachmentPhoto AttachmentKind = "photo"
	AttachmentVoice AttachmentKind = "voice"
	// AttachmentFile is any bytes. Offer to save it, and never display or run it.
	AttachmentFile AttachmentKind = "file"
)

// AttachmentState is the progress of a file. That of its preview is [Attachment.HasPreview].
type AttachmentState string

// The states of an attachment.
const (
	// AttachmentUploading is this member's file, of which the servers lack a part. [Client.ReadFile] returns it.
	AttachmentUploading AttachmentState = "uploading"
	// AttachmentAvailable awaits [Client.RequestFile].
	AttachmentAvailable   AttachmentState = "available"
	AttachmentDownloading AttachmentState = "downloading"
	AttachmentComplete    AttachmentState = "complete"
	// AttachmentUnavailable means that the servers lack the file: it has expired, is lost, or was never uploaded.
	AttachmentUnavailable AttachmentState = "unavailable"
	// AttachmentInvalid means that the file is not the one that its message describes. It is never returned.
	AttachmentInvalid AttachmentState = "invalid"
)

// TransferProblem says why a transfer waits.
type TransferProblem = schema.TransferProblem

// The problems of a transfer.
const (
	// ProblemQuota and ProblemStorageFull delay an upload until [Attachment.RetryAt].
	ProblemQuota       TransferProblem = "quota"
	ProblemStorageFull TransferProblem = "storage_full"
	// ProblemUnavailable delays an upload until the network is reachable and takes files. It has no RetryAt.
	ProblemUnavailable TransferProblem = "unavailable"
	// ProblemSlowLink delays an upload until the uplink has about 2 kbit/s to spare. It has no RetryAt.
	ProblemSlowLink TransferProblem = "slow_link"
	// ProblemBackground delays a download: the background schedule has read slots only in its first minutes online.
	ProblemBackground TransferProblem = "background"
	// ProblemDownloadBudget makes a photo or a voice note await [Client.RequestFile]. The profile holds 512 MiB of files that it has
	// downloaded without a request, or 32 MiB from this sender in the last 30 days.
	ProblemDownloadBudget TransferProblem = "download_budget"
)

// Attachment describes the file of a [Message], whose Text is the caption.
type Attachment struct {
	Kind AttachmentKind `json:"kind"`
	// Name is one path element, under which the file can be saved. It is never empty.
	Name      string `json:"name"`
	MediaType string `json:"media_type"`
	Size      int    `json:"size"`
	// Width, Height and DurationMs are the sender's claims. Placeholder is [PreparedFile.Placeholder].
	Width       int    `json:"width,omitempty"`
	Height      int    `json:"height,omitempty"`
	Placeholder []byte `json:"placeholder,omitempty"`
	DurationMs  uint32 `json:"duration_ms,omitempty"`

	State AttachmentState `json:"state"`
	// HasPreview means that [Client.ReadPreview] succeeds.
	HasPreview bool `json:"has_preview,omitempty"`
	// TransferredSize is the part of Size that is uploaded or downloaded. SecondsLeft is an estimate, or 0 if there is none.
	TransferredSize int             `json:"transferred_size"`
	SecondsLeft     int             `json:"seconds_left,omitempty"`
	Problem         TransferProblem `json:"problem,omitempty"`
	RetryAt         time.Time       `json:"retry_at,omitzero"`
}

// CopyState is the progress of the copy of a reported file, which a moderator needs to see more than its placeholder.
type CopyState string

// The states of a copy. A closed report has none.
const (
	// CopyMissing means that this profile has held neither the file nor its preview.
	CopyMissing CopyState = "missing"
	// CopyWaiting means that the copy will replace a cover upload, of which there are about two a day.
	CopyWaiting CopyState = "waiting"
	// CopyDownloading follows [Client.CompleteReportCopy].
	CopyDownloading CopyState = "downloading"
	// CopyUploading follows [Client.UploadReportCopy].
	CopyUploading CopyState = "uploading"
	CopyUploaded  CopyState = "uploaded"
)
