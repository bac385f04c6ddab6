package moderation

import (
	"bytes"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/moderation/state"
)

const (
	deliveryInterval = 250 * time.Millisecond
	// maxDeliveryCount resolutions share one wait for a decision.
	maxDeliveryCount = 8 * maxBatchSize
	// decisionTimeoutRounds without a decision end that wait. The resolutions are then written again.
	decisionTimeoutRounds = 8
)

// deliverResolutions writes one batch of signed resolutions, and then keeps only those reporters' answers.
func (m *Moderation) deliverResolutions(ctx context.Context) (madeProgress bool, err error) {
	command := new(hushpb.ModerationCommand_Deliveries)
	if err := m.readState(func(view *state.View) {
		command.Deliveries = view.ListDueDeliveries(m.getNowUnixMs(), maxDeliveryCount)
	}); err != nil || len(command.Deliveries) == 0 {
		return false, err
	}
	var answers []*hushpb.AnswerRecord
	for _, delivery := range command.Deliveries {
		for _, reporter := range delivery.Reporters {
			reporter.Answer.Resolution = delivery.Resolution
			answers = append(answers, reportwire.SealAnswer(m.env.Network, reportwire.AnswerSecret(reporter.AnswerSecret), m.signDocument(reporter.Answer)))
		}
	}
	sortAnswers(answers)
	for batch := range slices.Chunk(answers, maxBatchSize) {
		if err := m.writeAnswers(ctx, batch); err != nil {
			return false, err
		}
	}
	if !m.waitForNextDecision(ctx) {
		return false, nil
	}
	return true, m.proposeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_ConfirmDeliveries{ConfirmDeliveries: command}})
}

// waitForNextDecision reports whether a mailbox control replica made a decision after the call began, without a restart.
// Until then, a rollback could lose queued answers and no decision, so no loss would be announced.
func (m *Moderation) waitForNextDecision(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, decisionTimeoutRounds*m.env.Network.RoundInterval)
	defer cancel()
	type newestDecision struct {
		connection grpc.ClientConnInterface
		round      uint64
	}
	acceptAny := func(*hushpb.Decision) bool { return true }
	newest, err := role.CallControl(ctx, m.env, directory.Mailbox, func(ctx context.Context, connection grpc.ClientConnInterface) (newestDecision, error) {
		decision, _, err := m.env.FetchDecision(ctx, connection, 0, acceptAny)
		return newestDecision{connection, decision.GetRound()}, err
	})
	if err == nil {
		_, _, err = m.env.FetchDecision(ctx, newest.connection, newest.round, acceptAny)
	}
	return err == nil
}

func (r *decidedReport) describeReporter() *hushpb.CaseReporter {
	return &hushpb.CaseReporter{AnswerSecret: r.opened.AnswerSecret[:], Answer: r.answer}
}

// collectAnswers returns the verdicts on reports, which must have been filed. A resend gets its reporter's resolution in
// place of a verdict. A resend that has expired while its case is unresolved also gets the first verdict again.
func (m *Moderation) collectAnswers(reports []*decidedReport) (answers []*hushpb.AnswerRecord, err error) {
	var genuine []*decidedReport
	var reporters []*hushpb.CaseReporter
	for _, report := range reports {
		if report.opensCase() || report.Verdict == franking.VerdictExpired {
			genuine, reporters = append(genuine, report), append(reporters, report.describeReporter())
		} else if report.sealedAnswer != nil {
			answers = append(answers, report.sealedAnswer)
		}
	}
	var storedAnswers []*hushpb.ReportAnswer
	if err := m.readState(func(view *state.View) { storedAnswers = view.FindStoredAnswers(reporters) }); err != nil {
		return nil, err
	}
	for index, report := range genuine {
		stored := storedAnswers[index]
		if stored != nil && (stored.Resolution != 0 || !report.opensCase()) {
			answers = append(answers, m.sealRepeatedAnswer(report, stored))
		}
		if stored.GetResolution() == 0 {
			answers = append(answers, report.sealedAnswer)
		}
	}
	return answers, nil
}

// sealRepeatedAnswer returns a record of answer that appears when the verdict on report would.
func (m *Moderation) sealRepeatedAnswer(report *decidedReport, answer *hushpb.ReportAnswer) *hushpb.AnswerRecord {
	repeated := reportwire.SealAnswer(m.env.Network, report.opened.AnswerSecret, m.signDocument(answer))
	repeated.VisibleRound = report.sealedAnswer.VisibleRound
	return repeated
}

// writeAnswers returns once the mailbox has stored answers durably. It sorts them by address, so
// that their order does not tell the mailbox which report each one answers.
func (m *Moderation) writeAnswers(ctx context.Context, answers []*hushpb.AnswerRecord) error {
	if len(answers) == 0 {
		return nil
	}
	sortAnswers(answers)
	_, err := role.CallControl(ctx, m.env, directory.Mailbox,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.WriteAnswersResponse, error) {
			return hushrpc.NewMailboxAnswersClient(connection).WriteAnswers(ctx, &hushpb.WriteAnswersRequest{Answers: answers})
		})
	return err
}

func sortAnswers(answers []*hushpb.AnswerRecord) {
	slices.SortStableFunc(answers, func(a, b *hushpb.AnswerRecord) int { return bytes.Compare(a.Address, b.Address) })
}
