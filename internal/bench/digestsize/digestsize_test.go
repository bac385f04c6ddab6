package digestsize

import (
	"math/rand/v2"
	"testing"
	"time"

	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/directory"
)

// computeMean returns the mean size for an absence that ends at a random time.
func computeMean(load Load, absence time.Duration) (mean Size) {
	const sampleCount = 20
	spans, random := digest.Spans{ShortRounds: 60, LongRounds: 1200, DayRounds: 172_800}, rand.New(rand.NewPCG(1, 2))
	for range sampleCount {
		lastRound := 100*spans.DayRounds + random.Uint64N(spans.DayRounds)
		firstRound := lastRound + 1 - uint64(absence/directory.DefaultRoundInterval)
		size := load.ComputeSize(spans, directory.DefaultRoundInterval, firstRound, lastRound)
		mean.Bucket, mean.Group = mean.Bucket+size.Bucket, mean.Group+size.Group
	}
	return Size{mean.Bucket / sampleCount, mean.Group / sampleCount}
}

// With -v, it prints the table of docs/mailbox.md.
func TestDigestsTakeAFractionOfTheIndexes(t *testing.T) {
	const day = 24 * time.Hour
	const indexBytesPerSecond = 8.5e6 / 86_400
	for _, absence := range []time.Duration{time.Minute, 5 * time.Minute, 44 * time.Minute, 8 * time.Hour, 7 * day, 30 * day} {
		production := computeMean(Production, absence)
		t.Logf("%v: one bucket %+v, 64 idle buckets %+v, production %+v",
			absence, computeMean(Load{BucketRate: 3.4}, absence), computeMean(Load{BucketRate: 1}, absence), production)
		limit := indexBytesPerSecond * absence.Seconds() / 10
		if absence >= 8*time.Hour && float64(production.Bucket+production.Group) > limit {
			t.Errorf("an absence of %v takes %+v, expected at most %.0f bytes", absence, production, limit)
		}
	}
}
