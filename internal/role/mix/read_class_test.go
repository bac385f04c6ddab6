package mix

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// answerReads reports a record count that is the sum of the chain's and the read's start index.
func (f *fakeOperator) answerReads(ctx context.Context, plan *hushpb.RoundPlan, _ uint32) (dataflow.Output, error) {
	selector := &hushpb.Selector{AddressPartitions: bytes.Repeat([]byte{0xff}, len(dataflow.AddressPartitions{}))}
	tasks := dataflow.ListTasks(directory.Exit, dataflow.Peel, plan.PartitionCount)
	inputs, err := f.env.Dataflow.GetClassEngine(onion.ClassRead).FetchAll(ctx, plan, tasks, selector)
	if err != nil {
		return nil, err
	}
	f.chain.mutex.Lock()
	defer f.chain.mutex.Unlock()
	layout, parts := testutil.RequireValue(f.env.Network.ParseReadClass(nil)).Layout, make(dataflow.Parts, len(inputs))
	for index, input := range inputs {
		for _, element := range input.Elements {
			operation := testutil.RequireValue(layout.ParseOperation(element[dataflow.InputIndexSize:]))
			result := &onion.Result{Kind: onion.ResultRecords, RecordCount: f.chain.recordCount + operation.StartIndex}
			encoded := testutil.RequireValue(layout.AppendResult(bytes.Clone(element[:dataflow.InputIndexSize]), result))
			parts[index].Elements = append(parts[index].Elements, encoded)
		}
	}
	return parts, dataflow.VerifyManifests(inputs)
}

// planReadRound returns a plan with the number of a write round's.
func planReadRound(write *hushpb.RoundPlan) *hushpb.RoundPlan {
	return &hushpb.RoundPlan{
		Round: write.Round, DirectorySerial: write.DirectorySerial, PartitionCount: write.PartitionCount,
		TrafficClass: uint32(onion.ClassRead), AsOf: write.Round,
		Lanes: []*hushpb.RoundPlan_Lane{{NodeName: "hop1-1"}, {NodeName: "hop1-2"}, {NodeName: "hop1-3"}},
	}
}

// buildReads returns count onions, of which onion i reads from index i.
func buildReads(t testing.TB, network *directory.Network, keys *directory.Directory, round uint64, count int) ([][]byte, []onion.ReplyKeys) {
	layout, requests, replyKeys := keys.GetLayout(onion.ClassRead), make([]onion.Request, count), make([]onion.ReplyKeys, count)
	for index := range requests {
		operation := onion.Operation{Kind: onion.OperationRead, StartIndex: uint64(index)}
		binary.LittleEndian.PutUint32(operation.Address[:], uint32(index))
		requests[index] = onion.Request{
			Round: round, Class: onion.ClassRead, DirectoryDigest: keys.Digest, HopKeys: *keys.OnionKeys(round), Operation: operation,
		}
	}
	onions := make([]byte, count*layout.OnionSize(1))
	testutil.RequireNoError(t, layout.BuildOnions(network.ID, requests, onions, replyKeys))
	return slices.Collect(slices.Chunk(onions, layout.OnionSize(1))), replyKeys
}

func TestReadRoundIsBoundAndRepeatable(t *testing.T) {
	const readCount = 2*dataflow.ChunkSize + 1
	chain := startChain(t, newLongTimeoutParameters(), directory.Entry)
	time.Sleep(time.Until(chain.Network.OpenTime(4))) // The plan with an earlier as_of is valid only if that is above 1.
	writePlan := chain.planRound(2)
	plan, keys := planReadRound(writePlan), chain.GetNodeStore("hop1-1").FindDirectory(writePlan.DirectorySerial)
	elements, replyKeys := buildReads(t, chain.Network, keys, plan.Round, readCount+1)
	elements[readCount][100] ^= 1
	// The duplicate is later in its lane than the original.
	elements, replyKeys = append(elements, elements[0]), append(replyKeys, replyKeys[0])
	fetchReplies := func() [][]byte {
		replies := make([][]byte, len(elements))
		for lane := range dataflow.LaneCount {
			fetched, err := chain.fetchAs("hop1-1", plan, dataflow.Task{Operator: directory.Entry, Stage: dataflow.Wrap, Partition: uint32(lane)})
			testutil.RequireNoError(t, err)
			for index, reply := range fetched {
				replies[index*dataflow.LaneCount+lane] = reply
			}
		}
		return replies
	}
	chain.setInput(elements, 1)
	original := fetchReplies()
	for index, reply := range original {
		page, err := keys.GetLayout(onion.ClassRead).OpenReply(replyKeys[index], bytes.Clone(reply))
		if index >= readCount && (!errors.Is(err, onion.ErrInvalidReply) || len(reply) != len(original[0]) || bytes.Contains(reply, make([]byte, 16))) {
			t.Fatalf("dropped onion %d: error %v, expected pseudorandom filler of a page's size", index, err)
		} else if index < readCount && (err != nil || page.RecordCount != uint64(index)+1 || page.AsOf != plan.AsOf) {
			t.Fatalf("read %d got %+v and error %v, expected its own page as of round %d", index, page, err, plan.AsOf)
		}
	}

	_, writes := chain.buildMessages(writePlan, 5)
	chain.setInput(writes, 1)
	if _, err := chain.fetchAs("hop1-1", writePlan, dataflow.Task{Operator: directory.Entry, Stage: dataflow.Wrap}); err != nil {
		t.Fatalf("the write round of the same number failed: %v", err)
	}

	chain.setInput(elements, 1)
	chain.restartNodes(append(slices.Clone(directory.Hops), directory.Mailbox)...)
	if !slices.EqualFunc(original, fetchReplies(), bytes.Equal) {
		t.Fatal("the replay after a restart differs from the first output")
	}

	expectRefusal := func(name, caller string, plan *hushpb.RoundPlan, task dataflow.Task) {
		t.Helper()
		if _, err := chain.fetchAs(caller, plan, task); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("%s: got %v, expected a refusal", name, err)
		}
	}
	firstOutput := dataflow.Task{Operator: directory.Entry, Stage: dataflow.Shuffle}
	otherPlan := proto.CloneOf(plan)
	otherPlan.AsOf--
	expectRefusal("different as_of", "hop2-1", otherPlan, firstOutput)

	chain.setInput(elements, 2)
	chain.restartNodes(directory.Exit, directory.Mailbox)
	expectRefusal("different pages", "hop4-1", plan, dataflow.Task{Operator: directory.Exit, Stage: dataflow.Wrap})

	// No seal binds a lane of this class, so hop 1's control group must.
	chain.setInput(elements[:len(elements)-1], 1)
	chain.restartNodes(directory.Entry)
	expectRefusal("lane without one onion", "hop2-1", plan, firstOutput)
}

func TestRepeatedShuffleMixesTheBoundLanes(t *testing.T) {
	const readCount = 2 * dataflow.LaneCount
	chain := startChain(t, newLongTimeoutParameters(), directory.Entry)
	time.Sleep(time.Until(chain.Network.OpenTime(2)))
	for _, firstLossCount := range []int{1, 0} {
		plan := planReadRound(chain.planRound(1))
		elements, _ := buildReads(t, chain.Network, chain.GetNodeStore("hop1-1").FindDirectory(plan.DirectorySerial), plan.Round, readCount)
		chain.setInput(elements, 1)
		fetchOutput := func(lossCount int) [][]byte {
			chain.mutex.Lock()
			chain.laneLossCount = lossCount
			chain.mutex.Unlock()
			output, err := chain.fetchAs("hop2-1", plan, dataflow.Task{Operator: directory.Entry, Stage: dataflow.Shuffle})
			testutil.RequireNoError(t, err)
			return output
		}
		first := fetchOutput(firstLossCount)
		if firstLossCount == 1 && len(first) > readCount-2 {
			t.Fatalf("the output has %d onions, expected none of the lost lane", len(first))
		}
		chain.restartNodes(directory.Entry)
		if !slices.EqualFunc(first, fetchOutput(1-firstLossCount), bytes.Equal) {
			t.Fatalf("the repetition differs from the output that lacked %d lanes", firstLossCount)
		}
	}
}

func TestClassesShareNoRoundKey(t *testing.T) {
	keys, writePlan := new(hopKeys), &hushpb.RoundPlan{Round: 7}
	for _, purpose := range []string{"sort", "filler"} {
		if keys.deriveRoundKey(purpose, writePlan) == keys.deriveRoundKey(purpose, planReadRound(writePlan)) {
			t.Errorf("the classes have one %s key", purpose)
		}
	}
}

// newHopKeys returns each hop's keys, and the directory that publishes them.
func newHopKeys(t testing.TB) (*directory.Network, *directory.Directory, []*hopKeys) {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	identityKeys := slices.Repeat([]ed25519.PublicKey{publicKey}, len(directory.Operators))
	network := testutil.RequireValue(directory.NewNetwork(time.Now(), identityKeys, directory.NewDefaultParameters()))
	document, keys := &hushpb.Directory{ModerationKey: make([]byte, 32)}, make([]*hopKeys, onion.HopCount)
	for index := range keys {
		var onionKey, frankingKey [32]byte
		keys[index] = new(hopKeys)
		keys[index].onionKey, onionKey = onion.GenerateKey()
		keys[index].frankingSeed, frankingKey = franking.GenerateKey()
		published := &hushpb.HopKeys{FrankingKey: frankingKey[:], OnionKeys: slices.Repeat([][]byte{onionKey[:]}, network.OnionKeyCount())}
		document.HopKeys = append(document.HopKeys, network.Sign(privateKey, published))
	}
	published, err := network.ParseDirectory(network.Sign(privateKey, document))
	testutil.RequireNoError(t, err)
	for _, hop := range keys {
		hop.directory, hop.directoryDigest = published, published.Digest
	}
	return network, published, keys
}

// BenchmarkHopOfEachClass is one hop's work in both passes, on one core and without its network.
func BenchmarkHopOfEachClass(b *testing.B) {
	network, published, keys := newHopKeys(b)
	_, writes := buildMessages(b, network, benchmarkRound, published.Digest, *published.OnionKeys(benchmarkRound), benchmarkOnionCount)
	reads, _ := buildReads(b, network, published, benchmarkRound, benchmarkOnionCount)
	for class, elements := range [][][]byte{writes, reads} {
		plan := &hushpb.RoundPlan{Round: benchmarkRound, PartitionCount: 1, TrafficClass: uint32(class)}
		layout := published.GetLayout(onion.Class(class))
		consumeInput := func(processor chunkProcessor, elements [][]byte, flat []byte) {
			input := &boundInput{processor: processor}
			input.ConsumePartCount(1)
			input.ConsumeManifest(0, &hushpb.Manifest{ElementCount: uint32(len(elements))})
			for index := range dataflow.CountChunks(len(elements)) {
				chunk, size := dataflow.SliceChunk(elements, index), len(elements[0])
				chunkFlat := flat[index*dataflow.ChunkSize*size:][:len(chunk)*size]
				testutil.RequireNoError(b, input.ConsumeChunk(dataflow.InputChunk{Index: index, Elements: chunk, Flat: chunkFlat}))
			}
		}
		runForward := func(position int, flat []byte) (*peelTask, *shuffleTask, []byte) {
			task := testutil.RequireValue(newPeelTask(network, position, plan, keys[position-1]))
			consumeInput(task, slices.Collect(slices.Chunk(flat, task.getElementSize())), flat)
			task.routeOutputs()
			shuffled, _ := shuffleParts(task.Output.(dataflow.Parts), 1)
			output := make([]byte, benchmarkOnionCount*shuffled.Parts[0].Generator.ElementSize)
			testutil.RequireNoError(b, shuffled.Parts[0].Generator.WriteElements(0, benchmarkOnionCount, output))
			return task, shuffled, output
		}
		flat := slices.Concat(elements...)
		for position := 1; position < benchmarkPosition; position++ {
			_, _, flat = runForward(position, flat)
		}
		flatReplies := make([]byte, benchmarkOnionCount*layout.ReplySize())
		replies, frame := slices.Collect(slices.Chunk(flatReplies, layout.ReplySize())), make([]byte, dataflow.ChunkSize*layout.ReplySize())
		b.Run(layout.Class.String(), func(b *testing.B) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
			var forwardDuration time.Duration
			for b.Loop() {
				start := time.Now()
				peeled, shuffled, _ := runForward(benchmarkPosition, flat)
				forwardDuration += time.Since(start)
				collector := &replyCollector{replySize: layout.ReplySize()}
				consumeInput(collector, replies, flatReplies)
				generator := peeled.wrapReplies(0, shuffled.unshuffleReplies(collector.getReply))[0].Generator
				for first := 0; first < benchmarkOnionCount; first += dataflow.ChunkSize {
					testutil.RequireNoError(b, generator.WriteElements(first, first+dataflow.ChunkSize, frame))
				}
			}
			b.ReportMetric(float64(forwardDuration)/float64(b.N*benchmarkOnionCount), "forward-ns/onion")
			b.ReportMetric(float64(b.Elapsed()-forwardDuration)/float64(b.N*benchmarkOnionCount), "reply-ns/onion")
		})
	}
}
