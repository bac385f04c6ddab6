package state

import "hushmarket.example/hush/internal/protocol/hushpb"

// migrateTables upgrades tables of version 1 at the first later command, so that every replica does
// it at the same log index.
func (t *transaction) migrateTables() {
	if t.command.Version < 2 || t.getBytes(versionTable.buildKey()) != nil {
		return
	}
	for _, value := range t.scanPrefix(inviteTable.buildKey()) {
		t.indexInvite(decode[hushpb.Invite](t.View, value))
	}
	t.putBytes(versionTable.buildKey(), encodeUint64(2))
}
