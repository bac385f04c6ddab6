package moderation

// Each mailbox shard has one follower. It decides one batch of reports at a time, on all cores. Meanwhile
// up to maxPendingBatches earlier batches each commit their cases and then write their answers, in any
// order. Only after all of that may the shard's cursor advance. The mailbox streams complete reports, so
// no state is kept for incomplete ones, and a forged report is replicated only as a count.

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/moderation/state"
)

const (
	// maxBatchSize reports of the largest size fit in one Raft command.
	maxBatchSize = 1024
	// maxPendingBatches lets replication, apply and the mailbox each work on a batch of their own.
	maxPendingBatches = 4
	// maxCountedRoundCount bounds the counts of a shard that streams reports and completes no round. Further reports are only decided.
	maxCountedRoundCount = 1 << 20
	// cursorInterval bounds the work that a new leader repeats.
	cursorInterval = time.Second
	// maxContiguousStep is less than the time in which a directory can be issued, used, and lost in a restore of every server.
	maxContiguousStep = 5 * time.Second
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
				followers.Go(func() { m.backfillAnswers(shardContext, shard.Number) })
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
	// answering runs the pending batches. If one fails, the stream is opened again from cursor.
	answering *errgroup.Group
}

func (f *shardFollower) followReports(ctx context.Context) {
	f.answering = new(errgroup.Group)
	defer func() { _ = f.answering.Wait() }()
	subscription := f.buildReportSubscription(f.shard)
	subscription.Open = f.openStream
	subscription.Handle = func(response *hushpb.WatchReportsResponse) error { return f.handleResponse(ctx, response) }
	role.FollowStream(ctx, f.env, fmt.Sprint("reports of shard ", f.shard), retryDelay, subscription)
}

// buildReportSubscription leaves Open and Handle to the caller.
func (m *Moderation) buildReportSubscription(shard uint32) transport.Subscription[hushpb.WatchReportsResponse] {
	return transport.Subscription[hushpb.WatchReportsResponse]{
		ListNodes:   func() []string { return m.env.Store.Topology(directory.Mailbox).FindShard(shard).GetReplicas() },
		IdleTimeout: max(intakeIdleRounds*m.env.Network.RoundInterval, 2*cursorInterval),
	}
}

func (f *shardFollower) openStream(ctx context.Context, connection grpc.ClientConnInterface) (grpc.ServerStreamingClient[hushpb.WatchReportsResponse], error) {
	if err := f.answering.Wait(); err != nil && ctx.Err() == nil {
		f.env.Logger.Warn("reports could not be answered and will be decided again", "shard", f.shard, "error", err)
	}
	f.answering = new(errgroup.Group)
	f.answering.SetLimit(maxPendingBatches)
	if err := f.readState(func(view *state.View) { f.cursor = view.GetCursor(f.shard) }); err != nil {
		return nil, err
	}
	// A shard that holds reports from before a rollback of the other operators also holds their directories.
	if err := f.fetchFromNode(ctx, connection); err != nil {
		return nil, err
	}
	f.counts = map[uint64]*hushpb.IntakeInterval{}
	return hushrpc.NewMailboxIntakeClient(connection).WatchReports(ctx, &hushpb.WatchReportsRequest{Shard: f.shard, AfterRound: f.cursor.Round})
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
	reports, err := f.decideStoredReports(ctx, records)
	if err != nil {
		return err
	}
	countedRounds, err := f.mapCountedRounds(records)
	if err != nil {
		return err
	}
	for index, record := range records {
		if record.OriginShard != 0 && record.Round <= countedRounds[record.OriginShard] {
			continue
		}
		if f.counts[record.Round] == nil {
			if len(f.counts) >= maxCountedRoundCount {
				continue
			}
			f.counts[record.Round] = state.NewIntakeInterval(convertRoundToUnixMs(f.env.Network, record.Round))
		}
		f.counts[record.Round].Counts[reports[index].Verdict]++
	}
	f.answering.Go(func() error { return f.answerBatch(ctx, reports) })
	return nil
}

// mapCountedRounds returns, for the origin shard of each imported record, the last round whose reports that shard's follower counts.
func (m *Moderation) mapCountedRounds(records []*hushpb.ReportRecord) (map[uint32]uint64, error) {
	rounds := map[uint32]uint64{}
	for _, record := range records {
		shard := record.OriginShard
		if _, isKnown := rounds[shard]; shard == 0 || isKnown {
			continue
		}
		if m.env.Store.Topology(directory.Mailbox).FindShard(shard) != nil {
			rounds[shard] = math.MaxUint64
		} else if err := m.readState(func(view *state.View) { rounds[shard] = view.GetCursor(shard).Round }); err != nil {
			return nil, err
		}
	}
	return rounds, nil
}

func (m *Moderation) answerBatch(ctx context.Context, reports []*decidedReport) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	repeatedAnswers, remaining, err := m.repeatEarlierResolutions(reports)
	if err != nil {
		return err
	}
	command, err := m.buildFileCommand(remaining)
	if command != nil {
		err = m.proposeCommand(ctx, command)
	}
	if err != nil {
		return err
	}
	// All verdicts of a batch leave in one call, so that their timing does not depend on their values.
	answers, err := m.collectAnswers(remaining)
	if err != nil {
		return err
	}
	if err := m.writeAnswers(ctx, append(answers, repeatedAnswers...)); err != nil {
		return err
	}
	for _, report := range reports {
		m.metrics.reports[report.Verdict].Inc()
	}
	return nil
}

// decidedReport is the result of one record. It is zero if the record could not be decrypted.
type decidedReport struct {
	finding
	opened       *reportwire.Opened
	originShard  uint32
	token        verifiedToken
	answer       *hushpb.ReportAnswer
	sealedAnswer *hushpb.AnswerRecord
	// earlierVerdict and earlierCaseID are from parseEarlierVerdict.
	earlierVerdict *hushpb.ReportAnswer
	earlierCaseID  string
}

// decideRecords runs each kind of curve operation once for all of records.
func (m *Moderation) decideRecords(verifier verifier, records []*hushpb.ReportRecord) []*decidedReport {
	network, reports := m.env.Network, make([]*decidedReport, len(records))
	var answerable []*decidedReport
	var written []writtenReport
	for index, opened := range reportwire.OpenRecords(network, verifier.findSealingKeys, records) {
		if reports[index] = (&decidedReport{opened: opened, originShard: records[index].OriginShard}); opened != nil {
			m.mergeSuppliedDirectory(opened.Attachments)
			answerable = append(answerable, reports[index])
			written = append(written, writtenReport{encoded: opened.Report, round: records[index].Round, keysID: opened.Attachments.GetKeysId()})
		}
	}
	answers := make([]*hushpb.ReportAnswer, len(written))
	for index, found := range verifier.decideReports(written) {
		answers[index] = &hushpb.ReportAnswer{
			ReportHash:  reportwire.HashReport(written[index].encoded),
			FilingHash:  reportwire.HashFiling(answerable[index].opened.AnswerSecret, answerable[index].opened.Category),
			ReportRound: written[index].round,
			Verdict:     uint32(found.Verdict),
			DueRound:    reportwire.ComputeDueRound(network, found.Verdict, written[index].round),
		}
		answerable[index].finding, answerable[index].answer = found, answers[index]
		if found.Verdict != franking.VerdictRejected {
			answerable[index].earlierVerdict, answerable[index].earlierCaseID = parseEarlierVerdict(network, answerable[index].opened)
		}
		if found.opensCase() {
			answerable[index].token = m.verifyToken(answerable[index].opened, written[index].round)
		}
	}
	for index, signed := range directory.SignBatch(network, m.env.IdentityKey, answers) {
		report := answerable[index]
		report.sealedAnswer = reportwire.SealAnswer(network, report.opened.AnswerSecret, signed)
		report.sealedAnswer.VisibleRound = reportwire.ComputeAnswerRound(network, report.answer.ReportRound)
	}
	return reports
}

// buildFileCommand returns the command for those of reports that open or join a case, or nil if none does.
func (m *Moderation) buildFileCommand(reports []*decidedReport) (*hushpb.ModerationCommand, error) {
	reports = slices.DeleteFunc(slices.Clone(reports), func(report *decidedReport) bool { return !report.opensCase() })
	caseIDs := make([]string, len(reports))
	for index, report := range reports {
		caseIDs[index] = report.formatCaseID()
	}
	var hasEvidence map[string]bool
	if err := m.readState(func(view *state.View) { hasEvidence = view.FindExistingCases(caseIDs) }); err != nil || len(reports) == 0 {
		return nil, err
	}
	command := new(hushpb.ModerationCommand_FileReports)
	for index, id := range caseIDs {
		command.Reports = append(command.Reports, reports[index].buildFiledReport(m.env.Network, !hasEvidence[id]))
		hasEvidence[id] = true
	}
	return &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_FileReports_{FileReports: command}}, nil
}

func (r *decidedReport) buildFiledReport(network *directory.Network, withEvidence bool) *hushpb.FiledReport {
	filed := &hushpb.FiledReport{
		Case: &hushpb.Case{
			Id:             r.formatCaseID(),
			Category:       uint32(r.opened.Category),
			Priority:       r.token.priority,
			PriorityDay:    r.token.day,
			ReportedUnixMs: convertRoundToUnixMs(network, r.answer.ReportRound),
			DueUnixMs:      convertRoundToUnixMs(network, r.answer.DueRound),
		},
		Reporter:           r.describeReporter(),
		WrittenUnixMs:      uint64(network.CloseTime(r.answer.ReportRound).UnixMilli()),
		TokenTag:           r.token.tag,
		TokenExpiresUnixMs: r.token.expiresUnixMs,
		OriginShard:        r.originShard,
	}
	if r.opened.Attachments.GetIsFollowUp() {
		filed.Case.FollowUpCount = 1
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
	command.IsContiguous = completeRound-f.cursor.Round <= f.env.Network.CountRoundsCeil(maxContiguousStep)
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
