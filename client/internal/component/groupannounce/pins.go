package groupannounce

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"hushmarket.example/hush/client/internal/component/composer"
	"hushmarket.example/hush/client/internal/component/conversations"
	"hushmarket.example/hush/client/internal/component/messages"
	"hushmarket.example/hush/client/internal/component/outbox"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/environment"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/payloads"
	"hushmarket.example/hush/client/internal/schema"
	"hushmarket.example/hush/client/internal/update"
	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A version names its pins, and each pin's author posts a copy of the text: after the pinning, an edit, an addition or a loss,
// and after each RenewalInterval.
// Nobody relays a copy, because whoever knows its seed can forge its sender binding. So a new member holds evidence against
// the real author, with a whole reporting window. All members show the newest copy, so admins see what new members see.

// pinRecord is what a member holds of one pin's text.
type pinRecord struct {
	// MessageID is that of the newest copy by another member, or of an own post or edit that a restored profile lacks.
	MessageID schema.ID `cbor:",omitzero"`
	// Deferred is the newest copy that a block hides, and DeferredEvidence its evidence.
	Deferred         *schema.Message `cbor:",omitzero"`
	DeferredEvidence []byte          `cbor:",omitempty"`
	// Description is the text of this member's description, which took effect at DescriptionMs.
	Description   string `cbor:",omitzero"`
	DescriptionMs int64  `cbor:",omitzero"`
	// SentDigest is the SHA-256 of the content of this member's newest copy. It is zero if some member may lack that.
	SentDigest [sha256.Size]byte `cbor:",omitzero"`
	// SentRound is when this member queued that copy.
	SentRound uint64 `cbor:",omitzero"`
	// IsErased means that this member has deleted the post. It outlasts the register of that deletion.
	IsErased bool `cbor:",omitzero"`
	// UnpinnedRound is that of the first sweep since the group last had the pin, or 0.
	UnpinnedRound uint64 `cbor:",omitzero"`
}

// Pins sends and stores the texts of a group's description and pinned posts.
type Pins struct {
	*environment.Environment
	conversations *conversations.Table
	messages      *messages.Table
	outbox        *outbox.Outbox
	composer      *composer.Composer
}

func buildPinKey(conversation *schema.Conversation, pin group.Pin) []byte {
	return schema.TableGroupPins.BuildKey(conversation.ID[:], group.EncodePins([]group.Pin{pin}))
}

func (p *Pins) loadRecord(conversation *schema.Conversation, pin group.Pin) (record pinRecord) {
	p.DB.LoadValue(buildPinKey(conversation, pin), &record)
	return record
}

// FindCopiedPin returns the pin of which payload, a post of author, is a copy.
func FindCopiedPin(author [32]byte, payload *hushpb.Payload) (_ group.Pin, isCopy bool) {
	content, err := franking.ParseContent(payload.GetContent())
	id, isDescription := payload.GetPinId(), content.Kind == franking.KindGroupDescription
	if err != nil || len(id) != len(schema.ID{}) ||
		!isDescription && content.Kind != franking.KindPinnedText && content.Attachment.IsZero() {
		return group.Pin{}, false
	}
	return group.Pin{Author: author, ID: schema.ID(id), IsDescription: isDescription}, true
}

// ParseCopy makes copied, the verified content of payload, a row outside the history, with the times of its post.
func (p *Pins) ParseCopy(copied *schema.Message, pin group.Pin, payload *hushpb.Payload) {
	if !pin.IsDescription { // Content with an attachment is franked as a text.
		copied.Content.Kind = franking.KindPinnedText
	}
	copied.Target, copied.TimerSeconds, copied.ReplyTo = update.Reference{Author: pin.Author, ID: pin.ID}, 0, schema.ID{}
	copied.TimeMs = p.Network.CloseTime(min(cmp.Or(payload.PinRound, copied.Round), copied.Round)).UnixMilli()
	if payload.PinEditRound != 0 {
		copied.EditedMs = p.Network.CloseTime(min(payload.PinEditRound, copied.Round)).UnixMilli()
	}
}

// StoreDescription keeps the text of this member's description, for its copies.
func (p *Pins) StoreDescription(conversation *schema.Conversation, pin group.Pin, text string, timeMs int64) {
	if record := p.loadRecord(conversation, pin); record.Description == "" {
		record.Description, record.DescriptionMs = text, timeMs
		p.DB.PutValue(buildPinKey(conversation, pin), record)
		p.conversations.EmitConversation(conversation)
	}
}

// FindPost returns the post that pin names, or nil unless the history has it.
func (p *Pins) FindPost(conversation *schema.Conversation, pin group.Pin) *schema.Message {
	post := p.messages.FindMessage(pin.ID)
	if pin.IsDescription || post == nil || post.ConversationID != conversation.ID || post.Author != pin.Author || !post.IsInHistory() {
		return nil
	}
	return post
}

// IsDeleted reports whether the post that pin names has been deleted, by this member or for everyone.
func (p *Pins) IsDeleted(conversation *schema.Conversation, pin group.Pin) bool {
	return p.isErased(conversation, pin) || p.IsDeletedForEveryone(conversation, pin)
}

// isErased ignores a deletion of the whole chat, after which a returning member is a new one.
func (p *Pins) isErased(conversation *schema.Conversation, pin group.Pin) bool {
	return !pin.IsDescription && (p.Account.HasTextDeletion(conversation.ID, pin.ID) || p.loadRecord(conversation, pin).IsErased)
}

func (p *Pins) IsDeletedForEveryone(conversation *schema.Conversation, pin group.Pin) bool {
	return !pin.IsDescription && p.messages.IsDeletedForEveryone(conversation.ID, update.Reference{Author: pin.Author, ID: pin.ID})
}

// HasUnsentDeletion reports whether post is deleted only by actions of this member that are not yet delivered.
func (p *Pins) HasUnsentDeletion(post *schema.Message) bool {
	return !slices.ContainsFunc(p.messages.ListActions(post, update.KindDeletion), func(deletion *schema.Message) bool {
		return deletion.State == schema.MessageDelivered && !deletion.IsRevoked
	})
}

// FindText returns the message that is shown for pin, or nil.
func (p *Pins) FindText(conversation *schema.Conversation, pin group.Pin) *schema.Message {
	switch record := p.loadRecord(conversation, pin); {
	case p.IsDeleted(conversation, pin):
		return nil
	case record.Description != "":
		return &schema.Message{
			ID: pin.ID, ConversationID: conversation.ID, Author: pin.Author, State: schema.MessageDelivered, TimeMs: record.DescriptionMs,
			Content: franking.Content{Kind: franking.KindGroupDescription, Text: record.Description},
		}
	default:
		post, copied := p.FindPost(conversation, pin), p.messages.FindMessage(record.MessageID)
		if copied == nil || post != nil && p.buildCopyContent(post) == copied.Content && !p.Clock.IsExpired(post.Round) ||
			post != nil && pin.Author == p.Profile.MemberKey && !p.hasLaterEdit(copied, post) {
			return post
		}
		return copied
	}
}

// hasLaterEdit reports whether copied has another text than known, a post or a copy, from an edit that known lacks.
func (p *Pins) hasLaterEdit(copied, known *schema.Message) bool {
	knownMs := known.EditedMs
	if known.IsInHistory() {
		knownMs = p.Network.CloseTime(p.findStoredVersion(known).Round).UnixMilli()
	}
	return copied.EditedMs > knownMs && copied.Content != p.buildCopyContent(known)
}

// buildCopyContent returns what a copy holds of message, a post or a description.
func (p *Pins) buildCopyContent(message *schema.Message) franking.Content {
	if message.Content.Kind == franking.KindGroupDescription {
		return message.Content
	}
	content := franking.Content{Kind: franking.KindPinnedText, Text: p.findStoredVersion(message).Content.Text}
	if len(content.Text) <= franking.MaxCaptionSize { // An edit of the fourth release can be longer.
		content.Attachment = message.Content.Attachment
	}
	return content
}

// findStoredVersion returns the newest version of message that the servers have stored: an edit, or message itself.
// This member's history also shows its queued and held edits, which it can still cancel.
func (p *Pins) findStoredVersion(message *schema.Message) *schema.Message {
	if shown := cmp.Or(p.messages.FindShownVersion(message), message); shown == message || shown.Round != 0 {
		return shown
	}
	for _, edit := range slices.Backward(p.messages.ListActions(message, update.KindEdit)) {
		if edit.Round != 0 && !edit.BuildActionUpdate().IsVoid {
			return edit
		}
	}
	return message
}

// ReceiveCopy takes copied, the verified copy of pin. A replaced copy with another text stays reportable.
func (p *Pins) ReceiveCopy(conversation *schema.Conversation, pin group.Pin, copied *schema.Message) {
	isOwn := pin.Author == p.Profile.MemberKey
	switch post := p.FindPost(conversation, pin); {
	case isOwn && pin.IsDescription: // Another copy of the profile may have set it.
		p.StoreDescription(conversation, pin, copied.Content.Text, copied.TimeMs)
		return
	case isOwn && post != nil && !p.hasLaterEdit(copied, post): // Otherwise a restored profile makes its copies from this one.
		return
	}
	record := p.loadRecord(conversation, pin)
	previous := p.messages.FindMessage(record.MessageID)
	isOutdated := previous != nil && previous.Sequence >= copied.Sequence
	if previous != nil && isOwn { // A restored profile gives an earlier text a later sequence number.
		isOutdated = isOutdated && !p.hasLaterEdit(copied, previous) || p.hasLaterEdit(previous, copied)
	}
	if p.IsDeleted(conversation, pin) || isOutdated {
		return
	}
	if p.Profile.IsBlocked(pin.Author) {
		if record.Deferred == nil || record.Deferred.Sequence < copied.Sequence {
			record.Deferred, record.DeferredEvidence = copied, copied.Evidence
			p.DB.PutValue(buildPinKey(conversation, pin), record)
		}
		return
	}
	for _, holder := range []*schema.Message{previous, p.FindPost(conversation, pin)} { // One file serves all of them.
		if holder != nil && holder.Content.Attachment == copied.Content.Attachment {
			copied.FileID = holder.FileID
		}
	}
	if previous != nil && previous.Content == copied.Content && previous.Round <= copied.Round {
		p.messages.DeleteMessage(previous)
	}
	p.messages.InsertPinCopy(conversation, copied)
	record.MessageID = copied.ID
	p.DB.PutValue(buildPinKey(conversation, pin), record)
	p.conversations.EmitConversation(conversation)
}

// ApplyDeferredCopies shows the copies whose authors are no longer blocked, if they can still be reported.
func (p *Pins) ApplyDeferredCopies(conversation *schema.Conversation) {
	for _, pin := range conversation.Group.State.Pins {
		if record := p.loadRecord(conversation, pin); record.Deferred != nil && !p.Profile.IsBlocked(pin.Author) {
			copied := record.Deferred
			copied.Evidence, record.Deferred, record.DeferredEvidence = record.DeferredEvidence, nil, nil
			p.DB.PutValue(buildPinKey(conversation, pin), record)
			if !p.Clock.IsExpired(copied.Round) {
				p.ReceiveCopy(conversation, pin, copied)
			}
		}
	}
}

// EraseCopies follows the erasure of post.
func (p *Pins) EraseCopies(conversation *schema.Conversation, post *schema.Message) {
	pin := group.Pin{Author: post.Author, ID: post.ID}
	if !p.DB.HasKey(buildPinKey(conversation, pin)) {
		return
	}
	p.DB.Delete(buildRelayKey(conversation, pin))
	p.eraseCopies(conversation, func(copied *schema.Message) bool { return copied.Target == post.GetReference() })
	p.DB.PutValue(buildPinKey(conversation, pin), pinRecord{IsErased: post.IsDeleted() || p.isErased(conversation, pin)})
	p.withdrawCopies(conversation, func(queued group.Pin) bool { return queued == pin })
}

// ResetNewPins follows a move from previous to the current version. A post may have been edited since it was last pinned.
func (p *Pins) ResetNewPins(conversation *schema.Conversation, previous *group.State) {
	for _, pin := range conversation.Group.State.Pins {
		if !slices.Contains(previous.Pins, pin) {
			p.resetRecord(conversation, pin)
		}
	}
	for _, pin := range previous.Pins {
		if !slices.Contains(conversation.Group.State.Pins, pin) {
			p.messages.EndCopyDownload(p.loadRecord(conversation, pin).MessageID)
		}
	}
}

// resetRecord keeps only this member's own text, or its deletion.
func (p *Pins) resetRecord(conversation *schema.Conversation, pin group.Pin) {
	record := p.loadRecord(conversation, pin)
	kept := pinRecord{Description: record.Description, DescriptionMs: record.DescriptionMs, IsErased: record.IsErased}
	if pin.Author == p.Profile.MemberKey {
		kept.MessageID = record.MessageID
	}
	p.DB.PutValue(buildPinKey(conversation, pin), kept)
}

func (p *Pins) listOwnPins(conversation *schema.Conversation) (pins []group.Pin) {
	if state := conversation.Group.State; state != nil {
		for _, pin := range state.Pins {
			if pin.Author == p.Profile.MemberKey {
				pins = append(pins, pin)
			}
		}
	}
	return pins
}

// InvalidateCopies notes that some member may lack this member's copies.
func (p *Pins) InvalidateCopies(conversation *schema.Conversation) {
	for _, pin := range p.listOwnPins(conversation) {
		p.resetRecord(conversation, pin)
	}
}

// buildCopyPayload returns the copy of this member's pin, or nil if that must not be copied.
//
// It names the chunks of the post's file, and never causes an upload. That would show the entry who the author is, whenever a member joins.
func (p *Pins) buildCopyPayload(conversation *schema.Conversation, pin group.Pin) *hushpb.Payload {
	message := p.FindText(conversation, pin)
	if message == nil || message.TimerSeconds != 0 || !pin.IsDescription && message.Round == 0 {
		return nil
	}
	content, locators := p.buildCopyContent(message), []byte(nil)
	if !content.Attachment.IsZero() {
		content.Kind, locators = franking.KindText, message.Locators
	}
	payload := payloads.NewContentPayload(content)
	payload.Control, payload.Locators = &hushpb.Payload_PinId{PinId: pin.ID[:]}, locators
	payload.PinRound = cmp.Or(message.Round, p.Network.RoundAt(time.UnixMilli(message.TimeMs-1)))
	if message.Content.Kind == franking.KindPinnedText { // The Round of a copy is not that of its post.
		payload.PinRound = p.Network.RoundAt(time.UnixMilli(message.TimeMs - 1))
	}
	if message.EditedMs != 0 {
		payload.PinEditRound = p.Network.RoundAt(time.UnixMilli(message.EditedMs - 1))
	} else if edit := p.findStoredVersion(message); edit != message {
		payload.PinEditRound = edit.Round
	}
	return payload
}

// SendCopies queues the copies that are due. The caller must have read the posts that may edit or delete their originals.
// With mayRenew, a copy is also due once it is older than RenewalInterval.
func (p *Pins) SendCopies(conversation *schema.Conversation, mayRenew bool) {
	round := p.Clock.GetCurrentRound()
	for _, pin := range p.listOwnPins(conversation) {
		record, payload := p.loadRecord(conversation, pin), p.buildCopyPayload(conversation, pin)
		digest := sha256.Sum256(payload.GetContent())
		if record.SentDigest == digest && (!mayRenew || round < record.SentRound+p.Network.CountRounds(RenewalInterval)) {
			continue
		}
		record.SentDigest, record.SentRound = digest, round
		p.DB.PutValue(buildPinKey(conversation, pin), record)
		p.withdrawCopies(conversation, func(queued group.Pin) bool { return queued == pin })
		if payload != nil {
			entry, _ := p.composer.SendPayload(conversation, payload)
			entry.CopiedPin = &pin
		}
	}
}

// WithdrawUnpinnedCopies follows each new version, whose new members must not get the text of an earlier pin.
func (p *Pins) WithdrawUnpinnedCopies(conversation *schema.Conversation) {
	p.withdrawCopies(conversation, func(queued group.Pin) bool { return !slices.Contains(conversation.Group.State.Pins, queued) })
}

func (p *Pins) withdrawCopies(conversation *schema.Conversation, isMatch func(group.Pin) bool) {
	p.outbox.RemoveEntries(slices.DeleteFunc(p.outbox.ListEntries(conversation, schema.RoutePost), func(entry *schema.OutboxEntry) bool {
		return entry.CopiedPin == nil || !isMatch(*entry.CopiedPin)
	})...)
}

// SweepCopies erases the copies that are neither shown nor reportable, and the record of a pin that no loss can return.
func (p *Pins) SweepCopies(conversation *schema.Conversation) {
	pinsByKey, round := map[string]group.Pin{}, p.Clock.IndexRound
	if state := conversation.Group.State; state != nil {
		for _, pin := range state.Pins {
			pinsByKey[string(buildPinKey(conversation, pin))] = pin
		}
	}
	keys, isShown := p.DB.ListKeys(schema.TableGroupPins.BuildKey(conversation.ID[:])), map[schema.ID]bool{}
	for _, key := range keys {
		var record pinRecord
		p.DB.LoadValue(key, &record)
		switch pin, isPinned := pinsByKey[string(key)]; {
		case isPinned:
			record.UnpinnedRound, record.IsErased, isShown[record.MessageID] = 0, p.isErased(conversation, pin), !p.IsDeleted(conversation, pin)
		case record.UnpinnedRound == 0 || round < record.UnpinnedRound+p.Network.CountRounds(directory.ReportWindow):
			record.UnpinnedRound = cmp.Or(record.UnpinnedRound, round)
			isShown[record.MessageID] = conversation.Group.State == nil // This member's removal may yet be discarded.
		default:
			p.DB.Delete(key)
			continue
		}
		if record.Deferred != nil && p.Clock.IsExpired(record.Deferred.Round) {
			record.Deferred, record.DeferredEvidence = nil, nil
		}
		p.DB.PutValue(key, record)
	}
	if len(keys) > 0 {
		p.eraseCopies(conversation, func(copied *schema.Message) bool { return !isShown[copied.ID] && !p.messages.CanReport(copied) })
	}
}

func (p *Pins) eraseCopies(conversation *schema.Conversation, isMatch func(*schema.Message) bool) {
	for _, message := range database.ListValues[schema.Message](&p.DB, schema.TableNames.BuildKey(conversation.ID[:])) {
		if kind := message.Content.Kind; (kind == franking.KindPinnedText || kind == franking.KindGroupDescription) && isMatch(message) {
			p.messages.DeleteMessage(message)
			p.messages.ErasePostFragments(message)
		}
	}
}
