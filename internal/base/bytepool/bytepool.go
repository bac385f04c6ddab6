// Package bytepool reuses byte buffers.
package bytepool

import (
	"slices"
	"sync"
)

// A Pool holds buffers that are not in use. The zero value is ready, and safe for concurrent use. Give each use its own
// Pool, so that its buffers have similar sizes and hold no data of another use.
type Pool struct {
	buffers sync.Pool
}

// AcquireBuffer returns an empty buffer with at least minCapacity. Its capacity holds zeros, or what an earlier user
// wrote. Store a grown slice through the pointer, so that the pool keeps it.
func (p *Pool) AcquireBuffer(minCapacity int) *[]byte {
	buffer, isReused := p.buffers.Get().(*[]byte)
	if !isReused {
		buffer = new([]byte)
	}
	*buffer = slices.Grow((*buffer)[:0], minCapacity)
	return buffer
}

// ReleaseBuffer returns buffer to the pool. The caller must retain no reference to its content.
func (p *Pool) ReleaseBuffer(buffer *[]byte) { p.buffers.Put(buffer) }
