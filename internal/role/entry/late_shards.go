package entry

import (
	"maps"
	"slices"
	"sync"
	"time"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A round must wait for each shard of its plan, which may have signed receipts. But a shard that a plan omits signs none.
// So a shard whose seals are late again and again is left out of most rounds, and its own members retry, instead of all
// members' rounds being skipped. See journal/late-shard.md.
const (
	// maxSealLag is the time after the median shard's seal from which a seal makes later rounds be skipped.
	maxSealLag = time.Second
	// The first late seal, as in an election, has no effect. Each further one within lateSealMemory of the
	// last, or of the end of an omission, doubles the omission up to maxOmission. The shard then has about a quarter of the rounds.
	minOmission    = 2 * time.Second
	maxOmission    = 4 * time.Second
	lateSealMemory = 10 * time.Second
	// minComparedShardCount shards are needed for a median that is not the late one's.
	minComparedShardCount = 3
	// At most 1/omittedShardDivisor of the shards, or one, are omitted, which keeps most of a round's anonymity set.
	omittedShardDivisor = 4
)

// lateShardFilter finds the shards that delay all others. The zero value is ready to use.
type lateShardFilter struct {
	mutex sync.Mutex
	// sealTimes maps each of the last meteredRoundCount rounds to the time of each shard's first report of its seal.
	sealTimes   map[uint64]map[uint32]time.Time
	newestRound uint64
	shards      map[uint32]*shardLateness
}

type shardLateness struct {
	// The late seals of the rounds up to lastRound have been counted as one.
	lastRound uint64
	// omissionEnd is the time of that seal if omission is 0.
	omission    time.Duration
	omissionEnd time.Time
}

// observeReport takes a report that a control replica received at now.
func (f *lateShardFilter) observeReport(report *hushpb.ShardReport, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.sealTimes == nil {
		f.sealTimes, f.shards = map[uint64]map[uint32]time.Time{}, map[uint32]*shardLateness{}
	}
	for round := range report.SealedSizes {
		f.newestRound = max(f.newestRound, round)
	}
	maps.DeleteFunc(f.sealTimes, func(round uint64, _ map[uint32]time.Time) bool { return round+meteredRoundCount <= f.newestRound })
	for round := range report.SealedSizes {
		times := f.sealTimes[round]
		if _, isKnown := times[report.Shard]; isKnown || round+meteredRoundCount <= f.newestRound {
			continue
		}
		if times == nil {
			times = map[uint32]time.Time{}
			f.sealTimes[round] = times
		}
		times[report.Shard] = now
		sorted, shardCount := slices.SortedFunc(maps.Values(times), time.Time.Compare), f.countShards()
		if shardCount >= minComparedShardCount && len(sorted) > shardCount/2 && now.Sub(sorted[shardCount/2]) > f.getMaxLag(report.Shard, now) {
			f.recordLateSeal(report.Shard, round, now)
		}
	}
}

// getMaxLag is halved for a shard that was just omitted. It is less late at first, and its lag then grows with each round.
func (f *lateShardFilter) getMaxLag(shard uint32, now time.Time) time.Duration {
	if last := f.shards[shard]; last != nil && last.omission > 0 && now.Sub(last.omissionEnd) <= lateSealMemory {
		return maxSealLag / 2
	}
	return maxSealLag
}

// countShards returns the most shards that have sealed one recent round.
func (f *lateShardFilter) countShards() (count int) {
	for _, times := range f.sealTimes {
		count = max(count, len(times))
	}
	return count
}

func (f *lateShardFilter) recordLateSeal(shard uint32, round uint64, now time.Time) {
	switch last := f.shards[shard]; {
	case last == nil || now.Sub(last.omissionEnd) > lateSealMemory:
		f.shards[shard] = &shardLateness{lastRound: f.newestRound, omissionEnd: now}
	case round > last.lastRound:
		last.omission = min(max(2*last.omission, minOmission), maxOmission)
		last.lastRound, last.omissionEnd = f.newestRound+directory.MaxUndecidedRounds, now.Add(last.omission)
	}
}

// omitLateShards returns shards, which it may modify, without those that the next plan should omit.
func (f *lateShardFilter) omitLateShards(shards []uint32, now time.Time) []uint32 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(shards) < minComparedShardCount {
		return shards
	}
	remainingCount := max(len(shards)/omittedShardDivisor, 1)
	return slices.DeleteFunc(shards, func(shard uint32) bool {
		if last := f.shards[shard]; last == nil || !now.Before(last.omissionEnd) {
			return false
		}
		remainingCount--
		return remainingCount >= 0
	})
}
