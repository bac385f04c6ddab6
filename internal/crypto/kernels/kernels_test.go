package kernels_test

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"hushmarket.example/hush/internal/crypto/curvebatch"
	"hushmarket.example/hush/internal/crypto/kernels"
)

func TestEnableAfterFirstUseChangesNoResult(t *testing.T) {
	publicKey, key := curvebatch.DerivePublicKey([32]byte{1}), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	kernels.Enable()
	signatures := make([][64]byte, 1)
	curvebatch.Sign(signatures, []ed25519.PrivateKey{key}, [][]byte{nil})
	if !bytes.Equal(signatures[0][:], ed25519.Sign(key, nil)) || curvebatch.DerivePublicKey([32]byte{1}) != publicKey {
		t.Error("the signature or the public key differs from the library's")
	}
}
