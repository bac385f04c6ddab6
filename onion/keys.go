package onion

import (
	"crypto/ecdh"
	"crypto/rand"
)

// GenerateKey returns a random X25519 key pair for a hop's onion layers.
func GenerateKey() (privateKey, publicKey [32]byte) {
	rand.Read(privateKey[:])
	return privateKey, DerivePublicKey(privateKey)
}

// DerivePublicKey returns the X25519 public key of privateKey. Any 32 bytes are
// a valid private key.
func DerivePublicKey(privateKey [32]byte) [32]byte {
	key, err := ecdh.X25519().NewPrivateKey(privateKey[:])
	if err != nil {
		panic(err) // The size is fixed, so only FIPS 140-only mode causes this.
	}
	return [32]byte(key.PublicKey().Bytes())
}
