package moderation

// A report window ends directory.ReportWindow after its message. If an outage includes the end of directory.MessageLifetime, the
// grace starts when that outage ends. Verdicts and the erasure of keys both use findFirstReportableRound.

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
)

// findFirstReportableRound returns the round of the oldest message that a report of round is in time for. It does not decrease with
// round, and an outage that starts after round does not change it.
func findFirstReportableRound(network *directory.Network, outages []*hushpb.Outage, round uint64) uint64 {
	window, lifetime := network.CountRounds(directory.ReportWindow), network.CountRounds(directory.MessageLifetime)
	firstRound := round - min(round, window)
	for _, outage := range outages {
		if round <= outage.LastRound+window-lifetime {
			firstRound = min(firstRound, outage.FirstRound-min(outage.FirstRound, lifetime))
		}
	}
	return firstRound
}

// fetchOutages also updates the list that loadVerifier uses.
func (m *Moderation) fetchOutages(ctx context.Context) ([]*hushpb.Outage, error) {
	response, err := role.CallControl(ctx, m.env, directory.Mailbox,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.ListOutagesResponse, error) {
			response, err := hushrpc.NewMailboxAnswersClient(connection).ListOutages(ctx, new(hushpb.ListOutagesRequest))
			if status.Code(err) == codes.Unimplemented { // The mailbox operator has not upgraded.
				return new(hushpb.ListOutagesResponse), nil
			}
			return response, err
		})
	if err == nil {
		m.outages.Store(response)
	}
	return response.GetOutages(), err
}

// decideStoredReports decides records again if one has expired, and the list of outages that preceded its round was incomplete.
func (m *Moderation) decideStoredReports(ctx context.Context, records []*hushpb.ReportRecord) ([]*decidedReport, error) {
	listedRound := m.outages.Load().GetDecidedRound()
	verifier, err := m.loadVerifier(ctx)
	if err != nil {
		return nil, err
	}
	decideChunk := func(chunk []*hushpb.ReportRecord) []*decidedReport { return m.decideRecords(verifier, chunk) }
	reports := mapChunks(records, decideChunk)
	if !slices.ContainsFunc(reports, func(report *decidedReport) bool {
		return report.Verdict == franking.VerdictExpired && report.answer.ReportRound > listedRound
	}) {
		return reports, nil
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	outages, err := m.fetchOutages(ctx)
	if err != nil || slices.EqualFunc(outages, verifier.outages, func(a, b *hushpb.Outage) bool { return proto.Equal(a, b) }) {
		return reports, err
	}
	verifier.outages = outages
	return mapChunks(records, decideChunk), nil
}
