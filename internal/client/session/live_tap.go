package session

import (
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
)

// A FrontTap takes the role of the fronts in a privacy measurement. Its methods are called concurrently, and must not block.
type FrontTap interface {
	// ModifyAnswer may corrupt an answer before the member reads it.
	ModifyAnswer(answer *hushpb.LiveAnswer)
	// RecordQuery must not retain query.Frame.
	RecordQuery(query TappedQuery)
}

// A TappedQuery is a query that has been written to its front.
type TappedQuery struct {
	MemberKey [32]byte
	Frame     *hushpb.LiveClientFrame
	// Positions holds the row of each slot, or live.NoRow. No operator sees it.
	Positions [live.SlotCount]int
}

// SetFrontTap must precede the first session.
func (s *Shared) SetFrontTap(tap FrontTap) { s.frontTap = tap }
