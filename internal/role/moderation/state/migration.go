package state

import (
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func (v *View) getTableVersion() uint64 {
	if stored := v.getBytes(versionTable.buildKey()); stored != nil {
		return binary.BigEndian.Uint64(stored)
	}
	return 1
}

// NeedsMigration reports whether a command must precede the console's queries, which need the tables of Version.
func (v *View) NeedsMigration() bool { return v.getTableVersion() < Version }

// migrateTables upgrades the tables at the first command of a later version, so that every replica does
// it at the same log index.
func (t *transaction) migrateTables() {
	tableVersion, commandVersion := t.getTableVersion(), uint64(t.command.Version)
	if t.hasIndexes = max(tableVersion, commandVersion) >= indexedVersion; commandVersion <= tableVersion {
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
		t.indexCopies()
		t.recordFiledRound()
		for _, value := range t.scanPrefix(reporterTable.buildKey()) {
			t.storeAnswer(decode[hushpb.CaseReporter](t.View, value), 0)
		}
	}
	if tableVersion < pagedVersion && commandVersion >= pagedVersion {
		t.indexPages()
	}
	if tableVersion < indexedVersion && commandVersion >= indexedVersion {
		t.indexCases()
		t.indexStandings()
		t.indexUsableInvites()
	}
	t.putBytes(versionTable.buildKey(), encodeUint64(commandVersion))
}

// indexCopies enters each case in copyTable, unless a later copy of its message has a case too.
func (t *transaction) indexCopies() {
	for _, value := range t.scanPrefix(caseTable.buildKey()) {
		indexed := decode[hushpb.Case](t.View, value)
		key := buildCopyKey(indexed.Message, get[hushpb.CaseDetail](t.View, buildEvidenceKey(indexed)))
		if key == nil {
			continue
		}
		if id := t.getBytes(key); id == nil || t.findCase(string(id)).GetMessage().GetSentUnixMs() < indexed.Message.SentUnixMs {
			t.putBytes(key, []byte(indexed.Id))
		}
	}
}

// filedRoundKey holds the round up to which versions 1 and 2 had filed the reports of every shard.
// Followed by a key of cursorTable, it holds that round for one shard.
var filedRoundKey = versionTable.buildKey([]byte("filed"))

func (t *transaction) recordFiledRound() {
	var rounds []uint64
	for key, value := range t.scanPrefix(cursorTable.buildKey()) {
		round := decode[hushpb.IntakeCursor](t.View, value).Round
		rounds = append(rounds, round)
		t.putBytes(slices.Concat(filedRoundKey, key), encodeUint64(round))
	}
	if len(rounds) > 0 {
		t.putBytes(filedRoundKey, encodeUint64(slices.Min(rounds)))
	}
}

// wasFiledByEarlierVersion reports whether version 1 or 2 has filed report, and closed its case. They kept nothing
// of such a reporter, whose report would look new when a mailbox shard that has imported it streams it again.
func (v *View) wasFiledByEarlierVersion(report *hushpb.FiledReport) bool {
	stored := v.getBytes(slices.Concat(filedRoundKey, buildCursorKey(report.OriginShard)))
	if stored == nil {
		stored = v.getBytes(filedRoundKey)
	}
	if stored == nil || report.Reporter.Answer.ReportRound > binary.BigEndian.Uint64(stored) {
		return false
	}
	closureKey, _ := findFirst(v.scanPrefix(closureTable.buildKey([]byte(report.Case.Id))))
	return closureKey != nil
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
