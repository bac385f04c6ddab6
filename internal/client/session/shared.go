package session

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/net/netpoll"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

var errOtherNetwork = errors.New("this process is already connected to another network")

// Shared holds what the sessions of one process share: a directory.Store, verified documents, the
// poller and the batches. It binds to the network of its first use, and needs no closing.
type Shared struct {
	// Dial opens every connection. It may be replaced before the first use.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	preparations, fills, sends *batcher[*draft]
	queries                    *batcher[*pendingQuery]
	frontChecks                *batcher[*frontConnection]
	handlerWorkers             *parallel.Pool
	maxStandbyDelay            time.Duration
	frontTap                   FrontTap

	poller       netpoll.Poller
	receiptRoots documentCache[*hushpb.ReceiptRoot]
	decisions    documentCache[*hushpb.Decision]
	indexes      documentCache[*bucketIndex]
	roundIndexes documentCache[*roundIndex]
	digests      documentCache[*bucketDigest]
	// replicaActivity maps an address to the *atomic.Int64 instant at which any session last read from it.
	replicaActivity sync.Map
	// fillDuration is the newest timing.fillDuration of any session.
	fillDuration atomic.Int64
	skipsCatchUp atomic.Bool

	mutex sync.Mutex
	store *directory.Store
	// publicState is the encoding of all documents in store.
	publicState []byte
}

// NewShared returns an empty Shared.
func NewShared() *Shared {
	return &Shared{
		Dial:            dialReplica,
		preparations:    newBatcher(preparationTick, prepareDrafts),
		fills:           newBatcher(sendTick, requestFills),
		sends:           newObservableBatcher(sendTick, sendDrafts),
		queries:         newObservableBatcher(queryTick, sendQueries),
		frontChecks:     newBatcher(frontCheckTick, checkFronts),
		handlerWorkers:  parallel.NewPool(),
		maxStandbyDelay: maxStandbyDelay,
	}
}

// SkipCatchUp sets whether the sessions that come online from now on omit the catch-up, and open their standby at once.
// It is off by default, because the catch-up is how a returning member reads a backlog. A load generator turns
// it on while it connects members who stand for ones that have long been online, and so saves about 200
// read slots for each. See journal/load-generator.md.
func (s *Shared) SkipCatchUp(isSkipped bool) { s.skipsCatchUp.Store(isSkipped) }

// openStore returns the store of the network with the given genesis.
func (s *Shared) openStore(genesis []byte) (*directory.Store, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.store == nil {
		network, err := directory.ParseNetwork(genesis)
		if err != nil {
			return nil, err
		}
		s.store = directory.NewStore(network)
	}
	if !bytes.Equal(s.store.Network.Genesis, genesis) {
		return nil, errOtherNetwork
	}
	return s.store, nil
}

// mergeDocuments verifies and adds the documents that the store lacks. It may modify documents.
func (s *Shared) mergeDocuments(documents *hushpb.PublicState) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held := s.store.Export(nil)
	documents.Topologies = removeHeld(documents.Topologies, held.Topologies)
	documents.Directories = removeHeld(documents.Directories, held.Directories)
	if len(documents.Topologies)+len(documents.Directories) == 0 {
		return nil
	}
	err := s.store.Merge(documents)
	s.publicState = hushpb.Marshal(s.store.Export(nil))
	return err
}

func removeHeld(documents, held []*hushpb.Signed) []*hushpb.Signed {
	return slices.DeleteFunc(documents, func(document *hushpb.Signed) bool {
		return slices.ContainsFunc(held, func(other *hushpb.Signed) bool { return proto.Equal(document, other) })
	})
}

func (s *Shared) getPublicState() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.publicState
}

func (s *Shared) getReplicaActivity(address string) *atomic.Int64 {
	activity, _ := s.replicaActivity.LoadOrStore(address, new(atomic.Int64))
	return activity.(*atomic.Int64)
}

// extendEntryAddresses returns addresses and those of the entry's topology, if it is known. It
// spreads a process's later joins over all shards.
func (s *Shared) extendEntryAddresses(addresses []string) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.store == nil {
		return addresses
	}
	extended := slices.Clone(addresses)
	topology := s.store.Topology(directory.Entry)
	for _, shard := range topology.Shards {
		for _, nodeName := range shard.Replicas {
			if address := topology.FindNode(nodeName).PublicAddress; !slices.Contains(addresses, address) {
				extended = append(extended, address)
			}
		}
	}
	return extended
}

// drawStandbyDelay spreads the handshakes that follow a replica's failure or its return.
func (s *Shared) drawStandbyDelay() time.Duration {
	return s.maxStandbyDelay - rand.N(s.maxStandbyDelay*9/10)
}
