package simulation

import (
	"bytes"
	"reflect"
	"slices"

	"hushmarket.example/hush/internal/replica"
	"hushmarket.example/hush/internal/testutil"
)

// replicaCount is the number of replicas of each group that are simulated. Both act as its leader.
const replicaCount = 2

// group is the contract of internal/replica: one log, to which a proposal is added at once, late,
// repeatedly or never, and replicas that each hold the state of some prefix of it.
type group[S replica.StateMachine] struct {
	*schedule
	name string
	// current applies each command as it commits. lagging applies it later, and is restored from snapshots.
	current, lagging S
	// checkCommit, if set, is called after current has applied a command.
	checkCommit func()
	// describeState, if set, returns the part of the state that a snapshot omits.
	describeState func(S) any

	// log[i] has Raft index 2*(i+1), because indexes have gaps.
	log []logEntry
	// appliedCount is the number of entries that lagging has applied.
	appliedCount int
	delayed      [][]byte
	// saved is the last snapshot that lagging has taken or installed.
	saved snapshot
	// stalledStepCount is the number of further steps in which the group has no quorum.
	stalledStepCount int
}

// anyGroup is a group of any state machine.
type anyGroup interface {
	runStep()
	injectFault()
	endFaults()
	checkAgreement()
	getLog() []logEntry
}

type logEntry struct{ command, result []byte }

type snapshot struct {
	index   uint64
	content []byte
}

func addGroup[S replica.StateMachine](s *schedule, name string, newState func() S) *group[S] {
	g := &group[S]{schedule: s, name: name, current: newState(), lagging: newState()}
	g.saved = g.takeSnapshot(g.lagging)
	s.groups = append(s.groups, g)
	return g
}

func (g *group[S]) getLog() []logEntry { return g.log }

func (g *group[S]) getReplica(index int) S { return [replicaCount]S{g.current, g.lagging}[index] }

// drawReplicaIndex returns 0 once faults have ended.
func (g *group[S]) drawReplicaIndex() int {
	if g.drawFault(30) {
		return 1
	}
	return 0
}

func (g *group[S]) drawReplica() S { return g.getReplica(g.drawReplicaIndex()) }

// proposeCommand is Group.Propose. A command that is not confirmed may have committed, or may commit later.
func (g *group[S]) proposeCommand(command []byte) (result []byte, isConfirmed bool) {
	switch {
	case g.drawFault(g.lossPercent):
		g.counts["lost commands"]++
	case g.stalledStepCount > 0 || g.drawFault(g.lossPercent):
		g.delayed = append(g.delayed, command)
	default:
		return g.commitCommand(command), !g.drawFault(g.lossPercent)
	}
	return nil, false
}

func (g *group[S]) commitCommand(command []byte) []byte {
	result, err := g.current.Apply(2*uint64(len(g.log)+1), command)
	testutil.RequireNoError(g, err)
	g.log = append(g.log, logEntry{command, result})
	if g.checkCommit != nil {
		g.checkCommit()
	}
	return result
}

func (g *group[S]) commitDelayedCommand() {
	index := g.random.IntN(len(g.delayed))
	command := g.delayed[index]
	g.delayed = slices.Delete(g.delayed, index, index+1)
	g.counts["delayed commands"]++
	g.commitCommand(command)
}

func (g *group[S]) runStep() {
	if g.stalledStepCount > 0 {
		g.stalledStepCount--
		return
	}
	for len(g.delayed) > 0 && g.drawFault(30) {
		g.commitDelayedCommand()
	}
	for g.appliedCount < len(g.log) && !g.drawFault(15) {
		g.applyNextEntry()
	}
}

func (g *group[S]) applyNextEntry() {
	entry := g.log[g.appliedCount]
	g.appliedCount++
	result, err := g.lagging.Apply(2*uint64(g.appliedCount), entry.command)
	if testutil.RequireNoError(g, err); !bytes.Equal(result, entry.result) {
		g.Fatalf("replicas disagree: entry %d of %s has results %q and %q", g.appliedCount, g.name, entry.result, result)
	}
}

func (g *group[S]) injectFault() {
	switch percentile := g.random.IntN(100); {
	case percentile < 2:
		g.counts["stalls"]++
		g.stalledStepCount = g.drawSkewed(6 * timeoutRounds)
	case percentile < 8:
		g.saved = g.takeSnapshot(g.lagging)
	case percentile < 14:
		g.saved = g.takeSnapshot(g.current)
		g.restoreSnapshot()
	case percentile < 20:
		g.restoreSnapshot()
	case percentile < 30:
		g.checkAgreement()
	case len(g.log) > 0:
		g.counts["repeated commands"]++
		g.commitCommand(g.log[len(g.log)-1-g.drawSkewed(len(g.log))].command)
	}
}

func (g *group[S]) endFaults() {
	for g.stalledStepCount = 0; len(g.delayed) > 0; {
		g.commitDelayedCommand()
	}
}

func (g *group[S]) takeSnapshot(state S) snapshot {
	taken, err := state.Snapshot()
	testutil.RequireNoError(g, err)
	defer taken.Close()
	var content bytes.Buffer
	_, err = taken.WriteTo(&content)
	testutil.RequireNoError(g, err)
	return snapshot{taken.Index(), content.Bytes()}
}

func (g *group[S]) restoreSnapshot() {
	g.counts["restores"]++
	testutil.RequireNoError(g, g.lagging.Restore(g.saved.index, bytes.NewReader(g.saved.content)))
	if g.appliedCount = int(g.saved.index / 2); g.bug == bugReplaySkipsAnEntry {
		g.appliedCount = min(g.appliedCount+1, len(g.log))
	}
}

// checkAgreement applies the rest of the log to lagging, and compares the replicas.
func (g *group[S]) checkAgreement() {
	for g.appliedCount < len(g.log) {
		g.applyNextEntry()
	}
	if !reflect.DeepEqual(g.takeSnapshot(g.current), g.takeSnapshot(g.lagging)) ||
		g.describeState != nil && !reflect.DeepEqual(g.describeState(g.current), g.describeState(g.lagging)) {
		g.Fatalf("replicas disagree: %s has two states after %d entries", g.name, len(g.log))
	}
}
