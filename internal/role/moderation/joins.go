package moderation

import (
	"context"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/invite"
	"hushmarket.example/hush/internal/role/moderation/state"
)

const invalidJoinRefusal = "the join request is invalid, or is sealed to an outdated key: try to join again"

// joinRefusals holds the message of each outcome that earns no certificate.
var joinRefusals = map[state.JoinOutcome]string{
	state.JoinUnknownInvite:   "this invite code is not known to this network: ask a moderator for a new one",
	state.JoinRevokedInvite:   "this invite code was revoked: ask a moderator for a new one",
	state.JoinExpiredInvite:   "this invite code has expired: ask a moderator for a new one",
	state.JoinExhaustedInvite: "this invite code has reached its use limit: ask a moderator for a new one",
	state.JoinLimitedInvite:   "this invite code admits only a few people each day: try again in some hours, or ask for a code of your own",
}

// Certify implements hushrpc.ModerationMembersServer. A call costs one read barrier and at most one command.
func (s *memberService) Certify(ctx context.Context, request *hushpb.CertifyRequest) (*hushpb.CertifyResponse, error) {
	if err := checkLimit("the number of join requests", len(request.SealedRequests), invite.MaxRequestsPerCall); err != nil {
		return nil, err
	}
	if err := s.waitForRevocations(ctx); err != nil {
		return nil, err
	}
	verifier, err := s.loadVerifier(ctx)
	if err != nil {
		return nil, err
	}
	response := new(hushpb.CertifyResponse)
	var joins []*hushpb.ModerationCommand_Join
	var joinResults []*hushpb.JoinResult
	for _, opened := range mapChunks(request.SealedRequests, func(sealed [][]byte) []*invite.Request {
		return invite.OpenRequests(s.env.Network, verifier.findSealingKeys, sealed)
	}) {
		result := &hushpb.JoinResult{Refusal: invalidJoinRefusal}
		if response.Results = append(response.Results, result); opened != nil {
			joins = append(joins, &hushpb.ModerationCommand_Join{InviteId: opened.Secret.DeriveID(), MemberKey: opened.MemberKey[:], PriorityKey: opened.PriorityKey})
			joinResults = append(joinResults, result)
		}
	}
	outcomes, err := s.commitJoins(ctx, joins)
	if err != nil {
		return nil, err
	}

	var certificates []*hushpb.MemberCertificate
	var acceptedResults []*hushpb.JoinResult
	for index, outcome := range outcomes {
		joinResults[index].Refusal, joinResults[index].IsNewMember = joinRefusals[outcome], outcome == state.JoinAdmitted
		if state.IsAccepted(outcome) {
			certificates = append(certificates, &hushpb.MemberCertificate{MemberKey: joins[index].MemberKey})
			acceptedResults = append(acceptedResults, joinResults[index])
		}
	}
	for index, signed := range mapChunks(certificates, func(chunk []*hushpb.MemberCertificate) []*hushpb.Signed {
		return directory.SignBatch(s.env.Network, s.env.IdentityKey, chunk)
	}) {
		acceptedResults[index].Certificate = signed
	}
	return response, s.issueCredentials(joins, joinResults)
}

// commitJoins replicates nothing if every join is refused or changes nothing. Call it after a read barrier.
func (m *Moderation) commitJoins(ctx context.Context, joins []*hushpb.ModerationCommand_Join) (outcomes []state.JoinOutcome, err error) {
	var hasChange bool
	err = m.readState(func(view *state.View) {
		outcomes, _ = view.DecideJoins(joins, m.getNowUnixMs(), m.findNewestCursorUnixMs(view))
		for index, outcome := range outcomes {
			hasChange = hasChange || outcome == state.JoinAdmitted || outcome == state.JoinRepeated && view.NeedsRegistration(joins[index])
		}
	})
	if err != nil || !hasChange {
		return outcomes, err
	}
	command := &hushpb.ModerationCommand_Certify{Joins: joins}
	return m.proposeForOutput(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_Certify_{Certify: command}})
}
