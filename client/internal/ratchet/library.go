package ratchet

import (
	"crypto/sha256"

	"go.mau.fi/libsignal/ecc"
	"go.mau.fi/libsignal/keys/identity"
	"go.mau.fi/libsignal/logger"

	"hushmarket.example/hush/internal/symmetric"
)

// Parts of the library pass keys to its logger, and its default logger writes to standard output.
func init() { logger.Logger = discardLogger{} }

type discardLogger struct{}

func (discardLogger) Debug(string, string)   {}
func (discardLogger) Info(string, string)    {}
func (discardLogger) Warning(string, string) {}
func (discardLogger) Error(string, string)   {}
func (discardLogger) Configure(string)       {}

// deriveSecrets is HKDF-SHA256 as a kdf.HKDF, for short outputs. Unlike the library's, it allocates no hash states.
func deriveSecrets(secret, salt, info []byte, size int) ([]byte, error) {
	key, output := symmetric.ComputeMAC(salt, secret), make([]byte, 0, size+sha256.Size)
	for counter := byte(1); len(output) < size; counter++ {
		block := symmetric.ComputeMAC(key[:], output[max(len(output)-sha256.Size, 0):], info, []byte{counter})
		output = append(output, block[:]...)
	}
	return output[:size], nil
}

func convertKeyPair(pair KeyPair) *ecc.ECKeyPair {
	return ecc.NewECKeyPair(ecc.NewDjbECPublicKey(pair.Public), ecc.NewDjbECPrivateKey(pair.Private))
}

func convertIdentityKey(publicKey [32]byte) *identity.Key {
	return identity.NewKey(ecc.NewDjbECPublicKey(publicKey))
}

func convertIdentity(pair KeyPair) *identity.KeyPair {
	return identity.NewKeyPair(convertIdentityKey(pair.Public), ecc.NewDjbECPrivateKey(pair.Private))
}
