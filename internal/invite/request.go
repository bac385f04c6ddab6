package invite

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"slices"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/sealbox"
)

const (
	// The label carries the format version.
	labelRequest = "hush/v1/join-request\x00"
	// The plaintext is secret || member key || the member key's signature over both.
	signedSize  = secretSize + ed25519.PublicKeySize
	requestSize = signedSize + ed25519.SignatureSize
)

// ErrInvalidRequest means that a join request is malformed, altered, or not signed by its member key.
var ErrInvalidRequest = errors.New("the join request is invalid")

// Request is an opened join request, whose sender has proved possession of MemberKey.
type Request struct {
	Secret    Secret
	MemberKey [32]byte
}

// SealRequest returns a request to certify memberKey, which only moderation can open.
// recipient should be the newest directory of the current round.
func SealRequest(network *directory.Network, recipient *directory.Directory, secret Secret, memberKey ed25519.PrivateKey) ([]byte, error) {
	context, fields := encodeContext(network), slices.Concat(secret[:], []byte(memberKey[ed25519.SeedSize:]))
	signature := ed25519.Sign(memberKey, slices.Concat(context, fields))
	var ephemeralSecret [32]byte
	rand.Read(ephemeralSecret[:])
	return sealbox.Seal(recipient, ephemeralSecret, context, append(fields, signature...))
}

// OpenRequest decrypts and verifies a request. keys are moderation's keys for sealbox.ParseEpoch(sealed).
func OpenRequest(network *directory.Network, keys []sealbox.KeyPair, sealed []byte) (Request, error) {
	if len(sealed) != sealbox.Overhead+requestSize {
		return Request{}, ErrInvalidRequest
	}
	context := encodeContext(network)
	plaintext, err := sealbox.Open(keys, context, sealed)
	if err != nil {
		return Request{}, ErrInvalidRequest
	}
	request := Request{Secret: Secret(plaintext), MemberKey: [32]byte(plaintext[secretSize:])}
	if franking.ValidatePublicKey(request.MemberKey) != nil ||
		!ed25519.Verify(request.MemberKey[:], slices.Concat(context, plaintext[:signedSize]), plaintext[signedSize:]) {
		return Request{}, ErrInvalidRequest
	}
	return request, nil
}

func encodeContext(network *directory.Network) []byte {
	return slices.Concat([]byte(labelRequest), network.ID[:])
}
