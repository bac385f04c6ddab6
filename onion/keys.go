package onion

import (
	"crypto/rand"

	"hushmarket.example/hush/internal/crypto/hpkebatch"
)

// GenerateKey returns a random X25519 key pair for a hop's onion layers.
func GenerateKey() (privateKey, publicKey [32]byte) {
	rand.Read(privateKey[:])
	return privateKey, DerivePublicKey(privateKey)
}

// DerivePublicKey returns the X25519 public key of privateKey. Any 32 bytes are
// a valid private key.
func DerivePublicKey(privateKey [32]byte) [32]byte {
	return hpkebatch.NewPrivateKey(privateKey).PublicKey()
}
