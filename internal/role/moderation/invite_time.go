package moderation

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/moderation/state"
)

// hopTimeTimeout is less than the timeout of a console client's first attempt.
const hopTimeTimeout = 1500 * time.Millisecond

// addReferenceTimes gives a CreateInvite command the times by which the state detects a clock that is ahead.
func (m *Moderation) addReferenceTimes(ctx context.Context, command *hushpb.ModerationCommand) error {
	err := m.readState(func(view *state.View) { command.IntakeUnixMs = m.findNewestCursorUnixMs(view) })
	if err == nil && state.IsCreatedAhead(command.GetCreateInvite(), command.IntakeUnixMs) {
		command.HopUnixMs = m.fetchHopTime(ctx)
	}
	return err
}

// fetchHopTime returns the median time of the first majority of the hops that answers, or 0 without a majority.
func (m *Moderation) fetchHopTime(ctx context.Context) (unixMs uint64) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, hopTimeTimeout)
	defer cancel()
	answers := make(chan int64, len(directory.Hops))
	for _, hop := range directory.Hops {
		calls.Go(func() {
			response, err := role.CallControl(ctx, m.env, hop, func(ctx context.Context, connection grpc.ClientConnInterface) (*hushpb.SyncResponse, error) {
				return hushpb.NewGossipClient(connection).Sync(ctx, m.env.Store.Summarize())
			})
			if err == nil {
				answers <- max(response.WallUnixNs, response.AgreedUnixNs) // The earlier one could shorten an invite.
			}
		})
	}
	times := make([]int64, len(directory.Hops)/2+1)
	for index := range times {
		select {
		case times[index] = <-answers:
		case <-ctx.Done():
			return 0
		}
	}
	slices.Sort(times)
	return uint64(time.Unix(0, times[len(times)/2]).UnixMilli())
}
