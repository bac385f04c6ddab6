// Package suspensionlist holds a copy of moderation's suspension list, and applies deltas to it.
//
// The list is a small head and PageCount pages, each signed and versioned by itself. A delta carries only the pages that
// have changed, so its size does not depend on the list's. A copy never loses a row: a page replaces another only if it has
// every ruling, warning and revocation of that one, or a later one. docs/reports.md describes the protocol.
//
// The package does no I/O, and only VerifyDelta checks signatures.
package suspensionlist

import (
	"slices"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/memberlink"
)

// A delta is full at either limit.
const (
	maxDeltaSize      = 256 << 10
	maxDeltaPageCount = 64
)

// IsFull reports whether the pages of one delta must take no further one.
func IsFull(pages []*hushpb.Signed) bool {
	var size int
	for _, signed := range pages {
		size += len(signed.Payload)
	}
	return size >= maxDeltaSize || len(pages) >= maxDeltaPageCount
}

// VerifyDelta checks moderation's signatures.
func VerifyDelta(network *directory.Network, delta *hushpb.SuspensionDelta) error {
	for _, signed := range delta.Pages {
		if err := network.Verify(directory.Moderation, signed, new(hushpb.SuspensionPage)); err != nil {
			return err
		}
	}
	if delta.List == nil {
		return nil
	}
	return network.Verify(directory.Moderation, delta.List, new(hushpb.SuspensionList))
}

// List is immutable. The zero value has no head and no rows.
type List struct {
	// Signed is the head, or nil.
	Signed  *hushpb.Signed
	Version uint64
	// Contact is the signed ModerationContact, or nil.
	Contact       *hushpb.Signed
	CheckpointKey []byte
	// unpaged holds the rows of a list of the first three releases, until pages cover them.
	unpaged *page
	// pages is nil, or has PageCount elements.
	pages []*page
}

func (l *List) getPage(number uint32) *page {
	if l.pages == nil {
		return nil
	}
	return l.pages[number]
}

// FindStanding returns nil for a member without sanctions.
func (l *List) FindStanding(member [32]byte) *hushpb.MemberStanding {
	if l.pages == nil && l.unpaged == nil {
		return nil
	}
	return l.findStanding(convertFingerprint(franking.FormatFingerprint(member)))
}

func (l *List) findStanding(fingerprint [fingerprintSize]byte) *hushpb.MemberStanding {
	standing := l.getPage(FindMemberPage(string(fingerprint[:]))).findStanding(fingerprint)
	if earlier := l.unpaged.findStanding(fingerprint); standing == nil || earlier.GetChangedUnixMs() > standing.ChangedUnixMs {
		return earlier
	}
	return standing
}

// FindRefusal returns nil unless the member is suspended.
func (l *List) FindRefusal(member [32]byte) *memberlink.Refusal {
	standing := l.FindStanding(member)
	if !standing.GetSuspended() {
		return nil
	}
	return &memberlink.Refusal{
		Reason: hushpb.Refusal_REASON_SUSPENDED, Detail: "a moderator has suspended the member",
		Suspension: &hushpb.Sanction{Reason: standing.SuspensionReason, Contact: l.Contact, EndsUnixMs: standing.EndsUnixMs},
	}
}

// IsUnpaged reports whether the head is a list of the first three releases, which holds its own rows.
func (l *List) IsUnpaged() bool { return l.unpaged != nil }

// HasSameRows reports whether l and other differ at most in their heads.
func (l *List) HasSameRows(other *List) bool {
	return l.unpaged == other.unpaged && slices.Equal(l.pages, other.pages)
}

// ListPageVersions returns PageCount versions.
func (l *List) ListPageVersions() []uint64 {
	versions := make([]uint64, PageCount)
	for number, held := range l.pages {
		versions[number] = held.getVersion()
	}
	return versions
}

// ListPages returns every signed page.
func (l *List) ListPages() (pages []*hushpb.Signed) {
	for _, held := range l.pages {
		if held != nil {
			pages = append(pages, held.signed)
		}
	}
	return pages
}

// SelectPages returns one delta's pages, from firstPage on, whose versions differ from the PageCount versions.
// nextPage is 0 if no further page differs.
func (l *List) SelectPages(versions []uint64, firstPage uint32) (pages []*hushpb.Signed, nextPage uint32) {
	for number := firstPage; number < PageCount; number++ {
		if held := l.getPage(number); held != nil && held.version != versions[number] {
			if IsFull(pages) {
				return pages, number
			}
			pages = append(pages, held.signed)
		}
	}
	return pages, 0
}

// Outcome is the result of ApplyDelta.
type Outcome struct {
	// List is the receiver itself if the delta changed nothing.
	List *List
	// Conflicts holds, up to one delta's size, the held pages that a page of another version did not replace.
	Conflicts []*hushpb.Signed
	// IsIncomplete means that List lacks a row of the delta's pages. It then has not taken the delta's head.
	IsIncomplete bool
}

// ApplyDelta takes each part of delta that supersedes the list's. Applying a delta again, at any later time, has no effect.
func (l *List) ApplyDelta(delta *hushpb.SuspensionDelta) (Outcome, error) {
	outcome := Outcome{List: l}
	for _, signed := range delta.Pages {
		number, offered, err := parsePage(signed)
		if err != nil {
			return Outcome{List: l}, err
		}
		switch held := outcome.List.getPage(number); {
		case offered.version == held.getVersion():
		case offered.version > held.getVersion() && offered.coversPage(held):
			if outcome.List == l {
				next := *l
				next.pages = make([]*page, PageCount)
				copy(next.pages, l.pages)
				outcome.List = &next
			}
			outcome.List.pages[number] = offered
		default:
			if !IsFull(outcome.Conflicts) {
				outcome.Conflicts = append(outcome.Conflicts, held.signed)
			}
			outcome.IsIncomplete = outcome.IsIncomplete || !held.coversPage(offered)
		}
	}
	if delta.List == nil || outcome.IsIncomplete {
		return outcome, nil
	}
	next, err := outcome.List.ReplaceHead(delta.List)
	if err == nil && next.coversSuspensions(l.unpaged) {
		outcome.List = next
	}
	return outcome, err
}

// ReplaceHead returns the list with the head signed, or the list itself unless that head is newer. Of two heads of one
// version, the paged one is newer. Unlike ApplyDelta, it can lose the rows of an unpaged list.
func (l *List) ReplaceHead(signed *hushpb.Signed) (*List, error) {
	head, err := hushpb.Unmarshal[hushpb.SuspensionList](signed.GetPayload())
	if err != nil || head.Version < l.Version || head.Version == l.Version && (!head.IsPaged || l.unpaged == nil) {
		return l, err
	}
	next := &List{Signed: signed, Version: head.Version, Contact: head.Contact, CheckpointKey: head.CheckpointKey, pages: l.pages}
	if !head.IsPaged {
		next.unpaged = indexPage(signed, head.Version, head.Standings, nil)
	}
	return next, nil
}

// coversSuspensions reports whether l has each suspension of unpaged, or a later ruling on that member.
func (l *List) coversSuspensions(unpaged *page) bool {
	return unpaged == nil || unpaged == l.unpaged || !slices.ContainsFunc(unpaged.rows, func(next row) bool {
		earlier, standing := unpaged.decodeRow(next), l.findStanding(next.fingerprint)
		return earlier.Suspended && (standing == nil || standing.ChangedUnixMs < earlier.ChangedUnixMs)
	})
}
