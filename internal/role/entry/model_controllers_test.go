package entry

import (
	"crypto/ed25519"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role/entry/lane"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// modelControllers connects a networkModel to the real controllers, as Control and lane.Planner do.
type modelControllers struct {
	network          *directory.Network
	governor         *governor
	lanes            map[onion.Class]*lane.CapacityController
	lastSampledRound uint64
}

func newModelControllers() *modelControllers {
	var identityKeys []ed25519.PublicKey
	for range directory.Operators {
		publicKey, _, _ := ed25519.GenerateKey(nil)
		identityKeys = append(identityKeys, publicKey)
	}
	c := &modelControllers{
		network:  testutil.RequireValue(directory.NewNetwork(time.Unix(1_700_000_000, 0), identityKeys, directory.NewDefaultParameters())),
		governor: newGovernor(modelSchedule, modelInterval, modelTimeout), lanes: map[onion.Class]*lane.CapacityController{},
	}
	for _, class := range []onion.Class{onion.ClassRead, onion.ClassUpload} {
		c.lanes[class] = lane.NewCapacityController(class, 4*modelInterval)
	}
	return c
}

func (c *modelControllers) selectRound(now time.Duration, lastRound uint64, slotAllowance uint32) uint64 {
	state := &hushpb.EntryControlState{LastRound: lastRound, SlotAllowance: slotAllowance}
	return selectHeldRound(c.network, state, c.network.OpenTime(0).Add(now), 0, c.governor.computeMaxLateness(modelInterval))
}

func (c *modelControllers) observeWrites(round uint64, sample roundSample, lateness time.Duration) {
	if round > c.lastSampledRound {
		c.lastSampledRound = round
		c.governor.observeRound(sample.excludeLateness(lateness))
	}
}

func (c *modelControllers) planWrites(skippedCount uint64, reported demand) (quota, slotAllowance uint32) {
	if skippedCount > 0 {
		c.governor.observeSkippedRounds(skippedCount)
	}
	return c.governor.planRound(modelMaxCapacity, reported)
}

func (c *modelControllers) planLane(class onion.Class, round uint64, sample *hushpb.LaneSample, submissionCount float64, delay time.Duration) float64 {
	load := lane.RoundLoad{
		Round: round, Samples: []*hushpb.LaneSample{sample}, SubmissionCount: uint64(submissionCount), Signal: c.governor.getLoadSignal(delay),
		AreReadsSaturated: c.lanes[onion.ClassRead].IsSaturated(round),
	}
	return float64(c.lanes[class].PlanCapacity(load, modelMaxCapacity))
}
