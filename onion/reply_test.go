package onion_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

var testReplyKeys = onion.ReplyKeys{repeatByte(1), repeatByte(2), repeatByte(3), repeatByte(4), repeatByte(5)}

func TestReplyRoundTrip(t *testing.T) {
	for _, expected := range testResults {
		actual, err := smallLayout.OpenReply(testReplyKeys, buildReply(t, testReplyKeys, encodeResult(t, expected)))
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("result = %+v, %v, expected %+v", actual, err, expected)
		}
	}
	if actual, err := smallLayout.OpenReply(testReplyKeys, buildReply(t, testReplyKeys, nil)); err != nil || actual.Kind != onion.ResultNone {
		t.Errorf("empty result = %+v, %v, expected ResultNone", actual, err)
	}
}

func TestAlteredRepliesAreInvalid(t *testing.T) {
	genuine := buildReply(t, testReplyKeys, encodeResult(t, testResults[0]))
	filler := make([]byte, len(genuine))
	onion.FillReply(repeatByte(9), 0, filler)
	replies := [][]byte{nil, filler, bytes.Clone(genuine[1:]), append(bytes.Clone(genuine), 0)}
	for bit := range 8 * len(genuine) {
		altered := bytes.Clone(genuine)
		altered[bit/8] ^= 1 << (bit % 8)
		replies = append(replies, altered)
	}
	for hop := range onion.HopCount {
		keys := testReplyKeys
		keys[hop][0] ^= 1
		replies = append(replies, buildReply(t, keys, nil))
	}
	for i, reply := range replies {
		if _, err := smallLayout.OpenReply(testReplyKeys, reply); !errors.Is(err, onion.ErrInvalidReply) {
			t.Errorf("reply %d: error = %v, expected ErrInvalidReply", i, err)
		}
	}
}

// FuzzOpenReply models a dishonest exit, which can seal any plaintext.
func FuzzOpenReply(f *testing.F) {
	for _, result := range testResults {
		f.Add(encodeResult(f, result))
		f.Add(append(encodeResult(f, result), 1))
	}
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		reply := buildReply(t, testReplyKeys, plaintext[:min(len(plaintext), smallLayout.MaxResultSize())])
		result, err := smallLayout.OpenReply(testReplyKeys, bytes.Clone(reply))
		if err == nil && !bytes.Equal(buildReply(t, testReplyKeys, encodeResult(t, result)), reply) {
			t.Fatal("accepted a non-canonical reply")
		}
	})
}

func BenchmarkReply(b *testing.B) {
	keys, results := make([]onion.ReplyKey, benchmarkOnionCount), make([][]byte, benchmarkOnionCount)
	replies := make([]byte, benchmarkOnionCount*defaultLayout.ReplySize())
	runBenchmark := func(name string, processBatch func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				testutil.RequireNoError(b, processBatch())
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*benchmarkOnionCount), "ns/reply")
		})
	}
	runBenchmark("seal", func() error { return defaultLayout.SealReplies(keys, results, replies) })
	runBenchmark("wrap", func() error { return defaultLayout.WrapReplies(keys, replies) })
}
