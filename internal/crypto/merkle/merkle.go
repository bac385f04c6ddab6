// Package merkle implements fixed-depth SHA-256 Merkle trees.
//
// Leaves and interior nodes are domain-separated, and a leaf hash covers the
// leaf's index. A path therefore proves one value at one index, even in a tree
// that holds equal values.
package merkle

import (
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"

	"hushmarket.example/hush/internal/crypto/sha256batch"
)

const (
	// HashSize is the size of a root and of each element of a path.
	HashSize = sha256.Size
	// MaxDepth is the depth of the largest tree, which has 1,024 leaves.
	MaxDepth = 10

	leafPrefix = 0x00
	nodePrefix = 0x01
)

// Hash is a leaf hash, an interior node or a root.
type Hash = [HashSize]byte

// ComputeDepth returns the depth of the smallest tree that holds leafCount leaves.
func ComputeDepth(leafCount int) int {
	return bits.Len(uint(max(leafCount, 1) - 1))
}

// HashLeaf returns the hash of the leaf that holds value at index.
func HashLeaf(index int, value []byte) (leaf Hash) {
	header, digest := encodeLeafHeader(index), sha256.New()
	digest.Write(header[:])
	digest.Write(value)
	digest.Sum(leaf[:0])
	return leaf
}

// HashLeaves computes the leaves of consecutive trees of the given depth, from
// values of equal length: leaves[i] = HashLeaf(i mod 2^depth, getValue(i)).
func HashLeaves(depth int, leaves []Hash, getValue func(index int) []byte) {
	sha256batch.HashMessages(leaves, func(batch *sha256batch.Batch, i int) {
		header := encodeLeafHeader(i & (1<<depth - 1))
		batch.AddMessage(header[:], getValue(i))
	})
}

func encodeLeafHeader(index int) [3]byte { return [3]byte{leafPrefix, byte(index >> 8), byte(index)} }

func hashNode(left, right Hash) Hash {
	input := [1 + 2*HashSize]byte{nodePrefix}
	copy(input[1:], left[:])
	copy(input[1+HashSize:], right[:])
	return sha256.Sum256(input[:])
}

// Forest is a sequence of complete binary trees of one depth, which are hashed
// together. The zero value is ready for Build.
type Forest struct {
	depth, leafCount int
	// nodes holds the leaves of all trees, then their parents, and so on to the roots.
	nodes []Hash
}

// Build replaces the forest, reusing its memory. Each 2^depth consecutive leaves
// form a tree. A leaf is a result of HashLeaf or a padding hash; those missing
// from the last tree are the zero hash. Build panics if depth is out of range.
func (f *Forest) Build(depth int, leaves []Hash) {
	if depth < 0 || depth > MaxDepth {
		panic(fmt.Sprintf("merkle: depth is %d, expected 0 to %d", depth, MaxDepth))
	}
	treeCount := max(len(leaves)-1, 0)>>depth + 1
	f.depth, f.leafCount = depth, treeCount<<depth
	nodeCount := 2*f.leafCount - treeCount
	f.nodes = slices.Grow(f.nodes[:0], nodeCount)[:nodeCount]
	clear(f.nodes[copy(f.nodes, leaves):f.leafCount])
	for level, width := f.nodes, f.leafCount; width > treeCount; level, width = level[width:], width/2 {
		sha256batch.HashMessages(level[width:][:width/2], func(batch *sha256batch.Batch, i int) {
			batch.AddMessage([]byte{nodePrefix}, level[2*i][:], level[2*i+1][:])
		})
	}
}

// Roots returns the root of each tree. The result aliases the forest.
func (f *Forest) Roots() []Hash { return f.nodes[len(f.nodes)-f.leafCount>>f.depth:] }

// AppendPath appends the sibling hashes of the forest's leaf index to
// destination, from the leaf level upward: depth*HashSize bytes.
func (f *Forest) AppendPath(destination []byte, index int) []byte {
	level := f.nodes
	for height := range f.depth {
		destination = append(destination, level[index>>height^1][:]...)
		level = level[f.leafCount>>height:]
	}
	return destination
}

// Tree is a Forest of one tree.
type Tree struct{ Forest }

// Build is [Forest.Build], but also panics if leaves does not fit in one tree.
func (t *Tree) Build(depth int, leaves []Hash) {
	if ComputeDepth(len(leaves)) > depth {
		panic(fmt.Sprintf("merkle: cannot build a tree of depth %d from %d leaves", depth, len(leaves)))
	}
	t.Forest.Build(depth, leaves)
}

// Root returns the root of a built tree.
func (t *Tree) Root() Hash { return t.Roots()[0] }

// ComputeRoot returns the root under which path proves value at index. The
// length of path gives the depth. ok is false if that length is invalid or
// index is outside the tree. The caller must authenticate root.
func ComputeRoot(index int, value, path []byte) (root Hash, ok bool) {
	depth := len(path) / HashSize
	if len(path)%HashSize != 0 || depth > MaxDepth || index < 0 || index >= 1<<depth {
		return Hash{}, false
	}
	root = HashLeaf(index, value)
	for level := range depth {
		sibling := Hash(path[level*HashSize:])
		if index>>level&1 == 0 {
			root = hashNode(root, sibling)
		} else {
			root = hashNode(sibling, root)
		}
	}
	return root, true
}
