// Package history defines the record of a benchmark run: everything that its clients sent and got
// back, and every fault. A file holds one slice of one run, as Zstandard-compressed JSON Lines: a
// Header, then Events in the order in which they were recorded. Each member's events are in order.
//
// Members, messages, groups and reports have numbers, from 1, that are unique over all slices. All
// events of one member, message or report are in one file, where messages are sent in ascending order.
package history

import (
	"crypto/sha256"
	"encoding/hex"
	"time"

	"hushmarket.example/hush/internal/bench/workload"
)

// Version is the version of the file format. New event types and fields do not change it.
const Version = 1

// Header is the first line of a file.
type Header struct {
	Version int `json:"version"`
	// Workload is the workload file, with defaults and overrides applied.
	Workload string         `json:"workload"`
	Slice    workload.Slice `json:"slice"`
	// Genesis is the input of directory.ParseNetwork.
	Genesis []byte `json:"genesis"`
	// Origin is the wall time at which Event.Time is 0.
	Origin time.Time `json:"origin"`
	// AwaitsDownloads means that the drain waited for downloads. An earlier generator ended them.
	AwaitsDownloads bool `json:"awaits_downloads,omitempty"`
}

// Type says what an Event records, and which of its fields are set.
type Type string

const (
	// TypeMember describes a member: Member, Presence, Fingerprint.
	TypeMember Type = "member"
	// TypeStart precedes every send and report. Its Time, which is still to come, starts the first phase.
	TypeStart Type = "start"
	// TypeStatus is a change of Member's connection: State, IsOverloaded, IsStalled, and Detail for the cause.
	TypeStatus Type = "status"
	// TypeSend is a message given to Member's client: Message, Recipients, Group, Size, Hash.
	// Time is the scheduled time, even if the generator was late.
	TypeSend Type = "send"
	// TypeAttempt is a write of one fragment by Member: Message, Round, Fragment (from 0), FragmentCount, SlotIndex.
	TypeAttempt Type = "attempt"
	// TypeStored is the mailbox's acknowledgement of a fragment, with the fields of the attempt that stored it.
	TypeStored Type = "stored"
	// TypeReceipt is a verified receipt for Member's first SlotCount slots in Round: Latency, and for
	// a foreground member IsIndexLate, if it filled them before it had the previous round's index.
	// For a round of cover, Time may be up to a round after the receipt arrived. Latency is exact.
	TypeReceipt Type = "receipt"
	// TypeOutcome ends a Round in which Member had real slots. State is a session.OutcomeKind.
	TypeOutcome Type = "outcome"
	// TypePages is TypeOutcome for read slots, which that omits.
	TypePages Type = "pages"
	// TypeDecision is a verified decision, at its first arrival in the process: Round, PreviousRound, IsCommitted.
	TypeDecision Type = "decision"
	// TypeIndex is the first verified index in the process that reaches Round, which is therefore decided.
	TypeIndex Type = "index"
	// TypeRestart means that Member's client has lost its memory, and will be opened again from its disk.
	TypeRestart Type = "restart"
	// TypeState is a change of the State of Member's outgoing Message. With "delivered", Round and Tag
	// are those that the mailbox stored for the first fragment.
	TypeState Type = "state"
	// TypeRead is a message that Member's client showed: Message (as its text says; 0 if it does not),
	// Fingerprint of the author shown, Hash, and the stored Round and Tag. If known, IndexAge is the time
	// since Member got the index of Round, and Latency the time since it put the read in a slot. If IsLive,
	// live reads delivered it: OfferAge is then the time since the row was offered, and Latency the time since its answer.
	TypeRead Type = "read"
	// TypeCaughtUp is a claim of Member's client that it has shown everything that was delivered before Time less Latency.
	// Kind is "sync" for the return of Client.Sync, and "status" for the end of the catch-up after a call of Client.Run.
	TypeCaughtUp Type = "caught_up"
	// TypeEdit precedes the call by which Member replaces the text of its Message: Hash.
	TypeEdit Type = "edit"
	// TypeResponse precedes the call by which Member replaces its reaction to Message, or its vote: Option from 1, or 0 for none.
	TypeResponse Type = "response"
	// TypeView is what Member's client shows of Message after the drain: Hash, and the Totals of each option. Each TypeHistory
	// is followed by one for each of its messages.
	TypeView Type = "view"
	// TypeReport is a report by Member: Report, Kind, and the Message that it derives from, if any.
	// Time is the scheduled time.
	TypeReport Type = "report"
	// TypeVerdict is moderation's verified answer to Member's Report. State is a franking.Verdict.
	// For a flooding member, Latency is the time since the report's first fragment got a slot.
	TypeVerdict Type = "verdict"
	// TypeAction is a stage, in State, of Member's workload.Action: Kind, Peer, Group.
	TypeAction Type = "action"
	// TypeNotice is a notice that Member's client showed: Kind, and the Peer or Group that it is about, if any.
	TypeNotice Type = "notice"
	// TypeHistory lists the Messages of one of Member's conversations after the drain, as the client orders them.
	TypeHistory Type = "history"
	// TypeCase is one of moderation's cases after the drain: Message, Fingerprint, Hash, Size.
	TypeCase Type = "case"
	// TypeCasesListed follows the last TypeCase. A run without access to moderation's console has neither.
	TypeCasesListed Type = "cases_listed"
	// TypeFault is the start of a fault: Kind, Nodes, and Detail on how the node was drawn. If it
	// rolls back every server, it and its TypeRecovery have the current Round.
	TypeFault Type = "fault"
	// TypeRecovery is the time at which a fault has been undone: Kind, Nodes. For a random fault,
	// Latency is the further time until every replica was ready.
	TypeRecovery Type = "recovery"
	// TypeUsage is a sample of one process: Kind (its operator, or "generator"), Nodes, CPU since the
	// previous sample, and resident memory in Size.
	TypeUsage Type = "usage"
	// TypeReference is a sample of X, the time of one crypto/ecdh X25519 operation, in CPU.
	TypeReference Type = "reference"
	// TypeTraffic is the Size in bytes that Member sent and received during the phases.
	TypeTraffic Type = "traffic"
	// TypeOpen is the scheduled start of an open of Member, a phone: its workload.AbsenceKind in Kind, and its length in Latency.
	TypeOpen Type = "open"
	// TypeOpenTraffic is the Size in IP bytes, both ways, of one of Member's finished opens, whose length is in Latency.
	TypeOpenTraffic Type = "open_traffic"
	// TypeUploadTraffic is the Size in IP bytes, both ways, of all of the slice's uploads.
	TypeUploadTraffic Type = "upload_traffic"
	// TypeAbsenceTraffic is the computed Size of the digests for an absence of Latency, in a production network.
	TypeAbsenceTraffic Type = "absence_traffic"
	// TypeTransfer is Member's transfer of the photo of Message: its Kind, and StageStarted or StageFinished in State.
	// A finished download has the Hash of its plaintext. A finished upload has that of its file, and PreviewHash.
	TypeTransfer Type = "transfer"
	// TypeError is an unexpected error from a client or a fault: Member, Detail.
	TypeError Type = "error"
	// TypeEnd is the last event of a run that was not interrupted.
	TypeEnd Type = "end"
)

// The kinds of report. The first three must verify, and the others must be rejected.
const (
	// ReportSampled is filed by the message's recipient, through its client.
	ReportSampled = "sampled"
	// ReportGenuine is a flood report that no flooding member has sent before.
	ReportGenuine  = "genuine"
	ReportReplayed = "replayed"
	ReportForged   = "forged"
	ReportAltered  = "altered"
)

// The kinds of transfer. All but TransferUpload are downloads.
const (
	TransferUpload  = "photo_upload"
	TransferPreview = "preview_download"
	TransferPhoto   = "photo_download"
)

// The stages of an action, in order. It takes effect between the first two, and is undone between the last two.
// A restore copies the profile between the first two, and returns to that copy between the last two.
const (
	StageStarted  = "started"
	StageApplied  = "applied"
	StageUndoing  = "undoing"
	StageFinished = "finished"
)

// GeneratorRole is the Kind of the load generator's own TypeUsage events.
const GeneratorRole = "generator"

// Event is one line of a file. Durations are in nanoseconds.
type Event struct {
	// Time is measured from Header.Origin on the monotonic clock.
	Time time.Duration `json:"time"`
	Type Type          `json:"type"`

	Member        int               `json:"member,omitempty"`
	Presence      workload.Presence `json:"presence,omitempty"`
	Fingerprint   string            `json:"fingerprint,omitempty"`
	Message       uint64            `json:"message,omitempty"`
	Messages      []uint64          `json:"messages,omitempty"`
	Option        int               `json:"option,omitempty"`
	Totals        []int             `json:"totals,omitempty"`
	Peer          int               `json:"peer,omitempty"`
	Recipients    []int             `json:"recipients,omitempty"`
	Group         int               `json:"group,omitempty"`
	Report        uint64            `json:"report,omitempty"`
	Round         uint64            `json:"round,omitempty"`
	PreviousRound uint64            `json:"previous_round,omitempty"`
	IsCommitted   bool              `json:"committed,omitempty"`
	Fragment      int               `json:"fragment,omitempty"`
	FragmentCount int               `json:"fragment_count,omitempty"`
	SlotIndex     int               `json:"slot_index,omitempty"`
	SlotCount     int               `json:"slot_count,omitempty"`
	IsOverloaded  bool              `json:"overloaded,omitempty"`
	IsStalled     bool              `json:"stalled,omitempty"`
	IsIndexLate   bool              `json:"index_late,omitempty"`
	Size          uint64            `json:"size,omitempty"`
	Hash          string            `json:"hash,omitempty"`
	PreviewHash   string            `json:"preview_hash,omitempty"`
	Tag           string            `json:"tag,omitempty"`
	State         string            `json:"state,omitempty"`
	Kind          string            `json:"kind,omitempty"`
	Nodes         []string          `json:"nodes,omitempty"`
	Latency       time.Duration     `json:"latency,omitempty"`
	IndexAge      time.Duration     `json:"index_age,omitempty"`
	IsLive        bool              `json:"live,omitempty"`
	OfferAge      time.Duration     `json:"offer_age,omitempty"`
	CPU           time.Duration     `json:"cpu,omitempty"`
	Detail        string            `json:"detail,omitempty"`
}

// HashText returns the Hash of a message's text: 128 bits of its SHA-256, in hexadecimal.
func HashText(text string) string {
	digest := sha256.Sum256([]byte(text))
	return hex.EncodeToString(digest[:16])
}
