package localcluster

import (
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/daemon"
	"hushmarket.example/hush/internal/protocol/directory"
)

func TestFindLateTask(t *testing.T) {
	newStatus := func(group string, round uint64, stage string, computeSeconds float64) NodeStatus {
		task := daemon.TaskStatus{Round: round, Stage: stage, ComputeSeconds: computeSeconds}
		return NodeStatus{Name: group + "-1", Group: group, Detail: &daemon.Status{Round: 10, Tasks: []daemon.TaskStatus{task}}}
	}
	for name, test := range map[string]struct {
		statuses []NodeStatus
		expected []Problem
	}{
		"on time": {[]NodeStatus{newStatus("hop3", 9, "peel", 0.1), newStatus("hop1", 10, "sealed", 0)}, nil},
		"slow forward pass": {
			[]NodeStatus{newStatus("hop1", 8, "wrap", 0), newStatus("mailbox", 8, "results", 0), newStatus("hop4", 8, "peel", 0), newStatus("hop3", 8, "shuffle", 1.5)},
			[]Problem{{"hop3", "delays round 8: on hop3-1, shuffle 0 has computed for 1.50 s"}},
		},
		"slow reply pass of the oldest round": {
			[]NodeStatus{newStatus("hop1", 8, "peel", 1), newStatus("hop2", 7, "unshuffle", 0), newStatus("hop4", 7, "wrap", 2)},
			[]Problem{{"hop4", "delays round 7: on hop4-1, wrap 0 has computed for 2.00 s"}},
		},
		"unreachable input": {
			[]NodeStatus{newStatus("hop5", 8, "peel", 0), newStatus("hop4", 8, "peel", 0)},
			[]Problem{{"hop3", "delays round 8: on hop4-1, peel 0 waits for an input"}},
		},
	} {
		var diagnosis Diagnosis
		if diagnosis.findLateTask(&directory.Network{RoundInterval: time.Second}, test.statuses); !slices.Equal(diagnosis.Problems, test.expected) {
			t.Errorf("%s: problems are %v, expected %v", name, diagnosis.Problems, test.expected)
		}
	}
}

func TestDiagnosisNamesLostKeysOnce(t *testing.T) {
	expected := Problem{"moderation", "has lost opening keys"}
	status := NodeStatus{Group: expected.Group, Detail: &daemon.Status{Ready: true, RoleProblem: expected.Description}}
	problems := Diagnose(directory.NewStore(&directory.Network{RoundInterval: time.Second}), []NodeStatus{status, status}).Problems
	if count := len(slices.DeleteFunc(problems, func(problem Problem) bool { return problem != expected })); count != 1 {
		t.Errorf("the diagnosis names the lost keys %d times, expected once", count)
	}
}
