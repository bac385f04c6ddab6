package account

import (
	"cmp"
	"slices"
)

// A mailbox keeps a log entry for 30 days. So the registers that a backup of any age needs are logged again daily.

// MaxPermanentDeletionCount bounds the records of each of boundedKinds that are logged daily. The older ones expire as other
// registers do, and Coverage says so.
const MaxPermanentDeletionCount = 256

var boundedKinds = []Kind{KindChatDeletion, KindTextDeletion, KindDeletionForEveryone, KindMembershipEnd}

// Coverage tells a restore whether the log still holds all that a backup of any age needs.
type Coverage struct {
	_ struct{} `cbor:",toarray"`
	// Every permanent register has been logged in OldestRound or later.
	OldestRound uint64
	// DroppedTimestamp is that of the newest deletion that has exceeded MaxPermanentDeletionCount, or 0.
	DroppedTimestamp Timestamp
}

// PeerTimer is a contact's newest choice of a timer, made in Round by the payload with Sequence.
type PeerTimer struct {
	_               struct{} `cbor:",toarray"`
	Seconds         uint32
	Round, Sequence uint64
	// IsStale means that the profile may have missed a later choice.
	IsStale bool
}

// ComputeCoverage takes the current round, in or after which the unlogged records will be stored.
func (s *State) ComputeCoverage(round uint64) Coverage {
	coverage := Coverage{OldestRound: round}
	for _, record := range s.listPermanent() {
		if record.LoggedRound != 0 && record.Key.Kind != KindCoverage {
			coverage.OldestRound = min(coverage.OldestRound, cmp.Or(record.FirstLoggedRound, record.LoggedRound))
		}
	}
	for _, kind := range boundedKinds {
		if records := s.listLasting(kind); len(records) > MaxPermanentDeletionCount {
			coverage.DroppedTimestamp = max(coverage.DroppedTimestamp, records[len(records)-MaxPermanentDeletionCount-1].Timestamp)
		}
	}
	return coverage
}

// listLasting returns the records of kind that a backup of any age needs, oldest first.
func (s *State) listLasting(kind Kind) []*Record {
	return slices.DeleteFunc(s.ListKind(kind), func(record *Record) bool {
		switch key := record.Key; kind {
		case KindChatDeletion, KindPeerTimer: // The profile must forget a deleted group's ID. MembershipEnd stands for that deletion.
			return s.Find(Key{Kind: KindContact, Subject: key.Subject}) == nil
		case KindMembership:
			_, hasEnded := Decode[MembershipEnd](s.Find(Key{Kind: KindMembershipEnd, Subject: key.Subject}))
			return hasEnded
		}
		return record.IsDeleted()
	})
}

// listPermanent returns the records that the log must always hold.
func (s *State) listPermanent() (permanent []*Record) {
	for _, kind := range []Kind{
		KindName, KindCoverage, KindLockTimeout, KindBlockList, KindBlock, KindContact, KindVerification, KindTimer, KindPeerTimer,
		KindMembership, KindMembershipStart, KindMembershipEnd, KindNickname, KindSequenceLead, KindMute, KindChatPin,
		KindChatDeletion, KindTextDeletion, KindDeletionForEveryone,
	} {
		records := s.listLasting(kind)
		if slices.Contains(boundedKinds, kind) {
			records = records[max(len(records)-MaxPermanentDeletionCount, 0):]
		}
		permanent = append(permanent, records...)
	}
	return append(permanent, s.listPermanentReadTexts()...)
}

// ListRefreshes returns all logged permanent records if one was last logged before dueRound. They are ordered by
// LoggedRound, so that short runs reach all of them in turn.
func (s *State) ListRefreshes(dueRound uint64) []*Record {
	records := slices.DeleteFunc(s.listPermanent(), func(record *Record) bool { return record.LoggedRound == 0 || record.IsUnapplied })
	if !slices.ContainsFunc(records, func(record *Record) bool { return record.LoggedRound < dueRound }) {
		return nil
	}
	slices.SortStableFunc(records, func(a, b *Record) int { return cmp.Compare(a.LoggedRound, b.LoggedRound) })
	return records
}

// EvictChat drops what named a chat before its deletion at timestamp. The nickname's own deletion may have expired
// from the log. A group's link would let a thief test its deleted texts, for which the end of the membership stands.
func (s *State) EvictChat(conversationID ID, timestamp Timestamp) {
	if record := s.Find(NewKey(KindNickname, conversationID[:])); record != nil && !record.IsDeleted() && record.Timestamp <= timestamp {
		s.Evict(record.Key)
	}
	for _, kind := range []Kind{KindMute, KindChatPin, KindReadPosition} {
		if record := s.Find(NewKey(kind, conversationID[:])); record != nil && record.Timestamp <= timestamp {
			s.Evict(record.Key)
		}
	}
	if s.Find(NewKey(KindContact, conversationID[:])) != nil {
		return
	}
	for _, record := range s.ListSeries(NewKey(KindReadTexts, conversationID[:])) {
		if record.Timestamp <= timestamp && record.LoggedRound != 0 {
			s.Evict(record.Key)
		}
	}
	for _, record := range append(s.ListKind(KindTextDeletion), s.ListKind(KindDeletionForEveryone)...) {
		if _, isOfChat := ParseTextSubject(record.Key, conversationID); isOfChat && record.Timestamp <= timestamp {
			s.Evict(record.Key)
		}
	}
}

// EvictExpired drops the records that decide nothing from firstLive on, which is when the mailboxes' oldest round began.
// hasLog is false for a profile that logs nothing.
func (s *State) EvictExpired(firstLive Timestamp, hasLog bool) {
	isPermanent := map[*Record]bool{}
	for _, record := range s.listPermanent() {
		isPermanent[record] = true
	}
	for _, record := range s.ListRecords() {
		key := record.Key
		isExpired := record.Timestamp < firstLive && !record.IsUnapplied && (record.LoggedRound != 0 || !hasLog)
		switch key.Kind {
		case KindBlock, KindTimer, KindSequenceLead: // A change counts until the next.
			isExpired = slices.ContainsFunc(s.ListSeries(key), func(next *Record) bool {
				return compareRecords(record, next) < 0 && next.Timestamp < firstLive && next.Timestamp.IsTimed() && !next.IsUnapplied
			})
		case KindMembership, KindLink: // The client evicts these with their chat or link.
			isExpired = false
		case KindRevocation:
			isExpired = isExpired && s.Find(Key{Kind: KindLink, Subject: key.Subject}) == nil
		default:
			isExpired = isExpired && !isPermanent[record]
		}
		if isExpired {
			s.Evict(key)
		}
	}
}
