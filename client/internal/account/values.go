package account

import (
	"crypto/sha256"
	"math"
	"slices"
)

// ID is that of a conversation, a message, a link or a membership.
type ID = [8]byte

// ParseID returns the Subject of key as an ID, or the zero ID if it has another size.
func ParseID(key Key) (id ID) {
	if len(key.Subject) == len(id) {
		copy(id[:], key.Subject)
	}
	return id
}

func hashID(label string, parts ...[]byte) ID {
	sum := sha256.Sum256(append([]byte("hush/v1/account/"+label+"\x00"), slices.Concat(parts...)...))
	return ID(sum[:])
}

// ContactState is how far this member has gone with a contact.
type ContactState uint8

// The values are part of the log's format.
const (
	ContactPending ContactState = 1
	ContactActive  ContactState = 2
	// ContactFormer follows the deletion of the chat. That member may go on writing.
	ContactFormer ContactState = 3
)

// Contact is what a copy needs to read a contact's channel, and to ask for its texts.
type Contact struct {
	_                      struct{} `cbor:",toarray"`
	MemberKey, IdentityKey [32]byte
	BucketValue            uint32
	State                  ContactState
	AwaitsProof            bool
}

// TimerChange is this member's choice of a timer. It ends the previous one in Round, and starts in FirstRound.
type TimerChange struct {
	_                 struct{} `cbor:",toarray"`
	Seconds           uint32
	Round, FirstRound uint64
	// Sequence is that of the payload that told the contact, or 0 for a change of an earlier release.
	Sequence uint64
}

// ListTimerChanges returns this member's changes of the timer with a contact, oldest first. It omits a repeated choice.
func (s *State) ListTimerChanges(conversationID ID) (changes []TimerChange) {
	var seconds uint32
	for _, record := range s.ListSeries(NewKey(KindTimer, conversationID[:])) {
		if change, ok := Decode[TimerChange](record); ok && (change.Seconds != seconds || changes == nil) {
			changes, seconds = append(changes, change), change.Seconds
		}
	}
	return changes
}

// Membership is one stay in a group, from the first request or the group's creation in Round.
type Membership struct {
	_       struct{} `cbor:",toarray"`
	GroupID ID
	Round   uint64
}

// DeriveMembershipID reveals nothing of the group to someone who lacks seedID, the ID of the author seed.
func DeriveMembershipID(groupID, seedID ID, suffix []byte) ID {
	return hashID("membership", groupID[:], seedID[:], suffix)
}

// MembershipEnd names no group, so it can outlive the chat.
type MembershipEnd struct {
	_             struct{} `cbor:",toarray"`
	IsChatDeleted bool
	// IsDeparture means that the member left. The group's mailboxes show only an admin's removal once the departure has expired.
	IsDeparture bool
}

// Revocation ends a link at the register's time.
type Revocation struct {
	_ struct{} `cbor:",toarray"`
	// KeepsEarlierRequests is false if only those requests count that a KindRequest names.
	KeepsEarlierRequests bool
}

// Mark covers a contact's texts up to a sequence number and a round.
type Mark struct {
	_               struct{} `cbor:",toarray"`
	Sequence, Round uint64
}

// Covers reports whether m includes the text with sequence, which round stored.
func (m Mark) Covers(sequence, round uint64) bool { return sequence <= m.Sequence && round <= m.Round }

// Join returns the least mark that covers all that m and other do.
func (m Mark) Join(other Mark) Mark {
	return Mark{Sequence: max(m.Sequence, other.Sequence), Round: max(m.Round, other.Round)}
}

// FindMark joins the series of key. If isForeignOnly, it omits this copy's own marks.
func (s *State) FindMark(key Key, isForeignOnly bool) (joined Mark, isFound bool) {
	for _, record := range s.ListSeries(key) {
		if mark, ok := Decode[Mark](record); ok && (record.IsForeign || !isForeignOnly) {
			joined, isFound = joined.Join(mark), true
		}
	}
	return joined, isFound
}

// maxListedIDCount bounds ChatDeletion.LaterIDs, RetainedTexts.IDs and a BlockList.
const maxListedIDCount = 400

// ChatDeletion covers the texts that a chat held when it was deleted, and no text that its profile had yet to read.
type ChatDeletion struct {
	_ struct{} `cbor:",toarray"`
	// The profile had read the chat through ReadRound. ThroughRound stored the newest of those texts, and LaterIDs holds its others.
	ReadRound, ThroughRound uint64
	LaterIDs                []ID
}

// AddText takes a text of the chat, which round stored. round is 0 for an unsent one. d.ReadRound must be set.
func (d *ChatDeletion) AddText(id ID, round uint64) {
	if (round == 0 || round > d.ReadRound) && len(d.LaterIDs) < maxListedIDCount {
		d.LaterIDs = append(d.LaterIDs, id)
	} else {
		d.ThroughRound = max(d.ThroughRound, round)
	}
}

// CoversStoredText takes a text that another copy holds, and that round stored. The chat had it, or had already lost it.
func (d *ChatDeletion) CoversStoredText(id ID, round uint64) bool {
	return round <= max(d.ReadRound, d.ThroughRound) || slices.Contains(d.LaterIDs, id)
}

// BuildTextSubject binds messageID to its conversation by a hash. A contact chooses the ID of a
// text that it returns, and so could otherwise make a restore hide another conversation's message.
func BuildTextSubject(conversationID, messageID ID) []byte {
	binding := hashID("text", conversationID[:], messageID[:])
	return append(messageID[:], binding[:4]...)
}

// ParseTextSubject returns the text that key names, and whether it names one of conversationID.
func ParseTextSubject(key Key, conversationID ID) (messageID ID, isOfConversation bool) {
	copy(messageID[:], key.Subject)
	return messageID, key.Subject == string(BuildTextSubject(conversationID, messageID))
}

// IsTextDeleted reports whether any copy has deleted the text that round stored, alone or with its chat.
func (s *State) IsTextDeleted(conversationID, messageID ID, round uint64) bool {
	deletion, isChatDeleted := Decode[ChatDeletion](s.Find(NewKey(KindChatDeletion, conversationID[:])))
	return isChatDeleted && round <= deletion.ThroughRound || slices.Contains(deletion.LaterIDs, messageID) ||
		s.HasTextDeletion(conversationID, messageID)
}

// HasTextDeletion is IsTextDeleted without the deletion of the whole chat.
func (s *State) HasTextDeletion(conversationID, messageID ID) bool {
	return s.Find(NewKey(KindTextDeletion, BuildTextSubject(conversationID, messageID))) != nil
}

// RetainedTexts is written at an upgrade from a release that logged no readings and no deletions. It holds the IDs of
// a contact's texts from FirstRound to LastRound. The others of those rounds had disappeared, or were deleted.
type RetainedTexts struct {
	_                     struct{} `cbor:",toarray"`
	FirstRound, LastRound uint64
	IDs                   []ID
}

// AddText takes each text that the profile holds, newest first.
func (r *RetainedTexts) AddText(id ID, round uint64) {
	switch {
	case round < r.FirstRound || round > r.LastRound:
	case len(r.IDs) < maxListedIDCount:
		r.IDs = append(r.IDs, id)
	default:
		r.FirstRound = round + 1
	}
}

// WasTextErased reports whether the contact's text that round stored was gone at an upgrade.
func (s *State) WasTextErased(conversationID, messageID ID, round uint64) bool {
	retained, ok := Decode[RetainedTexts](s.Find(NewKey(KindRetainedTexts, conversationID[:])))
	return ok && retained.FirstRound <= round && round <= retained.LastRound && !slices.Contains(retained.IDs, messageID)
}

// ResolveNicknames returns the nickname of each conversation that isListed selects. Of two conversations with the
// same nickname, the one that got it later has it. If neither is later, neither has it.
func (s *State) ResolveNicknames(isListed func(ID) bool, isSameName func(a, b string) bool) map[ID]string {
	nicknames, timestamps := map[ID]string{}, map[ID]Timestamp{}
	var lostIDs []ID
	for _, record := range s.ListKind(KindNickname) {
		id := ParseID(record.Key)
		name, _ := Decode[string](record)
		if name == "" || !isListed(id) {
			continue
		}
		for otherID, other := range nicknames {
			if isSameName(other, name) {
				if lostIDs = append(lostIDs, otherID); timestamps[otherID] == record.Timestamp {
					lostIDs = append(lostIDs, id)
				}
			}
		}
		nicknames[id], timestamps[id] = name, record.Timestamp
	}
	for _, id := range lostIDs {
		delete(nicknames, id)
	}
	return nicknames
}

// BlockList holds a hash of each member whom a snapshot blocks. It ends the other blocks of older snapshots.
type BlockList []ID

// NewBlockList takes fingerprints. ok is false if they are too many for a log entry.
func NewBlockList(members []string) (list BlockList, ok bool) {
	list = BlockList{}
	for _, member := range members {
		list = append(list, hashID("block", []byte(member)))
	}
	return list, len(list) <= maxListedIDCount
}

// Interval is a block from the time First to just before End.
type Interval struct{ First, End Timestamp }

// OpenEnd is the End of a block that has not ended.
const OpenEnd Timestamp = math.MaxUint64

// ListBlocks returns the blocks of the member with the given fingerprint, oldest first.
func (s *State) ListBlocks(member string) (intervals []Interval) {
	listRecord := s.Find(Key{Kind: KindBlockList})
	list, hasList := Decode[BlockList](listRecord)
	isUnlisted := hasList && !slices.Contains(list, hashID("block", []byte(member)))
	for _, record := range s.ListSeries(Key{Kind: KindBlock, Subject: member}) {
		isBlocked, ok := Decode[bool](record)
		switch isOpen := len(intervals) > 0 && intervals[len(intervals)-1].End == OpenEnd; {
		case !ok || isBlocked == isOpen:
		case isOpen:
			intervals[len(intervals)-1].End = record.Timestamp
		case record.Timestamp.IsTimed() || !isUnlisted || record.Timestamp >= listRecord.Timestamp:
			intervals = append(intervals, Interval{record.Timestamp, OpenEnd})
		}
	}
	return intervals
}
