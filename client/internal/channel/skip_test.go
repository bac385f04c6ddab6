package channel

import (
	"math/bits"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/onion"
)

// The record at position i is of round i+1. After an accepted loss, a shard skips up to 2^60 indexes.
func TestSkipReadCountIsIndependentOfIndexGaps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		records := make([]onion.Record, rapid.IntRange(2, 2000).Draw(t, "recordCount"))
		for position := range records {
			records[position] = onion.Record{Index: uint64(position), Round: uint64(position) + 1}
		}
		gapPositions := rapid.SliceOfN(rapid.IntRange(0, len(records)-1), 0, 2).Draw(t, "gapPositions")
		for _, gapPosition := range gapPositions {
			gapSize := rapid.Uint64Range(1<<24, 1<<60).Draw(t, "gapSize")
			for position := gapPosition; position < len(records); position++ {
				records[position].Index += gapSize
			}
		}
		endRound, round := rapid.Uint64Range(1, uint64(len(records))).Draw(t, "endRound"), uint64(len(records))
		var cursor Cursor
		cursor.AddProbe(1, round)
		maxReadCount := (2*bits.Len(uint(len(records))) + 2) * (len(gapPositions) + 1)
		for range maxReadCount {
			round++
			read, _ := cursor.StartRead(1, nil)
			for cursor.FinishRead(read, round, answerRead(records, read.StartIndex)); cursor.PeekRecord() != nil; cursor.SkipRecords(endRound) {
				if next := cursor.PeekRecord(); next.Round == endRound {
					return
				} else if next.Round > endRound {
					t.Fatalf("the first record after the skip is of round %d, expected %d", next.Round, endRound)
				}
			}
		}
		t.Fatalf("NextIndex is %d after %d reads, expected %d", cursor.NextIndex, maxReadCount, records[endRound-1].Index)
	})
}

func TestSkippedIndexesAreNotPending(t *testing.T) {
	const skippedCount = 46 << 24
	for recordCount, expectedCount := range map[uint64]uint64{skippedCount + 13: 3, skippedCount + 8: 1, 10: 0, 10_000_010: 10_000_000} {
		if cursor := (Cursor{NextIndex: 10, RecordCount: recordCount}); cursor.CountPending() != expectedCount {
			t.Errorf("CountPending is %d for RecordCount %d, expected %d", cursor.CountPending(), recordCount, expectedCount)
		}
	}
}

// The caller consumes nothing while it waits for another channel, which needs the slots.
func TestUnconsumedCursorStopsReadingAtAnIndexGap(t *testing.T) {
	const skippedCount = 46 << 24
	records := []onion.Record{{Index: 0}, {Index: 1}, {Index: skippedCount + 2}, {Index: skippedCount + 3}, {Index: 2*skippedCount + 4}}
	var cursor Cursor
	cursor.AddProbe(1, 1)
	for _, expected := range records {
		for readCount := 0; ; readCount++ {
			read, ok := cursor.StartRead(1, nil)
			if !ok {
				break
			}
			if readCount > len(records) {
				t.Fatalf("the cursor still reads index %d after %d reads", read.StartIndex, readCount)
			}
			cursor.FinishRead(read, 1, answerRead(records, read.StartIndex))
		}
		if next := cursor.PeekRecord(); next == nil || next.Index != expected.Index {
			t.Fatalf("the next record is %v, expected index %d", next, expected.Index)
		}
		cursor.ConsumeRecord()
	}
}

// The search has started at the end of a mailbox with an index gap, and another loss erases the records after that gap.
func TestSkipSearchEndsAfterItsMailboxHasShrunk(t *testing.T) {
	var records []onion.Record
	for index := range uint64(10) {
		records = append(records, onion.Record{Index: index, Round: index + 1})
	}
	var cursor Cursor
	cursor.AddHint(20)
	cursor.FinishRead(Read{}, 20, answerRead(append(records, onion.Record{Index: 1 << 30, Round: 20}), 0))
	cursor.SkipRecords(15)
	for round := uint64(30); round < 60; round++ {
		if read, ok := cursor.StartRead(1, nil); ok {
			cursor.FinishRead(read, round, answerRead(records, read.StartIndex))
		}
	}
	if cursor.CountPending() > 0 {
		t.Fatalf("the cursor %+v has pending records after 30 reads", cursor)
	}
}
