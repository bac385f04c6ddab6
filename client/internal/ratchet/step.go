package ratchet

import (
	"crypto/rand"

	"go.mau.fi/libsignal/ecc"
	"go.mau.fi/libsignal/kdf"
	"go.mau.fi/libsignal/keys/chain"
	"go.mau.fi/libsignal/keys/root"
	"go.mau.fi/libsignal/state/record"

	"hushmarket.example/hush/internal/crypto/curvebatch"
)

// stepRatchet is the Diffie-Hellman ratchet step for a new peerKey. The library would otherwise take
// the same step, with five serial scalar multiplications where this has one batch of three.
func stepRatchet(state *record.State, peerKey ecc.ECPublicKeyable) {
	var next KeyPair
	rand.Read(next.Private[:])
	var products [3][32]byte
	curvebatch.X25519(products[:],
		[][32]byte{state.SenderRatchetKeyPair().PrivateKey().Serialize(), next.Private, next.Private},
		[][32]byte{peerKey.PublicKey(), peerKey.PublicKey(), basePoint})
	next.Public = products[2]
	state.AddReceiverChain(peerKey, advanceRootKey(state, products[0]))
	state.SetPreviousCounter(state.SenderChainKey().Index() - 1)
	state.SetSenderChain(convertKeyPair(next), advanceRootKey(state, products[1]))
}

var basePoint = [32]byte{9}

// advanceRootKey mixes sharedSecret into state's root key, and returns the first key of a new chain.
func advanceRootKey(state *record.State, sharedSecret [32]byte) *chain.Key {
	secrets, err := kdf.DeriveSecrets(sharedSecret[:], state.RootKey().Bytes(), []byte(root.KdfInfo), root.DerivedSecretsSize)
	if err != nil {
		panic(err) // Unreachable: the output size is fixed.
	}
	state.SetRootKey(root.NewKey(kdf.DeriveSecrets, secrets[:32:32]))
	return chain.NewKey(kdf.DeriveSecrets, secrets[32:], 0)
}
