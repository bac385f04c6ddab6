package payloads

import (
	"crypto/ecdh"
	"crypto/hpke"

	"hushmarket.example/hush/client/internal/ratchet"
)

// SealToKey encrypts plaintext to an X25519 key with HPKE. label is the info.
func SealToKey(publicKey []byte, label string, plaintext []byte) ([]byte, error) {
	key, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES128GCM(), []byte(label), plaintext)
}

func OpenSealed(pair ratchet.KeyPair, label string, sealed []byte) ([]byte, error) {
	key, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(pair.Private[:])
	if err != nil {
		return nil, err
	}
	return hpke.Open(key, hpke.HKDFSHA256(), hpke.AES128GCM(), []byte(label), sealed)
}
