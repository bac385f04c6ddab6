package curvebatch

import (
	"crypto/sha512"
	"encoding/binary"
)

// maxPaddedSize is the largest padded message that the SHA-512 kernel is given.
const maxPaddedSize = 2 * sha512.BlockSize

var initialHashStates = func() (states [8]vector) {
	for i, word := range []uint64{
		0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
		0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
	} {
		states[i] = vector{word, word, word, word, word, word, word, word}
	}
	return states
}()

// A hashInput is a message in up to three consecutive parts.
type hashInput [3][]byte

func (input *hashInput) getSize() int { return len(input[0]) + len(input[1]) + len(input[2]) }

// A laneHasher computes the SHA-512 of one message per lane.
type laneHasher struct {
	states   [8]vector
	messages [laneCount * maxPaddedSize]byte
	digests  [laneCount][sha512.Size]byte
}

// hashMessages returns the digests of 1 to laneCount messages, which are valid until the next call.
// It uses the kernel if they are short and of equal size.
func (h *laneHasher) hashMessages(count int, getInput func(lane int) hashInput) [][sha512.Size]byte {
	var inputs [laneCount]hashInput
	haveEqualSizes := true
	for lane := range count {
		inputs[lane] = getInput(lane)
		haveEqualSizes = haveEqualSizes && inputs[lane].getSize() == inputs[0].getSize()
	}
	size := inputs[0].getSize()
	paddedSize := (size + 1 + 16 + sha512.BlockSize - 1) &^ (sha512.BlockSize - 1) // with 0x80 and the length

	if activeBackend != ifmaBackend || count == 1 || !haveEqualSizes || paddedSize > maxPaddedSize {
		for lane := range count {
			hash := sha512.New()
			for _, part := range inputs[lane] {
				hash.Write(part)
			}
			hash.Sum(h.digests[lane][:0])
		}
		return h.digests[:count]
	}

	clear(h.messages[:count*paddedSize])
	for lane := range count {
		message := h.messages[lane*paddedSize:][:paddedSize]
		for _, part := range &inputs[lane] {
			message = message[copy(message, part):]
		}
		message[0] = 0x80
		binary.BigEndian.PutUint64(message[len(message)-8:], 8*uint64(size))
	}
	h.states = initialHashStates
	compressBlocksAVX512(&h.states, &h.digests, &h.messages[0], paddedSize)
	return h.digests[:count]
}
