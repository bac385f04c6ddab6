package onion_test

import (
	"bytes"
	"crypto/rand"
	"testing"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/kernels"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func init() { kernels.Enable() }

const testRound = 0x0102030405060708

var (
	testNetwork         = repeatByte(1)
	testDirectoryDigest = repeatByte(2)
	smallLayout         = onion.Layout{RecordBodySize: 4, RecordsPerReply: 2, TrailerSize: 7}
	defaultLayout       = onion.Layout{RecordBodySize: 512, RecordsPerReply: 1, TrailerSize: franking.Layout{CommitmentBatch: 1}.TrailerSize()}

	testWriteID = [16]byte(bytes.Repeat([]byte{0xbb}, 16))
	testRecord  = onion.Record{Index: 8, Round: 77, WriteID: testWriteID, Body: []byte("body"), Trailer: []byte("trailer")}

	// testOperations and testResults hold every kind, for smallLayout. The first
	// element of each is the one in testdata/vectors.json.
	testOperations = []onion.Operation{
		{Kind: onion.OperationWrite, Address: repeatByte(0xaa), WriteID: testWriteID, Bucket: 7, Hint: [4]byte{1, 2, 3, 4}, Body: []byte("body")},
		{Kind: onion.OperationNoop},
		{Kind: onion.OperationRead, Address: repeatByte(0xaa), StartIndex: 1<<63 + 1},
		{Kind: onion.OperationQuery, Address: repeatByte(0xaa), WriteID: testWriteID},
	}
	testResults = []onion.Result{
		{Kind: onion.ResultRecords, RecordCount: 9, Records: []onion.Record{testRecord}},
		{Kind: onion.ResultRecords, RecordCount: 10, Records: []onion.Record{testRecord, {Index: 9, Body: []byte("next"), Trailer: []byte("1234567")}}},
		{Kind: onion.ResultRecords},
		{Kind: onion.ResultStored, RecordCount: 1, Round: 5, Trailer: []byte("trailer"), Signature: make([]byte, 64)},
		{Kind: onion.ResultStored, RecordCount: 1, Round: 5, Trailer: []byte("trailer")},
		{Kind: onion.ResultAbsent, RecordCount: 2},
		{Kind: onion.ResultRefused, RecordCount: 3},
		{Kind: onion.ResultNone},
	}
)

func repeatByte(value byte) [32]byte { return [32]byte(bytes.Repeat([]byte{value}, 32)) }

func getPrivateKey(position int) [32]byte { return repeatByte(0x10 + byte(position)) }

// generateBytes returns random bytes. As an output buffer, they expose code that
// expects zeroed memory.
func generateBytes(size int) []byte {
	buffer := make([]byte, size)
	rand.Read(buffer)
	return buffer
}

func newRequests(operations ...onion.Operation) []onion.Request {
	requests := make([]onion.Request, len(operations))
	for i, operation := range operations {
		requests[i] = onion.Request{Round: testRound, DirectoryDigest: testDirectoryDigest, MaskSeeds: franking.NewSeed().DeriveMaskSeeds(testRound), Operation: operation}
		for hop := range onion.HopCount {
			requests[i].HopKeys[hop] = onion.DerivePublicKey(getPrivateKey(hop + 1))
		}
	}
	return requests
}

func buildOnions(t testing.TB, layout onion.Layout, requests []onion.Request) ([]byte, []onion.ReplyKeys) {
	onions, replyKeys := generateBytes(len(requests)*layout.OnionSize(1)), make([]onion.ReplyKeys, len(requests))
	testutil.RequireNoError(t, layout.BuildOnions(testNetwork, requests, onions, replyKeys))
	return onions, replyKeys
}

func newPeelerConfig(layout onion.Layout, position int) onion.PeelerConfig {
	return onion.PeelerConfig{Layout: layout, Network: testNetwork, DirectoryDigest: testDirectoryDigest, Position: position, Round: testRound, PrivateKey: getPrivateKey(position)}
}

// peelOnions peels consecutive onions and returns consecutive inner onions.
func peelOnions(t testing.TB, config onion.PeelerConfig, onions []byte) (onion.Layers, []byte) {
	peeler, err := onion.NewPeeler(config)
	testutil.RequireNoError(t, err)
	inputSize, outputSize := config.Layout.OnionSize(config.Position), config.Layout.OnionSize(config.Position+1)
	count := len(onions) / inputSize
	layers, output := onion.NewLayers(count), generateBytes(count*outputSize)
	testutil.RequireNoError(t, peeler.PeelOnions(layers, onions, inputSize, output, outputSize))
	return layers, output
}

// buildReply runs the reply pass of all five hops for one compact result.
func buildReply(t testing.TB, keys onion.ReplyKeys, result []byte) []byte {
	reply := generateBytes(smallLayout.ReplySize())
	testutil.RequireNoError(t, smallLayout.SealReplies(keys[onion.HopCount-1:], [][]byte{result}, reply))
	for position := onion.HopCount - 1; position >= 1; position-- {
		testutil.RequireNoError(t, smallLayout.WrapReplies(keys[position-1:position], reply))
	}
	return reply
}

func encodeOperation(t testing.TB, operation onion.Operation) []byte {
	encoded := generateBytes(smallLayout.OperationSize())
	testutil.RequireNoError(t, smallLayout.EncodeOperation(encoded, &operation))
	return encoded
}

func encodeResult(t testing.TB, result onion.Result) []byte {
	encoded, err := smallLayout.AppendResult(nil, &result)
	testutil.RequireNoError(t, err)
	return encoded
}
