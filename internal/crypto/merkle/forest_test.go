package merkle

import "testing"

// ComputeRoot hashes one message at a time, so it is a reference for the batched hashing.
func TestForestPathsLeadToTheirOwnRoots(t *testing.T) {
	getValue := func(index int) []byte { return []byte{byte(index), byte(index >> 8)} }
	var forest Forest
	for _, leafCount := range []int{300, 1, 17, 64} {
		for depth := range 7 {
			leaves := make([]Hash, leafCount)
			HashLeaves(depth, leaves, getValue)
			forest.Build(depth, leaves)
			if expected := (leafCount + 1<<depth - 1) >> depth; len(forest.Roots()) != expected {
				t.Fatalf("%d leaves, depth %d: %d roots, expected %d", leafCount, depth, len(forest.Roots()), expected)
			}
			for index := range leaves {
				root, ok := ComputeRoot(index%(1<<depth), getValue(index), forest.AppendPath(nil, index))
				if !ok || root != forest.Roots()[index>>depth] {
					t.Fatalf("%d leaves, depth %d: the path of leaf %d does not lead to its root", leafCount, depth, index)
				}
			}
		}
	}
}
