package mailbox_test

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/base/golomb"
	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func decodeHints(document *hushpb.Digest) []uint32 {
	return testutil.RequireValue(golomb.Decode(document.Hints, int(document.HintCount), 1<<24))
}

// countSharedHints takes bucket digests.
func countSharedHints(a, b *hushpb.Digest) (count int) {
	others := decodeHints(b)
	for _, hint := range decodeHints(a) {
		if _, isFound := slices.BinarySearch(others, hint); isFound {
			count++
		}
	}
	return count
}

// levelView is what the entry holds of one bucket and one long span.
type levelView struct {
	long   *hushpb.Digest
	shorts []*hushpb.Digest
}

func (v levelView) sumShorts(measure func(*hushpb.Digest) int) (sum int) {
	for _, short := range v.shorts {
		sum += measure(short)
	}
	return sum
}

// levelStatistics are the entry's estimates of a bucket's real count. The last also singles out the real hints, and so mailboxes.
var levelStatistics = map[string]func(levelView) int{
	"hints of the long digest": func(v levelView) int { return int(v.long.HintCount) },
	"hints of the short digests": func(v levelView) int {
		return v.sumShorts(func(short *hushpb.Digest) int { return int(short.HintCount) })
	},
	"bytes of all levels": func(v levelView) int {
		return proto.Size(v.long) + v.sumShorts(func(short *hushpb.Digest) int { return proto.Size(short) })
	},
	"hints that the levels share": func(v levelView) int {
		return v.sumShorts(func(short *hushpb.Digest) int { return countSharedHints(short, v.long) })
	},
}

// computeAUC returns the probability that statistic ranks a busy view above an idle one.
func computeAUC(statistic func(levelView) int, busy, idle []levelView) (auc float64) {
	var idleValues []int
	for _, view := range idle {
		idleValues = append(idleValues, statistic(view))
	}
	for _, view := range busy {
		value := statistic(view)
		for _, other := range idleValues {
			auc += float64(cmp.Compare(value, other)+1) / 2 / float64(len(busy)*len(idle))
		}
	}
	return auc
}

// buildControlView keeps the padded sizes if isPadded, and otherwise has no dummies. A mailbox has the same hint at each level.
func (h *digestHistory) buildControlView(view levelView, isPadded bool) (control levelView) {
	rebuildDigest := func(document *hushpb.Digest) *hushpb.Digest {
		var values []uint32
		for span, round := digest.GetSpan(document), document.FirstRound; round <= span.LastRound; round++ {
			for _, write := range h.committed[round] {
				if write.Bucket == document.Bucket {
					values = append(values, uint32(write.Address[1])<<16|uint32(write.Address[2])<<8|uint32(write.Address[3]))
				}
			}
		}
		for isPadded && len(values) < int(document.HintCount) {
			values = append(values, h.random.Uint32N(1<<24))
		}
		slices.Sort(values)
		return &hushpb.Digest{HintCount: uint32(len(values)), Hints: golomb.Encode(values, 1<<24)}
	}
	for _, short := range view.shorts {
		control.shorts = append(control.shorts, rebuildDigest(short))
	}
	control.long = rebuildDigest(view.long)
	return control
}

// The odd buckets get a write in each round, and the even ones get none.
func TestComparingDigestLevelsRevealsNoCountAndNoMailbox(t *testing.T) {
	t.Parallel()
	const spanCount, bucketCount = 40, 16
	h := newDigestHistory(t, smallSpans, 1)
	h.bucketBits, h.round = 4, smallSpans.LongRounds-1
	var actual, unpadded, stable [2][]levelView
	for range spanCount {
		var views [bucketCount]levelView
		for range smallSpans.LongRounds {
			var writes []onion.Operation
			for bucket := 1; bucket < bucketCount; bucket += 2 {
				writes = append(writes, h.drawWrite(byte(bucket<<4), false))
			}
			if h.decideRound(true, writes...); smallSpans.FindIssueRound(h.round) != h.round {
				continue
			}
			for _, content := range h.listIssue(h.round) {
				if view := &views[content.Bucket]; content.IsLong {
					view.long = content.Digest
				} else {
					view.shorts = append(view.shorts, content.Digest)
				}
			}
		}
		for bucket, view := range views {
			actual[bucket%2] = append(actual[bucket%2], view)
			unpadded[bucket%2] = append(unpadded[bucket%2], h.buildControlView(view, false))
			stable[bucket%2] = append(stable[bucket%2], h.buildControlView(view, true))
		}
	}
	// With 320 views of each kind, the AUC of an uninformative statistic has a standard deviation of 0.023.
	for name, statistic := range levelStatistics {
		if auc := computeAUC(statistic, actual[1], actual[0]); math.Abs(auc-0.5) > 0.08 {
			t.Errorf("%s: the AUC is %.2f, expected 0.5", name, auc)
		}
		if auc := computeAUC(statistic, unpadded[1], unpadded[0]); auc < 0.99 {
			t.Errorf("%s: the control without dummies has an AUC of %.2f, expected 1", name, auc)
		}
	}
	if auc := computeAUC(levelStatistics["hints that the levels share"], stable[1], stable[0]); auc < 0.99 {
		t.Errorf("the padded control whose hints ignore the span has an AUC of %.2f, expected 1", auc)
	}
}
