package mailbox_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// The commands have only the fields of release 1, whose code gave expectedDigest.
func TestReleasedControlLogReplaysUnchanged(t *testing.T) {
	const expectedDigest = "c8a77226515d5cdba100998df052fe9bad784c1176bc0866ca7738cbe60578d2"
	control, random := newControlMachine(t)
	for round := range uint64(20) {
		command := openRoundWithLevel(control, random, round+1, 0)
		for range random.IntN(4000) {
			write := &onion.Operation{Kind: onion.OperationWrite, Bucket: random.Uint32N(260) - 3, Hint: [onion.HintSize]byte{byte(random.IntN(30))}}
			command.GetStaged().Hints = controlstate.AppendStagedHint(command.GetStaged().Hints, write)
		}
		command.GetStaged().Refused = round%5 == 0
		control.ApplyCommand(command)
	}
	control.ApplyCommand(&controlstate.Command{Command: &hushpb.MailboxControlCommand_Open_{Open: &hushpb.MailboxControlCommand_Open{
		Plan: &hushpb.RoundPlan{Round: 30}, NoiseSeed: mailboxtest.GenerateBytes(random, 32), ActiveShards: []uint32{1},
	}}})
	hash := sha256.New()
	testutil.RequireValue(testutil.RequireValue(control.Snapshot()).WriteTo(hash))
	if digest := fmt.Sprintf("%x", hash.Sum(nil)); digest != expectedDigest {
		t.Errorf("the state's digest is %s, expected %s", digest, expectedDigest)
	}
}

func TestLevelRisesAtOnceFallsSlowlyAndIsOtherwiseConstant(t *testing.T) {
	padding, random := controlstate.DerivePadding(directory.DefaultRoundInterval), rand.New(rand.NewPCG(1, 2))
	for _, bucketCount := range []int{16, 256} {
		load := new(controlstate.Load)
		// runRounds returns the level after each of roundCount rounds, with rate Poisson writes in each bucket.
		runRounds := func(roundCount int, rate float64) (levels []int) {
			for range roundCount {
				writeCount := 0
				for time := random.ExpFloat64(); time < rate*float64(bucketCount); time += random.ExpFloat64() {
					writeCount++
				}
				padding.UpdateLoad(load, random, writeCount, bucketCount)
				levels = append(levels, padding.ComputeLevel(load, bucketCount))
			}
			return levels
		}
		if levels := slices.Compact(slices.Concat(runRounds(20_000, 0), runRounds(20_000, 1.35))); !slices.Equal(levels, []int{10}) {
			t.Errorf("up to the mean load of %d buckets, the levels are %v, expected only 10", bucketCount, levels)
		}
		if levels := slices.Compact(runRounds(5000, 16)); len(levels) > 2 || levels[0] < 33 || slices.Max(levels) > 42 {
			t.Errorf("in a burst of %d buckets, the levels are %v, expected at most two, from 33 to 42", bucketCount, levels)
		}
		if levels := runRounds(1000, 1.35); levels[20] < 33 || levels[999] > 11 {
			t.Errorf("after a burst of %d buckets, the levels are %v, expected a fall to 11 or less, after round 20", bucketCount, slices.Compact(levels))
		}
	}
}
