package publishing

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/dataflow"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role/mailbox/controlstate"
	"hushmarket.example/hush/onion"
)

// Segments is the output of a Segments task: an encoded LiveSegment for each of the publisher's buckets.
type Segments [][]byte

// SelectPart implements dataflow.Output.
func (s Segments) SelectPart(selector *hushpb.Selector) (dataflow.Part, error) {
	first := int64(selector.GetIndex())
	if end := first + int64(selector.GetCount()); end <= int64(len(s)) {
		return dataflow.Part{Elements: s[first:end]}, nil
	}
	return dataflow.Part{}, status.Errorf(codes.InvalidArgument, "index is %d and count is %d, expected a range of the %d segments", first, selector.GetCount(), len(s))
}

// segmentEntry is a write or a dummy.
type segmentEntry struct {
	rank uint64
	hint uint32
	// row is nil for a dummy, and for a write that has none.
	row []byte
}

// rowsField is the number of LiveSegment.rows, which is encoded in place.
var rowsField = new(hushpb.LiveSegment).ProtoReflect().Descriptor().Fields().ByName("rows").Number()

// A Publisher builds the segments of one Segments task, once.
type Publisher struct {
	round       Round
	firstBucket uint32
	drafts      []draft
}

// draft is a segment in the making.
type draft struct {
	bucket   uint32
	noise    *rand.ChaCha8
	dummyKey [16]byte
	// encoded is a LiveSegment that has only rows, which is its suffix. They start as dummies.
	encoded, rows []byte
	entries       []segmentEntry
}

// NewPublisher generates the dummy rows. Few buckets exceed the padding level, so nearly all of a segment's
// bytes and page faults are out of the way before the round's writes exist.
func (r Round) NewPublisher(publisher uint32) *Publisher {
	open := r.Opened.Open
	first, end := onion.BucketBroadcast, onion.BucketBroadcast+1
	if publisher != dataflow.BroadcastPublisher {
		first, end = dataflow.FindPublisherBuckets(open.Plan, open.BucketBits, publisher)
	}
	p := &Publisher{r, first, make([]draft, end-first)}
	for offset := range p.drafts {
		d := &p.drafts[offset]
		d.bucket = first + uint32(offset)
		d.noise = controlstate.NewNoise(open, controlstate.NoiseDummyRows, d.bucket)
		_, _ = d.noise.Read(d.dummyKey[:]) // It never fails.
		rowCount := min(p.computeSize(d), getLimits(d.bucket).SegmentRowCount)
		d.entries = make([]segmentEntry, 0, rowCount)
		p.generateDummies(d, rowCount)
	}
	return p
}

func (p *Publisher) computeSize(d *draft) int {
	return controlstate.DerivePadding(p.round.Network.RoundInterval).ComputeSize(p.round.Opened.Open, d.bucket, len(d.entries))
}

func (p *Publisher) generateDummies(d *draft, rowCount int) {
	const maxFieldOverhead = 128 // Tags, lengths and a header.
	size := rowCount * live.GetRowSize(p.round.Network.OnionLayout)
	prefix := protowire.AppendTag(make([]byte, 0, size+rowCount*live.HintSize+maxFieldOverhead), rowsField, protowire.BytesType)
	prefix = protowire.AppendVarint(prefix, uint64(size))
	d.encoded = prefix[:len(prefix)+size]
	d.rows = d.encoded[len(prefix):]
	clear(d.rows) // Reading a new page before writing it would fault twice.
	symmetric.XORKeyStream(d.dummyKey, [16]byte{}, d.rows)
}

// BuildSegments returns the publisher's segments, from its part of every shard's Rows task.
func (p *Publisher) BuildSegments(parts []dataflow.Part) (Segments, error) {
	rowSize := live.GetRowSize(p.round.Network.OnionLayout)
	for _, part := range parts {
		for _, element := range part.Elements {
			if len(element) != hintOffset && len(element) != rowOffset+rowSize || binary.BigEndian.Uint32(element)-p.firstBucket >= uint32(len(p.drafts)) {
				return nil, status.Error(codes.InvalidArgument, "a shard sent a malformed entry, or one for another publisher")
			}
			entry, d := segmentEntry{rank: binary.BigEndian.Uint64(element[rankOffset:])}, &p.drafts[binary.BigEndian.Uint32(element)-p.firstBucket]
			if len(element) > hintOffset {
				entry.hint, entry.row = binary.BigEndian.Uint32(element[hintOffset:]), element[rowOffset:]
			}
			d.entries = append(d.entries, entry)
		}
	}
	segments := make(Segments, len(p.drafts))
	parallel.RunTasks(len(segments), func(offset int) { segments[offset] = p.finishSegment(&p.drafts[offset]) })
	return segments, nil
}

// selectEntries pads and caps a bucket's entries, and sorts them by hint.
func (p *Publisher) selectEntries(d *draft) []segmentEntry {
	entries := d.entries
	for size := p.computeSize(d); len(entries) < size; {
		entries = append(entries, segmentEntry{rank: d.noise.Uint64()})
	}
	// Dummies compete with rows, so the chance that a row survives depends only on the noised size.
	if limit := getLimits(d.bucket).SegmentRowCount; len(entries) > limit {
		slices.SortFunc(entries, func(a, b segmentEntry) int { return cmp.Compare(a.rank, b.rank) })
		entries = entries[:limit]
	}
	for index := range entries {
		if dummyHint := uint32(d.noise.Uint64()); entries[index].row == nil {
			entries[index].hint = dummyHint
		}
	}
	slices.SortFunc(entries, func(a, b segmentEntry) int { return cmp.Or(cmp.Compare(a.hint, b.hint), cmp.Compare(a.rank, b.rank)) })
	return entries
}

func (p *Publisher) finishSegment(d *draft) []byte {
	entries, rowSize := p.selectEntries(d), live.GetRowSize(p.round.Network.OnionLayout)
	if len(entries)*rowSize != len(d.rows) {
		p.generateDummies(d, len(entries))
	}
	otherFields := &hushpb.LiveSegment{Hints: make([]byte, 0, len(entries)*live.HintSize)}
	for index, entry := range entries {
		otherFields.Hints = binary.BigEndian.AppendUint32(otherFields.Hints, entry.hint)
		copy(d.rows[index*rowSize:], entry.row)
	}
	if r := p.round; d.bucket == onion.BucketBroadcast {
		previous := r.Opened.PreviousDecision
		otherFields.Header = &hushpb.LiveSegmentHeader{
			PreviousRound: previous.GetRound(), PreviousRoundKey: ReleaseKey(r.Network, r.IdentityKey, previous),
		}
	}
	// Protobuf merges concatenated messages.
	return append(d.encoded, hushpb.Marshal(otherFields)...)
}
