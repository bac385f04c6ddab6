package mailbox_test

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func buildRangeIndex(control *mailboxtest.Machine[controlstate.Head], firstRound, lastRound uint64) *hushpb.Index {
	return mailboxtest.ReadState(control, func(reader *kv.Reader) *hushpb.Index {
		return controlstate.BuildRangeIndex(reader, control.Head, 0, firstRound, lastRound)
	})
}

func buildNewestIndexes(control *mailboxtest.Machine[controlstate.Head]) []*hushpb.Index {
	return mailboxtest.ReadState(control, func(reader *kv.Reader) []*hushpb.Index {
		return controlstate.BuildRoundIndexes(reader, control.Head, control.Head.LastDecision)
	})
}

func TestRangeIndexesOfBusyRoundsFitInFrames(t *testing.T) {
	control, random := newControlMachine(t)
	var expected, actual []directory.RoundHints
	appendRounds := func(rounds []directory.RoundHints, index *hushpb.Index) []directory.RoundHints {
		added, err := directory.SplitIndex(index)
		testutil.RequireNoError(t, err)
		return append(rounds, added...)
	}
	var lastRound uint64
	for _, hintCount := range []int{0, 200_000, 30_000, 30_000, 30_000, 200_000, 200_000, 200_000, 200_000, 0} {
		lastRound += 2
		command := openSingleShardRound(control, random, lastRound)
		for range hintCount {
			write := &onion.Operation{Kind: onion.OperationWrite, Hint: [onion.HintSize]byte(mailboxtest.GenerateBytes(random, onion.HintSize))}
			command.GetStaged().Hints = controlstate.AppendStagedHint(command.GetStaged().Hints, write)
		}
		control.ApplyCommand(command)
		expected = appendRounds(expected, buildNewestIndexes(control)[0])
	}
	for nextRound := uint64(1); nextRound <= lastRound; {
		index := buildRangeIndex(control, nextRound, lastRound)
		if size := proto.Size(index); index.FirstRound != nextRound || size > memberlink.MaxServerFrameSize/2 {
			t.Fatalf("the index from round %d starts at %d and has %d bytes, expected at most half a frame", nextRound, index.FirstRound, size)
		}
		actual, nextRound = appendRounds(actual, index), index.LastRound+1
	}
	if len(actual) != len(expected) {
		t.Fatalf("the indexes have %d rounds, expected %d", len(actual), len(expected))
	}
	for position, hints := range expected {
		if actual[position].Round != hints.Round || !bytes.Equal(actual[position].Hints, hints.Hints) {
			t.Errorf("the hints of round %d differ from those of its own index", hints.Round)
		}
	}
}

// In an epoch with one bucket, every member's prefix is 0. Its rounds can abort while the last committed one had 256 buckets.
func TestIndexWithoutCommittedRoundMatchesEveryMember(t *testing.T) {
	control, random := newControlMachine(t)
	control.ApplyCommand(openSingleShardRound(control, random, 7))
	command := openSingleShardRound(control, random, 8)
	command.GetStaged().Refused = true
	control.ApplyCommand(command)
	const bucketValue = 0xabcdef01
	isOwnIndex := func(index *hushpb.Index) bool {
		return index.Bucket == directory.BucketOf(bucketValue, index.BucketBits)
	}
	for name, index := range map[string]*hushpb.Index{"round": buildNewestIndexes(control)[0], "range": buildRangeIndex(control, 8, 8)} {
		if !isOwnIndex(index) || index.FirstRound != 8 || index.LastRound != 8 {
			t.Errorf("the %s index is %v, expected one of round 8 for every member", name, index)
		}
	}
	if index := buildRangeIndex(control, 7, 8); isOwnIndex(index) {
		t.Errorf("bucket 0's index of a committed round has %d bucket bits, so another bucket's member accepts it", index.BucketBits)
	}
}
