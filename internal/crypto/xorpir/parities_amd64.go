//go:build !purego

package xorpir

import "encoding/binary"

const (
	// minParityVectorCount is the size from which multiplyWithParities, whose time is that of a full pass, is the faster AVX2 method.
	minParityVectorCount = 160
	// parityGroupCount tables fill the level 1 cache.
	parityGroupCount = 4
	// passWordCount words have a bit for each vector of a pass, and fill an AVX2 register.
	passWordCount = passVectorCount / wordVectorCount
)

// multiplyWithParities is multiplyPortably for all vectors at once, with AVX2.
func (p *pass) multiplyWithParities(w *workspace) {
	sumCount := GroupRowCount * p.rowSize
	w.sums = resizeWords(w.sums, sumCount*passWordCount)
	w.wideParities = resizeWords(w.wideParities, parityGroupCount*256*passWordCount)
	clear(w.sums)
	var rowBits [8][GroupRowCount][passWordCount]uint64
	for firstGroup := 0; firstGroup < len(p.table); firstGroup += len(rowBits) {
		for word := range passWordCount {
			for group, words := range p.loadRowBits(word*wordVectorCount, firstGroup) {
				for row, bits := range words {
					rowBits[group][row][word] = bits
				}
			}
		}
		for offset := 0; offset < len(rowBits) && firstGroup+offset < len(p.table); offset += parityGroupCount {
			// A group past the end has parities of zero, so any rows can stand in for it.
			var groups [parityGroupCount]*byte
			for index := range groups {
				groups[index] = &p.table[min(firstGroup+offset+index, len(p.table)-1)][0]
			}
			addParitiesAVX2(&w.sums[0], sumCount, &w.wideParities[0], (*[parityGroupCount][GroupRowCount][passWordCount]uint64)(rowBits[offset:]), &groups)
		}
	}
	p.xorWideSums(w.sums)
}

// xorWideSums is xorSums for passWordCount words for each byte of a Group. It overwrites sums.
func (p *pass) xorWideSums(sums []uint64) {
	const blockWordCount = wordVectorCount * passWordCount // A block has 8 bytes of every product.
	for column := 0; column < p.rowSize; column += RowAlignment {
		blocks := (*[RowAlignment / 8 * blockWordCount]uint64)(sums[column/8*blockWordCount:])
		for first := 0; first < len(blocks); first += blockWordCount {
			transposeSumsAVX2((*[blockWordCount]uint64)(blocks[first:]))
		}
		for vector := range uint(p.vectorCount) {
			product := (*[RowAlignment]byte)(p.products[int(vector)*p.rowSize+column:])
			word := vector%wordVectorCount*passWordCount + vector/wordVectorCount%passWordCount
			for block := range uint(RowAlignment / 8) {
				binary.LittleEndian.PutUint64(product[8*block:], binary.LittleEndian.Uint64(product[8*block:])^blocks[block*blockWordCount+word])
			}
		}
	}
}

// addParitiesAVX2 is fillParities and addParities. parities is scratch memory, and sumCount a positive multiple of 4.
//
//go:noescape
func addParitiesAVX2(sums *uint64, sumCount int, parities *uint64, rowBits *[parityGroupCount][GroupRowCount][passWordCount]uint64, groups *[parityGroupCount]*byte)

// transposeSumsAVX2 takes the sums of 8 columns. It sets word passWordCount*v + i to those bytes of product wordVectorCount*i + v.
//
//go:noescape
func transposeSumsAVX2(sums *[wordVectorCount * passWordCount]uint64)
