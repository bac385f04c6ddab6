package curvebatch

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/big"
	"slices"
	"sync"
	"testing"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"
)

type signedBatch struct {
	privateKeys []ed25519.PrivateKey
	publicKeys  [][32]byte
	messages    [][]byte
	signatures  [][64]byte
}

func (b *signedBatch) appendItem(publicKey, message, signature []byte) {
	b.publicKeys = append(b.publicKeys, [32]byte(publicKey))
	b.messages = append(b.messages, message)
	b.signatures = append(b.signatures, [64]byte(signature))
}

// generateSignedBatch signs with crypto/ed25519. The messages of the first chunk have
// equal lengths, as the SHA-512 kernel requires, and the others do not.
func generateSignedBatch(size int) *signedBatch {
	b := new(signedBatch)
	for i, seed := range generateValues(5, size) {
		key, message := ed25519.NewKeyFromSeed(seed[:]), bytes.Repeat(seed[:], 3)
		if i >= chunkSize {
			message = bytes.Repeat(seed[:1], i%200)
		}
		b.privateKeys = append(b.privateKeys, key)
		b.appendItem(key[32:], message, ed25519.Sign(key, message))
	}
	return b
}

// verifyWithLargeTables is VerifyFrequent without the fallback, so it builds every missing table.
func verifyWithLargeTables(valid []bool, keys [][32]byte, messages [][]byte, signatures [][64]byte) {
	defer func(original *combCache) { frequentKeyCache.fallback = original }(frequentKeyCache.fallback)
	frequentKeyCache.fallback = nil
	VerifyFrequent(valid, keys, messages, signatures)
}

// checkVerify compares every backend with ed25519consensus: without a key cache,
// and with each cache empty and filled. It counts the valid signatures.
func checkVerify(t *testing.T, b *signedBatch) (validCount int) {
	t.Helper()
	expected := make([]bool, len(b.messages))
	for i := range expected {
		if expected[i] = ed25519consensus.Verify(b.publicKeys[i][:], b.messages[i], b.signatures[i][:]); expected[i] {
			validCount++
		}
	}
	runOnEachBackend(t, func(t *testing.T) {
		for pass, verify := range []func([]bool, [][32]byte, [][]byte, [][64]byte){Verify, VerifyCached, VerifyCached, verifyWithLargeTables, VerifyFrequent} {
			valid := make([]bool, len(expected))
			verify(valid, b.publicKeys, b.messages, b.signatures)
			for i := range valid {
				if valid[i] != expected[i] {
					t.Fatalf("pass %d, index %d, key %x, signature %x: valid = %t, expected %t",
						pass, i, b.publicKeys[i], b.signatures[i], valid[i], expected[i])
				}
			}
		}
	})
	return validCount
}

func requireValidCount(t *testing.T, b *signedBatch, expected int) {
	t.Helper()
	if validCount := checkVerify(t, b); validCount != expected {
		t.Errorf("%d of %d signatures are valid, expected %d", validCount, len(b.messages), expected)
	}
}

func listTorsionPoints(t *testing.T) []*edwards25519.Point {
	encoding, _ := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	generator, err := new(edwards25519.Point).SetBytes(encoding)
	if err != nil {
		t.Fatal(err)
	}
	points := []*edwards25519.Point{generator}
	for i := range 7 {
		points = append(points, new(edwards25519.Point).Add(points[i], generator))
	}
	return points
}

func TestSignAndVerifyMatchLibraries(t *testing.T) {
	for _, size := range batchSizes {
		b := generateSignedBatch(size)
		runOnEachBackend(t, func(t *testing.T) {
			signatures := make([][64]byte, size)
			Sign(signatures, b.privateKeys, b.messages)
			if !slices.Equal(signatures, b.signatures) {
				t.Errorf("batch size %d: signatures differ from crypto/ed25519", size)
			}
		})
		requireValidCount(t, b, size)
	}
}

func TestSignSingleMessages(t *testing.T) {
	b, signature := generateSignedBatch(300), make([][64]byte, 1)
	runOnEachBackend(t, func(t *testing.T) {
		for i, expected := range b.signatures {
			if Sign(signature, b.privateKeys[i:i+1], b.messages[i:i+1]); signature[0] != expected {
				t.Fatalf("index %d: signature = %x, expected %x", i, signature[0], expected)
			}
		}
	})
}

func TestVerifyRejectsEveryBitFlip(t *testing.T) {
	const bitCount = 8 * (64 + 32)
	b := generateSignedBatch(3 * bitCount)
	for bit := range bitCount {
		if bit < 512 {
			b.signatures[3*bit][bit/8] ^= 1 << (bit % 8)
		} else {
			b.publicKeys[3*bit][bit/8-64] ^= 1 << (bit % 8)
		}
		b.messages[3*bit+1] = append(b.messages[3*bit+1], 0)
	}
	requireValidCount(t, b, bitCount)
}

// The 196 test vectors of ZIP 215 are all pairs (A, R) of the 14 encodings of
// low-order points, with S = 0 and the message "Zcash". Every other pair here is invalid.
func TestVerifyAcceptsZIP215Vectors(t *testing.T) {
	var torsion [][32]byte
	for _, p := range listTorsionPoints(t) {
		torsion = append(torsion, [32]byte(p.Bytes()))
	}
	encodings := listEdgeEncodings(torsion...)
	slices.SortFunc(encodings, func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) })
	encodings = slices.Compact(encodings)
	b := new(signedBatch)
	for _, key := range encodings {
		for _, r := range encodings {
			b.appendItem(key[:], []byte("Zcash"), append(r[:], make([]byte, 32)...))
		}
	}
	requireValidCount(t, b, 196)
}

func hashToScalar(parts ...[]byte) (s edwards25519.Scalar) {
	digest := sha512.Sum512(slices.Concat(parts...))
	_, _ = s.SetUniformBytes(digest[:]) // fails only on a wrong length
	return s
}

func TestVerifyAcceptsMixedOrderPoints(t *testing.T) {
	b := new(signedBatch)
	message := []byte("message")
	secret, nonce := hashToScalar([]byte("secret")), hashToScalar([]byte("nonce"))
	encodeWithTorsion := func(scalar *edwards25519.Scalar, torsion *edwards25519.Point) []byte {
		p := new(edwards25519.Point).ScalarBaseMult(scalar)
		return p.Add(p, torsion).Bytes()
	}
	for _, keyTorsion := range listTorsionPoints(t) {
		for _, nonceTorsion := range listTorsionPoints(t) {
			key, r := encodeWithTorsion(&secret, keyTorsion), encodeWithTorsion(&nonce, nonceTorsion)
			s := hashToScalar(r, key, message)
			b.appendItem(key, message, append(r, s.MultiplyAdd(&s, &secret, &nonce).Bytes()...))
		}
	}
	requireValidCount(t, b, 64)
}

func TestVerifyRejectsNonCanonicalS(t *testing.T) {
	b := generateSignedBatch(15)
	b.appendItem(make([]byte, 32), nil, make([]byte, 64)) // valid with S = 0
	requireValidCount(t, b, 16)
	for i := range b.signatures {
		s := b.signatures[i][32:]
		slices.Reverse(s)
		sum := encodeInteger(new(big.Int).Add(new(big.Int).SetBytes(s), referenceGroupOrder))
		copy(s, sum[:])
	}
	requireValidCount(t, b, 0)
}

func TestVerifyDuringConcurrentEviction(t *testing.T) {
	replaceCaches(t, 20, 10)
	b, expected := generateSignedBatch(50), slices.Repeat([]bool{true, false}, 25)
	for i := 1; i < len(expected); i += 2 {
		b.messages[i][0]++
	}
	var group sync.WaitGroup
	for range 16 {
		group.Go(func() {
			valid := make([]bool, len(expected))
			for _, cache := range slices.Repeat([]*combCache{keyCache, frequentKeyCache}, 10) {
				if verifyWithCache(cache, valid, b.publicKeys, b.messages, b.signatures); !slices.Equal(valid, expected) {
					t.Errorf("valid = %v, expected %v", valid, expected)
				}
			}
		})
	}
	group.Wait()
	for _, cache := range []*combCache{keyCache, frequentKeyCache} {
		if len(cache.tables) > cache.capacity {
			t.Errorf("the cache holds %d tables, above its capacity of %d", len(cache.tables), cache.capacity)
		}
	}
}

// replaceCaches installs empty caches until the test ends.
func replaceCaches(t testing.TB, capacity, frequentCapacity int) {
	original, originalFrequent := keyCache, frequentKeyCache
	t.Cleanup(func() { keyCache, frequentKeyCache = original, originalFrequent })
	keyCache = newCombCache(smallComb, capacity, nil)
	frequentKeyCache = newCombCache(largeComb, frequentCapacity, keyCache)
}

func TestVerifyFrequentAmortizesTableBuilding(t *testing.T) {
	if !canUseKernels(laneCount) {
		t.Skip("this backend has no key cache")
	}
	const expectedTableCount = 3
	clear(frequentKeyCache.tables)
	for _, key := range generateSignedBatch(expectedTableCount * missesPerBuild).publicKeys {
		VerifyFrequent(make([]bool, laneCount), slices.Repeat([][32]byte{key}, laneCount), make([][]byte, laneCount), make([][64]byte, laneCount))
	}
	if tableCount := len(frequentKeyCache.tables); tableCount != expectedTableCount {
		t.Errorf("forged signatures added %d large tables, expected %d", tableCount, expectedTableCount)
	}
}

func FuzzVerify(f *testing.F) {
	f.Add([]byte{}, []byte{})
	f.Add(make([]byte, 32), make([]byte, 64))
	f.Fuzz(func(t *testing.T, keyPrefix, signaturePrefix []byte) {
		b := generateSignedBatch(minAVX2Count)
		copy(b.publicKeys[0][:], keyPrefix)
		copy(b.signatures[0][:], signaturePrefix)
		checkVerify(t, b)
	})
}
