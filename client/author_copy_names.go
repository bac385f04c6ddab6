package client

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

// The copies that follow a loss are stored in any order, so their rounds do not order an author's names and texts.
// Sequence numbers do. The author chooses those, so they count only for a message whose original the servers may have lost.

// sequencedName is a name whose payload has Sequence.
type sequencedName struct {
	_        struct{} `cbor:",toarray"`
	Sequence uint64
	Name     string
}

// sequencedNames holds an author's newest names, ascending by sequence number. It keeps repetitions while it has
// capacity, because a later copy may belong between two of them.
type sequencedNames []sequencedName

func (n sequencedNames) countUpTo(sequence uint64) int {
	return sort.Search(len(n), func(index int) bool { return n[index].Sequence > sequence })
}

func (n *sequencedNames) insertName(sequence uint64, name string) {
	names := slices.Insert(*n, n.countUpTo(sequence), sequencedName{Sequence: sequence, Name: name})
	if len(names) > maxNameHistorySize {
		// The repetition that is nearest to its predecessor is evicted, or the oldest name if there is none.
		evictedIndex, minDistance := 0, uint64(math.MaxUint64)
		for index := 1; index < len(names); index++ {
			if distance := names[index].Sequence - names[index-1].Sequence; names[index].Name == names[index-1].Name && distance <= minDistance {
				evictedIndex, minDistance = index, distance
			}
		}
		names = slices.Delete(names, evictedIndex, evictedIndex+1)
	}
	*n = names
}

// findName returns the name at sequence, or the oldest one if none precedes it. n must not be empty.
func (n sequencedNames) findName(sequence uint64) string {
	return n[max(n.countUpTo(sequence)-1, 0)].Name
}

// findOtherName returns the first name that differs from name, or "".
func (n sequencedNames) findOtherName(name string) string {
	for _, other := range n {
		if other.Name != name {
			return other.Name
		}
	}
	return ""
}

// findFirstLostRound returns the first round of the losses between message's sequence number and its round, or 0 without one.
func (t *messageTable) findFirstLostRound(message *messageRecord) (firstRound uint64) {
	var log replyLog
	t.db.LoadValue(log.GetKey(), &log)
	for _, gap := range log.Gaps {
		if getSequenceRound(message.Sequence) <= gap.LastRound && gap.LastRound < message.Round {
			firstRound = max(min(cmp.Or(firstRound, gap.FirstRound), gap.FirstRound), 1)
		}
	}
	return firstRound
}

// findTextName returns the AuthorName of a text that is not provisional.
func (t *messageTable) findTextName(author authorRecord, text *messageRecord) string {
	if author.SequencedNames.findOtherName(author.Name) != "" && t.findFirstLostRound(text) != 0 {
		return author.SequencedNames.findName(text.Sequence)
	}
	return author.findName(text.Round)
}

// recordSequencedName adds the name in message to author.SequencedNames. If message may be a copy, it corrects the
// texts that overtook it. isSuperseded means that message does not replace author.Name.
func (t *messageTable) recordSequencedName(conversation *conversationRecord, author *authorRecord, message *messageRecord, name string, isSuperseded bool) {
	names := &author.SequencedNames
	if len(*names) == 0 && author.Name != "" { // An earlier release stored author.
		names.insertName(author.NameSequence, author.Name)
	}
	isKnown := slices.ContainsFunc(*names, func(other sequencedName) bool { return other.Name == name })
	if names.insertName(message.Sequence, name); names.findOtherName(name) == "" {
		return
	}
	firstLostRound := t.findFirstLostRound(message)
	if firstLostRound == 0 {
		return
	}
	if isSuperseded && !isKnown { // No text gets a name that the history does not link to its author.
		successor := cmp.Or((*names)[names.countUpTo(message.Sequence):].findOtherName(name), author.Name)
		t.insertRenameEvent(conversation, message, name, successor)
	}
	if message.Sequence < author.TextSequence {
		t.correctTextNames(conversation, *names, message, firstLostRound)
	}
}

// correctTextNames sets the AuthorName of the author's texts that follow name, and were stored since firstLostRound.
func (t *messageTable) correctTextNames(conversation *conversationRecord, names sequencedNames, name *messageRecord, firstLostRound uint64) {
	var corrected []*messageRecord
	olderCount := 0
	for text := range t.scanTextsBackward(conversation) {
		if text.Round < firstLostRound {
			olderCount++
		}
		if olderCount > maxReorderDistance || text.Author == name.Author && text.Sequence < name.Sequence {
			break
		}
		if expected := names.findName(text.Sequence); text.Author == name.Author && text.Round >= firstLostRound && text.AuthorName != expected {
			text.AuthorName, corrected = expected, append(corrected, text)
		}
	}
	for _, text := range corrected {
		t.putMessage(text)
	}
	t.conversations.emitConversation(conversation)
}
