// Package deniable proves possession of an Ed25519 key to chosen verifiers only. Anybody can simulate
// a transcript without that key, so it proves nothing to a third party. The package does no I/O.
package deniable

import (
	"crypto/hmac"
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"
	"golang.org/x/crypto/curve25519"
	"google.golang.org/protobuf/encoding/protowire"

	"hushmarket.example/hush/internal/crypto/symmetric"
)

const (
	labelMAC = "hush/v1/pairwise-mac\x00"
	labelKey = "hush/v1/pairwise-key\x00"
	macSize  = 16
	// macFieldNumber is that of Payload.pairwise_macs.
	macFieldNumber = 15
)

var macHeader = protowire.AppendVarint(protowire.AppendTag(nil, macFieldNumber, protowire.BytesType), macSize)

// KeyPair is an Ed25519 key pair.
type KeyPair struct{ Seed, Public [32]byte }

// DeriveExchangeKey returns the X25519 private key of an Ed25519 seed.
func DeriveExchangeKey(seed [32]byte) [32]byte {
	digest := sha512.Sum512(seed[:])
	return [32]byte(digest[:])
}

// ConvertPublicKey returns the X25519 form of an Ed25519 key, or zeros if it is not a curve point.
func ConvertPublicKey(publicKey [32]byte) [32]byte {
	point, err := new(edwards25519.Point).SetBytes(publicKey[:])
	if err != nil {
		return [32]byte{}
	}
	return [32]byte(point.BytesMontgomery())
}

// AppendMAC returns the encoded Payload with one more field, which authenticates it and context to recipient.
// If recipient is not a valid key, nobody could verify the field, and it is omitted.
func AppendMAC(encoded []byte, sender KeyPair, recipient [32]byte, context [32]byte) []byte {
	mac, ok := computeMAC(sender.Seed, recipient, sender.Public[:], recipient[:], context[:], encoded)
	if !ok {
		return encoded
	}
	return slices.Concat(encoded, macHeader, mac)
}

// VerifyMAC is the inverse of AppendMAC.
func VerifyMAC(authenticated []byte, sender [32]byte, recipient KeyPair, context [32]byte) (encoded []byte, ok bool) {
	size := len(authenticated) - len(macHeader) - macSize
	if size < 0 {
		return nil, false
	}
	mac, ok := computeMAC(recipient.Seed, sender, sender[:], recipient.Public[:], context[:], authenticated[:size])
	return authenticated[:size], ok && hmac.Equal(authenticated[size:], slices.Concat(macHeader, mac))
}

// DeriveKey returns a key for context that only own and peer can compute. It fails if peer is not a valid key.
func DeriveKey(own KeyPair, peer, context [32]byte) ([32]byte, bool) {
	secret, ok := computeSecret(own.Seed, peer)
	return symmetric.ComputeMAC(secret, []byte(labelKey), context[:]), ok
}

func computeMAC(ownSeed, peerKey [32]byte, parts ...[]byte) ([]byte, bool) {
	secret, ok := computeSecret(ownSeed, peerKey)
	mac := symmetric.ComputeMAC(secret, append([][]byte{[]byte(labelMAC)}, parts...)...)
	return mac[:macSize], ok
}

func computeSecret(ownSeed, peerKey [32]byte) ([]byte, bool) {
	privateKey, publicKey := DeriveExchangeKey(ownSeed), ConvertPublicKey(peerKey)
	secret, err := curve25519.X25519(privateKey[:], publicKey[:])
	return secret, err == nil // It fails if peerKey is invalid, or has small order.
}
