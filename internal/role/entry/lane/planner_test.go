package lane

import (
	"crypto/ed25519"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// stalledLeader has skipped every write round since round 1 committed.
type stalledLeader struct{}

func (stalledLeader) DraftPlan(round uint64) *hushpb.RoundPlan {
	return &hushpb.RoundPlan{Round: round, AsOf: 1}
}

func (stalledLeader) GetLoadSignal() LoadSignal {
	return LoadSignal{Headroom: 1, PeakDelay: time.Minute}
}

func TestOutageRefusesNoUploadAsOverload(t *testing.T) {
	var identityKeys []ed25519.PublicKey
	for range directory.Operators {
		publicKey, _, _ := ed25519.GenerateKey(nil)
		identityKeys = append(identityKeys, publicKey)
	}
	network := testutil.RequireValue(directory.NewNetwork(time.Unix(1_700_000_000, 0), identityKeys, directory.NewDefaultParameters()))
	controller := NewCapacityController(onion.ClassUpload, time.Second)
	planner := &Planner{
		env: &role.Environment{Network: network}, leader: stalledLeader{},
		classes: map[uint32]*classPlanner{uint32(onion.ClassUpload): {controller: controller}},
	}
	before, joins := *controller, map[string]join{"hop1-1": {JoinRoundRequest: &hushpb.JoinRoundRequest{SubmissionCount: 1}}}
	if plan := planner.buildPlan(uint32(onion.ClassUpload), network.CountRounds(time.Minute), joins); plan != nil || *controller != before {
		t.Errorf("after a minute without a commit, the plan is %v and the controller %+v, expected a skipped round and no change", plan, *controller)
	}
}

func TestUploadsYieldToAFloorAndReturn(t *testing.T) {
	controller, round := NewCapacityController(onion.ClassUpload, modelMaxDuration), uint64(10)
	for _, step := range []struct {
		name       string
		signal     LoadSignal
		roundCount int
		expected   uint32
	}{
		{"idle", LoadSignal{Headroom: 2, WriteCount: 64_000}, 5, 6000},
		{"delayed", LoadSignal{Headroom: 1.25, WriteCount: 64_000}, 1, 2666},
		{"skipping", LoadSignal{Headroom: 1.25, WriteCount: 64_000, IsSkipping: true}, 1, 2000},
		{"congested", LoadSignal{Headroom: 0.9, WriteCount: 64_000}, 1, 2000},
		{"overloaded", LoadSignal{Headroom: 1, WriteCount: 64_000, IsOverloaded: true}, 1, 500},
		{"overloaded by few writes", LoadSignal{Headroom: 1, WriteCount: 2, IsOverloaded: true}, 100, 128},
		{"released", LoadSignal{Headroom: 2, WriteCount: 64_000}, 1, 2666},
		{"recovered", LoadSignal{Headroom: 2, WriteCount: 64_000}, 5, 6000},
	} {
		var actual uint32
		for range step.roundCount {
			round++
			sample := &hushpb.LaneSample{Round: round - 2, OnionCount: 4000, DurationNs: int64(modelInterval)}
			actual = controller.PlanCapacity(RoundLoad{Round: round, Samples: []*hushpb.LaneSample{sample}, Signal: step.signal}, 1<<20)
		}
		if actual != step.expected {
			t.Errorf("%s: capacity is %d, expected %d", step.name, actual, step.expected)
		}
	}
}

// Stalls of the machines make some passes slow at any size.
func TestSlowPassesLeaveTheShareUnlessTheyKeepNearlyFailing(t *testing.T) {
	const share = 64_000 / writesPerChunk
	for _, test := range []struct {
		duration       time.Duration
		slowRoundCount uint64
		expectsShare   bool
	}{{3500 * time.Millisecond, 30, true}, {4500 * time.Millisecond, 3, true}, {4500 * time.Millisecond, 30, false}} {
		controller, capacity := NewCapacityController(onion.ClassUpload, modelMaxDuration), uint32(share)
		for round := uint64(100); round < 110+test.slowRoundCount; round++ {
			sample := &hushpb.LaneSample{Round: round - 8, OnionCount: capacity, ReachedCapacity: capacity, DurationNs: int64(modelMaxDuration * 3 / 4)}
			if round >= 110 {
				sample.DurationNs = int64(test.duration)
			}
			signal := LoadSignal{Headroom: 1.25, WriteCount: 64_000, PeakDelay: time.Second}
			capacity = controller.PlanCapacity(RoundLoad{Round: round, Samples: []*hushpb.LaneSample{sample}, Signal: signal}, 1<<20)
		}
		if (capacity == share) != test.expectsShare {
			t.Errorf("%+v: capacity is %d, and the share %d", test, capacity, share)
		}
	}
}
