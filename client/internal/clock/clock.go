package clock

import (
	"time"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/internal/protocol/directory"
)

// Progress is saved with every other record, so a round that changes nothing else costs no write.
type Progress struct {
	// The cursors account for every write in the member's bucket up to IndexRound, and for every
	// broadcast write up to BroadcastRound.
	IndexRound, BroadcastRound uint64
	// FilledRound is the newest round whose slots were filled.
	FilledRound uint64
	SweepRound  uint64
	// CatchUpCredit is what the last session had not spent.
	CatchUpCredit int `cbor:",omitzero"`
	// A new session asks for the indexes after ResumeRound, which the entry sees. It advances only periodically and on
	// Close, because after a crash IndexRound is the round of the last message (I10).
	ResumeRound uint64 `cbor:",omitzero"`
	// ClockLagRounds is how far the local clock was behind, if HasClockLag. Only LoadTime reads it, from an earlier release.
	ClockLagRounds int64 `cbor:",omitzero"`
	HasClockLag    bool  `cbor:",omitzero"`
}

func (*Progress) GetKey() []byte { return schema.TableProgress.BuildKey() }

// Clock knows the time, and how far the member has followed the rounds. receive.IndexFollower advances IndexRound,
// BroadcastRound and SweepRound, and scheduler FilledRound.
type Clock struct {
	DB      *database.DB
	network *directory.Network

	Progress
	// ReceiptRound and replyRound are the newest rounds with a receipt, and with an authentic reply.
	ReceiptRound, replyRound uint64
	isProgressDirty          bool
	// storedProgress equals the store's record. Progress may be newer.
	storedProgress Progress

	Sources
	timeRecord
}

func (c *Clock) LoadProgress() {
	c.DB.LoadValue(c.GetKey(), &c.Progress)
	c.storedProgress = c.Progress
}

// SaveProgress stores the Progress as it is at the end of the transaction.
func (c *Clock) SaveProgress() { c.isProgressDirty = true }

// StoreProgress ends each transaction.
func (c *Clock) StoreProgress() {
	if (c.isProgressDirty || c.DB.HasDirtyRecords()) && c.Progress != c.storedProgress {
		c.DB.PutValue(c.GetKey(), &c.Progress)
		c.storedProgress = c.Progress
	}
	if c.isProgressDirty || c.DB.HasDirtyRecords() || c.DB.HasWrites() {
		c.DB.PutValue(TimeKey, &c.timeRecord)
	}
	c.isProgressDirty = false
}

// SaveCatchUpCredit stores each change at once. The next session's slots would otherwise show when the last record was saved.
func (c *Clock) SaveCatchUpCredit(slotCount int) {
	if slotCount != c.CatchUpCredit {
		c.CatchUpCredit = slotCount
		c.SaveProgress()
	}
}

// GetCurrentRound returns the newest round that the mailbox tier is known to have reached.
func (c *Clock) GetCurrentRound() uint64 {
	return max(c.replyRound, c.IndexRound, c.BroadcastRound)
}

// GetFirstLiveRound returns the oldest round whose messages may first be shown in currentRound.
func (c *Clock) GetFirstLiveRound(currentRound uint64) uint64 {
	return currentRound - min(currentRound, c.network.CountRounds(directory.MessageLifetime))
}

func (c *Clock) IsExpired(round uint64) bool {
	return round < c.GetFirstLiveRound(c.GetCurrentRound())
}

func (c *Clock) FindDay(round uint64) uint64 {
	return round / max(c.network.CountRounds(24*time.Hour), 1)
}

// A message is reportable from the round of its head, but its sender chooses when the recipient learns of it:
// by the last fragment, by a hint, by a request or snapshot that points at earlier records, or by the answer to
// a resend request. A hint counts only within its record's period of at most a day, and each of the others only
// within MaxAnnouncementDelay. One hint and one other delay fit the two days by which directory.ReportWindow exceeds
// the 30 days. A sender who adds a probe of a whole period, or a second hint, takes up to two days more.
const MaxAnnouncementDelay = 24 * time.Hour

// GetFirstTimelyRound returns the oldest round of a head that a record of announcementRound may lead to.
func (c *Clock) GetFirstTimelyRound(announcementRound uint64) uint64 {
	return announcementRound - min(announcementRound, c.network.CountRounds(MaxAnnouncementDelay))
}

func (c *Clock) GetChangeRound(retired *schema.RetiredChannel) uint64 {
	return retired.LastRound - c.network.CountRoundsCeil(schema.MaxGroupLag)
}

func (c *Clock) RecordReceipt(round uint64) { c.ReceiptRound = max(c.ReceiptRound, round) }

func (c *Clock) RecordReply(round uint64) { c.replyRound = max(c.replyRound, round) }

// AdvanceResumeRound lets the next session skip the indexes up to round.
func (c *Clock) AdvanceResumeRound(round uint64) {
	c.ResumeRound = max(c.ResumeRound, round)
	c.SaveProgress()
}

// HasRecentReturn reports whether an absence of over directory.MessageLifetime has ended within that time.
func (c *Clock) HasRecentReturn(g *schema.Group) bool {
	return g.ReturnRound != 0 && !c.IsExpired(g.ReturnRound)
}

// MayLackExpiredChange reports whether a change of g's current version may have expired during a recent absence.
func (c *Clock) MayLackExpiredChange(g *schema.Group) bool {
	return c.HasRecentReturn(g) && g.VersionRound < c.GetFirstLiveRound(max(g.ReturnRound, c.GetCurrentRound()))
}

// NeedsRenewals reports whether the first change of version may have expired during a recent absence. That still holds once
// the member has read a successor, which may be the rival of a removed admin.
func (c *Clock) NeedsRenewals(g *schema.Group, version *group.Version) bool {
	switch firstLiveRound, successor := c.GetFirstLiveRound(g.ReturnRound), version.GetSuccessor(); {
	case g.State == nil || !c.HasRecentReturn(g) || version.IsDiscarded || version.RemovesSelf:
		return false
	case version.Key == g.State.Key:
		return c.MayLackExpiredChange(g)
	default:
		return version.Round < firstLiveRound && (successor == nil || successor.StoredRound >= firstLiveRound)
	}
}
