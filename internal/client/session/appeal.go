package session

import (
	"context"
	"errors"
	"fmt"
	"time"

	"hushmarket.example/hush/internal/protocol/appeal"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// ExchangeAppeal returns the member's appeal status, after filing text if that is not empty and the member can appeal.
// text must pass appeal.CheckText. It uses a connection of its own, needs no Run, and retries until ctx ends.
func (s *Session) ExchangeAppeal(ctx context.Context, text string) (*hushpb.AppealStatus, error) {
	dialer := &dialer{shared: s.member.shared, entryKey: s.Store().Network.IdentityKey(directory.Entry), traffic: new(trafficCounter)}
	var retries backoff
	var lastErr error
	for {
		status, err := s.attemptAppeal(ctx, dialer, text)
		if err == nil {
			return status, nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if err := retries.waitForRetry(ctx); err != nil {
			return nil, fmt.Errorf("%w (%w)", lastErr, err)
		}
	}
}

func (s *Session) attemptAppeal(ctx context.Context, dialer *dialer, text string) (*hushpb.AppealStatus, error) {
	connection, err := dialer.dialAny(ctx, dialer.shared.extendEntryAddresses(nil))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, ioTimeout+3*connection.minRoundTrip)
	defer cancel()
	defer connection.closeWithContext(ctx)()
	// exchangeFrames returns the first answer to request that is complete.
	exchangeFrames := func(request *hushpb.ClientFrame, isComplete func(*hushpb.ServerFrame) bool) (*hushpb.ServerFrame, error) {
		for connection.sendFrames(request); ; {
			switch frame, err := connection.readFrame(); {
			case err == nil && frame.Refusal != nil:
				return nil, refusalError{frame.Refusal}
			case err != nil || isComplete(frame):
				return frame, err
			}
		}
	}

	// The entry has sent a suspended member no directory since the suspension.
	network := s.Store().Network
	var round uint64
	documents, err := exchangeFrames(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Join{Join: new(hushpb.JoinRequest)}},
		func(frame *hushpb.ServerFrame) bool {
			if frame.Welcome != nil {
				round = network.RoundAt(time.Unix(0, frame.Welcome.UnixNs))
			}
			return frame.PublicState != nil
		})
	if err != nil {
		return nil, err
	}
	if err := dialer.shared.mergeDocuments(documents.PublicState); err != nil {
		return nil, err
	}
	keys := s.Store().FindNewestDirectory(round)
	if keys == nil {
		return nil, errors.New("the network has not published its current keys")
	}
	sendRequest := func(request *hushpb.AppealRequest) (*hushpb.AppealStatus, error) {
		sealed, replyKey, err := appeal.SealRequest(network, keys, s.member.privateKey, request)
		if err != nil {
			return nil, err
		}
		frame, err := exchangeFrames(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Appeal{Appeal: sealed}},
			func(frame *hushpb.ServerFrame) bool { return frame.AppealReply != nil })
		if err != nil {
			return nil, err
		}
		return replyKey.OpenReply(frame.AppealReply)
	}
	status, err := sendRequest(new(hushpb.AppealRequest))
	if err != nil || text == "" || status.SuspensionId == 0 {
		return status, err
	}
	return sendRequest(&hushpb.AppealRequest{Text: text, SuspensionId: status.SuspensionId})
}
