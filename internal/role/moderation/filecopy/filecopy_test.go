package filecopy

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// fakeStore holds the copies of one file.
type fakeStore struct {
	plaintext               []byte
	seeds                   []rendition.Seed
	chunks                  map[Address][]byte
	callCount, addressCount int
}

// addCopy stores each chunk as alter returns it.
func (s *fakeStore) addCopy(alter func(isLast bool, chunk []byte) []byte) {
	seed := rendition.NewSeed()
	sealed := testutil.RequireValue(rendition.Seal(seed, s.plaintext))
	assembly := testutil.RequireValue(rendition.NewAssembly(sealed.Descriptor, sealed.Locator))
	for index, operation := range sealed.Operations {
		s.chunks[assembly.BuildRead(index*onion.ChunkBlockCount).Address] = alter(index == len(sealed.Operations)-1, operation.Body)
	}
	s.seeds = append(s.seeds, seed)
}

func (s *fakeStore) findCopy() (plaintext []byte, wrongCount int, err error) {
	remaining := s.seeds
	return Search{
		Descriptor: rendition.Descriptor{Size: len(s.plaintext), Digest: sha256.Sum256(s.plaintext)},
		NextSeeds: func(count int) (seeds []rendition.Seed, _ error) {
			count = min(count, len(remaining))
			seeds, remaining = remaining[:count], remaining[count:]
			return seeds, nil
		},
		ReadChunks: func(_ context.Context, addresses []Address) (map[Address][]byte, error) {
			s.callCount, s.addressCount = s.callCount+1, s.addressCount+len(addresses)
			return s.chunks, nil
		},
	}.FindCopy(context.Background())
}

func replaceLastChunk(replace func([]byte) []byte) func(bool, []byte) []byte {
	return func(isLast bool, chunk []byte) []byte {
		if isLast {
			return replace(chunk)
		}
		return chunk
	}
}

var alterations = map[string]func(bool, []byte) []byte{
	"correct":   func(_ bool, chunk []byte) []byte { return chunk },
	"missing":   func(bool, []byte) []byte { return nil },
	"partial":   replaceLastChunk(func([]byte) []byte { return nil }),
	"truncated": replaceLastChunk(func(chunk []byte) []byte { return chunk[:1] }),
	"swapped":   replaceLastChunk(func(chunk []byte) []byte { return append([]byte{^chunk[0]}, chunk[1:]...) }),
}

func TestOnlyACorrectCopyIsReturned(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := &fakeStore{plaintext: bytes.Repeat([]byte{7}, rapid.IntRange(1, 3*onion.ChunkSize).Draw(t, "size")),
			chunks: map[Address][]byte{}}
		kinds := rapid.SliceOfN(rapid.SampledFrom([]string{"correct", "missing", "partial", "truncated", "swapped"}), 0, 8).Draw(t, "copies")
		for _, kind := range kinds {
			store.addCopy(alterations[kind])
		}
		var expected []byte
		if index := slices.Index(kinds, "correct"); index >= 0 {
			expected, kinds = store.plaintext, kinds[:index]
		}
		expectedWrongCount := len(slices.DeleteFunc(kinds, func(kind string) bool { return kind != "swapped" }))
		if plaintext, wrongCount, err := store.findCopy(); err != nil || !bytes.Equal(plaintext, expected) || wrongCount != expectedWrongCount {
			t.Fatalf("got %d bytes, %d wrong copies and %v; expected %d and %d", len(plaintext), wrongCount, err, len(expected), expectedWrongCount)
		}
	})
}

func TestMissingCopyCostsOneAddress(t *testing.T) {
	const missingCount, chunkCount = 5000, 10
	store := &fakeStore{plaintext: make([]byte, chunkCount*onion.ChunkSize), chunks: map[Address][]byte{}}
	for range missingCount {
		store.seeds = append(store.seeds, rendition.NewSeed())
	}
	store.addCopy(alterations["correct"])
	if plaintext, _, err := store.findCopy(); plaintext == nil || store.callCount > 15 || store.addressCount != missingCount+1+chunkCount {
		t.Errorf("got %d bytes and %v, in %d calls with %d addresses", len(plaintext), err, store.callCount, store.addressCount)
	}
}
