package schema

import (
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/ratchet"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/textfold"
	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// ProfileVersion is the version of the records in a store, and so of a backup.
const ProfileVersion = 3

type Profile struct {
	Version    int
	Name       string
	MemberSeed [32]byte
	MemberKey  [32]byte
	// Identity is the X3DH identity key.
	Identity    ratchet.KeyPair
	BucketValue uint32
	// Membership is nil until Join has succeeded. It lacks the fields that are in TableDocuments.
	Membership *session.Membership
	// BlockedMembers holds fingerprints. It and BlockHistory are computed from the registers, as Name is.
	BlockedMembers []string
	BlockHistory   BlockHistory `cbor:",omitempty"`
	WarnedUnixMs   uint64
	DataUsage      DataUsage `cbor:",omitzero"`
	// IsSuspended holds from the entry's refusal until the session is online again.
	IsSuspended bool     `cbor:",omitzero"`
	Suspension  Sanction `cbor:",omitzero"`
	// FirstProofRound is the round from which peers must prove their member keys. It is 0 until a
	// profile from before such proofs is first opened.
	FirstProofRound uint64
	// RestoredRound is when the profile was last restored from a backup, or 0.
	RestoredRound uint64
	// RestoredBackupIDs identifies the files of the newest restores from which the profile descends.
	RestoredBackupIDs []ID `cbor:",omitempty"`
	// OtherCopyRound stored the newest log entry of another copy that a replay has read, or is 0.
	OtherCopyRound uint64 `cbor:",omitzero"`
	// LogKey starts as zeros in a profile that is older than the profile log, and otherwise at random.
	LogKey account.LogKey
	HasLog bool
	// EvictedKeysRound logged the newest start or checkpoint of a membership that this copy has evicted. It is 0 if that is unknown.
	EvictedKeysRound uint64 `cbor:",omitzero"`
	// LostKeysTimestamp follows each membership's register whose start or checkpoint the servers may have lost.
	LostKeysTimestamp account.Timestamp `cbor:",omitzero"`
	// FileID is the store.GetFileID of the last opening. IsCopied holds from its change until the log has been read.
	FileID   string `cbor:",omitzero"`
	IsCopied bool   `cbor:",omitzero"`
	// Branch orders what this copy writes before it has read the log.
	Branch account.Branch `cbor:",omitzero"`
	// Replay and Restoration are normally nil.
	Replay      *Replay
	Restoration *Restoration
	// OtherReadMarks is set only in a profile of the third release, until ImportProfile.
	OtherReadMarks map[ID]account.Mark `cbor:",omitempty"`
	// HasReportBackups is false until the reports of a release that copied none are queued.
	HasReportBackups bool `cbor:"HasReportCopies,omitzero"`
	// ReportSeriesRounds holds the rounds in which any copy began a series, in ascending order: see reports/backup.go.
	ReportSeriesRounds []uint64 `cbor:",omitempty"`
}

// Sanction is a Sanction.
type Sanction struct {
	Reason  Category  `cbor:"reason,omitempty"`
	Contact string    `cbor:"contact,omitempty"`
	EndsAt  time.Time `cbor:"ends_at,omitzero"`
}

func (*Profile) GetKey() []byte { return TableProfile.BuildKey() }

// NormalizeName validates a name that this member typed.
func NormalizeName(name string) (string, error) {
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

func NormalizeFingerprint(member string) string {
	return textfold.FoldIdentifier(member)
}

// IsNameHeld reports whether the display name may be older than the one that others know.
func (p *Profile) IsNameHeld() bool {
	return p.Replay != nil || p.Restoration != nil && !p.Restoration.IsNameConfirmed
}

func (p *Profile) GetBackupTime() time.Time {
	if p.Restoration == nil {
		return time.Time{}
	}
	return time.UnixMilli(p.Restoration.BackupMs)
}

func (p *Profile) NewNamePayload() *hushpb.Payload {
	return payloads.NewContentPayload(franking.Content{Kind: franking.KindDisplayName, Text: p.Name})
}

// NewAnnouncementPayload returns a payload with this member's name, or an empty one while that is held back.
func (p *Profile) NewAnnouncementPayload() *hushpb.Payload {
	if p.IsNameHeld() {
		return new(hushpb.Payload)
	}
	return p.NewNamePayload()
}

// Replay exists from the time that a profile is known to be old until it has read the log to its end.
type Replay struct {
	// FirstRound is the first round of which the profile may lack something.
	FirstRound uint64
	// NoticeRound is the newest round that the replay's notice covers.
	NoticeRound uint64 `cbor:",omitzero"`
	// HasReadName is set once an entry of another copy has held the display name, which earlier releases refreshed first.
	HasReadName bool `cbor:",omitzero"`
	// IsMove means that the profile stopped at its backup, and lacks nothing unless the log shows another copy.
	// The outbox and the intents are then kept, and wait for the log.
	IsMove bool `cbor:",omitzero"`
	// PreviousRestoredRound is Profile.RestoredRound as of such a backup.
	PreviousRestoredRound uint64 `cbor:",omitzero"`
}

// IsKnownOutdated reports whether a restore or a copy of the files preceded this run, which has yet to read the log.
func (r *Profile) IsKnownOutdated() bool { return r.Replay != nil || r.IsCopied }

// Restoration exists from Restore until ConfirmRestore.
type Restoration struct {
	BackupMs int64
	// IsNameConfirmed is set by SetDisplayName.
	IsNameConfirmed bool
	// IsMove is set for a backup from WriteMoveBackup.
	IsMove bool
}

// IsOwnDeparture reports whether sent repeats a result of AnnounceMembershipEnd.
func (p *Profile) IsOwnDeparture(sent *SentEnvelope) bool {
	envelope, payload := sent.ParseRetransmission()
	return group.HasAuthorPrefix(envelope, p.MemberKey) && payload.GetHasLeft()
}

// IsRestricted reports whether g has a version, in which only others can post.
func (p *Profile) IsRestricted(g *Group) bool {
	if g.State == nil || !g.State.IsAnnouncementOnly {
		return false
	}
	self, _ := g.State.FindMember(p.MemberKey)
	return !self.IsAdmin
}

// AddReportSeries also drops the series whose copies precede firstLiveRound.
func (p *Profile) AddReportSeries(network *directory.Network, seriesRound, firstLiveRound uint64) {
	if index, isKnown := slices.BinarySearch(p.ReportSeriesRounds, seriesRound); !isKnown {
		p.ReportSeriesRounds = slices.DeleteFunc(slices.Insert(p.ReportSeriesRounds, index, seriesRound), func(round uint64) bool {
			return channel.FindPeriod(network, round, true).LastRound < firstLiveRound
		})
	}
}
