package client

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/store"
)

// A setting is a part of the profile that an old copy must not lose or undo. Each transaction that may
// have changed one compares them all with their previous values, so no feature has to log its own changes.
// Between copies, the later change of a setting wins. settings_kinds.go lists and applies them.

// setting is the form in the profile log.
type setting struct {
	_ struct{} `cbor:",toarray"`
	// Key is a settingKind and an ID.
	Key string
	// Value outlives the deletion.
	Value     []byte
	IsDeleted bool
	// ChangedMs is 0 for a setting that is older than the log.
	ChangedMs int64
}

type settingRecord struct {
	Setting setting
	// LoggedRound is 0 until the log holds Setting.
	LoggedRound uint64
	// IsUnapplied is set from the time that another copy's change is read until the profile reflects it.
	IsUnapplied bool
	// OwnValue is the profile's value meanwhile, or nil if it has none. A change to that cancels the other copy's.
	OwnValue []byte `cbor:",omitempty"`
	// EndedTimers holds the timers that the other copy has ended with a contact, while IsUnapplied is set.
	EndedTimers []endedTimer `cbor:",omitempty"`
	// IsEnded marks a membership that the other copy has ended, and that this copy has resumed to read its posts.
	IsEnded bool `cbor:",omitzero"`
}

func (r *settingRecord) GetKey() []byte { return tableSettings.buildKey([]byte(r.Setting.Key)) }

// getOwnValue returns what the profile held at the last comparison, or nil.
func (r *settingRecord) getOwnValue() []byte {
	if r.IsUnapplied {
		return r.OwnValue
	}
	if r.Setting.IsDeleted {
		return nil
	}
	return r.Setting.Value
}

// settingTable holds the settings, and which of them the profile log lacks.
type settingTable struct {
	*environment
	conversations *conversationTable
	links         *linkTable
	requests      *requestTable

	// byKey is nil until the log is enabled. unloggedKeys selects those whose LoggedRound is 0.
	byKey        map[string]*settingRecord
	unloggedKeys map[string]bool
}

func (t *settingTable) loadSettings() {
	t.byKey, t.unloggedKeys = map[string]*settingRecord{}, map[string]bool{}
	for _, stored := range database.ListValues[settingRecord](&t.db, tableSettings.buildKey()) {
		t.trackSetting(stored)
	}
	t.compareSettings(0, nil) // A setting that an earlier release did not log must not win over a logged change.
}

func (t *settingTable) trackSetting(stored *settingRecord) {
	key := stored.Setting.Key
	t.byKey[key] = stored
	if delete(t.unloggedKeys, key); stored.LoggedRound == 0 {
		t.unloggedKeys[key] = true
	}
}

func (t *settingTable) putSetting(stored *settingRecord) {
	t.trackSetting(stored)
	t.db.PutValue(stored.GetKey(), stored)
}

// detectSettingChanges ends each transaction.
func (t *settingTable) detectSettingChanges() {
	isRelevant := func(event Event) bool { return event.Kind == EventConversation || event.Kind == EventLinks }
	if t.byKey != nil && (t.db.IsDirty(&t.profile) || slices.ContainsFunc(t.events.listPending(), isRelevant)) {
		t.compareSettings(t.clock.getNetworkTime().UnixMilli(), nil)
	}
}

// compareSettings records the differences from the profile as changes at nowMs. Those of appliedKeys,
// which came from another copy, are not logged again: two copies could otherwise correct each other without end.
func (t *settingTable) compareSettings(nowMs int64, appliedKeys map[string]bool) {
	current := t.collectSettings()
	for key, value := range current {
		previous := t.byKey[key]
		if previous == nil && settingKind(key[0]) == settingLocalName && bytes.Equal(value, store.Encode("")) {
			t.putSetting(&settingRecord{Setting: setting{Key: key, Value: value}}) // The lack of a name must not win over a logged one.
		} else if previous == nil {
			t.putSetting(&settingRecord{Setting: setting{Key: key, Value: value, ChangedMs: nowMs}})
		} else if !bytes.Equal(previous.getOwnValue(), value) {
			t.replaceValue(previous, value, nowMs, appliedKeys[key])
		}
	}
	for key, previous := range t.byKey {
		if current[key] == nil && previous.getOwnValue() != nil {
			previous.Setting.Value, previous.Setting.IsDeleted = nil, true
			t.recordChange(previous, nowMs, appliedKeys[key])
		}
	}
}

// replaceValue is recordChange for a new value. It merges an unapplied change of another copy as if that were read next.
func (t *settingTable) replaceValue(changed *settingRecord, value []byte, nowMs int64, isApplied bool) {
	previous := *changed
	changed.Setting.Value, changed.Setting.IsDeleted, changed.EndedTimers = value, false, nil
	if t.recordChange(changed, nowMs, isApplied); previous.IsUnapplied {
		t.mergeEarlierSetting(changed, previous.Setting, previous.EndedTimers)
	}
}

func (t *settingTable) recordChange(changed *settingRecord, nowMs int64, isApplied bool) {
	if changed.IsUnapplied, changed.OwnValue = false, nil; !isApplied {
		changed.Setting.ChangedMs, changed.LoggedRound = max(nowMs, changed.Setting.ChangedMs+1), 0
	}
	t.putSetting(changed)
}

func (t *settingTable) markSettingsLogged(logged []setting, round uint64) {
	for _, s := range logged {
		if stored := t.byKey[s.Key]; stored != nil && stored.Setting.ChangedMs == s.ChangedMs {
			stored.LoggedRound = round
			t.putSetting(stored)
		}
	}
}

// isPermanent reports whether a backup of any age must recover stored, so that the log must always hold it.
func (t *settingTable) isPermanent(stored *settingRecord) bool {
	switch s := stored.Setting; settingKind(s.Key[0]) {
	case settingName, settingBlock, settingBlockList: // An old backup would otherwise keep a block that has ended.
		return true
	case settingContact:
		return !s.IsDeleted
	case settingGroup:
		if conversation := t.conversations.findSettingGroup(s.Key); s.IsDeleted { // An old backup would otherwise post to an outdated roster.
			return conversation != nil && !conversation.isHidden() && !hasMembership(conversation)
		}
		return len(s.Value) > len(encodedTrue)
	case settingLocalName: // A contactSetting holds the name too.
		return !s.IsDeleted && t.byKey[settingContact.buildKey([]byte(s.Key[1:]))] == nil
	default:
		return false
	}
}

// listDueSettings returns all logged permanent settings if one was last logged before round. The display name is first,
// and so the first to expire. The others follow oldest first, so that short runs reach all of them in turn.
func (t *settingTable) listDueSettings(round uint64) (due []setting) {
	isDue := false
	for _, key := range slices.Sorted(maps.Keys(t.byKey)) {
		if stored := t.byKey[key]; stored.LoggedRound != 0 && !stored.IsUnapplied && t.isPermanent(stored) {
			due, isDue = append(due, stored.Setting), isDue || stored.LoggedRound < round
		}
	}
	if !isDue {
		return nil
	}
	slices.SortStableFunc(due[1:], func(a, b setting) int { return cmp.Compare(t.byKey[a.Key].LoggedRound, t.byKey[b.Key].LoggedRound) })
	return due
}

// deleteExpiredSettings removes the deletions that have expired from the mailbox.
func (t *settingTable) deleteExpiredSettings() {
	for key, stored := range t.byKey {
		if stored.LoggedRound != 0 && !stored.IsUnapplied && stored.Setting.IsDeleted && !t.isPermanent(stored) && t.clock.isExpired(stored.LoggedRound) {
			delete(t.byKey, key)
			t.db.Delete(stored.GetKey())
		}
	}
}

// isUnlogged reports whether the log lacks the conversation's settings, so that its envelopes must wait.
// The other side would otherwise write to a conversation that no older copy of the profile can recover.
func (t *settingTable) isUnlogged(conversation *conversationRecord) bool {
	if len(t.unloggedKeys) == 0 {
		return false
	}
	if conversation.Group != nil {
		return t.unloggedKeys[buildGroupSettingKey(conversation)]
	}
	return t.unloggedKeys[settingContact.buildKey(conversation.ID[:])]
}

// relogSettings follows the loss of the records in lost.
func (t *settingTable) relogSettings(lost roundRange) {
	for _, stored := range t.byKey {
		if !stored.IsUnapplied && lost.containsRound(stored.LoggedRound) {
			stored.LoggedRound = 0
			t.putSetting(stored)
		}
	}
}
