// Package xorpir answers XOR private information retrieval queries: it multiplies bit vectors by a
// table of rows, over GF(2).
//
// The vectors are secret and the rows are public. No backend branches on a vector or derives an
// address from one.
package xorpir

//go:generate go run -C ../asmgen . -out ../xorpir/gfni_amd64.s xorpir-gfni
//go:generate go run -C ../asmgen . -out ../xorpir/avx2_amd64.s xorpir-avx2

import (
	"encoding/binary"
	"fmt"
	"sync"
)

const (
	// GroupRowCount is the number of rows that one byte of a vector selects from. Bit i selects row i.
	GroupRowCount = 8
	// RowAlignment divides every row size.
	RowAlignment = 64

	// blockVectorCount is the number of vectors that an assembly kernel multiplies at a time.
	blockVectorCount = 16
	// passVectorCount vectors and their products stay in the level 2 cache during a pass over the table.
	passVectorCount = 256
)

// A backend is an implementation. A processor that supports one supports those before it.
type backend int

const (
	portableBackend backend = iota
	avx2Backend
	gfniBackend
)

// activeBackend is changed only by tests.
var activeBackend = detectBackend()

// A Group holds GroupRowCount rows in bit-sliced form: bit r of byte 8c+7-b is bit b of byte c of row r.
// It is immutable.
type Group []byte

// CountGroups returns the number of groups, and so of vector bytes, that rowCount rows take.
func CountGroups(rowCount int) int { return (rowCount + GroupRowCount - 1) / GroupRowCount }

// PrepareRows converts concatenated rows to groups. It completes the last group with rows of zeros.
func PrepareRows(rows []byte, rowSize int) []Group {
	if rowSize <= 0 || rowSize%RowAlignment != 0 || len(rows)%rowSize != 0 {
		panic(fmt.Sprintf("xorpir: %d bytes are not rows of %d bytes, a multiple of %d", len(rows), rowSize, RowAlignment))
	}
	groupSize := GroupRowCount * rowSize
	groups := make([]Group, CountGroups(len(rows)/rowSize))
	memory := make([]byte, len(groups)*groupSize)
	for index := range groups {
		group, source := memory[index*groupSize:][:groupSize], rows[index*groupSize:]
		rowCount := min(len(source)/rowSize, GroupRowCount)
		for column := 0; column < rowSize; column += 8 {
			var words [8]uint64
			for row := range rowCount {
				words[row] = binary.LittleEndian.Uint64(source[row*rowSize+column:])
			}
			transposeBytes(&words)
			for offset, word := range words {
				binary.BigEndian.PutUint64(group[8*(column+offset):], transposeBits(word))
			}
		}
		groups[index] = group
	}
	return groups
}

// XORProducts XORs, into each of the concatenated products, the rows of table that its vector selects.
// Vector i is the len(table) bytes at vectors[i*stride]. All groups must have one row size, which is
// that of a product. It runs on the calling goroutine, and is fastest for 64 vectors or more.
func XORProducts(products, vectors []byte, stride int, table []Group) {
	if len(table) == 0 {
		return
	}
	rowSize := len(table[0]) / GroupRowCount
	for _, group := range table {
		if len(group) != GroupRowCount*rowSize || len(products)%rowSize != 0 {
			panic(fmt.Sprintf("xorpir: a group of %d bytes or products of %d bytes do not match rows of %d bytes", len(group), len(products), rowSize))
		}
	}
	w := workspacePool.Get().(*workspace)
	defer workspacePool.Put(w)
	for first, count := 0, len(products)/rowSize; first < count; first += passVectorCount {
		passCount := min(count-first, passVectorCount)
		current := pass{products[first*rowSize:][:passCount*rowSize], vectors[first*stride:], passCount, stride, rowSize, table}
		if activeBackend == portableBackend {
			current.multiplyPortably(w)
		} else {
			current.multiplyWithKernel(w)
		}
	}
}

// pass holds the arguments of XORProducts for up to passVectorCount vectors.
type pass struct {
	products, vectors            []byte
	vectorCount, stride, rowSize int
	table                        []Group
}

// loadSelectors returns, for the eight groups from firstGroup, a word whose byte i is that group's byte of
// vector firstVector+i. Groups and vectors that do not exist give zeros.
func (p *pass) loadSelectors(firstVector, firstGroup int) (words [8]uint64) {
	for index := range max(min(p.vectorCount-firstVector, 8), 0) {
		vector := p.vectors[(firstVector+index)*p.stride:][firstGroup:len(p.table)]
		if len(vector) < 8 {
			var padded [8]byte
			copy(padded[:], vector)
			vector = padded[:]
		}
		words[index] = binary.LittleEndian.Uint64(vector)
	}
	transposeBytes(&words)
	return words
}

type workspace struct {
	selectors, sums, wideParities []uint64
	groups                        []*byte
	parities                      [8][256]uint64
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

// resizeWords returns count words with unspecified values, in the memory of words if that suffices.
func resizeWords(words []uint64, count int) []uint64 {
	if cap(words) < count {
		return make([]uint64, count)
	}
	return words[:count]
}
