package hopstate

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// The encodings of the releases without classes. The snapshot has floor 5 and binds round 9 to plan "p" and input "i".
// The command binds round 10 in the same way.
const (
	releaseSnapshot = "080110051a080809120170" + "2a0169"
	releaseCommand  = "0a08080a120170" + "2a0169"
)

func TestClassesAreBoundSeparatelyInAStateOfAnEarlierRelease(t *testing.T) {
	identityKeys := slices.Repeat([]ed25519.PublicKey{make([]byte, ed25519.PublicKeySize)}, len(directory.Operators))
	state := New(testutil.RequireValue(directory.NewNetwork(time.Unix(0, 0), identityKeys, directory.NewDefaultParameters())))
	testutil.RequireNoError(t, state.Restore(1, bytes.NewReader(testutil.RequireValue(hex.DecodeString(releaseSnapshot)))))
	testutil.RequireValue(state.Apply(2, testutil.RequireValue(hex.DecodeString(releaseCommand))))
	expectResult := func(class onion.Class, round uint64, plan, input, expected string) {
		t.Helper()
		binding := &hushpb.Binding{Round: EncodeRound(class, round), PlanDigest: []byte(plan), InputDigest: []byte(input)}
		actual := testutil.RequireValue(state.Apply(3, hushpb.Marshal(&hushpb.HopCommand{Command: &hushpb.HopCommand_Bind{Bind: binding}})))
		if string(actual) != expected {
			t.Errorf("%v round %d, plan %s, input %s: result is %q, expected %q", class, round, plan, input, actual, expected)
		}
	}
	for _, round := range []uint64{9, 10} {
		expectResult(onion.ClassRead, round, "q", "j", "")
		expectResult(onion.ClassRead, round, "q", "i", refusalDifferentInput)
		expectResult(onion.ClassRead, round, "p", "j", refusalDifferentPlan)
		expectResult(onion.ClassWrite, round, "p", "j", refusalDifferentInput)
		expectResult(onion.ClassWrite, round, "p", "i", "")
	}
	testutil.RequireValue(state.Apply(4, hushpb.Marshal(&hushpb.HopCommand{Command: &hushpb.HopCommand_RaiseFloor{RaiseFloor: 10}})))
	expectResult(onion.ClassRead, 9, "q", "i", refusalBelowFloor)
	if count := len(state.state.Bindings); count != 2 {
		t.Errorf("the state holds %d bindings, expected one of round 10 in each class", count)
	}
}
