package schema

import (
	"slices"

	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/group"
)

type Announcement struct {
	// NextAnnouncementRound is the round from which a post is accompanied by an announcement.
	NextAnnouncementRound uint64
	// AwaitsAnnouncement holds this member's posts back until its next announcement is stored.
	AwaitsAnnouncement bool
	// AnnouncementID identifies this member's announcement until it has read that on the current channel.
	AnnouncementID ID
	// IsNamePending is set if the newest announcement lacked the name, which a restore holds back.
	IsNamePending bool `cbor:"OwesName"`
	// IsRenamePending is set from a rename until this member has read its announcement on the current channel.
	IsRenamePending bool `cbor:",omitzero"`
	// IsPairedNamePending is set from a rename until a text has carried the name. After a loss, only texts are written again.
	IsPairedNamePending bool `cbor:"OwesPairedName,omitzero"`
	// HasSentProof is false if release 1 sent the newest announcement, which then had no author proof.
	HasSentProof bool
	// IsAnnouncementOwed means that some member lacks this member's name, and no announcement is queued.
	IsAnnouncementOwed bool `cbor:",omitzero"`
	// AnnouncedRound stored the newest separate announcement, and AnnouncementCount is the number of those in its series.
	AnnouncedRound, AnnouncementCount uint64 `cbor:",omitzero"`
	// NextProofRound is the round from which a text carries this member's proof even if that takes another record.
	NextProofRound uint64 `cbor:",omitzero"`
	// NameRenewalRound is when this admin last renewed the group's name, or 0.
	NameRenewalRound uint64 `cbor:",omitzero"`
	// HasWithheldPosts is set while TableWithheldPosts may have a post of the group.
	HasWithheldPosts bool `cbor:",omitzero"`
}

type Removal struct {
	Admin    group.Member
	Deadline PostDeadline
	// OriginalRound stored the change. Deadline has the round of its retransmission, if this member read that.
	OriginalRound uint64 `cbor:",omitzero"`
	// IsDeparture means that this member has left, and only reads the posts up to Deadline.
	IsDeparture bool `cbor:",omitzero"`
}

type splitRecord struct {
	// GapRound is the newest round whose broadcast index this member did not follow, or 0.
	GapRound uint64
	// HeardRound is the round of the newest change or post by another member, and CheckRound that of the newest check.
	HeardRound, CheckRound uint64
	// InterruptionRound starts the newest long run of uncommitted rounds since the last check, or is 0.
	InterruptionRound uint64 `cbor:",omitempty"`
	// HasPosted and IsCheckDue are cleared by a check.
	HasPosted, IsCheckDue bool
	MayBeStale            bool
	// IsUnconfirmed is set from an absence of over directory.MessageLifetime: see groupchanges/confirmation.go.
	IsUnconfirmed, IsWaitNotified bool `cbor:",omitzero"`
	// IsContested means that the member has read rival changes after that absence. It has effect only with IsUnconfirmed.
	IsContested bool `cbor:",omitzero"`
	// PreviousKeyID is set if this member could not derive the current version's key. Its checks then name the previous one.
	PreviousKeyID ID `cbor:",omitzero"`
	// Divergence is the newest refusal that set MayBeStale, or nil.
	Divergence *Divergence `cbor:",omitempty"`
}

// Divergence is an admin's answer that it had another key than this member in Round or later.
type Divergence struct {
	AdminKey [32]byte
	Round    uint64
}

type Departure struct {
	// DepartureRound stored this member's departure on the current version's channel, or is 0.
	DepartureRound uint64 `cbor:",omitzero"`
	// SuccessionRound stored this member's newest proposal to become the admin of a group without one, or is 0.
	SuccessionRound uint64 `cbor:",omitzero"`
	// UnexplainedRemovals holds the removals that a change has attributed to departures which may be among the unread posts.
	UnexplainedRemovals []HistoryEvent `cbor:",omitempty"`
	// ProbedForkKeys holds the channels on which this former member is looking for a confirmation of its departure.
	ProbedForkKeys []channel.Key `cbor:",omitempty"`
	// IsDeleted hides a group that this member deleted while its departure was incomplete, or could still be lost.
	IsDeleted bool `cbor:",omitzero"`
}

type forkRecord struct {
	// RetainedChannels and Reproposal are computed from the group's history.
	RetainedChannels []group.RetainedChannel `cbor:",omitempty"`
	Reproposal       group.Reproposal        `cbor:",omitzero"`
	// FirstUnreadRound is a lower bound on the round of each unread record of the group. It advances once a day.
	FirstUnreadRound uint64 `cbor:",omitzero"`
	// AbandonedKeyIDs identifies the discarded versions whose members this member has told so.
	AbandonedKeyIDs []ID `cbor:",omitempty"`
	// Interruption is the newest range of rounds whose records may be lost.
	Interruption RoundRange `cbor:",omitzero"`
	// LostRounds is the newest range that the servers are known to have lost.
	LostRounds RoundRange `cbor:",omitzero"`
	// IsAdopted means that the member has replaced a version with a snapshot.
	IsAdopted bool `cbor:",omitzero"`
	// ReturnRound ended this member's newest absence of over directory.MessageLifetime, or is 0.
	ReturnRound uint64 `cbor:",omitzero"`
	// DetectionRound is when this member last learned of an interruption in the background.
	DetectionRound uint64 `cbor:",omitzero"`
	// DueRenewals identifies the retained retransmissions that this member has yet to queue for their renewal.
	DueRenewals []ID `cbor:",omitempty"`

	// Resolution caches the result of grouphistory.ResolveGroup until the next index, because it holds every retained roster.
	Resolution *group.Resolution `cbor:"-"`
}

type openRequestRecord struct {
	// OpenRequests holds the unanswered requests through links that this member made with an earlier version.
	// They are read only after a removal.
	OpenRequests []*Joining `cbor:",omitempty"`
	// RequestStoredRound completed this member's newest request. That can be long after Joining.RequestRound, which queued it.
	RequestStoredRound uint64 `cbor:",omitzero"`
	// AreRequestsOverdue means that each request of a pending group has expired without an answer. An admin may still accept one.
	AreRequestsOverdue bool `cbor:",omitzero"`
	// LastVersionRound created the last version of the previous membership, or is 0. EndRound is when this member last closed the group.
	LastVersionRound, EndRound uint64 `cbor:",omitzero"`
	// SettingKeySuffix distinguishes this membership from the earlier ones with its author key.
	SettingKeySuffix []byte `cbor:",omitempty"`
}

// Audience states that this admin's texts below Sequence are for the members of Round. An addition has overtaken their uploads.
type Audience struct{ Sequence, Round uint64 }

type renewalRecord struct {
	// Audiences is ascending. Each covers a queued post that no earlier one does.
	Audiences []Audience `cbor:",omitempty"`
	// EarlierTimers holds the timers that the newest snapshot lists for the versions before it, in seconds.
	EarlierTimers []uint32 `cbor:",omitempty"`
	// CopyRound is at least the round of the newest transmission that this member has written for a RenewalRequest.
	CopyRound uint64 `cbor:",omitzero"`
	// HasDueRetransmissions means that such a retransmission was not written, or may have been lost or refused.
	HasDueRetransmissions bool `cbor:"OwesCopies,omitzero"`
}

// EarlierFork holds what those releases stored about forks.
type EarlierFork struct {
	ForkWatches []EarlierForkWatch     `cbor:",omitempty"`
	ForkWarning struct{ Round uint64 } `cbor:",omitzero"`
}

type EarlierForkWatch struct {
	SuccessorID, WithdrawnID   ID
	ClaimedIDs                 []ID
	FirstLostRound, FirstRound uint64
	IsRivalEmpty               bool
}

func (w EarlierForkWatch) HasRival() bool {
	return !w.IsRivalEmpty && slices.ContainsFunc(w.ClaimedIDs, func(id ID) bool { return id != w.SuccessorID && id != w.WithdrawnID })
}
