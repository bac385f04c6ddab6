// Package summary computes the figures of a run, and adds the result of package check.
// It needs nothing but the history files.
package summary

import (
	"cmp"
	"fmt"
	"time"

	"hushmarket.example/hush/internal/bench/check"
	"hushmarket.example/hush/internal/bench/history"
)

// Version is the version of the JSON encoding of a Summary.
const Version = 1

// The keys of Summary.Latencies. Each runs from the scheduled time, and is infinite for a request without an answer. The
// stages omit messages that were never read, or were read over 64 rounds after their index.
const (
	// SendToRead ends when the recipient's client shows the verified message. It has every delivery between two online
	// members.
	SendToRead            = "send_to_read"
	SendToReadOneFragment = "send_to_read_one_fragment"
	// SendToReadIsolated has the one-fragment messages whose sender and recipient have no other within 4 s.
	SendToReadIsolated = "send_to_read_isolated"
	// SendToReadAlwaysOnline has the deliveries of SendToRead whose sender and recipient stay online from the send until
	// the run ends. So its maximum includes no time in which an app was closed.
	SendToReadAlwaysOnline = "send_to_read_always_online"
	// PhoneSendToRead has the deliveries of SendToRead from one phone to another.
	PhoneSendToRead = "phone_send_to_read"
	// OpenToCurrent runs from the start of a phone's open until it has shown every message that was sent before. It has each
	// open with such a message unread, and is infinite if the open ends first.
	OpenToCurrent = "open_to_current"
	// NightToCurrent and LongAbsenceToCurrent have the samples of OpenToCurrent after those absences. LongAbsenceToNewest
	// ends when the last waiting message of each conversation is shown.
	NightToCurrent       = "night_to_current"
	LongAbsenceToCurrent = "long_absence_to_current"
	LongAbsenceToNewest  = "long_absence_to_newest"
	// ConnectToRead starts when an offline recipient connects.
	ConnectToRead = "connect_to_read"
	// SendToAttempt ends when the first fragment gets a slot.
	SendToAttempt = "send_to_attempt"
	// SendToDelivered ends when the sender has verified the mailbox's acknowledgement.
	SendToDelivered = "send_to_delivered"
	// Receipt runs from the first sending of a submission, cover included. Refused submissions are left out.
	Receipt = "receipt"
	// Verdict and FloodVerdict end when the reporter has verified the verdict.
	Verdict      = "verdict"
	FloodVerdict = "flood_verdict"
	// These two add up to FloodVerdict. The first is the queue of the flooding member, and ends when the report's first
	// fragment gets a slot. The second is the time that the network takes.
	FloodSlotWait       = "flood_slot_wait"
	FloodWriteToVerdict = "flood_write_to_verdict"

	// PhotoUpload ends with the last acknowledgement. PreviewDownload starts when the recipient has the text and the upload has
	// ended, and PhotoDownload when it has the preview. A download is infinite if the run ends first.
	PhotoUpload     = history.TransferUpload
	PreviewDownload = history.TransferPreview
	PhotoDownload   = history.TransferPhoto

	// These four add up to SendToReadOneFragment, for a read through the mix.
	// Their boundaries are the first attempt, the recipient's index of the round that stored it, and the slot of the
	// successful read.
	StageSlotWait      = "stage_1_slot_wait"
	StageWriteToIndex  = "stage_2_write_to_index"
	StageIndexToRead   = "stage_3_index_to_read"
	StageReadToDisplay = "stage_4_read_to_display"
	// These two add up to StageWriteToIndex, and compare the generator's wall clock with the entry's.
	WriteToClose = "write_to_close"
	CloseToIndex = "close_to_index"

	// For a live read, these three follow StageSlotWait.
	// The second includes the wait for a free live slot, and the third that for the round's key and for earlier records.
	LiveWriteToOffer    = "live_2_write_to_offer"
	LiveOfferToAnswer   = "live_3_offer_to_answer"
	LiveAnswerToDisplay = "live_4_answer_to_display"
	// CloseToOffer follows WriteToClose.
	CloseToOffer = "close_to_offer"
	// CloseToDecision has one sample for each committed round and slice. It ends when a member first has the decision or its index.
	CloseToDecision = "close_to_decision"
)

var latencyNames = []string{
	SendToRead, SendToReadOneFragment, SendToReadIsolated, SendToReadAlwaysOnline, PhoneSendToRead,
	OpenToCurrent, NightToCurrent, LongAbsenceToNewest, LongAbsenceToCurrent,
	ConnectToRead, SendToAttempt, SendToDelivered, Receipt, Verdict, FloodVerdict, FloodSlotWait, FloodWriteToVerdict,
	PhotoUpload, PreviewDownload, PhotoDownload,
	StageSlotWait, LiveWriteToOffer, LiveOfferToAnswer, LiveAnswerToDisplay, StageWriteToIndex, StageIndexToRead, StageReadToDisplay,
	WriteToClose, CloseToDecision, CloseToOffer, CloseToIndex,
}

// Summary is the result of a run. Rates, latencies and usage cover the phases. Counts and violations
// also cover the warm-up and the drain.
type Summary struct {
	Version  int    `json:"version"`
	Workload string `json:"workload"`
	Seed     uint64 `json:"seed"`
	// The figures describe DurationSeconds of the phases, from FromSeconds.
	FromSeconds     float64 `json:"from_seconds,omitempty"`
	DurationSeconds float64 `json:"duration_seconds"`
	// The figures describe IncludedSlices of the run's TotalSlices.
	IncludedSlices int `json:"included_slices"`
	TotalSlices    int `json:"total_slices"`
	// StartSkewSeconds is the time between the starts of the first and the last slice, by their wall clocks.
	// Rates count that time, less the warm-up, as part of the measured period.
	StartSkewSeconds float64 `json:"start_skew_seconds"`

	// Members is keyed by presence.
	Members map[string]int `json:"members"`
	// Messages is keyed by "sent", "delivered", "failed" and "read".
	Messages map[string]int `json:"messages"`
	// Verdicts is keyed by report kind and verdict, as in "forged/rejected".
	Verdicts map[string]int `json:"verdicts"`
	// Transfers is keyed by kind and stage, as in "photo_upload/finished".
	Transfers map[string]int `json:"transfers,omitempty"`
	// Uploads is nil if no upload was scheduled in the measured period.
	Uploads *Uploads `json:"uploads,omitempty"`
	// Rounds is keyed by "committed", "aborted", "skipped", and "epochs" for the epochs that they span.
	Rounds map[string]int `json:"rounds"`
	// Outcomes counts how the submissions with real write slots ended, and ReadOutcomes those with real read slots.
	Outcomes     map[string]int `json:"outcomes"`
	ReadOutcomes map[string]int `json:"read_outcomes"`
	// WasOverloaded means that the entry reduced the slot rate at some time.
	WasOverloaded bool `json:"overloaded"`
	// LateIndexShare is the share of foreground submissions that were filled without the previous round's index.
	LateIndexShare float64 `json:"late_index_share"`
	// LiveShare is the share of the reads by online members that live reads delivered.
	LiveShare float64 `json:"live_share"`

	// RefusedShare is the share of the submissions with real slots that were refused during the phases.
	RefusedShare float64 `json:"refused_share"`
	// LongestGapSeconds is the longest time during the phases in which no member of some slice read a message.
	LongestGapSeconds float64 `json:"longest_gap_seconds"`

	MessagesPerSecond float64                `json:"messages_per_second"`
	OnionsPerSecond   float64                `json:"onions_per_second"`
	VerdictsPerSecond float64                `json:"verdicts_per_second"`
	OpensPerSecond    float64                `json:"opens_per_second,omitempty"`
	Latencies         map[string]Percentiles `json:"latencies"`
	// Timeline divides the phases into equal windows.
	Timeline []Window `json:"timeline"`
	// FaultCounts is keyed by kind. Faults describes each, unless there are more than maxListedFaultCount.
	FaultCounts map[string]int `json:"fault_counts"`
	Faults      []Fault        `json:"faults"`

	// Roles is keyed by operator, and by history.GeneratorRole.
	Roles         map[string]Usage `json:"roles"`
	XMicroseconds float64          `json:"x_microseconds"`
	// The server costs are set only if all slices are included and the servers were sampled.
	ServerMicrosecondsPerOnion    float64 `json:"server_microseconds_per_onion,omitempty"`
	ServerXPerOnion               float64 `json:"server_x_per_onion,omitempty"`
	GeneratorMicrosecondsPerOnion float64 `json:"generator_microseconds_per_onion,omitempty"`
	// ClientBytesPerSecond is the mean of bytes sent plus bytes received, keyed by presence.
	ClientBytesPerSecond map[string]float64 `json:"client_bytes_per_second"`
	// PhoneData is nil without emulated links, and if too few opens ended.
	*PhoneData

	*check.Result
}

// Fault gives the latencies of the requests that were scheduled in the 30 s around a fault's start.
type Fault struct {
	AtSeconds float64                `json:"at_seconds"`
	Kind      string                 `json:"kind"`
	Nodes     []string               `json:"nodes"`
	Latencies map[string]Percentiles `json:"latencies"`
	// QueuedUploads runs from the fault's start until the end of each upload that was unfinished then.
	QueuedUploads Percentiles `json:"queued_uploads,omitzero"`
}

// Usage describes the processes of one role.
type Usage struct {
	ProcessCount int `json:"process_count"`
	// Cores is their total CPU time per second.
	Cores float64 `json:"cores"`
	// PeakBytes is the largest sampled resident size of any one of them.
	PeakBytes uint64 `json:"peak_bytes"`
}

// SummarizeFiles merges and checks the history files of one run. externalFaultTimes are the times, from
// the start of the first phase, of faults that the histories do not record. They excuse no violation.
func SummarizeFiles(paths []string, externalFaultTimes ...time.Duration) (*Summary, error) {
	return SummarizePeriod(paths, 0, 0, externalFaultTimes...)
}

// SummarizePeriod is SummarizeFiles with the figures of only a period of the phases. If until is 0, it lasts to their end.
func SummarizePeriod(paths []string, from, until time.Duration, externalFaultTimes ...time.Duration) (*Summary, error) {
	checker, figures := check.New(), &sliceState{totals: newTotals()}
	figures.from, figures.duration = from, cmp.Or(until, never)
	for _, faultTime := range externalFaultTimes {
		figures.faults = append(figures.faults, history.Event{Time: faultTime, Kind: "external"})
	}
	if err := history.VisitFiles(paths, checker, figures); err != nil {
		return nil, err
	}
	if from < 0 || from >= figures.duration {
		return nil, fmt.Errorf("the period starts at %v, expected a time from 0s and before its end at %v", from, figures.duration)
	}
	figures.Result = checker.FinishRun()
	return figures.finishSummary(), nil
}
