package curvebatch

import "encoding/binary"

const (
	laneCount = 8
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// A vector is the contents of one ZMM register. Bit i of a lane mask refers to lane i.
type vector [laneCount]uint64

// An element is one value of GF(p), p = 2^255-19, per lane, in radix 2^51.
//
// Every limb is below 2^51 + 19*2^13. The kernels require that bound, and
// their generator proves that they preserve it. Everything in this file is constant-time.
type element [5]vector

var zeroElement, oneElement = element{}, broadcastElement(&[32]byte{1})

func broadcastElement(encoding *[32]byte) (e element) {
	for lane := range laneCount {
		e.decodeLane(lane, encoding)
	}
	return e
}

// A laneValue holds the limbs of one lane of an element.
type laneValue [5]uint64

func (e *element) getLane(lane int) laneValue {
	return laneValue{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}
}

func (e *element) setLane(lane int, value *laneValue) {
	e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane] = value[0], value[1], value[2], value[3], value[4]
}

// decodeLane sets one lane. It ignores bit 255 and accepts values of p and above.
func (e *element) decodeLane(lane int, encoding *[32]byte) {
	e[0][lane] = binary.LittleEndian.Uint64(encoding[0:]) & limbMask
	e[1][lane] = binary.LittleEndian.Uint64(encoding[6:]) >> 3 & limbMask
	e[2][lane] = binary.LittleEndian.Uint64(encoding[12:]) >> 6 & limbMask
	e[3][lane] = binary.LittleEndian.Uint64(encoding[19:]) >> 1 & limbMask
	e[4][lane] = binary.LittleEndian.Uint64(encoding[24:]) >> 12 & limbMask
}

// reduceLane returns the little-endian words of one lane's value in [0, p).
func (e *element) reduceLane(lane int) [4]uint64 {
	// The value is below 2p, so its quotient by p is bit 255 of value + 19.
	quotient := uint64(19)
	for i := range e {
		quotient = (e[i][lane] + quotient) >> limbBits
	}
	var limbs [5]uint64
	carry := 19 * quotient
	for i := range e {
		carry += e[i][lane]
		limbs[i], carry = carry&limbMask, carry>>limbBits
	}
	return [4]uint64{limbs[0] | limbs[1]<<51, limbs[1]>>13 | limbs[2]<<38, limbs[2]>>26 | limbs[3]<<25, limbs[3]>>39 | limbs[4]<<12}
}

// encodeLane writes the canonical encoding of one lane.
func (e *element) encodeLane(lane int, encoding *[32]byte) {
	for i, word := range e.reduceLane(lane) {
		binary.LittleEndian.PutUint64(encoding[8*i:], word)
	}
}

// getSignBit returns the least significant bit of one lane's canonical value.
func (e *element) getSignBit(lane int) uint8 { return uint8(e.reduceLane(lane)[0] & 1) }

func (e *element) findZeroLanes() (laneMask uint8) {
	for lane := range laneCount {
		words := e.reduceLane(lane)
		union := words[0] | words[1] | words[2] | words[3]
		laneMask |= uint8(^(union|-union)>>63) << lane
	}
	return laneMask
}

func findEqualLanes(a, b *element) (laneMask uint8) {
	var difference element
	subtractElements(&difference, a, b)
	return difference.findZeroLanes()
}

// copyLanes copies the lanes in laneMask from source.
func (e *element) copyLanes(source *element, laneMask uint8) {
	for lane := range laneCount {
		mask := -uint64(laneMask >> lane & 1)
		for i := range e {
			e[i][lane] ^= mask & (e[i][lane] ^ source[i][lane])
		}
	}
}

// raiseToP58 sets result = a^((p-5)/8) = a^(2^252-3). The arguments may alias.
func raiseToP58(result, a *element) {
	// xN is a^(2^N-1), whose exponent is N one bits.
	var x2, x5, x10, x50, x, shifted element
	appendBits := func(result, high *element, bitCount int, low *element) {
		squareElement(&shifted, high, bitCount)
		multiplyElements(result, &shifted, low)
	}
	appendBits(&x2, a, 1, a)
	appendBits(&x, &x2, 2, &x2)
	appendBits(&x5, &x, 1, a)
	appendBits(&x10, &x5, 5, &x5)
	appendBits(&x, &x10, 10, &x10)
	appendBits(&x, &x, 20, &x)
	appendBits(&x50, &x, 10, &x10)
	appendBits(&x, &x50, 50, &x50)
	appendBits(&x, &x, 100, &x)
	appendBits(&x, &x, 50, &x50)
	appendBits(result, &x, 2, a)
}

// invertElement sets e = e^(p-2) = (e^((p-5)/8))^8 * e^3.
func invertElement(e *element) {
	var power element
	raiseToP58(&power, e)
	squareElement(&power, &power, 3)
	multiplyElements(&power, &power, e)
	squareElement(e, e, 1)
	multiplyElements(e, e, &power)
}

// invertElements inverts up to vectorsPerChunk elements with one exponentiation
// (Montgomery's trick), and maps zero to zero. It overwrites prefixes.
func invertElements(elements, prefixes []element) {
	// One zero, which any sender can cause with a low-order point, would zero
	// the product of its whole lane. So it is replaced by one and restored afterwards.
	var zeroLanes [vectorsPerChunk]uint8
	product := oneElement
	for i := range elements {
		zeroLanes[i] = elements[i].findZeroLanes()
		elements[i].copyLanes(&oneElement, zeroLanes[i])
		prefixes[i] = product
		multiplyElements(&product, &product, &elements[i])
	}
	invertElement(&product)
	for i := len(elements) - 1; i >= 0; i-- {
		multiplyElements(&prefixes[i], &prefixes[i], &product)
		multiplyElements(&product, &product, &elements[i])
		elements[i] = prefixes[i]
		elements[i].copyLanes(&zeroElement, zeroLanes[i])
	}
}
