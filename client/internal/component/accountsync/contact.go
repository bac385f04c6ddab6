package accountsync

import (
	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/schema"
)

// applyContact adds or lists a contact. Only applyChatDeletion hides one.
func (a *Applier) applyContact(record *account.Record) {
	value, ok := account.Decode[account.Contact](record)
	conversation, err := a.conversations.NewContactConversation(value.MemberKey, value.IdentityKey, value.BucketValue)
	if !ok || err != nil {
		return
	}
	if existing := a.conversations.ByID[conversation.ID]; existing == nil {
		// The contact may not have read the other copy's proof.
		conversation.State, conversation.Contact.IsPeerProofPending, conversation.Contact.IsOwnProofPending =
			schema.ConversationDismissed, value.AwaitsProof, true
		a.readers.AddConversation(conversation)
	} else if conversation = existing; conversation.Contact == nil {
		return
	}
	if record.IsForeign {
		a.contacts.MarkLoggedByOtherCopy(conversation.ID)
	}
	isDeleted := a.Account.IsLater(conversation.ID.BuildRegisterKey(account.KindChatDeletion), record.Timestamp)
	switch {
	case value.State == account.ContactFormer || isDeleted:
		conversation.Contact.IsFormerContact = conversation.Contact.IsFormerContact || !conversation.IsListed()
	case value.State == account.ContactActive:
		a.messages.RevealConversation(conversation)
		conversation.State = schema.ConversationActive
	case conversation.State != schema.ConversationActive:
		a.messages.RevealConversation(conversation)
		conversation.State = schema.ConversationPending
	}
	a.applyContactOptions(conversation.ID)
}

// recordKeptContacts follows a replay. It records each chat that another copy has deleted, and that this copy has used since.
func (a *Applier) recordKeptContacts() {
	for id, conversation := range schema.ScanByID(a.conversations.ByID) {
		record := a.Account.Find(id.BuildRegisterKey(account.KindContact))
		if value, ok := account.Decode[account.Contact](record); ok && conversation.Contact != nil && conversation.IsListed() &&
			(value.State == account.ContactFormer || a.Account.IsLater(id.BuildRegisterKey(account.KindChatDeletion), record.Timestamp)) {
			value, _ = conversation.ExportContact()
			a.Account.PutRegister(record.Key, value)
		}
	}
}

// applyContactOptions applies the verification and this member's timers, which outlive the deletion of the chat.
func (a *Applier) applyContactOptions(id schema.ID) {
	conversation := a.conversations.ByID[id]
	if conversation == nil || conversation.Contact == nil {
		return
	}
	conversation.Contact.IsVerified, _ = account.Decode[bool](a.Account.Find(id.BuildRegisterKey(account.KindVerification)))
	if changes := a.Account.ListTimerChanges(id); len(changes) > 0 {
		a.contacts.ApplyOwnTimers(conversation, changes)
	}
	a.conversations.SaveConversation(conversation)
}

// applyTimerChange takes record, a change of this member's timer.
func (a *Applier) applyTimerChange(id schema.ID, record *account.Record) {
	a.applyContactOptions(id)
	change, ok := account.Decode[account.TimerChange](record)
	if conversation := a.conversations.ByID[id]; ok && conversation != nil && conversation.Contact != nil &&
		!a.Account.IsLater(id.BuildRegisterKey(account.KindChatDeletion), record.Timestamp) {
		a.contacts.ProjectTimerEvents(conversation, a.Profile.MemberKey, change.Sequence)
	}
}

// probeContact reads what a contact of another copy has written from firstRound on, unless this copy was reading that.
func (a *Applier) probeContact(conversation *schema.Conversation, firstRound uint64) {
	contact := conversation.Contact
	if conversation.State == schema.ConversationPending && contact.FirstRound == 0 { // The other copy's request may never be read.
		contact.FirstRound = max(firstRound, 1)
	}
	if a.readers.FindReader(conversation.ID, contact.ReceivingKey) != nil && len(contact.Sessions) > 0 {
		return
	}
	// The contact may have written since a request that this copy has not answered, or not yet read.
	if request := a.requests.FindRequest(conversation.ID, contact.MemberKey); request != nil {
		firstRound = min(firstRound, request.FirstRound)
	} else {
		for _, r := range a.readers.Pending {
			if r.Kind == schema.ChannelLink {
				firstRound = min(firstRound, r.Cursors[0].OldestRound)
			}
		}
	}
	a.readers.UpdateReaders(conversation)
	r := a.readers.FindReader(conversation.ID, contact.ReceivingKey)
	a.readers.ProbeChannel(r, min(firstRound, a.Clock.IndexRound), a.Clock.IndexRound)
}
