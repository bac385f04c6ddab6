package channel

import (
	"crypto/aes"
	"encoding/binary"
	"slices"

	"hushmarket.example/hush/internal/crypto/symmetric"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/onion"
)

// OrdinalCount is the number of independent hints that a channel has in each round: one AES block. A
// writer uses them in turn, so a reader counts the writes by counting its hints. Further writes repeat
// a hint, which the index lists once, and the reader learns of them from its first reply.
const OrdinalCount = aes.BlockSize / onion.HintSize

// dailyFlag is XORed with the hint of a write to a daily mailbox.
const dailyFlag = 1

type keystream [aes.BlockSize]byte

// HintKey computes and recognizes the hints of one channel.
type HintKey [16]byte

// DeriveHintKey returns the channel's hint key.
func (k Key) DeriveHintKey() HintKey {
	key := symmetric.ComputeMAC(k[:], []byte(labelHint))
	return HintKey(key[:])
}

// fillKeystreams writes the keystreams of consecutive rounds to output.
func (k HintKey) fillKeystreams(output []byte, firstRound uint64) {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], firstRound)
	clear(output)
	symmetric.XORKeyStream(k, counter, output)
}

// ComputeHint returns the hint of the write with the given ordinal in round.
func (k HintKey) ComputeHint(round uint64, ordinal int, isDaily bool) [onion.HintSize]byte {
	var stream keystream
	k.fillKeystreams(stream[:], round)
	hint := [onion.HintSize]byte(stream[ordinal*onion.HintSize:])
	if isDaily {
		hint[onion.HintSize-1] ^= dailyFlag
	}
	return hint
}

// A Matcher computes the keystreams of windowRounds rounds at a time, or of longWindowRounds for a long
// index. Each window costs a key expansion for every channel.
const (
	windowRounds     = 16
	longWindowRounds = 256
)

// Matcher searches indexes for the hints of a list of channels. The zero value has no channels.
type Matcher struct {
	keys []HintKey
	// streams is empty, or holds the keystreams of one window of rounds from firstRound, by round and
	// then by key. A round thus reads adjacent bytes.
	streams    []keystream
	firstRound uint64
	isLong     bool
}

// PrepareIndex says how many rounds the next calls of Match cover. It affects only speed and memory.
func (m *Matcher) PrepareIndex(roundCount int) {
	if isLong := roundCount >= longWindowRounds; isLong != m.isLong {
		m.isLong, m.streams = isLong, nil
	}
}

// AppendKey adds a channel to the end of the list.
func (m *Matcher) AppendKey(key HintKey) { m.keys, m.streams = append(m.keys, key), nil }

// DeleteKey removes the channel at index.
func (m *Matcher) DeleteKey(index int) {
	m.keys, m.streams = slices.Delete(m.keys, index, index+1), nil
}

// Match calls handleMatch for each of round's sorted, concatenated hints that belongs to a channel. A
// foreign hint matches a given channel with probability 2^-29. A hint with dropped bits is a daily mailbox's, and matches more often.
func (m *Matcher) Match(index directory.RoundHints, handleMatch func(keyIndex int, isDaily bool)) {
	round, hints, keyCount := index.Round, index.Hints, len(m.keys)
	if keyCount == 0 {
		return
	}
	if len(m.streams) == 0 || round < m.firstRound || round-m.firstRound >= uint64(len(m.streams)/keyCount) {
		roundCount := windowRounds
		if m.isLong {
			roundCount = longWindowRounds
		}
		m.firstRound, m.streams = round, slices.Grow(m.streams[:0], roundCount*keyCount)[:roundCount*keyCount]
		window := make([]byte, roundCount*aes.BlockSize)
		for keyIndex, key := range m.keys {
			key.fillKeystreams(window, round)
			for offset := range roundCount {
				m.streams[offset*keyCount+keyIndex] = keystream(window[offset*aes.BlockSize:])
			}
		}
	}
	// Building the filter costs about as much as searching for one key in every 8 hints.
	var filter hintFilter
	isFiltered := keyCount > len(hints)/(8*onion.HintSize)
	if isFiltered {
		filter.addHints(hints)
	}
	streams := m.streams[int(round-m.firstRound)*keyCount:][:keyCount]
	for keyIndex := range streams {
		if stream := &streams[keyIndex]; !isFiltered || filter.mayMatch(stream) {
			stream.findHints(hints, index.DroppedBits, func(isDaily bool) { handleMatch(keyIndex, isDaily) })
		}
	}
}

// hintFilter has a bit for each value of 12 of a hint's first 16 bits, which dailyFlag does not affect.
type hintFilter [64]uint64

func (f *hintFilter) addHints(hints []byte) {
	for ; len(hints) >= onion.HintSize; hints = hints[onion.HintSize:] {
		f[hints[0]%64] |= 1 << (hints[1] % 64)
	}
}

func (f *hintFilter) mayMatch(s *keystream) bool {
	return (f[s[0]%64]>>(s[1]%64)|f[s[4]%64]>>(s[5]%64)|f[s[8]%64]>>(s[9]%64)|f[s[12]%64]>>(s[13]%64))&1 != 0
}

func (s *keystream) findHints(hints []byte, droppedBits uint8, handleMatch func(isDaily bool)) {
	ignoredBits := (uint32(1)<<droppedBits - 1) | dailyFlag
	for offset := 0; offset < len(s); offset += onion.HintSize {
		expected := binary.BigEndian.Uint32(s[offset:])
		for rest := skipLesserHints(hints, expected&^ignoredBits); len(rest) > 0; rest = rest[onion.HintSize:] {
			difference := binary.BigEndian.Uint32(rest) ^ expected
			if difference > ignoredBits {
				break
			}
			handleMatch(difference == dailyFlag || droppedBits > 0)
		}
	}
}

// skipLesserHints is a binary search without branches on the hints, which are unpredictable.
func skipLesserHints(hints []byte, limit uint32) []byte {
	start := 0
	for count := len(hints) / onion.HintSize; count > 0; count /= 2 {
		middle := binary.BigEndian.Uint32(hints[(start+count/2)*onion.HintSize:])
		isLessMask := int((int64(middle) - int64(limit)) >> 63)
		start += (count - count/2) & isLessMask
	}
	return hints[start*onion.HintSize:]
}
