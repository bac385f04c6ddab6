// Package reportwire holds the formats that carry a report to moderation and its answers back.
//
//  1. The reporter calls [Filing.Seal] and performs the writes, in any order and any rounds.
//     [VerifyAcknowledgement] checks the mailbox's signature on each.
//  2. The mailbox uses [CountFragments] to hand complete reports to moderation.
//  3. Moderation calls [OpenRecords] and [SealAnswer].
//  4. The reporter reads [AnswerSecret.DeriveAddress] and calls [OpenAnswer] on each record.
//
// Sealing is deterministic, so a third party who is given a Filing can repeat steps 1 and 4.
// The package does no I/O and reads no clock. docs/reports.md specifies the formats.
//
// The mailbox acknowledges only the first count records of a report's address, which are those that it streams. So a full
// set of acknowledgements, less than 30 days apart, implies that moderation was sent the report. A report that cannot be
// decrypted names no answer address, and is only counted.
package reportwire

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/sealbox"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

const (
	formatVersion = 1
	// A fragment is version || index || count || a chunk of the sealed box.
	fragmentHeaderSize = 3
	// The plaintext is answer secret || category || report size (2 bytes) || report || attachments || zeros.
	categoryOffset      = 32
	plaintextHeaderSize = categoryOffset + 1 + 2
	// maxPayloadSize takes at most 64 fragments of the least record_body_size.
	maxPayloadSize = franking.MaxReportSize + attachmentsHeaderSize + MaxAttachmentsSize

	labelReport       = "hush/v1/report\x00"
	labelAddress      = "hush/v1/report-address\x00"
	labelEphemeral    = "hush/v1/report-ephemeral\x00"
	labelAnswerSecret = "hush/v1/answer-secret\x00"
)

// Secret is the reporter's randomness for one report, kept across all of its attempts.
type Secret [32]byte

// NewSecret returns a random secret.
func NewSecret() (secret Secret) {
	rand.Read(secret[:])
	return secret
}

// DeriveAnswerSecret returns the part of the secret that moderation learns.
func (s Secret) DeriveAnswerSecret() AnswerSecret {
	return symmetric.ComputeMAC(s[:], []byte(labelAnswerSecret))
}

// Filing is one attempt to deliver a report.
type Filing struct {
	Secret Secret
	// Attempt is raised to send the report again. Attempts share one answer address, and nothing
	// that the mailbox can see links them.
	Attempt  uint32
	Category Category
	// Report is the output of franking.Report.Encode.
	Report []byte
	// Attachments is an encoded hushpb.ReportAttachments, or empty.
	Attachments []byte
}

// Seal returns the writes that carry the report to one fresh address.
// recipient should be the newest directory of the current round.
func (f Filing) Seal(network *directory.Network, recipient *directory.Directory) ([]onion.Operation, error) {
	if !f.Category.IsValid() || len(f.Report) > franking.MaxReportSize {
		return nil, fmt.Errorf("report has category %d and %d bytes, expected a valid category and at most %d bytes",
			f.Category, len(f.Report), franking.MaxReportSize)
	}
	if len(f.Attachments) > MaxAttachmentsSize {
		return nil, fmt.Errorf("attachments have %d bytes, expected at most %d", len(f.Attachments), MaxAttachmentsSize)
	}
	bodySize, payload := network.OnionLayout.RecordBodySize, slices.Concat(f.Report, frameAttachments(f.Attachments))
	chunkSize, count := bodySize-fragmentHeaderSize, ComputeFragmentCount(bodySize, len(payload))
	answerSecret := f.Secret.DeriveAnswerSecret()
	plaintext := make([]byte, count*chunkSize-sealbox.Overhead)
	copy(plaintext, answerSecret[:])
	plaintext[categoryOffset] = byte(f.Category)
	binary.BigEndian.PutUint16(plaintext[categoryOffset+1:], uint16(len(f.Report)))
	copy(plaintext[plaintextHeaderSize:], payload)

	// Every input affects the address, so two different boxes never share one.
	inputs := slices.Concat(binary.BigEndian.AppendUint32(nil, f.Attempt), recipient.ModerationKey[:], plaintext)
	address := symmetric.ComputeMAC(f.Secret[:], []byte(labelAddress), inputs)
	ephemeralSecret := symmetric.ComputeMAC(f.Secret[:], []byte(labelEphemeral), inputs)
	box, err := sealbox.Seal(recipient, ephemeralSecret, encodeContext(network, address[:]), plaintext)
	if err != nil {
		return nil, err
	}
	writes := make([]onion.Operation, count)
	for index := range writes {
		body := slices.Concat([]byte{formatVersion, byte(index), byte(count)}, box[index*chunkSize:][:chunkSize])
		writes[index] = onion.Operation{
			Kind: onion.OperationWrite, Address: address, WriteID: deriveWriteID(body), Bucket: onion.BucketReport, Body: body,
		}
	}
	return writes, nil
}

// NewAcknowledgement returns what the mailbox operator signs for a fragment that round stored.
func NewAcknowledgement(address [onion.AddressSize]byte, body []byte, round uint64) *hushpb.ReportAcknowledgement {
	bodyHash := sha256.Sum256(body)
	return &hushpb.ReportAcknowledgement{BodyHash: bodyHash[:], Round: round, Address: address[:]}
}

// VerifyAcknowledgement checks the Round and Signature of the onion.Result that answered write.
func VerifyAcknowledgement(network *directory.Network, write onion.Operation, round uint64, signature []byte) error {
	acknowledgement := NewAcknowledgement(write.Address, write.Body, round)
	return network.Verify(directory.Mailbox, &hushpb.Signed{Payload: hushpb.Marshal(acknowledgement), Signature: signature}, acknowledgement)
}

// CountFragments returns the number of fragments of the report that body belongs to, or 0 if body
// is not a fragment.
func CountFragments(body []byte) int {
	if len(body) <= fragmentHeaderSize || body[0] != formatVersion || body[1] >= body[2] ||
		int(body[2]) > ComputeFragmentCount(len(body), maxPayloadSize) {
		return 0
	}
	return int(body[2])
}

// reassembleBox returns the sealed box whose fragments are bodies, in any order, or nil.
func reassembleBox(bodies [][]byte) []byte {
	chunks := make([][]byte, len(bodies))
	for _, body := range bodies {
		if CountFragments(body) != len(bodies) || chunks[body[1]] != nil {
			return nil
		}
		chunks[body[1]] = body[fragmentHeaderSize:]
	}
	return slices.Concat(chunks...)
}

// Opened is what moderation learns from a Filing. Report is not yet parsed or verified.
type Opened struct {
	AnswerSecret AnswerSecret
	Category     Category
	Report       []byte
	// Attachments may be nil.
	Attachments *hushpb.ReportAttachments
}

// OpenRecords reassembles and decrypts records. The result is nil for a malformed one, which cannot be answered.
func OpenRecords(network *directory.Network, findKeys sealbox.KeyFinder, records []*hushpb.ReportRecord) []*Opened {
	contexts, boxes := make([][]byte, len(records)), make([][]byte, len(records))
	for index, record := range records {
		contexts[index], boxes[index] = encodeContext(network, record.Address), reassembleBox(record.Bodies)
	}
	opened := make([]*Opened, len(records))
	for index, plaintext := range sealbox.OpenBatch(findKeys, contexts, boxes) {
		opened[index] = parsePlaintext(plaintext)
	}
	return opened
}

func parsePlaintext(plaintext []byte) *Opened {
	if len(plaintext) < plaintextHeaderSize {
		return nil
	}
	category, reportSize := Category(plaintext[categoryOffset]), int(binary.BigEndian.Uint16(plaintext[categoryOffset+1:]))
	if !category.IsValid() || reportSize > len(plaintext)-plaintextHeaderSize {
		return nil
	}
	payload := plaintext[plaintextHeaderSize:]
	return &Opened{AnswerSecret(plaintext), category, payload[:reportSize:reportSize], parseAttachments(payload[reportSize:])}
}

// ComputeFragmentCount returns the number of writes that carry a report of reportSize bytes, attachments included.
func ComputeFragmentCount(bodySize, reportSize int) int {
	chunkSize := bodySize - fragmentHeaderSize
	return (sealbox.Overhead + plaintextHeaderSize + reportSize + chunkSize - 1) / chunkSize
}

// deriveWriteID makes a repeated write of the same ciphertext idempotent.
func deriveWriteID(body []byte) [onion.WriteIDSize]byte {
	sum := sha256.Sum256(body)
	return [onion.WriteIDSize]byte(sum[:])
}

func encodeContext(network *directory.Network, address []byte) []byte {
	return slices.Concat([]byte(labelReport), network.ID[:], address)
}
