package session

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/onion"
)

// submission is a round's slots, from sending until their outcome.
type submission struct {
	round uint64
	// sendAt is the planned instant, and sentAt the actual one.
	sendAt, sentAt        instant
	hasReceipt, isOverdue bool
	isDelayedByFailover   bool
	// shardNumber is 0 until the first attempt.
	shardNumber uint32
	// The Handler's filledCount slots precede the cover.
	slotCount, filledCount int
	digest                 memberlink.Digest
	replyKeys              []onion.ReplyKeys
	message                hushpb.Submission
}

// The methods below run under mutex.

// sendSubmissions also sends a Ping and an IndexRequest if those are due. Without a connection it does
// nothing, because attachPrimary sends every pending submission.
func (s *Session) sendSubmissions(submissions ...*submission) {
	connection := s.connection
	if connection == nil {
		return
	}
	var frames []proto.Message
	if connection.clockSamplesLeft > 0 || readMonotonic()-s.clock.sampledAt > clockSampleInterval {
		connection.clockSamplesLeft = max(connection.clockSamplesLeft-1, 0)
		frames = append(frames, connection.startPing())
	}
	for _, sent := range submissions {
		sent.message.FirstAttempt, sent.shardNumber = sent.shardNumber == 0, connection.shardNumber
		frames = append(frames, &hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Submission{Submission: &sent.message}})
	}
	if request := s.updateSubscription(connection); request != nil {
		frames = append(frames, &hushpb.ClientFrame{Frame: &hushpb.ClientFrame_IndexRequest{IndexRequest: request}})
	}
	s.updateFailureDetector(connection)
	connection.sendFrames(frames...)
}

func (s *Session) findSubmission(round uint64) *submission {
	for _, pending := range s.pending {
		if pending.round == round {
			return pending
		}
	}
	return nil
}

// finishSubmissions ends, without results, the submissions whose round isFinished.
func (s *Session) finishSubmissions(kind OutcomeKind, isFinished func(round uint64) bool) {
	for _, pending := range s.pending {
		if !isFinished(pending.round) {
			continue
		}
		if s.spareSubmission = pending; pending.filledCount > 0 {
			s.enqueueOutcome(pending.round, kind)
		}
	}
	s.pending = slices.DeleteFunc(s.pending, func(pending *submission) bool { return isFinished(pending.round) })
}

func (s *Session) enqueueOutcome(round uint64, kind OutcomeKind) {
	s.dispatcher.enqueueCall(func() error { return s.config.Handler.HandleOutcome(Outcome{Round: round, Kind: kind}) })
}

func (s *Session) expireSubmissions() {
	now := s.clock.estimateTime(readMonotonic())
	s.finishSubmissions(OutcomeUnknown, func(round uint64) bool {
		return now.Sub(s.network.CloseTime(round)).Abs() > s.network.RoundTimeout+outcomeTimeout
	})
}
