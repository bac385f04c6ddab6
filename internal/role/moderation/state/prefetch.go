package state

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"hushmarket.example/hush/internal/base/parallel"
)

// prefetchChunkSize is the number of keys that one iterator reads.
const prefetchChunkSize = 256

// prefetchKeys sorts keys and reads them on all cores, for later calls of getBytes. A batch is not
// safe for concurrent use, but its iterators are, with one goroutine each.
func (v *View) prefetchKeys(keys [][]byte) {
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	var iterators []*pebble.Iterator
	for range slices.Chunk(keys, prefetchChunkSize) {
		iterator, err := v.reader.NewIter(&pebble.IterOptions{UseL6Filters: true}) // Most keys are absent.
		if err != nil {
			v.recordError(err)
			break
		}
		iterators = append(iterators, iterator)
	}
	values, failures := make([][]byte, len(keys)), make([]error, len(iterators))
	parallel.RunTasks(len(iterators), func(chunk int) {
		start := chunk * prefetchChunkSize
		for index := start; index < min(start+prefetchChunkSize, len(keys)) && failures[chunk] == nil; index++ {
			values[index], failures[chunk] = seekValue(iterators[chunk], keys[index])
		}
	})
	for chunk, iterator := range iterators {
		v.recordError(errors.Join(failures[chunk], iterator.Close()))
	}
	v.prefetched = make(map[string][]byte, len(keys))
	for index, key := range keys {
		v.prefetched[string(key)] = values[index]
	}
}

// seekValue returns a copy of the value of key, or nil. Under Pebble's default comparer, a prefix is a whole key.
func seekValue(iterator *pebble.Iterator, key []byte) ([]byte, error) {
	if !iterator.SeekPrefixGE(key) {
		return nil, iterator.Error()
	}
	value, err := iterator.ValueAndErr()
	return append([]byte{}, value...), err
}
