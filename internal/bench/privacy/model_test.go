package privacy

import (
	"math"
	"math/rand/v2"
	"testing"

	"hushmarket.example/hush/internal/role/mailbox/controlstate"
)

// burstWriteRate brings a bucket of the default population to the 31 writes per second of a burst.
const burstWriteRate = 31*roundSeconds - 1.25

// measureAddedAUC returns what padding adds to the AUC of controlPadding, on the same writes and noise.
func measureAddedAUC(seed uint64, options Options, bursts burstLoad, padding controlstate.Padding) (float64, PaddingModel) {
	var models [2]PaddingModel
	for index, modeled := range []controlstate.Padding{padding, controlPadding} {
		random := rand.New(rand.NewPCG(seed, 0))
		models[index] = modelDisclosure(random, options, drawSchedule(random, options), bursts, modeled)
	}
	return models[0].Disclosure.AUC.Value - models[1].Disclosure.AUC.Value, models[0]
}

func TestOnlyALevelThatFollowsTheLoadHidesBuckets(t *testing.T) {
	const trialCount = 4
	options := Options{MemberCount: 400, PairCount: 100, BucketCount: 16, RoundCount: 20_000, SessionRounds: 160}
	for _, bursts := range []burstLoad{{}, {burstWriteRate, 15_000, 20_000}} {
		var addedAUCs [2]float64
		for seed := range uint64(trialCount) {
			for index, padding := range []controlstate.Padding{fixedPadding, defaultPadding} {
				addedAUC, _ := measureAddedAUC(seed, options, bursts, padding)
				addedAUCs[index] += addedAUC / trialCount
			}
		}
		if addedAUCs[0] < 0.003 || math.Abs(addedAUCs[1]) > 0.001 {
			t.Errorf("with bursts %+v, fixedPadding and defaultPadding add AUCs of %.4f, expected over 0.003 and under 0.001", bursts, addedAUCs)
		}
	}
}

func TestIsolationIsNoFasterThanWithFixedLevel(t *testing.T) {
	extraCounts := sampleExtraCounts(rand.New(rand.NewPCG(1, 2)), defaultPadding)
	for _, modeled := range scenarios {
		var roundCounts [2]int
		for index, padding := range []controlstate.Padding{fixedPadding, defaultPadding} {
			roundCounts[index] = countRequiredRounds(rand.New(rand.NewPCG(1, 2)), modeled.computeIndexSizes(padding, extraCounts))
		}
		if t.Logf("%s: %d", modeled.name, roundCounts); roundCounts[1] < roundCounts[0] {
			t.Errorf("%s: the entry needs %d rounds, expected at least %d", modeled.name, roundCounts[1], roundCounts[0])
		}
	}
}

// BenchmarkMonthOfIndexSizes gives the threat model's figures. An op is a simulation of 30 days, and needs 3 GB.
func BenchmarkMonthOfIndexSizes(b *testing.B) {
	options := Options{MemberCount: 1000, PairCount: 100, BucketCount: 16, RoundCount: 30 * DayRounds, SessionRounds: 160}
	loads := map[string]burstLoad{"mean": {}, "daily-burst": {burstWriteRate, DayRounds / 24, DayRounds}, "constant-burst": {burstWriteRate, 1, 1}}
	for loadName, bursts := range loads {
		for paddingName, padding := range map[string]controlstate.Padding{"default": defaultPadding, "fixed": fixedPadding} {
			b.Run(loadName+"/"+paddingName, func(b *testing.B) {
				var addedAUCs []float64
				var meanSize, changeCount float64
				for seed := uint64(0); b.Loop(); seed++ {
					addedAUC, model := measureAddedAUC(seed, options, bursts, padding)
					addedAUCs, meanSize, changeCount = append(addedAUCs, addedAUC), meanSize+model.MeanIndexSize, changeCount+float64(model.LevelChangeCount)
				}
				b.Logf("added AUCs: %.4f", addedAUCs)
				b.ReportMetric(meanSize/float64(b.N), "hints/index")
				b.ReportMetric(changeCount/float64(b.N), "level-changes/op")
			})
		}
	}
}
