package moderation

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/suspensionlist"
	"hushmarket.example/hush/internal/role/moderation/state"
)

const suspensionHeartbeatInterval = time.Second

type suspensionStream = grpc.ServerStreamingServer[hushpb.WatchSuspensionsResponse]

type memberService struct {
	hushrpc.UnimplementedModerationMembersServer
	*Moderation

	// listMutex guards the signed documents that all streams share.
	listMutex sync.Mutex
	head      publishedHead
	pages     [suspensionlist.PageCount]versionedDocument
	unpaged   versionedDocument
}

type versionedDocument struct {
	signed  *hushpb.Signed
	version uint64
}

// publishedHead is a head and the versions of its pages, which are immutable.
type publishedHead struct {
	versionedDocument
	pageChangeVersion uint64
	pageVersions      []uint64
}

// WatchSuspensions implements hushrpc.ModerationMembersServer. Each response but those during the merge follows a read barrier,
// so a replica that is partitioned from its group falls silent and the caller moves to another.
func (s *memberService) WatchSuspensions(request *hushpb.WatchSuspensionsRequest, stream suspensionStream) error {
	if count := len(request.PageVersions); count != 0 && count != suspensionlist.PageCount {
		return status.Errorf(codes.InvalidArgument, "page_versions has %d elements, expected %d", count, suspensionlist.PageCount)
	}
	ctx := stream.Context()
	if err := s.mergeRequest(ctx, request, stream); err != nil {
		return err
	}
	var sentHead *hushpb.Signed
	for sentVersions := request.PageVersions; ; {
		if err := s.waitUntilCurrent(ctx); err != nil {
			return err
		}
		head, err := s.loadHead()
		if err != nil {
			return err
		}
		response := new(hushpb.WatchSuspensionsResponse)
		if head.signed != sentHead {
			if response, err = s.buildDelta(head, sentVersions); err != nil {
				return err
			}
		}
		if err := stream.Send(response); err != nil {
			return err
		}
		if response.IsPartial {
			continue
		}
		sentHead = head.signed
		heartbeat, cancel := context.WithTimeout(ctx, suspensionHeartbeatInterval)
		_ = s.applied.WaitUntil(heartbeat, func() bool {
			head, err := s.loadHead()
			return err != nil || head.signed != sentHead
		})
		cancel()
	}
}

// mergeRequest merges the documents of request. Meanwhile it sends heartbeats, unless the caller would take one for a confirmation.
func (s *memberService) mergeRequest(ctx context.Context, request *hushpb.WatchSuspensionsRequest, stream suspensionStream) error {
	if err := s.waitUntilCurrent(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	merged := make(chan error, 1)
	go func() {
		merged <- cmp.Or(s.mergeHeldList(ctx, request.HeldList), s.mergeHeldPages(ctx, request.ConflictingPages))
	}()
	for {
		select {
		case err := <-merged:
			return err
		case <-time.After(suspensionHeartbeatInterval):
			if len(request.PageVersions) > 0 && s.group.Status().Ready {
				_ = stream.Send(&hushpb.WatchSuspensionsResponse{IsPartial: true}) // A failure ends ctx.
			}
		}
	}
}

// buildDelta returns the next response for a caller that has sentVersions, and updates those. The newest pages go first,
// so that a new suspension does not wait for the transfer of a long list.
func (s *memberService) buildDelta(head publishedHead, sentVersions []uint64) (*hushpb.WatchSuspensionsResponse, error) {
	if len(sentVersions) == 0 {
		unpaged, err := s.loadDocument(&s.unpaged, head.version, func(view *state.View) versionedDocument {
			list := view.BuildUnpagedList()
			return versionedDocument{s.signDocument(list), list.Version}
		})
		return &hushpb.WatchSuspensionsResponse{List: unpaged.signed}, err
	}
	var numbers []uint32
	for number, version := range head.pageVersions {
		if version != sentVersions[number] {
			numbers = append(numbers, uint32(number))
		}
	}
	slices.SortFunc(numbers, func(a, b uint32) int { return cmp.Compare(head.pageVersions[b], head.pageVersions[a]) })
	response := new(hushpb.WatchSuspensionsResponse)
	for _, number := range numbers {
		if response.IsPartial = suspensionlist.IsFull(response.Pages); response.IsPartial {
			return response, nil
		}
		page, err := s.loadDocument(&s.pages[number], head.pageVersions[number], func(view *state.View) versionedDocument {
			page := view.BuildPage(number)
			return versionedDocument{s.signDocument(page), page.Version}
		})
		if err != nil {
			return nil, err
		}
		response.Pages, sentVersions[number] = append(response.Pages, page.signed), page.version
	}
	response.List = head.signed
	return response, nil
}

// loadDocument returns cached, after replacing it with the result of build if it precedes minVersion.
func (s *memberService) loadDocument(
	cached *versionedDocument, minVersion uint64, build func(*state.View) versionedDocument,
) (loaded versionedDocument, err error) {
	s.listMutex.Lock()
	defer s.listMutex.Unlock()
	if loaded = *cached; loaded.signed == nil || loaded.version < minVersion {
		if err = s.readState(func(view *state.View) { loaded = build(view) }); err == nil {
			*cached = loaded
		}
	}
	return loaded, err
}

func (s *memberService) loadHead() (head publishedHead, err error) {
	s.listMutex.Lock()
	defer s.listMutex.Unlock()
	head = s.head
	if err = s.readState(func(view *state.View) {
		if head.signed == nil || view.Totals.PageChangeVersion != head.pageChangeVersion {
			head.pageChangeVersion, head.pageVersions = view.Totals.PageChangeVersion, view.ListPageVersions()
		}
		if head.signed == nil || view.Totals.SuspensionVersion != head.version {
			list := view.BuildHead()
			list.CheckpointKey = s.checkpointKey
			head.versionedDocument = versionedDocument{s.signDocument(list), list.Version}
		}
	}); err == nil {
		s.head = head
	}
	return head, err
}
