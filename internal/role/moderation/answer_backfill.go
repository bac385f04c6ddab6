package moderation

// The first two releases deleted a reporter once it was answered, so its resend looks like a later report. The mailbox
// tier retains the first attempt, from which each leader stores that answer, concurrently with the intake. The pass
// saves no position, because it is idempotent and those reports expire.

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/moderation/state"
)

// backfillAnswers returns once it has read the reports of shard that an earlier release filed, or ctx ends.
func (m *Moderation) backfillAnswers(ctx context.Context, shard uint32) {
	var afterRound, lastRound uint64
	if m.applied.WaitUntil(ctx, func() (isMigrated bool) {
		return m.readState(func(view *state.View) { lastRound, isMigrated = view.FindBackfillRound(shard) }) == nil && isMigrated
	}) != nil || lastRound == 0 {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	subscription := m.buildReportSubscription(shard)
	subscription.Open = func(ctx context.Context, connection grpc.ClientConnInterface) (grpc.ServerStreamingClient[hushpb.WatchReportsResponse], error) {
		return hushrpc.NewMailboxIntakeClient(connection).WatchReports(ctx, &hushpb.WatchReportsRequest{Shard: shard, AfterRound: afterRound})
	}
	subscription.Handle = func(response *hushpb.WatchReportsResponse) error {
		filed := slices.DeleteFunc(response.Records, func(record *hushpb.ReportRecord) bool { return record.Round > lastRound })
		for records := range slices.Chunk(filed, maxBatchSize) {
			if err := m.backfillBatch(ctx, records); err != nil {
				return err
			}
		}
		if afterRound = response.CompleteRound; afterRound >= lastRound {
			cancel()
		}
		return nil
	}
	role.FollowStream(ctx, m.env, fmt.Sprint("earlier reports of shard ", shard), retryDelay, subscription)
}

// backfillBatch writes nothing to the mailbox tier, and changes no case.
func (m *Moderation) backfillBatch(ctx context.Context, records []*hushpb.ReportRecord) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	reports, err := m.decideStoredReports(ctx, records)
	if err != nil {
		return err
	}
	command := new(hushpb.ModerationCommand_Deliveries)
	if err := m.readState(func(view *state.View) {
		for _, report := range slices.Backward(reports) { // A reporter's first attempt is stored last, and so prevails.
			if !report.opensCase() {
				continue
			}
			if delivery := view.FindEarlierDelivery(report.buildFiledReport(m.env.Network, false)); delivery != nil {
				command.Deliveries = append(command.Deliveries, delivery)
			}
		}
	}); err != nil || len(command.Deliveries) == 0 {
		return err
	}
	return m.proposeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_ConfirmDeliveries{ConfirmDeliveries: command}})
}
