package state

// The head of the suspension list carries the time of the last admission, so the entry's copy shows whether a
// rollback has lost a join. It does not name the invite: the entry could then group the members by invite.
//
// If the entry is rolled back too, only a gap in the state's own time remains. So the state records a heartbeat
// while a single-use invite is valid. A replica that starts after a gap revokes the unused ones, unless an entry
// replica has run throughout that gap.

import (
	"cmp"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	// admissionPublishIntervalMs bounds how often joins change the head of the suspension list.
	admissionPublishIntervalMs = 1000
	heartbeatIntervalMs        = 60_000
	// maxHeartbeatGapMs is more than a restart takes, and less than a backup's age and its restore take together.
	maxHeartbeatGapMs = 600_000
)

// recordAdmissionTime never records a time before the creation of one of used, whose clock may have been ahead.
func (t *transaction) recordAdmissionTime(used map[string]*hushpb.Invite) {
	if t.command.Version < 2 {
		return
	}
	t.Totals.LastAdmissionUnixMs = max(t.command.UnixMs, t.Totals.LastAdmissionUnixMs+1)
	if t.command.Version >= 3 {
		for _, invite := range used {
			t.Totals.LastAdmissionUnixMs = max(t.Totals.LastAdmissionUnixMs, invite.CreatedUnixMs)
		}
	}
	t.publishAdmissionTime()
}

func (v *View) isAdmissionTimeDue(nowUnixMs uint64) bool {
	return v.Totals.LastAdmissionUnixMs > v.Totals.ListedAdmissionUnixMs && nowUnixMs >= v.getListTime()+admissionPublishIntervalMs
}

func (t *transaction) publishAdmissionTime() {
	if t.isAdmissionTimeDue(t.command.UnixMs) {
		t.advanceListVersion()
	}
}

// revokeUncountedInvites revokes every invite that a lost join, up to admissionUnixMs, may have used.
func (t *transaction) revokeUncountedInvites(admissionUnixMs uint64) {
	if admissionUnixMs <= t.Totals.LastAdmissionUnixMs {
		return
	}
	t.Totals.LastAdmissionUnixMs, t.Totals.ListedAdmissionUnixMs = admissionUnixMs, admissionUnixMs
	t.recordLostMembers()
	t.revokeUsableInvites(func(invite *hushpb.Invite) bool { return t.mayPrecede(invite, admissionUnixMs) })
}

// mayPrecede reports whether invite was created up to unixMs, or by a clock that was ahead.
func (t *transaction) mayPrecede(invite *hushpb.Invite, unixMs uint64) bool {
	return invite.CreatedUnixMs <= unixMs || t.command.Version >= 3 && invite.CreatedUnixMs > t.command.UnixMs
}

func (t *transaction) revokeUsableInvites(isMatch func(*hushpb.Invite) bool) {
	for _, value := range t.scanPrefix(inviteTable.buildKey()) {
		invite := decode[hushpb.Invite](t.View, value)
		if !invite.Revoked && invite.UseCount < invite.UseLimit && t.command.UnixMs < invite.ExpiresUnixMs && isMatch(invite) {
			t.markInviteRevoked(invite)
		}
	}
}

// startHeartbeats follows the creation of invite.
func (t *transaction) startHeartbeats(invite *hushpb.Invite) {
	if t.command.Version >= 2 && invite.UseLimit == 1 {
		t.Totals.HeartbeatUnixMs, t.Totals.SingleUseExpiryUnixMs = t.command.UnixMs, max(t.Totals.SingleUseExpiryUnixMs, invite.ExpiresUnixMs)
	}
}

// isHeartbeatDue also holds after the clock was set back.
func (v *View) isHeartbeatDue(nowUnixMs uint64) bool {
	last := v.Totals.HeartbeatUnixMs
	return nowUnixMs < v.Totals.SingleUseExpiryUnixMs && max(nowUnixMs, last)-min(nowUnixMs, last) >= heartbeatIntervalMs
}

// HasHeartbeatGap reports whether a starting replica must propose RunTimers with IsAfterStart. The
// gap is measured from when the next heartbeat was due.
func (v *View) HasHeartbeatGap(nowUnixMs uint64) bool {
	return v.exceedsHeartbeatAge(nowUnixMs, heartbeatIntervalMs+maxHeartbeatGapMs)
}

func (v *View) exceedsHeartbeatAge(nowUnixMs, maxAgeMs uint64) bool {
	return nowUnixMs < v.Totals.SingleUseExpiryUnixMs && nowUnixMs > v.Totals.HeartbeatUnixMs+maxAgeMs
}

func (t *transaction) recordHeartbeat(isAfterStart bool) {
	switch {
	case !isAfterStart:
	case t.command.Version >= 3 && t.HasHeartbeatGap(t.command.UnixMs):
		t.Totals.GapStartUnixMs, t.Totals.GapEndUnixMs = cmp.Or(t.Totals.GapStartUnixMs, t.Totals.HeartbeatUnixMs), t.command.UnixMs
	case t.command.Version < 3 && t.exceedsHeartbeatAge(t.command.UnixMs, maxHeartbeatGapMs):
		t.revokeUsableInvites(func(invite *hushpb.Invite) bool { return invite.UseLimit == 1 })
	}
	t.Totals.HeartbeatUnixMs = t.command.UnixMs
}

// HasUnresolvedGap reports whether ResolveHeartbeatGap must precede the next join.
func (v *View) HasUnresolvedGap() bool { return v.Totals.GapEndUnixMs != 0 }

// resolveHeartbeatGap follows the merge of the list of an entry replica that has run since entryStartUnixMs, which is 0 if unknown.
func (t *transaction) resolveHeartbeatGap(entryStartUnixMs uint64) {
	if t.HasUnresolvedGap() && (entryStartUnixMs == 0 || entryStartUnixMs > t.Totals.GapStartUnixMs) {
		t.revokeUsableInvites(func(invite *hushpb.Invite) bool {
			return invite.UseLimit == 1 && t.mayPrecede(invite, t.Totals.GapEndUnixMs)
		})
	}
	t.Totals.GapStartUnixMs, t.Totals.GapEndUnixMs = 0, 0
}
