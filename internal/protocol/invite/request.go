package invite

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/crypto/curvebatch"
	"hushmarket.example/hush/internal/crypto/sealbox"
	"hushmarket.example/hush/internal/protocol/directory"
)

const (
	// SealedRequestSize is the size of every valid request.
	SealedRequestSize = sealbox.Overhead + requestSize
	// MaxRequestsPerFrame bounds one frame to the entry, and MaxRequestsPerCall one call to moderation.
	MaxRequestsPerFrame = 256
	MaxRequestsPerCall  = 1024

	// The label carries the format version.
	labelRequest = "hush/v1/join-request\x00"
	// The plaintext is secret || member key || the member key's signature over both.
	signedSize  = secretSize + ed25519.PublicKeySize
	requestSize = signedSize + ed25519.SignatureSize
)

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
		if len(plaintext) == requestSize {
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
		}
	}
	return requests
}

func encodeContext(network *directory.Network) []byte {
	return slices.Concat([]byte(labelRequest), network.ID[:])
}
