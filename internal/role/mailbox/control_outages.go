package mailbox

import (
	"cmp"
	"context"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

func (s controlService) ListOutages(ctx context.Context, _ *hushpb.ListOutagesRequest) (*hushpb.ListOutagesResponse, error) {
	if err := cmp.Or(s.group.ReadBarrier(ctx), s.checkAvailable()); err != nil {
		return nil, err
	}
	head := s.group.head.Load()
	return &hushpb.ListOutagesResponse{Outages: head.Outages, DecidedRound: head.LastDecision.GetRound()}, nil
}
