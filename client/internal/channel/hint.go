package channel

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"sort"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/symmetric"
	"hushmarket.example/hush/onion"
)

// OrdinalCount is the number of independent hints that a channel has in each round. A writer gives
// each of its writes a different ordinal, so a reader counts the writes by counting its hints.
const OrdinalCount = directory.MaxSlotsPerRound

// The last byte of a hint, once unmasked, is 0 for a ten-minute mailbox. For a daily mailbox, which
// may have several writers, it is dailyFlag and seven random bits that keep their hints distinct.
const dailyFlag = 0x80

type keystream [OrdinalCount * onion.HintSize]byte

// HintKey computes and recognizes the hints of one channel.
type HintKey struct{ block cipher.Block }

// DeriveHintKey returns the channel's hint key.
func (k Key) DeriveHintKey() HintKey {
	key := symmetric.ComputeMAC(k[:], []byte(labelHint))
	block, err := aes.NewCipher(key[:16])
	if err != nil {
		panic(err) // Unreachable: the key size is fixed.
	}
	return HintKey{block}
}

func (k HintKey) fillKeystream(stream *keystream, round uint64) {
	for offset := 0; offset < len(stream); offset += aes.BlockSize {
		binary.BigEndian.PutUint64(stream[offset:], round)
		binary.BigEndian.PutUint64(stream[offset+8:], uint64(offset/aes.BlockSize))
	}
	for offset := 0; offset < len(stream); offset += aes.BlockSize {
		k.block.Encrypt(stream[offset:], stream[offset:])
	}
}

// ComputeHint returns the hint of the write with the given ordinal in round.
func (k HintKey) ComputeHint(round uint64, ordinal int, isDaily bool) [onion.HintSize]byte {
	var stream keystream
	k.fillKeystream(&stream, round)
	hint := [onion.HintSize]byte(stream[ordinal*onion.HintSize:])
	if isDaily {
		var random [1]byte
		rand.Read(random[:])
		hint[onion.HintSize-1] ^= dailyFlag | random[0]
	}
	return hint
}

// Matcher searches the hints of one round for those of many channels. The zero value has no hints.
type Matcher struct {
	round uint64
	hints []byte
	// filter has the bit set for the first 12 bits of each hint.
	filter [64]uint64
	stream keystream
}

// Reset loads the sorted, concatenated hints of round.
func (m *Matcher) Reset(round uint64, hints []byte) {
	m.round, m.hints = round, hints
	clear(m.filter[:])
	for ; len(hints) >= onion.HintSize; hints = hints[onion.HintSize:] {
		prefix := binary.BigEndian.Uint32(hints)
		m.filter[prefix>>26] |= 1 << (prefix >> 20 & 63)
	}
}

// Match calls handleMatch for each hint that belongs to key. A foreign hint matches with probability 2^-29.
func (m *Matcher) Match(key HintKey, handleMatch func(isDaily bool)) {
	key.fillKeystream(&m.stream, m.round)
	hintCount := len(m.hints) / onion.HintSize
	getPrefix := func(i int) uint32 { return binary.BigEndian.Uint32(m.hints[i*onion.HintSize:]) }
	for offset := 0; offset < len(m.stream); offset += onion.HintSize {
		prefix := binary.BigEndian.Uint32(m.stream[offset:])
		if m.filter[prefix>>26]&(1<<(prefix>>20&63)) == 0 {
			continue
		}
		i := sort.Search(hintCount, func(i int) bool { return getPrefix(i) >= prefix })
		for ; i < hintCount && getPrefix(i) == prefix; i++ {
			if last := m.hints[(i+1)*onion.HintSize-1] ^ m.stream[offset+onion.HintSize-1]; last == 0 || last >= dailyFlag {
				handleMatch(last != 0)
			}
		}
	}
}
