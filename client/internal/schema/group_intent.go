package schema

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/onion"
)

// IntentKind values are part of the disk format.
type IntentKind uint8

const (
	IntentAdd                 IntentKind = 1
	IntentRemove              IntentKind = 2
	IntentSetAdmin            IntentKind = 3
	IntentSetAnnouncementOnly IntentKind = 4
	IntentRename              IntentKind = 5
	IntentLeave               IntentKind = 6
	// IntentWelcome sends the current version to a member of the roster. It has no outcome.
	IntentWelcome        IntentKind = 7
	IntentPin            IntentKind = 8
	IntentSetDescription IntentKind = 9
	// IntentSetLink adds or closes a shared link.
	IntentSetLink  IntentKind = 10
	IntentSetTimer IntentKind = 20
)

// MaxDescriptionSize is in bytes.
const MaxDescriptionSize = franking.MaxDescriptionSize

type Intent struct {
	Kind IntentKind
	// Member is the roster entry to add, remove, update or welcome.
	Member             group.Member
	IsAnnouncementOnly bool
	WelcomeRoute       Route
	ApprovalKey        channel.Key `cbor:",omitzero"`
	// ApprovalSecret guards the channel of ApprovalKey, if the link is shared.
	ApprovalSecret onion.GuardSecret `cbor:",omitzero"`
	// RequestRound stored the request that an IntentAdd or an IntentWelcome answers.
	RequestRound uint64 `cbor:",omitzero"`
	// MissedRound is that of the first change that the member of an IntentWelcome has missed, or 0.
	MissedRound uint64 `cbor:",omitzero"`
	// Sequence, if not 0, exceeds those of the texts that precede an IntentAdd, and no later text has a lower one.
	Sequence uint64 `cbor:",omitzero"`
	// ApprovalRound was open when this admin approved the request of an IntentAdd. A decline of an earlier round sets IsDeclined.
	ApprovalRound uint64 `cbor:",omitzero"`
	IsDeclined    bool   `cbor:",omitzero"`
	// EarlierDeclineID identifies the decline of the member's previous request, if that came through a shared link and this one did not.
	EarlierDeclineID ID `cbor:",omitzero"`
	// FailsIfRemoved is set on an IntentAdd whose admin knew of no removal of its member.
	FailsIfRemoved bool `cbor:",omitzero"`
	// IsWithdrawal is set on an IntentRemove whose member has withdrawn its request, and so is not expelled.
	IsWithdrawal bool `cbor:",omitzero"`
	// HasVersion means that the member of an IntentWelcome has a version of the group.
	HasVersion bool `cbor:",omitzero"`
	// IsFromBackup is set by a restore on the intents that its backup held.
	IsFromBackup bool `cbor:",omitzero"`
	// IsProposed means that the change with Group.ProposalID covers the intent.
	IsProposed bool
	// Name is the group's new name, and PostID identifies the envelope that carries it.
	Name   string `cbor:",omitzero"`
	PostID ID     `cbor:",omitzero"`
	// TimerSeconds is that of an IntentSetTimer.
	TimerSeconds uint32 `cbor:",omitzero"`
	// PinEdit is that of an IntentPin, or of an IntentSetDescription, whose text is Description.
	PinEdit     group.PinEdit `cbor:",omitzero"`
	Description string        `cbor:",omitzero"`
	// Link is that of an IntentSetLink.
	Link *group.SharedLink `cbor:",omitzero"`
	// AdmissionSeed is the first seed of the link that admits the member of an IntentAdd without approval, or zeros.
	AdmissionSeed group.LinkSeed `cbor:",omitzero"`
}

func (i Intent) HasSameTarget(other Intent) bool {
	return i.Kind == other.Kind && i.GetTarget() == other.GetTarget()
}

func (i Intent) EditsPins() bool { return i.Kind == IntentPin || i.Kind == IntentSetDescription }

// GetTarget identifies what i changes: a member, a pinned post, the description, a link, the timer, or with zeros any other setting.
func (i Intent) GetTarget() (target [32]byte) {
	switch i.Kind {
	case IntentPin:
		copy(target[:], append(i.PinEdit.Pin.ID[:], byte(i.Kind)))
	case IntentSetLink:
		id := DeriveEpochID(i.Link.Seeds[0])
		copy(target[:], append(id[:], byte(i.Kind)))
	case IntentSetDescription, IntentSetTimer:
		target[0] = byte(i.Kind)
	default:
		target = i.Member.MemberKey
	}
	return target
}

// PrecedesAddition reports whether entry is a text that this admin wrote before it accepted the request of i.
func (i Intent) PrecedesAddition(entry *OutboxEntry) bool {
	if i.Sequence == 0 || entry.MessageID.IsZero() {
		return false
	}
	payload := entry.ParsePost()
	return payload.GetSequence() < i.Sequence
}
