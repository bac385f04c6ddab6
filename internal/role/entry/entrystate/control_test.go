package entrystate

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

// Stale leaders and repeated commands must not reopen a round, fork the chain or exceed the window.
func TestControlStateOpensOneChainOfRounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		state := NewControl()
		var commands []*hushpb.EntryControlCommand
		var undecided []*hushpb.RoundPlan
		var lastRound uint64
		drawNearRound := func(label string) uint64 { return rapid.Uint64Range(max(lastRound, 4)-4, lastRound+3).Draw(t, label) }
		for position := range 100 {
			command := &hushpb.EntryControlCommand{Plan: &hushpb.RoundPlan{Round: drawNearRound("round") + 2, PreviousRound: lastRound, ShardQuota: uint32(position)}}
			commands = append(commands, command)
			switch rapid.IntRange(0, 5).Draw(t, "kind") {
			case 3:
				command.LastDecision = &hushpb.Signed{Payload: hushpb.Marshal(&hushpb.Decision{Round: drawNearRound("decided")})}
			case 4:
				command.Plan.PreviousRound = drawNearRound("previous")
			case 5:
				command = rapid.SampledFrom(commands).Draw(t, "repeated")
			}
			applyCommand(t, state, position, encodeRecord(command, 0))

			decided, err := hushpb.Unmarshal[hushpb.Decision](command.LastDecision.GetPayload())
			testutil.RequireNoError(t, err)
			lastRound = max(lastRound, decided.Round)
			for len(undecided) > 0 && undecided[0].Round <= decided.Round {
				undecided = undecided[1:]
			}
			if plan := command.Plan; plan.PreviousRound == lastRound && plan.Round > lastRound && len(undecided) < directory.MaxUndecidedRounds {
				undecided, lastRound = append(undecided, plan), plan.Round
			}

			restored := NewControl()
			copySnapshot(t, state, restored)
			state = restored
			actual := state.GetState()
			if actual.LastRound != lastRound || !slices.EqualFunc(actual.Undecided, undecided, func(a, b *hushpb.RoundPlan) bool { return proto.Equal(a, b) }) {
				t.Fatalf("state is %v, expected last round %d and plans %v", actual, lastRound, undecided)
			}
		}
	})
}
