package simulation

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/entry/entrystate"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

const (
	entryShardCount = 2
	// slotSize is the size of an encoded onionID.
	slotSize = 4
)

// onionID stands for an onion. It is an index into network.operations.
type onionID uint32

type entryTier struct {
	entryControl *group[*entrystate.Control]
	entryShards  []*entryShard
}

type entryShard struct {
	*group[*entrystate.Shard]
	number uint32
	// pending holds the submissions that members still send again, even those that have an answer.
	pending []*submission
}

// submission includes one write to probeAddress, which no other operation uses.
type submission struct {
	entrystate.Submission
	probeAddress          [32]byte
	hasReceipt, isRefused bool
	// recordCount is the number of records at probeAddress, if isProbed.
	recordCount uint64
	isProbed    bool
}

func (n *network) addEntryTier() {
	n.entryControl = addGroup(n.schedule, "entry control", entrystate.NewControl)
	n.entryControl.checkCommit = func() {
		for _, plan := range n.entryControl.current.GetState().Undecided {
			if index := n.findRoundIndex(plan.Round); index < 0 || !proto.Equal(plan, n.rounds[index].plan) {
				n.recordPlan(plan)
			}
		}
	}
	for number := uint32(1); number <= entryShardCount; number++ {
		shard := &entryShard{number: number}
		shard.group = addGroup(n.schedule, fmt.Sprint("entry shard ", number), func() *entrystate.Shard {
			return entrystate.NewShard(slotSize, directory.Schedule{SlotLimit: directory.MaxSlotsPerRound})
		})
		shard.describeState = func(state *entrystate.Shard) any {
			var description []any
			for _, view := range listRoundViews(state) {
				description = append(description, hushpb.Marshal(view.Plan), view.Phase, view.Lanes)
			}
			return description
		}
		phases := map[uint64]entrystate.Phase{}
		shard.checkCommit = func() {
			for _, view := range listRoundViews(shard.current) {
				if previous := phases[view.Plan.Round]; previous > entrystate.PhaseOpen && previous != view.Phase {
					n.Fatalf("a closed round changed its phase: %s, round %d, from %d to %d", shard.name, view.Plan.Round, previous, view.Phase)
				}
				phases[view.Plan.Round] = view.Phase
			}
		}
		n.entryShards = append(n.entryShards, shard)
	}
}

func listRoundViews(state *entrystate.Shard) (views []entrystate.RoundView) {
	for _, plan := range state.ListPlans() {
		views = append(views, state.ViewRound(plan.Round))
	}
	slices.SortFunc(views, func(a, b entrystate.RoundView) int { return cmp.Compare(a.Plan.Round, b.Plan.Round) })
	return views
}

func (s *entryShard) proposeHeader(command *hushpb.EntryShardCommand) {
	s.proposeCommand(entrystate.EncodeCommand(command))
}

func (n *network) listEntrySteps() []func() {
	steps := []func(){n.openRound}
	for _, shard := range n.entryShards {
		for _, step := range []func(*entryShard){n.copyPlans, n.admitSubmissions, n.closeRounds} {
			steps = append(steps, func() { step(shard) })
		}
	}
	return steps
}

// openRound is entry.opener.openRound. Its quota is random, so two leaders propose different plans.
func (n *network) openRound() {
	decision := &hushpb.Signed{Payload: hushpb.Marshal(n.mailboxControl.drawReplica().Head.LastDecision)}
	state, err := entrystate.ApplyDecision(n.entryControl.drawReplica().GetState(), decision)
	testutil.RequireNoError(n, err)
	plan := &hushpb.RoundPlan{
		Round: n.currentRound, PreviousRound: state.LastRound, PartitionCount: mailboxtest.ExitPartitionCount, ShardQuota: 4 + n.random.Uint32N(20),
	}
	for _, shard := range n.entryShards {
		if shard.stalledStepCount == 0 || n.drawFault(30) {
			plan.EntryShards = append(plan.EntryShards, shard.number)
		}
	}
	if entrystate.CanOpenRound(state, plan.Round) && len(plan.EntryShards) > 0 {
		if n.bug == bugDecisionIsAssumed {
			state.LastDecision = &hushpb.Signed{Payload: hushpb.Marshal(&hushpb.Decision{Round: state.LastRound})}
		}
		n.entryControl.proposeCommand(entrystate.EncodeCommand(&hushpb.EntryControlCommand{LastDecision: state.LastDecision, Plan: plan}))
	}
}

func (n *network) generateSubmissions(round uint64) (submissions []*submission) {
	for operations := range slices.Chunk(n.model.GenerateOperations(n.random, round), 4) {
		sub := &submission{probeAddress: [32]byte(mailboxtest.GenerateBytes(n.random, 32))}
		for _, operation := range append(operations, n.model.GenerateWrite(n.random, sub.probeAddress, onion.BucketNone)) {
			sub.Slots = binary.BigEndian.AppendUint32(sub.Slots, uint32(len(n.operations)))
			n.operations = append(n.operations, operation)
		}
		sub.Member[0], sub.Round, sub.SlotCount, sub.Digest = byte(n.random.IntN(4)), round, len(operations)+1, sha256.Sum256(sub.Slots)
		shard := n.entryShards[sub.Member[0]%entryShardCount]
		submissions, shard.pending = append(submissions, sub), append(shard.pending, sub)
	}
	return submissions
}

// copyPlans is entry.Shard.followPlans.
func (n *network) copyPlans(shard *entryShard) {
	for _, plan := range n.entryControl.drawReplica().GetState().Undecided {
		if slices.Contains(plan.EntryShards, shard.number) && shard.drawReplica().ViewRound(plan.Round).Phase == entrystate.PhaseUnknown {
			shard.proposeHeader(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Open{Open: plan}})
		}
	}
}

// admitSubmissions is entry.Shard.answerFromState and commitBatch, on one replica.
func (n *network) admitSubmissions(shard *entryShard) {
	shard.pending = slices.DeleteFunc(shard.pending, func(sub *submission) bool { return sub.Round <= shard.lagging.GetReleasedRound() })
	state := shard.drawReplica()
	var batch []*entrystate.Submission
	for _, sub := range shard.pending {
		switch saved, refusal := state.FindOutcome(&sub.Submission); {
		case saved.Batch != nil:
			sub.hasReceipt = true
		case refusal != nil:
			sub.isRefused = sub.isRefused || refusal != entrystate.ErrOutcomeUnknown
		case !n.drawFault(20) && (len(batch) == 0 || batch[0].Round == sub.Round):
			batch = append(batch, &sub.Submission)
			sub.hasReceipt = sub.hasReceipt || n.bug == bugReceiptBeforeCommit
		}
		if sub.hasReceipt && sub.isRefused {
			n.Fatalf("a submission has a receipt and a refusal: round %d", sub.Round)
		}
	}
	if len(batch) > 0 {
		shard.proposeCommand(entrystate.EncodeAdmission(batch, n.random.Uint32N(dataflow.LaneCount), slotSize))
	}
}

// closeRounds is entry.Shard.closeRound and releaseRound, on one replica.
func (n *network) closeRounds(shard *entryShard) {
	decidedRound := n.mailboxControl.drawReplica().Head.LastDecision.GetRound()
	for _, view := range listRoundViews(shard.drawReplica()) {
		switch round := view.Plan.Round; {
		case view.Phase == entrystate.PhaseOpen && round < n.currentRound:
			shard.proposeHeader(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Seal{Seal: round}})
		case view.Phase == entrystate.PhaseAbandoned && round > decidedRound:
			n.counts["abandoned rounds"]++
			n.requestAbort(round)
		case round <= decidedRound && !n.drawFault(70):
			shard.proposeHeader(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Release{Release: round}})
		}
	}
}

// abandonRound is the proposal of a restarted replica, which races with its peers' seal.
func (n *network) abandonRound(round *openedRound) {
	round.mayAbort = true
	drawElement(n.schedule, n.entryShards).proposeHeader(&hushpb.EntryShardCommand{Command: &hushpb.EntryShardCommand_Abandon{Abandon: round.plan.Round}})
}

// fetchLanes is entry.Shard.computeSealed for each of hop 1's input partitions.
func (n *network) fetchLanes(plan *hushpb.RoundPlan) ([][]onionID, error) {
	partitions := make([][]onionID, len(plan.EntryShards)*dataflow.LaneCount)
	for partition := range partitions {
		shard, lane := dataflow.SplitEntryPartition(plan, uint32(partition))
		view := n.entryShards[shard-1].drawReplica().ViewRound(plan.Round)
		if view.Phase == entrystate.PhaseOpen && n.bug == bugLaneBeforeSeal {
			view.Phase = entrystate.PhaseSealed
		}
		if view.Phase < entrystate.PhaseSealed {
			return nil, errUnavailable
		} else if view.Phase > entrystate.PhaseSealed || !proto.Equal(plan, view.Plan) {
			return nil, errRefused
		}
		for _, element := range view.Lanes[lane] {
			partitions[partition] = append(partitions[partition], onionID(binary.BigEndian.Uint32(element[len(element)-slotSize:])))
		}
	}
	return partitions, nil
}
