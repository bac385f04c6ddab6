package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// usableInviteTable omits the invites that are revoked or used up.
const usableInviteTable table = 'h' // ^creation time, invite ID -> expiry, invite ID

// GetInvite returns an invite, or nil.
func (v *View) GetInvite(id string) *hushpb.Invite {
	return get[hushpb.Invite](v, inviteTable.buildKey([]byte(id)))
}

// buildInviteToken ends the invite's key in each index, and is its page token.
func buildInviteToken(invite *hushpb.Invite) []byte {
	return append(encodeUint64(^invite.CreatedUnixMs), invite.Id...)
}

// ListInvites returns a page of the matching invites that viewer can see, newest first.
func (v *View) ListInvites(
	viewer *hushpb.Moderator, request *hushpb.ListInvitesRequest, page *hushpb.Page, nowUnixMs uint64,
) *hushpb.ListInvitesResponse {
	query, response := parseQuery(request.Query), new(hushpb.ListInvitesResponse)
	isMatch := func(invite *hushpb.Invite) bool {
		return (!request.Active || invite.IsActive(nowUnixMs)) && query.matchInvite(invite)
	}
	findMatch := func(id []byte) *hushpb.Invite {
		if invite := decode[hushpb.Invite](v, v.getBytes(inviteTable.buildKey(id))); isMatch(invite) {
			return invite
		}
		return nil
	}
	switch {
	case IsInviter(viewer):
		response.Invites, response.NextPageToken = readPage(v, buildInviterPrefix(viewer), page, findMatch)
	case query.identifier != "":
		response.Invites, response.NextPageToken = v.searchInvites(page, isMatch)
	case request.Active:
		response.Invites, response.NextPageToken = readPage(v, usableInviteTable.buildKey(), page, func(row []byte) *hushpb.Invite {
			if binary.BigEndian.Uint64(row) <= nowUnixMs {
				return nil
			}
			return findMatch(row[8:])
		})
	default:
		response.Invites, response.NextPageToken = readPage(v, inviteTimeTable.buildKey(), page, findMatch)
	}
	return response
}

// searchInvites reads every invite in the order of the IDs, on all cores, with a task for each first character.
func (v *View) searchInvites(page *hushpb.Page, isMatch func(*hushpb.Invite) bool) (found []*hushpb.Invite, nextToken []byte) {
	const taskCount = 256
	size := int(page.Size)
	selectNewest := func(invites []*hushpb.Invite) []*hushpb.Invite {
		slices.SortFunc(invites, func(a, b *hushpb.Invite) int {
			return cmp.Or(cmp.Compare(b.CreatedUnixMs, a.CreatedUnixMs), cmp.Compare(a.Id, b.Id))
		})
		return invites[:min(len(invites), size+1)]
	}
	results, failures := make([][]*hushpb.Invite, taskCount), make([]error, taskCount)
	parallel.RunTasks(taskCount, func(index int) {
		failures[index] = Read(v.source, func(own *View) {
			for _, value := range own.scanPrefix(inviteTable.buildKey([]byte{byte(index)})) {
				if invite := decode[hushpb.Invite](own, value); isMatch(invite) && bytes.Compare(buildInviteToken(invite), page.Token) >= 0 {
					if results[index] = append(results[index], invite); len(results[index]) > 4*size {
						results[index] = selectNewest(results[index])
					}
				}
			}
		})
	})
	v.reader.SetError(cmp.Or(failures...))
	if found = selectNewest(slices.Concat(results...)); len(found) > size {
		return found[:size], buildInviteToken(found[size])
	}
	return found, nil
}

func (t *transaction) indexInvite(invite *hushpb.Invite) {
	if t.command.Version >= 2 {
		t.putBytes(inviteTimeTable.buildKey(buildInviteToken(invite)), []byte(invite.Id))
	}
}

func (t *transaction) putInvite(invite *hushpb.Invite) {
	t.putMessage(inviteTable.buildKey([]byte(invite.Id)), invite)
	t.indexUsability(invite)
}

func (t *transaction) indexUsability(invite *hushpb.Invite) {
	switch key := usableInviteTable.buildKey(buildInviteToken(invite)); {
	case !t.hasIndexes:
	case invite.IsActive(0):
		t.putBytes(key, append(encodeUint64(invite.ExpiresUnixMs), invite.Id...))
	default:
		t.deleteKey(key)
	}
}

func (t *transaction) indexUsableInvites() {
	for _, value := range t.scanPrefix(inviteTable.buildKey()) {
		if invite := decode[hushpb.Invite](t.View, value); invite.IsActive(0) {
			t.indexUsability(invite)
		}
	}
}

func (t *transaction) createInvite(invite *hushpb.Invite) error {
	if err := t.chargeQuota(invite); err != nil {
		return err
	}
	t.putInvite(invite)
	t.indexInvite(invite)
	t.startHeartbeats(invite)
	t.recordFallbackExpiry(invite)
	t.appendAudit(&hushpb.AuditEntry{Action: "create_invite", Target: invite.Id, Note: invite.Label})
	return nil
}

func (t *transaction) revokeInvite(id string) error {
	invite, err := t.findVisibleInvite(t.command.Moderator, id)
	if err != nil || invite.Revoked && IsInviter(t.command.Moderator) { // Repeating it would let an inviter fill the audit log.
		return err
	}
	t.markInviteRevoked(invite)
	t.recordRevocation(inviteTable.buildKey([]byte(id)), invite.ExpiresUnixMs)
	return nil
}

func (t *transaction) markInviteRevoked(invite *hushpb.Invite) {
	invite.Revoked = true
	t.putInvite(invite)
	t.appendAudit(&hushpb.AuditEntry{Action: "revoke_invite", Target: invite.Id})
}

func (t *transaction) limitInvite(request *hushpb.LimitInviteRequest) error {
	invite, err := t.findVisibleInvite(t.command.Moderator, request.Id)
	switch {
	case err != nil:
		return err
	case invite.Revoked || invite.ExpiresUnixMs <= t.command.UnixMs:
		return status.Errorf(codes.FailedPrecondition, "invite %s is revoked or has expired", invite.Id)
	case request.UseLimit != 0 && request.UseLimit < invite.UseCount:
		return status.Errorf(codes.InvalidArgument, "the use limit is %d, and %d have already joined", request.UseLimit, invite.UseCount)
	}
	invite.DailyLimit, invite.RefilledUnixMs, invite.UseLimit = request.DailyLimit, 0, cmp.Or(request.UseLimit, invite.UseLimit)
	t.putInvite(invite)
	t.startHeartbeats(invite)
	note := fmt.Sprintf("%d in all", invite.UseLimit)
	if invite.DailyLimit != 0 {
		note += fmt.Sprintf(", %d a day", invite.DailyLimit)
	}
	t.appendAudit(&hushpb.AuditEntry{Action: "limit_invite", Target: invite.Id, Note: note})
	return nil
}

// takeDailyUse reports whether the invite's token bucket admits a join, and if so takes the token. The bucket refills
// evenly, so an abuser who empties it shuts nobody out for a whole day.
func takeDailyUse(invite *hushpb.Invite, nowUnixMs, intakeUnixMs uint64) bool {
	if invite.DailyLimit == 0 {
		return true
	}
	// Only a clock that was ahead stores a time over a day from now. The rounds must confirm that this clock is not behind instead.
	if !IsAhead(nowUnixMs, intakeUnixMs) && IsAhead(invite.RefilledUnixMs, max(nowUnixMs, intakeUnixMs)+dayMs) {
		invite.RefilledUnixMs = 0
	}
	refilledUnixMs := max(invite.RefilledUnixMs, nowUnixMs) + dayMs/uint64(invite.DailyLimit)
	if refilledUnixMs > nowUnixMs+dayMs {
		return false
	}
	invite.RefilledUnixMs = refilledUnixMs
	return true
}
