// Package projection computes what a conversation shows from its updates. It does no I/O and reads no clock, and no
// result depends on the order or the repetitions of its input. docs/history.md gives the rules with examples.
//
// Project is the specification. Package history applies the same functions to one update at a time.
package projection

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"hushmarket.example/hush/client/internal/update"
)

// Policy holds this member's own choices in one conversation.
type Policy struct {
	// Self is this member's key.
	Self [32]byte
	// Blocks has an entry for each author whom this member blocks or has blocked.
	Blocks map[[32]byte]Blocks
	// OwnTimers holds the timers to which this member has agreed.
	OwnTimers []TimerInterval
	// Erased holds the texts that this member has deleted, or whose timers have ended.
	Erased map[update.Reference]bool
}

// Message is a text as the history shows it.
type Message struct {
	Reference update.Reference
	Position  Position
	// AuthorName is empty if the author has no name.
	AuthorName   string
	TimerSeconds uint32
}

// History is the result of Project.
type History struct {
	// Messages and Renames are in the order of their positions.
	Messages []Message
	Renames  []Rename
	// Names holds each author's current name.
	Names map[[32]byte]string
	// GroupName is zero if the group has no name.
	GroupName update.Update
}

type streamKey struct {
	kind   update.Kind
	author [32]byte
}

// Project computes a whole conversation. Updates of other kinds than texts, names and timers have no effect.
func Project(updates []update.Update, policy Policy) History {
	streams, history := splitStreams(updates, policy), History{Names: map[[32]byte]string{}}
	var groupNames, peerTimers []update.Update
	for key, stream := range streams {
		switch {
		case key.kind == update.KindName:
			history.Names[key.author] = GetName(stream[len(stream)-1])
			history.Renames = append(history.Renames, listRenames(stream)...)
		case key.kind == update.KindGroupName || key.kind == update.KindRepeatedGroupName:
			groupNames = append(groupNames, stream...)
		case key.kind == update.KindTimer && key.author != policy.Self:
			peerTimers = append(peerTimers, stream...)
		}
	}
	for key, texts := range streams {
		if key.kind != update.KindText {
			continue
		}
		for index, position := range listPositions(texts) {
			text := texts[index]
			message := Message{text.Reference, position, findAuthorName(streams[streamKey{update.KindName, key.author}], text), 0}
			if key.author == policy.Self {
				message.TimerSeconds = FindOwnTimer(text, peerTimers)
			} else {
				message.TimerSeconds = FindTimer(text, policy.OwnTimers)
			}
			history.Messages = append(history.Messages, message)
		}
	}
	slices.SortFunc(history.Messages, func(a, b Message) int {
		return cmp.Or(a.Position.Compare(b.Position), bytes.Compare(a.Reference.Author[:], b.Reference.Author[:]))
	})
	slices.SortFunc(history.Renames, func(a, b Rename) int {
		return cmp.Or(a.Position.Compare(b.Position), bytes.Compare(a.Author[:], b.Author[:]))
	})
	history.GroupName = FindGroupName(groupNames)
	return history
}

// splitStreams merges the readings of each update, and returns the visible updates of each kind and author in sequence.
func splitStreams(updates []update.Update, policy Policy) map[streamKey][]update.Update {
	merged := map[update.Reference]update.Update{}
	for _, reading := range updates {
		if policy.Erased[reading.Reference] || FindVisibility(reading, policy.Blocks[reading.Reference.Author]) != Shown {
			continue
		}
		if previous, isKnown := merged[reading.Reference]; isKnown {
			reading = update.Merge(previous, reading)
		}
		merged[reading.Reference] = reading
	}
	streams := map[streamKey][]update.Update{}
	for _, u := range slices.SortedFunc(maps.Values(merged), update.CompareSequences) {
		key := streamKey{u.Kind, u.Reference.Author}
		streams[key] = append(streams[key], u)
	}
	return streams
}
