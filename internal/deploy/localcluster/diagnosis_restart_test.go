package localcluster

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/protocol/directory"
)

func TestDiagnosisIgnoresTheTasksOfALongDecidedRound(t *testing.T) {
	obsolete := daemon.TaskStatus{Round: 1409, Stage: "peel"}
	for name, test := range map[string]struct {
		tasks    []daemon.TaskStatus
		expected []Problem
	}{
		"no other task": {[]daemon.TaskStatus{obsolete}, nil},
		"late replies": {
			[]daemon.TaskStatus{obsolete, {Round: 1442, Stage: "wrap", ComputeSeconds: 2}},
			[]Problem{{"hop3", "delays round 1442: on hop3-1, wrap 0 has computed for 2.00 s"}},
		},
	} {
		diagnosis := Diagnosis{DecidedRound: 1444, CommittedRound: 1444}
		statuses := []NodeStatus{{Name: "hop3-1", Group: "hop3", Detail: &daemon.Status{Round: 1446, Tasks: test.tasks}}}
		if diagnosis.findLateTask(&directory.Network{RoundInterval: time.Second}, statuses); !slices.Equal(diagnosis.Problems, test.expected) {
			t.Errorf("%s: problems are %v, expected %v", name, diagnosis.Problems, test.expected)
		}
	}
}
