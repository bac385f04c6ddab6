// Package moderationtest builds networks and hop keys for tests of the report path that run no mix.
package moderationtest

import (
	"crypto/ed25519"
	"time"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/franking/frankingtest"
	"hushmarket.example/hush/internal/crypto/sealbox"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// DeriveIdentityKey returns an operator's private key on the network of NewNetwork.
func DeriveIdentityKey(operator directory.Operator) ed25519.PrivateKey {
	seed := [ed25519.SeedSize]byte{byte(operator)}
	return ed25519.NewKeyFromSeed(seed[:])
}

// NewNetwork returns a deterministic network. Networks with different body sizes have different IDs.
func NewNetwork(recordBodySize int) *directory.Network {
	var publicKeys []ed25519.PublicKey
	for _, operator := range directory.Operators {
		publicKeys = append(publicKeys, DeriveIdentityKey(operator).Public().(ed25519.PublicKey))
	}
	parameters := directory.NewDefaultParameters()
	parameters.RecordBodySize = uint32(recordBodySize)
	network, err := directory.NewNetwork(time.Unix(1_800_000_000, 0), publicKeys, parameters)
	if err != nil {
		panic(err)
	}
	return network
}

// NewRecipient returns a deterministic directory that holds only a moderation key, and that key.
func NewRecipient(epoch byte) (*directory.Directory, []sealbox.KeyPair) {
	pair := sealbox.NewKeyPair([32]byte{1: epoch})
	return &directory.Directory{Epoch: uint64(epoch), ModerationKey: pair.Public}, []sealbox.KeyPair{pair}
}

// BuildHopKeys returns hop's franking key from chain, with onion keys that are not usable.
func BuildHopKeys(network *directory.Network, chain *frankingtest.Chain, hop directory.Operator, epoch uint64) *hushpb.HopKeys {
	frankingKey := franking.DerivePublicKey(chain.PrivateKeys[hop-directory.Entry])
	keys := &hushpb.HopKeys{Epoch: epoch, FrankingKey: frankingKey[:]}
	for range network.OnionKeyCount() {
		keys.OnionKeys = append(keys.OnionKeys, frankingKey[:])
	}
	return keys
}

// BuildReport returns a genuine encoded report of a text message.
func BuildReport(chain *frankingtest.Chain, sender ed25519.PrivateKey, round uint64, text string) []byte {
	encoded, err := chain.BuildReport(sender, round, franking.Content{Kind: franking.KindText, Text: text}).Encode()
	if err != nil {
		panic(err)
	}
	return encoded
}
