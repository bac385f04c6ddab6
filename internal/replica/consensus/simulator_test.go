package consensus

import (
	"encoding/binary"
	"fmt"
	"hash/crc64"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/wal"
)

var crcTable = crc64.MakeTable(crc64.ISO)

// A safetyViolation is the panic value for a broken promise.
type safetyViolation string

// machineState is the simulated state machine: a hash of all commands up to index.
type machineState struct{ index, hash uint64 }

type disk struct {
	records   []*hushpb.ReplicaRecord
	snapshots map[uint64]machineState
	history   *hushpb.ReplicaRecord // immutable
}

func (d disk) clone() disk { return disk{slices.Clone(d.records), maps.Clone(d.snapshots), d.history} }

type host struct {
	name           string
	disk           disk
	backups        []disk
	process        *process // nil while down
	bootCount      int
	isClockStopped bool
	isDamaged      bool // its disk was lost or rolled back, and it has not been ready since
}

type process struct {
	node          *Node
	writes        []*hushpb.ReplicaRecord
	tasks         []Task
	state         machineState
	snapshot      machineState      // may lag behind state
	reads         map[uint64]uint64 // read ID to the index that it must observe
	latestBoots   map[string]int
	isDiskStalled bool
	// A sync takes at least syncSteps. The current one covers syncingCount writes, and began at syncStartStep.
	syncSteps, syncingCount, syncStartStep int
	resultCount                            int
}

type packet struct {
	message          *hushpb.ReplicaMessage
	fromBoot, toBoot int
	deliveryStep     int
	snapshot         *machineState
	request          SnapshotRequest
}

// A simulator runs production Nodes on a simulated network and disks, and checks safety after every event.
type simulator struct {
	random             *rand.Rand
	isRecoveryDisabled bool
	hosts              []*host
	desired            []string
	packets            []packet
	blockedLinks       map[[2]string]bool
	lossPercent        int // also the percentage of duplicated and of delayed packets
	stepCount          int

	hashByIndex     map[uint64]uint64
	termByIndex     map[uint64]uint64
	leaderByTerm    map[uint64]*process
	maxAppliedIndex uint64
	traceHash       uint64
	eventCounts     map[string]int
}

const stepsPerTick = 4

func newSimulator(seed uint64, voterCount int, isRecoveryDisabled bool) *simulator {
	s := &simulator{
		random: rand.New(rand.NewPCG(seed, 0)), isRecoveryDisabled: isRecoveryDisabled, blockedLinks: map[[2]string]bool{},
		hashByIndex: map[uint64]uint64{}, termByIndex: map[uint64]uint64{}, leaderByTerm: map[uint64]*process{}, eventCounts: map[string]int{},
	}
	names := []string{"a", "b", "c", "d", "e", "f"}[:voterCount+1] // The last is a spare.
	s.desired = names[:voterCount]
	for i, name := range names {
		h := &host{name: name, disk: disk{snapshots: map[uint64]machineState{}}}
		if i < voterCount {
			h.disk.records = append(h.disk.records, NewBootstrapRecord(name, s.desired, 1))
		}
		h.backups = []disk{h.disk.clone()}
		s.hosts = append(s.hosts, h)
	}
	for _, h := range s.hosts[:voterCount] {
		s.startHost(h)
	}
	return s
}

func (s *simulator) drawChance(percent int) bool { return s.random.IntN(100) < percent }
func (s *simulator) findHost(name string) *host  { return s.hosts[name[0]-'a'] }

func (s *simulator) startHost(h *host) {
	if h.process != nil {
		return
	}
	stored := wal.Replay(h.disk.records...)
	index := stored.GetCheckpoint().GetIndex()
	if history := h.disk.history; history != nil && history.Entries[len(history.Entries)-1].Index != index {
		h.disk.history = nil
	} else if history != nil {
		s.eventCounts["loaded history"]++
	}
	node, err := NewNode(Config{
		Name: h.name, Members: func() []string { return s.desired }, Stored: stored, History: h.disk.history, AppliedIndex: index,
		Random: s.random, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		panic(err)
	}
	if s.isRecoveryDisabled {
		node.recovery = recovery{hasRecovered: true}
	}
	state := h.disk.snapshots[index]
	h.bootCount++
	h.process = &process{node: node, state: state, snapshot: state, reads: map[uint64]uint64{}, latestBoots: map[string]int{}}
	s.flushOutput(h)
}

func (s *simulator) flushOutput(h *host) {
	p := h.process
	output := p.node.TakeOutput()
	p.writes, p.tasks = append(p.writes, output.Writes...), append(p.tasks, output.Tasks...)
	for _, message := range output.Messages {
		for _, entry := range message.Entries {
			if entry.Type == SpilledEntryType {
				entry.Type, entry.Data = 0, entry.Data[4:]
			}
		}
		s.sendPacket(h, packet{message: message})
		if s.drawChance(s.lossPercent) {
			s.sendPacket(h, packet{message: message})
		}
	}
	for _, request := range output.SnapshotRequests {
		message := p.node.NewSnapshotMessage(request, max(p.snapshot.index, BootstrapIndex))
		if message == nil {
			p.node.ReportSnapshot(request, false)
		} else {
			s.sendPacket(h, packet{message: message, snapshot: new(p.snapshot), request: request})
		}
	}

	status := p.node.Status()
	if status.IsLeader {
		requireUnchanged(s.leaderByTerm, status.Term, p, "leader of term")
	}
	for id, minIndex := range p.reads {
		if id <= status.CompletedReadID {
			if p.state.index < minIndex {
				panic(safetyViolation(fmt.Sprintf("%s read at index %d, expected at least %d", h.name, p.state.index, minIndex)))
			}
			delete(p.reads, id)
			s.eventCounts["read"]++
		}
	}
	h.isDamaged = h.isDamaged && !status.IsReady
}

func requireUnchanged[V comparable](values map[uint64]V, key uint64, value V, description string) {
	if previous, ok := values[key]; ok && previous != value {
		panic(safetyViolation(fmt.Sprintf("%s %d differs between replicas", description, key)))
	}
	values[key] = value
}

func (s *simulator) sendPacket(from *host, p packet) {
	p.fromBoot, p.toBoot, p.deliveryStep = from.bootCount, s.findHost(p.message.ToName).bootCount, s.stepCount+1
	if s.drawChance(s.lossPercent) {
		p.deliveryStep += s.random.IntN(30 * stepsPerTick)
	}
	s.packets = append(s.packets, p)
}

func (s *simulator) deliverPacket(p packet) {
	from, to := s.findHost(p.message.FromName), s.findHost(p.message.ToName)
	isDelivered := to.process != nil && !s.blockedLinks[[2]string{from.name, to.name}] && !s.drawChance(s.lossPercent) &&
		// The transport's ordering promise. A message also cannot outlive both of its endpoints.
		p.fromBoot >= to.process.latestBoots[from.name] && (p.fromBoot == from.bootCount || p.toBoot == to.bootCount)
	if isDelivered {
		s.traceHash = crc64.Update(s.traceHash+uint64(s.stepCount), crcTable, p.message.GetRaft())
		to.process.latestBoots[from.name] = p.fromBoot
		if p.snapshot != nil {
			to.disk.snapshots[p.snapshot.index] = *p.snapshot
		}
		node := to.process.node
		round, hadRecovered := node.round, node.hasRecovered
		node.Receive(p.message)
		if !hadRecovered && node.hasRecovered && node.config.Stored.GetCleanStop() != nil && len(round.responses) < len(round.membership.Members)-1 {
			s.eventCounts["resumption"]++
		}
		s.flushOutput(to)
	}
	if p.snapshot != nil && from.process != nil && from.bootCount == p.fromBoot {
		from.process.node.ReportSnapshot(p.request, isDelivered)
		s.flushOutput(from)
	}
}

func (s *simulator) runTicks(count int) {
	for range count * stepsPerTick {
		s.runStep()
	}
}

func (s *simulator) runStep() {
	s.stepCount++
	packets := s.packets
	s.packets = nil
	for _, p := range packets {
		if p.deliveryStep <= s.stepCount {
			s.deliverPacket(p)
		} else {
			s.packets = append(s.packets, p)
		}
	}
	for i, h := range s.hosts {
		p := h.process
		if p == nil {
			continue
		}
		if (s.stepCount+i)%stepsPerTick == 0 && !h.isClockStopped {
			p.node.Tick()
			s.flushOutput(h)
		}
		if p.syncingCount == 0 || p.syncSteps == 0 {
			p.syncingCount, p.syncStartStep = len(p.writes), s.stepCount
		}
		if count := p.syncingCount; count > 0 && s.stepCount >= p.syncStartStep+p.syncSteps && !p.isDiskStalled && s.drawChance(70) {
			h.disk.records, p.writes, p.syncingCount = append(h.disk.records, wal.Merge(p.writes[:count]...)), p.writes[count:], 0
			p.node.CompleteWrites(count)
			s.flushOutput(h)
		}
		for len(p.tasks) > 0 && s.drawChance(60) {
			s.runTask(h)
		}
	}
}

func (s *simulator) runTask(h *host) {
	p := h.process
	task := p.tasks[0]
	p.tasks = p.tasks[1:]
	if task.CheckpointIndex > max(p.state.index, BootstrapIndex) {
		p.state = h.disk.snapshots[task.CheckpointIndex]
		p.snapshot = p.state
		s.eventCounts["restore"]++
	}
	requireUnchanged(s.termByIndex, task.LastIndex, task.lastTerm, "term at index")
	for _, command := range task.Commands {
		p.state = machineState{command.Index, crc64.Update(p.state.hash, crcTable, command.Data)}
		requireUnchanged(s.hashByIndex, command.Index, p.state.hash, "state at index")
		s.maxAppliedIndex = max(s.maxAppliedIndex, command.Index)
		if p.node.proposals[command.ProposalID] != nil {
			p.resultCount++
			s.eventCounts["commit"]++
		}
	}
	p.node.CompleteTask(task)
	s.flushOutput(h)
}

// checkpointHost spills to h.disk.history. A locator is the command after its size.
func (s *simulator) checkpointHost(h *host, retention Retention) {
	p := h.process
	h.disk.snapshots[p.snapshot.index] = p.snapshot
	if overflow := p.node.ListOverflow(p.snapshot.index, retention); overflow != nil {
		for _, entry := range overflow.Entries {
			if entry.Type == 0 {
				entry.Type, entry.Data = SpilledEntryType, append(binary.BigEndian.AppendUint32(nil, uint32(len(entry.Data))), entry.Data...)
			}
		}
		p.node.MarkSpilled(overflow.Entries)
		if previous := h.disk.history; previous != nil && previous.Entries[len(previous.Entries)-1].Index == overflow.Checkpoint.Index {
			overflow.Checkpoint, overflow.Entries = previous.Checkpoint, slices.Concat(previous.Entries, overflow.Entries)
		}
		h.disk.history = overflow
	}
	p.node.Checkpoint(p.snapshot.index, retention)
	s.flushOutput(h)
}

func (s *simulator) proposeCommand(h *host) {
	h.process.node.Propose(NewProposalBuffer(binary.BigEndian.AppendUint64(nil, s.random.Uint64())))
	s.flushOutput(h)
}

func (s *simulator) requestRead(h *host) {
	h.process.reads[h.process.node.RequestRead()] = s.maxAppliedIndex
	s.flushOutput(h)
}

// crashHost keeps a random prefix of the writes that were not reported as complete.
func (s *simulator) crashHost(h *host) {
	if p := h.process; p != nil {
		h.disk.records = append(h.disk.records, p.writes[:s.random.IntN(len(p.writes)+1)]...)
		h.process = nil
	}
}

func (s *simulator) replaceDisk(h *host, replacement disk) {
	h.process, h.disk, h.isDamaged = nil, replacement.clone(), true
}

func (s *simulator) wipeDisk(h *host) { s.replaceDisk(h, disk{snapshots: map[uint64]machineState{}}) }

// partitionHosts replaces the current partition with one between side and the other hosts.
func (s *simulator) partitionHosts(side ...*host) {
	for _, from := range s.hosts {
		for _, to := range s.hosts {
			s.blockedLinks[[2]string{from.name, to.name}] = slices.Contains(side, from) != slices.Contains(side, to)
		}
	}
}

// findLeader returns the leader with the highest term, or nil.
func (s *simulator) findLeader() (leader *host) {
	var term uint64
	for _, h := range s.hosts {
		if h.process != nil && h.process.node.Status().LeaderTerm > term {
			leader, term = h, h.process.node.Status().LeaderTerm
		}
	}
	return leader
}

// runUntil returns the number of ticks that it ran.
func (s *simulator) runUntil(description string, condition func() bool) (tickCount int) {
	for ; !condition(); tickCount++ {
		if tickCount == 1000 {
			panic(fmt.Sprintf("timeout after %d ticks waiting until %s%s", tickCount, description, s.describeHosts()))
		}
		s.runTicks(1)
	}
	return tickCount
}

// isConverged reports whether exactly the desired hosts are the members, and all are ready with no pending request.
func (s *simulator) isConverged() bool {
	return !slices.ContainsFunc(s.desired, func(name string) bool {
		p := s.findHost(name).process
		status := p.node.Status()
		return !status.IsReady || len(status.Membership.Members) != len(s.desired) || len(p.node.proposals)+len(p.reads) > 0
	})
}

func (s *simulator) describeHosts() (description string) {
	for _, h := range s.hosts {
		if h.process != nil {
			n := h.process.node
			description += fmt.Sprintf("\n%s: id=%d last=%v recovered=%v floor=%v desired=%v proposals=%d reads=%d %+v",
				h.name, n.id, n.last, n.hasRecovered, n.voteFloor, slices.Contains(s.desired, h.name), len(n.proposals), len(h.process.reads), n.Status())
		}
	}
	return description
}
