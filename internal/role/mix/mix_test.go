package mix

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

const hop2 = directory.Entry + 1

// newLongTimeoutParameters keeps a round above the floor for the whole of a test.
func newLongTimeoutParameters() *hushpb.Parameters {
	parameters := directory.NewDefaultParameters()
	parameters.RoundIntervalMs, parameters.RoundTimeoutMs = 250, 300_000
	parameters.CommitmentBatch = 16 // Only in a tree does an onion's trailer depend on the other inputs.
	return parameters
}

// runRound sends messageCount writes, a duplicate and a corrupt onion, and checks every reply.
func (c *testChain) runRound(partitionCount uint32, messageCount int) {
	t, plan := c.t, c.planRound(partitionCount)
	messages, elements := c.buildMessages(plan, messageCount+1)
	elements[messageCount][signedTagSize+100] ^= 1
	// The duplicate is later in its lane, or in a later lane, than the original.
	messages, elements = append(messages, messages[0]), append(elements, elements[0])
	c.setInput(elements, 1)
	verifier := franking.Verifier{Network: c.Network.ID, HopKeys: c.GetNodeStore("hop1-1").FindDirectory(plan.DirectorySerial).FrankingKeys}
	replyCount := 0
	for lane := range uint32(dataflow.LaneCount) {
		replies, err := c.fetchAs("hop1-1", plan, dataflow.Task{Operator: directory.Entry, Stage: dataflow.Wrap, Partition: lane})
		testutil.RequireNoError(t, err)
		replyCount += len(replies)
		for laneIndex, reply := range replies {
			index := laneIndex*dataflow.LaneCount + int(lane)
			message := messages[index]
			result, err := c.Network.OnionLayout.OpenReply(message.replyKeys, bytes.Clone(reply))
			if index >= messageCount {
				if !errors.Is(err, onion.ErrInvalidReply) || bytes.Contains(reply, make([]byte, 16)) {
					t.Fatalf("dropped onion %d: error %v, expected pseudorandom filler", index, err)
				}
				continue
			}
			testutil.RequireNoError(t, err)
			report, err := verifier.VerifyMessage(plan.Round, message.seed, message.content, result.Trailer, message.memberKey)
			testutil.RequireNoError(t, err)
			if outcome := verifier.VerifyReport(report, testEnvelopeKey); outcome.Sender != message.memberKey {
				t.Fatalf("message %d: verdict %v, expected verified against its sender", index, outcome.Verdict)
			}
		}
	}
	if replyCount != len(elements) {
		t.Fatalf("got %d replies for %d onions", replyCount, len(elements))
	}
}

func TestEveryInputGetsItsOwnReply(t *testing.T) {
	chain := startChain(t, newLongTimeoutParameters())
	chain.runRound(1, 1)
	chain.runRound(1, 3*dataflow.ChunkSize+5)
	chain.runRound(4, 5*dataflow.ChunkSize)
	chain.runRound(2, 6*dataflow.ChunkSize) // Each slice has a full and a short chunk.
	chain.runRound(11, 60)                  // Each partition has only 8 peers, and some slices are empty.
}

func TestReplayIsIdenticalAndOtherInputsAreRefused(t *testing.T) {
	chain := startChain(t, newLongTimeoutParameters())
	plan := chain.planRound(1)
	_, elements := chain.buildMessages(plan, 200)
	forward := dataflow.Task{Operator: hop2, Stage: dataflow.Shuffle}
	reply := dataflow.Task{Operator: directory.Exit, Stage: dataflow.Wrap}
	fetchBoth := func() [][]byte {
		output, err := chain.fetchAs("hop3-1", plan, forward)
		testutil.RequireNoError(t, err)
		replies, err := chain.fetchAs("hop4-1", plan, reply)
		testutil.RequireNoError(t, err)
		return slices.Concat(output, replies)
	}
	chain.setInput(elements, 1)
	original := fetchBoth()
	chain.restartNodes(directory.Hops...)
	if replayed := fetchBoth(); len(original) != 400 || !slices.EqualFunc(original, replayed, bytes.Equal) {
		t.Fatal("the replay after a restart differs from the first output")
	}

	chain.setInput(elements, 2)
	chain.restartNodes(directory.Exit, directory.Mailbox)
	if _, err := chain.fetchAs("hop4-1", plan, reply); status.Code(err) != codes.FailedPrecondition {
		t.Fatalf("different replies: got %v, expected a refusal", err)
	}

	chain.setInput(elements[:199], 1)
	chain.restartNodes(directory.Entry, hop2)
	if _, err := chain.fetchAs("hop3-1", plan, forward); status.Code(err) != codes.FailedPrecondition {
		t.Fatalf("input without one onion: got %v, expected a refusal", err)
	}

	chain.setInput(elements, 1)
	otherPlan := &hushpb.RoundPlan{Round: plan.Round, DirectorySerial: plan.DirectorySerial, PartitionCount: 2, EntryShards: plan.EntryShards}
	if _, err := chain.fetchAs("hop3-1", otherPlan, forward); status.Code(err) != codes.FailedPrecondition {
		t.Fatalf("different plan: got %v, expected a refusal", err)
	}
}

// With 5 partitions, every slice announces its digest.
func TestAnnouncedInputIsBound(t *testing.T) {
	const partitionCount = 5
	chain := startChain(t, newLongTimeoutParameters())
	plan := chain.planRound(partitionCount)
	_, elements := chain.buildMessages(plan, 50)
	chain.setInput(elements, 1)
	worker := &Worker{env: chain.getEnvironment("hop2-1")}
	testutil.RequireNoError(t, worker.bindInput(t.Context(), plan, false, 1, make([]byte, 32)))
	for partition, expected := range []codes.Code{codes.OK, codes.FailedPrecondition} {
		task := dataflow.Task{Operator: hop2, Stage: dataflow.Peel, Partition: uint32(partition)}
		part, err := worker.env.Dataflow.Fetch(t.Context(), plan, task, nil)
		if status.Code(err) != expected || err == nil && len(part.Manifest.Upstream.Digest) == 0 {
			t.Errorf("partition %d: got manifest %v and error %v, expected an announced digest and code %v", partition, part.Manifest, err, expected)
		}
	}
}

func TestOnlyTheReceivedInputCountsAsBound(t *testing.T) {
	hashPart := func(element byte) []byte {
		hasher := dataflow.NewPartHasher(1)
		hasher.AddChunk(0, [][]byte{{element}})
		return hasher.ComputeDigest()
	}
	receiveInput := func(announced []byte) (bound [32]byte, err error) {
		digests := make(chan [32]byte, 1)
		input := &boundInput{processor: &replyCollector{replySize: 1}, bindDigest: func(digest [32]byte) error { digests <- digest; return nil }}
		input.ConsumePartCount(1)
		input.ConsumeManifest(0, &hushpb.Manifest{ElementCount: 1, Digest: announced})
		testutil.RequireNoError(t, input.ConsumeChunk(dataflow.InputChunk{Elements: [][]byte{{1}}, Flat: []byte{1}}))
		err = input.finishBinding()
		return <-digests, err
	}
	expected, err := receiveInput(nil)
	testutil.RequireNoError(t, err)
	if bound, err := receiveInput(hashPart(1)); err != nil || bound != expected {
		t.Errorf("true announcement: got digest %x and error %v, expected %x", bound, err, expected)
	}
	if _, err := receiveInput(hashPart(2)); status.Code(err) != codes.InvalidArgument {
		t.Errorf("false announcement: got %v, expected code InvalidArgument", err)
	}
}

func TestNeighborsCannotFetchTheExchange(t *testing.T) {
	chain := startChain(t, nil)
	plan := chain.planRound(1)
	for _, attempt := range []struct {
		caller string
		stage  hushpb.Stage
	}{{"hop3-1", dataflow.Peel}, {"hop1-1", dataflow.Shuffle}, {"hop1-1", dataflow.Unshuffle}, {"hop3-1", dataflow.Wrap}, {"hop5-1", dataflow.Shuffle}} {
		if _, err := chain.fetchAs(attempt.caller, plan, dataflow.Task{Operator: hop2, Stage: attempt.stage}); status.Code(err) != codes.PermissionDenied {
			t.Errorf("%s fetched %v from hop 2: got %v, expected PermissionDenied", attempt.caller, attempt.stage, err)
		}
	}
}

func TestRolledBackHopDoesNotBindARoundAgain(t *testing.T) {
	chain := startChain(t, newLongTimeoutParameters())
	backupDirectory := t.TempDir()
	for _, name := range chain.ListNodes(hop2) {
		chain.StopNode(name)
		testutil.RequireNoError(t, os.CopyFS(filepath.Join(backupDirectory, name), os.DirFS(chain.GetDataDirectory(name))))
	}
	chain.restartNodes(hop2)
	bindRound := func(round uint64, digest string, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return (&Worker{env: chain.getEnvironment("hop2-1")}).requestBinding(ctx, &hushpb.Binding{Round: round, InputDigest: []byte(digest)})
	}
	round := chain.planRound(1).Round
	testutil.RequireNoError(t, bindRound(round, "first", time.Minute))
	if err := bindRound(round+10_000, "future", time.Second); err == nil {
		t.Fatal("the hop bound a round in the future")
	}
	for _, name := range chain.ListNodes(hop2) {
		chain.StopNode(name)
		testutil.RequireNoError(t, os.RemoveAll(chain.GetDataDirectory(name)))
		testutil.RequireNoError(t, os.CopyFS(chain.GetDataDirectory(name), os.DirFS(filepath.Join(backupDirectory, name))))
	}
	chain.restartNodes(hop2)
	if err := bindRound(round, "second", 30*time.Second); status.Code(err) != codes.Aborted {
		t.Fatalf("second input after a rollback: got %v, expected code Aborted", err)
	}
	chain.runRound(1, 10)
}

func TestWipedHopPublishesNewKeys(t *testing.T) {
	chain := startChain(t, newLongTimeoutParameters())
	store := chain.GetNodeStore("hop1-1")
	for _, name := range chain.ListNodes(hop2) {
		chain.StopNode(name)
		testutil.RequireNoError(t, os.RemoveAll(chain.GetDataDirectory(name)))
		testutil.RequireNoError(t, role.ControlGroup.Bootstrap(store.Topology(hop2), name, chain.GetDataDirectory(name), 2))
	}
	chain.restartNodes(hop2)
	nodetest.WaitUntil(t, "the epoch has its old directory and a new one", func() bool { return len(store.ListDirectories(0)) == 2 })
	chain.runRound(2, 10)
}

func TestExpiredKeysLeaveTheDisk(t *testing.T) {
	chain := startChain(t, nil)
	var secrets [][]byte
	nodetest.WaitUntil(t, "the replica has its keys", func() bool {
		return chain.controls["hop1-1"].state.ViewSecrets(0, func(held *hushpb.EpochSecrets) {
			secrets = [][]byte{bytes.Clone(held.OnionKeys[0]), bytes.Clone(held.FrankingSeed)}
		})
	})
	isOnDisk := func(secret []byte) (found bool) {
		for _, name := range chain.ListNodes(directory.Entry) {
			_ = filepath.WalkDir(chain.GetDataDirectory(name), func(path string, _ fs.DirEntry, _ error) error {
				data, _ := os.ReadFile(path) // A file may vanish during the walk.
				found = found || bytes.Contains(data, secret)
				return nil
			})
		}
		return found
	}
	for index, roundCount := range []uint64{chain.Network.Parameters.OnionKeyRounds, chain.Network.Parameters.EpochRounds} {
		nodetest.WaitUntil(t, "the current key is on disk", func() bool { return isOnDisk(secrets[index]) })
		chain.SetClockOffset(time.Duration(roundCount)*chain.Network.RoundInterval + time.Minute)
		nodetest.WaitUntil(t, "the expired key is erased", func() bool { return !isOnDisk(secrets[index]) })
	}
}
