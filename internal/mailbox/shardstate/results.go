package shardstate

import (
	"bytes"
	"crypto/ed25519"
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
	mailbox *mailbox
	round   uint64
	// The visible indexes are [first, end).
	first, end uint64
}

func (c Config) newView(m *mailbox, round uint64) view {
	findFirstIndex := func(minRound uint64) uint64 {
		if minRound <= m.minRound {
			return m.first
		} else if minRound > m.getLastLink().round {
			return m.end
		}
		return searchIndexes(m.first, m.end, func(index uint64) bool { return m.loadLink(index).round >= minRound })
	}
	return view{m, round, findFirstIndex(subtractRounds(round, c.LifetimeRounds)), findFirstIndex(round + 1)}
}

func (m *mailbox) loadPublicIndex(index uint64) uint64 {
	if m.getLastLink().lossRound == 0 {
		return index
	}
	return m.loadLink(index).getPublicIndex(index)
}

// searchIndexes returns the first index in [first, end) that satisfies a monotonic condition, or end.
func searchIndexes(first, end uint64, condition func(index uint64) bool) uint64 {
	return first + uint64(sort.Search(int(end-first), func(offset int) bool { return condition(first + uint64(offset)) }))
}

// findRecord returns the index of the first record with a write ID that is visible in round.
func (c Config) findRecord(m *mailbox, id writeID, round uint64) (index uint64, found bool) {
	for _, index := range m.listWriteIndexes(id) {
		if storedRound := m.loadLink(index).round; subtractRounds(round, c.LifetimeRounds) <= storedRound && storedRound <= round {
			return index, true
		}
	}
	return 0, false
}

// SignFunc signs each acknowledgement for the mailbox operator. It must be deterministic and safe for concurrent use.
type SignFunc func([]*hushpb.ReportAcknowledgement) []*hushpb.Signed

// blankSignature reserves the end of an encoded result until its batch is signed.
var blankSignature = make([]byte, ed25519.SignatureSize)

// ComputeResults answers the operations of a round that is among the head's committed rounds.
// Equal operations are adjacent in input, so each worker reads a hot mailbox once.
func (c Config) ComputeResults(reader *kv.Reader, round uint64, input *Input, sign SignFunc) dataflow.Parts {
	parts := make(dataflow.Parts, len(input.partSizes))
	for index, size := range input.partSizes {
		parts[index].Elements = make([][]byte, size)
	}
	kv.RunParallel(reader, input.Operations, func(reader *kv.Reader, operations []Operation) {
		var current view
		var encoded []byte
		var acknowledgement *hushpb.ReportAcknowledgement
		var acknowledgements []*hushpb.ReportAcknowledgement
		var signatures [][]byte
		for index := range operations {
			operation := &operations[index]
			isNewAddress := index == 0 || operation.Address != current.mailbox.address
			if isNewAddress {
				current = c.newView(loadMailbox(reader, operation.Address), round)
			}
			if isNewAddress || !bytes.Equal(operation.getContent(), operations[index-1].getContent()) {
				encoded, acknowledgement = c.appendResult(encoded[:0], current, operation)
			}
			element := slices.Concat(operation.element[:dataflow.InputIndexSize], encoded)
			if parts[operation.part].Elements[operation.position] = element; acknowledgement != nil {
				acknowledgements, signatures = append(acknowledgements, acknowledgement), append(signatures, element[len(element)-len(blankSignature):])
			}
		}
		if len(acknowledgements) > 0 {
			for index, signed := range sign(acknowledgements) {
				copy(signatures[index], signed.Signature)
			}
		}
	})
	return parts
}

// appendResult encodes the result of operation. If acknowledgement is not nil, the encoding ends with blankSignature.
func (c Config) appendResult(destination []byte, v view, operation *Operation) (encoded []byte, acknowledgement *hushpb.ReportAcknowledgement) {
	m, result := v.mailbox, new(onion.Result)
	if v.first < v.end {
		result.RecordCount = m.loadPublicIndex(v.end-1) + 1
	}
	if operation.Kind == onion.OperationRead {
		result.Kind = onion.ResultRecords
		first := searchIndexes(v.first, v.end, func(index uint64) bool { return m.loadPublicIndex(index) >= operation.StartIndex })
		for index := first; index < v.end && len(result.Records) < c.Layout.RecordsPerReply; index++ {
			linked := m.loadLink(index)
			body, trailer := c.splitRecord(slices.Clone(c.loadRecord(m.reader, linked.position)))
			result.Records = append(result.Records, onion.Record{
				Index: linked.getPublicIndex(index), Round: linked.round, WriteID: linked.writeID, Body: body, Trailer: trailer,
			})
		}
	} else if index, found := c.findRecord(m, operation.WriteID, v.round); found {
		linked := m.loadLink(index)
		stored := c.loadRecord(m.reader, linked.position)
		body, trailer := c.splitRecord(stored)
		result.Kind, result.Round, result.Trailer = onion.ResultStored, linked.round, trailer
		// Only the records that assembleReport would stream are signed. Otherwise a reporter could
		// displace a fragment with another write, and hold a proof that moderation ignored the report.
		if index < stored.getFragmentCount() {
			result.Signature, acknowledgement = blankSignature, reportwire.NewAcknowledgement(m.address, body, linked.round)
		}
	} else if operation.Kind == onion.OperationQuery {
		result.Kind = onion.ResultAbsent
	}
	encoded, err := c.Layout.AppendResult(destination, result)
	m.reader.SetError(err)
	return encoded, acknowledgement
}
