package session

import (
	"bytes"
	"sync"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// cacheEntryOverhead approximates the memory of an entry beyond its payload.
const cacheEntryOverhead = 256

// documentCache remembers recently verified documents of one type, so that the sessions of a process
// verify each once. The zero value is ready to use.
type documentCache[T any] struct {
	mutex sync.RWMutex
	// generations are keyed by signature. When the first is full, it replaces the second.
	generations [2]map[string]cacheEntry[T]
	firstSize   int
}

type cacheEntry[T any] struct {
	payload []byte
	// verify runs once. Sessions get a document at the same time, and all but the first wait for the result.
	verify func() (T, error)
}

// verifyDocument returns parse(network, signed), which must be deterministic. It does not retain signed.
func (c *documentCache[T]) verifyDocument(network *directory.Network, signed *hushpb.Signed, parse func(*directory.Network, *hushpb.Signed) (T, error)) (T, error) {
	c.mutex.RLock()
	entry, found := c.findEntryLocked(signed)
	c.mutex.RUnlock()
	if found {
		return entry.verify()
	}
	c.mutex.Lock()
	if entry, found = c.findEntryLocked(signed); !found {
		if c.generations[0] == nil || c.firstSize > cacheGenerationSize {
			c.generations, c.firstSize = [2]map[string]cacheEntry[T]{{}, c.generations[0]}, 0
		}
		owned := proto.CloneOf(signed)
		entry = cacheEntry[T]{owned.GetPayload(), sync.OnceValues(func() (T, error) { return parse(network, owned) })}
		c.generations[0][string(signed.GetSignature())] = entry
		c.firstSize += len(signed.GetSignature()) + len(entry.payload) + cacheEntryOverhead
	}
	c.mutex.Unlock()
	return entry.verify()
}

func (c *documentCache[T]) findEntryLocked(signed *hushpb.Signed) (cacheEntry[T], bool) {
	for _, generation := range c.generations {
		if entry, found := generation[string(signed.GetSignature())]; found && bytes.Equal(entry.payload, signed.GetPayload()) {
			return entry, true
		}
	}
	return cacheEntry[T]{}, false
}
