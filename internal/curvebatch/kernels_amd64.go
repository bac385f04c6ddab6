//go:build !purego

package curvebatch

import "golang.org/x/sys/cpu"

var useIFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// Every kernel is constant-time in its lanes' values. The arguments of the field operations may alias.

//go:noescape
func addElements(result, a, b *element)

//go:noescape
func subtractElements(result, a, b *element)

//go:noescape
func multiplyElements(result, a, b *element)

// squareElement sets result = a^(2^count), for count >= 1.
//
//go:noescape
func squareElement(result, a *element, count int)

// runLadder sets x/z to the u-coordinate of k*u, where k < 2^255 is even and
// swapBits holds the little-endian words of k XOR k>>1.
//
//go:noescape
func runLadder(x, z, u *element, swapBits *[4]vector)

// doublePoint sets p = 2^count * p, for count >= 1.
//
//go:noescape
func doublePoint(p *point, count int)

// addAffinePoint sets p = p + q.
//
//go:noescape
func addAffinePoint(p *point, q *affinePoint)

// addCachedPoint sets p = p + q.
//
//go:noescape
func addCachedPoint(p *point, q *cachedPoint)

// selectAffinePoint sets the lanes of result in laneMask to digit*P, for digits
// in [-16, 16]. The 16 lanes of multiples hold P, 2P, ..., 16P.
//
//go:noescape
func selectAffinePoint(result *affinePoint, multiples *[2]affinePoint, digits *digitVector, laneMask uint8)

// selectCachedPoint sets result to digit*P, for digits in [-8, 8]. Each lane
// has its own P, and multiples[i] holds (i+1)*P.
//
//go:noescape
func selectCachedPoint(result *cachedPoint, multiples *[8]cachedPoint, digits *digitVector)
