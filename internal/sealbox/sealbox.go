// Package sealbox encrypts a message to the moderation key of a directory.
//
// A box is epoch (8 bytes) || ephemeral X25519 key (32) || SIV ciphertext. It is a deterministic
// function of its inputs, so a reporter can prove what a box holds by revealing the ephemeral
// secret. crypto/hpke does not let its caller supply that secret.
package sealbox

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"

	"hushmarket.example/hush/internal/curvebatch"
	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/symmetric"
)

const (
	// Overhead is the size of a box minus the size of its plaintext.
	Overhead = headerSize + symmetric.Overhead

	epochSize  = 8
	headerSize = epochSize + 32
	labelKey   = "hush/v1/sealbox\x00"
)

// ErrInvalid means that a box is malformed, altered, or sealed to another key or context.
var ErrInvalid = errors.New("sealed box is invalid")

// KeyPair is an X25519 key pair.
type KeyPair struct {
	Public  [32]byte
	private *[32]byte
}

// NewKeyPair returns the key pair of privateKey.
func NewKeyPair(privateKey [32]byte) KeyPair {
	return KeyPair{curvebatch.DerivePublicKey(privateKey), &privateKey}
}

// Seal encrypts plaintext to recipient.ModerationKey and authenticates context.
func Seal(recipient *directory.Directory, ephemeralSecret [32]byte, context, plaintext []byte) ([]byte, error) {
	ephemeral := NewKeyPair(ephemeralSecret)
	box := slices.Concat(binary.BigEndian.AppendUint64(nil, recipient.Epoch), ephemeral.Public[:], make([]byte, symmetric.Overhead), plaintext)
	key, err := deriveKey(ephemeral.private, recipient.ModerationKey, recipient.ModerationKey, box[:headerSize])
	if err != nil {
		return nil, err
	}
	symmetric.Seal(key, context, box[headerSize:])
	return box, nil
}

// ParseEpoch returns the epoch of the key to which box claims to be sealed.
func ParseEpoch(box []byte) (uint64, error) {
	if len(box) < Overhead {
		return 0, ErrInvalid
	}
	return binary.BigEndian.Uint64(box), nil
}

// Open decrypts box with the first of recipients that fits. It does not modify box.
func Open(recipients []KeyPair, context, box []byte) ([]byte, error) {
	if len(box) < Overhead {
		return nil, ErrInvalid
	}
	for _, recipient := range recipients {
		key, err := deriveKey(recipient.private, [32]byte(box[epochSize:]), recipient.Public, box[:headerSize])
		if err != nil {
			break
		}
		if plaintext, ok := symmetric.Open(key, context, slices.Clone(box[headerSize:])); ok {
			return plaintext, nil
		}
	}
	return nil, ErrInvalid
}

func deriveKey(privateKey *[32]byte, peerKey, recipientKey [32]byte, header []byte) ([32]byte, error) {
	var shared [1][32]byte
	curvebatch.X25519(shared[:], [][32]byte{*privateKey}, [][32]byte{peerKey})
	if subtle.ConstantTimeCompare(shared[0][:], make([]byte, 32)) == 1 {
		return [32]byte{}, errors.New("X25519 public key has low order")
	}
	key, err := hkdf.Key(sha256.New, shared[0][:], nil, labelKey+string(header)+string(recipientKey[:]), 32)
	if err != nil {
		return [32]byte{}, err
	}
	return [32]byte(key), nil
}
