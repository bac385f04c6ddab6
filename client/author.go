package client

import (
	"slices"

	"hushmarket.example/hush/client/internal/group"
)

// authorRecord is what one conversation knows of one author.
type authorRecord struct {
	// TextSequence is the highest sequence number of the author's texts, deleted ones included.
	TextSequence uint64
	// Name and NameID cache the author's last update.KindName.
	Name   string
	NameID identifier
	// FirstName is set if the author had changed its name under an earlier release.
	FirstName string `cbor:",omitzero"`
	// In a group, NeedsProof limits the author keys whose posts are shown to ProvenKeys. It is unset for
	// a roster that did not come from the network. WithheldKey is the newest with a HistoryWithheld event.
	NeedsProof  bool       `cbor:",omitzero"`
	ProvenKeys  [][32]byte `cbor:",omitempty"`
	WithheldKey [32]byte   `cbor:",omitzero"`
	// WasRemoved is set from the author's removal by an admin until it is added again.
	WasRemoved bool `cbor:",omitzero"`
	// Request is the author's newest request to this admin, until a change adds its key. Only replayRequest sets its RequestRound.
	Request *intent `cbor:",omitempty"`
	// ApprovedKey is the author key of the request that this admin last accepted, which ApprovedRound stored.
	ApprovedKey   [32]byte `cbor:",omitzero"`
	ApprovedRound uint64   `cbor:",omitzero"`
	// UnwelcomedKey is the author key that another copy of this profile added before this copy had read its request.
	UnwelcomedKey [32]byte `cbor:",omitzero"`
	// RenewedRound is the round up to which the author has asked for renewals, and CopyRequests holds its newest requests.
	RenewedRound uint64        `cbor:",omitzero"`
	CopyRequests []copyRequest `cbor:",omitempty"`
}

func (a authorRecord) isAuthenticated(authorKey [32]byte) bool {
	return !a.NeedsProof || slices.Contains(a.ProvenKeys, authorKey)
}

func (a *authorRecord) addProvenKey(authorKey [32]byte) {
	if !slices.Contains(a.ProvenKeys, authorKey) {
		a.ProvenKeys = appendBounded(a.ProvenKeys, authorKey, maxProvenKeyCount)
	}
}

// authorTable stores what each conversation knows of each author: names, sequence numbers and proven keys.
type authorTable struct {
	*environment
	conversations *conversationTable
}

func (t *authorTable) loadAuthor(conversationID identifier, memberKey [32]byte) (author authorRecord) {
	t.db.LoadValue(tableAuthors.buildKey(conversationID[:], memberKey[:]), &author)
	return author
}

func (t *authorTable) putAuthor(conversationID identifier, memberKey [32]byte, author authorRecord) {
	t.db.PutValue(tableAuthors.buildKey(conversationID[:], memberKey[:]), author)
}

func (t *authorTable) updateAuthor(conversation *conversationRecord, memberKey [32]byte, change func(*authorRecord)) {
	author := t.loadAuthor(conversation.ID, memberKey)
	change(&author)
	t.putAuthor(conversation.ID, memberKey, author)
}

// mapRoster returns the entries of state, which may be nil, by member key.
func mapRoster(state *group.State) map[[32]byte]group.Member {
	members := map[[32]byte]group.Member{}
	if state != nil {
		for _, member := range state.Roster {
			members[member.MemberKey] = member
		}
	}
	return members
}

// requireProofs marks the author keys that next has and previous, which may be nil, lacks.
func (t *authorTable) requireProofs(conversation *conversationRecord, previous, next *group.State) {
	if previous == next {
		return
	}
	previousMembers := mapRoster(previous)
	for _, member := range next.Roster {
		replaced, isInRoster := previousMembers[member.MemberKey]
		if replaced.AuthorKey == member.AuthorKey || member.MemberKey == t.profile.MemberKey {
			continue
		}
		t.updateAuthor(conversation, member.MemberKey, func(author *authorRecord) {
			if isInRoster && !author.NeedsProof {
				author.addProvenKey(replaced.AuthorKey)
			}
			author.NeedsProof, author.WasRemoved = true, false
		})
	}
}

// markAuthenticated records that member has proved both of its keys.
func (t *authorTable) markAuthenticated(conversation *conversationRecord, member group.Member) {
	t.updateAuthor(conversation, member.MemberKey, func(author *authorRecord) { author.addProvenKey(member.AuthorKey) })
	t.conversations.saveConversation(conversation)
}

// authenticateAuthor reports whether author's keys belong together, by an earlier proof or by proof, which is for state.
func (t *authorTable) authenticateAuthor(conversation *conversationRecord, state *group.State, author group.Member, proof []byte) bool {
	record := t.loadAuthor(conversation.ID, author.MemberKey)
	// An unguarded group is from the first release, and its trusted authors prove their keys too.
	if slices.Contains(record.ProvenKeys, author.AuthorKey) || !record.NeedsProof && state.IsGuarded() {
		return true
	}
	isProven := state.VerifyAuthor(conversation.ID[:], author, proof)
	if isProven {
		t.markAuthenticated(conversation, author)
	}
	return isProven || !record.NeedsProof
}

type participantRecord struct {
	MemberKey [32]byte
	// UnprovenKey is the author key of a roster entry that was unauthenticated at the time of the event.
	UnprovenKey [32]byte `cbor:",omitzero"`
	Name        string
}

// describeMember returns the participant with memberKey, which the caller has authenticated.
func (t *authorTable) describeMember(conversation *conversationRecord, memberKey [32]byte) participantRecord {
	if memberKey == t.profile.MemberKey {
		return participantRecord{MemberKey: memberKey, Name: t.profile.Name}
	}
	return participantRecord{MemberKey: memberKey, Name: t.loadAuthor(conversation.ID, memberKey).Name}
}

// describeEntry is describeMember for a roster entry, which may be unauthenticated.
func (t *authorTable) describeEntry(conversation *conversationRecord, member group.Member) participantRecord {
	if !t.loadAuthor(conversation.ID, member.MemberKey).isAuthenticated(member.AuthorKey) {
		return participantRecord{MemberKey: member.MemberKey, UnprovenKey: member.AuthorKey}
	}
	return t.describeMember(conversation, member.MemberKey)
}
