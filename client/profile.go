package client

import (
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/textfold"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// profileVersion is the version of the records in a store, and so of a backup.
const profileVersion = 2

type profileRecord struct {
	Version    int
	Name       string
	MemberSeed [32]byte
	MemberKey  [32]byte
	// Identity is the X3DH identity key.
	Identity    ratchet.KeyPair
	BucketValue uint32
	// Membership is nil until Join has succeeded. It lacks the fields that are in tableDocuments.
	Membership *session.Membership
	// BlockedMembers holds fingerprints. It and BlockHistory are computed from the registers, as Name is.
	BlockedMembers []string
	BlockHistory   blockHistory `cbor:",omitempty"`
	WarnedUnixMs   uint64
	DataUsage      DataUsage `cbor:",omitzero"`
	// IsSuspended holds from the entry's refusal until the session is online again.
	IsSuspended bool           `cbor:",omitzero"`
	Suspension  sanctionRecord `cbor:",omitzero"`
	// FirstProofRound is the round from which peers must prove their member keys. It is 0 until a
	// profile from before such proofs is first opened.
	FirstProofRound uint64
	// RestoredRound is when the profile was last restored from a backup, or 0.
	RestoredRound uint64
	// OtherCopyRound stored the newest log entry of another copy that a replay has read, or is 0.
	OtherCopyRound uint64 `cbor:",omitzero"`
	// LogKey starts as zeros in a profile that is older than the profile log, and otherwise at random.
	LogKey account.LogKey
	HasLog bool
	// FileID is the store.GetFileID of the last opening. IsCopied holds from its change until the log has been read.
	FileID   string `cbor:",omitzero"`
	IsCopied bool   `cbor:",omitzero"`
	// Replay and Restoration are normally nil.
	Replay      *replayRecord
	Restoration *restorationRecord
	// OtherReadMarks is set only in a profile of the third release, until importProfile.
	OtherReadMarks map[identifier]account.Mark `cbor:",omitempty"`
	// HasReportCopies is false until the reports of a release that copied none are queued.
	HasReportCopies bool `cbor:",omitzero"`
	// ReportSeriesRounds holds the rounds in which any copy began a series, in ascending order: see report_copy.go.
	ReportSeriesRounds []uint64 `cbor:",omitempty"`
}

// sanctionRecord is a Sanction.
type sanctionRecord struct {
	Reason  Category `cbor:"reason,omitempty"`
	Contact string   `cbor:"contact,omitempty"`
}

func (*profileRecord) GetKey() []byte { return tableProfile.buildKey() }

// normalizeName validates a name that this member typed.
func normalizeName(name string) (string, error) {
	name = norm.NFC.String(strings.TrimSpace(name))
	switch {
	case !textfold.HasVisibleCharacter(name):
		return "", fmt.Errorf("%w: the name is empty, or has only invisible characters", ErrInvalidArgument)
	case len(name) > MaxNameSize:
		return "", fmt.Errorf("%w: the name has %d bytes, and the limit is %d", ErrLimitExceeded, len(name), MaxNameSize)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return "", fmt.Errorf("%w: the name has a control character or invalid UTF-8", ErrInvalidArgument)
	}
	return name, nil
}

func normalizeFingerprint(member string) string {
	return textfold.FoldIdentifier(member)
}

// isNameHeld reports whether the display name may be older than the one that others know.
func (p *profileRecord) isNameHeld() bool {
	return p.Replay != nil || p.Restoration != nil && !p.Restoration.IsNameConfirmed
}

func (p *profileRecord) getBackupTime() time.Time {
	if p.Restoration == nil {
		return time.Time{}
	}
	return time.UnixMilli(p.Restoration.BackupMs)
}

func (p *profileRecord) newNamePayload() *hushpb.Payload {
	return newContentPayload(franking.Content{Kind: franking.KindDisplayName, Text: p.Name})
}

// newAnnouncementPayload returns a payload with this member's name, or an empty one while that is held back.
func (p *profileRecord) newAnnouncementPayload() *hushpb.Payload {
	if p.isNameHeld() {
		return new(hushpb.Payload)
	}
	return p.newNamePayload()
}
