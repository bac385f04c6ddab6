package accountsync

import (
	"hushmarket.example/hush/client/internal/account"
	"hushmarket.example/hush/client/internal/schema"
)

// A restored copy cannot decrypt the contact's choice of a timer until the contact is online. So the log holds that choice too.

func exportPeerTimer(contact *schema.Contact) account.PeerTimer {
	return account.PeerTimer{
		Seconds: contact.PeerTimerSeconds, Round: contact.PeerTimerRound, Sequence: contact.TimerSequence, IsStale: contact.IsPeerTimerStale,
	}
}

// recordPeerTimer takes any conversation that a transaction has changed, or nil.
func (a *Applier) recordPeerTimer(conversation *schema.Conversation) {
	if conversation == nil || conversation.Contact == nil || !a.Profile.HasLog || a.Profile.Replay != nil {
		return
	}
	key, current := conversation.ID.BuildRegisterKey(account.KindPeerTimer), exportPeerTimer(conversation.Contact)
	logged, _ := account.Decode[account.PeerTimer](a.Account.Find(key))
	hasChanged := current.Seconds != logged.Seconds || current.Seconds != 0 && current.IsStale != logged.IsStale
	if hasChanged && current.Sequence >= logged.Sequence && a.Account.Find(conversation.ID.BuildRegisterKey(account.KindContact)) != nil {
		a.Account.RecordFact(key, current)
	}
}

// importPeerTimer records a timer that predates the log, with a timestamp that loses to every write.
func (a *Applier) importPeerTimer(conversation *schema.Conversation) {
	if contact := conversation.Contact; contact != nil && contact.PeerTimerSeconds != 0 && conversation.IsListed() {
		key := conversation.ID.BuildRegisterKey(account.KindPeerTimer)
		a.importRegisters([]account.Register{account.NewRegister(key, exportPeerTimer(contact), 1)})
	}
}

// RestorePeerTimers ends a replay. If isLogComplete, the records that have expired since the backup hid no change of a timer.
func (a *Applier) RestorePeerTimers(isLogComplete bool) {
	for id, conversation := range schema.ScanByID(a.conversations.ByID) {
		logged, ok := account.Decode[account.PeerTimer](a.Account.Find(id.BuildRegisterKey(account.KindPeerTimer)))
		contact := conversation.Contact
		if !ok || contact == nil {
			continue
		}
		a.contacts.RestorePeerTimer(conversation, logged)
		if isLogComplete && contact.IsPeerTimerStale && !logged.IsStale && contact.PeerTimerSeconds == logged.Seconds &&
			len(a.Profile.GetBlocks(contact.MemberKey).Intervals) == 0 {
			contact.IsPeerTimerStale = false
			a.conversations.SaveConversation(conversation)
		}
	}
}
