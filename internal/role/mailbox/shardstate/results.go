package shardstate

import (
	"crypto/ed25519"
	"slices"
	"sort"

	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/reportwire"
	"hushmarket.example/hush/internal/replica/kv"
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
	return view{m, round, m.findFirstIndex(subtractRounds(round, c.LifetimeRounds)), m.findFirstIndex(round + 1)}
}

// findFirstIndex returns the first index whose round is at least minRound, or m.end.
func (m *mailbox) findFirstIndex(minRound uint64) uint64 {
	if minRound <= m.minRound {
		return m.first
	} else if minRound > m.getLastLink().round {
		return m.end
	}
	return searchIndexes(m.first, m.end, func(index uint64) bool { return m.loadLink(index).round >= minRound })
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

const signatureBatchSize = 64

// blankSignature reserves the end of an encoded result until its batch is signed.
var blankSignature = make([]byte, ed25519.SignatureSize)

// selection is the result of an operation, without the bytes of its records.
type selection struct {
	operation   *Operation
	recordCount uint64
	// links have consecutive indexes from firstIndex. firstPosition is that of links[0], or zero.
	links         []link
	firstIndex    uint64
	firstPosition position
	// acknowledgement is set once the result is encoded, if it needs a signature.
	acknowledgement *hushpb.ReportAcknowledgement
}

// ComputeResults answers the operations of a round that is among the head's committed rounds. It reads the mailboxes
// in address order and then the records in log order, so it loads each file and block about once.
func (c Config) ComputeResults(reader *kv.Reader, round uint64, input *Input, sign SignFunc) dataflow.Parts {
	selections := make([]selection, len(input.Operations))
	for index := range selections {
		selections[index].operation = &input.Operations[index]
	}
	kv.RunParallel(reader, selections, func(reader *kv.Reader, selections []selection) {
		var current view
		for index, next := range selections {
			if index == 0 || next.operation.Address != current.mailbox.address {
				current = c.newView(loadMailbox(reader, next.operation.Address), round)
			}
			selections[index] = c.selectLinks(current, next.operation)
		}
	})
	selections = sortByPrefix(selections, func(s *selection) uint64 { return s.firstPosition.getApproximateOrder() }, func(_, _ *selection) int { return 0 })

	parts := input.AllocateResults()
	kv.RunParallel(reader, selections, func(reader *kv.Reader, selections []selection) {
		var encoded []byte
		for index, next := range selections {
			encoded, selections[index].acknowledgement = c.appendResult(encoded[:0], reader, next)
			parts[next.operation.part].Elements[next.operation.position] = slices.Concat(next.operation.element[:dataflow.InputIndexSize], encoded)
		}
	})
	signResults(parts, slices.DeleteFunc(selections, func(s selection) bool { return s.acknowledgement == nil }), sign)
	return parts
}

// signResults replaces the blankSignature of each selection's element in parts.
func signResults(parts dataflow.Parts, selections []selection, sign SignFunc) {
	batches := slices.Collect(slices.Chunk(selections, signatureBatchSize))
	parallel.RunTasks(len(batches), func(batchIndex int) {
		batch := batches[batchIndex]
		acknowledgements := make([]*hushpb.ReportAcknowledgement, len(batch))
		for index, next := range batch {
			acknowledgements[index] = next.acknowledgement
		}
		for index, signed := range sign(acknowledgements) {
			element := parts[batch[index].operation.part].Elements[batch[index].operation.position]
			copy(element[len(element)-len(blankSignature):], signed.Signature)
		}
	})
}

func (c Config) selectLinks(v view, operation *Operation) selection {
	m, s, end := v.mailbox, selection{operation: operation}, uint64(0)
	if v.first < v.end {
		s.recordCount = m.loadPublicIndex(v.end-1) + 1
	}
	switch pageSize := uint64(c.Layout.RecordsPerReply); operation.Kind {
	case onion.OperationRead:
		s.firstIndex = searchIndexes(v.first, v.end, func(index uint64) bool { return m.loadPublicIndex(index) >= operation.StartIndex })
		end = min(v.end, s.firstIndex+pageSize)
	case onion.OperationReadNewest:
		if operation.PageIndex <= (v.end-v.first)/pageSize {
			end = v.end - operation.PageIndex*pageSize
			s.firstIndex = end - min(end-v.first, pageSize)
		}
	default:
		if index, found := c.findRecord(m, operation.WriteID, v.round); found {
			s.firstIndex, end = index, index+1
		}
	}
	for index := s.firstIndex; index < end; index++ {
		s.links = append(s.links, m.loadLink(index))
		s.firstPosition = s.links[0].position
	}
	return s
}

// appendResult encodes a result. If acknowledgement is not nil, the encoding ends with blankSignature.
func (c Config) appendResult(destination []byte, reader *kv.Reader, s selection) (encoded []byte, acknowledgement *hushpb.ReportAcknowledgement) {
	result := &onion.Result{RecordCount: s.recordCount}
	switch {
	case s.operation.Kind == onion.OperationRead, s.operation.Kind == onion.OperationReadNewest:
		result.Kind = onion.ResultRecords
		for offset, linked := range s.links {
			body, trailer := c.splitRecord(slices.Clone(c.loadRecord(reader, linked.position)))
			result.Records = append(result.Records, onion.Record{
				Index: linked.getPublicIndex(s.firstIndex + uint64(offset)), Round: linked.round, WriteID: linked.writeID, Body: body, Trailer: trailer,
			})
		}
	case len(s.links) > 0:
		stored := c.loadRecord(reader, s.firstPosition)
		body, trailer := c.splitRecord(stored)
		result.Kind, result.Round, result.Trailer = onion.ResultStored, s.firstPosition.round, trailer
		// Only the records that assembleReport would stream are signed. Otherwise a reporter could
		// displace a fragment with another write, and hold a proof that moderation ignored the report.
		if s.firstIndex < stored.getFragmentCount() {
			result.Signature, acknowledgement = blankSignature, reportwire.NewAcknowledgement(s.operation.Address, body, result.Round)
		}
	case s.operation.Kind == onion.OperationQuery:
		result.Kind = onion.ResultAbsent
	default:
		result.Kind = onion.ResultRefused
	}
	encoded, err := c.Layout.AppendResult(destination, result)
	reader.SetError(err)
	return encoded, acknowledgement
}
