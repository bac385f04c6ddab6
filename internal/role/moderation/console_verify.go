package moderation

import (
	"bytes"
	"context"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role/moderation/state"
)

func (c *console) VerifyReport(ctx context.Context, request *hushpb.VerifyReportRequest) (*hushpb.VerifyReportResponse, error) {
	if len(request.NetworkId) > 0 && !bytes.Equal(request.NetworkId, c.env.Network.ID[:]) {
		return &hushpb.VerifyReportResponse{Verdict: uint32(franking.VerdictRejected)}, nil
	}
	found, err := c.decideFile(ctx, request.Report)
	if err != nil {
		return nil, err
	}
	response := &hushpb.VerifyReportResponse{Verdict: uint32(found.Verdict)}
	if report, err := franking.ParseReport(request.Report); err == nil && found.Verdict == franking.VerdictRejected {
		shards := c.env.Store.Topology(directory.Mailbox).Shards
		return response, c.readState(func(view *state.View) { response.IsRoundFollowed = view.IsRoundFollowed(shards, report.Round) })
	}
	if !found.opensCase() {
		return response, nil
	}
	response.Message, response.Commitments = found.describeMessage(c.env.Network), found.listCommitments()
	return response, c.appendAudit(ctx, &hushpb.AuditEntry{Action: "verify_report", Target: found.formatCaseID(), Member: response.Message.Sender})
}

// decideFile rejects an exported report whose header is altered, even if the report in it is genuine.
func (c *console) decideFile(ctx context.Context, file []byte) (finding, error) {
	verifier, err := c.loadVerifier(ctx)
	if err != nil {
		return finding{}, err
	}
	encoded, attachments := reportwire.ParseFile(file)
	if reportwire.HasInvalidDirectory(c.env.Network, attachments) {
		return newBareFinding(franking.VerdictRejected), nil
	}
	c.mergeSuppliedDirectory(attachments)
	written := writtenReport{encoded: encoded, round: verifier.currentRound, keysID: attachments.GetKeysId(), isRoundLocal: true}
	found := verifier.decideReport(written)
	if found.Verdict == franking.VerdictExpired {
		// All of this operator's clocks may be ahead, so expiry also needs another operator's round.
		committedRound, err := c.fetchCommittedRound(ctx)
		if err != nil {
			return finding{}, err
		}
		if verifier.outages, err = c.fetchOutages(ctx); err != nil {
			return finding{}, err
		}
		written.round = min(committedRound, written.round)
		found = verifier.decideReport(written)
	}
	if found.opensCase() && written.keysID != 0 && written.keysID != reportwire.ComputeKeysID(found.directory) {
		return newBareFinding(franking.VerdictRejected), nil
	}
	return found, nil
}
