package moderation

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/role/moderation/state"
)

const suspensionHeartbeatInterval = time.Second

type memberService struct {
	hushrpc.UnimplementedModerationMembersServer
	*Moderation

	listMutex   sync.Mutex
	listVersion uint64
	signedList  *hushpb.Signed // The SuspensionList of listVersion, shared by all streams.
}

// WatchSuspensions implements hushrpc.ModerationMembersServer. Each response follows a read barrier,
// so a replica that is partitioned from its group falls silent and the caller moves to another.
func (s *memberService) WatchSuspensions(request *hushpb.WatchSuspensionsRequest, stream grpc.ServerStreamingServer[hushpb.WatchSuspensionsResponse]) error {
	ctx := stream.Context()
	held, err := s.mergeHeldList(ctx, request.HeldList)
	if err != nil {
		return err
	}
	for hasList, sentVersion := request.HeldList != nil, held.Version; ; hasList = true {
		if err := s.waitUntilCurrent(ctx); err != nil {
			return err
		}
		signed, version, err := s.loadSignedList()
		if err != nil {
			return err
		}
		response := new(hushpb.WatchSuspensionsResponse)
		if !hasList || version > sentVersion {
			response.List, sentVersion = signed, version
		}
		if err := stream.Send(response); err != nil {
			return err
		}
		heartbeat, cancel := context.WithTimeout(ctx, suspensionHeartbeatInterval)
		_ = s.applied.WaitUntil(heartbeat, func() bool {
			_, version, err := s.loadSignedList()
			return err != nil || version > sentVersion
		})
		cancel()
	}
}

// mergeHeldList commits whatever the entry's copy of the list holds and this group has lost. signed may be nil.
func (m *Moderation) mergeHeldList(ctx context.Context, signed *hushpb.Signed) (*hushpb.SuspensionList, error) {
	held := new(hushpb.SuspensionList)
	if signed == nil {
		return held, nil
	}
	if err := m.env.Network.Verify(directory.Moderation, signed, held); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if err := m.waitUntilCurrent(ctx); err != nil {
		return nil, err
	}
	var lost *hushpb.SuspensionList
	if err := m.readState(func(view *state.View) { lost = view.FindLostStandings(held) }); err != nil || lost == nil {
		return held, err
	}
	m.env.Logger.Warn("the entry holds a newer suspension list, so this group was rolled back; merging it",
		"standing_count", len(lost.Standings), "revocation_count", len(lost.Revocations))
	return held, m.proposeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_MergeStandings{MergeStandings: lost}})
}

func (s *memberService) loadSignedList() (signed *hushpb.Signed, version uint64, err error) {
	s.listMutex.Lock()
	defer s.listMutex.Unlock()
	var list *hushpb.SuspensionList
	if err := s.readState(func(view *state.View) {
		if s.signedList == nil || view.Totals.SuspensionVersion != s.listVersion {
			list = view.BuildSuspensionList()
		}
	}); err != nil {
		return nil, 0, err
	}
	if list != nil {
		s.signedList, s.listVersion = s.signDocument(list), list.Version
	}
	return s.signedList, s.listVersion, nil
}
