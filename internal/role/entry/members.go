package entry

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hushmarket.example/hush/internal/net/connlimit"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/protocol/suspensionlist"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/entry/entrystate"
)

// memberTable holds the authenticated connections.
type memberTable struct {
	mutex sync.Mutex
	byKey map[entrystate.MemberKey][]*connection // oldest first
}

// addConnection ends the member's oldest connections beyond maxConnectionsPerMember.
func (t *memberTable) addConnection(conn *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	connections := append(t.byKey[conn.member], conn)
	if len(connections) > maxConnectionsPerMember {
		connections[0].closeWithRefusal(errReplaced)
		time.AfterFunc(closeDelay, connections[0].closeImmediately) // Its peer may not be reading.
		connections = slices.Delete(connections, 0, 1)
	}
	t.byKey[conn.member] = connections
}

func (t *memberTable) removeConnection(conn *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byKey[conn.member] = slices.DeleteFunc(t.byKey[conn.member], func(other *connection) bool { return other == conn })
	if len(t.byKey[conn.member]) == 0 {
		delete(t.byKey, conn.member)
	}
}

func (t *memberTable) listConnections() []*connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	all := make([]*connection, 0, len(t.byKey))
	for _, connections := range t.byKey {
		all = append(all, connections...)
	}
	return all
}

// memberRegistry decides whom this replica serves, and sends them what concerns all members.
type memberRegistry struct {
	env       *role.Environment
	log       *shardLog
	decisions *decisionFeed
	metrics   *shardMetrics
	budget    *connlimit.Budget

	members memberTable
	// isServing is true while this replica accepts members.
	isServing     atomic.Bool
	slotAllowance atomic.Uint32
}

// registerMember welcomes an authenticated member, or returns a *refusal.
func (m *memberRegistry) registerMember(conn *connection, hello *hushpb.Hello) error {
	held := &hushpb.SyncRequest{TopologyVersions: []uint64{hello.TopologyVersion}, DirectorySerials: hello.DirectorySerials}
	if cause := m.checkMember(conn.member); cause != nil {
		conn.sendFrames(buildPublicStateFrames(m.env, held)...)
		return cause
	}
	if conn.isStandby = hello.Standby; !m.admitConnection(conn) {
		return errNoStandby
	}
	sent := m.env.Store.Summarize()
	sentAllowance := m.sendWelcome(conn, nil, held)
	m.members.addConnection(conn)
	m.metrics.connections.Inc()

	// A change since the checks above may have been published before conn was in the table.
	conn.sendFrames(buildPublicStateFrames(m.env, sent)...)
	for allowance := m.slotAllowance.Load(); allowance != sentAllowance; allowance = m.slotAllowance.Load() {
		conn.sendFrames(&hushpb.ServerFrame{SlotAllowance: allowance})
		sentAllowance = allowance
	}
	sendWarning(conn, new(suspensionlist.List), m.log.state.GetSuspensions())
	if cause := m.checkMember(conn.member); cause != nil {
		conn.closeWithRefusal(cause)
	}
	return nil
}

// admitConnection fails only for a standby. It may evict one, or else a live connection.
func (m *memberRegistry) admitConnection(conn *connection) bool {
	if conn.isStandby {
		return m.budget.AdmitConnection(conn.socket, connlimit.Spare, func() { conn.closeWithRefusal(errNoStandby) })
	}
	return m.budget.AdmitConnection(conn.socket, connlimit.Required, nil)
}

func (m *memberRegistry) unregisterMember(conn *connection) {
	m.members.removeConnection(conn)
	m.metrics.connections.Dec()
}

func (m *memberRegistry) checkMember(member entrystate.MemberKey) *refusal {
	switch {
	case !m.ownsMember(m.env.Topology(), member):
		return errWrongShard
	case !m.isServing.Load():
		return errNotServing
	default:
		return m.log.state.GetSuspensions().FindRefusal(member)
	}
}

// checkLiveMember is checkMember for the front, which serves the members of every shard.
func (m *memberRegistry) checkLiveMember(member [32]byte) *refusal {
	if !m.isServing.Load() {
		return errNotServing
	}
	return m.log.state.GetSuspensions().FindRefusal(member)
}

func (m *memberRegistry) ownsMember(topology *directory.Topology, member entrystate.MemberKey) bool {
	return topology.AssignShard(member[:]).GetNumber() == m.log.number
}

// sendWelcome sends Welcome, the documents that are not in held, and the slot allowance, which it returns.
func (m *memberRegistry) sendWelcome(conn *connection, genesis []byte, held *hushpb.SyncRequest) uint32 {
	frames := buildWelcomeFrames(m.env, m.decisions, genesis, held)
	frames[0].SlotAllowance, frames[0].SlotBudget = m.slotAllowance.Load(), uint64(m.log.state.GetBudget(conn.member))
	if !conn.isStandby {
		missing := listMissingDirectories(m.env.Store, held.GetDirectorySerials())
		frames[0].Welcome.MissingDirectorySerials, conn.missingDirectoryCount = missing, len(missing)
	}
	conn.sendFrames(frames...)
	return frames[0].SlotAllowance
}

func buildWelcomeFrames(env *role.Environment, decisions *decisionFeed, genesis []byte, held *hushpb.SyncRequest) []*hushpb.ServerFrame {
	frames := buildPublicStateFrames(env, held)
	if len(frames) == 0 {
		frames = []*hushpb.ServerFrame{{}}
	}
	frames[0].Welcome = &hushpb.Welcome{
		UnixNs: env.Clock.Now().UnixNano(), Genesis: genesis, LastDecision: decisions.getNewest().signed,
		ProtocolVersion: memberlink.ProtocolVersion,
	}
	return frames
}

// buildPublicStateFrames returns the entry's topology and the directories, newest first, that are not in held.
func buildPublicStateFrames(env *role.Environment, held *hushpb.SyncRequest) (frames []*hushpb.ServerFrame) {
	var topologies []*hushpb.Signed
	if topology, versions := env.Topology(), held.GetTopologyVersions(); len(versions) == 0 || versions[0] < topology.Version {
		topologies = append(topologies, topology.Signed)
	}
	directories := env.Store.Export(held).Directories
	slices.Reverse(directories)
	for len(topologies)+len(directories) > 0 {
		count := min(len(directories), directoriesPerFrame)
		frames = append(frames, &hushpb.ServerFrame{PublicState: &hushpb.PublicState{Topologies: topologies, Directories: directories[:count]}})
		topologies, directories = nil, directories[count:]
	}
	return frames
}

// publishPublicState sends new documents to every member, and moves those whom a new topology
// assigns to another shard.
func (m *memberRegistry) publishPublicState(ctx context.Context) {
	var sent *hushpb.SyncRequest
	_ = m.env.Store.WaitUntil(ctx, func() bool {
		topology, current := m.env.Topology(), m.env.Store.Summarize()
		frames := buildPublicStateFrames(m.env, sent)
		sent = current
		sendToEach(m.members.listConnections(), func(conn *connection) {
			conn.sendFrames(frames...)
			if !m.ownsMember(topology, conn.member) {
				conn.closeWhenIdle(errWrongShard)
			}
		})
		return false
	})
}

// publishSlotAllowance spends a write only on a change by a factor of 2. A throttled network has a smaller one in most rounds.
func (m *memberRegistry) publishSlotAllowance(allowance uint32) {
	if previous := m.slotAllowance.Swap(allowance); previous != allowance {
		m.metrics.slotAllowance.Set(float64(allowance))
		frame, isUrgent := &hushpb.ServerFrame{SlotAllowance: allowance}, max(previous, allowance) >= 2*min(previous, allowance)
		sendToEach(m.members.listConnections(), func(conn *connection) { conn.sendAllowance(frame, isUrgent) })
	}
}
