package shardstate

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/onion"
)

// A mailbox's own key holds its newest links, so most mailboxes have no other key. Each older link overflows into
// two keys, which are the mailbox's key, a tag and a suffix.
const (
	maxTailLength = 8

	linkTag    = 'l' // index: link
	writeIDTag = 'w' // write ID: the indexes of its overflowed links, ascending. All but the last may be erased
)

// link is the element at one index of a mailbox. Along a mailbox, neither round nor lossRound decreases.
type link struct {
	position
	writeID writeID
	// lossRound is 0, or the last lost round in which the mailbox may have lost earlier records.
	lossRound uint64
}

// maxRoundSizeBits bounds the records that one round can add to a mailbox.
const maxRoundSizeBits = 24

// getPublicIndex returns the index that clients see. After a loss it skips every index that a lost
// record can have had, because a reader that consumed those would otherwise miss as many new records.
func (l link) getPublicIndex(index uint64) uint64 { return l.lossRound<<maxRoundSizeBits + index }

func (l link) appendTo(value []byte) []byte {
	return append(appendNumbers(value, l.round, l.batch, l.offset, l.lossRound), l.writeID[:]...)
}

func parseLink(reader *kv.Reader, value []byte) (l link, remainder []byte) {
	if value = parseNumbers(value, &l.round, &l.batch, &l.offset, &l.lossRound); len(value) < onion.WriteIDSize {
		reader.SetError(errMissingKey)
		return link{}, nil
	}
	l.writeID = writeID(value)
	return l, value[onion.WriteIDSize:]
}

func appendNumbers(value []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		value = binary.AppendUvarint(value, number)
	}
	return value
}

// parseNumbers returns nil if value is malformed.
func parseNumbers(value []byte, numbers ...*uint64) (remainder []byte) {
	for _, number := range numbers {
		parsed, size := binary.Uvarint(value)
		if size <= 0 {
			return nil
		}
		*number, value = parsed, value[size:]
	}
	return value
}

// mailbox is a working copy of a stored mailbox. storeMailbox writes its changes.
type mailbox struct {
	reader  *kv.Reader
	address address
	// Exactly the indexes in [first, end) have a link. Both are 0 in a mailbox that is not stored.
	first, end uint64
	// minRound is at most the round of every link.
	minRound uint64
	// tail holds the last links, and at least one if there are any.
	tail []link
	// obsoleteKeys are those of removed overflowed links.
	obsoleteKeys [][]byte
}

// buildPartitionKey returns the lower bound of a virtual partition's mailbox keys.
func buildPartitionKey(partition int) []byte {
	if partition == dataflow.AddressPartitionCount {
		return []byte{mailboxTable + 1}
	}
	return binary.BigEndian.AppendUint16([]byte{mailboxTable}, uint16(partition<<16/dataflow.AddressPartitionCount))
}

func (m *mailbox) buildKey() []byte {
	return append(append(make([]byte, 0, 64), mailboxTable), m.address[:]...)
}

func (m *mailbox) buildLinkKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(m.buildKey(), linkTag), index)
}

func (m *mailbox) buildWriteIDKey(id writeID) []byte {
	return append(append(m.buildKey(), writeIDTag), id[:]...)
}

func loadMailbox(reader *kv.Reader, mailboxAddress address) *mailbox {
	m := &mailbox{reader: reader, address: mailboxAddress}
	for value := parseNumbers(reader.Get(m.buildKey()), &m.first, &m.end, &m.minRound); len(value) > 0; {
		next, remainder := parseLink(reader, value)
		m.tail, value = append(m.tail, next), remainder
	}
	return m
}

func (t transaction) storeMailbox(m *mailbox) {
	for _, key := range m.obsoleteKeys {
		t.Delete(key)
	}
	if len(m.tail) == 0 {
		t.Delete(m.buildKey())
		return
	}
	for ; len(m.tail) > maxTailLength; m.tail = m.tail[1:] {
		t.Set(m.buildLinkKey(m.getTailIndex()), m.tail[0].appendTo(nil))
		t.Append(m.buildWriteIDKey(m.tail[0].writeID), appendNumbers(nil, m.getTailIndex()))
	}
	value := appendNumbers(make([]byte, 0, 256), m.first, m.end, m.minRound)
	for _, next := range m.tail {
		value = next.appendTo(value)
	}
	t.Set(m.buildKey(), value)
}

func (m *mailbox) getTailIndex() uint64 { return m.end - uint64(len(m.tail)) }

// getLastLink returns the zero link if the mailbox is empty.
func (m *mailbox) getLastLink() link {
	if len(m.tail) == 0 {
		return link{}
	}
	return m.tail[len(m.tail)-1]
}

// loadLink requires an index in [m.first, m.end).
func (m *mailbox) loadLink(index uint64) link {
	if index >= m.getTailIndex() {
		return m.tail[index-m.getTailIndex()]
	}
	overflowed, _ := parseLink(m.reader, m.reader.Get(m.buildLinkKey(index)))
	return overflowed
}

// listWriteIndexes returns the indexes at which a write ID is linked, ascending. There are several
// only if it was written again after it expired and before it was erased. It may omit the links that the current
// command has appended: their write IDs are distinct, and searching them would take quadratic time.
func (m *mailbox) listWriteIndexes(id writeID) (indexes []uint64) {
	if m.first < m.getTailIndex() {
		for value := m.reader.Get(m.buildWriteIDKey(id)); len(value) > 0; {
			var index uint64
			if value = parseNumbers(value, &index); index >= m.first {
				indexes = append(indexes, index)
			}
		}
	}
	for offset, next := range m.tail[:min(len(m.tail), maxTailLength)] {
		if next.writeID == id {
			indexes = append(indexes, m.getTailIndex()+uint64(offset))
		}
	}
	return indexes
}

func (m *mailbox) appendLink(next link) {
	if m.first == m.end {
		m.minRound = next.round
	}
	m.tail, m.end = append(m.tail, next), m.end+1
}

// removeFirstLink removes the first link, if there is one and its round is below endRound.
func (m *mailbox) removeFirstLink(endRound uint64) {
	if m.first == m.end {
		return
	}
	oldest := m.loadLink(m.first)
	if oldest.round >= endRound {
		return
	}
	if m.first, m.minRound = m.first+1, oldest.round; m.first > m.getTailIndex() {
		m.tail = m.tail[1:]
		return
	}
	m.obsoleteKeys = append(m.obsoleteKeys, m.buildLinkKey(m.first-1))
	if indexes := m.listWriteIndexes(oldest.writeID); len(indexes) == 0 || indexes[0] >= m.getTailIndex() {
		m.obsoleteKeys = append(m.obsoleteKeys, m.buildWriteIDKey(oldest.writeID))
	}
}

// resetLinks removes every link. The next one gets nextIndex.
func (m *mailbox) resetLinks(nextIndex uint64) {
	for m.first < m.end {
		m.removeFirstLink(math.MaxUint64)
	}
	m.first, m.end = nextIndex, nextIndex
}

// truncateLinks removes the links from endIndex on, which is in [m.first, m.end).
func (m *mailbox) truncateLinks(endIndex uint64) {
	var retained []link
	for index := m.first; index < endIndex; index++ {
		retained = append(retained, m.loadLink(index))
	}
	m.resetLinks(m.first)
	for _, next := range retained {
		m.appendLink(next)
	}
}

// change describes a record that a command links or unlinks.
type change struct {
	address address
	link
	fragmentCount uint64 // in a commit
	report        []byte // in a commit: the report that the record completes
	index         uint64 // in an import
}

// updateMailboxes sorts changes stably by address, applies each to its mailbox, and stores the mailboxes. Different
// mailboxes are updated in parallel, because their lookups may go to disk.
func (t transaction) updateMailboxes(changes []*change, apply func(*mailbox, *change)) {
	type task struct {
		changes []*change
		mailbox *mailbox
	}
	slices.SortStableFunc(changes, func(a, b *change) int { return bytes.Compare(a.address[:], b.address[:]) })
	tasks := make([]task, 0, len(changes))
	for start, end := 0, 1; start < len(changes); end++ {
		if end == len(changes) || changes[end].address != changes[start].address {
			tasks, start = append(tasks, task{changes: changes[start:end]}), end
		}
	}
	kv.RunParallel(t.Reader, tasks, func(reader *kv.Reader, tasks []task) {
		for index, task := range tasks {
			tasks[index].mailbox = loadMailbox(reader, task.changes[0].address)
			for _, next := range task.changes {
				apply(tasks[index].mailbox, next)
			}
		}
	})
	for _, task := range tasks {
		t.storeMailbox(task.mailbox)
	}
}
