package mailbox_test

import (
	"bytes"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/mailboxtest"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func encodeElement(t *testing.T, layout onion.Layout, operation onion.Operation) dataflow.Parts {
	element := make([]byte, dataflow.InputIndexSize+layout.OperationSize())
	testutil.RequireNoError(t, layout.EncodeOperation(element[dataflow.InputIndexSize:], &operation))
	if operation.Kind == onion.OperationWrite {
		element = append(element, make([]byte, layout.TrailerSize)...)
	}
	return dataflow.Parts{{Elements: [][]byte{element}}}
}

// Round r stores record r - 1. Every page is computed after the last round, when the oldest records have expired.
func TestNewestPagesShowEachVisibleRecordOnceAsOfTheirRound(t *testing.T) {
	const lastRound, pageSize = 20, 3
	shard := newShardMachine(t, 1)
	for round := range uint64(lastRound) {
		body := bytes.Repeat([]byte{byte(round)}, shard.config.Layout.RecordBodySize)
		write := onion.Operation{Kind: onion.OperationWrite, WriteID: [onion.WriteIDSize]byte(body), Body: body}
		shard.commitRound(round+1, encodeElement(t, shard.config.Layout, write))
	}
	config := shard.config
	config.Layout.Class, config.Layout.RecordsPerReply = onion.ClassRead, pageSize
	for asOf := uint64(1); asOf <= lastRound; asOf++ {
		firstIndex := asOf - min(asOf, config.LifetimeRounds+1)
		for pageIndex := range uint64(lastRound) {
			read := onion.Operation{Kind: onion.OperationReadNewest, PageIndex: pageIndex}
			input := testutil.RequireValue(config.ParseInput(encodeElement(t, config.Layout, read)))
			parts := mailboxtest.ReadState(shard.Machine, func(reader *kv.Reader) dataflow.Parts {
				return config.ComputeResults(reader, asOf, input, nil)
			})
			var page onion.Result
			testutil.RequireNoError(t, config.Layout.ParseResult(parts[0].Elements[0][dataflow.InputIndexSize:], &page))
			var actual, expected []uint64
			for _, record := range page.Records {
				actual = append(actual, uint64(record.Body[0]))
			}
			for index := firstIndex; index < asOf; index++ {
				if (asOf-1-index)/pageSize == pageIndex {
					expected = append(expected, index)
				}
			}
			if page.Kind != onion.ResultRecords || page.RecordCount != asOf || !slices.Equal(actual, expected) {
				t.Fatalf("page %d as of round %d has records %v of %d, expected %v", pageIndex, asOf, actual, page.RecordCount, expected)
			}
		}
	}
}
