package onion_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

var (
	smallReadLayout = onion.Layout{RecordBodySize: 64, RecordsPerReply: 3, TrailerSize: 7, Class: onion.ClassRead}
	readOperations  = []onion.Operation{
		{Kind: onion.OperationNoop},
		{Kind: onion.OperationRead, Address: repeatByte(0xaa), StartIndex: 1<<63 + 1},
		{Kind: onion.OperationReadNewest, Address: repeatByte(0xaa), PageIndex: 1<<63 + 2},
		{Kind: onion.OperationQuery, Address: repeatByte(0xaa), WriteID: testWriteID},
	}
)

func newReadRequests(operations ...onion.Operation) []onion.Request {
	requests := newRequests(operations...)
	for index := range requests {
		requests[index].Class = onion.ClassRead
	}
	return requests
}

func buildReplyAsOf(t testing.TB, layout onion.Layout, keys onion.ReplyKeys, asOf uint64, result []byte) []byte {
	reply := generateBytes(layout.ReplySize())
	testutil.RequireNoError(t, layout.SealRepliesAsOf(asOf, keys[onion.HopCount-1:], [][]byte{result}, reply))
	for position := onion.HopCount - 1; position >= 1; position-- {
		testutil.RequireNoError(t, layout.WrapReplies(keys[position-1:position], reply))
	}
	return reply
}

func TestDefaultSizesOfTheReadClass(t *testing.T) {
	layout := defaultLayout
	layout.Class, layout.RecordsPerReply = onion.ClassRead, 3
	if actual, expected := [3]int{layout.OnionSize(1), layout.ReplySize(), defaultLayout.ShortReplySize()}, [3]int{289, 3121, 583}; actual != expected {
		t.Errorf("the onion, page and short reply have %v bytes, expected %v", actual, expected)
	}
}

func TestReadOnionsCrossEveryHop(t *testing.T) {
	onions, replyKeys := buildOnions(t, smallReadLayout, newReadRequests(readOperations...))
	for position := 1; position <= onion.HopCount; position++ {
		var layers onion.Layers
		layers, onions = peelOnions(t, newPeelerConfig(smallReadLayout, position), onions)
		for index := range readOperations {
			if !layers.Valid[index] || layers.ReplyKeys[index] != replyKeys[index][position-1] {
				t.Fatalf("onion %d is invalid or has another reply key at position %d", index, position)
			}
		}
	}
	for index, expected := range readOperations {
		actual, err := smallReadLayout.ParseOperation(onions[index*smallReadLayout.OperationSize():][:smallReadLayout.OperationSize()])
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("operation = %+v with error %v, expected %+v", actual, err, expected)
		}
	}
}

func TestEachClassRefusesTheOthersOperations(t *testing.T) {
	if smallReadLayout.EncodeOperation(make([]byte, smallReadLayout.OperationSize()), &testOperations[0]) == nil {
		t.Error("the read class encoded a write")
	}
	if smallLayout.EncodeOperation(make([]byte, smallLayout.OperationSize()), &readOperations[2]) == nil {
		t.Error("the write class encoded a read of the newest page")
	}
	for layout, kind := range map[onion.Layout]onion.OperationKind{smallReadLayout: onion.OperationWrite, smallLayout: onion.OperationReadNewest} {
		encoded := make([]byte, layout.OperationSize())
		encoded[0] = byte(kind)
		if _, err := layout.ParseOperation(encoded); err == nil {
			t.Errorf("the %v class parsed kind %d", layout.Class, kind)
		}
	}
	requests := newRequests(onion.Operation{})
	if smallReadLayout.BuildOnions(testNetwork, requests, make([]byte, smallReadLayout.OnionSize(1)), make([]onion.ReplyKeys, 1)) == nil {
		t.Error("the read class sealed a request of the write class")
	}
}

func TestEveryPageStatesAsOf(t *testing.T) {
	record := onion.Record{Index: 4, Round: 9, Body: generateBytes(64), Trailer: []byte("trailer")}
	full := onion.Result{Kind: onion.ResultRecords, RecordCount: 7, AsOf: 99, Records: []onion.Record{record, record, record}}
	keys := onion.ReplyKeys{repeatByte(1), repeatByte(2), repeatByte(3), repeatByte(4), repeatByte(5)}
	for _, expected := range []onion.Result{full, {AsOf: 99}} {
		reply := buildReplyAsOf(t, smallReadLayout, keys, 99, testutil.RequireValue(smallReadLayout.AppendResult(nil, &expected)))
		if actual, err := smallReadLayout.OpenReply(keys, reply); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("result = %+v with error %v, expected %+v", actual, err, expected)
		}
	}
}

func TestShortReplyOpensUnlessItHadRecords(t *testing.T) {
	layout, keys := defaultLayout, onion.ReplyKeys{repeatByte(1), repeatByte(2), repeatByte(3), repeatByte(4), repeatByte(5)}
	trailer := generateBytes(layout.TrailerSize)
	buildShortReply := func(result onion.Result) []byte {
		return buildReplyAsOf(t, layout, keys, 0, testutil.RequireValue(layout.AppendResult(nil, &result)))[:layout.ShortReplySize()]
	}
	expected := onion.Result{Kind: onion.ResultStored, RecordCount: 1, Round: 5, Trailer: trailer, Signature: generateBytes(64)}
	reply := buildShortReply(expected)
	for offset := range reply {
		altered := bytes.Clone(reply)
		altered[offset] ^= 1
		if _, err := layout.OpenReply(keys, altered); !errors.Is(err, onion.ErrInvalidReply) {
			t.Fatalf("altered byte %d: error = %v, expected ErrInvalidReply", offset, err)
		}
	}
	if actual, err := layout.OpenReply(keys, reply); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("result = %+v with error %v, expected %+v", actual, err, expected)
	}
	records := []onion.Record{{Body: generateBytes(layout.RecordBodySize), Trailer: trailer}}
	if _, err := layout.OpenReply(keys, buildShortReply(onion.Result{Kind: onion.ResultRecords, Records: records})); !errors.Is(err, onion.ErrInvalidReply) {
		t.Errorf("cut record: error = %v, expected ErrInvalidReply", err)
	}
}

func FuzzParseReadOperation(f *testing.F) {
	encode := func(t testing.TB, operation onion.Operation) []byte {
		encoded := generateBytes(smallReadLayout.OperationSize())
		testutil.RequireNoError(t, smallReadLayout.EncodeOperation(encoded, &operation))
		return encoded
	}
	for _, operation := range readOperations {
		addMutations(f, encode(f, operation))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if operation, err := smallReadLayout.ParseOperation(encoded); err == nil && !bytes.Equal(encode(t, operation), encoded) {
			t.Fatal("accepted a non-canonical encoding")
		}
	})
}

// A dishonest exit can seal any bytes as a page.
func FuzzOpenPage(f *testing.F) {
	record := onion.Record{Body: make([]byte, 64), Trailer: []byte("trailer")}
	for _, result := range []onion.Result{{Kind: onion.ResultRecords, Records: []onion.Record{record}}, testResults[3]} {
		encoded := testutil.RequireValue(smallReadLayout.AppendResult(nil, &result))
		f.Add(uint64(7), encoded, false)
		f.Add(uint64(7), encoded, true)
	}
	f.Fuzz(func(t *testing.T, asOf uint64, encoded []byte, isShort bool) {
		encoded = encoded[:min(len(encoded), smallReadLayout.MaxResultSize())]
		reply := buildReplyAsOf(t, smallReadLayout, onion.ReplyKeys{}, asOf, encoded)
		if isShort {
			reply = reply[:smallReadLayout.ShortReplySize()]
		}
		result, err := smallReadLayout.OpenReply(onion.ReplyKeys{}, reply)
		if err != nil {
			return
		}
		reencoded := testutil.RequireValue(smallReadLayout.AppendResult(nil, &result))
		if result.AsOf != asOf || !bytes.Equal(bytes.TrimRight(reencoded, "\x00"), bytes.TrimRight(encoded, "\x00")) {
			t.Fatalf("opened %+v, which is not what was sealed as of round %d", result, asOf)
		}
	})
}
