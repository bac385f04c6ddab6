package state

// The suspension list carries the time of the last admission, so the entry's copy shows whether a
// rollback has lost a join. It does not name the invite: the entry could then group the members by invite.

import "hushmarket.example/hush/internal/protocol/hushpb"

// admissionPublishIntervalMs bounds how often joins change the suspension list.
const admissionPublishIntervalMs = 1000

func (t *transaction) recordAdmissionTime() {
	if t.command.Version >= 2 {
		t.Totals.LastAdmissionUnixMs = max(t.command.UnixMs, t.Totals.LastAdmissionUnixMs+1)
		t.publishAdmissionTime()
	}
}

func (v *View) isAdmissionTimeDue(nowUnixMs uint64) bool {
	return v.Totals.LastAdmissionUnixMs > v.Totals.ListedAdmissionUnixMs && nowUnixMs >= v.Totals.SuspensionVersion+admissionPublishIntervalMs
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
	for _, value := range t.scanPrefix(inviteTable.buildKey()) {
		invite := decode[hushpb.Invite](t.View, value)
		if !invite.Revoked && invite.UseCount < invite.UseLimit && invite.CreatedUnixMs <= admissionUnixMs && t.command.UnixMs < invite.ExpiresUnixMs {
			t.markInviteRevoked(invite)
		}
	}
}
