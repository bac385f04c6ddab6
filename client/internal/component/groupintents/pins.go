package groupintents

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
)

// SetDescription removes the description if text is blank.
func (gi *Intents) SetDescription(groupID, text string) error {
	conversation, err := gi.conversations.GetAdministeredGroup(groupID)
	if err = cmp.Or(err, gi.outbox.CheckSpace()); err != nil {
		return err
	}
	if len(text) > schema.MaxDescriptionSize {
		return fmt.Errorf("%w: the description has %d bytes, and the limit is %d", schema.ErrLimitExceeded, len(text), schema.MaxDescriptionSize)
	}
	pin := group.Pin{Author: gi.Profile.MemberKey, ID: schema.GenerateID(), IsDescription: true}
	gi.AddIntent(conversation, schema.Intent{
		Kind: schema.IntentSetDescription, PinEdit: group.PinEdit{Pin: pin, IsPinned: strings.TrimSpace(text) != ""}, Description: text,
	})
	return nil
}

// PinPost takes a message of any conversation.
func (gi *Intents) PinPost(post *schema.Message) error {
	conversation, err := gi.conversations.GetAdministeredGroup(post.ConversationID.String())
	edit := group.PinEdit{Pin: group.Pin{Author: post.Author, ID: post.ID}, IsPinned: true}
	switch {
	case err != nil:
		return err
	case gi.pins.IsDeleted(conversation, edit.Pin):
		return fmt.Errorf("%w: a deleted post cannot be pinned", schema.ErrNotAllowed)
	case gi.pins.FindPost(conversation, edit.Pin) == nil || post.State != schema.MessageDelivered:
		return fmt.Errorf("%w: only a delivered post can be pinned", schema.ErrNotAllowed)
	case post.TimerSeconds != 0:
		return fmt.Errorf("%w: a disappearing post cannot be pinned", schema.ErrNotAllowed)
	}
	if _, ok := edit.Apply(listIntendedPins(conversation.Group)); !ok {
		return fmt.Errorf("%w: the group has %d pinned posts; unpin one first", schema.ErrLimitExceeded, group.MaxPinCount)
	}
	gi.AddIntent(conversation, schema.Intent{Kind: schema.IntentPin, PinEdit: edit})
	return nil
}

// UnpinPost needs no message, because this admin may lack the post.
func (gi *Intents) UnpinPost(groupID, messageID string) error {
	conversation, err := gi.conversations.GetAdministeredGroup(groupID)
	if err != nil {
		return err
	}
	for _, pin := range slices.Concat(conversation.Group.State.Pins, listIntendedPins(conversation.Group)) {
		if !pin.IsDescription && pin.ID == schema.ParseID(messageID) {
			gi.AddIntent(conversation, schema.Intent{Kind: schema.IntentPin, PinEdit: group.PinEdit{Pin: pin}})
			return nil
		}
	}
	return fmt.Errorf("pinned message %.40q %w", messageID, schema.ErrNotFound)
}

// listIntendedPins returns the pins that the group has once this admin's intents have taken effect.
func listIntendedPins(g *schema.Group) []group.Pin {
	pins, _ := applyPinIntents(g.State.Pins, g.Intents)
	return pins
}

// applyPinIntents also returns the edits that exceed group.MaxPinCount. Removals go first, and so make room.
func applyPinIntents(pins []group.Pin, intents []schema.Intent) (_ []group.Pin, refused []group.PinEdit) {
	for _, isPinned := range []bool{false, true} {
		for _, i := range intents {
			if i.EditsPins() && i.PinEdit.IsPinned == isPinned {
				var ok bool
				if pins, ok = i.PinEdit.Apply(pins); !ok {
					refused = append(refused, i.PinEdit)
				}
			}
		}
	}
	return pins, refused
}

// proposePins returns the pins of a GroupChange with reproposed and the proposed intents, or nil if those edit none.
func proposePins(g *schema.Group, reproposed []group.PinEdit) []byte {
	proposed := slices.DeleteFunc(slices.Clone(g.Intents), func(i schema.Intent) bool { return !i.IsProposed || !i.EditsPins() })
	if len(proposed)+len(reproposed) == 0 {
		return nil
	}
	pins, _ := applyPinIntents(applyPinEdits(g.State.Pins, reproposed), proposed)
	return group.EncodePins(pins)
}

func applyPinEdits(pins []group.Pin, edits []group.PinEdit) []group.Pin {
	for _, edit := range edits {
		pins, _ = edit.Apply(pins)
	}
	return pins
}

func (gi *Intents) failExcessPins(conversation *schema.Conversation) {
	g := conversation.Group
	_, refused := applyPinIntents(applyPinEdits(g.State.Pins, g.Reproposal.PinEdits), g.Intents)
	gi.outcomes.FinishIntents(conversation, schema.CauseTooManyPins, func(i schema.Intent) bool { return slices.Contains(refused, i.PinEdit) })
}

// ReconcilePins sends this member's copies and unpins the deleted posts, once it has read the posts of its absence.
func (gi *Intents) ReconcilePins(conversation *schema.Conversation) {
	g := conversation.Group
	if conversation.State != schema.ConversationActive || len(g.State.Pins) == 0 {
		return
	}
	gi.pins.ApplyDeferredCopies(conversation)
	if g.Removal == nil && !gi.Profile.IsSuspended && gi.hasReadOwnPosts(conversation) {
		gi.pins.SendCopies(conversation, gi.canRenewPosts(conversation))
		gi.unpinDeletedPost(conversation)
	}
}

// unpinDeletedPost ends a pin whose post is deleted for everyone. A later member lacks that deletion, so the author could
// otherwise show it any text, which no admin sees.
func (gi *Intents) unpinDeletedPost(conversation *schema.Conversation) {
	if gi.Profile.CheckCanAdminister(conversation) != nil {
		return
	}
	g := conversation.Group
	for _, pin := range g.State.Pins {
		if !gi.pins.IsDeletedForEveryone(conversation, pin) || !slices.Contains(listIntendedPins(g), pin) {
			continue
		}
		if post := gi.pins.FindPost(conversation, pin); post == nil || !gi.pins.HasUnsentDeletion(post) {
			gi.AddIntent(conversation, schema.Intent{Kind: schema.IntentPin, PinEdit: group.PinEdit{Pin: pin}}) // It reconciles the other pins.
			return
		}
	}
}

// finishSettledUnpins follows a race among the admins who have read one deletion. The first change serves all of them.
func (gi *Intents) finishSettledUnpins(conversation *schema.Conversation) {
	gi.outcomes.FinishIntents(conversation, "", func(i schema.Intent) bool {
		return i.Kind == schema.IntentPin && !i.PinEdit.IsPinned && !slices.Contains(conversation.Group.State.Pins, i.PinEdit.Pin) &&
			gi.pins.IsDeletedForEveryone(conversation, i.PinEdit.Pin)
	})
}
