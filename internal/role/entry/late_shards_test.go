package entry

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/hushpb"
)

// countPlannedRounds returns how many of 100 rounds have each shard. getLag returns the time from a round's close to a shard's seal.
func countPlannedRounds(shardCount uint32, getLag func(shard uint32, round uint64) time.Duration) (counts []int) {
	const interval = 500 * time.Millisecond
	type seal struct {
		time   time.Duration
		report *hushpb.ShardReport
	}
	var filter lateShardFilter
	var seals []seal
	start, counts := time.Unix(1e9, 0), make([]int, shardCount)
	for round := uint64(1); round <= 100; round++ {
		openTime := time.Duration(round) * interval
		slices.SortFunc(seals, func(a, b seal) int { return cmp.Compare(a.time, b.time) })
		for ; len(seals) > 0 && seals[0].time <= openTime; seals = seals[1:] {
			filter.observeReport(seals[0].report, start.Add(seals[0].time))
		}
		var shards []uint32
		for shard := range shardCount {
			shards = append(shards, shard)
		}
		for _, shard := range filter.omitLateShards(shards, start.Add(openTime)) {
			counts[shard]++
			seals = append(seals, seal{openTime + interval + getLag(shard, round), &hushpb.ShardReport{Shard: shard, SealedSizes: map[uint64]uint32{round: 1}}})
		}
	}
	return counts
}

func TestOnlyARepeatedlyLateShardIsOmitted(t *testing.T) {
	delayFirst := func(lateCount uint32, lag time.Duration, lastRound uint64) func(uint32, uint64) time.Duration {
		return func(shard uint32, round uint64) time.Duration {
			if shard < lateCount && round <= lastRound {
				return lag
			}
			return 0
		}
	}
	stallRarely := func(shard uint32, round uint64) time.Duration {
		if shard != 0 {
			return 0
		}
		return max(2*time.Second-time.Duration(round%30)*500*time.Millisecond, 0)
	}
	recoverInPart := func(shard uint32, round uint64) time.Duration {
		return max(delayFirst(1, 1200*time.Millisecond, 10)(shard, round), delayFirst(1, 700*time.Millisecond, 100)(shard, round))
	}
	for name, test := range map[string]struct {
		shardCount uint32
		getLag     func(uint32, uint64) time.Duration
		// The first shard has minCount to maxCount rounds, and the last has all.
		minCount, maxCount int
	}{
		"one late shard":       {8, delayFirst(1, 1200*time.Millisecond, 100), 25, 40},
		"it recovers":          {8, delayFirst(1, 1200*time.Millisecond, 20), 75, 95},
		"it recovers in part":  {8, recoverInPart, 25, 40},
		"slightly late":        {8, delayFirst(1, 900*time.Millisecond, 100), 100, 100},
		"an election in 15 s":  {8, stallRarely, 100, 100},
		"all shards are late":  {8, delayFirst(8, 2*time.Second, 100), 100, 100},
		"most shards are late": {8, delayFirst(6, 1200*time.Millisecond, 100), 100, 100},
		"one of only 2 shards": {2, delayFirst(1, 1200*time.Millisecond, 100), 100, 100},
	} {
		if counts := countPlannedRounds(test.shardCount, test.getLag); counts[0] < test.minCount || counts[0] > test.maxCount || counts[len(counts)-1] != 100 {
			t.Errorf("%s: the shards have %v rounds, expected %d to %d for the first and 100 for the last", name, counts, test.minCount, test.maxCount)
		}
	}
}

func TestAtMostAQuarterOfTheShardsAreOmitted(t *testing.T) {
	now := time.Unix(1e9, 0)
	filter := lateShardFilter{shards: map[uint32]*shardLateness{}}
	for _, shard := range []uint32{2, 4, 6} {
		filter.shards[shard] = &shardLateness{omissionEnd: now.Add(time.Second)}
	}
	shards, expected := filter.omitLateShards([]uint32{1, 2, 3, 4, 5, 6, 7, 8}, now), []uint32{1, 3, 5, 6, 7, 8}
	if !slices.Equal(shards, expected) {
		t.Errorf("the plan has the shards %v, expected %v", shards, expected)
	}
}
