package projection

import (
	"bytes"
	"slices"

	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
)

// An action is an edit, a deletion, a reaction or a vote. Of one author's actions of one kind on one text, only the last counts.

// Annotations is the effect of the actions on one text. Its field names are part of the disk format.
type Annotations struct {
	// EditID is that of the edit whose text is shown, or zero.
	EditID update.ID `cbor:",omitzero"`
	// DeleterKey is the member who has deleted the text for everyone, or zero. The author precedes the admins.
	DeleterKey [32]byte `cbor:",omitzero"`
	// ReactionCounts and VoteCounts have no zero count. The key of a vote is its update.Update.Option.
	ReactionCounts map[string]int `cbor:",omitempty"`
	VoteCounts     map[uint8]int  `cbor:",omitempty"`
	// OwnReaction and OwnVote are those of Policy.Self.
	OwnReaction string `cbor:",omitzero"`
	OwnVote     uint8  `cbor:",omitzero"`
}

// IsZero reports whether no action has an effect.
func (a Annotations) IsZero() bool {
	return a.EditID == update.ID{} && !a.IsDeleted() && len(a.ReactionCounts)+len(a.VoteCounts) == 0
}

// IsDeleted reports whether the text is deleted for everyone. No later action undoes that.
func (a Annotations) IsDeleted() bool { return a.DeleterKey != [32]byte{} }

// Annotate takes the accepted actions on one text. self is this member's key.
func Annotate(actions []update.Update, self [32]byte) (annotations Annotations) {
	lastActions := map[streamKey]update.Update{}
	for _, action := range slices.SortedFunc(slices.Values(actions), update.CompareSequences) {
		if !action.IsVoid {
			lastActions[streamKey{action.Kind, action.Reference.Author}] = action
		}
	}
	for _, action := range lastActions {
		annotations.AddAction(action, self)
	}
	return annotations
}

// AddAction takes the last action of one author and kind. The order of the calls does not matter.
func (a *Annotations) AddAction(action update.Update, self [32]byte) {
	author, textAuthor := action.Reference.Author, action.Target.Author
	switch action.Kind {
	case update.KindEdit:
		if author == textAuthor {
			a.EditID = action.Reference.ID
		}
	case update.KindDeletion:
		if !a.IsDeleted() || author == textAuthor || a.DeleterKey != textAuthor && bytes.Compare(author[:], a.DeleterKey[:]) < 0 {
			a.DeleterKey = author
		}
	case update.KindReaction:
		emoji := GetEmoji(action)
		if a.ReactionCounts = addCount(a.ReactionCounts, emoji, 1); author == self {
			a.OwnReaction = emoji
		}
	case update.KindVote:
		if a.VoteCounts = addCount(a.VoteCounts, action.Option, 1); author == self {
			a.OwnVote = action.Option
		}
	}
}

// RemoveAction undoes AddAction. After a deletion, the caller adds the deletions that remain.
func (a *Annotations) RemoveAction(action update.Update, self [32]byte) {
	author := action.Reference.Author
	switch action.Kind {
	case update.KindEdit:
		if author == action.Target.Author {
			a.EditID = update.ID{}
		}
	case update.KindDeletion:
		a.DeleterKey = [32]byte{}
	case update.KindReaction:
		if a.ReactionCounts = addCount(a.ReactionCounts, GetEmoji(action), -1); author == self {
			a.OwnReaction = ""
		}
	case update.KindVote:
		if a.VoteCounts = addCount(a.VoteCounts, action.Option, -1); author == self {
			a.OwnVote = 0
		}
	}
}

// GetEmoji returns that of a reaction, or "" if the reaction withdraws the previous one.
func GetEmoji(reaction update.Update) string {
	content, _ := franking.ParseContent(reaction.Body) // Only verified content becomes a reaction.
	return content.Text
}

// addCount ignores the zero key, which is a withdrawal. It returns nil in place of an empty map.
func addCount[Key comparable](counts map[Key]int, key Key, difference int) map[Key]int {
	if key == *new(Key) {
		return counts
	}
	if counts == nil {
		counts = map[Key]int{}
	}
	if counts[key] += difference; counts[key] == 0 {
		delete(counts, key)
	}
	if len(counts) == 0 {
		return nil
	}
	return counts
}
