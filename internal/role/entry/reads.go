package entry

import (
	"cmp"
	"context"
	"slices"
	"time"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/entry/entrystate"
	"hushmarket.example/hush/internal/role/entry/lane"
	"hushmarket.example/hush/onion"
)

// newReadLane connects the lane of the read class to the parts of s.
func newReadLane(s *Shard) *lane.Lane[*connection] {
	return lane.New(lane.Config[*connection]{
		Env: s.env, Class: onion.ClassRead, Workers: &s.workers, Budgets: lane.NewLocalBudgets(s.env),
		GetCommittedRound: func() uint64 { return findCommittedRound(s.decisions) },
		WaitForWriteSeal: func(ctx context.Context, round uint64) {
			// A slow replica learns of the seal late, and the round's other lanes would wait for that.
			if s.env.Outlier.GetLevel() == health.LevelNormal && s.log.state.ViewRound(round).Phase == entrystate.PhaseOpen {
				s.log.waitForPhase(ctx, round, entrystate.PhaseSealed, s.env.Network.RoundInterval/2)
			}
		},
		SendAnswers: func(answers []lane.Answer[*connection]) {
			sendToEach(answers, func(answer lane.Answer[*connection]) {
				s.runner.flushes.scheduleFlush(answer.Recipient, answer.Recipient.sendPages(answer.BuildMessage()))
			})
		},
	})
}

// findCommittedRound returns the newest committed round among the recent decisions, or 0.
func findCommittedRound(decisions *decisionFeed) uint64 {
	for _, decided := range slices.Backward(decisions.listRecent()) {
		if decided.Committed {
			return decided.Round
		}
	}
	return 0
}

// receiveSlots handles a frame that has a Submission, reads or both. The outcome of neither affects the other.
func (a *admitter) receiveSlots(ctx context.Context, conn *connection, frame *hushpb.ClientFrame) error {
	write, reads := frame.GetSubmission(), frame.Reads
	if write == nil && reads == nil {
		return a.receiveChunks(ctx, conn, frame)
	}
	if reads != nil {
		reads.Round, reads.DirectorySerial = cmp.Or(reads.Round, write.GetRound()), cmp.Or(reads.DirectorySerial, write.GetDirectorySerial())
	}
	if write.GetFirstAttempt() && write.AnswerDelayMs > 0 {
		delay := min(time.Duration(write.AnswerDelayMs)*time.Millisecond, maxAnswerDelayRounds*a.env.Network.RoundInterval)
		hold := answerHold{round: write.Round, deadline: time.Now().Add(delay), awaitsPages: reads.GetRound() == write.Round}
		if write.OverlaysReply {
			hold.shortReplySize = a.env.Network.OnionLayout.ShortReplySize()
		}
		conn.holdAnswers(hold)
	}
	if write != nil {
		a.receiveSubmission(ctx, conn, write)
	}
	if reads != nil && conn.isOpen() {
		a.reads.Submit(ctx, conn.member, conn, reads)
	}
	return nil
}

// DraftPlan implements lane.Leader.
func (o *opener) DraftPlan(round uint64) *hushpb.RoundPlan {
	roundDirectory, state := o.env.Store.FindNewestDirectory(round), o.state.GetState()
	if roundDirectory == nil {
		return nil
	}
	previous := findNewestPlan(state)
	plan := &hushpb.RoundPlan{
		Round: round, DirectorySerial: roundDirectory.Serial, PartitionCount: o.env.Topology().PartitionCount,
		RotatesSites: previous.GetRotatesSites(), AsOf: findCommittedRound(o.decisions),
	}
	o.rosters.applyRosters(o.env.Store, plan, previous)
	return plan
}

// findNewestPlan returns the newest undecided plan, or nil.
func findNewestPlan(state *hushpb.EntryControlState) *hushpb.RoundPlan {
	if len(state.Undecided) == 0 {
		return nil
	}
	return state.Undecided[len(state.Undecided)-1]
}
