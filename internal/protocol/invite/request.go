package invite

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/curvebatch"
	"hushmarket.example/hush/internal/crypto/ratelimit"
	"hushmarket.example/hush/internal/crypto/sealbox"
	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	// SealedRequestSize is the size of a request without a priority key.
	SealedRequestSize = sealbox.Overhead + requestSize
	// MaxRequestsPerFrame bounds one frame to the entry, and MaxRequestsPerCall one call to moderation.
	MaxRequestsPerFrame = 256
	MaxRequestsPerCall  = 1024

	// The label carries the format version.
	labelRequest = "hush/v1/join-request\x00"
	// The plaintext is secret || member key || priority key or nothing || the member key's signature over those.
	priorityKeyOffset = secretSize + ed25519.PublicKeySize
	requestSize       = priorityKeyOffset + ed25519.SignatureSize
)

// Request is an opened join request, whose sender has proved possession of MemberKey.
type Request struct {
	Secret    Secret
	MemberKey [32]byte
	// PriorityKey is the ratelimit.Holder's key for which the member asks a credential, or nil.
	PriorityKey []byte
}

// HasValidSize reports whether sealed has the size of a request, with or without a priority key.
func HasValidSize(sealed []byte) bool { return isRequestSize(len(sealed) - sealbox.Overhead) }

func isRequestSize(size int) bool {
	return size == requestSize || size == requestSize+ratelimit.HolderKeySize
}

// SealRequest returns a request to certify memberKey, which only moderation can open.
// recipient should be the newest directory of the current round.
func SealRequest(network *directory.Network, recipient *directory.Directory, secret Secret, memberKey ed25519.PrivateKey) ([]byte, error) {
	return SealPriorityRequest(network, recipient, secret, memberKey, nil)
}

// SealPriorityRequest is SealRequest, and also asks for a credential for priorityKey. A member needs no secret for that.
func SealPriorityRequest(network *directory.Network, recipient *directory.Directory, secret Secret, memberKey ed25519.PrivateKey, priorityKey []byte) ([]byte, error) {
	context, fields := encodeContext(network), slices.Concat(secret[:], []byte(memberKey[ed25519.SeedSize:]), priorityKey)
	signature := ed25519.Sign(memberKey, slices.Concat(context, fields))
	var ephemeralSecret [32]byte
	rand.Read(ephemeralSecret[:])
	return sealbox.Seal(recipient, ephemeralSecret, context, append(fields, signature...))
}

// OpenRequests decrypts and verifies requests. The result is nil for one that is malformed, altered,
// or not signed by its member key.
func OpenRequests(network *directory.Network, findKeys sealbox.KeyFinder, sealed [][]byte) []*Request {
	var (
		context    = encodeContext(network)
		plaintexts = sealbox.OpenBatch(findKeys, slices.Repeat([][]byte{context}, len(sealed)), sealed)
		indexes    []int
		memberKeys [][32]byte
		statements [][]byte
		signatures [][ed25519.SignatureSize]byte
	)
	for index, plaintext := range plaintexts {
		if signedSize := len(plaintext) - ed25519.SignatureSize; isRequestSize(len(plaintext)) {
			indexes, memberKeys = append(indexes, index), append(memberKeys, [32]byte(plaintext[secretSize:]))
			statements = append(statements, slices.Concat(context, plaintext[:signedSize]))
			signatures = append(signatures, [ed25519.SignatureSize]byte(plaintext[signedSize:]))
		}
	}
	isValid, requests := make([]bool, len(indexes)), make([]*Request, len(sealed))
	curvebatch.Verify(isValid, memberKeys, statements, signatures)
	for candidate, index := range indexes {
		if isValid[candidate] && franking.ValidatePublicKey(memberKeys[candidate]) == nil {
			requests[index] = &Request{Secret: Secret(plaintexts[index]), MemberKey: memberKeys[candidate]}
			if plaintext := plaintexts[index]; len(plaintext) > requestSize {
				requests[index].PriorityKey = plaintext[priorityKeyOffset:][:ratelimit.HolderKeySize]
			}
		}
	}
	return requests
}

func encodeContext(network *directory.Network) []byte {
	return slices.Concat([]byte(labelRequest), network.ID[:])
}
