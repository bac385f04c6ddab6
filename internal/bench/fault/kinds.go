package fault

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"hushmarket.example/hush/internal/base/notify"
	"hushmarket.example/hush/internal/bench/impairment"
	"hushmarket.example/hush/internal/bench/wan"
	"hushmarket.example/hush/internal/deploy/localcluster"
)

const (
	siteOutageKind = "site_outage"
	// A slow node runs for slowRunTime after each slowPauseTime, which is too short for a failure detector.
	slowRunTime   = 10 * time.Millisecond
	slowPauseTime = 90 * time.Millisecond
	// clockPropagationDelay lets peers sample a corrected clock, so that the next skew is a minority again.
	clockPropagationDelay = 2 * time.Second
	// exitDelay lets a process that has met a write error finish exiting.
	exitDelay = 300 * time.Millisecond
)

var (
	syncDelays = []time.Duration{50 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second}
	linkDelays = []time.Duration{20 * time.Millisecond, 80 * time.Millisecond, 300 * time.Millisecond}
)

// step changes one node. It is called concurrently for all nodes of a fault.
type step func(ctx context.Context, fault *injection, nodeName string) error

type kind struct {
	// steps inject the fault and undo it.
	steps        []step
	isImpairment bool
}

var (
	killNode   = wrapMethod((*localcluster.Cluster).KillNode)
	stopNode   = wrapMethod((*localcluster.Cluster).StopNode)
	startNode  = wrapMethod((*localcluster.Cluster).StartNode)
	pauseNode  = wrapMethod((*localcluster.Cluster).PauseNode)
	resumeNode = wrapMethod((*localcluster.Cluster).ResumeNode)
)

// kinds holds the values of fault.kind.
//
//   - kill, pause and restart are SIGKILL, SIGSTOP and an orderly stop. A kill drops no unsynced writes:
//     consensus.TestSimulation covers that.
//   - clock_skew moves the wall clock: in a random schedule by 3 s, 5 hours or 31 days, either way.
//   - corrupt_file truncates one file, or gives it a zeroed sector or a flipped bit.
//   - rebootstrap is empty_disk with a new incarnation, for whole groups.
//   - site_outage drops every packet between the target's site and other sites or members. It needs emulated links.
//   - The partitions stall connections with other nodes. Members still reach the node.
//   - slow_disk delays each sync of a Raft log, and slow_link each read and write on a connection with another node.
//   - full_disk makes file writes fail through RLIMIT_FSIZE, so the error is EFBIG and not ENOSPC.
//
// "all" draws neither rebootstrap nor site_outage. A replica set gets its next random fault only once all of its nodes
// are ready and scrubbed, and none after it has failed to recover.
var kinds = map[string]kind{
	"kill":         {steps: []step{killNode, waitForDuration, startNode}},
	"pause":        {steps: []step{pauseNode, waitForDuration, resumeNode}},
	"restart":      {steps: []step{stopNode, waitForDuration, startNode}},
	"slow_node":    {steps: []step{throttleNode}},
	"clock_skew":   {steps: []step{skewClock}},
	"corrupt_file": {steps: []step{killNode, corruptDisk, waitForDuration, startNode}},
	"old_disk":     {steps: []step{pauseNode, copyDisk, resumeNode, waitForDuration, killNode, eraseDisk, restoreDisk, startNode}},
	"empty_disk":   {steps: []step{killNode, eraseDisk, waitForDuration, startNode}},
	"rebootstrap":  {steps: []step{killNode, eraseDisk, waitForDuration, bootstrapDisk, startNode}},
	siteOutageKind: {steps: []step{newSiteStep(true), waitForDuration, newSiteStep(false)}},

	"partition": newImpairmentKind(func(*injection) impairment.Impairment {
		return impairment.Impairment{BlocksSent: true, BlocksReceived: true}
	}),
	"one_way_partition": newImpairmentKind(func(fault *injection) impairment.Impairment {
		return drawElement(fault.newRandom(), []impairment.Impairment{{BlocksSent: true}, {BlocksReceived: true}, {BlocksDialed: true}, {BlocksAccepted: true}})
	}),
	"partial_partition": newImpairmentKind(func(fault *injection) impairment.Impairment {
		random := fault.newRandom()
		peers := selectNodes(random, fault.cluster.ListNodes(), fault.Peers)
		if fault.Peers == "" {
			peers = slices.DeleteFunc(fault.cluster.ListNodes(), func(string) bool { return random.IntN(2) == 0 })
		}
		return impairment.Impairment{BlocksSent: true, BlocksReceived: true, Peers: peers}
	}),
	"slow_disk": newImpairmentKind(func(fault *injection) impairment.Impairment {
		return impairment.Impairment{SyncDelay: fault.drawDelay(syncDelays)}
	}),
	"slow_link": newImpairmentKind(func(fault *injection) impairment.Impairment {
		return impairment.Impairment{LinkDelay: fault.drawDelay(linkDelays)}
	}),
	// Pebble ends the process if it cannot write its manifest. The last step does what systemd would.
	"full_disk": newImpairmentKind(func(*injection) impairment.Impairment {
		return impairment.Impairment{IsDiskFull: true}
	}, waitForExit, startNode),
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (f *injection) drawDelay(delays []time.Duration) time.Duration {
	return cmp.Or(time.Duration(f.Delay), drawElement(f.newRandom(), delays))
}

func wrapMethod(method func(*localcluster.Cluster, string) error) step {
	return func(_ context.Context, fault *injection, nodeName string) error {
		return method(fault.cluster, nodeName)
	}
}

func newImpairmentKind(draw func(*injection) impairment.Impairment, laterSteps ...step) kind {
	impairNode := func(ctx context.Context, fault *injection, nodeName string) error {
		return errors.Join(
			fault.impairments.SetImpairment(nodeName, draw(fault)),
			waitForDuration(ctx, fault, nodeName),
			fault.impairments.SetImpairment(nodeName, impairment.Impairment{}))
	}
	return kind{steps: append([]step{impairNode}, laterSteps...), isImpairment: true}
}

// newSiteStep returns a step that disconnects or reconnects the whole site of a node.
func newSiteStep(isDown bool) step {
	return func(_ context.Context, fault *injection, nodeName string) error {
		return wan.SetSiteDown(fault.cluster.Store.FindSite(nodeName), isDown)
	}
}

func waitForDuration(ctx context.Context, fault *injection, _ string) error {
	_ = notify.Sleep(ctx, time.Duration(fault.Duration)) // An interruption only shortens the fault.
	return nil
}

func waitForExit(context.Context, *injection, string) error {
	time.Sleep(exitDelay)
	return nil
}

func throttleNode(ctx context.Context, fault *injection, nodeName string) error {
	for start := time.Now(); time.Since(start) < time.Duration(fault.Duration) && ctx.Err() == nil; time.Sleep(slowRunTime) {
		err := fault.cluster.PauseNode(nodeName)
		time.Sleep(slowPauseTime)
		if err = errors.Join(err, fault.cluster.ResumeNode(nodeName)); err != nil {
			return err
		}
	}
	return nil
}

func skewClock(ctx context.Context, fault *injection, nodeName string) error {
	offset, err := fault.cluster.GetClockOffset(nodeName)
	if err != nil {
		return err
	}
	defer time.Sleep(clockPropagationDelay)
	return errors.Join(
		fault.cluster.SetClockOffset(offset+time.Duration(fault.ClockOffset), nodeName),
		waitForDuration(ctx, fault, nodeName),
		fault.cluster.SetClockOffset(offset, nodeName))
}
