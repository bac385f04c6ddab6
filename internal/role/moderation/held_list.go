package moderation

// The entry's copy of the suspension list outlives a rollback of this group, which then merges what it has lost.

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/suspensionlist"
	"hushmarket.example/hush/internal/role/moderation/state"
)

// maxMergedStandingCount bounds the standings of an unpaged list that one command merges.
const maxMergedStandingCount = 5000

// listMerger lets the entry's replicas, which all present the same list, cause one merge.
type listMerger struct {
	slot *semaphore.Weighted
	// mergedSignature is that of the last SuspensionList that was merged. slot guards it.
	mergedSignature []byte
}

// mergeHeldList commits whatever a signed SuspensionList holds and this group has lost. signed may be nil.
// The caller has waited until the state is current.
func (m *Moderation) mergeHeldList(ctx context.Context, signed *hushpb.Signed) error {
	if signed == nil {
		return nil
	}
	if err := m.merger.slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.merger.slot.Release(1)
	if m.merger.mergedSignature != nil && bytes.Equal(signed.Signature, m.merger.mergedSignature) {
		return nil
	}
	held := new(hushpb.SuspensionList)
	if err := m.env.Network.Verify(directory.Moderation, signed, held); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	var parts []*hushpb.SuspensionList
	for standings := range slices.Chunk(held.Standings, maxMergedStandingCount) {
		parts = append(parts, &hushpb.SuspensionList{Standings: standings})
	}
	held.Standings = nil
	for _, part := range append(parts, held) {
		var lost *hushpb.SuspensionList
		err := m.readState(func(view *state.View) { lost = view.FindLostStandings(part) })
		if err == nil && lost != nil {
			m.env.Logger.Warn("the entry holds a newer suspension list, so this group was rolled back; merging it",
				"standing_count", len(lost.Standings), "revocation_count", len(lost.Revocations))
			err = m.proposeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_MergeStandings{MergeStandings: lost}})
		}
		if err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	m.merger.mergedSignature = signed.Signature
	return nil
}

// mergeHeldPages is mergeHeldList for the signed SuspensionPages of one delta.
func (m *Moderation) mergeHeldPages(ctx context.Context, signedPages []*hushpb.Signed) error {
	if len(signedPages) == 0 {
		return nil
	}
	if suspensionlist.IsFull(signedPages[:len(signedPages)-1]) {
		return status.Errorf(codes.InvalidArgument, "the %d pages exceed one delta", len(signedPages))
	}
	pages := make([]*hushpb.SuspensionPage, len(signedPages))
	for index, signed := range signedPages {
		pages[index] = new(hushpb.SuspensionPage)
		if err := m.env.Network.Verify(directory.Moderation, signed, pages[index]); err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
	}
	if err := m.merger.slot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.merger.slot.Release(1)
	command := new(hushpb.ModerationCommand_MergePages)
	if err := m.readState(func(view *state.View) { command.Pages = view.FindLostPages(pages) }); err != nil || len(command.Pages) == 0 {
		return err
	}
	m.env.Logger.Warn("the entry holds newer pages of the suspension list, so this group was rolled back; merging them",
		"page_count", len(command.Pages))
	return m.proposeCommand(ctx, &hushpb.ModerationCommand{Command: &hushpb.ModerationCommand_MergePages_{MergePages: command}})
}

// mergeListFrom merges the list of the first of replicas that answers, and returns that replica's start time.
func (m *Moderation) mergeListFrom(ctx context.Context, replicas []string) (startUnixMs uint64, err error) {
	if err := m.waitUntilCurrent(ctx); err != nil {
		return 0, err
	}
	var versions []uint64
	if err := m.readState(func(view *state.View) { versions = view.ListPageVersions() }); err != nil {
		return 0, err
	}
	response, err := m.env.FetchHeldSuspensions(ctx, replicas, versions, func(pages []*hushpb.Signed) error { return m.mergeHeldPages(ctx, pages) })
	if err == nil {
		err = m.mergeHeldList(ctx, response.List)
	}
	return response.GetStartUnixMs(), err
}
