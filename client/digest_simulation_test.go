package client

import (
	"bytes"
	"cmp"
	"slices"

	"hushmarket.example/hush/internal/client/session"
	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/digest/digesttest"
	"hushmarket.example/hush/onion"
)

// announcedWrite is a stored write, and its round.
type announcedWrite struct {
	onion.Operation
	round uint64
}

// omitAnnouncement is a simulation.alterSlot that keeps a write out of every index and digest.
func omitAnnouncement(_ *member, slot *session.Slot) { slot.Operation.Bucket = onion.BucketNone }

// listRoundHints returns the hints of bucket from firstRound to lastRound, and the newest earlier round that has any, or 0.
func (s *simulation) listRoundHints(bucket uint32, firstRound, lastRound uint64) (_ []session.RoundHints, previousRound uint64) {
	search := func(round uint64) int {
		position, _ := slices.BinarySearchFunc(s.hints[bucket], round, func(h session.RoundHints, round uint64) int {
			return cmp.Compare(h.Round, round)
		})
		return position
	}
	start := search(firstRound)
	if start > 0 {
		previousRound = s.hints[bucket][start-1].Round
	}
	return s.hints[bucket][start:max(search(lastRound+1), start)], previousRound
}

func (s *simulation) buildIndex(bucket uint32, firstRound, lastRound uint64) session.Index {
	rounds, previousRound := s.listRoundHints(bucket, firstRound, lastRound)
	return session.Index{
		IsBroadcast: bucket != 0, FirstRound: firstRound, LastRound: lastRound, Rounds: rounds,
		IdleRoundCount: firstRound - 1 - previousRound, Losses: s.losses,
	}
}

// listAnnouncedAddresses returns those of span whose hints the servers still have.
func (s *simulation) listAnnouncedAddresses(bucket uint32, span digest.Span) (addresses [][onion.AddressSize]byte) {
	start, _ := slices.BinarySearchFunc(s.writes, span.FirstRound, func(write announcedWrite, round uint64) int {
		return cmp.Compare(write.round, round)
	})
	for _, write := range s.writes[start:] {
		if write.round > span.LastRound {
			break
		}
		if rounds, _ := s.listRoundHints(bucket, write.round, write.round); write.Bucket == bucket && len(rounds) > 0 &&
			bytes.Contains(rounds[0].Hints, write.Hint[:]) {
			addresses = append(addresses, write.Address)
		}
	}
	return addresses
}

// deliverDigests gives m the digests from firstRound to issueRound. One digest stands for consecutive spans without a committed round.
// Group digests have no false matches, which would make the counts of reads random.
func (s *simulation) deliverDigests(m *member, firstRound, issueRound uint64) {
	spans, handler := digest.NewSpans(s.network), sessionHandler{m.Client}
	buildHints := func(bucket uint32, span digest.Span) *digest.Hints {
		return digesttest.NewBucketHints(spans, spans.FindShort(span.LastRound), s.listAnnouncedAddresses(bucket, span)...)
	}
	for round := max(firstRound, m.env.Clock.GetFirstLiveRound(issueRound)); round <= issueRound; {
		span := spans.FindGroupSpan(round, issueRound)
		_ = handler.HandleIndex(session.Index{
			IsBroadcast: true, FirstRound: round, LastRound: span.LastRound, Digest: buildHints(onion.BucketBroadcast, span),
		})
		round = span.LastRound + 1
	}
	for round := firstRound; round <= issueRound && !m.isIndexRefused; {
		span := spans.FindBucketSpan(round, issueRound)
		if later, _ := s.listRoundHints(0, round, issueRound); len(later) == 0 {
			span.LastRound = issueRound
		} else {
			span.LastRound = max(span.LastRound+1, spans.FindLong(later[0].Round).FirstRound) - 1
		}
		index := s.buildIndex(0, round, span.LastRound)
		index.Digest, index.Rounds = buildHints(0, span), slices.Clone(index.Rounds)
		for position := range index.Rounds {
			index.Rounds[position].Hints = nil
		}
		_ = handler.HandleIndex(index)
		round = span.LastRound + 1
	}
}

// deliverIndexes brings m to the newest round, as an entry does: with digests as far as they are issued, if m lacks a short span.
// A background member gets only digests.
func (s *simulation) deliverIndexes(m *member) {
	spans, handler, firstRound := digest.NewSpans(s.network), sessionHandler{m.Client}, m.env.Clock.IndexRound+1
	if m.isIndexRefused {
		firstRound = s.round
	}
	if m.env.Connection.IsBackground {
		s.deliverDigests(m, firstRound, spans.FindBackgroundIssueRound(s.round))
		return
	}
	if issueRound := spans.FindIssueRound(s.round - 1); firstRound+spans.ShortRounds <= issueRound {
		m.env.Connection.Status.SyncRound = max(m.env.Connection.Status.SyncRound, s.round-1)
		s.deliverDigests(m, firstRound, issueRound)
		firstRound = issueRound + 1
	}
	if _ = handler.HandleIndex(s.buildIndex(onion.BucketBroadcast, firstRound, s.round)); !m.isIndexRefused {
		_ = handler.HandleIndex(s.buildIndex(0, firstRound, s.round))
	}
}
