package client

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"iter"
	"maps"
	"slices"
	"strings"
)

// identifier is the ID of a conversation, message, link, report or notice. The zero value means none.
type identifier [8]byte

func generateIdentifier() (id identifier) {
	rand.Read(id[:])
	return id
}

// deriveIdentifier returns the ID of data. A message's ID is that of its envelope.
func deriveIdentifier(data []byte) identifier {
	hash := sha256.New()
	hash.Write([]byte("hush/v1/identifier\x00"))
	hash.Write(data)
	return identifier(hash.Sum(make([]byte, 0, sha256.Size)))
}

// parseIdentifier returns the zero identifier if text is not an ID.
func parseIdentifier(text string) (id identifier) {
	if decoded, err := hex.DecodeString(strings.TrimSpace(text)); err == nil && len(decoded) == len(id) {
		return identifier(decoded)
	}
	return id
}

func (id identifier) isZero() bool { return id == identifier{} }

func (id identifier) String() string {
	if id.isZero() {
		return ""
	}
	return hex.EncodeToString(id[:])
}

// scanByID is a range over values in the order of their IDs, so that the result of a run depends only on its random numbers.
func scanByID[T any](values map[identifier]T) iter.Seq2[identifier, T] {
	return func(yield func(identifier, T) bool) {
		if len(values) == 0 { // An idle round must not allocate.
			return
		}
		for _, id := range slices.SortedFunc(maps.Keys(values), func(a, b identifier) int { return bytes.Compare(a[:], b[:]) }) {
			if value, isFound := values[id]; isFound && !yield(id, value) {
				return
			}
		}
	}
}

// appendBounded appends value, and drops the oldest values beyond maxCount.
func appendBounded[T any](values []T, value T, maxCount int) []T {
	return append(values[max(len(values)+1-maxCount, 0):], value)
}
