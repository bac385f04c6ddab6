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

// ListFronts returns the node names of a member's front, and then of its two neighbours, the nearer one first.
// random must be uniform, and independent of the bits of the member's bucket value that bucketBits hides.
func (r Ring) ListFronts(bucketBits, bucket, random uint32) (nodeNames []string) {
	position := bucket<<(32-bucketBits) | random>>bucketBits
	scaled := uint64(position) * uint64(len(r))
	index, step := int(scaled>>32), 1
	if uint32(scaled) < 1<<31 {
		step = -1
	}
	for _, offset := range []int{0, step, -step}[:min(len(r), 3)] {
		nodeNames = append(nodeNames, r[(index+offset+len(r))%len(r)])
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
func (r Ring) ListNeighbours(nodeName string) []string {
	index := slices.Index(r, nodeName)
	if index < 0 {
		return nil
	}
	return []string{r[(index+1)%len(r)], r[(index+len(r)-1)%len(r)]}[:min(len(r)-1, 2)]
}
