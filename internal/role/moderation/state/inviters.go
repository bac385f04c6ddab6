package state

// An inviter creates invites within a quota, and can see and revoke only those. The console refuses them every other method.

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	inviterTable table = 'b' // inviter's name, 0, ^creation time, invite ID -> invite ID

	// quotaPeriodMs is how long an invite counts against the quota, and so also its longest lifetime.
	quotaPeriodMs = 30 * dayMs
)

// IsInviter reports whether the credential is an inviter's, and not a moderator's.
func IsInviter(moderator *hushpb.Moderator) bool { return moderator.GetInviteQuota() > 0 }

func buildInviterPrefix(inviter *hushpb.Moderator) []byte {
	return inviterTable.buildKey([]byte(inviter.Name), []byte{0})
}

// CountRemainingQuota counts an active invite by its limit, and any other by its uses. Each counts at least 1, which
// bounds the rows and the revocations that an inviter can cause.
func (v *View) CountRemainingQuota(inviter *hushpb.Moderator, nowUnixMs uint64) uint64 {
	remaining, prefix := inviter.InviteQuota, buildInviterPrefix(inviter)
	for _, id := range v.scanRange(prefix, slices.Concat(prefix, encodeUint64(^(nowUnixMs-quotaPeriodMs)))) {
		invite := v.GetInvite(string(id))
		count := max(invite.GetUseCount(), 1)
		if invite.IsActive(nowUnixMs) {
			count = invite.UseLimit
		}
		remaining -= min(remaining, count)
	}
	return remaining
}

// chargeQuota refuses an inviter's invite, or records it. It accepts any of a moderator.
func (t *transaction) chargeQuota(invite *hushpb.Invite) error {
	inviter := t.command.Moderator
	if !IsInviter(inviter) {
		return nil
	}
	if invite.ExpiresUnixMs > invite.CreatedUnixMs+quotaPeriodMs {
		return status.Errorf(codes.InvalidArgument, "an inviter's invite lasts at most %d days", quotaPeriodMs/dayMs)
	}
	if remaining := t.CountRemainingQuota(inviter, t.command.UnixMs); invite.UseLimit > remaining {
		return status.Errorf(codes.FailedPrecondition, "this invite is for %d people, and %d remain of your quota of %d in %d days: "+
			"revoke an unused invite, or ask the administrator", invite.UseLimit, remaining, inviter.InviteQuota, quotaPeriodMs/dayMs)
	}
	t.putBytes(slices.Concat(buildInviterPrefix(inviter), buildInviteToken(invite)), []byte(invite.Id))
	return nil
}

// findVisibleInvite gives an inviter one error for a missing invite and for another's.
func (v *View) findVisibleInvite(viewer *hushpb.Moderator, id string) (*hushpb.Invite, error) {
	invite := v.GetInvite(id)
	if invite == nil || IsInviter(viewer) && v.getBytes(slices.Concat(buildInviterPrefix(viewer), buildInviteToken(invite))) == nil {
		return nil, status.Errorf(codes.NotFound, "no invite has the ID %q", id)
	}
	return invite, nil
}
