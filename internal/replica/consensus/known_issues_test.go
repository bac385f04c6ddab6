package consensus

import (
	"fmt"
	"testing"

	"hushmarket.example/hush/internal/testutil"
)

func TestGroupWithADeadReplicaResumesAfterAJointStop(t *testing.T) {
	s, leader, followers := startScenario(1, 3)
	s.crashHost(followers[0])
	running := []*host{followers[1], leader}
	s.stopHost(followers[1])
	leader.process.node.BeginStop() // No running peer can witness this stop.
	s.flushOutput(leader)
	s.runTicks(50)
	s.crashHost(leader)
	for _, h := range running {
		s.startHost(h)
	}
	s.runTicks(200)
	var checkErr error
	for _, h := range running {
		if !h.process.node.hasRecovered {
			checkErr = fmt.Errorf("%s still waits for the dead replica", h.name)
		}
	}
	testutil.ExpectFailure(t, "a group with a dead replica needs node resume after all of its other replicas have stopped", checkErr)
}
