package moderation

import (
	"context"
	"errors"
	"math"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/moderation/state"
)

const expiryInterval = time.Second

// expireState advances the ratchet past the epochs whose report window has closed by all of the
// agreed clock, the intake cursors and a committed decision that the mailbox operator signed (I9).
func (m *Moderation) expireState(ctx context.Context) (madeProgress bool, err error) {
	if command, err := m.planExpiry(math.MaxUint64, nil); command == nil {
		return false, err
	}
	committedRound, err := m.fetchCommittedRound(ctx)
	if err != nil {
		return false, err
	}
	outages, err := m.fetchOutages(ctx) // The list must include those that precede committedRound.
	if err != nil {
		return false, err
	}
	command, err := m.planExpiry(committedRound, outages)
	if command == nil {
		return false, err
	}
	return true, m.proposeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_Expire_{Expire: command}})
}

// planExpiry returns what can be erased given a committed round, or nil if nothing can.
func (m *Moderation) planExpiry(committedRound uint64, outages []*hushpb.Outage) (command *hushpb.ModerationCommand_Expire, err error) {
	network := m.env.Network
	if err := m.readState(func(view *state.View) {
		round := min(committedRound, m.findDrainedRound(view))
		epoch := network.EpochOf(findFirstReportableRound(network, outages, round))
		startUnixMs := convertRoundToUnixMs(network, epoch*network.Parameters.EpochRounds)
		if epoch > view.Totals.FloorEpoch || view.HasCaseClosedBefore(startUnixMs) {
			command = &hushpb.ModerationCommand_Expire{Epoch: epoch, StartUnixMs: startUnixMs, KeyGeneration: new(view.Totals.KeyGeneration)}
		}
	}); err != nil {
		return nil, err
	}
	return command, nil
}

// findDrainedRound returns the last round, up to the current one, whose reports have all been answered.
func (m *Moderation) findDrainedRound(view *state.View) uint64 {
	return min(m.env.CurrentRound(), m.findIntakeRound(view))
}

// findIntakeRound returns the round that every used shard's cursor has reached. It does not depend on this operator's clocks.
func (m *Moderation) findIntakeRound(view *state.View) uint64 {
	topology := m.env.Store.Topology(directory.Mailbox)
	if len(topology.Shards) == 0 {
		return 0
	}
	round := uint64(math.MaxUint64)
	for _, shard := range topology.Shards {
		round = min(round, max(view.GetCursor(shard.Number).Round, m.findUnusedRound(topology, shard.Number)))
	}
	return round
}

// fetchCommittedRound waits for a committed decision, starting from the newest decision.
func (m *Moderation) fetchCommittedRound(ctx context.Context) (uint64, error) {
	return role.CallControl(ctx, m.env, directory.Mailbox,
		func(ctx context.Context, connection grpc.ClientConnInterface) (uint64, error) {
			decision, _, err := m.env.FetchDecision(ctx, connection, 0, (*hushpb.Decision).GetCommitted)
			return decision.GetRound(), err
		})
}

// eraseOldKeys removes earlier ratchet states from this replica's database files and Raft log
// whenever the ratchet has advanced, and once after each start in case a crash interrupted that.
func (m *Moderation) eraseOldKeys(ctx context.Context) error {
	for erased := new(hushpb.ModerationTotals); ; {
		var totals *hushpb.ModerationTotals
		var readError error
		if err := m.applied.WaitUntil(ctx, func() bool {
			readError = m.readState(func(view *state.View) { totals = view.Totals })
			// An import of keys can lower the floor.
			return readError != nil || totals.FloorEpoch > erased.FloorEpoch || totals.FloorEpoch > 0 && totals.KeyGeneration != erased.KeyGeneration
		}); err != nil || readError != nil {
			return errors.Join(err, readError)
		}
		if err := m.group.EraseHistory(ctx); err != nil {
			return err
		}
		erased = totals
	}
}
