package entry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role/entry/entrystate"
)

// firstRound is the lowest round that is opened. A stream of decisions cannot be asked to start at
// round 1, because after_round 0 means the newest.
const firstRound = 2

// maxHoldRounds bounds the round intervals for which submissions wait for their round to open. See journal/late-rounds.md.
const maxHoldRounds = 5

// opener opens rounds for one leadership term.
type opener struct {
	*Control
	// inFlight holds the undecided rounds of this term, ascending.
	inFlight []uint64
	rosters  rosterTable
	openings openingMeter
}

// openRounds tries to open each round from its open time for as long as selectHeldRound allows. Then that number is skipped.
func (o *opener) openRounds(ctx context.Context) {
	for ctx.Err() == nil {
		decided := o.decisions.Changed()
		o.observeDecisions()
		now := o.env.Clock.Now()
		state, currentRound := o.state.GetState(), o.env.Network.RoundAt(now)
		var maxLateness time.Duration
		if o.uptime.coversRound(state.LastRound + 1) {
			maxLateness = o.computeMaxLateness()
		}
		round := selectHeldRound(o.env.Network, state, now, o.openings.computeExcessDelay(o.env.Network), maxLateness)
		if err := o.openRound(ctx, round); err != nil && ctx.Err() == nil {
			o.env.Logger.Warn("cannot open round", "round", round, "error", err)
		}
		if round < currentRound && o.state.GetState().LastRound == round {
			continue
		}
		select {
		case <-decided:
		case <-time.After(min(retryInterval, o.env.Network.CloseTime(currentRound).Sub(o.env.Clock.Now()))):
		case <-ctx.Done():
		}
	}
}

// selectRound returns the current round, or the previous one if that has not opened and the shards still hold its
// submissions. A stall that ends in that time then costs no member a slot. A third of an interval, and
// excessDelay, remain for the plan's way to the shards.
func selectRound(network *directory.Network, state *hushpb.EntryControlState, now time.Time, excessDelay time.Duration) uint64 {
	currentRound, lateRound := network.RoundAt(now), network.RoundAt(now.Add(min(excessDelay-network.RoundInterval*2/3, 0)))
	if lateRound > state.LastRound && state.SlotAllowance == directory.MaxSlotAllowance {
		return lateRound
	}
	return currentRound
}

// selectHeldRound returns the round after the last opened one, if the shards still hold its submissions and it is at most
// maxLateness late. Otherwise it is selectRound. An onion is bound to its round, so the submissions to a skipped round are refused.
func selectHeldRound(network *directory.Network, state *hushpb.EntryControlState, now time.Time, excessDelay, maxLateness time.Duration) uint64 {
	round, nextRound := selectRound(network, state, now, excessDelay), state.LastRound+1
	maxLateness = min(maxLateness, computeMaxHoldTime(network, excessDelay)-network.RoundInterval/3-excessDelay)
	if state.SlotAllowance == directory.MaxSlotAllowance && now.Sub(network.CloseTime(nextRound)) < maxLateness {
		return min(round, nextRound)
	}
	return round
}

func (o *opener) observeDecisions() {
	for ; len(o.inFlight) > 0 && o.decisions.isSettled(o.inFlight[0]); o.inFlight = o.inFlight[1:] {
		o.metrics.decisionLatency.Observe(o.env.Clock.Now().Sub(o.env.Network.CloseTime(o.inFlight[0])).Seconds())
	}
}

// openRound does nothing, without an error, if a condition for opening round does not hold now.
func (o *opener) openRound(ctx context.Context, round uint64) error {
	network, topology := o.env.Network, o.env.Topology()
	state, err := entrystate.ApplyDecision(o.state.GetState(), o.decisions.getNewest().signed)
	if err != nil || round < firstRound || !entrystate.CanOpenRound(state, round) || !o.uptime.coversRound(round) {
		return err
	}
	reports := o.reports.listReports(exclusionTimeout)
	shards := slices.DeleteFunc(topology.ListActiveShards(), func(shard uint32) bool { return len(reports[shard]) == 0 })
	shards = o.reports.lateness.omitLateShards(shards, time.Now())
	roundDirectory := o.env.Store.FindNewestDirectory(round)
	mailboxRound := o.roundOpenedBeforeStart.Load()
	if len(shards) == 0 || roundDirectory == nil || mailboxRound == nil {
		return nil
	}
	lastKnownRound := max(reports.findLastRound(), *mailboxRound)
	timeoutRounds := network.CountRounds(network.RoundTimeout) + 1
	if lastKnownRound > state.LastRound && round <= lastKnownRound+timeoutRounds {
		return nil // This group was rolled back, and the rounds that it lost may still be undecided.
	}
	if round > state.LastRound+timeoutRounds {
		if err := o.confirmClock(ctx, round); err != nil {
			return err
		}
	}

	// To the governor, a round that opens after its close time is as much a sign of load as a skipped one.
	capacity, slotAllowance, needsAllSites := o.planLimits(reports, max(round, o.env.CurrentRound())-state.LastRound-1)
	command := &hushpb.EntryControlCommand{LastDecision: state.LastDecision, SlotAllowance: slotAllowance, Plan: &hushpb.RoundPlan{
		Round:           round,
		PreviousRound:   state.LastRound,
		DirectorySerial: roundDirectory.Serial,
		PartitionCount:  topology.PartitionCount,
		EntryShards:     shards,
		ShardQuota:      capacity / uint32(len(shards)),
		RotatesSites:    needsAllSites,
	}}
	previous := findNewestPlan(o.state.GetState())
	o.rosters.applyRosters(o.env.Store, command.Plan, previous)
	defer o.openings.observeCommit(time.Now())
	if err := proposeCommand(ctx, o.group, entrystate.EncodeCommand(command)); err != nil || o.state.GetState().LastRound != round {
		return err
	}
	o.inFlight = append(o.inFlight, round)
	if plan := command.Plan; plan.PartitionCount != previous.GetPartitionCount() || !slices.Equal(plan.UnavailableWorkers, previous.GetUnavailableWorkers()) {
		o.env.Logger.Info("round has other workers than the previous one", "round", round, "partition_count", plan.PartitionCount,
			"unavailable_workers", plan.UnavailableWorkers, "slow_workers", plan.SlowWorkers)
	}
	if previous != nil && !slices.Equal(shards, previous.EntryShards) {
		o.env.Logger.Warn("round has other entry shards than the previous one", "round", round, "entry_shards", shards)
	}
	o.metrics.partitionCount.Set(float64(command.Plan.PartitionCount))
	o.metrics.unavailableWorkers.Set(float64(len(command.Plan.UnavailableWorkers)))
	o.metrics.slowWorkers.Set(float64(len(command.Plan.SlowWorkers)))
	o.metrics.openedRounds.Inc()
	o.metrics.roundCapacity.Set(float64(capacity))
	o.metrics.slotAllowance.Set(float64(slotAllowance))
	return nil
}

// confirmClock checks that round is not far ahead of the mailbox tier's agreed time, which any one of its control replicas
// knows. Round numbers only ascend, so opening one by a wrong clock would stop the network until that time.
// An earlier release reports only its wall clock, of which a majority must confirm.
func (o *opener) confirmClock(ctx context.Context, round uint64) (err error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	replicas := o.env.Store.Topology(directory.Mailbox).Control
	type comparison struct {
		isAgreed bool
		err      error
	}
	results := make(chan comparison, len(replicas))
	for _, nodeName := range replicas {
		calls.Go(func() {
			isAgreed, err := o.compareClock(ctx, nodeName, round)
			results <- comparison{isAgreed, err}
		})
	}
	confirmedCount := 0
	for range replicas {
		if result := <-results; result.err != nil {
			err = errors.Join(err, result.err)
		} else if confirmedCount++; result.isAgreed || 2*confirmedCount > len(replicas) {
			return nil
		}
	}
	return err
}

// compareClock uses the agreed time of nodeName if it has one, and else its wall clock.
func (o *opener) compareClock(ctx context.Context, nodeName string, round uint64) (isAgreed bool, err error) {
	response, err := transport.Call(ctx, o.env.Pool, []string{nodeName}, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.SyncResponse, error) {
		return hushrpc.NewGossipClient(connection).Sync(ctx, o.env.Store.Summarize())
	})
	if err == nil && o.env.Network.OpenTime(round).Sub(time.Unix(0, cmp.Or(response.AgreedUnixNs, response.WallUnixNs))) > o.env.Network.RoundTimeout {
		err = fmt.Errorf("the entry's clock is more than %v ahead of that of %s", o.env.Network.RoundTimeout, nodeName)
	}
	return response.GetAgreedUnixNs() != 0, err
}
