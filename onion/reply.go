package onion

import (
	"encoding/binary"
	"errors"
	"fmt"

	"hushmarket.example/hush/internal/base/strided"
	"hushmarket.example/hush/internal/crypto/symmetric"
)

// ReplyKeySize is the size of a ReplyKey.
const ReplyKeySize = 32

// ReplyKey is the secret that a client shares with one hop for one onion's reply.
type ReplyKey = [ReplyKeySize]byte

// ReplyKeys holds each position's reply key for one onion.
type ReplyKeys [HopCount]ReplyKey

// ErrInvalidReply means that a reply is filler or was altered. It says nothing
// about whether the operation took effect.
var ErrInvalidReply = errors.New("onion: reply is not authentic")

// SealReplies is the exit's reply step. It pads results[i], a compact result
// from [Layout.AppendResult], and seals it under keys[i]. An empty results[i]
// stands for ResultNone. The replies are written consecutively to replies,
// ReplySize bytes each.
//
// The encryption is deterministic and misuse-resistant: two different results
// under one key do not let another hop forge a third.
func (l Layout) SealReplies(keys []ReplyKey, results [][]byte, replies []byte) error {
	return l.SealRepliesAsOf(0, keys, results, replies)
}

// SealRepliesAsOf is SealReplies for any class. In ClassRead, every reply states asOf.
func (l Layout) SealRepliesAsOf(asOf uint64, keys []ReplyKey, results [][]byte, replies []byte) error {
	if len(results) != len(keys) {
		return fmt.Errorf("onion: got %d results for %d keys", len(results), len(keys))
	}
	outputs, err := strided.NewView(replies, len(keys), l.ReplySize(), l.ReplySize())
	if err != nil {
		return fmt.Errorf("onion: replies: %w", err)
	}
	for _, result := range results {
		if len(result) > l.MaxResultSize() {
			return fmt.Errorf("onion: result has %d bytes, the limit is %d", len(result), l.MaxResultSize())
		}
	}
	label, header := []byte(labelReply), binary.BigEndian.AppendUint64(nil, asOf)[:l.getAsOfSize()]
	symmetric.SealBatch(len(keys), func(i int) (key ReplyKey, associatedData, reply []byte) {
		plaintext := outputs.At(i)[symmetric.Overhead:]
		plaintext = plaintext[copy(plaintext, header):]
		clear(plaintext[copy(plaintext, results[i]):])
		return keys[i], label, outputs.At(i)
	})
	return nil
}

// WrapReplies is the reply step of positions 1 to 4. replies holds len(keys)
// consecutive replies, and reply i is encrypted in place under keys[i].
//
// A hop must release at most one reply under a key: the XOR of two would link
// its input to its output.
func (l Layout) WrapReplies(keys []ReplyKey, replies []byte) error {
	outputs, err := strided.NewView(replies, len(keys), l.ReplySize(), l.ReplySize())
	if err != nil {
		return fmt.Errorf("onion: replies: %w", err)
	}
	for i, key := range keys {
		applyStreamLayer(key, outputs.At(i))
	}
	return nil
}

// FillReply overwrites reply with deterministic filler, which no other hop can
// distinguish from a real reply. fillerKey is a secret of the hop for one round;
// its use is domain-separated, so it may be the hop's general round key. index
// must differ for every input of the round, across all partitions.
func FillReply(fillerKey [32]byte, index uint64, reply []byte) {
	clear(reply)
	applyStreamLayer(symmetric.ComputeMAC(fillerKey[:], []byte(labelFiller), binary.BigEndian.AppendUint64(nil, index)), reply)
}

// OpenReply decrypts reply in place and returns the result, which may alias reply.
// It overwrites reply even if it fails. The error is ErrInvalidReply, or
// ErrMalformedResult if the exit sealed an invalid encoding.
//
// reply may be cut to ShortReplySize bytes. It is then authentic only if the missing bytes were padding.
func (l Layout) OpenReply(keys ReplyKeys, reply []byte) (Result, error) {
	if len(reply) != l.ReplySize() && len(reply) != l.ShortReplySize() {
		return Result{}, ErrInvalidReply
	}
	for _, key := range keys[:HopCount-1] {
		applyStreamLayer(key, reply)
	}
	if len(reply) < l.ReplySize() {
		reply = l.restorePadding(keys[HopCount-1], reply)
	}
	plaintext, ok := symmetric.Open(keys[HopCount-1], []byte(labelReply), reply)
	if !ok {
		return Result{}, ErrInvalidReply
	}
	encoded, padding, err := l.SplitResult(plaintext[l.getAsOfSize():])
	if err != nil || !isAllZero(padding) {
		return Result{}, ErrMalformedResult
	}
	var result Result
	if err = l.ParseResult(encoded, &result); l.getAsOfSize() > 0 {
		result.AsOf = binary.BigEndian.Uint64(plaintext)
	}
	return result, err
}

// restorePadding returns the exit's whole reply that starts with prefix, if the rest of its plaintext is zero.
func (l Layout) restorePadding(key ReplyKey, prefix []byte) []byte {
	reply := make([]byte, l.ReplySize())
	symmetric.XORKeyStream([16]byte(key[:16]), [symmetric.Overhead]byte(prefix), reply[symmetric.Overhead:])
	copy(reply, prefix)
	return reply
}

// applyStreamLayer adds or removes a layer. key is an AES-128 key and an IV.
func applyStreamLayer(key ReplyKey, reply []byte) {
	symmetric.XORKeyStream([16]byte(key[:16]), [16]byte(key[16:]), reply)
}
