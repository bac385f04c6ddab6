package client

import (
	"time"

	"hushmarket.example/hush/client/internal/store"
)

// Until a run has read the log, its profile may be older than the log. A choice of the member must then win over the
// logged value even if it changes nothing in the profile, and must not carry the profile's other values with it.

// choiceTimes holds the Unix times in milliseconds of the newest values of two fields of a contactSetting, or 0.
type choiceTimes struct {
	TimerChosenMs, VerifiedChosenMs int64 `cbor:",omitzero"`
}

// mayBeOutdated reports whether the log may hold another copy's changes that this run has not applied.
func (l *profileLog) mayBeOutdated() bool {
	return l.profile.HasLog && (l.firstRound == 0 || l.profile.Replay != nil)
}

// recordChoice follows the member's choice of the value of the setting with key.
func (l *profileLog) recordChoice(key string) {
	if stored := l.settings.byKey[key]; stored != nil && stored.getOwnValue() != nil && l.mayBeOutdated() {
		l.settings.replaceValue(stored, stored.getOwnValue(), l.clock.getNetworkTime().UnixMilli(), false)
	}
}

// recordContactChoice is recordChoice for the field of conversation's contactSetting whose time is chosenMs.
func (l *profileLog) recordContactChoice(conversation *conversationRecord, chosenMs *int64) {
	*chosenMs = max(l.clock.getNetworkTime().UnixMilli(), *chosenMs+1)
	l.recordChoice(settingContact.buildKey(conversation.ID[:]))
}

// mergeContactFields gives a known contact each field of other, a settingContact, that the member has not chosen since.
func (t *settingTable) mergeContactFields(other setting, endedTimers []endedTimer) {
	var value contactSetting
	if len(other.Key) != 1+len(identifier{}) || other.IsDeleted || store.Decode(other.Value, &value) != nil {
		return
	}
	conversation := t.conversations.byID[identifier([]byte(other.Key[1:]))]
	if conversation == nil || conversation.Contact == nil {
		return
	}
	contact := conversation.Contact
	contact.EndedTimers = append(contact.EndedTimers, endedTimers...)
	if other.ChangedMs >= contact.TimerChosenMs && (contact.TimerChosenMs != 0 || value.OwnTimerRound >= contact.OwnTimerRound) {
		contact.replaceOwnTimer(value.OwnTimerSeconds, value.OwnTimerRound)
		contact.TimerChosenMs = other.ChangedMs
	} else {
		contact.insertOwnChange(value.OwnTimerSeconds, value.OwnTimerRound, t.network.RoundAt(time.UnixMilli(contact.TimerChosenMs)))
	}
	if other.ChangedMs >= contact.VerifiedChosenMs && value.State != conversationDismissed {
		contact.IsVerified, contact.VerifiedChosenMs = value.IsVerified, other.ChangedMs
	}
	t.conversations.saveConversation(conversation)
}
