package share

import (
	"slices"
	"testing"

	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func TestRequestMayHaveTheWindowOfAnEarlierFront(t *testing.T) {
	for segmentCount, isValid := range map[int]bool{32: true, 33: false} {
		_, err := parseRequest(hushpb.Marshal(&hushpb.ShareRequest{
			Encapsulations: [][]byte{make([]byte, onion.EncSize)},
			BucketSegments: slices.Repeat([]*hushpb.SegmentReference{{Digest: make([]byte, len(live.Digest{}))}}, segmentCount),
		}), 1)
		if (err == nil) != isValid {
			t.Errorf("a window of %d segments gives error %v, expected isValid = %t", segmentCount, err, isValid)
		}
	}
}

func TestTableHasEverySegmentOfAnEarlierFront(t *testing.T) {
	const rowSize = 64
	segment := testutil.RequireValue(NewSegment(generateBytes(rowSize), rowSize, live.BucketLimits))
	getQuerySize := func(segmentCount int) int {
		return Windows{Bucket: slices.Repeat([]*Segment{segment}, segmentCount)}.BuildTable(rowSize).QuerySize()
	}
	if actual, expected := getQuerySize(maxRequestSegmentCount), maxRequestSegmentCount*getQuerySize(1); actual != expected {
		t.Errorf("a query has %d bytes, expected %d", actual, expected)
	}
}
