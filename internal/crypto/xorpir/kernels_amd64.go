//go:build !purego

package xorpir

import (
	"math/bits"

	"golang.org/x/sys/cpu"
)

func detectBackend() backend {
	switch x86 := &cpu.X86; {
	case !x86.HasAVX2:
		return portableBackend
	case x86.HasAVX512F && x86.HasAVX512BW && x86.HasAVX512DQ && x86.HasAVX512VBMI && x86.HasAVX512GFNI:
		return gfniBackend
	}
	return avx2Backend
}

// nibbleWordCount is the size, in words, of the AVX2 kernel's two lookup tables for a group and eight vectors.
const nibbleWordCount = 4

// multiplyWithKernel visits each tile of the table once for each block of vectors, while the tile is in the cache.
func (p *pass) multiplyWithKernel(w *workspace) {
	if activeBackend == avx2Backend && p.vectorCount >= minParityVectorCount {
		p.multiplyWithParities(w)
		return
	}
	// The kernels take groups in pairs. A group past the end has selectors of zero.
	w.groups = w.groups[:0]
	for index := range len(p.table) + len(p.table)%2 {
		w.groups = append(w.groups, &p.table[min(index, len(p.table)-1)][0])
	}
	defer clear(w.groups)
	blockWordCount := p.arrangeSelectors(w)
	for column := 0; column < p.rowSize; column += RowAlignment {
		for first := 0; first < p.vectorCount; first += blockVectorCount {
			selectors := &w.selectors[first/blockVectorCount*blockWordCount]
			if activeBackend == gfniBackend {
				multiplyTileGFNI(&p.products[first*p.rowSize+column], p.rowSize, p.vectorCount-first, selectors, &w.groups[0], len(w.groups), column*GroupRowCount)
			} else {
				p.multiplyTileWithAVX2(selectors, w.groups, first, column)
			}
		}
	}
}

// arrangeSelectors fills w.selectors by block, group, and eight vectors. It returns the words of a block.
func (p *pass) arrangeSelectors(w *workspace) (blockWordCount int) {
	const octetCount = blockVectorCount / 8
	itemWordCount := 1
	if activeBackend == avx2Backend {
		itemWordCount = nibbleWordCount
	}
	blockWordCount = 8 * CountGroups(len(p.table)) * octetCount * itemWordCount
	blockCount := (p.vectorCount + blockVectorCount - 1) / blockVectorCount
	w.selectors = resizeWords(w.selectors, blockCount*blockWordCount)
	for octet := range blockCount * octetCount {
		block := w.selectors[octet/octetCount*blockWordCount:]
		for firstGroup := 0; firstGroup < len(p.table); firstGroup += 8 {
			for offset, word := range p.loadSelectors(8*octet, firstGroup) {
				item := block[((firstGroup+offset)*octetCount+octet%octetCount)*itemWordCount:]
				if activeBackend == gfniBackend {
					item[0] = word
				} else {
					rowBits := transposeBits(word)
					item[0], item[1] = buildNibbleTable(rowBits)
					item[2], item[3] = buildNibbleTable(rowBits >> 32)
				}
			}
		}
	}
	return blockWordCount
}

// buildNibbleTable returns 16 bytes, of which byte x is the XOR of the low four bytes of rowBits that x selects.
func buildNibbleTable(rowBits uint64) (lower, upper uint64) {
	lower = rowBits&0xff*0x0100010001000100 ^ rowBits>>8&0xff*0x0101000001010000 ^ rowBits>>16&0xff*0x0101010100000000
	return lower, lower ^ rowBits>>24&0xff*0x0101010101010101
}

func (p *pass) multiplyTileWithAVX2(selectors *uint64, groups []*byte, firstVector, column int) {
	var sums [blockVectorCount / 8][RowAlignment]uint64
	sumTileAVX2(&sums, selectors, &groups[0], len(groups), column*GroupRowCount)
	for octet := range sums {
		for offset := 0; offset < RowAlignment; offset += 8 {
			words := (*[8]uint64)(sums[octet][offset:])
			for index, word := range words {
				words[index] = transposeBits(bits.ReverseBytes64(word))
			}
			p.xorColumns(words, firstVector+8*octet, column+offset)
		}
	}
}

// multiplyTileGFNI XORs the tile at tileOffset of each group, multiplied by a block of vectors, into RowAlignment
// bytes of the first min(vectorCount, blockVectorCount) products. groupCount is even and positive.
//
//go:noescape
func multiplyTileGFNI(products *byte, rowSize, vectorCount int, selectors *uint64, groups **byte, groupCount, tileOffset int)

// sumTileAVX2 stores that product in bit-sliced form, as a tile of a Group for each eight vectors.
//
//go:noescape
func sumTileAVX2(sums *[blockVectorCount / 8][RowAlignment]uint64, selectors *uint64, groups **byte, groupCount, tileOffset int)
