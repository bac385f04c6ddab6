package chunkstore

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/chunkstate"
	"hushmarket.example/hush/onion"
)

const (
	// lookupTimeout is the longest time for which the chunks of a read round delay its records.
	lookupTimeout = 400 * time.Millisecond
	// silenceDuration is how long lookups skip a shard that has not answered within lookupTimeout.
	silenceDuration = 3 * time.Second
	// maxCallAddresses keeps the answer to a ReadChunks call below 16 MiB.
	maxCallAddresses = 1024
)

// Address is the address of a chunk.
type Address = [onion.AddressSize]byte

// lookup is the search for one read round's chunks.
type lookup struct {
	store *Store
	asOf  uint64

	mutex   sync.Mutex
	found   map[Address][]byte
	missing map[Address]bool
}

// StartLookup searches for the chunks at addresses that are visible as of round asOf. waitForChunks returns within lookupTimeout
// of this call. With true, every replica finds the same chunks. With false, some shard has not answered, and may hold others.
func (s *Store) StartLookup(ctx context.Context, asOf uint64, addresses []Address) (waitForChunks func() (map[Address][]byte, bool)) {
	if len(addresses) == 0 {
		return func() (map[Address][]byte, bool) { return nil, true }
	}
	l := &lookup{store: s, asOf: asOf, found: map[Address][]byte{}, missing: map[Address]bool{}}
	for _, address := range addresses {
		l.missing[address] = true
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	finished := make(chan bool, 1)
	go func() {
		defer cancel()
		finished <- l.searchShards(ctx)
	}()
	return func() (_ map[Address][]byte, isComplete bool) {
		if <-ctx.Done(); len(finished) > 0 {
			isComplete = <-finished
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		s.metrics.recordLookup(len(l.found), len(l.missing), isComplete)
		return maps.Clone(l.found), isComplete
	}
}

// searchShards asks its own shard last, so that it finds a chunk which that shard imports meanwhile.
func (l *lookup) searchShards(ctx context.Context) (isComplete bool) {
	s := l.store
	if running, err := s.getReadyInstance(); err == nil {
		if chunks, err := s.findChunks(running, l.asOf, l.listMissing()); err == nil {
			l.addChunks(chunks)
		}
	}
	// A chunk that is found is final. So only an absent one waits for a commit, and a slow log stops no download.
	l.askOtherShards(ctx, true)
	hasAnswered := l.askOtherShards(ctx, false)
	return l.askShard(ctx, s.Env.Topology().FindShard(s.Shard), l.listMissing(), false) && hasAnswered
}

func (l *lookup) askOtherShards(ctx context.Context, isProvisional bool) (haveAllAnswered bool) {
	s := l.store
	others := slices.DeleteFunc(slices.Clone(s.Env.Topology().Shards), func(shard *hushpb.Shard) bool { return shard.Number == s.Shard })
	hasAnswered, missing := make([]bool, len(others)), l.listMissing()
	var calls sync.WaitGroup
	for index, shard := range others {
		calls.Go(func() { hasAnswered[index] = l.askShard(ctx, shard, missing, isProvisional) })
	}
	calls.Wait()
	return !slices.Contains(hasAnswered, false)
}

// silenceKey is a key of Store.silentShards.
type silenceKey struct {
	shard         uint32
	isProvisional bool
}

func (l *lookup) askShard(ctx context.Context, shard *hushpb.Shard, addresses [][]byte, isProvisional bool) (hasAnswered bool) {
	s, key := l.store, silenceKey{shard.GetNumber(), isProvisional}
	for batch := range slices.Chunk(addresses, maxCallAddresses) {
		if ctx.Err() != nil || s.isSilent(key) || s.isSilent(silenceKey{key.shard, true}) {
			return false
		}
		list, err := transport.Call(ctx, s.Env.Pool, transport.PreferNode(shard.GetReplicas(), s.Env.NodeName),
			func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.ChunkList, error) {
				request := &hushpb.ReadChunksRequest{Shard: shard.GetNumber(), AsOf: l.asOf, Addresses: batch, IsProvisional: isProvisional}
				return hushrpc.NewChunkStoreClient(connection).ReadChunks(ctx, request)
			})
		if err != nil {
			s.silentShards.Store(key, time.Now().Add(silenceDuration))
			return false
		}
		l.addChunks(list.Chunks)
	}
	return true
}

func (s *Store) isSilent(key silenceKey) bool {
	until, isListed := s.silentShards.Load(key)
	return isListed && time.Now().Before(until.(time.Time))
}

func (l *lookup) listMissing() (addresses [][]byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for address := range l.missing {
		addresses = append(addresses, address[:])
	}
	return addresses
}

// addChunks keeps the least of the chunks at one address, so the result does not depend on which shard answers first.
func (l *lookup) addChunks(chunks []*chunkstate.Chunk) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, chunk := range chunks {
		if !chunkstate.IsWellFormed(chunk) {
			continue
		}
		address := Address(chunk.Address)
		if l.missing[address] || slices.Compare(chunk.Data, l.found[address]) < 0 {
			l.found[address] = chunk.Data
			delete(l.missing, address)
		}
	}
}

func (s *Store) findChunks(running *instance, asOf uint64, addresses [][]byte) (chunks []*chunkstate.Chunk, _ error) {
	err := running.readState(func(reader *kv.Reader) { chunks = s.rules.FindChunks(reader, addresses, asOf) })
	return chunks, err
}
