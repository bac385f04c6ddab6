package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/role/mix/hopstate"
)

// floorLagRounds is far shorter than in production, so that late commands often fall below the floor.
const floorLagRounds = 2

var (
	errUnavailable = errors.New("retryable failure")
	errRefused     = errors.New("final failure")

	keySchedule = &directory.Network{Parameters: &hushpb.Parameters{EpochRounds: 16, OnionKeyRounds: 4}}
)

type hop struct {
	*group[*hopstate.State]
	// outputs is the workers' memory, by round.
	outputs map[uint64][][]onionID
	// usedPlans and usedInputs hold all from which the hop has ever released an output. They are never erased.
	usedPlans  map[uint64][32]byte
	usedInputs map[inputKey][]onionID
	// floor is the highest floor that is known to have committed.
	floor uint64
}

type inputKey struct {
	round       uint64
	isReplyPass bool
	partition   uint32
}

func (n *network) addHops() {
	for _, operator := range directory.Hops {
		h := &hop{outputs: map[uint64][][]onionID{}, usedPlans: map[uint64][32]byte{}, usedInputs: map[inputKey][]onionID{}}
		h.group = addGroup(n.schedule, fmt.Sprint(operator), func() *hopstate.State { return hopstate.New(keySchedule) })
		h.checkCommit = func() {
			for age := keySchedule.Parameters.OnionKeyRounds; age <= min(h.floor, 64); age *= 2 {
				if findOnionKey(h.current, h.floor-age) != nil {
					n.Fatalf("%s holds the key of round %d at floor %d", h.name, h.floor-age, h.floor)
				}
			}
		}
		n.hops = append(n.hops, h)
	}
}

func findOnionKey(state *hopstate.State, round uint64) (key []byte) {
	state.ViewSecrets(keySchedule.EpochOf(round), func(secrets *hushpb.EpochSecrets) {
		key = append(key, secrets.OnionKeys[keySchedule.OnionKeyIndex(round)]...)
	})
	return key
}

func (n *network) listHopSteps() (steps []func()) {
	for _, h := range n.hops {
		steps = append(steps, func() { n.rotateKeys(h) })
	}
	return steps
}

// rotateKeys is mix.Control.publishKeys and raiseFloor. Two leaders propose different keys. There is no
// directory, so a round may open before its keys exist.
func (n *network) rotateKeys(h *hop) {
	for _, round := range n.rounds[n.decidedCount:] {
		if findOnionKey(h.drawReplica(), round.plan.Round) == nil {
			secrets := &hushpb.EpochSecrets{Epoch: keySchedule.EpochOf(round.plan.Round)}
			for range keySchedule.OnionKeyCount() {
				secrets.OnionKeys = append(secrets.OnionKeys, mailboxtest.GenerateBytes(n.random, 32))
			}
			h.proposeCommand(hushpb.Marshal(&hushpb.HopCommand{Command: &hushpb.HopCommand_AddSecrets{AddSecrets: secrets}}))
		}
	}
	if decidedRound := n.mailboxControl.drawReplica().Head.LastDecision.GetRound(); decidedRound > h.floor+floorLagRounds {
		command := &hushpb.HopCommand{Command: &hushpb.HopCommand_RaiseFloor{RaiseFloor: decidedRound - floorLagRounds}}
		if _, isConfirmed := h.proposeCommand(hushpb.Marshal(command)); isConfirmed {
			h.floor = command.GetRaiseFloor()
		}
	}
}

// bindInput is mix.Worker.bindInput, which tries each control replica. On success, the hop uses input.
func (h *hop) bindInput(plan *hushpb.RoundPlan, key inputKey, input []onionID) error {
	planDigest := dataflow.HashPlan(plan)
	command := hushpb.Marshal(&hushpb.HopCommand{Command: &hushpb.HopCommand_Bind{Bind: &hushpb.Binding{
		Round: key.round, PlanDigest: planDigest[:], ReplyPass: key.isReplyPass, Partition: key.partition, InputDigest: fmt.Append(nil, input),
	}}})
	for range 3 {
		if refusal, isConfirmed := h.proposeCommand(command); !isConfirmed && h.bug != bugOutputBeforeBinding {
			continue
		} else if len(refusal) > 0 {
			h.counts["refused inputs"]++
			return errRefused
		}
		h.recordUsedInput(plan, key, input)
		return nil
	}
	return errUnavailable
}

// recordUsedInput checks invariant I4.
func (h *hop) recordUsedInput(plan *hushpb.RoundPlan, key inputKey, input []onionID) {
	planDigest := dataflow.HashPlan(plan)
	usedPlan, hasPlan := h.usedPlans[key.round]
	if usedInput, hasInput := h.usedInputs[key]; hasPlan && usedPlan != planDigest || hasInput && !slices.Equal(usedInput, input) {
		h.Fatalf("a hop used two inputs or plans: %s, %+v", h.name, key)
	}
	h.usedPlans[key.round], h.usedInputs[key] = planDigest, input
}

// fetchOutput pulls a round through the first hopCount hops.
func (n *network) fetchOutput(plan *hushpb.RoundPlan, hopCount int) ([][]onionID, error) {
	if hopCount == 0 {
		return n.fetchLanes(plan)
	}
	h := n.hops[hopCount-1]
	if output := h.outputs[plan.Round]; output != nil {
		return output, nil
	}
	onionKey := findOnionKey(h.drawReplica(), plan.Round)
	if onionKey == nil {
		return nil, errUnavailable
	}
	inputs, err := n.fetchOutput(plan, hopCount-1)
	if err != nil {
		return nil, err
	}
	for partition, input := range inputs {
		if key := (inputKey{plan.Round, false, uint32(partition)}); hopCount == 1 {
			h.recordUsedInput(plan, key, input) // The seal is hop 1's binding.
		} else if err := h.bindInput(plan, key, input); err != nil {
			return nil, err
		}
	}
	onions, output := slices.Concat(inputs...), make([][]onionID, plan.PartitionCount)
	for position, index := range rand.New(rand.NewChaCha8([32]byte(onionKey))).Perm(len(onions)) {
		output[position%len(output)] = append(output[position%len(output)], onions[index])
	}
	h.outputs[plan.Round] = output
	return output, nil
}

// fetchOperations returns the exit's output, which must be the same each time that it is computed.
func (n *network) fetchOperations(plan *hushpb.RoundPlan) ([]mailboxtest.Operation, error) {
	partitions, err := n.fetchOutput(plan, len(n.hops))
	if err != nil {
		return nil, err
	}
	round, output := n.getRound(plan.Round), append([]onionID{}, slices.Concat(partitions...)...)
	if round.exitOutput != nil && !slices.Equal(round.exitOutput, output) {
		n.Fatalf("the exit's output changed: round %d had %v, and then %v", plan.Round, round.exitOutput, output)
	}
	// The real hops and the mailbox tier would drop a copy, but it would have used up quota.
	if len(slices.Compact(slices.Sorted(slices.Values(output)))) != len(output) {
		n.Fatalf("an onion was admitted twice: round %d has %v", plan.Round, output)
	}
	round.exitOutput = output
	return n.listOperations(round), nil
}

func (n *network) listOperations(round *openedRound) (operations []mailboxtest.Operation) {
	for _, id := range round.exitOutput {
		operations = append(operations, n.operations[id])
	}
	return operations
}

// offerDifferentInput acts as a hop's two neighbors, who would learn its permutation from two outputs.
// They keep the output to themselves. If their offer is bound first, the hop refuses the genuine input.
func (n *network) offerDifferentInput(round *openedRound) {
	round.mayAbort = true
	h, plan := drawElement(n.schedule, n.hops), proto.CloneOf(round.plan)
	key := inputKey{plan.Round, n.drawFault(30), n.random.Uint32N(plan.PartitionCount)}
	// Hop 1 takes no forward input from a neighbor, and takes replies only under a plan whose lanes it has.
	key.isReplyPass = key.isReplyPass || h == n.hops[0]
	if n.drawFault(20) {
		plan.PartitionCount++
		if h == n.hops[0] {
			if _, err := n.fetchLanes(plan); err != nil {
				return
			}
		}
		key.partition = n.random.Uint32N(plan.PartitionCount)
		_ = h.bindInput(plan, key, h.usedInputs[key])
		return
	}
	for range 2 {
		_ = h.bindInput(plan, key, []onionID{onionID(n.random.Uint32())})
	}
}
