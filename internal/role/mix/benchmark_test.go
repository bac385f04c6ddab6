package mix

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

const (
	benchmarkRound      = 5
	benchmarkOnionCount = 8192
	// benchmarkPosition has onions and trailers of the chain's mean size.
	benchmarkPosition = 3
)

var benchmarkPlan = &hushpb.RoundPlan{Round: benchmarkRound, PartitionCount: 1}

// peelAndShuffle is one hop's forward work without its network: hash, peel, commit, mask and shuffle.
func peelAndShuffle(t testing.TB, network *directory.Network, position int, keys *hopKeys, elements [][]byte) *dataflow.Generator {
	task, err := newPeelTask(network, position, benchmarkPlan, keys)
	testutil.RequireNoError(t, err)
	input := &boundInput{processor: task}
	input.ConsumePartCount(1)
	input.ConsumeManifest(0, &hushpb.Manifest{ElementCount: uint32(len(elements))})
	var flat []byte
	for index := range dataflow.CountChunks(len(elements)) {
		chunk := dataflow.InputChunk{Index: index, Elements: dataflow.SliceChunk(elements, index)}
		flat = flat[:0]
		for _, element := range chunk.Elements {
			flat = append(flat, element...)
		}
		chunk.Flat = flat
		testutil.RequireNoError(t, input.ConsumeChunk(chunk))
	}
	task.routeOutputs()
	shuffled, _ := shuffleParts(task.Output.(dataflow.Parts), 1)
	if len(shuffled.order) != len(elements) {
		t.Fatalf("position %d output %d of %d onions", position, len(shuffled.order), len(elements))
	}
	return shuffled.Parts[0].Generator
}

func mixForward(t testing.TB, network *directory.Network, position int, keys *hopKeys, elements [][]byte) [][]byte {
	generator := peelAndShuffle(t, network, position, keys, elements)
	output := make([]byte, len(elements)*generator.ElementSize)
	testutil.RequireNoError(t, generator.WriteElements(0, len(elements), output))
	return slices.Collect(slices.Chunk(output, generator.ElementSize))
}

func measureMixForward(b *testing.B, parameters *hushpb.Parameters) {
	network, err := directory.NewNetwork(time.Now(), slices.Repeat([]ed25519.PublicKey{make([]byte, 32)}, len(directory.Operators)), parameters)
	testutil.RequireNoError(b, err)
	var keys [onion.HopCount]hopKeys
	var publicKeys [onion.HopCount][32]byte
	for index := range keys {
		keys[index].onionKey, publicKeys[index] = onion.GenerateKey()
		keys[index].frankingSeed, _ = franking.GenerateKey()
	}
	_, elements := buildMessages(b, network, benchmarkRound, keys[0].directoryDigest, publicKeys, benchmarkOnionCount)
	for position := 1; position < benchmarkPosition; position++ {
		elements = mixForward(b, network, position, &keys[position-1], elements)
	}
	// One core, which also pays for garbage collection.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for b.Loop() {
		mixForward(b, network, benchmarkPosition, &keys[benchmarkPosition-1], elements)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*benchmarkOnionCount), "ns/onion")
	b.ReportMetric(float64(network.OnionLayout.TrailerSize), "trailer-bytes")
}

func BenchmarkMixForward(b *testing.B) {
	measureMixForward(b, directory.NewDefaultParameters())
}

func BenchmarkCommitmentBatch(b *testing.B) {
	for _, batch := range []uint32{1, 4, 8, 16, 32} {
		b.Run(fmt.Sprint(batch), func(b *testing.B) {
			parameters := directory.NewDefaultParameters()
			parameters.CommitmentBatch = batch
			measureMixForward(b, parameters)
		})
	}
}

// BenchmarkX25519Reference measures X, the unit of the CPU targets.
func BenchmarkX25519Reference(b *testing.B) {
	privateKey, err := ecdh.X25519().GenerateKey(rand.Reader)
	testutil.RequireNoError(b, err)
	publicKey := privateKey.PublicKey()
	for b.Loop() {
		if _, err := privateKey.ECDH(publicKey); err != nil {
			b.Fatal(err)
		}
	}
}
