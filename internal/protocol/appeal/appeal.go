// Package appeal holds the messages between a suspended member and moderation. The entry relays them, outside the mix, and
// can neither read nor alter them. Each direction has one size.
//
//	request = Box(moderation_key, member key (32) || reply key (32) || Pad(AppealRequest) || the member key's signature over those)
//	reply   = SIV(reply key, Pad(AppealStatus))
//	Pad(m)  = length (2) || m || zeros
//
// The package does no I/O and reads no clock.
package appeal

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/base/textfold"
	"hushmarket.example/hush/internal/crypto/sealbox"
	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

const (
	// MaxTextSize bounds an appeal and its answer, in bytes.
	MaxTextSize = 3000
	// RequestSize is the size of a sealed request.
	RequestSize = sealbox.Overhead + signedSize + ed25519.SignatureSize

	// A message has at most one text, because the appeal's is erased when it is answered.
	paddedSize = MaxTextSize + 128
	keySize    = 32
	signedSize = 2*keySize + paddedSize

	// The labels carry the format version.
	labelRequest = "hush/v1/appeal-request\x00"
	labelReply   = "hush/v1/appeal-reply\x00"
)

var errInvalidReply = errors.New("the reply to the appeal request is not from moderation")

// CheckText returns nil if text can be an appeal or an answer.
func CheckText(text string) error {
	switch {
	case len(text) > MaxTextSize:
		return fmt.Errorf("the text has %d bytes, and the limit is %d", len(text), MaxTextSize)
	case !utf8.ValidString(text):
		return errors.New("the text is not valid UTF-8")
	case !textfold.HasVisibleCharacter(text):
		return errors.New("the text is empty")
	}
	return nil
}

// ReplyKey is random for each request.
type ReplyKey [keySize]byte

// Request is an opened request, whose sender has proved possession of MemberKey. Its text, if it has one, passes CheckText.
type Request struct {
	*hushpb.AppealRequest
	MemberKey [keySize]byte
	ReplyKey  ReplyKey
}

// SealRequest returns RequestSize bytes. The text of request must be empty or pass CheckText.
func SealRequest(
	network *directory.Network, recipient *directory.Directory, memberKey ed25519.PrivateKey, request *hushpb.AppealRequest,
) (sealed []byte, replyKey ReplyKey, err error) {
	var ephemeralSecret [32]byte
	rand.Read(ephemeralSecret[:])
	rand.Read(replyKey[:])
	context, fields := encodeContext(network), slices.Concat([]byte(memberKey[ed25519.SeedSize:]), replyKey[:], padMessage(request))
	signature := ed25519.Sign(memberKey, slices.Concat(context, fields))
	sealed, err = sealbox.Seal(recipient, ephemeralSecret, context, append(fields, signature...))
	return sealed, replyKey, err
}

// OpenRequest returns nil for a request that is malformed, altered, or not signed by its member key.
func OpenRequest(network *directory.Network, findKeys sealbox.KeyFinder, sealed []byte) *Request {
	if len(sealed) != RequestSize {
		return nil
	}
	context := encodeContext(network)
	plaintext := sealbox.OpenBatch(findKeys, [][]byte{context}, [][]byte{sealed})[0]
	if plaintext == nil {
		return nil
	}
	opened := &Request{new(hushpb.AppealRequest), [keySize]byte(plaintext), ReplyKey(plaintext[keySize:])}
	if franking.ValidatePublicKey(opened.MemberKey) != nil ||
		!ed25519.Verify(opened.MemberKey[:], slices.Concat(context, plaintext[:signedSize]), plaintext[signedSize:]) ||
		!parsePadded(plaintext[2*keySize:signedSize], opened.AppealRequest) || opened.Text != "" && CheckText(opened.Text) != nil {
		return nil
	}
	return opened
}

// SealReply returns the reply to the request that holds k.
func (k ReplyKey) SealReply(status *hushpb.AppealStatus) []byte {
	sealed := append(make([]byte, symmetric.Overhead), padMessage(status)...)
	symmetric.Seal(k, []byte(labelReply), sealed)
	return sealed
}

// OpenReply reverses SealReply.
func (k ReplyKey) OpenReply(sealed []byte) (*hushpb.AppealStatus, error) {
	status := new(hushpb.AppealStatus)
	if padded, ok := symmetric.Open(k, []byte(labelReply), slices.Clone(sealed)); !ok || !parsePadded(padded, status) {
		return nil, errInvalidReply
	}
	return status, nil
}

func padMessage(message proto.Message) []byte {
	encoded := hushpb.Marshal(message)
	padded := append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded...)
	return append(padded, make([]byte, max(paddedSize-len(padded), 0))...)
}

func parsePadded(padded []byte, message proto.Message) bool {
	if len(padded) != paddedSize {
		return false
	}
	size, rest := int(binary.BigEndian.Uint16(padded)), padded[2:]
	return size <= len(rest) && proto.Unmarshal(rest[:size], message) == nil
}

func encodeContext(network *directory.Network) []byte {
	return slices.Concat([]byte(labelRequest), network.ID[:])
}
