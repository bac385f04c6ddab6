package mix

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// A sender can unmask its own trailer. If the exit's leaf index depended on the other operations, an
// entry that surrounds one member's onions with its own writes would count that member's writes.
func TestExitCommitmentIsIndependentOfOtherOperations(t *testing.T) {
	identityKeys := slices.Repeat([]ed25519.PublicKey{make([]byte, ed25519.PublicKeySize)}, len(directory.Operators))
	network := testutil.RequireValue(directory.NewNetwork(time.Unix(0, 0), identityKeys, newLongTimeoutParameters()))
	var keys [onion.HopCount]hopKeys
	var publicKeys [onion.HopCount][32]byte
	for index := range keys {
		keys[index].onionKey, publicKeys[index] = onion.GenerateKey()
	}
	_, elements := buildMessages(t, network, benchmarkRound, keys[0].directoryDigest, publicKeys, 2)
	for position := 1; position < onion.HopCount; position++ {
		elements = mixForward(t, network, position, &keys[position-1], elements)
	}
	extractSecondWrite := func() []byte {
		task, err := newPeelTask(network, onion.HopCount, benchmarkPlan, &keys[onion.HopCount-1])
		testutil.RequireNoError(t, err)
		task.allocateParts(1)
		task.allocatePart(0, len(elements))
		testutil.RequireNoError(t, task.processChunk(dataflow.InputChunk{Elements: elements, Flat: slices.Concat(elements...)}))
		return task.partTables[0].outputs[1]
	}
	afterWrite := extractSecondWrite()
	elements[0][onion.EncSize] ^= 1 // The first onion is no longer a write. Its trailer is unchanged.
	if len(afterWrite) == 0 || !slices.Equal(extractSecondWrite(), afterWrite) {
		t.Error("the trailer of a write shows whether the preceding onion was a write")
	}
}

// The previous hop copies one onion, and the next hop looks for the partition that dropped the copies.
func TestManifestsDoNotLocateDuplicates(t *testing.T) {
	const partitionCount, copyCount = 4, 7
	chain := startChain(t, newLongTimeoutParameters())
	plan := chain.planRound(partitionCount)
	_, elements := chain.buildMessages(plan, 40)
	chain.setInput(append(elements, slices.Repeat(elements[:1], copyCount)...), 1)
	parts, err := chain.getEnvironment("hop2-1").Dataflow.FetchAll(t.Context(), plan, dataflow.ListTasks(directory.Entry, dataflow.Shuffle, partitionCount), nil)
	testutil.RequireNoError(t, err)
	var totalCount uint32
	for partition, part := range parts {
		if totalCount += part.Manifest.DroppedCount; part.Manifest.DroppedCount <= copyCount {
			t.Errorf("partition %d reveals its dropped_count of %d", partition, part.Manifest.DroppedCount)
		}
	}
	if totalCount != copyCount {
		t.Errorf("the sum of dropped_count is %d, expected %d", totalCount, copyCount)
	}
}

// The entry and moderation could give one member a directory with its own moderation key, which
// would mark that member's reports.
func TestOnionUnderAnEquivocatedDirectoryIsDropped(t *testing.T) {
	chain := startChain(t, newLongTimeoutParameters())
	plan := chain.planRound(1)
	document, err := hushpb.Unmarshal[hushpb.Directory](chain.GetNodeStore("hop1-1").FindDirectory(plan.DirectorySerial).Signed.Payload)
	testutil.RequireNoError(t, err)
	document.ModerationKey[0] ^= 1
	equivocated, err := chain.Network.ParseDirectory(chain.Network.Sign(chain.IdentityKeys[directory.Moderation], document))
	testutil.RequireNoError(t, err)
	_, marked := buildMessages(t, chain.Network, plan.Round, equivocated.Digest, *equivocated.OnionKeys(plan.Round), 1)
	_, others := chain.buildMessages(plan, 3)
	chain.setInput(append(others, marked...), 1)
	output, err := chain.fetchAs("hop3-1", plan, dataflow.Task{Operator: hop2, Stage: dataflow.Shuffle})
	if err != nil || len(output) != len(others) {
		t.Errorf("hop 2 returned %d onions and error %v, expected %d onions", len(output), err, len(others))
	}
}
