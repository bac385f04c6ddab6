package client

import (
	"maps"
	"slices"

	"hushmarket.example/hush/client/internal/store"
)

// A setting that is older than the log has no time, and a block that ended before the log has no setting.

// maxBlockListSize keeps a settingBlockList within maxLogEntrySize.
const maxBlockListSize = 100

// listUnloggedSettings returns the settings for the next entry. Those without a time wait until the log has been read,
// because they would replace a newer copy's in each later replay.
func (l *profileLog) listUnloggedSettings() (unlogged []setting) {
	for _, key := range slices.Sorted(maps.Keys(l.settings.unloggedKeys)) {
		if s := l.settings.byKey[key].Setting; s.ChangedMs != 0 || !l.mayLackSettings() {
			unlogged = append(unlogged, s)
		}
	}
	return unlogged
}

// hasLoggableSetting reports whether the log lacks a setting that does not wait for the end of a replay.
func (t *settingTable) hasLoggableSetting() bool {
	for key := range t.unloggedKeys {
		if t.profile.Replay == nil || t.byKey[key].Setting.ChangedMs != 0 {
			return true
		}
	}
	return false
}

// collectBlockList adds the settingBlockList of a profile from release 1. A restored one may lack a newer backup's blocks.
func (t *settingTable) collectBlockList(settings map[string][]byte) {
	if p := &t.profile; p.FirstProofRound > 1 && p.RestoredRound == 0 && p.Replay == nil && len(p.BlockedMembers) <= maxBlockListSize {
		settings[settingBlockList.buildKey()] = store.Encode(p.BlockedMembers)
	}
}

// mergeBlockList ends each block from before the log that other, a settingBlockList of round, lacks.
func (t *settingTable) mergeBlockList(other setting, round uint64) {
	var members []string
	if other.IsDeleted || store.Decode(other.Value, &members) != nil {
		return
	}
	for _, member := range t.profile.BlockedMembers {
		key := settingBlock.buildKey([]byte(member))
		if t.unloggedKeys[key] && t.byKey[key].Setting.ChangedMs == 0 && !slices.Contains(members, member) {
			t.mergeSetting(setting{Key: key, IsDeleted: true}, round)
		}
	}
}
