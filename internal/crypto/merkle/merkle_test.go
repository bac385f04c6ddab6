package merkle

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
)

func TestEveryLeafHasValidPath(t *testing.T) {
	var tree Tree // Reused, so that stale nodes of a larger tree would show.
	for _, leafCount := range []int{1024, 1, 2, 3, 16, 17, 1000} {
		depth := ComputeDepth(leafCount)
		if 1<<depth < leafCount || 1<<depth >= 2*leafCount {
			t.Fatalf("ComputeDepth(%d) = %d, expected the smallest sufficient depth", leafCount, depth)
		}
		leaves := make([]Hash, leafCount)
		for i := range leaves {
			leaves[i] = HashLeaf(i, fmt.Append(nil, i))
		}
		var freshTree Tree
		freshTree.Build(depth, leaves)
		tree.Build(depth, leaves)
		for i := range leaves {
			if root, ok := ComputeRoot(i, fmt.Append(nil, i), tree.AppendPath(nil, i)); !ok || root != freshTree.Root() {
				t.Fatalf("leaf %d of %d: the path does not give the root", i, leafCount)
			}
		}
	}
}

func TestRootMatchesSpecification(t *testing.T) {
	left, right := sha256.Sum256([]byte("\x00\x00\x00a")), sha256.Sum256([]byte("\x00\x00\x01b"))
	expected := sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
	var tree Tree
	tree.Build(1, []Hash{HashLeaf(0, []byte("a")), HashLeaf(1, []byte("b"))})
	if tree.Root() != expected {
		t.Errorf("root = %x, expected %x", tree.Root(), expected)
	}
}

// FuzzComputeRoot checks that only the tree's own proofs give its root, in a
// tree whose values are all equal.
func FuzzComputeRoot(f *testing.F) {
	value := []byte("value")
	var tree Tree
	tree.Build(2, []Hash{HashLeaf(0, value), HashLeaf(1, value), HashLeaf(2, value)})
	path := tree.AppendPath(nil, 0)
	for _, index := range []int{-4, 0, 1, 4, 1 << 16} {
		f.Add(index, value, path)
	}
	f.Add(0, []byte("other"), path)
	f.Add(0, value, path[:HashSize])
	f.Add(0, value, slices.Concat(path, []byte{0}))
	f.Add(0, slices.Concat(tree.nodes[4][:], tree.nodes[5][:]), path[HashSize:])
	f.Fuzz(func(t *testing.T, index int, claimedValue, path []byte) {
		expected := index >= 0 && index < 3 && slices.Equal(claimedValue, value) && slices.Equal(path, tree.AppendPath(nil, index))
		root, ok := ComputeRoot(index, claimedValue, path)
		if actual := ok && root == tree.Root(); actual != expected {
			t.Fatalf("proof validity = %t, expected %t", actual, expected)
		}
	})
}
