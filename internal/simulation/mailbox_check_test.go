package simulation

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// checkDecisions checks mailbox control's new decisions and their indexes, and commits them to the model.
func (n *network) checkDecisions() {
	control := n.mailboxControl.current
	for _, decision := range mailboxtest.ReadState(control, func(reader *kv.Reader) []*hushpb.Decision {
		return controlstate.ListDecisions(reader, n.getDecidedRound(), len(n.rounds))
	}) {
		round := n.recordDecision(decision)
		var answers []*hushpb.AnswerRecord
		for _, shard := range decision.MailboxShards {
			answers = append(answers, round.answers[shard]...)
		}
		for _, answer := range answers {
			if visibleRound := n.queuedAnswers[string(answer.Body)]; visibleRound > decision.Round {
				n.Fatalf("round %d stored an answer with visible_round %d", decision.Round, visibleRound)
			}
			delete(n.queuedAnswers, string(answer.Body))
		}
		committedRounds := map[uint64][]mailboxtest.Operation{}
		if decision.Committed {
			committedRounds[decision.Round] = n.listOperations(round)
			n.model.CommitRound(decision.Round, answers, committedRounds[decision.Round])
		}
		for _, index := range mailboxtest.ReadState(control, func(reader *kv.Reader) []*hushpb.Index {
			return controlstate.BuildRoundIndexes(reader, control.Head, decision)
		}) {
			n.model.CheckIndex(index, committedRounds)
		}
	}
	if n.decidedCount > 0 && !proto.Equal(control.Head.LastDecision, n.rounds[n.decidedCount-1].decision) {
		n.Fatalf("a round was decided again: %v follows %v", control.Head.LastDecision, n.rounds[n.decidedCount-1].decision)
	}
}

// checkAppliedDecisions checks the rounds whose decisions shard has just applied.
func (n *network) checkAppliedDecisions(shard *mailboxShard) {
	head := shard.current.Head
	if head.LostRound != 0 {
		n.Fatalf("a shard lacks a committed round: %s, round %d", shard.name, head.LostRound)
	}
	for ; shard.checkedCount <= n.findRoundIndex(head.LastDecision.GetRound()); shard.checkedCount++ {
		decision := n.rounds[shard.checkedCount].decision
		round := shardstate.FindRound(head.CommittedRounds, decision.Round)
		if (round != nil) != slices.Contains(decision.MailboxShards, shard.config.Shard) {
			n.Fatalf("a shard contradicts a decision: %s, %v", shard.name, decision)
		} else if round != nil {
			n.checkResults(shard, shard.current, round)
			n.probeSubmissions(shard, round)
		}
	}
}

// probeSubmissions counts the records of the submissions to a committed round, and to the aborted rounds before it.
func (n *network) probeSubmissions(shard *mailboxShard, committed *shardstate.Round) {
	var submissions []*submission
	for _, round := range slices.Backward(n.rounds[:n.findRoundIndex(committed.Round)+1]) {
		if round.decision.Committed && round.plan.Round != committed.Round {
			break
		}
		submissions = append(submissions, round.submissions...)
	}
	reads := make([]mailboxtest.Operation, len(submissions))
	for index, sub := range submissions {
		reads[index].Kind, reads[index].Address = onion.OperationRead, sub.probeAddress
	}
	for _, element := range n.computeResults(shard, shard.current, committed, reads) {
		var result onion.Result
		testutil.RequireNoError(n, layout.ParseResult(element[4:], &result))
		sub := submissions[binary.BigEndian.Uint32(element)]
		sub.isProbed, sub.recordCount = true, sub.recordCount+result.RecordCount
	}
}

func (n *network) computeResults(shard *mailboxShard, state *shardMachine, round *shardstate.Round, operations []mailboxtest.Operation) (elements [][]byte) {
	for _, part := range mailboxtest.ReadState(state, func(reader *kv.Reader) dataflow.Parts {
		return shard.config.ComputeResults(reader, round.Round, n.selectInput(shard, operations, round.AddressPartitions), n.model.SignAcknowledgements)
	}) {
		elements = append(elements, part.Elements...)
	}
	return elements
}

func (n *network) checkResults(shard *mailboxShard, state *shardMachine, round *shardstate.Round) {
	operations := n.listOperations(n.getRound(round.Round))
	n.model.CheckResults(round.Round, operations, n.computeResults(shard, state, round, operations))
}

// checkPastRound requires that any replica gives the same results at any later time.
func (n *network) checkPastRound() {
	shard := drawElement(n.schedule, n.mailboxShards)
	if state := shard.drawReplica(); len(state.Head.CommittedRounds) > 0 {
		n.checkResults(shard, state, drawElement(n.schedule, state.Head.CommittedRounds))
	}
}

// readIntake never reads shard 1 until checkIntake, so that a report left behind on it is noticed.
func (n *network) readIntake() { n.readReports(drawElement(n.schedule, n.mailboxShards[1:])) }

func (n *network) readReports(shard *mailboxShard) (hasRead bool) {
	if hasRead = shard.intakeCursor.CompleteRound < shard.current.Head.LastDecision.GetRound(); hasRead {
		n.model.ReceiveReports(mailboxtest.ReadState(shard.current, func(reader *kv.Reader) *hushpb.WatchReportsResponse {
			return shard.config.ListReports(reader, shard.current.Head, &shard.intakeCursor)
		}))
	}
	return hasRead
}

// checkIntake reads the active shards from the live cursors, and then from the start.
func (n *network) checkIntake() {
	for range 2 {
		for _, number := range n.activeShards {
			shard := n.mailboxShards[number-1]
			for n.followControl(shard, shard.drawLeader()); n.readReports(shard); {
			}
			shard.intakeCursor = shardstate.IntakeCursor{}
		}
		n.model.CheckReportsReceived(n.getDecidedRound() - reportRounds)
	}
	n.counts["reports"] = n.model.CountReports()
}

func (n *network) checkIndexes() {
	control, bucketPrefix, committedRounds := n.mailboxControl.current, n.random.Uint32(), map[uint64][]mailboxtest.Operation{}
	for _, round := range n.rounds {
		if round.decision.GetCommitted() {
			committedRounds[round.plan.Round] = n.listOperations(round)
		}
	}
	for firstRound := max(1, control.Head.FirstRetainedRound); firstRound <= n.getDecidedRound(); {
		lastRound := firstRound + n.random.Uint64N(500)
		index := mailboxtest.ReadState(control, func(reader *kv.Reader) *hushpb.Index {
			return controlstate.BuildRangeIndex(reader, control.Head, bucketPrefix, firstRound, lastRound)
		})
		if index.GetFirstRound() != firstRound || index.LastRound < firstRound || index.LastRound > min(lastRound, n.getDecidedRound()) {
			n.Fatalf("index is %v, expected a prefix of rounds %d to %d", index, firstRound, lastRound)
		}
		for round := range committedRounds {
			if expected := n.getRound(round).bucketBits; firstRound <= round && round <= index.LastRound && index.BucketBits != expected {
				n.Fatalf("round %d is indexed with bucket_bits %d, expected %d", round, index.BucketBits, expected)
			}
		}
		n.model.CheckIndex(index, committedRounds)
		firstRound = index.LastRound + 1
	}
}
