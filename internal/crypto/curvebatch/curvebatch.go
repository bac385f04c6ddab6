// Package curvebatch computes X25519 and Ed25519 over batches of independent inputs.
//
// On amd64 with AVX-512 IFMA or AVX2 it processes eight inputs at once, one per
// vector lane, and shares one field inversion among up to 128 inputs. Elsewhere,
// with the purego build tag, and before kernels.Enable, it calls libraries. GODEBUG=cpu.avx512f=off
// selects AVX2, and adding cpu.avx2=off selects the libraries. The results are
// identical, and no input affects another input's result.
//
// X25519, X25519Fixed and Sign are constant-time in their secret inputs. All
// functions are safe for concurrent use, and panic if their slices differ in length.
package curvebatch

//go:generate go run -C ../asmgen . -out ../curvebatch/curve_ifma_amd64.s curve-ifma
//go:generate go run -C ../asmgen . -out ../curvebatch/curve_avx2_amd64.s curve-avx2
//go:generate go run -C ../asmgen . -out ../curvebatch/sha512_avx512_amd64.s sha512-avx512

import (
	"crypto/ed25519"
	"fmt"
	"iter"
	"sync"

	"github.com/cloudflare/circl/dh/x25519" //nolint:staticcheck // The deprecation concerns the algorithm, which the protocol fixes.
	"github.com/hdevalence/ed25519consensus"

	"hushmarket.example/hush/internal/crypto/kernels"
)

// A backend is an implementation. A processor that supports one supports those before it.
type backend int

const (
	libraryBackend backend = iota
	avx2Backend
	ifmaBackend
)

// activeBackend is changed only by tests.
var activeBackend = detectBackend()

// minAVX2Count is the smallest batch for which eight AVX2 lanes are faster than the libraries.
const minAVX2Count = 5

func canUseKernels(itemCount int) bool {
	return kernels.AreEnabled() && (activeBackend == ifmaBackend || activeBackend == avx2Backend && itemCount >= minAVX2Count)
}

// X25519 sets outputs[i] to the RFC 7748 function of scalars[i] and points[i].
// A low-order point gives an all-zero output, which the caller must check for.
func X25519(outputs, scalars, points [][32]byte) {
	requireEqualLengths(len(outputs), len(scalars), len(points))
	if !canUseKernels(len(outputs)) {
		for i := range outputs {
			x25519.Shared((*x25519.Key)(&outputs[i]), (*x25519.Key)(&scalars[i]), (*x25519.Key)(&points[i]))
		}
		return
	}
	w := acquireWorkspace()
	defer w.release()
	for start, end := range splitRange(len(outputs), chunkSize) {
		w.computeX25519(outputs[start:end], scalars[start:end], points[start:end])
	}
}

// A FixedPoint is a public X25519 point, prepared for many multiplications.
// It is immutable and occupies up to 100 KB.
type FixedPoint struct {
	u     [32]byte
	table *fixedTable // nil without kernels, and for a point on the twist
}

// NewFixedPoint prepares the point with coordinate u. It accepts every u that X25519 does.
func NewFixedPoint(u [32]byte) *FixedPoint {
	p := &FixedPoint{u: u}
	if canUseKernels(minAVX2Count) {
		p.table = newMontgomeryTable(&u)
	}
	return p
}

var (
	libraryBasePoint = &FixedPoint{u: [32]byte{9}}
	// getKernelBasePoint must not be called before kernels.Enable, or it would keep a point without a table.
	getKernelBasePoint = sync.OnceValue(func() *FixedPoint { return NewFixedPoint(libraryBasePoint.u) })
)

// BasePoint returns the generator. Its product with a private key is the public key.
func BasePoint() *FixedPoint {
	if canUseKernels(minAVX2Count) {
		return getKernelBasePoint()
	}
	return libraryBasePoint
}

// DerivePublicKey returns the X25519 public key of privateKey.
func DerivePublicKey(privateKey [32]byte) [32]byte {
	var publicKeys [1][32]byte
	X25519Fixed(publicKeys[:], [][32]byte{privateKey}, []*FixedPoint{BasePoint()})
	return publicKeys[0]
}

// X25519Fixed is X25519 for prepared points. It is fastest when equal points are adjacent.
func X25519Fixed(outputs, scalars [][32]byte, points []*FixedPoint) {
	requireEqualLengths(len(outputs), len(scalars), len(points))
	useKernels := canUseKernels(len(outputs))
	if useKernels {
		w := acquireWorkspace()
		defer w.release()
		for start, end := range splitRange(len(outputs), chunkSize) {
			w.computeX25519Fixed(outputs[start:end], scalars[start:end], points[start:end])
		}
	}
	for i, p := range points {
		switch {
		case useKernels && p.table != nil: // computed above
		case p.u == libraryBasePoint.u:
			x25519.KeyGen((*x25519.Key)(&outputs[i]), (*x25519.Key)(&scalars[i]))
		default:
			X25519(outputs[i:i+1], scalars[i:i+1], [][32]byte{p.u})
		}
	}
}

// Sign sets signatures[i] to ed25519.Sign(keys[i], messages[i]).
func Sign(signatures [][ed25519.SignatureSize]byte, keys []ed25519.PrivateKey, messages [][]byte) {
	requireEqualLengths(len(signatures), len(keys), len(messages))
	if !canUseKernels(len(signatures)) {
		for i := range signatures {
			copy(signatures[i][:], ed25519.Sign(keys[i], messages[i]))
		}
		return
	}
	w := acquireWorkspace()
	defer w.release()
	for start, end := range splitRange(len(signatures), chunkSize) {
		w.signChunk(signatures[start:end], keys[start:end], messages[start:end])
	}
}

// Verify sets valid[i] to whether signatures[i] is a signature of messages[i]
// under keys[i] by the rules of ZIP 215: S must be canonical, A and R may be any
// encodings of curve points, and the equation is multiplied by the cofactor.
// Its running time is independent of earlier calls.
func Verify(valid []bool, keys [][ed25519.PublicKeySize]byte, messages [][]byte, signatures [][ed25519.SignatureSize]byte) {
	verifyWithCache(emptyCache, valid, keys, messages, signatures)
}

// VerifyCached is Verify for keys that recur. It caches a table of 2 KB for each of up to 65,536
// keys, which halves the cost of later signatures. Its running time reveals whether the process
// has passed a key to VerifyCached before, so use it only where that is no secret.
func VerifyCached(valid []bool, keys [][ed25519.PublicKeySize]byte, messages [][]byte, signatures [][ed25519.SignatureSize]byte) {
	verifyWithCache(keyCache, valid, keys, messages, signatures)
}

// VerifyFrequent is VerifyCached for a few keys that sign most messages. It is faster, and caches
// a table of 128 KB for each of up to 512 keys. It builds these so seldom that no sequence of keys
// makes it much slower than VerifyCached.
func VerifyFrequent(valid []bool, keys [][ed25519.PublicKeySize]byte, messages [][]byte, signatures [][ed25519.SignatureSize]byte) {
	verifyWithCache(frequentKeyCache, valid, keys, messages, signatures)
}

func verifyWithCache(cache *combCache, valid []bool, keys [][32]byte, messages [][]byte, signatures [][64]byte) {
	requireEqualLengths(len(valid), len(keys), len(messages), len(signatures))
	if !canUseKernels(len(valid)) {
		for start, end := range splitRange(len(valid), chunkSize) {
			verifyWithLibrary(valid[start:end], keys[start:end], messages[start:end], signatures[start:end])
		}
		return
	}
	w := acquireWorkspace()
	defer workspacePool.Put(w) // Verification leaves no secret to erase.
	for start, end := range splitRange(len(valid), laneCount) {
		validLanes := w.verifyVector(cache, keys[start:end], messages[start:end], signatures[start:end])
		for lane := range end - start {
			valid[start+lane] = validLanes>>lane&1 == 1
		}
	}
}

// verifyWithLibrary tries the batch equation first. Under ZIP 215 it agrees with the single one.
// A smaller batch, such as a report's, would gain little and cost twice as much when forged.
func verifyWithLibrary(valid []bool, keys [][32]byte, messages [][]byte, signatures [][64]byte) {
	allValid := false
	if len(valid) >= 8 {
		verifier := ed25519consensus.NewPreallocatedBatchVerifier(len(valid))
		for i := range valid {
			verifier.Add(keys[i][:], messages[i], signatures[i][:])
		}
		allValid = verifier.Verify()
	}
	for i := range valid {
		valid[i] = allValid || ed25519consensus.Verify(keys[i][:], messages[i], signatures[i][:])
	}
}

func requireEqualLengths(outputLength int, inputLengths ...int) {
	for _, inputLength := range inputLengths {
		if inputLength != outputLength {
			panic(fmt.Sprintf("curvebatch: input length %d differs from output length %d", inputLength, outputLength))
		}
	}
}

// splitRange yields the bounds of consecutive parts of [0, length), each at most partSize long.
func splitRange(length, partSize int) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for start := 0; start < length; start += partSize {
			if !yield(start, min(start+partSize, length)) {
				return
			}
		}
	}
}
