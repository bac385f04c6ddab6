package channel

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/onion"
)

func answerRead(records []onion.Record, startIndex uint64) *onion.Result {
	result := &onion.Result{Kind: onion.ResultRecords}
	for _, record := range records {
		if result.RecordCount = record.Index + 1; record.Index >= startIndex && len(result.Records) == 0 {
			result.Records = append(result.Records, record)
		}
	}
	return result
}

// TestCursorMissesNoRecordAfterALoss has one record in each round. The replies of a round arrive in reverse order.
func TestCursorMissesNoRecordAfterALoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var cursor Cursor
		var records []onion.Record
		var round, readCount uint64
		isYielded := map[uint64]bool{}
		writeRecords := func(label string, limit int) {
			for range rapid.IntRange(0, limit).Draw(t, label) {
				round++
				records = append(records, onion.Record{Index: answerRead(records, 0).RecordCount, Round: round})
				cursor.AddHint(round)
			}
		}
		readRecords := func(roundCount int) {
			for ; roundCount > 0 && cursor.CountPending() > 0; roundCount-- {
				round++
				var startIndexes []uint64
				for range 2 {
					if read, ok := cursor.StartRead(1, nil); ok {
						startIndexes, readCount = append(startIndexes, read.StartIndex), readCount+1
					}
				}
				for _, startIndex := range slices.Backward(startIndexes) {
					for cursor.FinishRead(Read{StartIndex: startIndex}, round, answerRead(records, startIndex)); cursor.PeekRecord() != nil; {
						if next := cursor.PeekRecord(); next.Round < cursor.RereadRound {
							cursor.SkipRecords(cursor.RereadRound)
						} else {
							isYielded[next.Round] = true
							cursor.ConsumeRecord()
						}
					}
				}
			}
		}
		for range 2 {
			writeRecords("keptCount", 200)
			readRecords(rapid.IntRange(0, 150).Draw(t, "readRounds"))
			firstLostRound, keptCount := round+1, len(records)
			writeRecords("lostCount", 5)
			readRecords(rapid.IntRange(0, 5).Draw(t, "lostReadRounds"))
			records = records[:keptCount]
			// A shard that knows of its loss skips indexes. After a restore of every server, it reuses them.
			if rapid.Bool().Draw(t, "skipsIndexes") {
				records = append(records, onion.Record{Index: (round + 1) << 24, Round: round + 1})
				round++
				cursor.AddHint(round)
				writeRecords("newCount", 5)
			} else {
				writeRecords("newCount", 8)
				readRecords(rapid.IntRange(0, 1).Draw(t, "isReadBeforeRewind"))
				cursor.Rewind(firstLostRound)
			}
		}
		unreadCount := len(slices.DeleteFunc(slices.Clone(records), func(record onion.Record) bool { return isYielded[record.Round] }))
		readCount = 0
		readRecords(1000)
		for _, record := range records {
			if !isYielded[record.Round] {
				t.Fatalf("the cursor %+v missed the record %+v", cursor, record)
			}
		}
		if limit := uint64(unreadCount) + 120; cursor.CountPending() > 0 || readCount > limit {
			t.Fatalf("the cursor %+v took %d reads, expected at most %d", cursor, readCount, limit)
		}
	})
}

// A page can be as old as the last kept round. It must not make the rewound cursor pass the unread records of earlier rounds.
func TestSecondRewindKeepsTheUnreadRecordsOfTheFirst(t *testing.T) {
	var cursor Cursor
	records := []onion.Record{{Index: 0, Round: 10}, {Index: 1, Round: 11}, {Index: 2, Round: 20}}
	for _, record := range records {
		cursor.AddHint(record.Round)
	}
	cursor.FinishRead(Read{StartIndex: 2}, 20, answerRead(records, 2))
	cursor.Rewind(15)
	cursor.FinishRead(Read{StartIndex: 1}, 14, answerRead(records[:2], 1))
	cursor.FinishRead(Read{StartIndex: 1}, 30, answerRead(records[:2], 1))
	cursor.Rewind(25)
	if cursor.RereadRound > 10 || cursor.OldestRound > 10 {
		t.Fatalf("the cursor %+v skips the unread record of round 10", cursor)
	}
}
