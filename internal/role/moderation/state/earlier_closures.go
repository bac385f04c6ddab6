package state

// Versions 1 and 2 stored no answers, so their resolutions can be repeated only from the audit log.

import (
	"encoding/binary"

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
