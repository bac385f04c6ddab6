package digest

import (
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
)

// Numbers fixed by the protocol. The last two are also the periods of mailboxes, so a span has one address of a channel.
const (
	shortDuration = 30 * time.Second
	longDuration  = 10 * time.Minute
	dayDuration   = 24 * time.Hour
)

// backgroundShortCount is the number of short spans whose digests a background member gets together.
const backgroundShortCount = 2

// A Span is a range of rounds, both ends included.
type Span struct{ FirstRound, LastRound uint64 }

// CountRounds returns the span's length.
func (s Span) CountRounds() uint64 { return s.LastRound - s.FirstRound + 1 }

// Spans says which spans of a network have digests. Long spans and days start at the multiples of their lengths.
// Short spans divide each long one from its start, so the last may be shorter.
type Spans struct{ ShortRounds, LongRounds, DayRounds uint64 }

// NewSpans returns the spans of network.
func NewSpans(network *directory.Network) Spans {
	countRounds := func(duration time.Duration) uint64 { return max(network.CountRounds(duration), 1) }
	return Spans{countRounds(shortDuration), countRounds(longDuration), countRounds(dayDuration)}
}

func findAlignedSpan(round, roundCount uint64) Span {
	return Span{round - round%roundCount, round - round%roundCount + roundCount - 1}
}

// FindLong returns the long span that contains round.
func (s Spans) FindLong(round uint64) Span { return findAlignedSpan(round, s.LongRounds) }

// FindDay returns the day that contains round.
func (s Spans) FindDay(round uint64) Span { return findAlignedSpan(round, s.DayRounds) }

// FindShort returns the short span that contains round.
func (s Spans) FindShort(round uint64) Span {
	long := s.FindLong(round)
	firstRound := round - (round-long.FirstRound)%s.ShortRounds
	return Span{firstRound, min(firstRound+s.ShortRounds-1, long.LastRound)}
}

// FindIssueRound returns the last round of the newest short span that ends by decidedRound, or 0.
func (s Spans) FindIssueRound(decidedRound uint64) uint64 {
	return max(s.FindShort(decidedRound+1).FirstRound, 1) - 1
}

// FindBackgroundIssueRound is FindIssueRound for a background member, who gets only some of the issues.
func (s Spans) FindBackgroundIssueRound(decidedRound uint64) uint64 {
	s.ShortRounds *= backgroundShortCount
	return s.FindIssueRound(decidedRound)
}

// FindBucketSpan returns the span of the next bucket digest for a member who lacks the rounds from firstRound to
// issueRound. Short spans serve the unfinished long span, and a member who lacks no more than a background one does.
func (s Spans) FindBucketSpan(firstRound, issueRound uint64) Span {
	if long := s.FindLong(firstRound); long.LastRound <= issueRound && issueRound-firstRound >= backgroundShortCount*s.ShortRounds {
		return long
	}
	return s.FindShort(firstRound)
}

// FindGroupSpan is FindBucketSpan for the next group digest. It ends at issueRound, or with the day of firstRound.
func (s Spans) FindGroupSpan(firstRound, issueRound uint64) Span {
	spans := s.ListGroupSpans(min(issueRound, s.FindDay(firstRound).LastRound))
	for len(spans) > 1 && spans[0].FirstRound > firstRound {
		spans = spans[1:]
	}
	return spans[0]
}

// ListGroupSpans returns the spans of the group digests that end with lastRound. They grow by a factor of about 1.4,
// from a short span's length to the whole day so far.
func (s Spans) ListGroupSpans(lastRound uint64) (spans []Span) {
	day := Span{s.FindDay(lastRound).FirstRound, lastRound}
	for shortCount := uint64(1); shortCount*s.ShortRounds < day.CountRounds(); shortCount = max(shortCount*7/5, shortCount+1) {
		spans = append(spans, Span{lastRound + 1 - shortCount*s.ShortRounds, lastRound})
	}
	return append(spans, day)
}
