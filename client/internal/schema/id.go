package schema

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"iter"
	"maps"
	"slices"
	"strings"

	"hushmarket.example/hush/client/internal/account"
)

// ID is the ID of a conversation, message, link, report or notice. The zero value means none.
type ID [8]byte

func GenerateID() (id ID) {
	rand.Read(id[:])
	return id
}

// DeriveID returns the ID of data. A message's ID is that of its envelope.
func DeriveID(data []byte) ID {
	hash := sha256.New()
	hash.Write([]byte("hush/v1/identifier\x00"))
	hash.Write(data)
	return ID(hash.Sum(make([]byte, 0, sha256.Size)))
}

// ParseID returns the zero identifier if text is not an ID.
func ParseID(text string) (id ID) {
	if decoded, err := hex.DecodeString(strings.TrimSpace(text)); err == nil && len(decoded) == len(id) {
		return ID(decoded)
	}
	return id
}

func (id ID) IsZero() bool { return id == ID{} }

func (id ID) String() string {
	if id.IsZero() {
		return ""
	}
	return hex.EncodeToString(id[:])
}

// ScanByID is a range over values in the order of their IDs, so that the result of a run depends only on its random numbers.
func ScanByID[T any](values map[ID]T) iter.Seq2[ID, T] {
	return func(yield func(ID, T) bool) {
		if len(values) == 0 { // An idle round must not allocate.
			return
		}
		for _, id := range slices.SortedFunc(maps.Keys(values), func(a, b ID) int { return bytes.Compare(a[:], b[:]) }) {
			if value, isFound := values[id]; isFound && !yield(id, value) {
				return
			}
		}
	}
}

// BuildRegisterKey returns the key of kind whose subject is id.
func (id ID) BuildRegisterKey(kind account.Kind) account.Key {
	return account.NewKey(kind, id[:])
}
