package state

// Two small tables summarize the cases, so that no view of the console reads all of them. replaceCase maintains both.

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
)

const (
	bucketTable      table = 'n' // a bucket's prefix in caseTable, without the table -> the number of its cases in each category
	reportCountTable table = 'm' // start of a minute -> the sum of ReportCount over the cases first reported in it

	// bucketPrefixSize covers the table, the state and all but the low 16 bits of the time: a bucket spans 65 s.
	bucketPrefixSize = 8
	// indexedVersion is the first Version that has these tables, and the other indexes of the console's views.
	indexedVersion = 4
)

// counts is the value of a row. It is indexed by category in bucketTable, and has only element 0 in reportCountTable.
type counts [reportwire.CategoryThreat + 1]int64

func decodeCounts(value []byte) (decoded counts) {
	for index := 0; index < len(decoded) && len(value) > 0; index++ {
		count, size := binary.Varint(value)
		decoded[index], value = count, value[max(size, 1):]
	}
	return decoded
}

// countCategory counts all categories if category is 0.
func (c counts) countCategory(category uint32) (sum int64) {
	for index, count := range c {
		if category == 0 || category == uint32(index) {
			sum += count
		}
	}
	return sum
}

// countCase adds c to the summaries if sign is 1, and removes it if sign is -1. flushCounts writes the result.
func (t *transaction) countCase(c *hushpb.Case, sign int64) {
	if c == nil || !t.hasIndexes {
		return
	}
	addDelta := func(key []byte, index uint32, delta int64) {
		deltas := t.countDeltas[string(key)]
		deltas[index] += delta
		t.countDeltas[string(key)] = deltas
	}
	addDelta(bucketTable.buildKey(buildCaseKey(c)[1:bucketPrefixSize]), c.Category, sign)
	addDelta(buildReportCountKey(c.ReportedUnixMs/minuteMs*minuteMs), 0, sign*int64(c.ReportCount))
}

func (t *transaction) flushCounts() {
	for _, key := range slices.Sorted(maps.Keys(t.countDeltas)) {
		var encoded []byte
		updated := decodeCounts(t.getBytes([]byte(key)))
		for index, delta := range t.countDeltas[key] {
			updated[index] += delta
			encoded = binary.AppendVarint(encoded, updated[index])
		}
		if updated == (counts{}) {
			t.deleteKey([]byte(key))
		} else {
			t.putBytes([]byte(key), encoded)
		}
	}
}

func buildReportCountKey(unixMs uint64) []byte {
	return reportCountTable.buildKey(encodeUint64(unixMs))
}

// keyRange holds the keys of caseTable from start to before end.
type keyRange struct{ start, end []byte }

// scanBuckets yields the part of each bucket that is within bounds, and the counts of the whole bucket.
func (v *View) scanBuckets(bounds keyRange) iter.Seq2[keyRange, counts] {
	return func(yield func(keyRange, counts) bool) {
		start := bucketTable.buildKey(bounds.start[1:min(len(bounds.start), bucketPrefixSize)])
		for key, value := range v.scanRange(start, bucketTable.buildKey(bounds.end[1:])) {
			prefix := caseTable.buildKey(key[1:])
			part := keyRange{
				slices.MaxFunc([][]byte{prefix, bounds.start}, slices.Compare),
				slices.MinFunc([][]byte{computePrefixEnd(prefix), bounds.end}, slices.Compare),
			}
			if !yield(part, decodeCounts(value)) {
				return
			}
		}
	}
}

// countOverdueCases reads the keys of only the bucket that contains nowUnixMs.
func (v *View) countOverdueCases(nowUnixMs uint64) (overdueCount uint64) {
	for _, state := range []hushpb.CaseState{stateEscalated, stateOpen} {
		end := buildTimePrefix(state, nowUnixMs)
		lastBucket := end[:bucketPrefixSize]
		for _, value := range v.scanRange(bucketTable.buildKey([]byte{byte(state)}), bucketTable.buildKey(lastBucket[1:])) {
			overdueCount += uint64(decodeCounts(value).countCategory(0))
		}
		for range v.reader.Scan(lastBucket, end) {
			overdueCount++
		}
	}
	return overdueCount
}

// indexCases builds the summaries and sentOrderTable, and adds the category to each row of the queue.
func (t *transaction) indexCases() {
	for _, value := range t.scanPrefix(caseTable.buildKey()) {
		indexed := decode[hushpb.Case](t.View, value)
		t.countCase(indexed, 1)
		t.indexSentOrder(nil, indexed)
	}
	for key, caseKey := range t.scanPrefix(queueTable.buildKey()) {
		t.putQueueRow(key, get[hushpb.Case](t.View, caseKey))
	}
}
