package schema

import (
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/onion"
)

type Report struct {
	ID, MessageID ID
	Filing        reportwire.Filing
	Preview       ReportPreview
	CreatedMs     int64
	// Sending is the attempt in progress, if any. Submitted is the first complete attempt: its rounds
	// prove that the report was in time.
	Sending, Submitted *ReportAttempt
	// SubmittedRound completed the newest attempt. Another starts at ResubmissionRound, unless there is a verdict.
	SubmittedRound    uint64
	ResubmissionRound uint64 `cbor:"ResendRound"`
	NextProbeRound    uint64
	NextAnswerIndex   uint64
	// LastProbeRound is ProbedRound, kept across restarts. It orders the probes of a refresh.
	LastProbeRound uint64 `cbor:",omitzero"`
	// LastAnswerID is the write ID of the record before NextAnswerIndex. A probe reads that record again, because
	// a mailbox reuses its indexes after an expiry or a rollback. If it is zero, the probe starts at index 0.
	LastAnswerID [onion.WriteIDSize]byte `cbor:",omitzero"`
	// Answer is the highest-ranking answer so far. It is never "unavailable".
	Answer    reportwire.Answer
	IsOverdue bool
	// AmendmentDeadlineRound is not 0 while the client probes for a suspension that may follow the resolution.
	AmendmentDeadlineRound uint64 `cbor:",omitzero"`
	// LostRound is when the client learned that a rollback may have lost the report's case, or began a renewal. It is 0
	// again once a later attempt has a verdict.
	LostRound uint64 `cbor:",omitzero"`
	// IsAnswerLost holds while LostRound is set for another reason than a renewal, so that a resolution may be missing.
	IsAnswerLost bool `cbor:",omitzero"`
	// IsResubmissionExpired holds once an attempt was too late for a verdict of its own, as each further one would be.
	IsResubmissionExpired bool `cbor:"IsResendExpired,omitzero"`
	// VerdictDeadlineRound ends the wait for an earlier attempt's verdict, once IsResubmissionExpired holds.
	VerdictDeadlineRound uint64 `cbor:",omitzero"`
	// IsDirectoryRequested holds once moderation has answered "unavailable".
	IsDirectoryRequested bool `cbor:",omitzero"`
	// IsFollowUp holds if moderation has counted, or will count, an earlier report of the message by this member.
	IsFollowUp bool `cbor:",omitzero"`
	// FileKeysID names the keys of an exported report, for which this profile may have no directory.
	FileKeysID uint64 `cbor:",omitzero"`
	// TokenScope is that of the report's newest priority token, if any.
	TokenScope *reportwire.TokenScope `cbor:",omitempty"`

	IsProbing bool `cbor:"-"`
	// HasUnreadAnswers holds if the previous probe ended before the mailbox's last record.
	HasUnreadAnswers bool `cbor:"-"`
	// No probe starts before clock.Progress.IndexRound reaches RequiredIndexRound.
	RequiredIndexRound uint64 `cbor:"-"`
	// ProbedRound is the newest round in which a probe reached the end of the answers. While it is
	// less than RequestedProbeRound, probes do not wait.
	ProbedRound, RequestedProbeRound uint64 `cbor:"-"`
}

func (r *Report) GetKey() []byte {
	if !r.IsOpen() {
		return TableFinalReports.BuildKey(r.ID[:])
	}
	return TableOpenReports.BuildKey(r.ID[:])
}

func (r *Report) IsOpen() bool { return !r.Answer.IsFinal() || r.AmendmentDeadlineRound != 0 }

func (r *Report) HasVerdict() bool { return r.Answer.Signed != nil }

// IsAnswered reports whether moderation has decided an attempt.
func (r *Report) IsAnswered() bool { return r.HasVerdict() || r.IsResubmissionExpired }

// AwaitsEarlierVerdict reports whether the verdict of a timely attempt may still follow the answer to an expired resubmission.
func (r *Report) AwaitsEarlierVerdict() bool {
	return !r.HasVerdict() && r.LastProbeRound < r.VerdictDeadlineRound
}

// IsFiled reports whether the report needs no further attempt.
func (r *Report) IsFiled() bool { return r.IsAnswered() && r.LostRound == 0 }

// IsResubmissionPending reports whether the attempt that follows MarkAnswerLost is incomplete, or was completed
// less than VerdictTimeout before the last probe. Its answer may be a resolution that the client has missed.
func (r *Report) IsResubmissionPending(network *directory.Network) bool {
	return r.IsAnswerLost && (r.SubmittedRound < r.LostRound || r.ProbedRound < r.SubmittedRound+network.CountRoundsCeil(VerdictTimeout))
}

// MarkLost makes a report with a verdict be sent again. It keeps its verdict and due date.
func (r *Report) MarkLost(round uint64) {
	if r.IsFiled() && !r.Answer.IsFinal() {
		r.LostRound, r.ResubmissionRound = round, round
	}
}

// MarkAnswerLost makes a report be sent again from round on, so that moderation repeats its answer.
func (r *Report) MarkAnswerLost(round uint64) {
	if !r.Answer.IsFinal() {
		r.LostRound, r.ResubmissionRound, r.IsAnswerLost = round, round, true
	}
}

// ReportPreview is a ReportPreview.
type ReportPreview struct {
	Sender          string    `cbor:"sender"`
	Kind            string    `cbor:"kind"`
	Name            string    `cbor:"name,omitempty"`
	Text            string    `cbor:"text"`
	Time            time.Time `cbor:"time"`
	ReportableUntil time.Time `cbor:"reportable_until"`
	AttachmentKind  string    `cbor:"attachment_kind,omitempty"`
	FileName        string    `cbor:"file_name,omitempty"`
	FileSize        int       `cbor:"file_size,omitempty"`
}

// Acknowledgement is an Acknowledgement.
type Acknowledgement struct {
	Round     uint64 `cbor:"round"`
	Signature []byte `cbor:"signature"`
}

type ReportAttempt struct {
	Number          uint32
	DirectorySerial uint64
	DirectoryDigest [32]byte
	Attachments     []byte `cbor:",omitempty"`
	// Writes is nil once the attempt is complete. Acknowledgements parallels it.
	Writes           []onion.Operation
	Acknowledgements []Acknowledgement

	// InFlightMask has a bit for each of the at most 64 writes.
	InFlightMask uint64 `cbor:"-"`
}

// VerdictTimeout is the wait for a verdict before the first resubmission. It doubles with each attempt.
const VerdictTimeout = 32 * time.Second

func (r *Report) IsProbeDue(round, indexRound uint64) bool {
	return r.Submitted != nil && !r.IsProbing && indexRound >= r.RequiredIndexRound &&
		(round >= r.NextProbeRound || r.ProbedRound < r.RequestedProbeRound)
}
