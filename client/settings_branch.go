package client

import (
	"hushmarket.example/hush/client/internal/channel"
	"hushmarket.example/hush/client/internal/database"
	"hushmarket.example/hush/client/internal/group"
	"hushmarket.example/hush/client/internal/store"
)

// A lost change's rival can be stored before its repetition, so a replay of the mailboxes alone would apply the rival.
// The log therefore names the successor of each version whose change was lost, for as long as its fork channel is watched.

func buildSuccessorSettingKey(forkKey channel.Key) string {
	keyID := deriveIdentifier(forkKey[:])
	return settingSuccessor.buildKey(keyID[:])
}

// buildLoggedSuccessorKey returns the database key of another copy's value for settingKey.
func buildLoggedSuccessorKey(settingKey string) []byte {
	return buildScopedKey(logOwnerID, deriveIdentifier([]byte("logged successor\x00"+settingKey)))
}

func collectSuccessorSettings(settings map[string][]byte, g *groupRecord) {
	for _, w := range g.ForkWatches {
		if w.IsLost {
			settings[buildSuccessorSettingKey(w.Key)] = store.Encode(w.SuccessorID)
		}
	}
}

// mergeSuccessorSetting takes a settingSuccessor that another copy logged in round.
func (t *settingTable) mergeSuccessorSetting(other setting, round uint64) {
	var successorID identifier
	if key := buildLoggedSuccessorKey(other.Key); other.IsDeleted {
		t.db.Delete(key)
	} else if store.Decode(other.Value, &successorID) == nil {
		database.PutTransient(&t.db, key, round, successorID)
	}
}

// findLoggedSuccessor returns the logged successor of the current version of g, or nil. It is nil if round follows the replay.
func (f *groupForks) findLoggedSuccessor(g *groupRecord, round uint64) *identifier {
	if round > f.profile.RestoredRound {
		return nil
	}
	return database.FindTransient[identifier](&f.db, buildLoggedSuccessorKey(buildSuccessorSettingKey(deriveForkKey(g.state.Key))))
}

// isRivalOfLoggedChange reports whether another copy applied a different change to the current version of g than the one
// that round stored. successor is the result of the latter, or nil if that removes this member.
func (f *groupForks) isRivalOfLoggedChange(g *groupRecord, successor *group.State, round uint64) bool {
	loggedID := f.findLoggedSuccessor(g, round)
	return loggedID != nil && (successor == nil || *loggedID != deriveIdentifier(successor.Key[:]))
}
