package front

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"hushmarket.example/hush/internal/base/parallel"
	"hushmarket.example/hush/internal/dataflow/segments"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/role/share"
)

// getFetchTimeout returns the time from a round's opening to the latest possible decision.
func getFetchTimeout(env *role.Environment) time.Duration {
	return env.Network.RoundTimeout + 2*env.Network.RoundInterval
}

// startFetches fetches the segments and outcomes of the rounds that have opened since the last call.
func (f *Front) startFetches(ctx context.Context) {
	for _, round := range f.feed.takeFetches() {
		f.workers.Go(func() { f.fetchOutcome(ctx, round.plan.Round) })
		for kind, fetch := range [...]func(context.Context, *hushpb.RoundPlan, *fetchResult) error{bucketFetch: f.fetchBuckets, broadcastFetch: f.fetchBroadcast} {
			f.workers.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, getFetchTimeout(f.env))
				defer cancel()
				result := new(fetchResult)
				keys, err := f.env.Store.WaitForDirectory(ctx, round.plan.DirectorySerial)
				if err == nil {
					result.bucketBits = keys.BucketBits
					err = fetch(ctx, round.plan, result)
				}
				if result.time = time.Now(); err != nil {
					result.segments = nil
					f.metrics.lostFetches.Inc()
				}
				f.feed.addResult(round, kind, result)
				f.changed.Broadcast()
			})
		}
	}
}

// fetchOutcome may fail, because the next broadcast segment's header has the outcome too.
func (f *Front) fetchOutcome(ctx context.Context, round uint64) {
	ctx, cancel := context.WithTimeout(ctx, getFetchTimeout(f.env))
	defer cancel()
	if outcome, err := f.relay.fetchOutcome(ctx, round); err == nil {
		f.outcomes.addOutcome(round, outcome.RoundKey)
		f.changed.Broadcast()
	}
}

func (f *Front) fetchBroadcast(ctx context.Context, plan *hushpb.RoundPlan, result *fetchResult) error {
	fetched, err := f.relay.fetchBroadcast(ctx, plan)
	if err != nil {
		return err
	}
	prepared, err := share.NewSegment(fetched.Rows, f.rowSize, live.BroadcastLimits)
	result.segments, result.header = []*segment{{prepared, plan, fetched.Hints, broadcastWindow}}, fetched.Header
	return err
}

// fetchBuckets fetches the segments of this front's and its neighbours' buckets.
func (f *Front) fetchBuckets(ctx context.Context, plan *hushpb.RoundPlan, result *fetchResult) error {
	buckets := live.NewRing(f.env.Topology()).ListBuckets(f.env.NodeName, result.bucketBits)
	result.segments = make([]*segment, len(buckets))
	var fetchers errgroup.Group
	for start := 0; start < len(buckets); {
		end := start + 1
		for end < len(buckets) && buckets[end] == buckets[end-1]+1 {
			end++
		}
		firstBucket, output := buckets[start], result.segments[start:end]
		fetchers.Go(func() error {
			fetched, err := segments.FetchBuckets(ctx, f.env.Dataflow, plan, result.bucketBits, firstBucket, uint32(len(output)))
			problems := slices.Repeat([]error{err}, len(output))
			parallel.RunTasks(len(fetched), func(index int) {
				output[index] = &segment{plan: plan, hints: fetched[index].Hints, window: windowKey{bucketBits: result.bucketBits, bucket: firstBucket + uint32(index)}}
				output[index].Segment, problems[index] = share.NewSegment(fetched[index].Rows, f.rowSize, live.BucketLimits)
			})
			return cmp.Or(problems...)
		})
		start = end
	}
	return fetchers.Wait()
}
