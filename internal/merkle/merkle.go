// Package merkle implements fixed-depth SHA-256 Merkle trees.
//
// Leaves and interior nodes are domain-separated, and a leaf hash covers the
// leaf's index. A path therefore proves one value at one index, even in a tree
// that holds equal values.
package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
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
	header := [3]byte{leafPrefix}
	binary.BigEndian.PutUint16(header[1:], uint16(index))
	digest := sha256.New()
	digest.Write(header[:])
	digest.Write(value)
	digest.Sum(leaf[:0])
	return leaf
}

func hashNode(left, right Hash) Hash {
	input := [1 + 2*HashSize]byte{nodePrefix}
	copy(input[1:], left[:])
	copy(input[1+HashSize:], right[:])
	return sha256.Sum256(input[:])
}

// Tree is a complete binary tree. The zero value is ready for Build.
type Tree struct {
	// nodes[1] is the root, the children of nodes[i] are nodes[2i] and
	// nodes[2i+1], and the second half of nodes holds the leaves.
	nodes []Hash
}

// Build replaces the tree with one of the given depth, reusing its memory.
// leaves[i] is HashLeaf(i, value) or a padding hash; missing leaves are the
// zero hash. Build panics if depth is out of range or leaves does not fit.
func (t *Tree) Build(depth int, leaves []Hash) {
	if depth < 0 || depth > MaxDepth || len(leaves) > 1<<depth {
		panic(fmt.Sprintf("merkle: cannot build a tree of depth %d from %d leaves", depth, len(leaves)))
	}
	width := 1 << depth
	t.nodes = slices.Grow(t.nodes[:0], 2*width)[:2*width]
	copy(t.nodes[width:], leaves)
	clear(t.nodes[width+len(leaves):])
	for i := width - 1; i >= 1; i-- {
		t.nodes[i] = hashNode(t.nodes[2*i], t.nodes[2*i+1])
	}
}

// Root returns the root of a built tree.
func (t *Tree) Root() Hash { return t.nodes[1] }

// AppendPath appends the sibling hashes of leaf index to destination, from the
// leaf level upward: depth*HashSize bytes.
func (t *Tree) AppendPath(destination []byte, index int) []byte {
	for i := len(t.nodes)/2 + index; i > 1; i /= 2 {
		destination = append(destination, t.nodes[i^1][:]...)
	}
	return destination
}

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
