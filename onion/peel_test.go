package onion_test

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"reflect"
	"slices"
	"testing"

	"filippo.io/edwards25519/field"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestOnionRoundTrip(t *testing.T) {
	requests := newRequests(slices.Repeat(testOperations, 5)...)
	onions, replyKeys := buildOnions(t, smallLayout, requests)
	seenEncs := map[[32]byte]bool{}
	for hop := range onion.HopCount {
		layers, inner := peelOnions(t, newPeelerConfig(smallLayout, hop+1), onions)
		for i, request := range requests {
			if !layers.Valid[i] || layers.MaskSeeds[i] != request.MaskSeeds[hop] || layers.ReplyKeys[i] != replyKeys[i][hop] {
				t.Fatalf("position %d, onion %d: the layer does not match the request", hop+1, i)
			}
			if seenEncs[layers.Encs[i]] {
				t.Fatalf("position %d, onion %d: enc was reused", hop+1, i)
			}
			seenEncs[layers.Encs[i]] = true
		}
		onions = inner
	}
	for i, request := range requests {
		actual, err := smallLayout.ParseOperation(onions[i*smallLayout.OperationSize():][:smallLayout.OperationSize()])
		if err != nil || !reflect.DeepEqual(actual, request.Operation) {
			t.Errorf("operation = %+v, %v, expected %+v", actual, err, request.Operation)
		}
	}
}

func TestEachRequestUsesItsOwnRoundAndKeys(t *testing.T) {
	requests := newRequests(testOperations[:3]...)
	configs := slices.Repeat([]onion.PeelerConfig{newPeelerConfig(smallLayout, 1)}, 6)
	requests[1].Round++
	configs[1].Round++
	configs[2].PrivateKey, requests[2].HopKeys[0] = onion.GenerateKey()
	// No request matches the last three configurations.
	configs[3].Network[0] ^= 1
	configs[4].Position++
	configs[4].Layout.RecordBodySize += onion.LayerOverhead
	configs[5].DirectoryDigest[0] ^= 1

	onions, _ := buildOnions(t, smallLayout, requests)
	for i, config := range configs {
		layers, _ := peelOnions(t, config, onions)
		if expected := []bool{i == 0, i == 1, i == 2}; !slices.Equal(layers.Valid, expected) {
			t.Errorf("configuration %d: Valid = %v, expected %v", i, layers.Valid, expected)
		}
	}
}

// peeledOnion is the complete result of peeling one onion.
type peeledOnion struct {
	valid    bool
	enc      [32]byte
	maskSeed franking.MaskSeed
	replyKey onion.ReplyKey
	inner    string
}

// peelWithStandardLibrary is the reference for position 1, on crypto/hpke alone.
func peelWithStandardLibrary(t *testing.T, packet []byte) peeledOnion {
	invalid := peeledOnion{inner: string(make([]byte, len(packet)-onion.LayerOverhead))}
	keyBytes := getPrivateKey(1)
	privateKey, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(keyBytes[:])
	testutil.RequireNoError(t, err)
	info := binary.BigEndian.AppendUint64(slices.Concat([]byte("hush/v1/onion-layer\x00"), testNetwork[:], testDirectoryDigest[:], []byte{1}), testRound)
	recipient, err := hpke.NewRecipient(packet[:32], privateKey, hpke.HKDFSHA256(), hpke.AES128GCM(), info)
	if err != nil {
		return invalid
	}
	plaintext, err := recipient.Open(nil, packet[32:])
	if err != nil {
		return invalid
	}
	replyKey, err := recipient.Export("hush/v1/reply-key\x00", 32)
	testutil.RequireNoError(t, err)
	return peeledOnion{true, [32]byte(packet), franking.MaskSeed(plaintext), onion.ReplyKey(replyKey), string(plaintext[16:])}
}

// compareWithStandardLibrary peels packets at position 1 as one strided batch,
// into buffers with stale contents, and returns the number of valid packets.
func compareWithStandardLibrary(t *testing.T, packets [][]byte) (validCount int) {
	gap := []byte("gap")
	inputSize, outputSize := smallLayout.OnionSize(1), smallLayout.OnionSize(2)
	outputStride := outputSize + len(gap)
	input, output := bytes.Join(packets, gap), bytes.Repeat(append(generateBytes(outputSize), gap...), len(packets))
	layers := onion.NewLayers(len(packets)+1).Slice(1, len(packets)+1)
	for i := range packets {
		layers.Valid[i], layers.Encs[i][0], layers.MaskSeeds[i][0], layers.ReplyKeys[i][0] = true, 1, 1, 1
	}
	peeler, err := onion.NewPeeler(newPeelerConfig(smallLayout, 1))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, peeler.PeelOnions(layers, input, inputSize+len(gap), output, outputStride))
	if !bytes.Equal(input, bytes.Join(packets, gap)) {
		t.Fatal("PeelOnions modified its input")
	}
	for i, packet := range packets {
		actual := peeledOnion{layers.Valid[i], layers.Encs[i], layers.MaskSeeds[i], layers.ReplyKeys[i], string(output[i*outputStride:][:outputStride])}
		expected := peelWithStandardLibrary(t, packet)
		expected.inner += string(gap)
		if actual != expected {
			t.Fatalf("packet %d = %+v, expected %+v", i, actual, expected)
		}
		if actual.valid {
			validCount++
		}
	}
	return validCount
}

func TestAlteredOnionsAreInvalid(t *testing.T) {
	genuine, _ := buildOnions(t, smallLayout, newRequests(testOperations[0]))
	var packets [][]byte
	for offset := range genuine {
		altered := bytes.Clone(genuine)
		altered[offset] ^= 1 << (offset % 8)
		packets = append(packets, altered)
	}
	for _, lowOrderPoint := range [][32]byte{{0}, {1}} {
		packets = append(packets, slices.Concat(lowOrderPoint[:], genuine[onion.EncSize:]), genuine)
	}
	if validCount := compareWithStandardLibrary(t, packets); validCount != 2 {
		t.Errorf("%d packets are valid, expected the 2 unaltered ones", validCount)
	}
}

// A copy that stayed valid under another enc would evade duplicate detection,
// and the two equal inner onions would reveal the original's output position.
func TestEquivalentEncIsInvalid(t *testing.T) {
	genuine, _ := buildOnions(t, smallLayout, newRequests(testOperations[0]))
	enc := genuine[:onion.EncSize]
	computeSharedSecret := func(enc []byte) []byte {
		keyBytes := getPrivateKey(1)
		privateKey, err := ecdh.X25519().NewPrivateKey(keyBytes[:])
		testutil.RequireNoError(t, err)
		publicKey, err := ecdh.X25519().NewPublicKey(enc)
		testutil.RequireNoError(t, err)
		secret, err := privateKey.ECDH(publicKey)
		testutil.RequireNoError(t, err)
		return secret
	}

	highBitSet := bytes.Clone(enc)
	highBitSet[31] |= 0x80
	// Adding the point of order 2 inverts the u coordinate.
	coordinate, err := new(field.Element).SetBytes(enc)
	testutil.RequireNoError(t, err)
	for name, equivalent := range map[string][]byte{"high bit": highBitSet, "torsion": coordinate.Invert(coordinate).Bytes()} {
		if !bytes.Equal(computeSharedSecret(equivalent), computeSharedSecret(enc)) {
			t.Fatalf("%s: test precondition: the X25519 outputs must be equal", name)
		}
		if compareWithStandardLibrary(t, [][]byte{slices.Concat(equivalent, genuine[onion.EncSize:])}) != 0 {
			t.Errorf("%s: the copy is valid", name)
		}
	}
}

func TestInvalidArgumentsAreErrors(t *testing.T) {
	buffer, replyKeys := make([]byte, 4096), make([]onion.ReplyKeys, 1)
	requests, zeroKeyRequests := newRequests(onion.Operation{}), []onion.Request{{}}
	peeler, err := onion.NewPeeler(newPeelerConfig(smallLayout, 1))
	testutil.RequireNoError(t, err)
	_, positionError := onion.NewPeeler(newPeelerConfig(smallLayout, 6))
	_, layoutError := onion.NewPeeler(newPeelerConfig(onion.Layout{}, 1))
	for name, err := range map[string]error{
		"position":            positionError,
		"layout":              layoutError,
		"low-order hop key":   smallLayout.BuildOnions(testNetwork, zeroKeyRequests, buffer, replyKeys),
		"body size":           smallLayout.BuildOnions(testNetwork, newRequests(onion.Operation{Kind: onion.OperationWrite}), buffer, replyKeys),
		"operation kind":      smallLayout.BuildOnions(testNetwork, newRequests(onion.Operation{Kind: 4}), buffer, replyKeys),
		"short onions":        smallLayout.BuildOnions(testNetwork, requests, buffer[:10], replyKeys),
		"short replyKeys":     smallLayout.BuildOnions(testNetwork, requests, buffer, nil),
		"short input":         peeler.PeelOnions(onion.NewLayers(1), buffer[:10], 1000, buffer, 1000),
		"short output stride": peeler.PeelOnions(onion.NewLayers(2), buffer, 1000, buffer, 10),
		"unequal layers":      peeler.PeelOnions(onion.Layers{Valid: make([]bool, 1)}, buffer, 1000, buffer, 1000),
		"oversized result":    smallLayout.SealReplies(replyKeys[0][:1], [][]byte{buffer}, buffer),
		"short replies":       smallLayout.WrapReplies(replyKeys[0][:], buffer[:10]),
	} {
		if err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}

func FuzzPeelOnions(f *testing.F) {
	genuine, _ := buildOnions(f, smallLayout, newRequests(testOperations[0]))
	f.Add(genuine)
	f.Fuzz(func(t *testing.T, input []byte) {
		packet := make([]byte, len(genuine))
		copy(packet, input)
		compareWithStandardLibrary(t, [][]byte{packet, genuine})
	})
}

const benchmarkOnionCount = 64

func BenchmarkBuildOnions(b *testing.B) {
	requests := newRequests(make([]onion.Operation, benchmarkOnionCount)...)
	onions, replyKeys := buildOnions(b, defaultLayout, requests)
	for b.Loop() {
		testutil.RequireNoError(b, defaultLayout.BuildOnions(testNetwork, requests, onions, replyKeys))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*benchmarkOnionCount), "ns/onion")
}

func BenchmarkPeelOnions(b *testing.B) {
	onions, _ := buildOnions(b, defaultLayout, newRequests(make([]onion.Operation, benchmarkOnionCount)...))
	config := newPeelerConfig(defaultLayout, 1)
	layers, output := peelOnions(b, config, onions)
	peeler, err := onion.NewPeeler(config)
	testutil.RequireNoError(b, err)
	for b.Loop() {
		testutil.RequireNoError(b, peeler.PeelOnions(layers, onions, defaultLayout.OnionSize(1), output, defaultLayout.OnionSize(2)))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*benchmarkOnionCount), "ns/onion")
}
