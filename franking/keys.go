package franking

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// GenerateKey returns a random Ed25519 key pair, for a member or for a hop's
// commitments. privateKey is the RFC 8032 seed, as ed25519.NewKeyFromSeed takes it.
func GenerateKey() (privateKey, publicKey [32]byte) {
	rand.Read(privateKey[:])
	return privateKey, DerivePublicKey(privateKey)
}

// DerivePublicKey returns the Ed25519 public key of the RFC 8032 seed privateKey.
func DerivePublicKey(privateKey [32]byte) [32]byte {
	return [32]byte(ed25519.NewKeyFromSeed(privateKey[:])[ed25519.SeedSize:])
}

// ValidatePublicKey returns an error unless publicKey is the canonical encoding
// of a curve point that is not of small order. This package accepts no
// signature under a key that fails. Call it before certifying a member key.
func ValidatePublicKey(publicKey [32]byte) error {
	if isWeakKey(publicKey) {
		return errors.New("franking: public key is non-canonical or of small order")
	}
	if _, err := new(edwards25519.Point).SetBytes(publicKey[:]); err != nil {
		return errors.New("franking: public key is not a curve point")
	}
	return nil
}

// FormatFingerprint returns the identifier of memberKey that members and
// moderators see: 160 bits as 32 lowercase base32 characters.
func FormatFingerprint(memberKey [32]byte) string {
	sum := sha256.Sum256(append(append(make([]byte, 0, 64), labelFingerprint...), memberKey[:]...))
	return string(fingerprintEncoding.AppendEncode(make([]byte, 0, 32), sum[:20]))
}

var fingerprintEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567")

// smallOrderCoordinates holds the y coordinates of the eight small-order
// points, which are the multiples of a point of order 8. P and -P share one.
var smallOrderCoordinates = func() (coordinates [5][32]byte) {
	generator, err := new(edwards25519.Point).SetBytes([]byte(
		"\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0" +
			"\xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05"))
	if err != nil {
		panic(err)
	}
	point := edwards25519.NewIdentityPoint()
	for i := range coordinates {
		coordinates[i] = clearSignBit([32]byte(point.Bytes()))
		point.Add(point, generator)
	}
	return coordinates
}()

// isWeakKey reports whether publicKey is non-canonical or of small order,
// without decompressing it. ZIP 215 accepts both, but anyone can sign under a
// small-order key, and a second encoding would be a second identity. The
// encodings of x = -0 need no separate check: those points have small order.
func isWeakKey(publicKey [32]byte) bool {
	y := clearSignBit(publicKey)
	element, err := new(field.Element).SetBytes(y[:])
	return err != nil || !bytes.Equal(element.Bytes(), y[:]) || slices.Contains(smallOrderCoordinates[:], y)
}

func clearSignBit(point [32]byte) [32]byte {
	point[31] &= 0x7f
	return point
}
