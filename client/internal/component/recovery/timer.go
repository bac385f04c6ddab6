package recovery

import (
	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/schema"
)

// The mailboxes keep a text after it has disappeared. So a profile logs how far it has read each contact's disappearing
// texts, and a restored copy drops those whose timers have ended. It shows the unread ones, whose timers never started.

// queryHeldTexts asks the mailbox whether another copy has stored the disappearing texts that the backup held unsent.
// It writes none of them. An earlier release logged no attempt, so the period of its last entry stands for that.
func (p *Recovery) queryHeldTexts(conversation *schema.Conversation) {
	for _, entry := range p.messages.ListHeldEntries(conversation.ID[:]) {
		message := p.messages.FindMessage(entry.MessageID)
		if message == nil || message.TimerSeconds == 0 || p.messages.TakeHeldEntry(message) == nil {
			continue
		}
		period, isLogged := account.Decode[channel.Period](p.Account.Find(message.ID.BuildRegisterKey(account.KindAttempt)))
		if !isLogged {
			period = channel.FindPeriod(p.Network, max(p.Profile.OtherCopyRound, p.openedIndexRound), false)
		}
		for _, fragment := range entry.Fragments {
			if fragment.IsAbsent() || isLogged && !fragment.IsStored {
				fragment.Mailbox, fragment.AttemptRound = channel.Mailbox{Key: entry.Route.Key, Period: period}, max(period.FirstRound, 1)
			}
		}
		entry.WasHeld, entry.AbandonedState = true, schema.MessageCancelled // Without every fragment it is held again.
		p.outbox.AppendEntry(entry)
	}
}

// resealUntimedTexts follows a replay. It has each direct text sealed again that this copy wrote without a timer that it now knows of.
func (p *Recovery) resealUntimedTexts() {
	for _, entry := range p.outbox.Entries {
		contact, message := p.conversations.ByID[entry.ConversationID].Contact, p.outbox.FindEntryMessage(entry)
		if contact != nil && message != nil && !message.IsAction() && entry.IsUnattemptedText() && p.Profile.Branch.IsAfterCopy(entry.Origin) &&
			contact.GetAgreedTimer() != 0 && message.TimerSeconds != contact.GetAgreedTimer() {
			entry.MinSequence = max(entry.MinSequence, message.Sequence)
			p.DB.SaveRecord(entry)
		}
	}
}
