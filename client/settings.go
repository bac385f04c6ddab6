package client

import (
	"bytes"
	"slices"

	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/internal/protocol/directory"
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
	if len(t.byKey) == 0 {
		t.compareSettings(0, nil)
	}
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
		if previous == nil {
			t.putSetting(&settingRecord{Setting: setting{Key: key, Value: value, ChangedMs: nowMs}})
		} else if !bytes.Equal(previous.getOwnValue(), value) {
			previous.Setting.Value, previous.Setting.IsDeleted = value, false
			t.recordChange(previous, nowMs, appliedKeys[key])
		}
	}
	for key, previous := range t.byKey {
		if current[key] == nil && previous.getOwnValue() != nil {
			previous.Setting.Value, previous.Setting.IsDeleted = nil, true
			t.recordChange(previous, nowMs, appliedKeys[key])
		}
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

// refreshSettings runs daily. It logs the name, the blocks and the contacts again before they expire from
// the mailbox, so a backup of any age recovers them. It forgets the deletions that have expired.
func (t *settingTable) refreshSettings() {
	for key, stored := range t.byKey {
		switch kind := settingKind(key[0]); {
		case stored.LoggedRound == 0 || stored.IsUnapplied:
		case stored.Setting.IsDeleted && t.clock.isExpired(stored.LoggedRound):
			delete(t.byKey, key)
			t.db.Delete(stored.GetKey())
		case !stored.Setting.IsDeleted && kind <= settingContact && stored.LoggedRound+t.network.CountRounds(directory.MessageLifetime/2) < t.clock.IndexRound:
			stored.LoggedRound = 0
			t.putSetting(stored)
		}
	}
}

// mergeSettings keeps another copy's later changes for applySettings.
func (t *settingTable) mergeSettings(others []setting) {
	for _, other := range others {
		own := t.byKey[other.Key]
		if own != nil && own.Setting.IsDeleted && own.Setting.ChangedMs > other.ChangedMs {
			other = convertToFormerContact(other, own.Setting.ChangedMs)
		}
		if other.Key == "" || own != nil && own.Setting.ChangedMs > other.ChangedMs {
			continue
		}
		merged := &settingRecord{Setting: other, LoggedRound: max(t.clock.getCurrentRound(), 1), IsUnapplied: true}
		if own != nil {
			if merged.OwnValue = own.getOwnValue(); other.IsDeleted {
				merged.Setting.Value = own.Setting.Value
			}
		}
		t.putSetting(merged)
	}
}

// isUnlogged reports whether the log lacks the conversation's settings, so that its envelopes must wait.
// The other side would otherwise write to a conversation that no older copy of the profile can recover.
func (t *settingTable) isUnlogged(conversation *conversationRecord) bool {
	if len(t.unloggedKeys) == 0 {
		return false
	}
	if g := conversation.Group; g != nil {
		seedID := deriveIdentifier(g.AuthorSeed[:])
		return t.unloggedKeys[settingGroup.buildKey(conversation.ID[:], seedID[:])]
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
