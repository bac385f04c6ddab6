package curvebatch

import "encoding/binary"

// clampScalar applies RFC 7748, section 5.
func clampScalar(scalar [32]byte) [32]byte {
	scalar[0] &= 248
	scalar[31] = scalar[31]&127 | 64
	return scalar
}

// computeX25519 runs the Montgomery ladder on up to chunkSize inputs.
func (w *workspace) computeX25519(outputs, scalars, points [][32]byte) {
	u := &w.scratch[0]
	for start, end := range splitRange(len(outputs), laneCount) {
		for lane := range end - start {
			u.decodeLane(lane, &points[start+lane])
			scalar := clampScalar(scalars[start+lane])
			var higherWord uint64
			for i := len(w.swapBits) - 1; i >= 0; i-- {
				word := binary.LittleEndian.Uint64(scalar[8*i:])
				w.swapBits[i][lane] = word ^ (word>>1 | higherWord<<63)
				higherWord = word
			}
		}
		runLadder(&w.x[start/laneCount], &w.z[start/laneCount], u, &w.swapBits)
	}
	w.divideByZ(len(outputs), &w.x)
	for i := range outputs {
		w.x[i/laneCount].encodeLane(i%laneCount, &outputs[i])
	}
}

// newMontgomeryTable builds the table of the Edwards point with y = (u-1)/(u+1)
// and even x. It returns nil if there is none, because u is on the twist.
// For u = 9 that point is the Ed25519 generator.
func newMontgomeryTable(encoding *[32]byte) *fixedTable {
	var p point
	var denominator element
	u := broadcastElement(encoding)
	addElements(&denominator, &u, &oneElement)
	invertElement(&denominator)
	subtractElements(&p.y, &u, &oneElement)
	multiplyElements(&p.y, &p.y, &denominator)
	if denominator.findZeroLanes() != 0 || p.recoverX(0) == 0 {
		return nil
	}
	return newFixedTable(&p)
}

// computeX25519Fixed multiplies up to chunkSize points on the Edwards curve, and
// skips those without a table. Scalars are not reduced modulo the group order,
// so the result is also right for a point outside the prime-order subgroup.
func (w *workspace) computeX25519Fixed(outputs, scalars [][32]byte, points []*FixedPoint) {
	for start, end := range splitRange(len(outputs), laneCount) {
		var clamped [laneCount][32]byte
		selections := make([]tableSelection, 0, laneCount)
		for lane, p := range points[start:end] {
			if p.table == nil {
				continue
			}
			clamped[lane] = clampScalar(scalars[start+lane])
			if lane == 0 || p != points[start+lane-1] {
				selections = append(selections, tableSelection{table: p.table})
			}
			selections[len(selections)-1].lanes |= selectLane(lane)
		}
		w.sum = identityPoint
		w.addFixedMultiples(clamped[:end-start], selections...)
		// u = (1+y)/(1-y)
		addElements(&w.x[start/laneCount], &w.sum.z, &w.sum.y)
		subtractElements(&w.z[start/laneCount], &w.sum.z, &w.sum.y)
	}
	w.divideByZ(len(outputs), &w.x)
	for i, p := range points {
		if p.table != nil {
			w.x[i/laneCount].encodeLane(i%laneCount, &outputs[i])
		}
	}
}
