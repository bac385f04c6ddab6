package shardstate

import (
	"bytes"
	"slices"
	"sort"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/hushpb"
	"hushmarket.example/hush/internal/mailbox/kv"
	"hushmarket.example/hush/internal/reportwire"
	"hushmarket.example/hush/onion"
)

// view is a mailbox as of one round. It excludes later records, and expired ones whether or not
// they have been erased yet.
type view struct {
	reader  *kv.Reader
	mailbox address
	// The visible indexes are [first, end). Both are 0 if there are none.
	first, end uint64
	// hasGaps is false if every index equals its public index.
	hasGaps bool
}

func (c Config) newView(reader *kv.Reader, mailbox address, stored extent, round uint64) view {
	findFirstIndex := func(minRound uint64) uint64 {
		if minRound <= stored.minRound {
			return stored.first
		} else if minRound > stored.maxRound {
			return stored.end
		}
		return searchIndexes(stored.first, stored.end, func(index uint64) bool { return loadLink(reader, mailbox, index).round >= minRound })
	}
	first, end := findFirstIndex(subtractRounds(round, c.LifetimeRounds)), findFirstIndex(round+1)
	if first == end {
		first, end = 0, 0
	}
	return view{reader, mailbox, first, end, stored.lossRound != 0 && first < end}
}

func (v view) loadPublicIndex(index uint64) uint64 {
	if !v.hasGaps {
		return index
	}
	return loadLink(v.reader, v.mailbox, index).getPublicIndex(index)
}

// searchIndexes returns the first index in [first, end) that satisfies a monotonic condition, or end.
func searchIndexes(first, end uint64, condition func(index uint64) bool) uint64 {
	return first + uint64(sort.Search(int(end-first), func(offset int) bool { return condition(first + uint64(offset)) }))
}

// findVisible returns the first of indexes that is visible.
func (v view) findVisible(indexes []uint64) (index uint64, found bool) {
	for _, index := range indexes {
		if v.first <= index && index < v.end {
			return index, true
		}
	}
	return 0, false
}

// SignFunc returns the mailbox operator's signature. It must be deterministic and safe for concurrent use.
type SignFunc func(*hushpb.ReportAcknowledgement) []byte

// ComputeResults answers the operations of a round that is among the head's committed rounds.
// Equal operations are adjacent in input, so each worker reads a hot mailbox once.
func (c Config) ComputeResults(reader *kv.Reader, round uint64, input *Input, sign SignFunc) dataflow.Parts {
	parts := make(dataflow.Parts, len(input.partSizes))
	for index, size := range input.partSizes {
		parts[index].Elements = make([][]byte, size)
	}
	kv.RunParallel(reader, input.Operations, func(reader *kv.Reader, operations []*Operation) {
		var mailbox view
		var encoded []byte
		for index, operation := range operations {
			if index == 0 || operation.Address != mailbox.mailbox {
				mailbox = c.newView(reader, operation.Address, loadExtent(reader, operation.Address), round)
			}
			if index == 0 || !bytes.Equal(operation.element[dataflow.InputIndexSize:], operations[index-1].element[dataflow.InputIndexSize:]) {
				var err error
				encoded, err = c.Layout.AppendResult(encoded[:0], c.computeResult(mailbox, operation, sign))
				reader.SetError(err)
			}
			parts[operation.part].Elements[operation.position] = slices.Concat(operation.element[:dataflow.InputIndexSize], encoded)
		}
	})
	return parts
}

func (c Config) computeResult(v view, operation *Operation, sign SignFunc) *onion.Result {
	result := new(onion.Result)
	if v.first < v.end {
		result.RecordCount = v.loadPublicIndex(v.end-1) + 1
	}
	if operation.Kind == onion.OperationRead {
		result.Kind = onion.ResultRecords
		first := searchIndexes(v.first, v.end, func(index uint64) bool { return v.loadPublicIndex(index) >= operation.StartIndex })
		for index := first; index < v.end && len(result.Records) < c.Layout.RecordsPerReply; index++ {
			location := loadLink(v.reader, v.mailbox, index)
			body, trailer := c.splitValue(c.loadRecordValue(v.reader, v.mailbox, location))
			result.Records = append(result.Records, onion.Record{
				Index: location.getPublicIndex(index), Round: location.round, WriteID: location.writeID, Body: body, Trailer: trailer,
			})
		}
	} else if index, found := v.findVisible(loadWriteIndexes(v.reader, v.mailbox, operation.WriteID)); found {
		location := loadLink(v.reader, v.mailbox, index)
		value := c.loadRecordValue(v.reader, v.mailbox, location)
		body, trailer := c.splitValue(value)
		result.Kind, result.Round, result.Trailer = onion.ResultStored, location.round, trailer
		// Only the records that assembleReports would stream are signed. Otherwise a reporter could
		// displace a fragment with another write, and hold a proof that moderation ignored the report.
		if index < uint64(value[fragmentCountOffset]) {
			result.Signature = sign(reportwire.NewAcknowledgement(v.mailbox, body, location.round))
		}
	} else if operation.Kind == onion.OperationQuery {
		result.Kind = onion.ResultAbsent
	}
	return result
}
