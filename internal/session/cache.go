package session

import (
	"bytes"
	"sync"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/hushpb"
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
	payload  []byte
	document T
}

// verifyDocument returns parse(network, signed), and remembers it if it succeeds.
func (c *documentCache[T]) verifyDocument(network *directory.Network, signed *hushpb.Signed, parse func(*directory.Network, *hushpb.Signed) (T, error)) (T, error) {
	if document, found := c.findDocument(signed); found {
		return document, nil
	}
	document, err := parse(network, signed)
	if err != nil {
		return document, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.generations[0] == nil || c.firstSize > cacheGenerationSize {
		c.generations, c.firstSize = [2]map[string]cacheEntry[T]{{}, c.generations[0]}, 0
	}
	c.generations[0][string(signed.Signature)] = cacheEntry[T]{signed.Payload, document}
	c.firstSize += len(signed.Payload) + cacheEntryOverhead
	return document, nil
}

func (c *documentCache[T]) findDocument(signed *hushpb.Signed) (document T, found bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, generation := range c.generations {
		if entry, found := generation[string(signed.GetSignature())]; found && bytes.Equal(entry.payload, signed.Payload) {
			return entry.document, true
		}
	}
	return document, false
}
