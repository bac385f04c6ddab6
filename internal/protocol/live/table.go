package live

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"hushmarket.example/hush/internal/crypto/xorpir"
)

// Limits bounds the rows of a kind of segment, and of a window of them. A window of minWindowSegmentCount may exceed the latter.
type Limits struct{ SegmentRowCount, WindowRowCount int }

// The limits of the two parts of a table. They bound a query's size, and the work of answering it.
var (
	BucketLimits    = Limits{SegmentRowCount: 256, WindowRowCount: 512}
	BroadcastLimits = Limits{SegmentRowCount: 1536, WindowRowCount: 1024}
)

// minWindowSegmentCount gives each row two rounds of queries. Only a burst pays for the larger table.
const minWindowSegmentCount = 2

// IsExceeded reports whether a window cannot hold segmentCount segments that take rowCount rows of a table.
func (l Limits) IsExceeded(segmentCount, rowCount int) bool {
	return rowCount > l.WindowRowCount && segmentCount > minWindowSegmentCount
}

// CountTableRows returns the rows that a segment takes in a table, where rows of zeros complete its last group.
func CountTableRows(segmentRowCount int) int {
	return xorpir.CountGroups(segmentRowCount) * xorpir.GroupRowCount
}

// TrimWindow returns the longest suffix of segments that a window can hold. Both ends of a live connection
// apply it after each new segment.
func TrimWindow[S any](segments []S, limits Limits, countRows func(S) int) []S {
	segments = segments[max(len(segments)-MaxWindowSegmentCount, 0):]
	rowCount := 0
	for index, segment := range slices.Backward(segments) {
		if rowCount += CountTableRows(countRows(segment)); limits.IsExceeded(len(segments)-index, rowCount) {
			return segments[index+1:]
		}
	}
	return segments
}

// A Digest identifies the bytes of a segment, a window or a table.
type Digest [sha256.Size]byte

// A Segment holds the rows of one bucket, or the broadcast rows, of one round. It is immutable.
type Segment struct {
	// Rows holds the sealed rows, concatenated.
	Rows     []byte
	RowCount int
	Digest   Digest
	groups   []xorpir.Group
}

// NewSegment hashes rows, and prepares them for multiplication. It retains rows.
func NewSegment(rows []byte, rowSize int, limits Limits) (*Segment, error) {
	if len(rows)%rowSize != 0 || len(rows)/rowSize > limits.SegmentRowCount {
		return nil, fmt.Errorf("a segment has %d bytes, expected at most %d rows of %d bytes", len(rows), limits.SegmentRowCount, rowSize)
	}
	hash := sha256.New()
	hash.Write([]byte(labelSegment))
	hash.Write(rows)
	return &Segment{rows, len(rows) / rowSize, Digest(hash.Sum(nil)), xorpir.PrepareRows(rows, rowSize)}, nil
}

// A Window holds the newest segments of one bucket, or the newest broadcast segments. It is immutable.
type Window struct {
	// Segments is ascending by round.
	Segments []*Segment
	Digest   Digest
	groups   []xorpir.Group
}

// NewWindow returns the window of all of segments. Only the front trims them, because its limits may be those of another release.
func NewWindow(segments []*Segment) *Window {
	window := &Window{Segments: slices.Clone(segments)}
	digests := []byte(labelWindow)
	for _, segment := range window.Segments {
		digests, window.groups = append(digests, segment.Digest[:]...), append(window.groups, segment.groups...)
	}
	window.Digest = sha256.Sum256(digests)
	return window
}

// A Table is what a session reads from in one round: its bucket's window, and then the broadcast window.
// Bit i%8 of byte i/8 of a vector selects row i. It is immutable.
type Table struct {
	Digest  Digest
	rowSize int
	groups  []xorpir.Group
}

// NewTable joins two windows whose rows have rowSize bytes.
func NewTable(bucket, broadcast *Window, rowSize int) *Table {
	digest := sha256.Sum256(slices.Concat([]byte(labelTable), bucket.Digest[:], broadcast.Digest[:]))
	return &Table{digest, rowSize, slices.Concat(bucket.groups, broadcast.groups)}
}

// QuerySize returns the size of a session's SlotCount vectors.
func (t *Table) QuerySize() int { return SlotCount * len(t.groups) }

// AnswerSize returns the size of a session's answer, and of each share of it.
func (t *Table) AnswerSize() int { return SlotCount * t.rowSize }

// XORProducts XORs into each of the concatenated answers the rows that the corresponding one of the
// concatenated queries selects. It is fastest for 16 sessions or more, and wastes work for fewer than 4.
func (t *Table) XORProducts(answers, queries []byte) {
	xorpir.XORProducts(answers, queries, len(t.groups), t.groups)
}
