package mailbox

import (
	"context"
	"slices"
	"sync"

	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/role/mailbox/shardstate"
)

// maxInputCount covers the undecided rounds, and the one whose results are due.
const maxInputCount = directory.MaxUndecidedRounds + 1

// inputKey identifies a shard's input.
type inputKey struct {
	planDigest [32]byte
	partitions string
}

// inputCache lets a round's staging, rows and results share one fetch from the exit.
type inputCache struct {
	mutex sync.Mutex
	// fetches holds the running and the successful ones, oldest first.
	fetches []*inputFetch
}

type inputFetch struct {
	key inputKey
	// input is set before done is closed. It is nil after a failure.
	done  chan struct{}
	input *shardstate.Input
}

// getInput returns the result of another caller's fetch of key, or calls fetch if there is none or it fails.
func (c *inputCache) getInput(ctx context.Context, key inputKey, fetch func() (*shardstate.Input, error)) (_ *shardstate.Input, err error) {
	for {
		shared, isNew := c.findOrAddFetch(key)
		if isNew {
			defer close(shared.done)
			if shared.input, err = fetch(); err != nil {
				c.removeFetch(shared)
			}
			return shared.input, err
		}
		endInputWait := dataflow.StartInputWait(ctx)
		select {
		case <-shared.done:
		case <-ctx.Done():
		}
		if endInputWait(); ctx.Err() != nil {
			return nil, ctx.Err()
		} else if shared.input != nil {
			return shared.input, nil
		}
	}
}

func (c *inputCache) findOrAddFetch(key inputKey) (_ *inputFetch, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.fetches, func(fetch *inputFetch) bool { return fetch.key == key }); index >= 0 {
		return c.fetches[index], false
	}
	added := &inputFetch{key: key, done: make(chan struct{})}
	c.fetches = append(slices.Delete(c.fetches, 0, max(len(c.fetches)+1-maxInputCount, 0)), added)
	return added, true
}

func (c *inputCache) removeFetch(failed *inputFetch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fetches = slices.DeleteFunc(c.fetches, func(fetch *inputFetch) bool { return fetch == failed })
}
