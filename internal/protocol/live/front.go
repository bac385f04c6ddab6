package live

import (
	"slices"

	"hushmarket.example/hush/internal/protocol/directory"
)

// A Ring lists the fronts, in topology order. They divide the
// 32-bit positions evenly. A member's position is its bucket, followed by random bits.
type Ring []string

// NewRing returns the fronts of the entry's topology.
func NewRing(topology *directory.Topology) Ring { return topology.ListLiveNodes() }

// frontOrders holds offsets from the front at a member's position. Each of the three is first equally often, and the
// second offsets give a quarter of a lost front's members to each of the four nearest fronts.
var frontOrders = [...][3]int{
	{0, 1, -1}, {0, 1, -1}, {0, -1, 1}, {0, -1, 1},
	{1, -1, 0}, {1, -1, 0}, {1, -1, 0}, {1, 0, -1},
	{-1, 1, 0}, {-1, 1, 0}, {-1, 1, 0}, {-1, 0, 1},
}

// ListFronts returns, in a member's order of preference, the front at its position and that front's two neighbours.
// random must be uniform, and independent of the bits of the member's bucket value that bucketBits hides.
func (r Ring) ListFronts(bucketBits, bucket, random uint32) (nodeNames []string) {
	position := bucket<<(32-bucketBits) | random>>bucketBits
	index := int(uint64(position) * uint64(len(r)) >> 32)
	for _, offset := range frontOrders[random%uint32(len(frontOrders))] {
		if name := r[(index+offset+len(r))%len(r)]; !slices.Contains(nodeNames, name) {
			nodeNames = append(nodeNames, name)
		}
	}
	return nodeNames
}

// ListBuckets returns, ascending, every bucket for which ListFronts can return nodeName.
func (r Ring) ListBuckets(nodeName string, bucketBits uint32) (buckets []uint32) {
	index := slices.Index(r, nodeName)
	if index < 0 {
		return nil
	}
	for offset := -1; offset <= 1; offset++ {
		neighbour, frontCount := uint64((index+offset+len(r))%len(r)), uint64(len(r))
		for bucket := neighbour << bucketBits / frontCount; bucket*frontCount < (neighbour+1)<<bucketBits; bucket++ {
			buckets = append(buckets, uint32(bucket))
		}
	}
	slices.Sort(buckets)
	return slices.Compact(buckets)
}

// ListNeighbours returns the fronts whose members fail over to nodeName.
func (r Ring) ListNeighbours(nodeName string) (nodeNames []string) {
	index := slices.Index(r, nodeName)
	for offset := -2; offset <= 2 && index >= 0; offset++ {
		if name := r[(index+offset+2*len(r))%len(r)]; name != nodeName && !slices.Contains(nodeNames, name) {
			nodeNames = append(nodeNames, name)
		}
	}
	return nodeNames
}
