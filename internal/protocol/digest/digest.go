// Package digest holds the format of digests, from which a member learns which mailboxes were written while it was away.
// docs/mailbox.md specifies them. The package does no I/O and reads no clock.
//
// A bucket digest lists one bucket's mailboxes, and a group digest those of the broadcast bucket. span.go says which
// ranges of rounds have one, and build.go how they are padded.
package digest

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"

	"hushmarket.example/hush/internal/base/golomb"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/onion"
)

// Numbers fixed by the protocol.
const (
	// Version is that of hushpb.Digest.
	Version = 1
	// TokenSize is the size of a Token.
	TokenSize = aes.BlockSize

	saltSize = 8
	// A bucket digest's hints are below bucketHintLimit.
	bucketHintLimit = 1 << 24
	// A group digest's hints are below groupFalseMatchPeriod times their number. A background member tests hundreds of
	// digests a day, and has few slots to read with, so those up to its span have backgroundFalseMatchPeriod.
	groupFalseMatchPeriod      = 64
	backgroundFalseMatchPeriod = 256
)

const (
	labelToken   = "hush/v1/digest/token\x00"
	labelHintKey = "hush/v1/digest/hint-key\x00"
	labelNoise   = "hush/v1/digest/noise\x00"
)

// A Token stands for an address. Whoever has it can compute the address's hints, and cannot read or write the mailbox.
type Token [TokenSize]byte

// DeriveToken returns the token of address.
func DeriveToken(address [onion.AddressSize]byte) Token {
	hash := sha256.Sum256(append(append(make([]byte, 0, 64), labelToken...), address[:]...))
	return Token(hash[:])
}

// CompareTokens orders tokens by their bytes.
func CompareTokens(a, b Token) int { return bytes.Compare(a[:], b[:]) }

// Hints is the set of mailboxes that a digest lists. It is immutable.
type Hints struct {
	// key and limit map a token to its hint.
	key   [16]byte
	limit uint64
	// values is ascending.
	values       []uint32
	isIncomplete bool
}

func (s Spans) newHints(document *hushpb.Digest) *Hints {
	input := binary.BigEndian.AppendUint64(append([]byte(labelHintKey), document.Salt...), document.FirstRound)
	hash := sha256.Sum256(binary.BigEndian.AppendUint32(input, document.RoundCount))
	hints := &Hints{key: [16]byte(hash[:]), limit: bucketHintLimit, isIncomplete: document.IsIncomplete}
	if document.Bucket == onion.BucketBroadcast {
		period := uint64(groupFalseMatchPeriod)
		if uint64(document.RoundCount) <= backgroundShortCount*s.ShortRounds {
			period = backgroundFalseMatchPeriod
		}
		hints.limit = min(period*uint64(document.HintCount), 1<<32)
	}
	return hints
}

// newCipher is not stored, because its key schedule is as large as a short digest.
func (h *Hints) newCipher() cipher.Block {
	block, _ := aes.NewCipher(h.key[:]) // It fails only for another key size.
	return block
}

// computeHint overwrites token.
func (h *Hints) computeHint(block cipher.Block, token *Token) uint32 {
	block.Encrypt(token[:], token[:])
	return uint32(binary.BigEndian.Uint64(token[:]) % h.limit)
}

// Contains is true for each address that was written in the digest's span, and for each address if the digest is
// incomplete. For another address, it is true in at most 1 of 64 group digests, or with probability Count / 2^24.
func (h *Hints) Contains(address [onion.AddressSize]byte) bool {
	if h.isIncomplete {
		return true
	}
	token := DeriveToken(address)
	_, isFound := slices.BinarySearch(h.values, h.computeHint(h.newCipher(), &token))
	return isFound
}

// Count returns the number of hints, dummies included.
func (h *Hints) Count() int { return len(h.values) }

// Parse validates document, and returns its hints.
func (s Spans) Parse(document *hushpb.Digest) (hints *Hints, err error) {
	if document.Version != Version {
		return nil, fmt.Errorf("a digest has version %d, expected %d", document.Version, Version)
	}
	isGroup, maxRoundCount, runTotal := document.Bucket == onion.BucketBroadcast, s.LongRounds, uint64(0)
	if isGroup {
		maxRoundCount = s.DayRounds
	}
	for _, length := range document.RunLengths {
		runTotal += uint64(length)
	}
	roundCount := uint64(document.RoundCount)
	if roundCount == 0 || roundCount > maxRoundCount || runTotal > roundCount || document.FirstRound > math.MaxInt64 ||
		len(document.Salt) != saltSize || document.HintCount == 0 || document.BucketBits > directory.MaxBucketBits {
		return nil, fmt.Errorf("the digest of %d rounds from %d is malformed", roundCount, document.FirstRound)
	}
	hints = s.newHints(document)
	if hints.values, err = golomb.Decode(document.Hints, int(document.HintCount), hints.limit); err != nil {
		return nil, err
	}
	return hints, nil
}

// GetSpan returns the rounds that document covers.
func GetSpan(document *hushpb.Digest) Span {
	return Span{document.FirstRound, document.FirstRound + uint64(document.RoundCount) - 1}
}

// ScanCommittedRounds yields the committed rounds of a bucket digest, ascending.
func ScanCommittedRounds(document *hushpb.Digest) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		round := document.FirstRound
		for index, length := range document.RunLengths {
			for offset := range uint64(length) * uint64(index%2) {
				if !yield(round + offset) {
					return
				}
			}
			round += uint64(length)
		}
	}
}
