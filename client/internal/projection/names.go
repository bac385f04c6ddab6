package projection

import (
	"bytes"
	"cmp"
	"slices"

	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
)

// Rename is an author's change of its display name.
type Rename struct {
	Position           Position
	Author             [32]byte
	PreviousName, Name string
}

// GetName returns the name that u gives to its author or its group.
func GetName(u update.Update) string {
	content, _ := franking.ParseContent(u.Body) // Only verified content becomes a name.
	return cmp.Or(content.Name, content.Text)
}

// FindOriginalRound returns the OriginalRound of an envelope whose head was stored in headRound.
//
// The retransmissions that follow a loss are stored in any order, so their rounds do not order an author's names and
// texts. The author chooses writtenRound, which therefore counts only if one of losses lies between the two rounds.
func FindOriginalRound(writtenRound, headRound uint64, losses []Interval) uint64 {
	round := headRound
	for _, loss := range losses {
		if writtenRound < loss.EndRound && loss.EndRound <= headRound {
			round = min(round, max(writtenRound, loss.FirstRound))
		}
	}
	return round
}

// GetLastPosition returns the last position with round and sequence. The names and the events up to it precede such a text.
func GetLastPosition(round, sequence uint64) Position {
	return Position{round, sequence, update.ID(bytes.Repeat([]byte{0xff}, len(update.ID{})))}
}

// findAuthorName returns the last of names, which are in sequence, that applies to text, or else the first.
func findAuthorName(names []update.Update, text update.Update) (name string) {
	for index, position := range listPositions(names) {
		if index == 0 || position.Compare(GetLastPosition(text.OriginalRound, text.Sequence)) <= 0 {
			name = GetName(names[index])
		}
	}
	return name
}

// FindRename returns the event of name, which has position and follows its author's name previous, if it has one.
func FindRename(previous, name update.Update, position Position) (Rename, bool) {
	rename := Rename{position, name.Reference.Author, GetName(previous), GetName(name)}
	return rename, !name.IsSilent && rename.PreviousName != rename.Name
}

func listRenames(names []update.Update) (renames []Rename) {
	positions := listPositions(names)
	for index := 1; index < len(names); index++ {
		if rename, isShown := FindRename(names[index-1], names[index], positions[index]); isShown {
			renames = append(renames, rename)
		}
	}
	return renames
}

// FindGroupName returns the update that names the group, or the zero Update if names is empty.
//
// Only each admin's last rename and last repetition count. Of those, the one with the latest OriginalRound wins. In one
// round a rename precedes a repetition, whose author may not have read that rename.
func FindGroupName(names []update.Update) (winner update.Update) {
	newest := map[streamKey]update.Update{}
	for _, name := range slices.SortedFunc(slices.Values(names), update.CompareSequences) {
		newest[streamKey{name.Kind, name.Reference.Author}] = name
	}
	for _, name := range newest {
		order := cmp.Or(cmp.Compare(name.OriginalRound, winner.OriginalRound), cmp.Compare(winner.Kind, name.Kind),
			update.CompareSequences(name, winner), bytes.Compare(name.Reference.Author[:], winner.Reference.Author[:]))
		if winner.Kind == 0 || order > 0 {
			winner = name
		}
	}
	// Its author's repetition has newer evidence, and so stays reportable for longer.
	repetition := newest[streamKey{update.KindRepeatedGroupName, winner.Reference.Author}]
	if repetition.Kind != 0 && repetition.OriginalRound == winner.OriginalRound && bytes.Equal(repetition.Body, winner.Body) {
		return repetition
	}
	return winner
}
