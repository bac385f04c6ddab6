package ratchet

import (
	"bytes"
	"context"
	"slices"

	"go.mau.fi/libsignal/kdf"
	"go.mau.fi/libsignal/keys/chain"
	"go.mau.fi/libsignal/keys/message"
	"go.mau.fi/libsignal/protocol"
	"go.mau.fi/libsignal/session"
	"go.mau.fi/libsignal/state/record"
)

const (
	maxIncompleteChains = 64
	// maxSkippedKeys is the library's limit for one chain.
	maxSkippedKeys = 2000
	// maxEndedChainKeys bounds the state that a peer can cause by overstating the lengths of its chains.
	maxEndedChainKeys = 2 * maxSkippedKeys
)

// decryptWithState decrypts received and returns the new state.
//
// The library keeps the five newest receiving chains, complete or not, so it would lose a message
// that five round trips overtake. This function instead does what the Double Ratchet specification
// says: when a chain ends, it keeps the keys of that chain's missing messages and nothing else.
func decryptWithState(encodedState []byte, received *protocol.SignalMessage) (newState, plaintext []byte, err error) {
	before, err := stateSerializer{}.Deserialize(encodedState)
	if err != nil {
		return nil, nil, err
	}
	header := received.Structure()
	isNewChain := !slices.ContainsFunc(before.ReceiverChains, func(c *record.ChainStructure) bool {
		return bytes.Equal(c.SenderRatchetKeyPublic, header.RatchetKey)
	})
	state, err := record.NewStateFromStructure(before, stateSerializer{edit: func(after *record.StateStructure) {
		lastIndex := len(after.ReceiverChains) - 1
		ended, current := after.ReceiverChains[:lastIndex], after.ReceiverChains[lastIndex]
		if isNewChain && lastIndex > 0 {
			ended = before.ReceiverChains
			endChain(ended[len(ended)-1], header.PreviousCounter+1)
		}
		ended = slices.DeleteFunc(ended, func(c *record.ChainStructure) bool { return len(c.MessageKeys) == 0 })
		after.ReceiverChains = append(selectNewestChains(ended), current)
	}})
	if err != nil {
		return nil, nil, err
	}
	if plaintext, _, err = new(session.Cipher).DecryptWithState(context.Background(), state, received); err != nil {
		return nil, nil, err
	}
	return state.Serialize(), plaintext, nil
}

// selectNewestChains returns the longest suffix of ended within maxIncompleteChains and maxEndedChainKeys.
func selectNewestChains(ended []*record.ChainStructure) []*record.ChainStructure {
	keyCount := 0
	for index, candidate := range slices.Backward(ended) {
		if keyCount += len(candidate.MessageKeys); keyCount > maxEndedChainKeys || len(ended)-index > maxIncompleteChains {
			return ended[index+1:]
		}
	}
	return ended
}

// endChain stores the keys of the unreceived messages of a chain that carried messageCount messages.
func endChain(ended *record.ChainStructure, messageCount uint32) {
	key := chain.NewKeyFromStruct(ended.ChainKey, kdf.DeriveSecrets)
	for ; key.Index() < messageCount && len(ended.MessageKeys) < maxSkippedKeys; key = key.NextKey() {
		ended.MessageKeys = append(ended.MessageKeys, message.NewStructFromKeys(key.MessageKeys()))
	}
	ended.ChainKey = chain.NewStructFromKey(key)
}

// MaySkipOver reports whether decrypting ciphertext can skip over keyCount keys of its chain, or of the previous one.
// It reads only the header, so ciphertext may be truncated. It returns true if that is malformed.
func MaySkipOver(ciphertext []byte, keyCount uint64) bool {
	offset := 1 + 32
	if !IsAnswered(ciphertext) {
		offset = initialHeaderSize + 32
	}
	if len(ciphertext) < offset || ciphertext[0] != typeNormal && ciphertext[0] != typeInitial {
		return true
	}
	counters, _, ok := parseCounters(ciphertext[offset:])
	return !ok || uint64(max(counters[0], counters[1])) > keyCount
}
