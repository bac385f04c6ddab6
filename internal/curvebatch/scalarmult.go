package curvebatch

import "encoding/binary"

const (
	fixedWindowBits     = 5
	fixedWindowCount    = 52 // 255 bits and a carry
	variableWindowBits  = 4
	variableWindowCount = 64 // 253 bits and a carry
)

// A digitVector is one signed digit of each lane's scalar.
type digitVector [laneCount]int8

// recodeScalars writes each scalar in radix 2^windowBits, least significant digit first,
// with digits in [-2^(windowBits-1), 2^(windowBits-1)). It is constant-time.
func recodeScalars(digits []digitVector, scalars [][32]byte, windowBits uint) {
	windowBits &= 7 // lets the compiler omit the range checks of the shifts
	radix := 1 << windowBits
	for lane := range scalars {
		var padded [33]byte
		copy(padded[:], scalars[lane][:])
		carry := 0
		for i := range digits {
			offset := uint8(uint(i) * windowBits)
			digit := int(binary.LittleEndian.Uint16(padded[offset/8:]))>>(offset%8)&(radix-1) + carry
			carry = (digit + radix>>1) >> windowBits
			digits[i][lane] = int8(digit - carry<<windowBits)
		}
	}
}

// A fixedTable of point P holds j * 32^i * P in lane j-1 of window i, for j in [1, 16].
type fixedTable [fixedWindowCount][2]affinePoint

// newFixedTable builds the table of p, whose lanes must all be equal.
func newFixedTable(p *point) *fixedTable {
	var cached cachedPoint
	cached.setPoint(p)
	var multiples [2]point
	sum := identityPoint
	for j := range 2 * laneCount {
		addCachedPoint(&sum, &cached)
		multiples[j/laneCount].copyLanes(&sum, 1<<(j%laneCount))
	}

	table := new(fixedTable)
	var z, scratch [vectorsPerChunk]element
	for half := range multiples {
		for start, end := range splitRange(fixedWindowCount, vectorsPerChunk) {
			for i := range end - start {
				cached.setPoint(&multiples[half])
				table[start+i][half], z[i] = cached.affinePoint, multiples[half].z
				doublePoint(&multiples[half], fixedWindowBits)
			}
			invertElements(z[:end-start], scratch[:])
			for i := range end - start {
				entry := &table[start+i][half]
				multiplyElements(&entry.yPlusX, &entry.yPlusX, &z[i])
				multiplyElements(&entry.yMinusX, &entry.yMinusX, &z[i])
				multiplyElements(&entry.t2d, &entry.t2d, &z[i])
			}
		}
	}
	return table
}

// A tableSelection assigns a table to the lanes in laneMask.
type tableSelection struct {
	table    *fixedTable
	laneMask uint8
}

// addFixedMultiples adds scalars[lane] times the point of that lane's table to
// w.sum. The scalars must be below 2^255. It is constant-time in the scalars.
func (w *workspace) addFixedMultiples(scalars [][32]byte, selections ...tableSelection) {
	recodeScalars(w.digits[:fixedWindowCount], scalars, fixedWindowBits)
	for i := range fixedWindowCount {
		for _, selection := range selections {
			selectAffinePoint(&w.addend.affinePoint, &selection.table[i], &w.digits[i], selection.laneMask)
		}
		addAffinePoint(&w.sum, &w.addend.affinePoint)
	}
}

// multiplySum multiplies each lane of w.sum by its scalar, which must be below 2^253.
func (w *workspace) multiplySum(scalars [][32]byte) {
	w.multiples[0].setPoint(&w.sum)
	for i := 1; i < len(w.multiples); i++ {
		addCachedPoint(&w.sum, &w.multiples[0])
		w.multiples[i].setPoint(&w.sum)
	}
	recodeScalars(w.digits[:], scalars, variableWindowBits)
	w.sum = identityPoint
	for i := variableWindowCount - 1; i >= 0; i-- {
		selectCachedPoint(&w.addend, &w.multiples, &w.digits[i])
		addCachedPoint(&w.sum, &w.addend)
		if i > 0 {
			doublePoint(&w.sum, variableWindowBits)
		}
	}
}
