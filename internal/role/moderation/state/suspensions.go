package state

// A timed suspension ends by a change of the member's standing, so the entry needs no clock for it.

import (
	"iter"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	suspendedTable     table = 'e' // fingerprint of a suspended member -> that fingerprint
	suspensionEndTable table = 'x' // end of a timed suspension, fingerprint -> fingerprint

	// auditEndSuspension is the action of the audit entry for a suspension that has reached its end.
	auditEndSuspension = "end_suspension"
	// maxEndedSuspensions bounds the work of one RunTimers command.
	maxEndedSuspensions = 1000
)

// indexStanding follows each change of a member's standing. previous may be nil.
func (t *transaction) indexStanding(fingerprint string, previous, updated *hushpb.MemberStanding) {
	if !t.hasIndexes {
		return
	}
	buildEndKey := func(standing *hushpb.MemberStanding) []byte {
		return suspensionEndTable.buildKey(encodeUint64(standing.EndsUnixMs), []byte(fingerprint))
	}
	if previous.GetSuspended() {
		t.deleteKey(suspendedTable.buildKey([]byte(fingerprint)))
		t.deleteKey(buildEndKey(previous))
	}
	if !updated.Suspended {
		return
	}
	if t.putBytes(suspendedTable.buildKey([]byte(fingerprint)), []byte(fingerprint)); updated.EndsUnixMs != 0 {
		t.putBytes(buildEndKey(updated), []byte(fingerprint))
	}
}

func (t *transaction) indexStandings() {
	for key, value := range t.scanPrefix(standingTable.buildKey()) {
		t.indexStanding(string(key[1:]), nil, decode[hushpb.MemberStanding](t.View, value))
	}
}

// computeSuspensionEnd returns the end, in whole seconds, after the action of request, or 0 for none. An action on cases
// never shortens a suspension: its moderator has judged those cases, and not the earlier ones.
func (t *transaction) computeSuspensionEnd(request *hushpb.TakeActionRequest, standing *hushpb.MemberStanding) uint64 {
	keepsLaterEnd := standing.Suspended && len(request.CaseIds) > 0
	if request.Action != hushpb.Action_ACTION_SUSPEND || request.DurationSeconds == 0 || keepsLaterEnd && standing.EndsUnixMs == 0 {
		return 0
	}
	startUnixMs := t.command.UnixMs
	if t.command.HopUnixMs != 0 && IsAhead(startUnixMs, t.command.HopUnixMs) {
		startUnixMs = t.command.HopUnixMs
	}
	endUnixMs := 1000 * ((max(startUnixMs, t.command.IntakeUnixMs)+999)/1000 + uint64(request.DurationSeconds))
	if keepsLaterEnd {
		return max(endUnixMs, standing.EndsUnixMs)
	}
	return endUnixMs
}

// scanEndedSuspensions needs the mailbox tier's rounds to have passed an end too, because moderation's clocks may be ahead (I9).
func (v *View) scanEndedSuspensions(nowUnixMs, intakeUnixMs uint64) iter.Seq2[[]byte, []byte] {
	return v.scanRange(suspensionEndTable.buildKey(), suspensionEndTable.buildKey(encodeUint64(min(nowUnixMs, intakeUnixMs)+1)))
}

// HasEndedSuspension reports whether a RunTimers command with these times would end a suspension.
func (v *View) HasEndedSuspension(nowUnixMs, intakeUnixMs uint64) bool {
	key, _ := findFirst(v.scanEndedSuspensions(nowUnixMs, intakeUnixMs))
	return key != nil
}

// endSuspensions dates each change 1 ms after its suspension. After a rollback, any later ruling that the entry holds then
// supersedes it. With the current time, it would lift a suspension that this state has lost.
func (t *transaction) endSuspensions() {
	endedCount := 0
	for _, fingerprint := range t.scanEndedSuspensions(t.command.UnixMs, t.command.IntakeUnixMs) {
		t.updateStanding(string(fingerprint), func(standing *hushpb.MemberStanding) {
			standing.Suspended, standing.SuspensionReason, standing.ChangedUnixMs = false, 0, standing.ChangedUnixMs+1
		})
		t.appendAudit(&hushpb.AuditEntry{Action: auditEndSuspension, Member: string(fingerprint)})
		if endedCount++; endedCount == maxEndedSuspensions {
			return
		}
	}
}
