package mailbox

import (
	"context"
	"crypto/ed25519"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/roundindex"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/internal/role/mailbox/publishing"
)

// roundCache holds what is signed for the newest requested round, which all live streams share.
type roundCache[T any] struct {
	mutex sync.Mutex
	round uint64
	load  func() (T, error)
}

func (c *roundCache[T]) getValue(round uint64, build func() (T, error)) (T, error) {
	c.mutex.Lock()
	if round > c.round {
		c.round, c.load = round, sync.OnceValues(build)
	}
	if round == c.round {
		build = c.load
	}
	c.mutex.Unlock()
	return build()
}

func (s controlService) WatchDecisions(request *hushpb.WatchDecisionsRequest, stream grpc.ServerStreamingServer[hushpb.WatchDecisionsResponse]) error {
	afterRound := request.AfterRound
	if afterRound == 0 {
		if !s.group.Status().Ready {
			return errNotReady
		}
		if err := s.waitForReleaseAfter(stream.Context(), 0); err != nil {
			return err
		}
		if afterRound = s.releasedRound.Load() - 1; request.WithRoundIndexes {
			afterRound = digest.NewSpans(s.env.Network).FindIssueRound(afterRound)
		}
	}
	for {
		if err := s.waitForReleaseAfter(stream.Context(), afterRound); err != nil {
			return err
		}
		var decisions []*hushpb.Decision
		if err := s.group.readState(func(reader *kv.Reader, _ *controlstate.Head) {
			decisions = controlstate.ListDecisions(reader, afterRound, 1)
		}); err != nil {
			return err
		}
		if len(decisions) == 0 { // A snapshot of another incarnation has replaced the state.
			return errNotReady
		}
		decision := decisions[0]
		response := &hushpb.WatchDecisionsResponse{
			Decision: s.env.Network.Sign(s.env.IdentityKey, decision), RoundKey: publishing.ReleaseKey(s.env.Network, s.env.IdentityKey, decision),
		}
		if err := s.addIndexes(response, request, decision); err != nil {
			return err
		}
		if err := stream.Send(response); err != nil {
			return err
		}
		afterRound = decision.Round
	}
}

// addIndexes adds the forms of decision's indexes that request asks for, unless digests have replaced them.
func (c *Control) addIndexes(
	response *hushpb.WatchDecisionsResponse, request *hushpb.WatchDecisionsRequest, decision *hushpb.Decision,
) (err error) {
	if request.WithRoundIndexes {
		response.RoundIndexes, err = c.roundIndexes.getValue(decision.Round, func() (*hushpb.RoundIndexSet, error) {
			indexes, err := c.buildIndexes(decision)
			if err != nil || indexes == nil {
				return nil, err
			}
			return roundindex.Sign(c.env.Network, c.env.IdentityKey, indexes)
		})
	} else if request.WithIndexes {
		var signed []*hushpb.Signed
		signed, err = c.indexes.getValue(decision.Round, func() ([]*hushpb.Signed, error) {
			indexes, err := c.buildIndexes(decision)
			return directory.SignBatch(c.env.Network, c.env.IdentityKey, indexes), err
		})
		if len(signed) > 0 {
			response.Indexes, response.BroadcastIndex = signed[:len(signed)-1], signed[len(signed)-1]
		}
	}
	return err
}

func (c *Control) buildIndexes(decision *hushpb.Decision) (indexes []*hushpb.Index, err error) {
	err = c.group.readState(func(reader *kv.Reader, head *controlstate.Head) {
		if controlstate.HasRoundHints(head, decision.Round) {
			indexes = controlstate.BuildRoundIndexes(reader, head, decision)
		}
	})
	return indexes, err
}

func (s controlService) GetIndexes(ctx context.Context, request *hushpb.GetIndexesRequest) (*hushpb.GetIndexesResponse, error) {
	// The caller may know last_round from a replica that is ahead of this one.
	if request.LastRound > s.group.head.Load().LastDecision.GetRound() {
		if err := s.group.ReadBarrier(ctx); err != nil {
			return nil, err
		}
	}
	lastRound := min(request.LastRound, s.group.head.Load().LastDecision.GetRound())
	if err := s.waitForRelease(ctx, lastRound); err != nil {
		return nil, err
	}
	if err := s.indexLookupSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.indexLookupSlots.Release(1)
	var indexes []*hushpb.Index
	response := &hushpb.GetIndexesResponse{LastRound: max(request.FirstRound, 1) - 1}
	if err := s.group.readState(func(reader *kv.Reader, head *controlstate.Head) {
		if !controlstate.HasRoundHints(head, request.FirstRound) {
			reader.SetError(status.Errorf(codes.FailedPrecondition, "digests have replaced the index of round %d", request.FirstRound))
			return
		}
		for size := 0; size < maxIndexResponseBytes; {
			index := controlstate.BuildRangeIndex(reader, head, request.BucketPrefix, response.LastRound+1, lastRound)
			if index == nil {
				return
			}
			indexes, response.LastRound, size = append(indexes, index), index.LastRound, size+proto.Size(index)+ed25519.SignatureSize
		}
	}); err != nil {
		return nil, err
	}
	response.Indexes = directory.SignBatch(s.env.Network, s.env.IdentityKey, indexes)
	return response, nil
}
