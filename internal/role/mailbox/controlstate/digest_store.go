package controlstate

// A committed round stores the tokens of its writes. Once a long span is decided, the next decisions each store one
// slice of its digests, so that none takes long. The digests then replace the span's bucket tokens and per-round hints.

import (
	"encoding/binary"

	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/replica/kv"
	"hushmarket.example/hush/onion"
)

const (
	// A bucket's slice is the top sliceBits bits of its prefix.
	sliceBits = 4

	stagedTokenSize = 4 + digest.TokenSize
	// maxReportTokenCount tokens fit one command beside the hints of the largest round.
	maxReportTokenCount = 1 << 16

	labelDigestSecret = "hush/v1/noise/digest-secret\x00"
)

// AppendStagedToken is AppendStagedHint for StagedReport.tokens.
func AppendStagedToken(tokens []byte, write *onion.Operation) []byte {
	if !HasHint(write) {
		return tokens
	}
	token := digest.DeriveToken(write.Address)
	return append(binary.BigEndian.AppendUint32(tokens, write.Bucket), token[:]...)
}

// SplitReport moves the tokens that do not fit into earlier reports. Each must be applied before the next is sent.
func SplitReport(report *hushpb.StagedReport) (parts []*hushpb.StagedReport) {
	const partSize = maxReportTokenCount * stagedTokenSize
	for ; len(report.Tokens) > partSize; report.Tokens = report.Tokens[partSize:] {
		parts = append(parts, &hushpb.StagedReport{
			Shard: report.Shard, Round: report.Round, PlanDigest: report.PlanDigest, AddressPartitions: report.AddressPartitions,
			Tokens: report.Tokens[:partSize], TokenPart: uint32(len(parts) + 1),
		})
	}
	return append(parts, report)
}

// hasTokens is true for every round from the first with Open.has_digests on.
func (t transaction) hasTokens(open *Open) bool { return open.HasDigests || t.head.Digests != nil }

func (t transaction) stageTokens(report *hushpb.StagedReport) {
	if len(report.Tokens) > 0 {
		suffix := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, report.Shard), report.TokenPart)
		t.Set(kv.BuildKey(stagedTokenTable, report.Round, suffix), report.Tokens)
	}
}

func buildBucketTokenKey(long digest.Span, slice uint32, round uint64) []byte {
	return binary.BigEndian.AppendUint64(kv.BuildKey(bucketTokenTable, long.FirstRound, []byte{byte(slice)}), round)
}

// storeTokens takes a committed round before storeHints does.
func (t transaction) storeTokens(decision *hushpb.Decision, open *Open, staged []byte) {
	if !t.hasTokens(open) {
		return
	}
	if t.head.Digests == nil {
		secret := symmetric.ComputeMAC(open.NoiseSeed, []byte(labelDigestSecret))
		t.head.Digests = &hushpb.MailboxControlHead_Digests{Secret: secret[:], Load: new(Load)}
		if hasCommitted := len(t.head.DirectoryChanges) > 0; hasCommitted {
			t.head.Digests.FirstRound = decision.PreviousRound + 1
		}
	}
	var groupTokens []byte
	var bySlice [1 << sliceBits][]byte
	writeCount := 0
	for ; len(staged) >= stagedTokenSize; staged = staged[stagedTokenSize:] {
		if bucket, token := binary.BigEndian.Uint32(staged), staged[4:stagedTokenSize]; bucket == onion.BucketBroadcast {
			groupTokens = append(groupTokens, token...)
		} else if HasIndex(open, bucket) {
			prefix := bucket << (32 - open.BucketBits)
			tokens := &bySlice[prefix>>(32-sliceBits)]
			*tokens, writeCount = append(binary.BigEndian.AppendUint32(*tokens, prefix), token...), writeCount+1
		}
	}
	for slice, tokens := range bySlice {
		if len(tokens) > 0 {
			t.Set(buildBucketTokenKey(t.Spans.FindLong(decision.Round), uint32(slice), decision.Round), tokens)
		}
	}
	if len(groupTokens) > 0 {
		t.Set(kv.BuildKey(groupTokenTable, decision.Round), groupTokens)
	}
	// The noise is that of the indexes' load, so the two levels show one noised total. In a network of a few buckets
	// that noise hides a rise, and the floor is the indexes'.
	bucketCount, load := 1<<open.BucketBits, t.head.Digests.Load
	padding := Padding{MinBucketLoad: max(t.MinDigestLoad, t.Padding.MinBucketLoad/int64(bucketCount))}
	padding.UpdateLoad(load, NewNoise(open, noiseLoad, 0), writeCount, bucketCount)
	planned := padding.getPlannedLoad(load, bucketCount)
	t.Set(kv.BuildKey(digestLoadTable, decision.Round), binary.BigEndian.AppendUint64(nil, uint64(planned)))
}

func buildLongDigestKey(span digest.Span, bucket uint32) []byte {
	return binary.BigEndian.AppendUint32(kv.BuildKey(longDigestTable, span.FirstRound), bucket)
}

// storeDigestSlice follows each decision.
func (t transaction) storeDigestSlice() {
	state := t.head.Digests
	if state == nil {
		return
	}
	var span digest.Span
	isDecided := false
	for key := range t.Scan(kv.BuildKey(digestLoadTable, state.UnstoredRound), []byte{digestLoadTable + 1}) {
		round, _ := kv.ParseKey(key)
		span = t.Spans.FindLong(round)
		isDecided = span.LastRound <= t.head.LastDecision.Round
		break
	}
	if !isDecided {
		return
	}
	if plan := t.planDigests(t.Reader, t.head, span); plan != nil && span.LastRound >= t.head.FirstRetainedRound {
		for _, document := range plan.buildSlice(t.Reader, state.StoredSliceCount) {
			t.Set(buildLongDigestKey(span, document.Bucket), hushpb.Marshal(document))
		}
		if state.StoredSliceCount++; state.StoredSliceCount < plan.countSlices() {
			return
		}
		t.Set(kv.BuildKey(longDigestTable, span.FirstRound), []byte{byte(plan.header.BucketBits)})
	}
	state.UnstoredRound, state.StoredSliceCount = span.LastRound+1, 0
	t.eraseReplaced(span.FirstRound)
}

// eraseReplaced erases what digests have replaced before endRound. The span after it stays, for an entry that is a little late.
func (t transaction) eraseReplaced(endRound uint64) {
	state := t.head.Digests
	t.DeleteRange([]byte{bucketTokenTable}, kv.BuildKey(bucketTokenTable, endRound))
	t.DeleteRange([]byte{digestLoadTable}, kv.BuildKey(digestLoadTable, endRound))
	state.FirstIndexRound = endRound
	firstDigestRound := t.Spans.FindLong(state.FirstRound + t.Spans.LongRounds - 1).FirstRound
	if first, end := (firstDigestRound+SegmentRounds-1)/SegmentRounds, endRound/SegmentRounds; first < end {
		t.DeleteRange(kv.BuildKey(indexTable, first), kv.BuildKey(indexTable, end))
	}
}

// HasRoundHints is false if the per-round hints of round may have been erased in favor of digests.
func HasRoundHints(head *Head, round uint64) bool { return round >= head.Digests.GetFirstIndexRound() }

// eraseExpiredDigests keeps the spans that end in a retained round whole.
func (t transaction) eraseExpiredDigests() {
	if round := t.head.FirstRetainedRound; t.head.Digests != nil {
		t.DeleteRange([]byte{longDigestTable}, kv.BuildKey(longDigestTable, t.Spans.FindLong(round).FirstRound))
		t.DeleteRange([]byte{groupTokenTable}, kv.BuildKey(groupTokenTable, round))
	}
}
