package suspensionlist

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	labelCheckpointKey = "hush/v1/suspension-checkpoint-key"
	versionSize        = 8
)

// DeriveCheckpointKey takes the seed of moderation's identity key, so the result outlives the loss of every disk.
func DeriveCheckpointKey(identitySeed []byte) []byte {
	mac := hmac.New(sha256.New, identitySeed)
	mac.Write([]byte(labelCheckpointKey))
	return mac.Sum(nil)
}

// SealVersion returns a SuspensionCheckpoint.sealed_version under a result of DeriveCheckpointKey.
// Its nonce is random, so two of them do not show whether their versions are equal.
func SealVersion(key []byte, version uint64) []byte {
	aead, err := chacha20poly1305.NewX(key)
	if err != nil {
		panic(err)
	}
	nonce := make([]byte, aead.NonceSize())
	rand.Read(nonce)
	return aead.Seal(nonce, nonce, binary.BigEndian.AppendUint64(nil, version), nil)
}

// IsBehind reports whether sealedVersion shows a change that l may lack. A list without the key may lack any.
// With the key, a checkpoint that moderation did not seal shows nothing.
func (l *List) IsBehind(sealedVersion []byte) bool {
	aead, err := chacha20poly1305.NewX(l.CheckpointKey)
	if err != nil {
		return true
	}
	if len(sealedVersion) != aead.NonceSize()+versionSize+aead.Overhead() {
		return false
	}
	opened, err := aead.Open(nil, sealedVersion[:aead.NonceSize()], sealedVersion[aead.NonceSize():], nil)
	return err == nil && binary.BigEndian.Uint64(opened) > l.Version
}
