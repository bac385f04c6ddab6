package moderation

// Each mailbox shard has one follower, with two stages that overlap. The first decides a batch of
// reports on all cores. The second commits the previous batch's cases and then writes its answers. Only
// after both may the shard's cursor advance. The mailbox streams complete reports, so no state is kept
// for incomplete ones, and a forged report is replicated only as a count.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/moderation/state"
	"hushmarket.example/hush/internal/parallel"
	"hushmarket.example/hush/internal/reportwire"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/transport"
)

const (
	// maxBatchSize reports of the largest size fit in one Raft command.
	maxBatchSize = 1024
	// cursorInterval bounds the work that a new leader repeats.
	cursorInterval = time.Second
	// intakeIdleRounds is the number of silent rounds after which another shard replica is tried.
	intakeIdleRounds = 4
)

// followShards runs one follower for each shard of the mailbox topology, as that changes.
func (m *Moderation) followShards(ctx context.Context) {
	var followers sync.WaitGroup
	defer followers.Wait()
	cancels := map[uint32]context.CancelFunc{}
	_ = m.env.Store.WaitUntil(ctx, func() bool {
		topology := m.env.Store.Topology(directory.Mailbox)
		for number, cancel := range cancels {
			if topology.FindShard(number) == nil {
				cancel()
				delete(cancels, number)
			}
		}
		for _, shard := range topology.Shards {
			if cancels[shard.Number] == nil {
				shardContext, cancel := context.WithCancel(ctx)
				cancels[shard.Number] = cancel
				followers.Go(func() { (&shardFollower{Moderation: m, shard: shard.Number}).followReports(shardContext) })
			}
		}
		return false
	})
}

type shardFollower struct {
	*Moderation
	shard uint32
	// cursor is the committed cursor, and counts holds the verdicts since then, by round.
	cursor  *hushpb.IntakeCursor
	counts  map[uint64]*hushpb.IntakeInterval
	savedAt time.Time
	// answering runs the second stage, which owns counts until it is waited for. After it fails, the
	// stream is opened again from cursor.
	answering *errgroup.Group
}

func (f *shardFollower) followReports(ctx context.Context) {
	f.answering = new(errgroup.Group)
	defer func() { _ = f.answering.Wait() }()
	subscription := transport.Subscription[hushpb.WatchReportsResponse]{
		ListNodes:   func() []string { return f.env.Store.Topology(directory.Mailbox).FindShard(f.shard).GetReplicas() },
		Open:        f.openStream,
		Handle:      func(response *hushpb.WatchReportsResponse) error { return f.handleResponse(ctx, response) },
		IdleTimeout: max(intakeIdleRounds*f.env.Network.RoundInterval, 2*cursorInterval),
	}
	role.FollowStream(ctx, f.env, fmt.Sprint("reports of shard ", f.shard), retryDelay, subscription)
}

func (f *shardFollower) openStream(ctx context.Context, connection grpc.ClientConnInterface) (grpc.ServerStreamingClient[hushpb.WatchReportsResponse], error) {
	if err := f.answering.Wait(); err != nil && ctx.Err() == nil {
		f.env.Logger.Warn("reports could not be answered and will be decided again", "shard", f.shard, "error", err)
	}
	f.answering = new(errgroup.Group)
	if err := f.readState(func(view *state.View) { f.cursor = view.GetCursor(f.shard) }); err != nil {
		return nil, err
	}
	f.counts = map[uint64]*hushpb.IntakeInterval{}
	return hushpb.NewMailboxIntakeClient(connection).WatchReports(ctx, &hushpb.WatchReportsRequest{Shard: f.shard, AfterRound: f.cursor.Round})
}

func (f *shardFollower) handleResponse(ctx context.Context, response *hushpb.WatchReportsResponse) error {
	for records := range slices.Chunk(response.Records, maxBatchSize) {
		if err := f.decideBatch(ctx, records); err != nil {
			return err
		}
	}
	if response.CompleteRound <= f.cursor.Round || time.Since(f.savedAt) < cursorInterval {
		return nil
	}
	return f.saveCursor(ctx, response.CompleteRound)
}

func (f *shardFollower) decideBatch(ctx context.Context, records []*hushpb.ReportRecord) error {
	verifier, err := f.loadVerifier(ctx)
	if err != nil {
		return err
	}
	reports := make([]decidedReport, len(records))
	parallel.RunTasks(len(records), func(index int) { reports[index] = f.decideRecord(verifier, records[index]) })
	command, err := f.buildFileCommand(reports)
	if err != nil {
		return err
	}
	if err := f.answering.Wait(); err != nil {
		return err
	}
	f.answering.Go(func() error { return f.answerBatch(ctx, records, reports, command) })
	return nil
}

func (f *shardFollower) answerBatch(ctx context.Context, records []*hushpb.ReportRecord, reports []decidedReport, command *hushpb.ModerationCommand) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if command != nil {
		if err := f.proposeCommand(ctx, command); err != nil {
			return err
		}
	}
	// All verdicts of a batch leave in one call, so that their timing does not depend on their values.
	var answers []*hushpb.AnswerRecord
	for index := range reports {
		if answer := reports[index].sealedAnswer; answer != nil {
			answers = append(answers, answer)
		}
	}
	if err := f.writeAnswers(ctx, answers); err != nil {
		return err
	}
	for index, record := range records {
		if f.counts[record.Round] == nil {
			f.counts[record.Round] = state.NewIntakeInterval(convertRoundToUnixMs(f.env.Network, record.Round))
		}
		f.counts[record.Round].Counts[reports[index].Verdict]++
		f.metrics.reports[reports[index].Verdict].Inc()
	}
	return nil
}

// decidedReport is the result of one record. It is zero if the record could not be decrypted.
type decidedReport struct {
	finding
	opened       reportwire.Opened
	answer       *hushpb.ReportAnswer
	sealedAnswer *hushpb.AnswerRecord
}

func (m *Moderation) decideRecord(verifier verifier, record *hushpb.ReportRecord) decidedReport {
	opened, err := verifier.openRecord(record)
	if err != nil {
		return decidedReport{}
	}
	found := verifier.decideReport(opened.Report, record.Round)
	answer := &hushpb.ReportAnswer{ReportHash: reportwire.HashReport(opened.Report), ReportRound: record.Round, Verdict: uint32(found.Verdict)}
	answer.DueRound = reportwire.ComputeDueRound(m.env.Network, found.Verdict, record.Round)
	sealedAnswer := reportwire.SealAnswer(m.env.Network, opened.AnswerSecret, m.signDocument(answer))
	sealedAnswer.VisibleRound = reportwire.ComputeAnswerRound(m.env.Network, record.Round)
	return decidedReport{found, opened, answer, sealedAnswer}
}

// buildFileCommand returns the command for those of reports that open or join a case, or nil if none does.
func (m *Moderation) buildFileCommand(reports []decidedReport) (*hushpb.ModerationCommand, error) {
	command, isInCommand := new(hushpb.ModerationCommand_FileReports), map[string]bool{}
	if err := m.readState(func(view *state.View) {
		for index := range reports {
			if report := &reports[index]; report.opensCase() {
				id := report.formatCaseID()
				command.Reports = append(command.Reports, report.buildFiledReport(m.env.Network, !isInCommand[id] && !view.HasCase(id)))
				isInCommand[id] = true
			}
		}
	}); err != nil || len(command.Reports) == 0 {
		return nil, err
	}
	return &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_FileReports_{FileReports: command}}, nil
}

func (r *decidedReport) buildFiledReport(network *directory.Network, withEvidence bool) *hushpb.FiledReport {
	filed := &hushpb.FiledReport{
		Case: &hushpb.Case{
			Id:             r.formatCaseID(),
			Category:       uint32(r.opened.Category),
			ReportedUnixMs: convertRoundToUnixMs(network, r.answer.ReportRound),
			DueUnixMs:      convertRoundToUnixMs(network, r.answer.DueRound),
		},
		Reporter: &hushpb.CaseReporter{AnswerSecret: r.opened.AnswerSecret[:], Answer: r.answer},
	}
	if withEvidence {
		filed.Case.Message, filed.SenderKey = r.describeMessage(network), r.Sender[:]
		filed.Evidence = &hushpb.CaseDetail{Commitments: r.listCommitments(), Report: r.opened.Report}
	}
	return filed
}

func (f *shardFollower) saveCursor(ctx context.Context, completeRound uint64) error {
	if err := f.answering.Wait(); err != nil {
		return err
	}
	command := &hushpb.ModerationCommand_AdvanceCursor{Shard: f.shard, Previous: f.cursor, Round: completeRound}
	maps.DeleteFunc(f.counts, func(round uint64, counts *hushpb.IntakeInterval) bool {
		if round <= completeRound {
			command.Counts = append(command.Counts, counts)
		}
		return round <= completeRound
	})
	if err := f.proposeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_AdvanceCursor_{AdvanceCursor: command}}); err != nil {
		return err
	}
	f.cursor.Round, f.savedAt = completeRound, time.Now()
	return nil
}
