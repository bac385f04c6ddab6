package channel

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/client/internal/store"
	"hushmarket.example/hush/onion"
)

const (
	testPageSize = 3
	testBodySize = 64
)

// mailboxModel is one mailbox, a reader's Cursor, and what that reader has stored and shown.
type mailboxModel struct {
	mailbox Mailbox
	round   uint64
	records []onion.Record
	// envelopeCount envelopes have been written. Each starts with its number.
	envelopeCount uint64

	cursor        *Cursor
	storedRecords map[uint64][]byte
	// heads and tails are the fragments that the reader has consumed in order, and not yet assembled.
	heads []Fragment
	tails map[Digest]*Fragment
	// shownNumbers lists the envelopes in the order in which they were shown.
	shownNumbers []uint64
}

func newMailboxModel() *mailboxModel {
	period := Period{0, 1 << 30}
	return &mailboxModel{
		mailbox: Mailbox{Period: period}, cursor: &Cursor{Period: period}, storedRecords: map[uint64][]byte{}, tails: map[Digest]*Fragment{},
	}
}

func (m *mailboxModel) writeEnvelope(fragmentCount int) {
	envelope := binary.BigEndian.AppendUint64(nil, m.envelopeCount)
	envelope = append(envelope, make([]byte, (fragmentCount-1)*(testBodySize-8))...)
	for _, fragment := range Split(envelope, testBodySize, false) {
		writeID, body := m.mailbox.Seal(fragment, 0, testBodySize)
		m.records = append(m.records, onion.Record{Index: uint64(len(m.records)), Round: m.round, WriteID: writeID, Body: body})
	}
	m.envelopeCount++
}

func (m *mailboxModel) answerRead(read Read) *onion.Result {
	start := min(int(read.StartIndex), len(m.records))
	end := min(start+testPageSize, len(m.records))
	if read.IsFromEnd {
		end = max(len(m.records)-int(read.PageIndex)*testPageSize, 0)
		start = max(end-testPageSize, 0)
	}
	return &onion.Result{Kind: onion.ResultRecords, RecordCount: uint64(len(m.records)), Records: m.records[start:end]}
}

// startReads fills slotCount slots as the client does: the needed reads, and then spare ones.
func (m *mailboxModel) startReads(slotCount int) (reads []Read) {
	for len(reads) < slotCount && m.cursor.CountPending() > 0 {
		read, ok := m.cursor.StartNewestRead(testPageSize, nil)
		if !ok {
			read, ok = m.cursor.StartSpareRead(testPageSize, 40)
		}
		if !ok {
			break
		}
		reads = append(reads, read)
	}
	return reads
}

// commitRecords is one transaction of the reader. judgeEnvelope decides which envelopes are shown ahead of their turn.
func (m *mailboxModel) commitRecords(judgeEnvelope func() Verdict) {
	for next := m.cursor.PeekRecord(); next != nil; next = m.cursor.PeekRecord() {
		if fragment, ok := m.mailbox.Open(next.WriteID, next.Body); ok && fragment.IsHead {
			m.heads = append(m.heads, fragment)
		} else if ok {
			m.tails[fragment.ComputeDigest()] = &fragment
		}
		m.cursor.ConsumeRecord()
	}
	m.heads = slices.DeleteFunc(m.heads, func(head Fragment) bool {
		envelope, missing := Assemble(head, func(digest Digest) *Fragment { return m.tails[digest] })
		if missing == nil {
			m.shownNumbers = append(m.shownNumbers, binary.BigEndian.Uint64(envelope))
		}
		return missing == nil
	})
	m.cursor.ProcessAhead(m.mailbox, func(envelope Envelope) Verdict {
		verdict := judgeEnvelope()
		if verdict == VerdictProcessed {
			m.shownNumbers = append(m.shownNumbers, binary.BigEndian.Uint64(envelope.Data))
		}
		return verdict
	})
	for _, index := range m.cursor.TakeDroppedIndexes() {
		delete(m.storedRecords, index)
	}
	for _, record := range m.cursor.TakeUnstoredRecords(m.round) {
		m.storedRecords[record.Index] = store.Encode(record)
	}
}

// restartReader keeps only what has been stored.
func (m *mailboxModel) restartReader(t interface{ Fatal(...any) }) {
	encoded := store.Encode(m.cursor)
	m.cursor = new(Cursor)
	if err := store.Decode(encoded, m.cursor); err != nil {
		t.Fatal(err)
	}
	for _, index := range slices.Sorted(maps.Keys(m.storedRecords)) {
		record := new(onion.Record)
		if err := store.Decode(m.storedRecords[index], record); err != nil {
			t.Fatal(err)
		}
		m.cursor.RestoreRecords([]*onion.Record{record})
	}
}

// runRound answers slotCount slots at once, and returns how many were used.
func (m *mailboxModel) runRound(slotCount int) int {
	reads := m.startReads(slotCount)
	for _, read := range reads {
		m.cursor.FinishRead(read, m.round, m.answerRead(read))
	}
	m.commitRecords(func() Verdict { return VerdictProcessed })
	m.round++
	return len(reads)
}

// newBacklogModel has a reader whose digest has listed a mailbox of envelopeCount records.
func newBacklogModel(envelopeCount int) *mailboxModel {
	m := newMailboxModel()
	for m.round = 1; len(m.records) < envelopeCount; {
		m.writeEnvelope(1)
	}
	m.cursor.AddProbe(1, 1)
	return m
}

func TestNewestFirstShowsEachEnvelopeOnce(t *testing.T) {
	type reply struct {
		read   Read
		round  uint64
		result *onion.Result
	}
	rapid.Check(t, func(t *rapid.T) {
		const faultyRoundCount = 25
		m := newMailboxModel()
		var replies []reply
		for m.round = 1; m.round <= faultyRoundCount || m.cursor.CountPending() > 0; m.round++ {
			if m.round > 1000 {
				t.Fatalf("the cursor is still pending: %+v", m.cursor)
			}
			drawCount := func(label string, limit int) int {
				if m.round > faultyRoundCount {
					return 0
				}
				return rapid.IntRange(0, limit).Draw(t, label)
			}
			writeCount := drawCount("writeCount", 12)
			for range writeCount {
				m.writeEnvelope(1 + drawCount("extraFragmentCount", 2))
			}
			// A digest or hints announce the round. Either may be false.
			hintCount := drawCount("hintCount", 3)
			for range hintCount {
				m.cursor.AddHint(m.round)
			}
			if hintCount == 0 && writeCount+drawCount("isFalseMatch", 1) > 0 {
				m.cursor.AddProbe(m.round, m.round)
			}
			for _, read := range m.startReads(8 - drawCount("unavailableSlotCount", 8)) {
				result := m.answerRead(read)
				if drawCount("isLost", 3) == 3 {
					result = &onion.Result{}
				}
				replies = append(replies, reply{read, m.round, result})
			}
			for delayedCount := drawCount("delayedCount", 6); len(replies) > delayedCount; {
				position := drawCount("position", len(replies)-1)
				m.cursor.FinishRead(replies[position].read, replies[position].round, replies[position].result)
				replies = slices.Delete(replies, position, position+1)
			}
			m.commitRecords(func() Verdict { return Verdict(drawCount("verdict", int(VerdictProcessed))) })
			if next := m.cursor.NextIndex; next < uint64(len(m.records)) &&
				(m.cursor.CountPending() == 0 || m.cursor.OldestRound > m.records[next].Round) {
				t.Fatalf("the cursor %+v misses the record %+v", m.cursor, m.records[next])
			}
			if bufferedCount := m.cursor.CountBuffered(); drawCount("isRestarted", 4) == 4 {
				if m.restartReader(t); m.cursor.CountBuffered() != bufferedCount {
					t.Fatalf("%d records are buffered after a restart, expected %d", m.cursor.CountBuffered(), bufferedCount)
				}
				replies = nil
			}
		}
		shown := slices.Sorted(slices.Values(m.shownNumbers))
		if uint64(len(shown)) != m.envelopeCount || len(slices.Compact(shown)) != len(m.shownNumbers) || len(m.storedRecords) != 0 {
			t.Fatalf("the reader showed %v of %d envelopes, and still stores %d records", m.shownNumbers, m.envelopeCount, len(m.storedRecords))
		}
	})
}

func TestOneRoundFetchesTheNewestPagesOfAnUnknownBacklog(t *testing.T) {
	m := newBacklogModel(100)
	m.runRound(20)
	if first, count := m.shownNumbers[0], len(m.shownNumbers); first != 40 || count != 60 {
		t.Fatalf("the reader showed %d envelopes from number %d on, expected 60 from number 40 on", count, first)
	}
	if readCount := m.runRound(20); readCount != 14 || m.cursor.CountPending() != 0 {
		t.Fatalf("the second round had %d reads and left %d records, expected 14 and 0", readCount, m.cursor.CountPending())
	}
}

// The exit could otherwise link the reads to those of the member's previous connection.
func TestReadsOfABacklogDoNotNameWhereTheLastEnded(t *testing.T) {
	listReads := func(nextIndex uint64) (reads []Read) {
		m := newBacklogModel(100)
		for m.cursor.NextIndex = nextIndex; m.cursor.CountPending() > 0; m.commitRecords(func() Verdict { return VerdictProcessed }) {
			read := m.startReads(1)[0]
			if m.cursor.FinishRead(read, m.round, m.answerRead(read)); read.IsFromEnd {
				read = Read{IsFromEnd: true, PageIndex: read.PageIndex} // Only that is sent.
			}
			reads = append(reads, read)
		}
		return reads
	}
	for _, nextIndex := range []uint64{89, 90} {
		if reads, expected := listReads(nextIndex), listReads(88); !slices.Equal(reads, expected) {
			t.Errorf("the reads from index %d are %v, expected %v", nextIndex, reads, expected)
		}
	}
}

func TestBacklogShrinksWhileEachSlotHasANewRecord(t *testing.T) {
	m := newBacklogModel(90)
	for range 62 {
		m.writeEnvelope(1)
		m.cursor.AddHint(m.round)
		m.runRound(1)
		if newest := m.envelopeCount - 1; !slices.Contains(m.shownNumbers, newest) && !slices.Contains(m.shownNumbers, newest-1) {
			t.Fatalf("envelope %d has waited for more than one slot", newest-1)
		}
	}
	if missingCount := m.cursor.CountMissing(); missingCount > 1 {
		t.Fatalf("%d records are missing, expected at most 1", missingCount)
	}
}

func TestBufferIsBoundedAndALongerBacklogIsStillRead(t *testing.T) {
	const envelopeCount = 2 * MaxBufferedCount
	m := newBacklogModel(envelopeCount)
	readCount := 0
	for m.cursor.CountPending() > 0 && readCount < envelopeCount {
		if readCount += m.runRound(40); m.cursor.CountBuffered() > MaxBufferedCount+readWindow {
			t.Fatalf("%d records are buffered", m.cursor.CountBuffered())
		}
	}
	if len(m.shownNumbers) != envelopeCount || readCount > envelopeCount/testPageSize+50 {
		t.Fatalf("the reader showed %d of %d envelopes with %d reads", len(m.shownNumbers), envelopeCount, readCount)
	}
}

// An index that is guessed from the hints would name the cursor, and fetch records that a page from the end fetches too.
func TestHintsAfterAProbeAreReadFromTheEnd(t *testing.T) {
	const backlogCount, hintCount = 20, 7
	m := newBacklogModel(backlogCount)
	for m.round++; len(m.records) < backlogCount+hintCount; m.round++ {
		m.writeEnvelope(1)
		m.cursor.AddHint(m.round)
	}
	reads := m.startReads((backlogCount + hintCount) / testPageSize)
	for position, read := range reads {
		if !read.IsFromEnd || read.PageIndex != uint64(position) {
			t.Errorf("read %d is %+v, expected page %d from the end", position, read, position)
		}
		m.cursor.FinishRead(read, m.round, m.answerRead(read))
	}
	if missingCount := m.cursor.CountMissing(); missingCount != 0 {
		t.Errorf("%d records are missing after %d pages, expected 0", missingCount, len(reads))
	}
}
