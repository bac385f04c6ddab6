package groupannounce

import (
	"slices"

	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/update"
)

// The copies of a pin expire from the mailboxes, and only its author can send another. So a checkpoint holds them.

// LoggedPin is the text of one pin. The field names are part of the profile log's format.
type LoggedPin struct {
	Pin  group.Pin
	Copy schema.Message
	// Evidence is empty for this member's own pin.
	Evidence []byte `cbor:",omitempty"`
}

// ExportPins returns the shown texts of the group's pins, as copies.
func (p *Pins) ExportPins(conversation *schema.Conversation) (logged []LoggedPin) {
	for _, pin := range conversation.Group.State.Pins {
		text := p.FindText(conversation, pin)
		if text == nil || text.TimerSeconds != 0 {
			continue
		}
		if copied := p.messages.FindMessage(p.loadRecord(conversation, pin).MessageID); copied != nil &&
			(pin.Author != p.Profile.MemberKey || copied.ID == text.ID) {
			copied.FileID = schema.ID{}
			logged = append(logged, LoggedPin{pin, *copied, p.messages.LoadEvidence(copied)})
		} else if pin.Author == p.Profile.MemberKey {
			logged = append(logged, LoggedPin{Pin: pin, Copy: p.buildOwnCopy(conversation, pin, text)})
		}
	}
	return logged
}

// buildOwnCopy returns the row of a copy of text, which any later copy replaces.
func (p *Pins) buildOwnCopy(conversation *schema.Conversation, pin group.Pin, text *schema.Message) schema.Message {
	copied := schema.Message{
		ID: schema.GenerateID(), Author: pin.Author, Content: p.buildCopyContent(text), State: schema.MessageDelivered,
		Target: update.Reference{Author: pin.Author, ID: pin.ID}, TimeMs: text.TimeMs, Round: text.Round, Sequence: conversation.Sequence,
	}
	if !copied.Content.Attachment.IsZero() {
		copied.Locators = text.Locators
	}
	if edit := p.findStoredVersion(text); edit != text {
		copied.EditedMs = edit.TimeMs
	}
	return copied
}

// ImportPins takes a result of ExportPins by another copy of the profile.
func (p *Pins) ImportPins(conversation *schema.Conversation, logged []LoggedPin) {
	for _, text := range logged {
		// This copy may have read the group further, and another member's record then has the newer text.
		known := p.FindText(conversation, text.Pin)
		isKnown := slices.Contains(conversation.Group.State.Pins, text.Pin) && known != nil && !p.hasLaterEdit(&text.Copy, known)
		if !isKnown && p.messages.FindMessage(text.Copy.ID) == nil {
			text.Copy.Evidence = text.Evidence
			p.ReceiveCopy(conversation, text.Pin, &text.Copy)
		}
	}
}
