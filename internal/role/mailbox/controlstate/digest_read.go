package controlstate

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/onion"
)

// A SpanContent is a hushpb.DigestSpan without signatures.
type SpanContent struct {
	digest.Span
	Bucket, BucketBits uint32
	IsLong             bool
	Digest             *hushpb.Digest
	Indexes            []*hushpb.Index
}

func wrapDigest(document *hushpb.Digest, isLong bool) SpanContent {
	return SpanContent{
		Span: digest.GetSpan(document), Bucket: document.Bucket, BucketBits: document.BucketBits, IsLong: isLong, Digest: document,
	}
}

// digestPlan is what the bucket digests of one decided span share.
type digestPlan struct {
	draft           digest.Draft
	header          *hushpb.Digest
	committedRounds []uint64
	level           int
}

// planDigests returns nil unless span has a committed round, and the tokens of each.
func (c Config) planDigests(reader *kv.Reader, head *Head, span digest.Span) *digestPlan {
	if head.Digests == nil || span.FirstRound < head.Digests.FirstRound {
		return nil
	}
	header, load := &hushpb.Digest{BucketBits: directory.MaxBucketBits}, new(Load)
	plan := &digestPlan{draft: digest.Draft{Secret: head.Digests.Secret, Spans: c.Spans, Span: span}, header: header}
	for key, loadValue := range reader.Scan(kv.BuildKey(digestLoadTable, span.FirstRound), kv.BuildKey(digestLoadTable, span.LastRound+1)) {
		round, _ := kv.ParseKey(key)
		current, _ := findDirectory(head, round)
		if current == nil { // The round has expired.
			continue
		}
		plan.committedRounds, load.Planned = append(plan.committedRounds, round), load.Planned+int64(binary.BigEndian.Uint64(loadValue()))
		header.BucketBits = min(header.BucketBits, current.BucketBits)
		header.DirectoryDigests = append(header.DirectoryDigests, current.DirectoryDigest)
	}
	if len(plan.committedRounds) == 0 {
		return nil
	}
	header.DirectoryDigests = slices.CompactFunc(header.DirectoryDigests, bytes.Equal)
	header.Losses = listLosses(reader, head, span.FirstRound, span.LastRound)
	if decisions := ListDecisions(reader, max(span.FirstRound, 1)-1, 1); len(decisions) > 0 {
		header.IdleRoundCount = countIdleRounds(reader, decisions[0].PreviousRound, span.FirstRound)
	}
	plan.level = Padding{}.ComputeLevel(load, 1<<header.BucketBits)
	return plan
}

func (p *digestPlan) countSlices() uint32 { return 1 << min(p.header.BucketBits, sliceBits) }

// buildSlice returns the digests of the slice-th of countSlices equal ranges of buckets.
func (p *digestPlan) buildSlice(reader *kv.Reader, slice uint32) (documents []*hushpb.Digest) {
	span, bucketBits := p.draft.Span, p.header.BucketBits
	bucketCount, keySliceCount := uint32(1)<<bucketBits/p.countSlices(), uint32(1)<<sliceBits/p.countSlices()
	long, tokens := p.draft.Spans.FindLong(span.FirstRound), make([][]digest.Token, bucketCount)
	for keySlice := slice * keySliceCount; keySlice < (slice+1)*keySliceCount; keySlice++ {
		start, end := buildBucketTokenKey(long, keySlice, span.FirstRound), buildBucketTokenKey(long, keySlice, span.LastRound+1)
		for _, loadValue := range reader.Scan(start, end) {
			for write := range slices.Chunk(loadValue(), stagedTokenSize) {
				offset := directory.BucketOf(binary.BigEndian.Uint32(write), bucketBits) % bucketCount
				tokens[offset] = append(tokens[offset], digest.Token(write[4:]))
			}
		}
	}
	for offset := range bucketCount {
		draft, header := p.draft, proto.CloneOf(p.header)
		draft.Tokens, header.Bucket = tokens[offset], slice*bucketCount+offset
		documents = append(documents, draft.BuildBucketDigest(header, p.committedRounds, p.level))
	}
	return documents
}

// ReadLongSpan returns the content for one bucket from firstRound on. lastRound ends a decided long span, and is not before firstRound.
func (c Config) ReadLongSpan(reader *kv.Reader, head *Head, bucketPrefix uint32, firstRound, lastRound uint64) SpanContent {
	firstRound = max(firstRound, head.FirstRetainedRound)
	span := c.Spans.FindLong(firstRound)
	if span.LastRound > lastRound {
		reader.SetError(fmt.Errorf("the digests up to round %d have expired", lastRound))
		return SpanContent{}
	}
	if bucketBits := reader.Get(kv.BuildKey(longDigestTable, span.FirstRound)); len(bucketBits) == 1 {
		document := new(hushpb.Digest)
		reader.GetMessage(buildLongDigestKey(span, directory.BucketOf(bucketPrefix, uint32(bucketBits[0]))), document)
		return wrapDigest(document, true)
	}
	if plan := c.planDigests(reader, head, span); plan != nil {
		documents := plan.buildSlice(reader, directory.BucketOf(bucketPrefix, min(plan.header.BucketBits, sliceBits)))
		return wrapDigest(documents[int(directory.BucketOf(bucketPrefix, plan.header.BucketBits))%len(documents)], true)
	}
	// The spans before the next decision take one Index.
	if decisions := ListDecisions(reader, max(firstRound, 1)-1, 1); len(decisions) > 0 && decisions[0].Round > span.LastRound {
		span.LastRound = min(c.Spans.FindLong(decisions[0].Round).FirstRound-1, lastRound)
	}
	content := readIndexes(reader, head, bucketPrefix, digest.Span{FirstRound: firstRound, LastRound: span.LastRound}, maxRangeHintBytes)
	content.IsLong = true
	return content
}

// readIndexes returns the per-round indexes of a span that has no digest. They end early once they have maxSize bytes of hints.
func readIndexes(reader *kv.Reader, head *Head, bucketPrefix uint32, span digest.Span, maxSize int) SpanContent {
	content := SpanContent{Span: span}
	for nextRound, size := span.FirstRound, 0; size < maxSize; {
		index := BuildRangeIndex(reader, head, bucketPrefix, nextRound, span.LastRound)
		if index == nil {
			break
		}
		content.Indexes, content.BucketBits = append(content.Indexes, index), max(content.BucketBits, index.BucketBits)
		content.LastRound, nextRound, size = index.LastRound, index.LastRound+1, size+len(index.Hints)
	}
	content.Bucket = directory.BucketOf(bucketPrefix, content.BucketBits)
	return content
}

// ListBucketSpans returns each bucket's content for the short span that ends with lastRound, which is decided, and for
// the long one if that does too.
func (c Config) ListBucketSpans(reader *kv.Reader, head *Head, lastRound uint64) (contents []SpanContent) {
	short, long := c.Spans.FindShort(lastRound), c.Spans.FindLong(lastRound)
	if !HasRoundHints(head, short.FirstRound) || short.LastRound != lastRound {
		reader.SetError(fmt.Errorf("round %d does not end a short span that is still retained", lastRound))
		return nil
	}
	appendDigests := func(span digest.Span, isLong bool) (isFound bool) {
		plan := c.planDigests(reader, head, span)
		for slice := uint32(0); plan != nil && slice < plan.countSlices(); slice++ {
			for _, document := range plan.buildSlice(reader, slice) {
				contents = append(contents, wrapDigest(document, isLong))
			}
		}
		return plan != nil
	}
	if !appendDigests(short, false) {
		// Every bucket of a committed round has hints, so all have the first one's bucket_bits.
		for bucket, bucketBits := uint32(0), uint32(0); bucket>>bucketBits == 0; bucket++ {
			content := readIndexes(reader, head, bucket<<(32-bucketBits), short, math.MaxInt)
			contents, bucketBits = append(contents, content), content.BucketBits
		}
	}
	if long.LastRound == lastRound {
		appendDigests(long, true)
	}
	return contents
}

// ListGroupSpans returns the group digests that end with lastRound, which is decided.
func (c Config) ListGroupSpans(reader *kv.Reader, head *Head, lastRound uint64) (contents []SpanContent) {
	lastWriteRounds, start := map[digest.Token]uint64{}, kv.BuildKey(groupTokenTable, c.Spans.FindDay(lastRound).FirstRound)
	for key, loadValue := range reader.Scan(start, kv.BuildKey(groupTokenTable, lastRound+1)) {
		round, _ := kv.ParseKey(key)
		for token := range slices.Chunk(loadValue(), digest.TokenSize) {
			lastWriteRounds[digest.Token(token)] = round
		}
	}
	// Each digest sorts its tokens, which is fast if they already are.
	tokens := slices.SortedFunc(maps.Keys(lastWriteRounds), digest.CompareTokens)
	rounds := make([]uint64, len(tokens))
	for index, token := range tokens {
		rounds[index] = lastWriteRounds[token]
	}
	for _, span := range c.Spans.ListGroupSpans(lastRound) {
		draft := digest.Draft{Secret: head.Digests.GetSecret(), Spans: c.Spans, Span: span}
		for index, round := range rounds {
			if round >= span.FirstRound {
				draft.Tokens = append(draft.Tokens, tokens[index])
			}
		}
		// A shard can still have the records whose tokens this group has lost.
		isIncomplete := head.Digests == nil || span.FirstRound < head.Digests.FirstRound ||
			slices.ContainsFunc(head.Losses, func(loss *hushpb.AcceptedLoss) bool {
				return !loss.IsChunksOnly && loss.FirstRound <= span.LastRound && span.FirstRound <= loss.LastRound
			})
		contents = append(contents, SpanContent{Span: span, Bucket: onion.BucketBroadcast, Digest: draft.BuildGroupDigest(isIncomplete)})
	}
	return contents
}
