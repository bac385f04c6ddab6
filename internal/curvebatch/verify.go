package curvebatch

// verifyChunk verifies up to chunkSize signatures.
func (w *workspace) verifyChunk(cache *combCache, valid []bool, keys [][32]byte, messages [][]byte, signatures [][64]byte) {
	var tables [chunkSize]*combTable
	w.getCombTables(cache, tables[:len(keys)], keys)
	for start, end := range splitRange(len(valid), laneCount) {
		validLanes := w.verifyVector(tables[start:end], keys[start:end], messages[start:end], signatures[start:end])
		for lane := range end - start {
			valid[start+lane] = validLanes>>lane&1 == 1
		}
	}
}

// verifyVector checks 8(SB - kA - R) = 0 for up to laneCount signatures. Each
// lane evaluates its own equation, so an invalid signature costs the same as a valid one.
func (w *workspace) verifyVector(tables []*combTable, keys [][32]byte, messages [][]byte, signatures [][64]byte) (validLanes uint8) {
	digests := w.hasher.hashMessages(len(keys), func(lane int) hashInput {
		return hashInput{signatures[lane][:32], keys[lane][:], messages[lane]}
	})
	var r, s [laneCount][32]byte
	var k [laneCount]scalar
	for lane := range keys {
		r[lane], k[lane] = [32]byte(signatures[lane][:32]), reduceDigest(&digests[lane])
		if decoded := decodeScalar(signatures[lane][32:]); decoded.isCanonical() && tables[lane].isOnCurve {
			s[lane] = [32]byte(signatures[lane][32:])
			validLanes |= 1 << lane
		}
	}

	w.multiplyCombTables(tables, &k)
	w.addBaseMultiples(s[:len(keys)])
	var negatedR point
	validLanes &= negatedR.decodeNegated(r[:])
	w.addend.setPoint(&negatedR)
	addCachedPoint(&w.sum, &w.addend)
	doublePoint(&w.sum, 3)
	return validLanes & w.sum.x.findZeroLanes() & findEqualLanes(&w.sum.y, &w.sum.z)
}
