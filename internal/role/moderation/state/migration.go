package state

import (
	"encoding/binary"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func (v *View) getTableVersion() uint64 {
	if stored := v.getBytes(versionTable.buildKey()); stored != nil {
		return binary.BigEndian.Uint64(stored)
	}
	return 1
}

// migrateTables upgrades the tables at the first command of a later version, so that every replica does
// it at the same log index.
func (t *transaction) migrateTables() {
	tableVersion, commandVersion := t.getTableVersion(), uint64(t.command.Version)
	if commandVersion <= tableVersion {
		return
	}
	if tableVersion < 2 {
		for _, value := range t.scanPrefix(inviteTable.buildKey()) {
			t.indexInvite(decode[hushpb.Invite](t.View, value))
		}
	}
	if tableVersion < 3 && commandVersion >= 3 {
		t.recordRulingRoles()
		t.indexClosures()
		for _, value := range t.scanPrefix(reporterTable.buildKey()) {
			t.storeAnswer(decode[hushpb.CaseReporter](t.View, value), 0)
		}
	}
	t.putBytes(versionTable.buildKey(), encodeUint64(commandVersion))
}

// recordRulingRoles sets HasRole in each earlier ruling whose moderator's role can still be determined. Version 1
// never set Senior, so the entries from the oldest that has it are of version 2, which recorded the role.
func (t *transaction) recordRulingRoles() {
	firstRecordedSequence := t.Totals.LastAuditSequence + 1
	for _, value := range t.scanPrefix(auditTable.buildKey()) {
		if entry := decode[hushpb.AuditEntry](t.View, value); entry.Senior {
			firstRecordedSequence = entry.Sequence
		}
	}
	isSenior := t.mapSeniority()
	for _, value := range t.scanPrefix(auditTable.buildKey()) { // Newest first.
		entry := decode[hushpb.AuditEntry](t.View, value)
		if entry.Action == "add_moderator" {
			delete(isSenior, entry.Target) // Earlier entries of this name are another credential's.
		}
		isSeniorNow, hasSameCredential := isSenior[entry.Moderator]
		if isRuling(entry) && (hasSameCredential || entry.Sequence >= firstRecordedSequence) {
			entry.Senior, entry.HasRole = entry.Senior || isSeniorNow, true
			t.putMessage(buildAuditKey(entry.Sequence), entry)
		}
	}
}
