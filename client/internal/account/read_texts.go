package account

import (
	"bytes"
	"slices"
)

// The mailboxes keep a disappearing text for 30 days, and a backup keeps an unread one for ever. Texts arrive and are read in any
// order, so the log names each one that was read. Those names expire after their texts. For the texts in older backups, a
// cumulative round stands in for them.

// maxPermanentReadCount bounds the registers of one conversation's ReadTexts that are logged daily.
const maxPermanentReadCount = 32

// ReadTexts names disappearing texts of one conversation that the member has been shown.
type ReadTexts struct {
	_ struct{} `cbor:",toarray"`
	// Digests has one for each text, and LastRound stored the newest of them.
	Digests   []ID
	LastRound uint64
	// The writer held no unread disappearing text of ThroughRound or earlier. One may arrive later.
	ThroughRound uint64
}

// AddText takes a text of the conversation, which round stored.
func (r *ReadTexts) AddText(conversationID, messageID ID, round uint64) {
	r.Digests, r.LastRound = append(r.Digests, hashReadText(conversationID, messageID)), max(r.LastRound, round)
}

// isPrefixOf reports whether a later run has continued r in other.
func (r *ReadTexts) isPrefixOf(other ReadTexts) bool {
	return len(r.Digests) <= len(other.Digests) && slices.Equal(r.Digests, other.Digests[:len(r.Digests)])
}

func hashReadText(conversationID, messageID ID) ID {
	return hashID("read text", conversationID[:], messageID[:])
}

// WasTextRead reports whether the ReadTexts of any copy name the text.
func (s *State) WasTextRead(conversationID, messageID ID) bool {
	digest := hashReadText(conversationID, messageID)
	return slices.ContainsFunc(s.ListSeries(NewKey(KindReadTexts, conversationID[:])), func(record *Record) bool {
		if !bytes.Contains(record.Value, digest[:]) { // This spares the decoding.
			return false
		}
		read, _ := Decode[ReadTexts](record)
		return slices.Contains(read.Digests, digest)
	})
}

// listPermanentReadTexts returns each conversation's newest ReadTexts, and the others with a text after its ThroughRound.
// The deletion of a chat stands for the earlier ones.
func (s *State) listPermanentReadTexts() (permanent []*Record) {
	for subject, series := range s.series[KindReadTexts] {
		deletion := s.Find(Key{Kind: KindChatDeletion, Subject: subject})
		newest, _ := Decode[ReadTexts](series[len(series)-1])
		var kept []ReadTexts
		for _, record := range slices.Backward(series) {
			if len(kept) == maxPermanentReadCount || deletion != nil && record.Timestamp <= deletion.Timestamp {
				break
			}
			read, _ := Decode[ReadTexts](record)
			if len(kept) == 0 || read.LastRound > newest.ThroughRound && !slices.ContainsFunc(kept, read.isPrefixOf) {
				permanent, kept = append(permanent, record), append(kept, read)
			}
		}
	}
	slices.SortFunc(permanent, compareRecords)
	return permanent
}
