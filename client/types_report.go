package client

import (
	"time"

	"hushmarket.example/hush/client/internal/schema"
)

// Category is the reporter's classification of a message.
type Category = schema.Category

// The categories. The empty Category means CategoryOther.
const (
	CategoryOther      Category = "other"
	CategorySpam       Category = "spam"
	CategoryHarassment Category = "harassment"
	CategoryThreat     Category = "threat"
)

// ReportState is the progress of a report.
type ReportState string

// The states of a report. Each state after ReportQueued rests on a verified signature.
const (
	ReportQueued ReportState = "queued"
	// ReportSubmitted means that the mailbox operator has acknowledged every fragment.
	ReportSubmitted ReportState = "submitted"
	// ReportVerified means that moderation has opened a case, which is due at Report.DueAt.
	ReportVerified ReportState = "verified"
	// ReportOverdue means that the client has asked for the resolution after Report.DueAt, and found none.
	ReportOverdue  ReportState = "overdue"
	ReportResolved ReportState = "resolved"
	ReportRejected ReportState = "rejected"
	ReportExpired  ReportState = "expired"
)

// Report is the status of a report that this member made.
type Report struct {
	ID string `json:"id"`
	// MessageID is empty for a report from [Client.SubmitEncodedReport].
	MessageID string      `json:"message_id,omitempty"`
	Category  Category    `json:"category"`
	State     ReportState `json:"state"`
	// Verdict is "verified", "rejected", "expired" or "entry_fault", or empty until there is one.
	Verdict string `json:"verdict"`
	// Resolution is "dismissed", "warned" or "suspended" in state ReportResolved.
	Resolution string    `json:"resolution,omitempty"`
	CreatedAt  time.Time `json:"created_at"`
	DueAt      time.Time `json:"due_at,omitzero"`
	// CopyState is set on the open report of a message with a file.
	CopyState CopyState `json:"copy_state,omitempty"`
	// IsCopyPreviewOnly means that the copy has a photo's preview, and lacks the photo.
	IsCopyPreviewOnly bool `json:"is_copy_preview_only,omitempty"`
	// CanDownloadCopy means that the copy lacks the file, which [Client.CompleteReportCopy] would download.
	CanDownloadCopy bool `json:"can_download_copy,omitempty"`
	// Preview outlives the message.
	Preview ReportPreview `json:"preview,omitzero"`
}

// ReportPreview is all that a report reveals to a moderator, apart from its category.
type ReportPreview struct {
	Sender string `json:"sender"`
	Kind   string `json:"kind"`
	// Name is the name in a request.
	Name            string    `json:"name,omitempty"`
	Text            string    `json:"text"`
	Time            time.Time `json:"time"`
	ReportableUntil time.Time `json:"reportable_until"`
	// AttachmentKind, FileName and FileSize are set for a message with a file. The moderator sees a photo's placeholder, and
	// whatever this profile holds of the file and its preview: see [CopyState].
	AttachmentKind string `json:"attachment_kind,omitempty"`
	FileName       string `json:"file_name,omitempty"`
	FileSize       int    `json:"file_size,omitempty"`
}

// ReportProof lets a third party check that a report was submitted, and how it was answered.
type ReportProof struct {
	Version int `json:"version"`
	// Genesis and Directories hold the public keys that [ReportProof.Verify] needs.
	Genesis     []byte   `json:"genesis"`
	Directories []byte   `json:"directories"`
	Report      []byte   `json:"report"`
	Category    Category `json:"category"`
	// Secret, Attempt, DirectorySerial and Attachments determine the fragments that Acknowledgements cover.
	Secret           []byte            `json:"secret"`
	Attempt          uint32            `json:"attempt"`
	DirectorySerial  uint64            `json:"directory_serial"`
	Attachments      []byte            `json:"attachments,omitempty"`
	Acknowledgements []Acknowledgement `json:"acknowledgements"`
	// Answer is moderation's newest signed answer, if any.
	Answer []byte `json:"answer,omitempty"`
}

// Acknowledgement is the mailbox operator's signature on one fragment of a report.
type Acknowledgement struct {
	Round     uint64 `json:"round"`
	Signature []byte `json:"signature"`
}
