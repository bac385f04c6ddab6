package channel

import (
	"bytes"
	"crypto/aes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

const bodySize = 512

func FuzzFragments(f *testing.F) {
	for _, size := range []int{1, 508, 509, 984, 985} {
		f.Add(bytes.Repeat([]byte{fragmentVersion<<versionShift | flagLast, 0, 0}, size)[:size])
	}
	f.Fuzz(func(t *testing.T, envelope []byte) {
		if fragment, ok := parseFragment(envelope); ok && len(fragment.Data) > len(envelope)-fragmentHeaderSize {
			t.Fatalf("parsed %d bytes of data from %d bytes", len(fragment.Data), len(envelope))
		}
		envelope = envelope[:min(len(envelope), MaxEnvelopeSize)]
		mailbox, opened := Mailbox{Key: Key{1}}, map[Digest]*Fragment{}
		fragments := Split(envelope, bodySize, true)
		for _, fragment := range fragments {
			writeID, body := mailbox.Seal(fragment, 0, bodySize)
			if _, ok := (Mailbox{Key: Key{1}, Period: Period{0, 1}}).Open(writeID, body); ok {
				t.Fatal("a record opened in another mailbox")
			}
			parsed, _ := mailbox.Open(writeID, body)
			opened[parsed.ComputeDigest()] = &parsed
		}
		assembled, missing := Assemble(*opened[fragments[0].ComputeDigest()], func(digest Digest) *Fragment { return opened[digest] })
		if missing != nil || !bytes.Equal(assembled, envelope) {
			t.Fatalf("assembled %d bytes, expected %d", len(assembled), len(envelope))
		}
	})
}

func TestHintsCountWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key, round := Key{1}.DeriveHintKey(), rapid.Uint64().Draw(t, "round")
		hints, expected := [][]byte{}, map[bool]int{}
		for ordinal := range OrdinalCount {
			foreign, stale := Key{2}.DeriveHintKey().ComputeHint(round, ordinal, false), key.ComputeHint(round-1, ordinal, false)
			hints = append(hints, foreign[:], stale[:])
			if isDaily := rapid.Bool().Draw(t, "isDaily"); rapid.Bool().Draw(t, "isStored") {
				own := key.ComputeHint(round, ordinal, isDaily)
				hints = append(hints, own[:])
				expected[isDaily]++
			}
		}
		slices.SortFunc(hints, bytes.Compare)
		var matcher Matcher
		matcher.AppendKey(Key{2}.DeriveHintKey())
		matcher.AppendKey(Key{3}.DeriveHintKey())
		matcher.AppendKey(key)
		matcher.Match(directory.RoundHints{Round: round}, nil)
		matcher.DeleteKey(0)
		matcher.Match(directory.RoundHints{Round: round + windowRounds - rapid.Uint64Max(3*windowRounds).Draw(t, "offset")}, nil)
		index := directory.RoundHints{Round: round, Hints: slices.Concat(slices.CompactFunc(hints, bytes.Equal)...)}
		matcher.Match(index, func(keyIndex int, isDaily bool) {
			if expected[isDaily]--; keyIndex != 1 {
				t.Fatalf("the key index is %d, expected 1", keyIndex)
			}
		})
		if expected[false] != 0 || expected[true] != 0 {
			t.Fatalf("the match counts differ from the write counts by %v", expected)
		}
	})
}

func TestCursorYieldsEachRecordOnceInOrder(t *testing.T) {
	type reply struct {
		startIndex, round uint64
		result            onion.Result
	}
	rapid.Check(t, func(t *rapid.T) {
		recordsPerReply, expiredCount := rapid.IntRange(1, 3).Draw(t, "recordsPerReply"), rapid.Uint64Range(0, 2).Draw(t, "expiredCount")
		cursor, records, nextIndex := &Cursor{}, make([]onion.Record, expiredCount), expiredCount
		var replies []reply
		for round := uint64(1); round <= 20 || cursor.CountPending() > 0; round++ {
			if round > 200 {
				t.Fatalf("the cursor is still pending: %+v", cursor)
			}
			drawCount := func(label string, limit int) int {
				if round > 20 {
					return 0
				}
				return rapid.IntRange(0, limit).Draw(t, label)
			}
			writeCount := drawCount("writeCount", 3)
			for range writeCount {
				records = append(records, onion.Record{Index: uint64(len(records)), Round: round})
			}
			// There may be more hints than writes, or fewer, or a probe instead.
			hintCount := drawCount("hintCount", 3)
			for range hintCount {
				cursor.AddHint(round)
			}
			if hintCount == 0 && writeCount > 0 {
				cursor.AddProbe(1, round)
			}
			for range 2 - drawCount("unavailableSlotCount", 2) {
				if read, ok := cursor.StartRead(recordsPerReply, nil); ok {
					start := read.StartIndex
					tail := records[min(max(start, expiredCount), uint64(len(records))):]
					result := onion.Result{Kind: onion.ResultRecords, RecordCount: uint64(len(records)), Records: tail[:min(len(tail), recordsPerReply)]}
					if drawCount("isLost", 1) == 1 {
						result = onion.Result{}
					}
					replies = append(replies, reply{start, round, result})
				}
			}
			for delayedCount := drawCount("delayedCount", 3); len(replies) > delayedCount; replies = replies[:len(replies)-1] {
				last := replies[len(replies)-1]
				for cursor.FinishRead(Read{StartIndex: last.startIndex}, last.round, &last.result); cursor.PeekRecord() != nil; nextIndex++ {
					if index := cursor.PeekRecord().Index; index != nextIndex {
						t.Fatalf("the cursor yields record %d, expected %d", index, nextIndex)
					}
					cursor.ConsumeRecord()
				}
			}
			if nextIndex < uint64(len(records)) && (cursor.CountPending() == 0 || cursor.OldestRound > records[nextIndex].Round) {
				t.Fatalf("the cursor %+v misses the record %+v", cursor, records[nextIndex])
			}
		}
	})
}

// AES is a permutation, so this also shows that no two rounds share a block, and no two ordinals a byte of it.
func TestHintsMatchTheSpecification(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key, round := Key(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "key")), rapid.Uint64().Draw(t, "round")
		mac := hmac.New(sha256.New, key[:])
		mac.Write([]byte("hush/v1/channel/hint\x00"))
		expected := binary.BigEndian.AppendUint64(make([]byte, 8), round)
		testutil.RequireValue(aes.NewCipher(mac.Sum(nil)[:16])).Encrypt(expected, expected)
		var hints []byte
		for ordinal := range OrdinalCount {
			hint := key.DeriveHintKey().ComputeHint(round, ordinal, false)
			hints = append(hints, hint[:]...)
		}
		if !bytes.Equal(hints, expected) {
			t.Fatalf("the hints are %x, expected %x", hints, expected)
		}
	})
}

func TestDishonestRepliesCannotInflateCursor(t *testing.T) {
	var stalled, advancing Cursor
	for round := uint64(1); round <= 10*readWindow; round++ {
		stalled.FinishRead(Read{StartIndex: 0}, round, &onion.Result{Kind: onion.ResultRecords, Records: []onion.Record{{Index: round}}})
		advancing.FinishRead(Read{StartIndex: advancing.NextIndex}, round,
			&onion.Result{Kind: onion.ResultRecords, RecordCount: 2 * round, Records: []onion.Record{{Index: 2*round + 1}}})
	}
	if max(len(stalled.buffered), len(advancing.buffered)) > readWindow {
		t.Fatalf("the cursors buffer %d and %d records, expected at most %d", len(stalled.buffered), len(advancing.buffered), readWindow)
	}
}

func TestCursorRejectsRecordAtMaximumIndex(t *testing.T) {
	var cursor Cursor
	cursor.FinishRead(Read{StartIndex: 0}, 1, &onion.Result{
		Kind: onion.ResultRecords, RecordCount: math.MaxUint64, Records: []onion.Record{{Index: math.MaxUint64}},
	})
	if record := cursor.PeekRecord(); record != nil {
		t.Fatalf("the cursor yields record %d, after which NextIndex overflows", record.Index)
	}
}
