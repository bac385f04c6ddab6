package moderation

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/moderation/state"
)

// hopTimeTimeout is less than the timeout of a console client's first attempt.
const hopTimeTimeout = 1500 * time.Millisecond

// addReferenceTimes gives a CreateInvite command the times by which the state detects a clock that is ahead.
func (m *Moderation) addReferenceTimes(ctx context.Context, command *hushpb.ModerationCommand) error {
	err := m.readState(func(view *state.View) { command.IntakeUnixMs = m.findNewestCursorUnixMs(view) })
	if err != nil || !state.IsCreatedAhead(command.GetCreateInvite(), command.IntakeUnixMs) {
		return err
	}
	switch times := m.fetchHopTimes(ctx); {
	case len(times) > len(directory.Hops)/2:
		command.HopUnixMs = times[len(times)/2]
	case len(times) > 0 && !state.IsCreatedAhead(command.GetCreateInvite(), times[0]):
		command.HopUnixMs = times[0]
	default: // A minority can confirm the clock, but cannot show which of two clocks is wrong.
		return status.Errorf(codes.Unavailable, "moderation's clock is not confirmed by the %d hops that answered", len(times))
	}
	return nil
}

// fetchHopTimes returns the sorted times of the first majority of the hops that answers, or fewer after hopTimeTimeout.
func (m *Moderation) fetchHopTimes(ctx context.Context) (unixMs []uint64) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, hopTimeTimeout)
	defer cancel()
	answers := make(chan int64, len(directory.Hops))
	for _, hop := range directory.Hops {
		calls.Go(func() {
			response, err := role.CallControl(ctx, m.env, hop, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.SyncResponse, error) {
				return hushrpc.NewGossipClient(connection).Sync(ctx, m.env.Store.Summarize())
			})
			if err == nil {
				answers <- max(response.WallUnixNs, response.AgreedUnixNs) // The earlier one could shorten an invite.
			}
		})
	}
	for len(unixMs) <= len(directory.Hops)/2 && ctx.Err() == nil {
		select {
		case unixNs := <-answers:
			unixMs = append(unixMs, uint64(time.Unix(0, unixNs).UnixMilli()))
		case <-ctx.Done():
		}
	}
	slices.Sort(unixMs)
	return unixMs
}
