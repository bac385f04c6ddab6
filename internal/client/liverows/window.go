package liverows

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"time"

	"hushmarket.example/hush/internal/protocol/hintcode"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
)

// Table is the member's copy of the hints of one connection's table. The zero value is empty.
// It is not safe for concurrent use.
type Table struct {
	bucket, broadcast window
	// round and offerTime are those of the newest offer.
	round     uint64
	offerTime time.Time
	// isMatched is false until the Tracker has had the connection's first offer.
	isMatched bool
}

type window struct {
	// segments is ascending by round. The last newCount came with the newest offer.
	segments []segment
	newCount int
	// rowCount includes the rows of zeros that complete each segment.
	rowCount int
	// spareHints is the memory of the segment that was dropped last.
	spareHints []byte
}

type segment struct {
	round, directorySerial uint64
	hints                  []byte
	// droppedBits low bits of each hint are unknown, and zero.
	droppedBits uint8
}

func (s segment) countRows() int { return len(s.hints) / live.HintSize }

// findHint returns the position of hint among the segment's rows.
func (s *segment) findHint(hint uint32) (position int, isFound bool) {
	hint = hint >> s.droppedBits << s.droppedBits
	position = sort.Search(s.countRows(), func(row int) bool { return binary.BigEndian.Uint32(s.hints[row*live.HintSize:]) >= hint })
	return position, position < s.countRows() && binary.BigEndian.Uint32(s.hints[position*live.HintSize:]) == hint
}

// AddOffer copies the offer's segments. After an error, the table must not be used.
func (t *Table) AddOffer(offer *hushpb.LiveOffer, now time.Time) error {
	if offer.Round <= t.round {
		return fmt.Errorf("an offer has round %d, expected more than %d", offer.Round, t.round)
	}
	t.round, t.offerTime = offer.Round, now
	if err := t.bucket.addSegments(offer, offer.BucketSegments, live.BucketLimits); err != nil {
		return err
	}
	return t.broadcast.addSegments(offer, offer.BroadcastSegments, live.BroadcastLimits)
}

// CountRows returns the number of bits in each of a query's vectors.
func (t *Table) CountRows() int { return t.bucket.rowCount + t.broadcast.rowCount }

func (t *Table) selectWindow(isBroadcast bool) (selected *window, firstPosition int, limits live.Limits) {
	if isBroadcast {
		return &t.broadcast, t.bucket.rowCount, live.BroadcastLimits
	}
	return &t.bucket, 0, live.BucketLimits
}

func (w *window) addSegments(offer *hushpb.LiveOffer, offered []*hushpb.LiveHints, limits live.Limits) error {
	for _, hints := range offered {
		added := segment{round: offer.Round - hints.Age, directorySerial: offer.DirectorySerial}
		added.hints = append(w.spareHints[:0], hints.Hints...)
		if hints.CodedHints != nil {
			var err error
			if added.hints, added.droppedBits, err = hintcode.Decode(added.hints[:0], hints.CodedHints); err != nil {
				return err
			}
		}
		if len(added.hints)%live.HintSize != 0 || len(added.hints) > limits.SegmentRowCount*live.HintSize {
			return fmt.Errorf("a segment has %d bytes of hints, expected at most %d hints of %d bytes",
				len(added.hints), limits.SegmentRowCount, live.HintSize)
		}
		if hints.Age > offer.Round || len(w.segments) > 0 && added.round <= w.segments[len(w.segments)-1].round {
			return fmt.Errorf("a segment of age %d in the offer of round %d is out of order", hints.Age, offer.Round)
		}
		if hints.DirectorySerial != 0 {
			added.directorySerial = hints.DirectorySerial
		}
		w.segments, w.spareHints, w.rowCount = append(w.segments, added), nil, w.rowCount+live.CountTableRows(added.countRows())
		droppedCount := len(w.segments) - len(live.TrimWindow(w.segments, limits, segment.countRows))
		for _, dropped := range w.segments[:droppedCount] {
			w.spareHints, w.rowCount = dropped.hints, w.rowCount-live.CountTableRows(dropped.countRows())
		}
		w.segments = slices.Delete(w.segments, 0, droppedCount)
	}
	w.newCount = min(len(offered), len(w.segments))
	return nil
}
