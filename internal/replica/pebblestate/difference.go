package pebblestate

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica"
)

// A difference has the encoding of a snapshot. For each gap between the staged ranges whose digest matches, it has a
// clearKey pair, and then the gap's pairs, with a markKey pair after each range of them. appliedIndexKey comes last.
var (
	clearKey = []byte("\x00clear") // its value is a ReplicaKeyRange to delete
	markKey  = []byte("\x00mark")  // its value is the ReplicaKeyRange that the preceding pairs complete
	// firstRoleKey follows the reserved keys.
	firstRoleKey = []byte{1}
)

// stagedRangeSize is about the most bytes that an interruption wastes, or that one changed key makes a transfer repeat.
var stagedRangeSize = 48 << 20

const listingVersion = 1

var _ replica.DifferentialSnapshot = (*snapshot)(nil)

// WriteDifference implements replica.DifferentialSnapshot.
func (s *snapshot) WriteDifference(writer io.Writer, encodedListing []byte, throttle func(byteCount int) error) error {
	listing, err := decodeListing(encodedListing)
	if err != nil {
		return err
	}
	if _, err := writer.Write([]byte{snapshotVersion}); err != nil {
		return err
	}
	gapStart := firstRoleKey
	for _, staged := range listing.Ranges {
		digest := sha256.New()
		if err := s.visitPairs(staged.Start, staged.End, func(_, pair []byte) error {
			digest.Write(pair)
			return throttle(len(pair))
		}); err != nil {
			return err
		}
		if bytes.Equal(digest.Sum(nil), staged.Digest) {
			if err := s.writeGap(writer, gapStart, staged.Start); err != nil {
				return err
			}
			gapStart = staged.End
		}
	}
	if err := s.writeGap(writer, gapStart, nil); err != nil {
		return err
	}
	return writePair(writer, appliedIndexKey, binary.BigEndian.AppendUint64(nil, s.index))
}

// writeGap writes the keys in [start, end). A nil end has no bound.
func (s *snapshot) writeGap(writer io.Writer, start, end []byte) error {
	if bytes.Equal(start, end) {
		return nil
	}
	if err := writePair(writer, clearKey, hushpb.Marshal(&hushpb.ReplicaKeyRange{Start: start, End: end})); err != nil {
		return err
	}
	current := rangeWriter{writer: writer, start: start, digest: sha256.New()}
	var lastKey []byte
	err := s.visitPairs(start, end, func(key, pair []byte) error {
		if current.size >= stagedRangeSize {
			if err := current.endRange(bytes.Clone(key)); err != nil {
				return err
			}
		}
		lastKey = append(lastKey[:0], key...)
		return current.writePair(pair)
	})
	if err != nil || current.size == 0 {
		return err
	}
	if end == nil {
		end = append(lastKey, 0)
	}
	return current.endRange(end)
}

type rangeWriter struct {
	writer io.Writer
	start  []byte
	digest hash.Hash
	size   int
}

func (w *rangeWriter) writePair(pair []byte) error {
	w.digest.Write(pair)
	w.size += len(pair)
	_, err := w.writer.Write(pair)
	return err
}

func (w *rangeWriter) endRange(end []byte) error {
	completed := &hushpb.ReplicaKeyRange{Start: w.start, End: end, Digest: w.digest.Sum(nil)}
	w.digest.Reset()
	w.start, w.size = end, 0
	return writePair(w.writer, markKey, hushpb.Marshal(completed))
}

func writePair(writer io.Writer, key, value []byte) error {
	_, err := writer.Write(appendField(appendField(nil, key), value))
	return err
}

// visitPairs calls visit with each key in [start, end) and its encoded pair, which are valid until visit returns.
func (s *snapshot) visitPairs(start, end []byte, visit func(key, pair []byte) error) (err error) {
	iterator, err := s.view.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return s.db.checkError(err)
	}
	defer func() { err = s.db.checkError(errors.Join(err, iterator.Close())) }()
	var pair []byte
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		pair = appendField(appendField(pair[:0], iterator.Key()), value)
		if err := visit(iterator.Key(), pair); err != nil {
			return err
		}
	}
	return nil
}

// decodeListing accepts only ranges that are sorted, disjoint and not empty.
func decodeListing(data []byte) (*hushpb.ReplicaStagedRanges, error) {
	listing := new(hushpb.ReplicaStagedRanges)
	if err := proto.Unmarshal(data, listing); err != nil {
		return nil, err
	}
	if listing.Version != listingVersion {
		return nil, fmt.Errorf("listing format version is %d, expected %d", listing.Version, listingVersion)
	}
	previousEnd := firstRoleKey
	for index, staged := range listing.Ranges {
		if bytes.Compare(staged.Start, previousEnd) < 0 || bytes.Compare(staged.Start, staged.End) >= 0 {
			return nil, fmt.Errorf("range %d of the listing is empty or out of order", index)
		}
		previousEnd = staged.End
	}
	return listing, nil
}
