package front

import (
	"slices"
	"sync"
	"time"

	"hushmarket.example/hush/internal/protocol/hintcode"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role/share"
)

// A view is the windows as of one offer. It is immutable. The zero value has no segments.
type view struct {
	round, directorySerial uint64
	createTime             time.Time
	windows                map[windowKey][]*segment
	// buckets has an element for each bucket that the front serves. It is computed on first use.
	buckets map[windowKey]func() *bucketView
}

// A bucketView is what the sessions of one bucket share in one round.
type bucketView struct {
	share.Windows
	table *live.Table
	// The offers hold the segments since the previous view. offers[i] asks for i queries.
	offers [1 + live.MaxOfferQueryCount]*hushpb.LiveOffer
}

// applyUpdate returns the next view, which serves the given buckets.
func (v *view) applyUpdate(update *update, buckets []uint32, rowSize int) *view {
	next := &view{update.plan.Round, update.plan.DirectorySerial, time.Now(), map[windowKey][]*segment{}, map[windowKey]func() *bucketView{}}
	added := map[windowKey][]*segment{}
	for _, segment := range update.segments {
		added[segment.window] = append(added[segment.window], segment)
	}
	extendWindow := func(key windowKey, limits live.Limits) {
		next.windows[key] = live.TrimWindow(slices.Concat(v.windows[key], added[key]), limits, func(segment *segment) int { return segment.RowCount })
	}
	extendWindow(broadcastWindow, live.BroadcastLimits)
	for _, bucket := range buckets {
		key := windowKey{bucketBits: update.bucketBits, bucket: bucket}
		extendWindow(key, live.BucketLimits)
		next.buckets[key] = sync.OnceValue(func() *bucketView {
			windows := share.Windows{Bucket: unwrapSegments(next.windows[key]), Broadcast: unwrapSegments(next.windows[broadcastWindow])}
			built := &bucketView{Windows: windows, table: windows.BuildTable(rowSize)}
			for queryCount := range built.offers {
				offer := next.buildOffer(added, key)
				if built.offers[queryCount] = offer; queryCount > 0 {
					offer.TableDigest, offer.HasExtraQuery = built.table.Digest[:], queryCount > 1
				}
			}
			return built
		})
	}
	return next
}

func unwrapSegments(segments []*segment) []*share.Segment {
	unwrapped := make([]*share.Segment, len(segments))
	for index, segment := range segments {
		unwrapped[index] = segment.Segment
	}
	return unwrapped
}

// buildOffer returns an offer of one bucket's and the broadcast elements of segments, without a table digest.
func (v *view) buildOffer(segments map[windowKey][]*segment, bucket windowKey) *hushpb.LiveOffer {
	describeSegments := func(key windowKey) (descriptions []*hushpb.LiveHints) {
		for _, segment := range segments[key] {
			hints := &hushpb.LiveHints{Age: v.round - segment.plan.Round, Hints: segment.hints}
			if key.isBroadcast {
				hints.Hints, hints.CodedHints = nil, hintcode.Encode(segment.hints)
			}
			if segment.plan.DirectorySerial != v.directorySerial {
				hints.DirectorySerial = segment.plan.DirectorySerial
			}
			descriptions = append(descriptions, hints)
		}
		return descriptions
	}
	return &hushpb.LiveOffer{Round: v.round, DirectorySerial: v.directorySerial, BucketSegments: describeSegments(bucket), BroadcastSegments: describeSegments(broadcastWindow)}
}
