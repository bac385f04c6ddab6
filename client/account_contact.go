package client

import (
	"hushmarket.example/hush/client/internal/account"
)

// recordContact follows each change of a contact's state or proof.
func (t *conversationTable) recordContact(conversation *conversationRecord) {
	if value, isKnown := conversation.exportContact(); isKnown {
		t.account.recordFact(conversation.ID.buildRegisterKey(account.KindContact), value)
	}
}

// exportContact fails for a requester whom this member has never added or accepted.
func (r *conversationRecord) exportContact() (value account.Contact, ok bool) {
	contact := r.Contact
	value = account.Contact{
		MemberKey: contact.MemberKey, IdentityKey: contact.IdentityKey, BucketValue: contact.BucketValue,
		State: account.ContactFormer, AwaitsProof: contact.AwaitsProof,
	}
	switch r.State {
	case ConversationActive:
		value.State = account.ContactActive
	case ConversationPending:
		value.State = account.ContactPending
	}
	return value, r.isListed() || contact.IsFormerContact
}

// applyContact adds or lists a contact. Only applyChatDeletion hides one.
func (a *accountApplier) applyContact(record *account.Record) {
	value, ok := account.Decode[account.Contact](record)
	conversation, err := a.conversations.newContactConversation(value.MemberKey, value.IdentityKey, value.BucketValue)
	if !ok || err != nil {
		return
	}
	if existing := a.conversations.byID[conversation.ID]; existing == nil {
		// The contact may not have read the other copy's proof.
		conversation.State, conversation.Contact.AwaitsProof, conversation.Contact.OwesProof = conversationDismissed, value.AwaitsProof, true
		a.readers.addConversation(conversation)
	} else if conversation = existing; conversation.Contact == nil {
		return
	}
	isDeleted := a.account.isLater(conversation.ID.buildRegisterKey(account.KindChatDeletion), record.Timestamp)
	switch {
	case value.State == account.ContactFormer || isDeleted:
		conversation.Contact.IsFormerContact = conversation.Contact.IsFormerContact || !conversation.isListed()
	case value.State == account.ContactActive:
		conversation.State = ConversationActive
	case conversation.State != ConversationActive:
		conversation.State = ConversationPending
	}
	a.applyContactOptions(conversation.ID)
}

// recordKeptContacts follows a replay. It records each chat that another copy has deleted, and that this copy has used since.
func (a *accountApplier) recordKeptContacts() {
	for id, conversation := range scanByID(a.conversations.byID) {
		record := a.account.Find(id.buildRegisterKey(account.KindContact))
		if value, ok := account.Decode[account.Contact](record); ok && conversation.Contact != nil && conversation.isListed() &&
			(value.State == account.ContactFormer || a.account.isLater(id.buildRegisterKey(account.KindChatDeletion), record.Timestamp)) {
			value, _ = conversation.exportContact()
			a.account.putRegister(record.Key, value)
		}
	}
}

// applyContactOptions applies the verification and this member's timers, which outlive the deletion of the chat.
func (a *accountApplier) applyContactOptions(id identifier) {
	conversation := a.conversations.byID[id]
	if conversation == nil || conversation.Contact == nil {
		return
	}
	conversation.Contact.IsVerified, _ = account.Decode[bool](a.account.Find(id.buildRegisterKey(account.KindVerification)))
	if changes := a.account.ListTimerChanges(id); len(changes) > 0 {
		a.contacts.applyOwnTimers(conversation, changes)
	}
	a.conversations.saveConversation(conversation)
}

// applyTimerChange takes record, a change of this member's timer.
func (a *accountApplier) applyTimerChange(id identifier, record *account.Record) {
	a.applyContactOptions(id)
	change, ok := account.Decode[account.TimerChange](record)
	if conversation := a.conversations.byID[id]; ok && conversation != nil && conversation.Contact != nil &&
		!a.account.isLater(id.buildRegisterKey(account.KindChatDeletion), record.Timestamp) {
		a.contacts.projectTimerEvents(conversation, a.profile.MemberKey, change.Sequence)
	}
}

// applyOwnTimers takes all known changes of this member's timer, oldest first.
func (s *contactSync) applyOwnTimers(conversation *conversationRecord, changes []account.TimerChange) {
	contact := conversation.Contact
	contact.OwnTimerSeconds, contact.OwnTimerRound, contact.EndedTimers = 0, 0, nil
	for _, change := range changes {
		if contact.OwnTimerSeconds != 0 {
			ended := endedTimer{Seconds: contact.OwnTimerSeconds, FirstRound: contact.OwnTimerRound, EndRound: change.Round}
			contact.EndedTimers = append(contact.EndedTimers, ended)
		}
		contact.OwnTimerSeconds, contact.OwnTimerRound = change.Seconds, change.FirstRound
	}
}

// probeContact reads what a contact of another copy has written from firstRound on, unless this copy was reading that.
func (a *accountApplier) probeContact(conversation *conversationRecord, firstRound uint64) {
	contact := conversation.Contact
	if conversation.State == ConversationPending && contact.FirstRound == 0 { // The other copy's request may never be read.
		contact.FirstRound = max(firstRound, 1)
	}
	if a.readers.findReader(conversation.ID, contact.ReceivingKey) != nil && len(contact.Sessions) > 0 {
		return
	}
	// The contact may have written since a request that this copy has not answered, or not yet read.
	if request := a.requests.findRequest(conversation.ID, contact.MemberKey); request != nil {
		firstRound = min(firstRound, request.FirstRound)
	} else {
		for _, r := range a.readers.pending {
			if r.kind == channelLink {
				firstRound = min(firstRound, r.cursors[0].OldestRound)
			}
		}
	}
	a.readers.updateReaders(conversation)
	r := a.readers.findReader(conversation.ID, contact.ReceivingKey)
	a.readers.probeChannel(r, min(firstRound, a.clock.IndexRound), a.clock.IndexRound)
}
