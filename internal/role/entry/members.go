package entry

import (
	"context"
	"slices"
	"sync"
	"time"

	"hushmarket.example/hush/internal/net/connlimit"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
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

// registerMember welcomes an authenticated member, or returns a *refusal.
func (s *Shard) registerMember(conn *connection, hello *hushpb.Hello) error {
	held := &hushpb.SyncRequest{TopologyVersions: []uint64{hello.TopologyVersion}, DirectorySerials: hello.DirectorySerials}
	if cause := s.checkMember(conn.member); cause != nil {
		conn.sendFrames(s.buildPublicStateFrames(held)...)
		return cause
	}
	if conn.isStandby = hello.Standby; !s.admitConnection(conn) {
		return errNoStandby
	}
	sent := s.env.Store.Summarize()
	sentAllowance := s.sendWelcome(conn, nil, held)
	s.members.addConnection(conn)
	s.metrics.connections.Inc()

	// A change since the checks above may have been published before conn was in the table.
	conn.sendFrames(s.buildPublicStateFrames(sent)...)
	for allowance := s.slotAllowance.Load(); allowance != sentAllowance; allowance = s.slotAllowance.Load() {
		conn.sendFrames(&hushpb.ServerFrame{SlotAllowance: allowance})
		sentAllowance = allowance
	}
	sendWarning(conn, new(entrystate.SuspensionList), s.state.GetSuspensions())
	if cause := s.checkMember(conn.member); cause != nil {
		conn.closeWithRefusal(cause)
	}
	return nil
}

// admitConnection fails only for a standby. It may evict one, or else a live connection.
func (s *Shard) admitConnection(conn *connection) bool {
	if conn.isStandby {
		return s.port.connections.AdmitConnection(conn.socket, connlimit.Spare, func() { conn.closeWithRefusal(errNoStandby) })
	}
	return s.port.connections.AdmitConnection(conn.socket, connlimit.Required, nil)
}

func (s *Shard) unregisterMember(conn *connection) {
	s.members.removeConnection(conn)
	s.metrics.connections.Dec()
}

func (s *Shard) checkMember(member entrystate.MemberKey) *refusal {
	switch {
	case !s.ownsMember(s.env.Topology(), member):
		return errWrongShard
	case !s.isServing.Load():
		return errNotServing
	default:
		return s.state.GetSuspensions().FindRefusal(member)
	}
}

func (s *Shard) ownsMember(topology *directory.Topology, member entrystate.MemberKey) bool {
	return topology.AssignShard(member[:]).GetNumber() == s.number
}

// sendWelcome sends Welcome, the documents that are not in held, and the slot allowance, which it returns.
func (s *Shard) sendWelcome(conn *connection, genesis []byte, held *hushpb.SyncRequest) uint32 {
	frames := s.buildPublicStateFrames(held)
	if len(frames) == 0 {
		frames = []*hushpb.ServerFrame{{}}
	}
	frames[0].Welcome = &hushpb.Welcome{UnixNs: s.env.Clock.Now().UnixNano(), Genesis: genesis, LastDecision: s.decisions.getNewest().signed}
	frames[0].SlotAllowance, frames[0].SlotBudget = s.slotAllowance.Load(), uint64(s.state.GetBudget(conn.member))
	conn.sendFrames(frames...)
	return frames[0].SlotAllowance
}

// buildPublicStateFrames returns the entry's topology and the directories, newest first, that are not in held.
func (s *Shard) buildPublicStateFrames(held *hushpb.SyncRequest) (frames []*hushpb.ServerFrame) {
	var topologies []*hushpb.Signed
	if topology, versions := s.env.Topology(), held.GetTopologyVersions(); len(versions) == 0 || versions[0] < topology.Version {
		topologies = append(topologies, topology.Signed)
	}
	directories := s.env.Store.Export(held).Directories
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
func (s *Shard) publishPublicState(ctx context.Context) {
	var sent *hushpb.SyncRequest
	_ = s.env.Store.WaitUntil(ctx, func() bool {
		topology, current := s.env.Topology(), s.env.Store.Summarize()
		frames := s.buildPublicStateFrames(sent)
		sent = current
		sendToEach(s.members.listConnections(), func(conn *connection) {
			conn.sendFrames(frames...)
			if !s.ownsMember(topology, conn.member) {
				conn.closeWhenIdle(errWrongShard)
			}
		})
		return false
	})
}

// publishSlotAllowance spends a write only on a change by a factor of 2. A throttled network has a smaller one in most rounds.
func (s *Shard) publishSlotAllowance(allowance uint32) {
	if previous := s.slotAllowance.Swap(allowance); previous != allowance {
		frame, isUrgent := &hushpb.ServerFrame{SlotAllowance: allowance}, max(previous, allowance) >= 2*min(previous, allowance)
		sendToEach(s.members.listConnections(), func(conn *connection) { conn.sendAllowance(frame, isUrgent) })
	}
}
