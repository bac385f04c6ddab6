package share

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/deploy/provision"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/live"
	"hushmarket.example/hush/internal/testutil"
)

// buildTopology puts the nodes in the sites in turn, from firstSite on.
func buildTopology(shape provision.Shape, operator directory.Operator, sites []string, firstSite int) *directory.Topology {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKeys := slices.Repeat([]ed25519.PublicKey{key.Public().(ed25519.PublicKey)}, len(directory.Operators))
	network := testutil.RequireValue(directory.NewNetwork(time.Now(), publicKeys, directory.NewDefaultParameters()))
	topology := shape.BuildTopology(operator)
	for index, node := range topology.Nodes {
		node.Site = sites[(firstSite+index)%len(sites)]
	}
	return testutil.RequireValue(network.ParseTopology(network.Sign(key, topology)))
}

func TestRequestsSpreadEvenlyWithAndWithoutALostWorker(t *testing.T) {
	const requestCount = 240
	for _, test := range []struct {
		frontCount, workerCount int
		sites                   []string
	}{{21, 12, []string{""}}, {5, 48, []string{""}}, {84, 7, []string{""}}, {21, 12, []string{"a", "b", "c"}}, {12, 33, []string{"a", "b", "c"}}} {
		shape := provision.Shape{FrontCount: test.frontCount, ShareWorkerCount: test.workerCount}
		entry, hop := buildTopology(shape, directory.Entry, test.sites, 0), buildTopology(shape, live.FirstShareHop, test.sites, 1)
		for _, lostName := range []string{"", hop.ShareWorkers[1]} {
			loads, pairs := map[string]float64{}, map[[2]string]bool{}
			for _, frontName := range entry.Fronts {
				site := entry.FindNode(frontName).Site
				for index := range requestCount {
					candidates := listCandidates(hop, site, FindPosition(entry, frontName, (float64(index)+0.5)/requestCount))
					for _, name := range candidates {
						pairs[[2]string{frontName, name}] = true
					}
					chosen := slices.DeleteFunc(candidates, func(name string) bool { return name == lostName })[0]
					if loads[chosen] += float64(test.workerCount) / float64(test.frontCount*requestCount); hop.FindNode(chosen).Site != site {
						t.Fatalf("%+v: %s calls %s in another site", test, frontName, chosen)
					}
				}
			}
			limit := 1.05
			if lostName != "" {
				limit += 1 / float64(min(test.workerCount/len(test.sites)-1, maxNeighbourCount))
			}
			if highest := slices.Max(slices.Collect(maps.Values(loads))); highest > limit {
				t.Errorf("%+v without %q: a worker has %.2f times the mean load, expected at most %.2f", test, lostName, highest, limit)
			}
			if maxCount := test.frontCount*(2+routeCount+maxNeighbourCount+maxFarCount) + 3*test.workerCount; len(pairs) > maxCount {
				t.Errorf("%+v: there are %d pairs of a caller and a candidate, expected at most %d", test, len(pairs), maxCount)
			}
		}
	}
}

func TestShiftedPositionsPreferOtherWorkers(t *testing.T) {
	for _, workerCount := range []int{2, 3, 5, 27} {
		hop := buildTopology(provision.Shape{ShareWorkerCount: workerCount}, live.FirstShareHop, []string{""}, 0)
		const position = 1 << 20
		preferred := map[string]bool{listCandidates(hop, "", position)[0]: true}
		for turn := range 8 {
			preferred[listCandidates(hop, "", ShiftPosition(hop, "", position, turn))[0]] = true
		}
		if len(preferred) != min(workerCount, 5) {
			t.Errorf("of %d workers, a position and its shifts prefer %v, expected %d", workerCount, preferred, min(workerCount, 5))
		}
	}
}

func TestNoPairOfWorkersCarriesMoreThanARoute(t *testing.T) {
	const positionCount = 1 << 13
	for _, workerCount := range []int{3, 8, 27} {
		var hops []*directory.Topology
		for hop := live.FirstShareHop; hop <= live.LastShareHop; hop++ {
			hops = append(hops, buildTopology(provision.Shape{ShareWorkerCount: workerCount}, hop, []string{""}, 0))
		}
		loads, firstWorkers := map[[2]string]float64{}, map[int]string{}
		for index := range uint32(positionCount) {
			position := index * (1 << 32 / positionCount)
			caller, route := listCandidates(hops[0], "", position)[0], FindRoute(hops[0], "", position)
			if other, isKnown := firstWorkers[route]; isKnown && other != caller {
				t.Fatalf("route %d uses both %s and %s", route, other, caller)
			}
			firstWorkers[route] = caller
			for _, hop := range hops[1:] {
				callee := listCandidates(hop, "", position)[0]
				loads[[2]string{caller, callee}] += float64(workerCount) / positionCount
				caller = callee
			}
		}
		if highest, limit := slices.Max(slices.Collect(maps.Values(loads))), 1.05/float64(min(workerCount, routeCount)); highest > limit {
			t.Errorf("of %d workers, a pair carries %.2f of a worker's load, expected at most %.2f", workerCount, highest, limit)
		}
	}
}

func TestHopWithoutAKnownTopologyHasNoCandidates(t *testing.T) {
	unknown := directory.NewStore(nil).Topology(live.FirstShareHop)
	if candidates := listCandidates(unknown, "", ShiftPosition(unknown, "", 1<<31, 1)); len(candidates) > 0 {
		t.Errorf("the candidates are %v, expected none", candidates)
	}
}
