//go:build !purego

package curvebatch

import "golang.org/x/sys/cpu"

func detectBackend() backend {
	switch {
	case cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA:
		return ifmaBackend
	case cpu.X86.HasAVX2:
		return avx2Backend
	}
	return libraryBackend
}

// Every kernel is constant-time in its lanes' values. The arguments of the field
// operations may alias. Dispatch through function values would move them to the heap.

func addElements(result, a, b *element) {
	if activeBackend == ifmaBackend {
		addElementsIFMA(result, a, b)
	} else {
		addElementsAVX2(result, a, b)
	}
}

func subtractElements(result, a, b *element) {
	if activeBackend == ifmaBackend {
		subtractElementsIFMA(result, a, b)
	} else {
		subtractElementsAVX2(result, a, b)
	}
}

func multiplyElements(result, a, b *element) {
	if activeBackend == ifmaBackend {
		multiplyElementsIFMA(result, a, b)
	} else {
		multiplyElementsAVX2(result, a, b)
	}
}

// squareElement sets result = a^(2^count), for count >= 1.
func squareElement(result, a *element, count int) {
	if activeBackend == ifmaBackend {
		squareElementIFMA(result, a, count)
	} else {
		squareElementAVX2(result, a, count)
	}
}

// runLadder sets x/z to the u-coordinate of k*u, where k < 2^255 is even and
// swapBits holds the little-endian words of k XOR k>>1.
func runLadder(x, z, u *element, swapBits *[4]vector) {
	if activeBackend == ifmaBackend {
		runLadderIFMA(x, z, u, swapBits)
	} else {
		runLadderAVX2(x, z, u, swapBits)
	}
}

// doublePoint sets p = 2^count * p, for count >= 1.
func doublePoint(p *point, count int) {
	if activeBackend == ifmaBackend {
		doublePointIFMA(p, count)
	} else {
		doublePointAVX2(p, count)
	}
}

// addAffinePoint sets p = p + q.
func addAffinePoint(p *point, q *affinePoint) {
	if activeBackend == ifmaBackend {
		addAffinePointIFMA(p, q)
	} else {
		addAffinePointAVX2(p, q)
	}
}

// addCachedPoint sets p = p + q.
func addCachedPoint(p *point, q *cachedPoint) {
	if activeBackend == ifmaBackend {
		addCachedPointIFMA(p, q)
	} else {
		addCachedPointAVX2(p, q)
	}
}

// selectAffinePoint sets result to digit*P, for digits in [-16, 16], where lanes is negative.
// The 16 lanes of multiples hold P, 2P, ..., 16P. The limbs of result.t2d are
// below 2^52 only, which no kernel but the two point additions accepts.
func selectAffinePoint(result *affinePoint, multiples *[2]affinePoint, digits, lanes *digitVector) {
	if activeBackend == ifmaBackend {
		selectAffinePointIFMA(result, multiples, digits, lanes)
	} else {
		selectAffinePointAVX2(result, multiples, digits, lanes)
	}
}

//go:noescape
func prefetchEntry(entry *combEntry)

// compressBlocksAVX512 updates the SHA-512 states with eight consecutive messages, and
// encodes them in digests. messageSize is a positive multiple of the block size.
//
//go:noescape
func compressBlocksAVX512(states *[8]vector, digests *[laneCount][64]byte, messages *byte, messageSize int)

//go:noescape
func addElementsIFMA(result, a, b *element)

//go:noescape
func addElementsAVX2(result, a, b *element)

//go:noescape
func subtractElementsIFMA(result, a, b *element)

//go:noescape
func subtractElementsAVX2(result, a, b *element)

//go:noescape
func multiplyElementsIFMA(result, a, b *element)

//go:noescape
func multiplyElementsAVX2(result, a, b *element)

//go:noescape
func squareElementIFMA(result, a *element, count int)

//go:noescape
func squareElementAVX2(result, a *element, count int)

//go:noescape
func runLadderIFMA(x, z, u *element, swapBits *[4]vector)

//go:noescape
func runLadderAVX2(x, z, u *element, swapBits *[4]vector)

//go:noescape
func doublePointIFMA(p *point, count int)

//go:noescape
func doublePointAVX2(p *point, count int)

//go:noescape
func addAffinePointIFMA(p *point, q *affinePoint)

//go:noescape
func addAffinePointAVX2(p *point, q *affinePoint)

//go:noescape
func addCachedPointIFMA(p *point, q *cachedPoint)

//go:noescape
func addCachedPointAVX2(p *point, q *cachedPoint)

//go:noescape
func selectAffinePointIFMA(result *affinePoint, multiples *[2]affinePoint, digits, lanes *digitVector)

//go:noescape
func selectAffinePointAVX2(result *affinePoint, multiples *[2]affinePoint, digits, lanes *digitVector)
