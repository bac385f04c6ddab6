package ratchet

import (
	"go.mau.fi/libsignal/ecc"
	"go.mau.fi/libsignal/keys/identity"
	"go.mau.fi/libsignal/logger"
)

// Parts of the library pass keys to its logger, and its default logger writes to standard output.
func init() { logger.Logger = discardLogger{} }

type discardLogger struct{}

func (discardLogger) Debug(string, string)   {}
func (discardLogger) Info(string, string)    {}
func (discardLogger) Warning(string, string) {}
func (discardLogger) Error(string, string)   {}
func (discardLogger) Configure(string)       {}

func convertKeyPair(pair KeyPair) *ecc.ECKeyPair {
	return ecc.NewECKeyPair(ecc.NewDjbECPublicKey(pair.Public), ecc.NewDjbECPrivateKey(pair.Private))
}

func convertIdentityKey(publicKey [32]byte) *identity.Key {
	return identity.NewKey(ecc.NewDjbECPublicKey(publicKey))
}

func convertIdentity(pair KeyPair) *identity.KeyPair {
	return identity.NewKeyPair(convertIdentityKey(pair.Public), ecc.NewDjbECPrivateKey(pair.Private))
}
