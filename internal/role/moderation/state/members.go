package state

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/suspensionlist"
)

func formatFingerprint(memberKey []byte) string {
	return franking.FormatFingerprint([32]byte(memberKey))
}

func (v *View) getMemberKey(fingerprint string) []byte {
	return v.getBytes(memberTable.buildKey([]byte(fingerprint)))
}

func (t *transaction) insertMember(memberKey []byte) {
	t.putBytes(memberTable.buildKey([]byte(formatFingerprint(memberKey))), memberKey)
	t.Totals.MemberCount++
}

func (v *View) getStanding(fingerprint string) *hushpb.MemberStanding {
	return get[hushpb.MemberStanding](v, standingTable.buildKey([]byte(fingerprint)))
}

// FindLostStandings returns the part of a list that is newer than this state, or nil. There is such
// a part only after a rollback of every replica.
func (v *View) FindLostStandings(list *hushpb.SuspensionList) *hushpb.SuspensionList {
	lost := &hushpb.SuspensionList{Version: list.Version, LastAdmissionUnixMs: list.LastAdmissionUnixMs}
	lost.Standings, lost.Revocations = v.selectLostRows(list.Standings, list.Revocations)
	if v.decodeContact(list.Contact).ChangedUnixMs > v.decodeContact(v.getSignedContact()).ChangedUnixMs {
		lost.Contact = list.Contact
	}
	if len(lost.Standings)+len(lost.Revocations) == 0 && lost.Contact == nil && list.Version <= v.Totals.SuspensionVersion && list.LastAdmissionUnixMs <= v.Totals.LastAdmissionUnixMs {
		return nil
	}
	return lost
}

func (v *View) selectLostRows(standings []*hushpb.MemberStanding, revocations []*hushpb.Revocation) (
	lostStandings []*hushpb.MemberStanding, lostRevocations []*hushpb.Revocation,
) {
	for _, standing := range standings {
		member := suspensionlist.FormatMember(standing)
		isWellFormed := len(standing.MemberKey) == 32 || len(standing.MemberKey) == 0 && FingerprintPattern.MatchString(member)
		if isWellFormed && !suspensionlist.CoversStanding(v.getStanding(member), standing) {
			lostStandings = append(lostStandings, standing)
		}
	}
	for _, revocation := range revocations {
		if !v.hasRevocation(revocation.Digest) {
			lostRevocations = append(lostRevocations, revocation)
		}
	}
	return lostStandings, lostRevocations
}

func (t *transaction) mergeStandings(list *hushpb.SuspensionList) {
	lost := t.FindLostStandings(list)
	if lost == nil {
		return
	}
	t.Totals.SuspensionVersion = max(t.Totals.SuspensionVersion, lost.Version) + 1
	t.restoreRevocations(lost.Revocations)
	if lost.Contact != nil {
		t.putMessage(contactTable.buildKey(), lost.Contact)
	}
	t.revokeUncountedInvites(lost.LastAdmissionUnixMs)
	t.restoreStandings(lost.Standings)
}

func (t *transaction) restoreStandings(lost []*hushpb.MemberStanding) {
	for _, other := range lost {
		if len(other.MemberKey) > 0 {
			t.restoreMember(other.MemberKey)
		}
		member := suspensionlist.FormatMember(other)
		t.updateStanding(member, func(standing *hushpb.MemberStanding) {
			if other.WarnedUnixMs > standing.WarnedUnixMs {
				standing.WarnedUnixMs, standing.WarningReason = other.WarnedUnixMs, other.WarningReason
				t.auditLostRuling(auditWarn, member, other.WarningReason)
			}
			if other.ChangedUnixMs > standing.ChangedUnixMs {
				standing.Suspended, standing.ChangedUnixMs, standing.SuspensionReason = other.Suspended, other.ChangedUnixMs, other.SuspensionReason
				action := auditReinstate
				if standing.EndsUnixMs = other.EndsUnixMs; other.Suspended {
					action = auditSuspend
				} else if other.EndsUnixMs != 0 {
					action = auditEndSuspension
				}
				t.auditLostRuling(action, member, other.SuspensionReason)
			}
		})
	}
}

// applySanction applies the part of request that concerns a member.
func (t *transaction) applySanction(request *hushpb.TakeActionRequest, fingerprint string) {
	switch request.Action {
	case hushpb.Action_ACTION_WARN:
		// By a clock that is far behind, the warning would have expired once that clock is corrected.
		t.updateStanding(fingerprint, func(standing *hushpb.MemberStanding) {
			standing.WarnedUnixMs, standing.WarningReason = max(t.command.UnixMs, t.command.IntakeUnixMs, standing.WarnedUnixMs+1), request.Reason
		})
	case hushpb.Action_ACTION_UPHOLD:
		t.decideAppeal(fingerprint, hushpb.Appeal_OUTCOME_UPHELD, request.AppealAnswer)
	case hushpb.Action_ACTION_SUSPEND, hushpb.Action_ACTION_REINSTATE:
		if request.AppealAnswer != "" {
			t.decideAppeal(fingerprint, hushpb.Appeal_OUTCOME_REINSTATED, request.AppealAnswer)
		}
		t.updateStanding(fingerprint, func(standing *hushpb.MemberStanding) {
			if standing.Suspended && standing.EndsUnixMs != 0 {
				standing.ChangedUnixMs++ // That value is reserved for endSuspensions.
			}
			standing.EndsUnixMs = t.computeSuspensionEnd(request, standing)
			standing.Suspended = request.Action == hushpb.Action_ACTION_SUSPEND
			if !standing.Suspended {
				standing.SuspensionReason = 0
			} else if t.command.Version >= 4 || request.Reason != 0 {
				standing.SuspensionReason = request.Reason
			}
			standing.ChangedUnixMs = max(t.command.UnixMs, standing.ChangedUnixMs+1)
		})
	}
}

func (t *transaction) updateStanding(fingerprint string, update func(*hushpb.MemberStanding)) {
	previous := t.getStanding(fingerprint)
	standing := cmp.Or(proto.CloneOf(previous), new(hushpb.MemberStanding))
	if standing.MemberKey, standing.Fingerprint = t.getMemberKey(fingerprint), ""; standing.MemberKey == nil {
		standing.Fingerprint = fingerprint
	}
	update(standing)
	t.putMessage(standingTable.buildKey([]byte(fingerprint)), standing)
	t.indexStanding(fingerprint, previous, standing)
	if previous.GetSuspended() && !standing.Suspended {
		t.decideAppeal(fingerprint, hushpb.Appeal_OUTCOME_REINSTATED, "")
	}
	t.advancePageVersion(suspensionlist.FindMemberPage(fingerprint), 0)
}

func (t *transaction) advanceListVersion() {
	t.Totals.SuspensionVersion = max(t.command.UnixMs, t.Totals.SuspensionVersion+1)
	t.Totals.ListedAdmissionUnixMs = t.Totals.LastAdmissionUnixMs
	if t.command.Version >= 3 {
		t.Totals.ListUnixMs = t.command.UnixMs
	}
}

// getListTime returns the time of the list's last change.
func (v *View) getListTime() uint64 { return cmp.Or(v.Totals.ListUnixMs, v.Totals.SuspensionVersion) }

// isListOutdated reports whether the clock was set back after the list's last change, or the list has no time. The
// second gives every network a list whose version is above 0, without which an entry shard admits nobody.
func (v *View) isListOutdated(nowUnixMs uint64) bool {
	return v.Totals.ListUnixMs == 0 || v.Totals.ListUnixMs > nowUnixMs+admissionPublishIntervalMs
}
