package front

import (
	"slices"
	"sync"
)

// sessionTable holds one session for each member key, and the view that they were last offered.
type sessionTable struct {
	// limit is the most sessions. The last third is reserved for the members of a failed neighbour.
	limit int

	mutex sync.Mutex
	// sessions changes its order little, so that a session's shares keep coming from the workers that have its seeds.
	sessions      []*session
	indexes       map[[32]byte]int
	view          *view
	isReserveOpen bool
}

func newSessionTable(limit int) *sessionTable {
	return &sessionTable{limit: limit, indexes: map[[32]byte]int{}}
}

func (t *sessionTable) getUnreservedLimit() int { return t.limit * 2 / 3 }

// addSession returns the member's previous session, if any, and the last view, if any. The caller must offer
// that view first, because added gets every later one.
func (t *sessionTable) addSession(added *session) (replaced *session, current *view, isAdded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index, found := t.indexes[added.member]; found {
		replaced, t.sessions[index] = t.sessions[index], added
		return replaced, t.view, true
	}
	if len(t.sessions) >= t.limit || len(t.sessions) >= t.getUnreservedLimit() && !t.isReserveOpen {
		return nil, nil, false
	}
	t.indexes[added.member], t.sessions = len(t.sessions), append(t.sessions, added)
	return nil, t.view, true
}

func (t *sessionTable) removeSession(removed *session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index, found := t.indexes[removed.member]; found && t.sessions[index] == removed {
		lastIndex := len(t.sessions) - 1
		t.sessions[index], t.indexes[t.sessions[lastIndex].member] = t.sessions[lastIndex], index
		t.sessions = slices.Delete(t.sessions, lastIndex, lastIndex+1)
		delete(t.indexes, removed.member)
	}
}

func (t *sessionTable) countSessions() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.sessions)
}

func (t *sessionTable) listSessions() []*session {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.sessions)
}

// replaceView returns the sessions that must be offered next.
func (t *sessionTable) replaceView(next *view) []*session {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.view = next
	return slices.Clone(t.sessions)
}

// clearViewIfEmpty reports whether there is no session.
func (t *sessionTable) clearViewIfEmpty() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.sessions) == 0 {
		t.view = nil
	}
	return len(t.sessions) == 0
}

// updateReserve calls hasFailedNeighbour, which sends probes, only if a failover could need the reserve.
func (t *sessionTable) updateReserve(hasFailedNeighbour func() bool) {
	isOpen := t.countSessions() >= t.getUnreservedLimit()/2 && hasFailedNeighbour()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isReserveOpen = isOpen
}
