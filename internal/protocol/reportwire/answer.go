package reportwire

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

const (
	// ReviewPeriod is the time from a report's round to its due date.
	ReviewPeriod = 72 * time.Hour
	// answerDelay runs from the close of a report's round to the opening of its answer's round, by
	// which the mailbox tier must hold the answer.
	answerDelay = time.Second

	// The plaintext is signature || payload size (1 byte) || payload || zeros.
	answerHeaderSize = ed25519.SignatureSize + 1

	// The labels carry the format version.
	labelAnswerAddress = "hush/v1/answer-address\x00"
	labelAnswerKey     = "hush/v1/answer-key\x00"
	labelFilingHash    = "hush/v1/filing-hash\x00"

	filingHashSize = 16
)

// ErrInvalidAnswer means that a record is not moderation's answer to this report. Skip it and read on.
var ErrInvalidAnswer = errors.New("record is not a valid answer to the report")

// AnswerSecret determines where the answers to a report are written, and their encryption key.
// A report carries this preimage and never an address, so it cannot aim answers at another mailbox.
type AnswerSecret [32]byte

// DeriveAddress returns the mailbox address of the answers.
func (s AnswerSecret) DeriveAddress() [onion.AddressSize]byte {
	return symmetric.ComputeMAC(s[:], []byte(labelAnswerAddress))
}

func (s AnswerSecret) deriveKey() [32]byte { return symmetric.ComputeMAC(s[:], []byte(labelAnswerKey)) }

// Answer is a verified hushpb.ReportAnswer.
type Answer struct {
	// Signed is the transferable proof. VerifyAnswer rebuilds the other fields from it.
	Signed      *hushpb.Signed
	Verdict     franking.Verdict
	ReportRound uint64
	// DueRound is not 0 if the report joined a case. A resolution then follows.
	DueRound   uint64
	Resolution Resolution
	// FilingHash is zero in an answer of the first two releases.
	FilingHash [filingHashSize]byte `cbor:",omitzero"`
}

// HasFilingHash reports whether a names the secret and category of its report.
func (a Answer) HasFilingHash() bool { return a.FilingHash != [filingHashSize]byte{} }

// IsForOtherFiling reports whether a names another secret or category than filing's.
func (a Answer) IsForOtherFiling(filing Filing) bool {
	return a.HasFilingHash() && !bytes.Equal(a.FilingHash[:], HashFiling(filing.Secret.DeriveAnswerSecret(), filing.Category))
}

// IsFinal reports whether moderation owes no further answer. Only a suspension can follow one that IsAmendable.
func (a Answer) IsFinal() bool {
	return a.Resolution != ResolutionNone || a.Verdict == franking.VerdictRejected || a.Verdict == franking.VerdictExpired
}

// IsAmendable reports whether a moderator can still replace a's resolution by suspending the sender.
func (a Answer) IsAmendable() bool {
	return a.Resolution != ResolutionNone && a.Resolution != ResolutionSuspended
}

// Supersedes reports whether a should replace held, which may be the zero Answer. The answers to
// several attempts can arrive in any order.
func (a Answer) Supersedes(held Answer) bool { return a.computeRank() > held.computeRank() }

func (a Answer) computeRank() int {
	switch {
	case a.Resolution == ResolutionSuspended:
		return 5
	case a.Resolution != ResolutionNone:
		return 4
	case a.DueRound != 0:
		return 3
	case a.IsFinal():
		return 2
	case a.Verdict == franking.VerdictUnavailable:
		return 1
	}
	return 0
}

// ComputeDueRound returns the DueRound of an answer, which is 0 if verdict opens no case.
func ComputeDueRound(network *directory.Network, verdict franking.Verdict, reportRound uint64) uint64 {
	if verdict != franking.VerdictVerified && verdict != franking.VerdictEntryFault {
		return 0
	}
	return reportRound + network.CountRounds(ReviewPeriod)
}

// HashReport returns the ReportHash of an answer to the encoded report.
func HashReport(report []byte) []byte {
	sum := sha256.Sum256(report)
	return sum[:]
}

// HashFiling returns the FilingHash of an answer. It tells apart the reports of one message, whose encodings are equal.
func HashFiling(secret AnswerSecret, category Category) []byte {
	sum := symmetric.ComputeMAC(secret[:], []byte(labelFilingHash), []byte{byte(category)})
	return sum[:filingHashSize]
}

// SealAnswer returns the mailbox record that carries a signed hushpb.ReportAnswer. It is
// deterministic, so the mailbox stores a repeated answer once. The caller sets VisibleRound.
func SealAnswer(network *directory.Network, secret AnswerSecret, signed *hushpb.Signed) *hushpb.AnswerRecord {
	body := make([]byte, network.OnionLayout.RecordBodySize)
	copy(body[symmetric.Overhead:], slices.Concat(signed.Signature, []byte{byte(len(signed.Payload))}, signed.Payload))
	symmetric.Seal(secret.deriveKey(), network.ID[:], body)
	address, writeID := secret.DeriveAddress(), deriveWriteID(body)
	return &hushpb.AnswerRecord{Address: address[:], WriteId: writeID[:], Body: body}
}

// OpenAnswer decrypts and verifies a record body that was read from secret.DeriveAddress.
func OpenAnswer(network *directory.Network, secret AnswerSecret, report, body []byte) (Answer, error) {
	plaintext, ok := symmetric.Open(secret.deriveKey(), network.ID[:], slices.Clone(body))
	if !ok || len(plaintext) < answerHeaderSize {
		return Answer{}, ErrInvalidAnswer
	}
	payloadSize, padded := int(plaintext[ed25519.SignatureSize]), plaintext[answerHeaderSize:]
	if payloadSize > len(padded) {
		return Answer{}, ErrInvalidAnswer
	}
	return VerifyAnswer(network, report, &hushpb.Signed{Payload: padded[:payloadSize], Signature: plaintext[:ed25519.SignatureSize]})
}

// VerifyAnswer checks that moderation signed an answer to the encoded report. It needs no secret.
func VerifyAnswer(network *directory.Network, report []byte, signed *hushpb.Signed) (Answer, error) {
	var document hushpb.ReportAnswer
	if network.Verify(directory.Moderation, signed, &document) != nil || !bytes.Equal(document.ReportHash, HashReport(report)) {
		return Answer{}, ErrInvalidAnswer
	}
	verdict := franking.Verdict(document.Verdict)
	if uint32(verdict) != document.Verdict || !verdict.IsValid() || document.Resolution > uint32(ResolutionSuspended) {
		return Answer{}, ErrInvalidAnswer
	}
	// Moderation cannot avoid an overdue report by choosing its due date.
	if document.DueRound != ComputeDueRound(network, verdict, document.ReportRound) || document.DueRound == 0 && document.Resolution != 0 {
		return Answer{}, ErrInvalidAnswer
	}
	answer := Answer{Signed: signed, Verdict: verdict, ReportRound: document.ReportRound, DueRound: document.DueRound, Resolution: Resolution(document.Resolution)}
	copy(answer.FilingHash[:], document.FilingHash)
	return answer, nil
}

// ComputeAnswerRound returns the first round in which the verdict on a report that was completed in
// reportRound can be read, whatever the verdict. A backlog or an outage postpones it.
func ComputeAnswerRound(network *directory.Network, reportRound uint64) uint64 {
	return reportRound + 1 + network.CountRoundsCeil(answerDelay)
}
