// Package rendition turns one rendition of a file, such as a photo or its preview, into chunks, and pages back into the rendition.
//
//	key        = HMAC(seed, "key" || SHA-256 of the rendition)
//	secret     = HMAC(seed, "guard" || SHA-256 of the rendition)[:16]
//	ciphertext = AES-256-CTR under HMAC(key, "cipher"), of the rendition and zeros up to a whole chunk
//	chunk i    is at the guarded address of secret's commitment, with the salt HMAC(key, "salt" || i)[:16]
//
// The ciphertext has no tag. The SHA-256 in the franked message authenticates the plaintext, and so commits to one file.
// The package does no I/O and reads no clock. docs/attachments.md describes the protocol.
package rendition

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/onion"
)

// MaxSize is the size of the largest rendition.
const MaxSize = 4 << 20

// Domain-separation labels. They carry the format version.
const (
	labelKey    = "hush/v1/rendition/key\x00"
	labelGuard  = "hush/v1/rendition/guard\x00"
	labelCipher = "hush/v1/rendition/cipher\x00"
	labelSalt   = "hush/v1/rendition/salt\x00"
)

// Seed is the sender's secret, from which it can store the same chunks again. It may serve all renditions of one
// file. A forwarded file and a reporter's copy need a new one, or the exit would link them to the original.
type Seed [32]byte

// NewSeed returns a random seed.
func NewSeed() (seed Seed) {
	rand.Read(seed[:])
	return seed
}

// DeriveLocator returns the Locator that Seal gives the rendition whose SHA-256 is digest.
func (s Seed) DeriveLocator(digest [sha256.Size]byte) Locator {
	return Locator{symmetric.ComputeMAC(s[:], []byte(labelKey), digest[:]), s.deriveGuardSecret(digest).ComputeCommitment()}
}

func (s Seed) deriveGuardSecret(digest [sha256.Size]byte) onion.GuardSecret {
	guard := symmetric.ComputeMAC(s[:], []byte(labelGuard), digest[:])
	return onion.GuardSecret(guard[:])
}

// Locator lets its holder find and decrypt a rendition, and not write to its addresses. It must stay out of a report (I3).
type Locator struct {
	Key        [32]byte
	Commitment onion.GuardCommitment
}

// LocatorSize is the size of an encoded Locator.
const LocatorSize = len(Locator{}.Key) + len(Locator{}.Commitment)

// Append appends the encoding of l to destination.
func (l Locator) Append(destination []byte) []byte {
	return append(append(destination, l.Key[:]...), l.Commitment[:]...)
}

// ParseLocator returns the Locator that starts encoded, or false if that is too short.
func ParseLocator(encoded []byte) (locator Locator, _ bool) {
	copy(locator.Commitment[:], encoded[copy(locator.Key[:], encoded):])
	return locator, len(encoded) >= LocatorSize
}

// Descriptor identifies a rendition's plaintext. It belongs in the franked content (I1).
type Descriptor struct {
	Size   int
	Digest [sha256.Size]byte
}

// Sealed is an encrypted rendition.
type Sealed struct {
	Descriptor Descriptor
	Locator    Locator
	// Operations store the chunks, in the upload class.
	Operations []onion.Operation
}

func validateSize(size int) error {
	if size < 1 || size > MaxSize {
		return fmt.Errorf("the file has %d bytes, expected 1 to %d", size, MaxSize)
	}
	return nil
}

// Seal is deterministic, and does not retain plaintext.
func Seal(seed Seed, plaintext []byte) (*Sealed, error) {
	if err := validateSize(len(plaintext)); err != nil {
		return nil, err
	}
	digest := sha256.Sum256(plaintext)
	secret := seed.deriveGuardSecret(digest)
	sealed := &Sealed{Descriptor: Descriptor{len(plaintext), digest}, Locator: seed.DeriveLocator(digest)}
	ciphertext := make([]byte, countUnits(len(plaintext), onion.ChunkSize)*onion.ChunkSize)
	copy(ciphertext, plaintext)
	sealed.Locator.applyKeyStream(ciphertext)
	for chunk := range slices.Chunk(ciphertext, onion.ChunkSize) {
		preimage := secret.BuildPreimage(sealed.Locator.deriveSalt(len(sealed.Operations)))
		sealed.Operations = append(sealed.Operations, onion.Operation{Kind: onion.OperationStoreChunk, Address: preimage, Body: chunk})
	}
	return sealed, nil
}

func countUnits(size, unitSize int) int { return (size + unitSize - 1) / unitSize }

func (l Locator) deriveSalt(chunkIndex int) onion.GuardSalt {
	salt := symmetric.ComputeMAC(l.Key[:], []byte(labelSalt), binary.BigEndian.AppendUint32(nil, uint32(chunkIndex)))
	return onion.GuardSalt(salt[:])
}

func (l Locator) applyKeyStream(buffer []byte) {
	key := symmetric.ComputeMAC(l.Key[:], []byte(labelCipher))
	block, _ := aes.NewCipher(key[:]) // The key has a valid size.
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(buffer, buffer)
}
