package curvebatch

// The kernels depend on the field order of these three types.

// A point is one point of edwards25519 per lane, in extended coordinates.
type point struct{ x, y, z, t element }

// An affinePoint is a point with Z = 1, in the form that addition reads: Y+X, Y-X and 2dT.
type affinePoint struct{ yPlusX, yMinusX, t2d element }

// A cachedPoint is the same form for any Z, with 2Z added.
type cachedPoint struct {
	affinePoint
	z2 element
}

var (
	identityPoint = point{y: oneElement, z: oneElement}
	// curveD is -121665/121666.
	curveD = broadcastElement(&[32]byte{
		0xa3, 0x78, 0x59, 0x13, 0xca, 0x4d, 0xeb, 0x75, 0xab, 0xd8, 0x41, 0x41, 0x4d, 0x0a, 0x70, 0x00,
		0x98, 0xe8, 0x79, 0x77, 0x79, 0x40, 0xc7, 0x8c, 0x73, 0xfe, 0x6f, 0x2b, 0xee, 0x6c, 0x03, 0x52,
	})
	// sqrtMinusOne is 2^((p-1)/4).
	sqrtMinusOne = broadcastElement(&[32]byte{
		0xb0, 0xa0, 0x0e, 0x4a, 0x27, 0x1b, 0xee, 0xc4, 0x78, 0xe4, 0x2f, 0xad, 0x06, 0x18, 0x43, 0x2f,
		0xa7, 0xd7, 0xfb, 0x3d, 0x99, 0x00, 0x4d, 0x2b, 0x0b, 0xdf, 0xc1, 0x4f, 0x80, 0x24, 0x83, 0x2b,
	})
)

func (c *cachedPoint) setPoint(p *point) {
	addElements(&c.yPlusX, &p.y, &p.x)
	subtractElements(&c.yMinusX, &p.y, &p.x)
	multiplyElements(&c.t2d, &p.t, &curveD)
	addElements(&c.t2d, &c.t2d, &c.t2d)
	addElements(&c.z2, &p.z, &p.z)
}

// recoverX completes p from p.y and the sign of x in each lane (RFC 8032, section
// 5.1.3), and returns the lanes that are on the curve. As ZIP 215 requires,
// it accepts x = 0 with either sign.
func (p *point) recoverX(signBits uint8) (validLanes uint8) {
	// x^2 = u/v, and the candidate root is u * (uv)^((p-5)/8).
	var u, v, check, alternative element
	squareElement(&u, &p.y, 1)
	multiplyElements(&v, &u, &curveD)
	subtractElements(&u, &u, &oneElement)
	addElements(&v, &v, &oneElement)
	multiplyElements(&p.x, &u, &v)
	raiseToP58(&p.x, &p.x)
	multiplyElements(&p.x, &p.x, &u)

	squareElement(&check, &p.x, 1)
	multiplyElements(&check, &check, &v)
	isRoot := findEqualLanes(&check, &u)
	addElements(&check, &check, &u)
	isRootOfNegation := check.findZeroLanes()
	multiplyElements(&alternative, &p.x, &sqrtMinusOne)
	p.x.copyLanes(&alternative, isRootOfNegation)

	for lane := range laneCount {
		signBits ^= p.x.getSignBit(lane) << lane
	}
	subtractElements(&alternative, &zeroElement, &p.x)
	p.x.copyLanes(&alternative, signBits)
	p.z = oneElement
	multiplyElements(&p.t, &p.x, &p.y)
	return isRoot | isRootOfNegation
}

// decodeNegated sets p to the negations of the encoded points, and returns the valid lanes.
func (p *point) decodeNegated(encodings [][32]byte) (validLanes uint8) {
	var signBits uint8
	for lane := range encodings {
		p.y.decodeLane(lane, &encodings[lane])
		signBits |= encodings[lane][31] >> 7 << lane
	}
	return p.recoverX(^signBits)
}

func (p *point) copyLanes(source *point, laneMask uint8) {
	p.x.copyLanes(&source.x, laneMask)
	p.y.copyLanes(&source.y, laneMask)
	p.z.copyLanes(&source.z, laneMask)
	p.t.copyLanes(&source.t, laneMask)
}
