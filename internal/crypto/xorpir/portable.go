package xorpir

import "encoding/binary"

// wordVectorCount is the number of vectors whose bits share a word in the portable backend.
const wordVectorCount = 64

// multiplyPortably is the method of the Four Russians with its operands exchanged: the lookup tables
// are made from the secret vectors, and the public rows index them.
func (p *pass) multiplyPortably(w *workspace) {
	w.sums = resizeWords(w.sums, 8*p.rowSize)
	for firstVector := 0; firstVector < p.vectorCount; firstVector += wordVectorCount {
		clear(w.sums)
		for firstGroup := 0; firstGroup < len(p.table); firstGroup += len(w.parities) {
			p.fillParities(&w.parities, firstVector, firstGroup)
			// A group past the end has parities of zero, so any rows can stand in for it.
			getGroup := func(offset int) Group { return p.table[min(firstGroup+offset, len(p.table)-1)] }
			for offset := 0; offset < len(w.parities) && firstGroup+offset < len(p.table); offset += 4 {
				addParities(w.sums, (*[4][256]uint64)(w.parities[offset:]), getGroup(offset), getGroup(offset+1), getGroup(offset+2), getGroup(offset+3))
			}
		}
		p.xorSums(w.sums, firstVector)
	}
}

// fillParities sets bit v of parities[g][x] to the parity of x AND the byte of vector firstVector+v for group firstGroup+g.
func (p *pass) fillParities(parities *[8][256]uint64, firstVector, firstGroup int) {
	for group, words := range p.loadRowBits(firstVector, firstGroup) {
		for row, bits := range words {
			for lower := range 1 << row {
				parities[group][1<<row+lower] = parities[group][lower] ^ bits
			}
		}
	}
}

// loadRowBits sets bit v of rowBits[g][r] if vector firstVector+v selects row r of group firstGroup+g.
func (p *pass) loadRowBits(firstVector, firstGroup int) (rowBits [8][8]uint64) {
	for octet := range wordVectorCount / 8 {
		for group, selectors := range p.loadSelectors(firstVector+8*octet, firstGroup) {
			rowBits[group][octet] = transposeBits(selectors)
		}
	}
	for group := range rowBits {
		transposeBytes(&rowBits[group])
	}
	return rowBits
}

func addParities(sums []uint64, parities *[4][256]uint64, a, b, c, d Group) {
	a, b, c, d = a[:len(sums)], b[:len(sums)], c[:len(sums)], d[:len(sums)]
	for index := range sums {
		sums[index] ^= parities[0][a[index]] ^ parities[1][b[index]] ^ parities[2][c[index]] ^ parities[3][d[index]]
	}
}

// xorSums transposes sums, which has a word for each byte of a Group, into the products from firstVector on.
func (p *pass) xorSums(sums []uint64, firstVector int) {
	for column := 0; column < p.rowSize; column += 8 {
		var columns [8][8]uint64
		for offset := range columns {
			for bit := range 8 {
				columns[offset][bit] = sums[8*(column+offset)+7-bit]
			}
			transposeBytes(&columns[offset])
		}
		for octet := 0; octet < wordVectorCount/8 && firstVector+8*octet < p.vectorCount; octet++ {
			var words [8]uint64
			for offset := range words {
				words[offset] = transposeBits(columns[offset][octet])
			}
			p.xorColumns(&words, firstVector+8*octet, column)
		}
	}
}

// xorColumns XORs byte v of words[c] into byte column+c of product firstVector+v, if that product exists.
func (p *pass) xorColumns(words *[8]uint64, firstVector, column int) {
	transposeBytes(words)
	for index, word := range words[:max(min(p.vectorCount-firstVector, 8), 0)] {
		product := p.products[(firstVector+index)*p.rowSize+column:]
		binary.LittleEndian.PutUint64(product, binary.LittleEndian.Uint64(product)^word)
	}
}
