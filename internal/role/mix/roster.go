package mix

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/health"
	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
)

// A round waits for its slowest worker at every stage. So one control replica compares the hop's workers, and the
// entry puts the result into each plan, where every consumer reads the same. See journal/worker-roster.md.

const (
	// maxStragglerDivisor bounds the share by which slowness alone lowers a round's partition count.
	maxStragglerDivisor = 4
	// minPartitionCost is about a whole hop's time under load. A smaller gain would change the count with every fluctuation.
	minPartitionCost = 50 * time.Millisecond
	// maxRosterStreamCount allows for the streams of the entry's previous leaders. Each stream polls every worker.
	maxRosterStreamCount = 8
)

// delayService reports a worker's speed.
type delayService struct {
	hushrpc.UnimplementedWorkerDelaysServer
	env    *role.Environment
	memory *spareMemory
}

// GetDelays implements hushrpc.WorkerDelaysServer. It omits a round in which this node ran a second task of a stage.
func (s delayService) GetDelays(_ context.Context, request *hushpb.GetDelaysRequest) (*hushpb.GetDelaysResponse, error) {
	delays, taskCounts, expectedCount := map[uint64]int64{}, map[uint64]int{}, 2
	if s.env.Operator == directory.Entry || s.env.Operator == directory.Exit {
		expectedCount = 1 // Hop 1's Peel tasks belong to the shard replicas, and the exit does not shuffle.
	}
	for _, input := range s.env.Dataflow.ListInputTimes() {
		if s.env.Operator != directory.Entry || input.Stage == dataflow.Shuffle {
			delays[input.Round] += int64(s.env.Clock.Now().Sub(s.env.Network.CloseTime(input.Round)) - time.Since(input.Time))
			taskCounts[input.Round]++
		}
	}
	maps.DeleteFunc(delays, func(round uint64, _ int64) bool { return taskCounts[round] != expectedCount })
	response := &hushpb.GetDelaysResponse{DelaysNs: delays}
	if s.memory.isIdle(s.env.Network.RoundInterval) {
		s.memory.resizeReserve(request.WriteCount)
	} else {
		response.WriteCount = uint32(max(s.env.Dataflow.GetUsualWriteCount(dataflow.Peel), s.env.Dataflow.GetUsualWriteCount(dataflow.Shuffle)))
	}
	return response, nil
}

// rosterService measures the workers while the entry watches this replica. A new stream starts without measurements.
type rosterService struct {
	hushrpc.UnimplementedHopRosterServer
	env         *role.Environment
	streamCount atomic.Int32
}

// WatchRoster implements hushrpc.HopRosterServer.
func (s *rosterService) WatchRoster(_ *hushpb.WatchRosterRequest, stream grpc.ServerStreamingServer[hushpb.Roster]) error {
	defer s.streamCount.Add(-1)
	if s.streamCount.Add(1) > maxRosterStreamCount {
		return status.Errorf(codes.ResourceExhausted, "node %s already serves %d roster streams", s.env.NodeName, maxRosterStreamCount)
	}
	monitor := newWorkerMonitor(s.env)
	defer monitor.polls.Wait()
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	// The first roster waits for a poll, or it would omit the workers whose failure this replica has yet to detect.
	var sent *hushpb.Roster
	for lastPoll := (time.Time{}); ; {
		isDue := time.Since(lastPoll) >= s.env.Network.RoundInterval-health.ProbeInterval/2
		if roster := monitor.buildRoster(); isDue && !lastPoll.IsZero() || sent != nil && !proto.Equal(roster, sent) {
			if err := stream.Send(roster); err != nil {
				return err
			}
			sent = roster
		}
		if isDue {
			lastPoll = time.Now()
			monitor.rankFinishedRounds()
			monitor.startPolls(ctx)
		}
		if err := notify.WaitForTick(ctx, health.ProbeInterval); err != nil {
			return err
		}
	}
}

// workerMonitor is the state of one WatchRoster stream.
type workerMonitor struct {
	env   *role.Environment
	polls sync.WaitGroup

	mutex     sync.Mutex
	isPolling map[string]bool
	// delays and writeCounts hold each worker's last answer.
	delays      map[string]map[uint64]int64
	writeCounts map[string]uint32
	// rankings is keyed by site, because a spare replaces only a worker of its own site.
	rankings        map[string]*health.Ranking
	lastRankedRound uint64
}

func newWorkerMonitor(env *role.Environment) *workerMonitor {
	return &workerMonitor{
		env: env, isPolling: map[string]bool{}, delays: map[string]map[uint64]int64{}, writeCounts: map[string]uint32{},
		rankings: map[string]*health.Ranking{},
	}
}

func (m *workerMonitor) startPolls(ctx context.Context) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	workers, request := m.env.Topology().Workers, new(hushpb.GetDelaysRequest)
	for _, name := range workers {
		request.WriteCount = max(request.WriteCount, m.writeCounts[name])
	}
	for _, name := range workers {
		if connection, err := m.env.Pool.Dial(name); err == nil && !m.isPolling[name] {
			m.isPolling[name] = true
			m.polls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, health.ProbeTimeout)
				defer cancel()
				response, err := hushrpc.NewWorkerDelaysClient(connection).GetDelays(ctx, request)
				if err != nil {
					m.env.Pool.ProbeNode(name)
				}
				m.mutex.Lock()
				defer m.mutex.Unlock()
				m.isPolling[name], m.delays[name], m.writeCounts[name] = false, response.GetDelaysNs(), response.GetWriteCount()
			})
		}
	}
}

// rankFinishedRounds leaves out the rounds that may be undecided, which a slow worker may not have reported yet.
func (m *workerMonitor) rankFinishedRounds() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	byRound := map[uint64]map[string]time.Duration{}
	for name, delays := range m.delays {
		for round, delay := range delays {
			if round <= m.lastRankedRound || round > m.env.CurrentRound() {
				continue
			}
			if byRound[round] == nil {
				byRound[round] = map[string]time.Duration{}
			}
			byRound[round][name] = time.Duration(delay)
		}
	}
	rounds := slices.Sorted(maps.Keys(byRound))
	for _, round := range rounds[:max(len(rounds)-directory.MaxUndecidedRounds, 0)] {
		for _, site := range m.env.Topology().ListSites() {
			delays := maps.Clone(byRound[round])
			maps.DeleteFunc(delays, func(name string, _ time.Duration) bool { return m.env.Store.FindSite(name) != site })
			if m.rankings[site] == nil {
				m.rankings[site] = new(health.Ranking)
			}
			m.rankings[site].AddRound(time.Now(), delays)
		}
		m.lastRankedRound = round
	}
}

func (m *workerMonitor) reachesControlQuorum() bool {
	control := m.env.Topology().Control
	return 2*len(slices.DeleteFunc(slices.Clone(control), m.env.Pool.IsAvailable)) < len(control)
}

func (m *workerMonitor) buildRoster() *hushpb.Roster {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	roster, workers := new(hushpb.Roster), m.env.Topology().Workers
	for _, name := range workers {
		if m.isPolling[name] {
			m.env.Pool.ProbeNode(name)
		}
		if !m.env.Pool.IsAvailable(name) {
			roster.UnavailableWorkers = append(roster.UnavailableWorkers, name)
		}
	}
	if 2*len(roster.UnavailableWorkers) > len(workers) && !m.reachesControlQuorum() {
		roster.UnavailableWorkers = nil // More likely, this replica is the one that is cut off.
	}
	var slowNodes []health.SlowNode
	for _, ranking := range m.rankings {
		slowNodes = append(slowNodes, ranking.ListSlowNodes(time.Now())...)
	}
	health.SortSlowestFirst(slowNodes)
	for _, slow := range slowNodes {
		roster.SlowWorkers = append(roster.SlowWorkers, slow.Name)
	}
	// One partition fewer lengthens a forward pass, of up to a round interval, in proportion.
	partitionCount := int(m.env.Store.Topology(directory.Entry).GetPartitionCount())
	partitionCost := max(m.env.Network.RoundInterval/time.Duration(max(partitionCount, 2)-1), minPartitionCost)
	spareCount := max(len(workers)-len(roster.UnavailableWorkers)-partitionCount, 0)
	if siteWorkerCount := len(workers) / len(m.env.Topology().ListSites()); siteWorkerCount >= partitionCount {
		spareCount = min(spareCount, siteWorkerCount-partitionCount)
	}
	roster.StragglerCount = uint32(min(health.CountStragglers(slowNodes, spareCount, partitionCost), spareCount+partitionCount/maxStragglerDivisor))
	return roster
}
