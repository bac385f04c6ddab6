// Package gossip keeps a node's topologies, directories and agreed clock current.
//
// Every node pulls from its own operator's control replicas, which also sample its clock, and from
// its shard's other replicas, which shows whether they run. Each
// control replica pulls from one control replica of every other operator in turn. Traffic is therefore linear
// in the node count. The documents are signed, so their source does not matter: a node that has lost its
// control replicas asks the other operators where they are.
package gossip

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/base/durable"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
)

const (
	syncInterval = time.Second
	// urgentSyncInterval applies while the node lacks the agreed time or the current directory.
	urgentSyncInterval = 100 * time.Millisecond
	syncTimeout        = 3 * time.Second
	// A control replica pulls from each other operator at least once in maxTurnCount intervals.
	maxTurnCount = 3
	// The other nodes of a large operator pull less often, to spare its control replicas.
	nodesPerInterval  = 50
	maxIntervalFactor = 5

	// The cache file is a version byte and an encoded PublicState.
	cacheFileName = "public-state"
	cacheVersion  = 1
)

// Gossip is the role that every node runs.
type Gossip struct {
	hushrpc.UnimplementedGossipServer
	env *role.Environment
	// inFlight holds the names of the nodes that have an outstanding call.
	inFlight sync.Map
	// failedNodes maps the name of each node whose last call failed to the codes.Code of that call.
	failedNodes sync.Map
	// answerTimes maps a node's name to the time.Time of its last answer.
	answerTimes sync.Map
	startTime   time.Time
	proposal    heldProposal
	// conflicts passes the conflicting topologies of one answer to resolveConflicts.
	conflicts chan []*hushpb.Signed
}

// New registers the gossip service.
func New(env *role.Environment) *Gossip {
	g := &Gossip{env: env, startTime: time.Now(), conflicts: make(chan []*hushpb.Signed)}
	hushrpc.RegisterGossipServer(env.Server.AllowCallers(directory.Operators...), g)
	return g
}

// Sync implements hushrpc.GossipServer.
func (g *Gossip) Sync(ctx context.Context, request *hushpb.SyncRequest) (*hushpb.SyncResponse, error) {
	response := &hushpb.SyncResponse{Missing: g.env.Store.Export(request), WallUnixNs: g.env.Clock.ReadWall().UnixNano()}
	response.ConflictingTopologies = listConflictingTopologies(g.env.Store, request)
	if callerOperator, _ := transport.GetCaller(ctx); request.Proposed != nil && callerOperator == g.env.Operator {
		held, err := g.holdProposal(request)
		if err != nil {
			return nil, err
		}
		response.Missing.Topologies = append(response.Missing.Topologies, held.Signed)
	}
	if g.env.Clock.IsAgreed() {
		response.AgreedUnixNs = g.env.Clock.Now().UnixNano()
	}
	return response, nil
}

// Run implements role.Role.
func (g *Gossip) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { g.saveChanges(ctx) })
	workers.Go(func() { g.refreshWhileIsolated(ctx) })
	workers.Go(func() { g.resolveConflicts(ctx) })
	for turn := 0; ; turn++ {
		isUrgent := !g.env.Clock.IsAgreed() || g.env.Store.FindNewestDirectory(g.env.CurrentRound()) == nil
		for _, nodeName := range g.choosePeers(turn, isUrgent) {
			if _, isBusy := g.inFlight.LoadOrStore(nodeName, true); !isBusy {
				workers.Go(func() {
					defer g.inFlight.Delete(nodeName)
					if err := g.pullFrom(ctx, nodeName); err == nil {
						g.failedNodes.Delete(nodeName)
						g.answerTimes.Store(nodeName, time.Now())
					} else {
						g.failedNodes.Store(nodeName, status.Code(err))
					}
				})
			}
		}
		interval := syncInterval
		if isUrgent {
			interval = urgentSyncInterval
		}
		if topology := g.env.Topology(); !slices.Contains(topology.Control, g.env.NodeName) {
			interval *= time.Duration(min(1+len(topology.Nodes)/nodesPerInterval, maxIntervalFactor))
		}
		if notify.WaitForTick(ctx, interval) != nil {
			return nil
		}
	}
}

// choosePeers lets the control replicas share the other operators, because each also pulls from its own peers.
func (g *Gossip) choosePeers(turn int, isUrgent bool) []string {
	peers, control := g.listOwnPeers(), g.env.Topology().Control
	if ownIndex := slices.Index(control, g.env.NodeName); ownIndex >= 0 {
		for index, nodeName := range g.chooseOtherOperators() {
			if isUrgent || (index+ownIndex+turn)%min(len(control), maxTurnCount) == 0 {
				peers = append(peers, nodeName)
			}
		}
	}
	return peers
}

// chooseOtherOperators returns a random control replica of each other operator.
func (g *Gossip) chooseOtherOperators() (nodeNames []string) {
	for _, operator := range directory.Operators {
		if control := g.env.Store.Topology(operator).Control; operator != g.env.Operator && len(control) > 0 {
			nodeNames = append(nodeNames, control[rand.IntN(len(control))])
		}
	}
	return nodeNames
}

func (g *Gossip) pullFrom(ctx context.Context, nodeName string) error {
	connection, err := g.env.Pool.Dial(nodeName)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	requested := time.Now()
	response, err := hushrpc.NewGossipClient(connection).Sync(ctx, summarizeWithSignatures(g.env.Store))
	if err != nil {
		return err
	}
	if voters := g.env.Topology().Control; slices.Contains(voters, nodeName) {
		g.env.Clock.AddSample(voters, nodeName, time.Unix(0, response.WallUnixNs), requested)
	}
	if err := g.env.Store.Merge(response.Missing); err != nil {
		g.env.Logger.Warn("peer sent an invalid document", "peer", nodeName, "error", err)
	}
	if len(response.ConflictingTopologies) > 0 {
		select {
		case g.conflicts <- response.ConflictingTopologies:
		default: // A later pull returns them again.
		}
	}
	return nil
}

// LoadCache adds to store the documents that an earlier process saved in dataDirectory, if any. A saved topology replaces
// one of the same version in store: that is from the node's bundle, and the nodes may have discarded it since.
func LoadCache(store *directory.Store, dataDirectory string) error {
	data, err := os.ReadFile(filepath.Join(dataDirectory, cacheFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if len(data) == 0 || data[0] != cacheVersion {
		return errors.New("unknown file version")
	}
	documents, err := hushpb.Unmarshal[hushpb.PublicState](data[1:])
	if err != nil {
		return err
	}
	for _, signed := range documents.Topologies {
		if saved, err := store.Network.ParseTopology(signed); err == nil {
			store.ReplaceTopology(store.Topology(saved.Operator), saved)
		}
	}
	return store.Merge(documents)
}

// SaveCache writes the documents of store for LoadCache.
func SaveCache(store *directory.Store, dataDirectory string) error {
	return durable.WriteFile(filepath.Join(dataDirectory, cacheFileName), append([]byte{cacheVersion}, hushpb.Marshal(store.Export(nil))...))
}

func (g *Gossip) saveChanges(ctx context.Context) {
	for {
		changed := g.env.Store.Changed()
		var retry <-chan time.Time
		if err := SaveCache(g.env.Store, g.env.DataDirectory); err != nil {
			g.env.Logger.Warn("cannot save public state", "error", err)
			retry = time.After(syncTimeout)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
			return
		}
	}
}
