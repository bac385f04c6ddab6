package modclient

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"

	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/textcode"
)

// The gRPC metadata of every console call.
const (
	// TokenHeader holds the moderator's bearer token.
	TokenHeader = "hush-token-bin"
	TokenSize   = 32
	// NonceHeader holds random bytes that identify a call across its retries.
	NonceHeader = "hush-nonce-bin"
	NonceSize   = 32
)

// AddressesHeader is the response metadata that lists the public address of each replica.
const AddressesHeader = "hush-addresses-bin"

const (
	credentialVersion = 1
	// The payload is identity key || token || addresses separated by spaces.
	credentialHeaderSize = ed25519.PublicKeySize + TokenSize
	labelAdminToken      = "hush/v1/admin-token\x00"
)

// Credential holds all that a moderator needs to find, pin and call moderation. It is secret.
type Credential struct {
	// IdentityKey is moderation's public identity key.
	IdentityKey ed25519.PublicKey
	Token       [TokenSize]byte
	// Addresses holds the public host:port of each replica.
	Addresses []string
}

// NewCredential returns the credential for token on the network of store.
func NewCredential(store *directory.Store, token [TokenSize]byte) Credential {
	return Credential{IdentityKey: store.Network.IdentityKey(directory.Moderation), Token: token, Addresses: ListAddresses(store)}
}

// ListAddresses returns the public address of each of moderation's replicas.
func ListAddresses(store *directory.Store) (addresses []string) {
	topology := store.Topology(directory.Moderation)
	for _, name := range topology.Control {
		addresses = append(addresses, topology.FindNode(name).PublicAddress)
	}
	return addresses
}

// DeriveAdminToken returns the administrator's token from moderation's private identity key.
func DeriveAdminToken(identityKey ed25519.PrivateKey) [TokenSize]byte {
	return symmetric.ComputeMAC(identityKey.Seed(), []byte(labelAdminToken))
}

// Encode returns the credential as a text code.
func (c Credential) Encode() string {
	return textcode.Encode(textcode.ModeratorCredential, credentialVersion,
		slices.Concat([]byte(c.IdentityKey), c.Token[:], []byte(strings.Join(c.Addresses, " "))))
}

// ParseCredential is the inverse of Credential.Encode, with the tolerance of textcode.Decode.
func ParseCredential(text string) (Credential, error) {
	payload, err := textcode.Decode(textcode.ModeratorCredential, credentialVersion, text)
	if err != nil {
		return Credential{}, err
	}
	if len(payload) < credentialHeaderSize {
		return Credential{}, errors.New("this moderator credential is malformed: ask the administrator for a new one")
	}
	return Credential{
		IdentityKey: slices.Clip(payload[:ed25519.PublicKeySize]),
		Token:       [TokenSize]byte(payload[ed25519.PublicKeySize:]),
		Addresses:   strings.Fields(string(payload[credentialHeaderSize:])),
	}, nil
}
