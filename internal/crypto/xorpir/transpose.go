package xorpir

// transposeBits exchanges bit i of byte j with bit j of byte i.
func transposeBits(word uint64) uint64 {
	difference := (word ^ word>>7) & 0x00aa00aa00aa00aa
	word ^= difference ^ difference<<7
	difference = (word ^ word>>14) & 0x0000cccc0000cccc
	word ^= difference ^ difference<<14
	difference = (word ^ word>>28) & 0x00000000f0f0f0f0
	return word ^ difference ^ difference<<28
}

// transposeBytes exchanges byte i of word j with byte j of word i.
func transposeBytes(w *[8]uint64) {
	const halves, quarters, eighths = 0x00000000ffffffff, 0x0000ffff0000ffff, 0x00ff00ff00ff00ff
	w0, w4 := swapFields(w[0], w[4], 32, halves)
	w1, w5 := swapFields(w[1], w[5], 32, halves)
	w2, w6 := swapFields(w[2], w[6], 32, halves)
	w3, w7 := swapFields(w[3], w[7], 32, halves)
	w0, w2 = swapFields(w0, w2, 16, quarters)
	w1, w3 = swapFields(w1, w3, 16, quarters)
	w4, w6 = swapFields(w4, w6, 16, quarters)
	w5, w7 = swapFields(w5, w7, 16, quarters)
	w[0], w[1] = swapFields(w0, w1, 8, eighths)
	w[2], w[3] = swapFields(w2, w3, 8, eighths)
	w[4], w[5] = swapFields(w4, w5, 8, eighths)
	w[6], w[7] = swapFields(w6, w7, 8, eighths)
}

// swapFields exchanges the bits of a under mask<<shift with those of b under mask.
func swapFields(a, b uint64, shift uint, mask uint64) (uint64, uint64) {
	difference := (a>>shift ^ b) & mask
	return a ^ difference<<shift, b ^ difference
}
