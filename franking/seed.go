package franking

import (
	"crypto/rand"
	"encoding/binary"

	"hushmarket.example/hush/internal/crypto/sha256batch"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

// Seed is the secret that opens one message's tag and trailer. The sender puts
// it inside the end-to-end ciphertext.
//
// Use a seed for at most one onion in a round: two onions with the same masks
// are traceable through every hop. A retry in a later round keeps the seed and
// the content, and derives a new tag and new mask seeds. An onion that carries
// no franked content (cover, a read, a later fragment) uses [DrawThrowawayTag].
type Seed [SeedSize]byte

// MaskSeed keys the mask that one hop applies to one trailer. It travels in
// that hop's onion layer.
type MaskSeed = [MaskSeedSize]byte

// NewSeed returns a random seed.
func NewSeed() (seed Seed) {
	rand.Read(seed[:])
	return seed
}

// DrawThrowawayTag returns a random tag and random mask seeds. They are
// indistinguishable from those of a secret seed, because HMAC is a PRF.
func DrawThrowawayTag() (tag [TagSize]byte, maskSeeds [HopCount]MaskSeed) {
	var random [TagSize + HopCount*MaskSeedSize]byte
	rand.Read(random[:])
	for i := range maskSeeds {
		maskSeeds[i] = MaskSeed(random[TagSize+i*MaskSeedSize:])
	}
	return [TagSize]byte(random[:]), maskSeeds
}

// DeriveCommitmentKey returns the HMAC key of the seed's tag in round.
func (s Seed) DeriveCommitmentKey(round uint64) [32]byte {
	return symmetric.ComputeMAC(s[:], []byte(labelCommitmentKey), encodeRound(round))
}

// DeriveMaskSeeds returns the mask seed of each position in round.
func (s Seed) DeriveMaskSeeds(round uint64) (maskSeeds [HopCount]MaskSeed) {
	batch := sha256batch.AcquireBatch()
	defer batch.Release()
	var keys, macs [HopCount][32]byte
	for i := range keys {
		keys[i] = s
		batch.AddMessage([]byte(labelMaskSeed), encodeRound(round), []byte{byte(i + 1)})
	}
	batch.SetKeys(keys[:])
	batch.ComputeMACs(macs[:])
	for i := range maskSeeds {
		maskSeeds[i] = MaskSeed(macs[i][:])
	}
	return maskSeeds
}

// ComputeTag returns the hiding and binding commitment to content in round.
// content is the result of [Content.Encode], or nil for a throwaway tag.
func (s Seed) ComputeTag(round uint64, content []byte) [TagSize]byte {
	key := s.DeriveCommitmentKey(round)
	return symmetric.ComputeMAC(key[:], content)
}

// applyMask adds or removes the mask of position. buffer is a trailer or its
// prefix, the chain. The IV confines a multi-target key search to one batch.
func applyMask(maskSeed MaskSeed, round uint64, position int, buffer []byte) {
	var iv [16]byte
	binary.BigEndian.PutUint64(iv[:], round)
	iv[8] = byte(position)
	symmetric.XORKeyStream(maskSeed, iv, buffer)
}
