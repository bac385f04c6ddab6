package state

import (
	"encoding/binary"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// migrateTables upgrades the tables at the first command of a later version, so that every replica does
// it at the same log index.
func (t *transaction) migrateTables() {
	tableVersion, commandVersion := uint64(1), uint64(t.command.Version)
	if stored := t.getBytes(versionTable.buildKey()); stored != nil {
		tableVersion = binary.BigEndian.Uint64(stored)
	}
	if commandVersion <= tableVersion {
		return
	}
	if tableVersion < 2 {
		for _, value := range t.scanPrefix(inviteTable.buildKey()) {
			t.indexInvite(decode[hushpb.Invite](t.View, value))
		}
	}
	if tableVersion < 3 {
		for _, value := range t.scanPrefix(reporterTable.buildKey()) {
			t.storeAnswer(decode[hushpb.CaseReporter](t.View, value), 0)
		}
	}
	t.putBytes(versionTable.buildKey(), encodeUint64(commandVersion))
}
