package moderation

import (
	"bytes"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/moderation/state"
)

const deliveryInterval = 250 * time.Millisecond

// deliverResolutions writes one batch of signed resolutions, and then forgets those reporters.
func (m *Moderation) deliverResolutions(ctx context.Context) (madeProgress bool, err error) {
	command := new(hushpb.ModerationCommand_Deliveries)
	if err := m.readState(func(view *state.View) {
		command.Deliveries = view.ListDueDeliveries(m.getNowUnixMs(), maxBatchSize)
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
	if err := m.writeAnswers(ctx, answers); err != nil {
		return false, err
	}
	return true, m.proposeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_ConfirmDeliveries{ConfirmDeliveries: command}})
}

// writeAnswers returns once the mailbox has stored answers durably. It sorts them by address, so
// that their order does not tell the mailbox which report each one answers.
func (m *Moderation) writeAnswers(ctx context.Context, answers []*hushpb.AnswerRecord) error {
	if len(answers) == 0 {
		return nil
	}
	slices.SortFunc(answers, func(a, b *hushpb.AnswerRecord) int { return bytes.Compare(a.Address, b.Address) })
	_, err := role.CallControl(ctx, m.env, directory.Mailbox,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.WriteAnswersResponse, error) {
			return hushpb.NewMailboxAnswersClient(connection).WriteAnswers(ctx, &hushpb.WriteAnswersRequest{Answers: answers})
		})
	return err
}
