package front

import (
	"slices"
	"sync"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/role/share"
)

// A segment is one of a window.
type segment struct {
	*share.Segment
	plan   *hushpb.RoundPlan
	hints  []byte
	window windowKey
}

// A windowKey names a bucket's window, or the broadcast window.
type windowKey struct {
	bucketBits, bucket uint32
	isBroadcast        bool
}

var broadcastWindow = windowKey{isBroadcast: true}

// A round has one fetch of each kind.
const (
	bucketFetch = iota
	broadcastFetch
	fetchKindCount
)

// fetchResult has no segments if the fetch failed.
type fetchResult struct {
	segments   []*segment
	bucketBits uint32
	// header is that of the broadcast segment.
	header *hushpb.LiveSegmentHeader
	time   time.Time
}

// roundFetches is one attempt to fetch a round's segments.
type roundFetches struct {
	plan *hushpb.RoundPlan
	// A result is nil while its fetch runs.
	results [fetchKindCount]*fetchResult
	// isStale means that the round was decided before its fetches started, or that the front has missed a later plan.
	// The hops may have released such a round, and then take seconds to refuse it.
	isStale bool
}

// An update holds the segments that an offer adds, ascending by round within each window.
type update struct {
	// plan and bucketBits are of the newest round that has a segment so far.
	plan       *hushpb.RoundPlan
	bucketBits uint32
	segments   []*segment
}

// feed turns plans and fetch results, which arrive in any order, into updates and outcomes.
// It does no I/O and reads no clock.
type feed struct {
	outcomes *outcomeLog

	mutex sync.Mutex
	// plans holds the newest, ascending. Those up to startedRound have fetches.
	plans        []*hushpb.RoundPlan
	startedRound uint64
	// queues holds the fetches whose results are not in an update yet, ascending.
	queues [fetchKindCount][]*roundFetches
	// next becomes due when it gets a round after offeredRound, which happened at nextTime. It got its newest round at newestTime.
	next                 update
	nextTime, newestTime time.Time
	offeredRound         uint64
}

func (f *feed) addPlan(plan *hushpb.RoundPlan) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.plans) == 0 || plan.Round > f.plans[len(f.plans)-1].Round {
		f.plans = append(f.plans[max(len(f.plans)-backfillRoundCount, 0):], plan)
	}
}

// takeFetches returns the rounds whose fetches the caller must start, and finish with addResult.
func (f *feed) takeFetches() (started []*roundFetches) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, plan := range f.plans {
		if plan.Round <= f.startedRound {
			continue
		}
		if plan.PreviousRound > f.startedRound {
			for _, earlier := range slices.Concat(f.queues[bucketFetch], f.queues[broadcastFetch], started) {
				earlier.isStale = true
			}
		}
		f.startedRound, started = plan.Round, append(started, &roundFetches{plan: plan, isStale: len(f.plans)-index > directory.MaxUndecidedRounds})
	}
	for kind, queue := range f.queues {
		queue = append(queue, started...)
		f.queues[kind] = queue[max(len(queue)-maxTrackedRoundCount, 0):]
	}
	return started
}

// resetFetches discards all segments. The next takeFetches returns the retained plans again.
func (f *feed) resetFetches() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.startedRound, f.queues, f.next, f.offeredRound = 0, [fetchKindCount][]*roundFetches{}, update{}, 0
}

func (f *feed) addResult(round *roundFetches, kind int, result *fetchResult) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	round.results[kind] = result
	if previous, key := result.header.GetPreviousRound(), result.header.GetPreviousRoundKey(); previous != 0 && (len(key) == 0 || len(key) == len(live.RoundKey{})) {
		f.outcomes.addOutcome(previous, key)
	}
}

// takeUpdate returns the next offer's update, not before earliest. Otherwise it returns when to call it again
// if nothing else happens, or the zero time.
func (f *feed) takeUpdate(now, earliest time.Time) (_ *update, wakeTime time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for kind := range f.queues {
		wakeTime = getEarlier(wakeTime, f.advanceQueue(kind, now))
	}
	if f.next.plan.GetRound() <= f.offeredRound {
		return nil, wakeTime
	}
	// A round has only one offer, so a segment that misses it waits for the next round. The bound covers rounds that are close together.
	lateTime := getEarlier(f.newestTime.Add(lateTimeout), f.nextTime.Add(2*lateTimeout))
	for _, queue := range f.queues {
		if len(queue) > 0 && queue[0].plan.Round <= f.next.plan.Round && lateTime.After(earliest) {
			earliest = lateTime
		}
	}
	if now.Before(earliest) {
		return nil, getEarlier(wakeTime, earliest)
	}
	taken := f.next
	f.next.segments, f.offeredRound = nil, taken.plan.Round
	return &taken, wakeTime
}

// advanceQueue moves results to f.next in order. It returns when it will skip a running fetch, or the zero time.
func (f *feed) advanceQueue(kind int, now time.Time) (skipTime time.Time) {
	for ; len(f.queues[kind]) > 0; f.queues[kind] = f.queues[kind][1:] {
		queue := f.queues[kind]
		if result := queue[0].results[kind]; result == nil {
			index := slices.IndexFunc(queue, func(later *roundFetches) bool {
				return later.results[kind] != nil && len(later.results[kind].segments) > 0
			})
			if index < 0 {
				return time.Time{}
			}
			timeout := skipTimeout
			if queue[0].isStale {
				timeout = lateTimeout
			}
			if skipTime = queue[index].results[kind].time.Add(timeout); now.Before(skipTime) {
				return skipTime
			}
		} else if len(result.segments) > 0 {
			f.next.segments = append(f.next.segments, result.segments...)
			if pendingRound := f.next.plan.GetRound(); queue[0].plan.Round > pendingRound {
				if f.next.plan, f.next.bucketBits, f.newestTime = queue[0].plan, result.bucketBits, now; pendingRound <= f.offeredRound {
					f.nextTime = now
				}
			}
		}
	}
	return time.Time{}
}

// getEarlier treats the zero time as never.
func getEarlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
