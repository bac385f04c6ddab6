package privacy

import (
	"maps"
	"math/bits"
	"slices"

	"hushmarket.example/hush/internal/bench/ranktest"
)

// reactionRounds covers the retries of a corrupted row, and then its mix read.
const reactionRounds = 6

// liveView holds the members' live queries, by member and round index. An element is nil if there was none.
type liveView struct {
	*entryView
	queries [][]*recordedQuery
}

func (r *recording) buildLiveView(entry *entryView) *liveView {
	view := &liveView{entryView: entry}
	for _, current := range r.members.members {
		view.queries = append(view.queries, r.members.tap.logs[current.key].listQueries(r.rounds))
	}
	return view
}

// strataMap collects samples by a key of what the adversary knows anyway.
type strataMap map[[2]int]ranktest.Stratum

func (m strataMap) addSample(key [2]int, member int, isReal bool, value float32) {
	m[key] = append(m[key], ranktest.Sample{Value: float64(value), IsPositive: isReal, Cluster: member})
}

func (m strataMap) compareSamples(name string) Separation {
	return compareClasses(name, slices.Collect(maps.Values(m))...)
}

// rankQueries returns each query's rank by one measurement, from -0.5 to 0.5, among those of its round and bucket,
// which have the same table. It is 0 where there is no query.
func (v *liveView) rankQueries(viewIndex, measurement int) series {
	ranks := make(series, len(v.queries))
	for member := range ranks {
		ranks[member] = make([]float32, len(v.submissions))
	}
	for roundIndex := range v.submissions {
		valuesByBucket := make([][]float64, len(v.hintCounts[0]))
		visitQueries := func(visit func(member int, value float64)) {
			for member, queries := range v.queries {
				if query := queries[roundIndex]; query != nil {
					visit(member, query.views[viewIndex].measurements[measurement])
				}
			}
		}
		visitQueries(func(member int, value float64) {
			valuesByBucket[v.buckets[member]] = append(valuesByBucket[v.buckets[member]], value)
		})
		for _, values := range valuesByBucket {
			slices.Sort(values)
		}
		visitQueries(func(member int, value float64) {
			values := valuesByBucket[v.buckets[member]]
			ranks[member][roundIndex] = float32(ranktest.ComputeRank(value, values)) - 0.5
		})
	}
	return ranks
}

// compareQueries tests whether a query's rank shows that it is real, or with a lag of 1, that the previous one was.
// It compares within one session, because a session keeps its position in the order of its front's writes. A new session
// is last in that order and has more real queries, so its first returnRounds are compared with those of the same age.
func (v *liveView) compareQueries(name string, ranks series, lag int) Separation {
	strata := strataMap{}
	for member, queries := range v.queries {
		var start int
		for roundIndex, query := range queries {
			if query == nil {
				start = roundIndex + 1
			} else if age := roundIndex - start; age >= lag {
				key := [2]int{member, start}
				if age < returnRounds {
					key = [2]int{-1, age}
				}
				strata.addSample(key, member, queries[roundIndex-lag].isReal, ranks[member][roundIndex])
			}
		}
	}
	return strata.compareSamples(name)
}

// compareQueryMeasurements returns the separations by each measurement, and their controls.
func (v *liveView) compareQueryMeasurements() (compared []ControlledSeparation) {
	for measurement, name := range queryMeasurementNames {
		actual, leaking := v.rankQueries(actualView, measurement), v.rankQueries(leakingView, measurement)
		compared = append(compared, ControlledSeparation{v.compareQueries(name, actual, 0), v.compareQueries(name, leaking, 0)})
		if measurement == queryTime { // An answer is processed while the next offer arrives. The control has the leak one round later.
			for member, row := range leaking {
				leaking[member] = append([]float32{0}, row...)
			}
			const name = "time of the next query"
			compared = append(compared, ControlledSeparation{v.compareQueries(name, actual, 1), v.compareQueries(name, leaking, 1)})
		}
	}
	return compared
}

// correlateQueries looks for members whose queries have high ranks one after the other.
func (v *liveView) correlateQueries(viewIndex, measurement int) scorer {
	return correlateSeries(v.rankQueries(viewIndex, measurement), v.lagWeights)
}

// matchRows looks for members who select the same broadcast rows in the same rounds, as a group's members do.
func (v *liveView) matchRows(viewIndex int) scorer {
	return func(target int) []float64 {
		scores := make([]float64, len(v.queries))
		for member, queries := range v.queries {
			for roundIndex, own := range v.queries[target] {
				if own != nil && queries[roundIndex] != nil {
					first, second := own.views[viewIndex].newestRows, queries[roundIndex].views[viewIndex].newestRows
					scores[member] += float64(bits.OnesCount64(first&second)) - float64(bits.OnesCount64(first)*bits.OnesCount64(second))/64
				}
			}
		}
		return scores
	}
}

// buildHopView returns what hops 2 to 4 see: each session's bucket and rounds, and the segments' sizes, which equal the
// indexes'. It also joins each member's sessions, which a hop cannot, so it bounds what a hop finds from above.
func (v *liveView) buildHopView() *entryView {
	view := &entryView{submissions: make([][]submission, len(v.submissions)), hintCounts: v.hintCounts, buckets: v.buckets}
	for member, queries := range v.queries {
		for roundIndex, query := range queries {
			if query != nil {
				view.submissions[roundIndex] = append(view.submissions[roundIndex], submission{member: member, slotCount: 1})
			}
		}
	}
	return view
}

// compareReactions tests whether the operator who corrupts a query's answer sees in the next rounds that it was real. The
// entry sees changes in the member's slots and queries. In the control, a faulty client changes its slots in each of those rounds.
// The second result counts real slots, which the exit sees as mix reads.
func (v *liveView) compareReactions(withoutCover *entryView) (ControlledSeparation, Separation) {
	slotCounts, realSlots := v.buildSeries(func(submitted submission) float32 { return float32(submitted.slotCount) }), withoutCover.buildPresence()
	actual, control, mixReads := strataMap{}, strataMap{}, strataMap{}
	for member, queries := range v.queries {
		// A member's samples do not overlap.
		for start := reactionRounds / 2; start+reactionRounds < len(queries); start += reactionRounds {
			if queries[start] == nil {
				continue
			}
			var changeCount float32
			for index := start; index < start+reactionRounds; index++ {
				if slotCounts[member][index] != slotCounts[member][index+1] || (queries[index] == nil) != (queries[index+1] == nil) {
					changeCount++
				}
			}
			// A member who is catching up has more real queries, and its slots are about to change. So has a round before a stall.
			key := [2]int{start, int(slotCounts[member][start])}
			actual.addSample(key, member, queries[start].isReal, changeCount)
			if queries[start].isReal {
				changeCount = reactionRounds
			}
			control.addSample(key, member, queries[start].isReal, changeCount)
			mixReads.addSample(key, member, queries[start].isReal, computeSum(realSlots[member][start+1:][:reactionRounds]))
		}
	}
	const name = "reaction to a corrupted answer"
	return ControlledSeparation{actual.compareSamples(name), control.compareSamples(name)}, mixReads.compareSamples("real slots after a corrupted answer")
}
