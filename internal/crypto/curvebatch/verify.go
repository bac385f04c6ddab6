package curvebatch

// verifyVector checks 8(SB - kA - R) = 0 for up to laneCount signatures. Each
// lane evaluates its own equation, so an invalid signature costs the same as a valid one.
func (w *workspace) verifyVector(cache *combCache, keys [][32]byte, messages [][]byte, signatures [][64]byte) (validLanes uint8) {
	var tables [laneCount]combTable
	shape := w.getCombTables(cache, tables[:len(keys)], keys)
	digests := w.hasher.hashMessages(len(keys), func(lane int) hashInput {
		return hashInput{signatures[lane][:32], keys[lane][:], messages[lane]}
	})
	var r [laneCount][32]byte
	var s, k [laneCount]scalar
	for lane := range keys {
		r[lane], k[lane] = [32]byte(signatures[lane][:32]), reduceDigest(&digests[lane])
		if decoded := decodeScalar(signatures[lane][32:]); decoded.isCanonical() && tables[lane].isOnCurve {
			s[lane] = decoded
			validLanes |= 1 << lane
		}
	}

	sB := combProduct{shape: largeComb, tables: getGeneratorTables()[:len(keys)]}
	negatedKA := combProduct{shape: shape, tables: tables[:len(keys)]}
	sB.setScalars(&s)
	negatedKA.setScalars(&k)
	var negatedR point
	validLanes &= negatedR.decodeNegated(r[:]) // This overlaps the prefetches.
	w.sumProducts(&sB, &negatedKA)
	w.addend.setPoint(&negatedR)
	addCachedPoint(&w.sum, &w.addend)
	doublePoint(&w.sum, 3)
	return validLanes & w.sum.x.findZeroLanes() & findEqualLanes(&w.sum.y, &w.sum.z)
}
