// Package random has the functions of math/rand/v2 that a member's client needs, on crypto/rand. The top-level
// functions of math/rand/v2 cannot be seeded, while testing/cryptotest seeds these together with every key.
package random

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/rand/v2"
)

type cryptoSource struct{}

func (cryptoSource) Uint64() uint64 {
	var bytes [8]byte
	cryptorand.Read(bytes[:])
	return binary.LittleEndian.Uint64(bytes[:])
}

// generator is safe for concurrent use, because it has no state.
var generator = rand.New(cryptoSource{})

// N returns a uniform value from 0 to limit - 1. limit must be positive.
func N[T ~int | ~int64 | ~uint64](limit T) T { return T(generator.Uint64N(uint64(limit))) }

// Shuffle puts values in a uniformly random order.
func Shuffle[T any](values []T) {
	generator.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
}

// Perm returns the integers from 0 to count - 1 in a uniformly random order.
func Perm(count int) []int { return generator.Perm(count) }
