package client

import (
	"bytes"
	"slices"
	"time"

	"hushmarket.example/hush/internal/client/liverows"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// simulatedFront replaces session.Live and the servers of live reads. Rows, hints and signatures are real. It
// keeps its windows when the servers are rolled back, as a front that replays lost rows would.
type simulatedFront struct {
	// addedRows holds the current round's rows, and windows the segments, by bucket.
	addedRows   map[uint32][]live.Row
	windows     map[uint32][]simulatedSegment
	connections map[*member]*simulatedConnection
	// chooseFault may be nil.
	chooseFault func(*member) liveFault
}

type simulatedSegment struct {
	round uint64
	hints []byte
	rows  [][]byte
}

type simulatedConnection struct {
	client    *Client
	table     liverows.Table
	lastRound uint64
}

// liveFault is what happens to one member's live reads in one round.
type liveFault int

const (
	liveFaultNone liveFault = iota
	liveFaultDisconnected
	liveFaultAnswerLost
	liveFaultAnswerEmpty
	liveFaultAnswerCorrupted
	liveFaultHintsCorrupted
	liveFaultKeysWithheld
	liveFaultCount
)

func (s *simulation) enableLiveReads() {
	s.front = &simulatedFront{
		addedRows: map[uint32][]live.Row{}, windows: map[uint32][]simulatedSegment{}, connections: map[*member]*simulatedConnection{},
	}
}

// addLiveRow takes a write that has just been stored.
func (s *simulation) addLiveRow(write onion.Operation) {
	if s.front == nil {
		return
	}
	records := s.mailboxes[write.Address]
	ordinal := len(records) - 1 - slices.IndexFunc(records, func(record onion.Record) bool { return record.Round == s.round })
	s.front.addedRows[write.Bucket] = append(s.front.addedRows[write.Bucket],
		live.Row{Address: write.Address, Ordinal: ordinal, Record: records[len(records)-1]})
}

func (s *simulation) deriveRoundKey(round uint64) live.RoundKey {
	return live.DeriveRoundKey(s.network, s.identityKeys[directory.Mailbox], round)
}

func (s *simulation) publishSegments() {
	if s.front == nil {
		return
	}
	round := live.RoundContext{Network: s.network, Round: s.round, Key: s.deriveRoundKey(s.round), DirectoryDigest: s.keys.Digest}
	computeHint := func(row live.Row) []byte {
		hint := live.DeriveHintKey(row.Address).ComputeHint(s.round, row.Ordinal)
		return hint[:]
	}
	for bucket, limits := range map[uint32]live.Limits{0: live.BucketLimits, onion.BucketBroadcast: live.BroadcastLimits} {
		rows := s.front.addedRows[bucket]
		slices.SortFunc(rows, func(a, b live.Row) int { return bytes.Compare(computeHint(a), computeHint(b)) })
		segment := simulatedSegment{round: s.round}
		for _, row := range rows[:min(len(rows), limits.SegmentRowCount)] {
			row.RecordCount = getRecordCount(s.mailboxes[row.Address])
			segment.hints = append(segment.hints, computeHint(row)...)
			segment.rows = append(segment.rows, round.SealRows(s.identityKeys[directory.Mailbox], []live.Row{row}))
		}
		s.front.windows[bucket] = live.TrimWindow(append(s.front.windows[bucket], segment), limits, func(segment simulatedSegment) int {
			return len(segment.rows)
		})
	}
	clear(s.front.addedRows)
}

// serveLiveReads runs one offer, query and answer.
func (s *simulation) serveLiveReads(m *member) {
	if s.front == nil {
		return
	}
	injected := liveFaultNone
	if s.front.chooseFault != nil {
		injected = s.front.chooseFault(m)
	}
	if m.readers.Live.IsEnabled = !m.env.Connection.IsBackground; m.env.Connection.IsBackground || injected == liveFaultDisconnected {
		return
	}
	connection := s.front.connections[m]
	if connection == nil || connection.client != m.Client || connection.lastRound+1 != s.round {
		connection = &simulatedConnection{client: m.Client}
		s.front.connections[m] = connection
	}
	offer, outcomes, tableRows := s.buildOffer(connection.lastRound, injected)
	connection.lastRound = s.round
	testutil.PanicOnError(connection.table.AddOffer(offer, time.Time{}))
	tracker := m.readers.Live.Tracker
	selection := tracker.MatchOffer(&connection.table, true)

	answer, query := &hushpb.LiveAnswer{Round: s.round}, live.Query{}
	for slot, position := range selection.ListPositions() {
		row := make([]byte, live.GetRowSize(s.network.OnionLayout))
		if position != live.NoRow {
			copy(row, tableRows[position])
		}
		if injected == liveFaultAnswerCorrupted {
			row[100] ^= 1
		}
		if query.UnmaskRow(slot, row); injected != liveFaultAnswerEmpty { // Masking is its own inverse.
			answer.Rows = append(answer.Rows, row...)
		}
	}
	needsOpening := injected != liveFaultAnswerLost && tracker.AddAnswer(&selection, query, answer, time.Time{})
	if injected != liveFaultKeysWithheld && tracker.AddOutcomes(outcomes) || needsOpening {
		tracker.OpenRows(m.receive.LiveReceiver.HandleLiveRecords)
	}
}

// buildOffer offers the segments after lastRound. tableRows holds the whole table.
func (s *simulation) buildOffer(
	lastRound uint64, injected liveFault,
) (offer *hushpb.LiveOffer, outcomes []*hushpb.LiveOutcome, tableRows [][]byte) {
	listHints := func(bucket uint32) (offered []*hushpb.LiveHints) {
		for _, segment := range s.front.windows[bucket] {
			tableRows = append(append(tableRows, segment.rows...), make([][]byte, live.CountTableRows(len(segment.rows))-len(segment.rows))...)
			if segment.round <= lastRound {
				continue
			}
			key := s.deriveRoundKey(segment.round)
			if injected == liveFaultHintsCorrupted {
				segment.hints = make([]byte, len(segment.hints))
			}
			offered = append(offered, &hushpb.LiveHints{Age: s.round - segment.round, Hints: segment.hints})
			outcomes = append(outcomes, &hushpb.LiveOutcome{Round: segment.round, RoundKey: key[:]})
		}
		return offered
	}
	offer = &hushpb.LiveOffer{
		Round: s.round, DirectorySerial: s.keys.Serial, BucketSegments: listHints(0), BroadcastSegments: listHints(onion.BucketBroadcast),
	}
	return offer, outcomes, tableRows
}
