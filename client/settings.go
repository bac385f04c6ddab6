package client

import (
	"bytes"
	"maps"
	"slices"

	"hushmarket.example/hush/client/internal/store"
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

func (r *settingRecord) getKey() []byte { return tableSettings.buildKey([]byte(r.Setting.Key)) }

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

func (c *Client) loadSettings() {
	c.recovery.settings, c.recovery.unloggedKeys = map[string]*settingRecord{}, map[string]bool{}
	for _, stored := range listValues[settingRecord](c, tableSettings.buildKey()) {
		c.trackSetting(stored)
	}
	if len(c.recovery.settings) == 0 {
		c.compareSettings(0, nil)
	}
}

func (c *Client) trackSetting(stored *settingRecord) {
	key := stored.Setting.Key
	c.recovery.settings[key] = stored
	if delete(c.recovery.unloggedKeys, key); stored.LoggedRound == 0 {
		c.recovery.unloggedKeys[key] = true
	}
}

func (c *Client) putSetting(stored *settingRecord) {
	c.trackSetting(stored)
	c.store.Put(stored.getKey(), store.Encode(stored))
}

// detectSettingChanges ends each transaction.
func (c *Client) detectSettingChanges() {
	if t := c.transaction; c.recovery.log.reader != nil && c.err == nil && (slices.Contains(t.dirtyRecords, record(&c.profile)) ||
		slices.ContainsFunc(t.events, func(event Event) bool { return event.Kind == EventConversation || event.Kind == EventLinks })) {
		c.compareSettings(c.getNetworkTime().UnixMilli(), nil)
	}
}

// compareSettings records the differences from the profile as changes at nowMs. Those of appliedKeys,
// which came from another copy, are not logged again: two copies could otherwise correct each other without end.
func (c *Client) compareSettings(nowMs int64, appliedKeys map[string]bool) {
	current := c.collectSettings()
	for key, value := range current {
		previous := c.recovery.settings[key]
		if previous == nil {
			c.putSetting(&settingRecord{Setting: setting{Key: key, Value: value, ChangedMs: nowMs}})
		} else if !bytes.Equal(previous.getOwnValue(), value) {
			previous.Setting.Value, previous.Setting.IsDeleted = value, false
			c.recordChange(previous, nowMs, appliedKeys[key])
		}
	}
	for key, previous := range c.recovery.settings {
		if current[key] == nil && previous.getOwnValue() != nil {
			previous.Setting.Value, previous.Setting.IsDeleted = nil, true
			c.recordChange(previous, nowMs, appliedKeys[key])
		}
	}
}

func (c *Client) recordChange(changed *settingRecord, nowMs int64, isApplied bool) {
	if changed.IsUnapplied, changed.OwnValue = false, nil; !isApplied {
		changed.Setting.ChangedMs, changed.LoggedRound = max(nowMs, changed.Setting.ChangedMs+1), 0
	}
	c.putSetting(changed)
}

func (c *Client) markSettingsLogged(logged []setting, round uint64) {
	for _, s := range logged {
		if stored := c.recovery.settings[s.Key]; stored != nil && stored.Setting.ChangedMs == s.ChangedMs {
			stored.LoggedRound = round
			c.putSetting(stored)
		}
	}
}

// refreshSettings runs daily. It logs the name, the blocks and the contacts again before they expire from
// the mailbox, so a backup of any age recovers them. It forgets the deletions that have expired.
func (c *Client) refreshSettings() {
	for key, stored := range c.recovery.settings {
		switch kind := settingKind(key[0]); {
		case stored.LoggedRound == 0 || stored.IsUnapplied:
		case stored.Setting.IsDeleted && c.isExpired(stored.LoggedRound):
			delete(c.recovery.settings, key)
			c.store.Delete(stored.getKey())
		case !stored.Setting.IsDeleted && kind <= settingContact && stored.LoggedRound+c.network.CountRounds(directory.MessageLifetime/2) < c.progress.IndexRound:
			stored.LoggedRound = 0
			c.putSetting(stored)
		}
	}
}

// mergeSettings keeps another copy's later changes for applySettings.
func (c *Client) mergeSettings(others []setting) {
	for _, other := range others {
		own := c.recovery.settings[other.Key]
		if other.Key == "" || own != nil && own.Setting.ChangedMs > other.ChangedMs {
			continue
		}
		merged := &settingRecord{Setting: other, LoggedRound: max(c.getCurrentRound(), 1), IsUnapplied: true}
		if own != nil {
			if merged.OwnValue = own.getOwnValue(); other.IsDeleted {
				merged.Setting.Value = own.Setting.Value
			}
		}
		c.putSetting(merged)
	}
}

// applySettings applies the net effect of the merged changes, in order of settingKind.
func (c *Client) applySettings(firstRound uint64) {
	appliedKeys := map[string]bool{}
	for _, key := range slices.Sorted(maps.Keys(c.recovery.settings)) {
		if stored := c.recovery.settings[key]; stored.IsUnapplied {
			c.applySetting(stored.Setting, firstRound)
			appliedKeys[key] = true
		}
	}
	for key := range appliedKeys {
		stored := c.recovery.settings[key]
		if stored.IsUnapplied, stored.OwnValue = false, nil; stored.Setting.IsDeleted {
			stored.Setting.Value = nil
		}
		c.putSetting(stored)
	}
	c.compareSettings(c.getNetworkTime().UnixMilli(), appliedKeys)
}
