// Package share implements the share service of live reads, on the workers of hops 2 to 4, and its client.
//
// A front asks a worker of hop 2 for the shares of a batch of sessions (client.go, placement.go). Each worker forwards the
// request at once, and XORs its own shares into each chunk of the response as it passes (service.go).
// A worker holds only caches (cache.go), so any worker can serve any request. docs/live-reads.md has the protocol.
package share

import (
	"slices"
	"sync"
	"time"

	"hushmarket.example/hush/internal/protocol/live"
)

// Numbers fixed by the protocol.
const (
	// MaxSessionCount bounds the sessions of a request. A request uses one connection and one core at each hop.
	MaxSessionCount = 256
	// ChunkSessionCount is the number of sessions in each frame of a response but the last.
	ChunkSessionCount = 64
)

// Local tuning choices.
const (
	// maxAttemptCount bounds the workers that one request is sent to, and so its copies down the chain.
	maxAttemptCount = 3
	// routeCount is the number of peers over which a worker's traffic spreads in each direction. Each is sent its own rows.
	routeCount = 8
	// A request's candidates are few, because the pool keeps a connection to each.
	maxNeighbourCount = 6
	maxFarCount       = 2
	// segmentWait is how long a worker waits for rows that a concurrent request carries.
	segmentWait     = 100 * time.Millisecond
	maxRequestCount = 512
	// A cache entry is dropped after one to two sweepInterval without use.
	sweepInterval = 5 * time.Second
	// These bound one of a cache's two generations.
	maxCachedSeedCount = 1 << 17
	maxCachedRowCount  = 1 << 16
)

// requestTimeout includes failovers. It is changed only by tests.
var requestTimeout = 2 * time.Second

// A Segment is a live.Segment that records which workers of the next hop have been sent its rows.
type Segment struct {
	*live.Segment
	mutex      sync.Mutex
	recipients []string
}

// NewSegment is live.NewSegment.
func NewSegment(rows []byte, rowSize int, limits live.Limits) (*Segment, error) {
	segment, err := live.NewSegment(rows, rowSize, limits)
	return &Segment{Segment: segment}, err
}

// addRecipient reports whether nodeName is new.
func (s *Segment) addRecipient(nodeName string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Contains(s.recipients, nodeName) {
		return false
	}
	s.recipients = append(s.recipients, nodeName)
	return true
}

// Windows holds the segments of a table, oldest first.
type Windows struct{ Bucket, Broadcast []*Segment }

// BuildTable returns the table of segments whose rows have rowSize bytes.
func (w Windows) BuildTable(rowSize int) *live.Table {
	return live.NewTable(buildWindow(w.Bucket), buildWindow(w.Broadcast), rowSize)
}

func buildWindow(segments []*Segment) *live.Window {
	unwrapped := make([]*live.Segment, len(segments))
	for index, segment := range segments {
		unwrapped[index] = segment.Segment
	}
	return live.NewWindow(unwrapped)
}

// A Chunk is a pooled buffer for the shares of up to ChunkSessionCount sessions.
type Chunk struct{ Bytes []byte }

var chunkPool = sync.Pool{New: func() any { return new(Chunk) }}

// AcquireChunk returns a chunk of sessionCount shares, with unspecified bytes.
func AcquireChunk(sessionCount, shareSize int) *Chunk {
	chunk := chunkPool.Get().(*Chunk)
	chunk.Bytes = slices.Grow(chunk.Bytes[:0], sessionCount*shareSize)[:sessionCount*shareSize]
	return chunk
}

// Release ends the use of the chunk.
func (c *Chunk) Release() { chunkPool.Put(c) }
