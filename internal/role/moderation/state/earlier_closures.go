package state

// Versions 1 and 2 stored no answers, so their resolutions can be repeated only from the audit log.

import (
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

// indexClosures copies each closure of a case from the audit log.
func (t *transaction) indexClosures() {
	for _, value := range t.scanPrefix(auditTable.buildKey()) {
		entry := decode[hushpb.AuditEntry](t.View, value)
		for action, resolution := range resolutions {
			if entry.Action == formatAction(action) && entry.Target != "" {
				t.putBytes(closureTable.buildKey([]byte(entry.Target), encodeUint64(entry.UnixMs)), []byte{byte(resolution)})
			}
		}
	}
}

// FindEarlierResolution returns the resolution that version 1 or 2 wrote to reporter, whose first attempt was at
// reportedUnixMs. It returns ResolutionNone if there was none, or if reporter has a stored answer.
func (v *View) FindEarlierResolution(caseID string, reporter *hushpb.CaseReporter, reportedUnixMs uint64) (found reportwire.Resolution) {
	if v.findStoredAnswer(reporter) != nil {
		return reportwire.ResolutionNone
	}
	prefix := closureTable.buildKey([]byte(caseID))
	for key, value := range v.scanPrefix(prefix) {
		if found = reportwire.Resolution(value[0]); binary.BigEndian.Uint64(key[len(prefix):]) >= reportedUnixMs {
			return found
		}
	}
	// A sanction also answers later reports, and a dismissal does not.
	if found == reportwire.ResolutionDismissed {
		return reportwire.ResolutionNone
	}
	return found
}

// FindBackfillRound returns the round up to which versions 1 and 2 had filed the reports of shard, or 0 if they closed
// no case. It is valid only if isMigrated.
func (v *View) FindBackfillRound(shard uint32) (round uint64, isMigrated bool) {
	closureKey, _ := findFirst(v.scanPrefix(closureTable.buildKey()))
	if stored := v.getBytes(slices.Concat(filedRoundKey, buildCursorKey(shard))); stored != nil && closureKey != nil {
		round = binary.BigEndian.Uint64(stored)
	}
	return round, v.getTableVersion() >= 3
}

// FindEarlierDelivery returns the delivery by which version 1 or 2 resolved report, or nil if there was none or its
// reporter has a stored answer. The delivery names no review, so confirming it only stores that answer.
func (v *View) FindEarlierDelivery(report *hushpb.FiledReport) *hushpb.ResolutionDelivery {
	resolution := v.FindEarlierResolution(report.Case.Id, report.Reporter, report.WrittenUnixMs)
	if resolution == reportwire.ResolutionNone {
		return nil
	}
	if c := v.findCase(report.Case.Id); c != nil && report.Case.Category > c.Category {
		return nil // Version 1 ignored a late report's category. With a stored answer, a second read would reopen the case.
	}
	return &hushpb.ResolutionDelivery{Resolution: uint32(resolution), AnswerSecret: report.Reporter.AnswerSecret, Reporters: []*hushpb.CaseReporter{report.Reporter}}
}
