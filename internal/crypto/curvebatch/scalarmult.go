package curvebatch

const (
	windowBits  = 5
	windowCount = 52 // 255 bits and a carry
)

// A digitVector is one digit of each lane's scalar: byte i is lane i's, as an int8.
type digitVector uint64

// recodeScalars writes each scalar in radix 2^windowBits, least significant digit first,
// with digits in [-2^(windowBits-1), 2^(windowBits-1)). It is constant-time, and
// processes all lanes at once in the bytes of a uint64.
func recodeScalars(digits *[windowCount]digitVector, scalars [][32]byte) {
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
type fixedTable [windowCount][2]affinePoint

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
		for start, end := range splitRange(windowCount, vectorsPerChunk) {
			for i := range end - start {
				cached.setPoint(&multiples[half])
				table[start+i][half], z[i] = cached.affinePoint, multiples[half].z
				doublePoint(&multiples[half], windowBits)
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

// A tableSelection assigns a table to some lanes.
type tableSelection struct {
	table *fixedTable
	lanes digitVector // -1 in those lanes, and 0 in the others
}

func selectLane(lane int) digitVector { return 0xff << (8 * lane) }

// addFixedMultiples adds scalars[lane] times the point of that lane's table to
// w.sum. The scalars must be below 2^255. It is constant-time in the scalars.
func (w *workspace) addFixedMultiples(scalars [][32]byte, selections ...tableSelection) {
	recodeScalars(&w.digits, scalars)
	for i := range windowCount {
		for j := range selections {
			selectAffinePoint(&w.addend.affinePoint, &selections[j].table[i], &w.digits[i], &selections[j].lanes)
		}
		addAffinePoint(&w.sum, &w.addend.affinePoint)
	}
}

// multiplyBase sets each lane of w.sum to its scalar times the generator. A single
// scalar's windows are divided among the lanes, which takes 10 additions instead of 52.
func (w *workspace) multiplyBase(scalars [][32]byte) {
	w.sum = identityPoint
	table := BasePoint().table
	if len(scalars) > 1 {
		w.addFixedMultiples(scalars, tableSelection{table: table, lanes: ^digitVector(0)})
		return
	}
	recodeScalars(&w.digits, scalars)
	for start, end := range splitRange(windowCount, laneCount) {
		w.addend.affinePoint = affinePoint{yPlusX: oneElement, yMinusX: oneElement}
		for lane := range end - start {
			digits, lanes := w.digits[start+lane]<<(8*lane), selectLane(lane)
			selectAffinePoint(&w.addend.affinePoint, &table[start+lane], &digits, &lanes)
		}
		addAffinePoint(&w.sum, &w.addend.affinePoint)
	}
	for distance := laneCount / 2; distance > 0; distance /= 2 {
		w.addend.setPoint(&w.sum)
		for _, e := range []*element{&w.addend.yPlusX, &w.addend.yMinusX, &w.addend.t2d, &w.addend.z2} {
			for i := range e {
				copy(e[i][:distance], e[i][distance:])
			}
		}
		addCachedPoint(&w.sum, &w.addend)
	}
}
