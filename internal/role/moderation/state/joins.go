package state

import "hushmarket.example/hush/internal/protocol/hushpb"

// JoinOutcome is the result of one join. The output of a Certify command has one for each join.
type JoinOutcome = byte

// Only JoinAdmitted consumes a use of the invite. JoinRepeated means that the key was already a member's.
const (
	JoinAdmitted JoinOutcome = iota
	JoinRepeated
	JoinUnknownInvite
	JoinRevokedInvite
	JoinExpiredInvite
	JoinExhaustedInvite
	JoinLimitedInvite
)

// IsAccepted reports whether a join with outcome earns a certificate.
func IsAccepted(outcome JoinOutcome) bool { return outcome == JoinAdmitted || outcome == JoinRepeated }

// DecideJoins returns the outcomes that joins would have, in order, at nowUnixMs, and the invites that
// they would use, by ID, with their new use counts.
// intakeUnixMs is the time of the newest intake cursor, or 0.
func (v *View) DecideJoins(joins []*hushpb.ModerationCommand_Join, nowUnixMs, intakeUnixMs uint64) (
	outcomes []JoinOutcome, used map[string]*hushpb.Invite,
) {
	fingerprints, keys := make([]string, len(joins)), make([][]byte, 0, 2*len(joins))
	for index, join := range joins {
		fingerprints[index] = formatFingerprint(join.MemberKey)
		keys = append(keys, memberTable.buildKey([]byte(fingerprints[index])), inviteTable.buildKey([]byte(join.InviteId)))
	}
	v.prefetchKeys(keys)

	outcomes, used = make([]JoinOutcome, len(joins)), map[string]*hushpb.Invite{}
	isAdmitted := make(map[string]bool, len(joins))
	for index, join := range joins {
		invite, fingerprint := used[join.InviteId], fingerprints[index]
		if invite == nil {
			invite = v.GetInvite(join.InviteId)
		}
		switch {
		case isAdmitted[fingerprint] || v.getMemberKey(fingerprint) != nil:
			outcomes[index] = JoinRepeated
		case invite == nil:
			outcomes[index] = JoinUnknownInvite
		case invite.Revoked:
			outcomes[index] = JoinRevokedInvite
		case nowUnixMs >= invite.ExpiresUnixMs:
			outcomes[index] = JoinExpiredInvite
		case invite.UseCount >= invite.UseLimit:
			outcomes[index] = JoinExhaustedInvite
		case !takeDailyUse(invite, nowUnixMs, intakeUnixMs):
			outcomes[index] = JoinLimitedInvite
		default:
			invite.UseCount++
			outcomes[index], used[invite.Id], isAdmitted[fingerprint] = JoinAdmitted, invite, true
		}
	}
	return outcomes, used
}

func (t *transaction) certifyMembers(joins []*hushpb.ModerationCommand_Join) []JoinOutcome {
	var intakeUnixMs uint64
	if t.command.Version >= 5 {
		intakeUnixMs = t.command.IntakeUnixMs
	}
	outcomes, used := t.DecideJoins(joins, t.command.UnixMs, intakeUnixMs)
	for _, invite := range used {
		t.putInvite(invite)
	}
	for index, join := range joins {
		if outcomes[index] == JoinAdmitted {
			t.insertMember(join.MemberKey)
			t.recordAdmission(used[join.InviteId], formatFingerprint(join.MemberKey))
		}
		if IsAccepted(outcomes[index]) {
			t.registerPriorityKey(join)
		}
	}
	if len(used) > 0 {
		t.recordAdmissionTime(used)
	}
	return outcomes
}
