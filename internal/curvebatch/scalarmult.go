package curvebatch

const (
	fixedWindowBits     = 5
	fixedWindowCount    = 52 // 255 bits and a carry
	variableWindowBits  = 4
	variableWindowCount = 64 // 253 bits and a carry
)

// A digitVector is one digit of each lane's scalar: byte i is lane i's, as an int8.
type digitVector uint64

// recodeScalars writes each scalar in radix 2^windowBits, least significant digit first,
// with digits in [-2^(windowBits-1), 2^(windowBits-1)). It is constant-time, and
// processes all lanes at once in the bytes of a uint64.
func recodeScalars(digits []digitVector, scalars [][32]byte, windowBits uint) {
	const ones, signBits uint64 = 0x0101010101010101, 0x8080808080808080
	var columns [33]uint64 // byte i of columns[j] is scalars[i][j]
	for lane := len(scalars) - 1; lane >= 0; lane-- {
		for j, value := range &scalars[lane] {
			columns[j] = columns[j]<<8 | uint64(value)
		}
	}
	var carries uint64
	for i := range digits {
		j, shift := uint(i)*windowBits/8, uint(i)*windowBits%8
		lowBits := ones * (0xff >> shift)
		windows := (columns[j] >> shift & lowBits) | (columns[j+1] << (8 - shift) &^ lowBits)
		unsigned := (windows & (ones<<windowBits - ones)) + carries
		carries = (unsigned + ones<<(windowBits-1)) >> windowBits & ones
		digits[i] = digitVector(((unsigned | signBits) - carries<<windowBits) ^ signBits) // no byte borrows from the next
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
