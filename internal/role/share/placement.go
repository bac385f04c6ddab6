package share

import (
	"slices"

	"hushmarket.example/hush/internal/net/transport"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/live"
)

// A request has a 32-bit position. The fronts of a site divide the positions evenly, and so do that site's workers
// at each hop. So loads are even for any numbers of them, and a node calls only those whose ranges are near its own.
//
// One pair of machines can carry much less than one machine. So a range is divided into routes, and at every second
// hop, the ith route goes to the ith next worker. Each worker then has routeCount callers and as many callees.

// FindRoute returns the number of the route that has position. Requests on one route use the same worker of hop.
func FindRoute(hop *directory.Topology, callerSite string, position uint32) int {
	near, _ := splitWorkers(hop, callerSite)
	route, _ := scalePosition(position, len(near)*min(len(near), routeCount))
	return route
}

// FindPosition returns the position at fraction, which is below 1, of the named front's range.
func FindPosition(entry *directory.Topology, frontName string, fraction float64) uint32 {
	fronts, _ := splitBySite(entry, entry.FindNode(frontName).GetSite())
	return uint32((float64(max(slices.Index(fronts, frontName), 0)) + fraction) / float64(max(len(fronts), 1)) * (1 << 32))
}

// ShiftPosition moves position to one of the four nearest workers of hop that a caller in callerSite uses, and so to other workers
// at the later hops too. The caller then need not know which hop is slow. Consecutive values of turn choose different ones.
func ShiftPosition(hop *directory.Topology, callerSite string, position uint32, turn int) uint32 {
	near, _ := splitWorkers(hop, callerSite)
	offsets := []int64{1, -1, 2, -2}[:min(max(len(near)-1, 1), 4)]
	return position + uint32(offsets[turn%len(offsets)]<<32/int64(max(len(near), 1)))
}

// splitWorkers is splitBySite, but counts every worker as near if callerSite has none.
func splitWorkers(hop *directory.Topology, callerSite string) (near, far []string) {
	if near, far = splitBySite(hop, callerSite); len(near) == 0 {
		return far, nil
	}
	return near, far
}

// splitBySite returns the live nodes of topology that are in site, and the others.
func splitBySite(topology *directory.Topology, site string) (near, far []string) {
	for _, name := range topology.ListLiveNodes() {
		if topology.FindNode(name).Site == site {
			near = append(near, name)
		} else {
			far = append(far, name)
		}
	}
	return near, far
}

// listCandidates returns the worker of position's route, its neighbours, and then workers of other sites.
// Each part of a range starts with another neighbour, so that they share the load of a lost or slow worker.
func listCandidates(topology *directory.Topology, callerSite string, position uint32) []string {
	near, far := splitWorkers(topology, callerSite)
	if len(near) == 0 {
		return nil // The topology is not known yet.
	}
	index, offset := scalePosition(position, len(near))
	if (topology.Operator-live.FirstShareHop)%2 == 0 {
		route, _ := scalePosition(offset, min(len(near), routeCount))
		index = (index + route) % len(near)
	}
	neighbours := transport.RotateNodes(near, index)[1:]
	if len(neighbours) > maxNeighbourCount {
		neighbours = slices.Delete(neighbours, maxNeighbourCount/2, len(neighbours)-maxNeighbourCount/2)
	}
	firstNeighbour, _ := scalePosition(offset, len(neighbours))
	firstFar, _ := scalePosition(position, len(far))
	return slices.Concat(near[index:index+1], transport.RotateNodes(neighbours, firstNeighbour), transport.RotateNodes(far, firstFar)[:min(len(far), maxFarCount)])
}

// scalePosition returns which of count equal ranges has position, and the position within that range.
func scalePosition(position uint32, count int) (index int, offset uint32) {
	scaled := uint64(position) * uint64(count)
	return int(scaled >> 32), uint32(scaled)
}
