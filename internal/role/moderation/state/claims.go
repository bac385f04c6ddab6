package state

// A claim covers all cases of one sender, as a row of the queue and an action do. A moderator holds at most one.

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	claimTable table = 'l' // moderator's name -> Claim

	// ClaimLease is the time from a claim, or from its renewal, to its expiry.
	ClaimLease = 10 * time.Minute
)

func buildClaimKey(moderatorName string) []byte { return claimTable.buildKey([]byte(moderatorName)) }

// claims holds the claims that have not expired, by sender.
type claims map[string]*hushpb.Claim

func (v *View) mapClaims(nowUnixMs uint64) claims {
	current := claims{}
	for _, value := range v.scanPrefix(claimTable.buildKey()) {
		// A claim from a clock that was ahead must not outlast its lease.
		if claim := decode[hushpb.Claim](v, value); nowUnixMs < claim.ExpiresUnixMs &&
			claim.ExpiresUnixMs <= nowUnixMs+uint64(ClaimLease.Milliseconds())+inviteClockToleranceMs {
			current[claim.Sender] = claim
		}
	}
	return current
}

// findOtherClaim returns the claim on c's sender, unless it is moderator's.
func (current claims) findOtherClaim(moderator *hushpb.Moderator, c *hushpb.Case) *hushpb.Claim {
	if claim := current[c.Message.GetSender()]; claim != nil && claim.Moderator != moderator.GetName() {
		return claim
	}
	return nil
}

func (current claims) findOwnClaim(moderator *hushpb.Moderator) *hushpb.Claim {
	for _, claim := range current {
		if claim.Moderator == moderator.GetName() {
			return claim
		}
	}
	return nil
}

func canClose(moderator *hushpb.Moderator, c *hushpb.Case) bool {
	return c.GetState() == stateOpen || c.GetState() == stateEscalated && moderator.GetSenior()
}

// ListClaimCandidates returns the IDs of the first cases in the queue that viewer could claim now. They outnumber the
// moderators, so one remains whatever the others claim meanwhile.
func (v *View) ListClaimCandidates(viewer *hushpb.Moderator, request *hushpb.ClaimCaseRequest, nowUnixMs uint64) (caseIDs []string) {
	current, count := v.mapClaims(nowUnixMs), len(slices.DeleteFunc(v.ListModerators(), IsInviter))+1
	for _, group := range v.scanQueue(viewer, newCaseFilter(request.Filter, false, nowUnixMs), nil) {
		if row := selectRowCase(viewer, group); canClose(viewer, row) && current.findOtherClaim(viewer, row) == nil &&
			!slices.Contains(request.SkippedCaseIds, row.Id) {
			if caseIDs = append(caseIDs, row.Id); len(caseIDs) == count {
				break
			}
		}
	}
	return caseIDs
}

// claimCase replaces the moderator's claim with one on the first of caseIDs that is free, and outputs it. If none is, it only
// releases the claim.
func (t *transaction) claimCase(caseIDs []string) {
	moderator, current := t.command.Moderator, t.mapClaims(t.command.UnixMs)
	t.deleteKey(buildClaimKey(moderator.GetName()))
	for _, id := range caseIDs {
		if found, _ := t.findVisibleCase(moderator, id); canClose(moderator, found) && current.findOtherClaim(moderator, found) == nil {
			claim := &hushpb.Claim{CaseId: id, Sender: found.Message.GetSender(), Moderator: moderator.GetName()}
			t.deleteClaims(func(expired *hushpb.Claim) bool { return expired.Sender == claim.Sender })
			t.extendClaim(claim)
			return
		}
	}
}

// renewClaim outputs the moderator's claim if it is on caseID. It revives an expired one, which no other claim has replaced.
func (t *transaction) renewClaim(caseID string) {
	if claim := get[hushpb.Claim](t.View, buildClaimKey(t.command.Moderator.GetName())); claim != nil && claim.CaseId == caseID {
		t.extendClaim(claim)
	}
}

func (t *transaction) extendClaim(claim *hushpb.Claim) {
	claim.ExpiresUnixMs = max(claim.ExpiresUnixMs, t.command.UnixMs+uint64(ClaimLease.Milliseconds()))
	t.output = hushpb.Marshal(claim)
	t.putBytes(buildClaimKey(claim.Moderator), t.output)
}

func (t *transaction) deleteClaims(isMatch func(*hushpb.Claim) bool) {
	for key, value := range t.scanPrefix(claimTable.buildKey()) {
		if isMatch(decode[hushpb.Claim](t.View, value)) {
			t.deleteKey(bytes.Clone(key))
		}
	}
}

// checkClaims refuses an action on cases that another moderator has claimed. A senior moderator can override a claim.
func (t *transaction) checkClaims(cases []*hushpb.Case) error {
	current := t.mapClaims(t.command.UnixMs)
	for _, c := range cases {
		if claim := current.findOtherClaim(t.command.Moderator, c); claim != nil && !t.command.Moderator.GetSenior() {
			return status.Errorf(codes.FailedPrecondition, "%s has claimed the sender of case %s: claim the next case instead", claim.Moderator,
				c.Id)
		}
	}
	return nil
}
