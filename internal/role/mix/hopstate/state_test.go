package hopstate

import (
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func TestFirstBindingWinsInAnyOrder(t *testing.T) {
	type inputKey struct {
		round       uint64
		isReplyPass bool
		partition   uint32
	}
	rapid.Check(t, func(t *rapid.T) {
		state, plans, inputs := New(nil), map[uint64]byte{}, map[inputKey]byte{}
		for range 100 {
			key := inputKey{rapid.Uint64Max(5).Draw(t, "round"), rapid.Bool().Draw(t, "isReplyPass"), rapid.Uint32Max(4).Draw(t, "partition")}
			plan, input := rapid.ByteMax(1).Draw(t, "plan"), rapid.ByteMax(1).Draw(t, "input")
			expected := ""
			if held, found := plans[key.round]; found && held != plan {
				expected = refusalDifferentPlan
			} else if held, found := inputs[key]; found && held != input {
				expected = refusalDifferentInput
			} else {
				plans[key.round], inputs[key] = plan, input
			}
			binding := &hushpb.Binding{Round: key.round, PlanDigest: []byte{plan}, ReplyPass: key.isReplyPass, Partition: key.partition, InputDigest: []byte{input}}
			if refusal := state.bindInput(binding); refusal != expected {
				t.Fatalf("%+v: got refusal %q, expected %q", key, refusal, expected)
			}
		}
	})
}
