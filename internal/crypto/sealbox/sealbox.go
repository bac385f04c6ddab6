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

	"hushmarket.example/hush/internal/crypto/curvebatch"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	// Overhead is the size of a box minus the size of its plaintext.
	Overhead = headerSize + symmetric.Overhead

	epochSize  = 8
	headerSize = epochSize + 32
	labelKey   = "hush/v1/sealbox\x00"
)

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
	var products [2][32]byte
	basePoint := [32]byte{9}
	curvebatch.X25519(products[:], [][32]byte{ephemeralSecret, ephemeralSecret}, [][32]byte{basePoint, recipient.ModerationKey})
	ephemeralKey, shared := products[0], products[1]
	box := slices.Concat(binary.BigEndian.AppendUint64(nil, recipient.Epoch), ephemeralKey[:], make([]byte, symmetric.Overhead), plaintext)
	key, err := deriveKey(shared, recipient.ModerationKey, box[:headerSize])
	if err != nil {
		return nil, err
	}
	symmetric.Seal(key, context, box[headerSize:])
	return box, nil
}

// KeyFinder returns the keys that may open a box of epoch. The sender chooses epoch.
type KeyFinder func(epoch uint64) []KeyPair

// OpenBatch decrypts each boxes[i] under contexts[i], and does not modify it. The plaintext is nil
// for a box that is malformed, altered, or sealed to another key or context.
func OpenBatch(findKeys KeyFinder, contexts, boxes [][]byte) (plaintexts [][]byte) {
	var boxIndexes []int
	var privateKeys, recipientKeys, ephemeralKeys [][32]byte
	for index, box := range boxes {
		if len(box) < Overhead {
			continue
		}
		for _, recipient := range findKeys(binary.BigEndian.Uint64(box)) {
			boxIndexes, ephemeralKeys = append(boxIndexes, index), append(ephemeralKeys, [32]byte(box[epochSize:]))
			privateKeys, recipientKeys = append(privateKeys, *recipient.private), append(recipientKeys, recipient.Public)
		}
	}
	shared, plaintexts := make([][32]byte, len(boxIndexes)), make([][]byte, len(boxes))
	curvebatch.X25519(shared, privateKeys, ephemeralKeys)
	for attempt, index := range boxIndexes {
		key, err := deriveKey(shared[attempt], recipientKeys[attempt], boxes[index][:headerSize])
		if err != nil {
			continue
		}
		if plaintext, ok := symmetric.Open(key, contexts[index], slices.Clone(boxes[index][headerSize:])); ok {
			plaintexts[index] = plaintext
		}
	}
	return plaintexts
}

func deriveKey(shared, recipientKey [32]byte, header []byte) ([32]byte, error) {
	if subtle.ConstantTimeCompare(shared[:], make([]byte, 32)) == 1 {
		return [32]byte{}, errors.New("X25519 public key has low order")
	}
	key, err := hkdf.Key(sha256.New, shared[:], nil, labelKey+string(header)+string(recipientKey[:]), 32)
	if err != nil {
		return [32]byte{}, err
	}
	return [32]byte(key), nil
}
