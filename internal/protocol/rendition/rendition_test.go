package rendition_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"hushmarket.example/hush/internal/protocol/rendition"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

func generatePlaintext(size int) []byte {
	plaintext := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(plaintext)
	return plaintext
}

// readPage answers a read as the chunk store does.
func readPage(sealed *rendition.Sealed, assembly *rendition.Assembly, blockIndex, pageBlockCount int) rendition.Page {
	read := assembly.BuildRead(blockIndex)
	index := slices.IndexFunc(sealed.Operations, func(store onion.Operation) bool { return store.ResolveGuard().Address == read.Address })
	rest := sealed.Operations[index].Body[read.StartIndex*onion.ChunkBlockSize:]
	return rendition.Page{BlockIndex: blockIndex, Data: rest[:min(len(rest), pageBlockCount*onion.ChunkBlockSize)]}
}

func newAssembly(sealed *rendition.Sealed) *rendition.Assembly {
	return testutil.RequireValue(rendition.NewAssembly(sealed.Descriptor, sealed.Locator))
}

func TestPagesOfAnyOrderAndSizeGiveThePlaintext(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plaintext := generatePlaintext(rapid.IntRange(1, 4*onion.ChunkSize+1).Draw(t, "size"))
		sealed := testutil.RequireValue(rendition.Seal(rendition.Seed{1}, plaintext))
		assembly := newAssembly(sealed)
		for assembly.CountMissingBytes() > 0 {
			if _, err := assembly.OpenRendition(); !errors.Is(err, rendition.ErrIncomplete) {
				t.Fatalf("an incomplete rendition opens with error %v", err)
			}
			pageBlockCount := rapid.IntRange(1, onion.ChunkBlockCount).Draw(t, "pageBlockCount")
			missing := rapid.Permutation(assembly.ListMissingPages(pageBlockCount)).Draw(t, "order")
			fetched := missing[:rapid.IntRange(1, len(missing)).Draw(t, "fetchedCount")]
			for _, blockIndex := range append(slices.Clip(fetched), fetched[0]) {
				testutil.RequireNoError(t, assembly.AddPage(readPage(sealed, assembly, blockIndex, pageBlockCount)))
			}
			if len(fetched) == len(missing) && assembly.CountMissingBytes() > 0 {
				t.Fatalf("%d bytes are missing after all listed pages", assembly.CountMissingBytes())
			}
		}
		if opened, err := assembly.OpenRendition(); err != nil || !bytes.Equal(opened, plaintext) {
			t.Fatalf("the rendition opens to %d bytes with error %v, expected its %d bytes", len(opened), err, len(plaintext))
		}
	})
}

func TestAlteredRenditionNeverOpens(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sealed := testutil.RequireValue(rendition.Seal(rendition.Seed{1}, generatePlaintext(2*onion.ChunkSize)))
		switch first, second := &sealed.Operations[0], &sealed.Operations[1]; rapid.IntRange(0, 2).Draw(t, "alteration") {
		case 0:
			second.Body[rapid.IntRange(0, onion.ChunkSize-1).Draw(t, "offset")] ^= 1
		case 1:
			first.Body, second.Body = second.Body, first.Body
		case 2:
			sealed.Descriptor.Size = rapid.IntRange(1, sealed.Descriptor.Size-1).Draw(t, "size")
		}
		assembly := newAssembly(sealed)
		for _, blockIndex := range assembly.ListMissingPages(12) {
			testutil.RequireNoError(t, assembly.AddPage(readPage(sealed, assembly, blockIndex, 12)))
		}
		if opened, err := assembly.OpenRendition(); opened != nil || !errors.Is(err, rendition.ErrDigestMismatch) {
			t.Fatalf("the rendition opens to %d bytes with error %v, expected ErrDigestMismatch", len(opened), err)
		}
	})
}

// A sender stores the same chunks again after a loss, possibly with a later release.
func TestFormatIsStable(t *testing.T) {
	hash := sha256.New()
	for _, store := range testutil.RequireValue(rendition.Seal(rendition.Seed{1}, generatePlaintext(onion.ChunkSize+1))).Operations {
		hash.Write(slices.Concat(store.Address[:], store.Body))
	}
	if actual, expected := hex.EncodeToString(hash.Sum(nil)[:8]), "225dd589e2e575cb"; actual != expected {
		t.Errorf("the chunks have digest %s, expected %s", actual, expected)
	}
}

func TestRenditionsOfOneSeedShareNoKey(t *testing.T) {
	seed := rendition.NewSeed()
	first, second := testutil.RequireValue(rendition.Seal(seed, []byte{0})), testutil.RequireValue(rendition.Seal(seed, []byte{1}))
	if first.Locator.Key == second.Locator.Key || first.Locator.Commitment == second.Locator.Commitment {
		t.Error("two renditions have the same key or commitment")
	}
}

func TestSizeLimitsAndClasses(t *testing.T) {
	for _, size := range []int{0, rendition.MaxSize + 1} {
		_, sealError := rendition.Seal(rendition.Seed{}, make([]byte, size))
		if _, err := rendition.NewAssembly(rendition.Descriptor{Size: size}, rendition.Locator{}); err == nil || sealError == nil {
			t.Errorf("size %d was accepted", size)
		}
	}
	preview := testutil.RequireValue(rendition.Seal(rendition.Seed{}, make([]byte, 12_000)))
	for size, expectedCount := range map[int]int{1: 2, onion.ChunkSize + 1: 12, 150 << 10: 12, 500_000: 36, rendition.MaxSize: 288} {
		sealed := testutil.RequireValue(rendition.Seal(rendition.Seed{}, make([]byte, size)))
		slots := testutil.RequireValue(rendition.ListUploadSlots(preview, sealed))
		isStored := func(operation onion.Operation) bool { return operation.Kind != onion.OperationNoop }
		if len(slots) != expectedCount || slices.ContainsFunc(slots[1+len(sealed.Operations):], isStored) {
			t.Errorf("size %d has %d slots, expected its chunks and no-ops up to %d", size, len(slots), expectedCount)
		}
		if _, err := rendition.ListUploadSlots(sealed, sealed); (err != nil) != (size == rendition.MaxSize) {
			t.Errorf("two renditions of size %d give error %v", size, err)
		}
	}
}

func FuzzAddPage(f *testing.F) {
	plaintext := generatePlaintext(300)
	sealed := testutil.RequireValue(rendition.Seal(rendition.Seed{}, plaintext))
	f.Add(len(plaintext), 0, sealed.Operations[0].Body[:2*onion.ChunkBlockSize])
	f.Add(rendition.MaxSize, onion.ChunkBlockCount-1, make([]byte, 2*onion.ChunkBlockSize))
	f.Add(1, -1, []byte{1})
	f.Fuzz(func(t *testing.T, size, blockIndex int, data []byte) {
		assembly, err := rendition.NewAssembly(rendition.Descriptor{Size: size, Digest: sealed.Descriptor.Digest}, sealed.Locator)
		if err != nil {
			return
		}
		if assembly.AddPage(rendition.Page{BlockIndex: blockIndex, Data: data}) != nil && assembly.CountMissingBytes() != size {
			t.Error("a refused page changed the assembly")
		}
		if opened, err := assembly.OpenRendition(); err == nil && !bytes.Equal(opened, plaintext) {
			t.Error("another plaintext was opened")
		}
	})
}
