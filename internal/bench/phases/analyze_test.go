package phases

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/base/steptrace"
)

const ms = time.Millisecond

// buildStep returns a step of the write class that waits from the close, and then computes.
func buildStep(name string, round uint64, partition uint32, wait, compute time.Duration, elementCount int) steptrace.Record {
	key := steptrace.Key{Class: "write", Round: round, Name: name, Partition: partition}
	step := steptrace.Record{Key: key, End: wait + compute, ElementCount: elementCount}
	step.Durations[steptrace.WaitForInput], step.Durations[steptrace.Compute] = wait, compute
	return step
}

// buildNodes returns three entry replicas that seal after 20 ms, and then peel for 12 ms. lastPeel replaces the third's Peel task.
func buildNodes(lastPeel func(round uint64) []steptrace.Record) []Node {
	nodes := []Node{{Name: "hop1-1"}, {Name: "hop1-2"}, {Name: "hop1-3"}}
	for round := range uint64(10) {
		for index := range nodes {
			nodes[index].Steps = append(nodes[index].Steps, buildStep("sealed", round, uint32(index), 20*ms, 0, 0))
		}
		nodes[0].Steps = append(nodes[0].Steps, buildStep("peel", round, 0, 22*ms, 10*ms, 100))
		nodes[1].Steps = append(nodes[1].Steps, buildStep("peel", round, 1, 22*ms, 10*ms, 100))
		nodes[2].Steps = append(nodes[2].Steps, lastPeel(round)...)
	}
	return nodes
}

func TestLastTaskIsNamedWithItsCause(t *testing.T) {
	for expectedCause, lastPeel := range map[string]func(round uint64) []steptrace.Record{
		"compute": func(round uint64) []steptrace.Record {
			return []steptrace.Record{buildStep("peel", round, 2, 22*ms, 40*ms, 100)}
		},
		"work": func(round uint64) []steptrace.Record {
			return []steptrace.Record{buildStep("peel", round, 2, 22*ms, 40*ms, 400)}
		},
		"input": func(round uint64) []steptrace.Record {
			return []steptrace.Record{buildStep("peel", round, 2, 52*ms, 10*ms, 100)}
		},
		"fault": func(round uint64) []steptrace.Record {
			failed := buildStep("peel", round, 2, 30*ms, 0, 0)
			failed.HasFailed = true
			return []steptrace.Record{failed, buildStep("peel", round, 2, 52*ms, 10*ms, 100)}
		},
	} {
		peel := Analyze(buildNodes(lastPeel))[1]
		if peel.Name != "hop1 peel" || peel.TaskCount != 3 || peel.Half != 32*ms || peel.Last != 62*ms ||
			peel.LastNode != "hop1-3" || peel.LastNodeShare != 1 || peel.LastCause != expectedCause {
			t.Errorf("phase is %+v, expected hop1-3 to be last at 62 ms because of %s", peel, expectedCause)
		}
	}
}

func TestPhasesIgnoreClockOffsetsAndTheOrderOfSteps(t *testing.T) {
	nodes := buildNodes(func(round uint64) []steptrace.Record {
		return []steptrace.Record{buildStep("peel", round, 2, 22*ms, 10*ms, 100)}
	})
	expected := Analyze(nodes)
	if durations := expected[1].Durations; durations[steptrace.WaitForInput] != 2*ms || durations[steptrace.Compute] != 10*ms {
		t.Errorf("durations are %v, expected a wait of 2 ms after the seal, and 10 ms of computation", durations)
	}
	nodes[2].ClockOffset = 7 * ms
	for index := range nodes[2].Steps {
		nodes[2].Steps[index].End += 7 * ms
		nodes[2].Steps[index].Durations[steptrace.WaitForInput] += 7 * ms
	}
	random := rand.New(rand.NewPCG(1, 2))
	for _, node := range nodes {
		random.Shuffle(len(node.Steps), func(i, j int) { node.Steps[i], node.Steps[j] = node.Steps[j], node.Steps[i] })
	}
	slices.Reverse(nodes)
	if phases := Analyze(nodes); !slices.Equal(phases, expected) {
		t.Errorf("phases are %+v, expected %+v", phases, expected)
	}
}
