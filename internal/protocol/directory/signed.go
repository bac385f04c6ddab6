package directory

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/crypto/curvebatch"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// keySize is the size of Ed25519 and X25519 public keys.
const keySize = 32

func haveKeySize(keys ...[]byte) bool {
	for _, key := range keys {
		if len(key) != keySize {
			return false
		}
	}
	return true
}

// Sign encodes and signs message. The result is deterministic.
func (n *Network) Sign(identityKey ed25519.PrivateKey, message proto.Message) *hushpb.Signed {
	return SignBatch(n, identityKey, []proto.Message{message})[0]
}

// SignBatch returns network.Sign of each message. Eight signatures can cost as little as one.
func SignBatch[M proto.Message](network *Network, identityKey ed25519.PrivateKey, messages []M) []*hushpb.Signed {
	signed, digests := make([]*hushpb.Signed, len(messages)), make([][]byte, len(messages))
	signatures := make([][ed25519.SignatureSize]byte, len(messages))
	for index, message := range messages {
		signed[index] = &hushpb.Signed{Payload: hushpb.Marshal(message), Signature: signatures[index][:]}
		digests[index] = network.hashDocument(message, signed[index].Payload)
	}
	curvebatch.Sign(signatures, slices.Repeat([]ed25519.PrivateKey{identityKey}, len(messages)), digests)
	return signed
}

// Verify checks that signer signed a message of this type on this network, and decodes it into message.
func (n *Network) Verify(signer Operator, signed *hushpb.Signed, message proto.Message) error {
	if signer < Entry || signer > Moderation ||
		!verifySignature(n.IdentityKey(signer), n.hashDocument(message, signed.GetPayload()), signed.GetSignature()) {
		return fmt.Errorf("%s has no valid signature of %s", proto.MessageName(message).Name(), FormatOperator(signer))
	}
	return proto.Unmarshal(signed.Payload, message)
}

// verifySignature applies ZIP 215. key is an operator's, so there are few.
func verifySignature(key ed25519.PublicKey, digest, signature []byte) bool {
	var valid [1]bool
	if len(signature) == ed25519.SignatureSize {
		curvebatch.VerifyFrequent(valid[:], [][keySize]byte{[keySize]byte(key)}, [][]byte{digest}, [][ed25519.SignatureSize]byte{[ed25519.SignatureSize]byte(signature)})
	}
	return valid[0]
}

func (n *Network) hashDocument(message proto.Message, payload []byte) []byte {
	hash := sha256.New()
	hash.Write([]byte("hush/v1/document/" + proto.MessageName(message) + "\x00"))
	hash.Write(n.ID[:])
	hash.Write(payload)
	return hash.Sum(nil)
}
