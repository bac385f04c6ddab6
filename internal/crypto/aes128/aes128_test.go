package aes128

import (
	"bytes"
	"crypto/cipher"
	"fmt"
	"math/rand/v2"
	"testing"

	"hushmarket.example/hush/internal/crypto/kernels"
)

func init() { kernels.Enable() }

func generateBytes(source *rand.ChaCha8, length int) []byte {
	buffer := make([]byte, length)
	_, _ = source.Read(buffer)
	return buffer
}

func runOnEachBackend(test func()) {
	defer func() { activeBackend = detectBackend() }()
	for activeBackend = range detectBackend() + 1 {
		test()
	}
}

func TestEachBackendMatchesFIPS197(t *testing.T) {
	defer func() { activeBackend = detectBackend() }()
	for index, name := range []string{"library", "AES-NI", "AVX-512"} {
		if activeBackend = backend(index); activeBackend > detectBackend() {
			t.Logf("this processor or build cannot run the %s backend", name)
			continue
		}
		// Appendix C.1. The first block of a keystream is the encryption of iv.
		var key, iv, block [16]byte
		for i := range byte(16) {
			key[i], iv[i] = i, 0x11*i
		}
		if XORKeyStream(key, iv, block[:]); fmt.Sprintf("%x", block) != "69c4e0d86a7b0430d8cdb78070b4c55a" {
			t.Errorf("the %s backend gave %x", name, block)
		}
	}
}

func checkModes(t *testing.T, key, iv [16]byte, plaintext []byte) {
	runOnEachBackend(func() { checkActiveBackend(t, key, iv, plaintext) })
}

// checkActiveBackend compares both modes with crypto/cipher, and checks that they write no byte past their output.
func checkActiveBackend(t *testing.T, key, iv [16]byte, plaintext []byte) {
	t.Helper()
	length, nonce := len(plaintext), [12]byte(iv[:])
	original := append(bytes.Clone(plaintext), bytes.Repeat([]byte{0xa5}, 128)...)
	actual, expected := bytes.Clone(original), bytes.Clone(original)
	XORKeyStream(key, iv, actual[:length])
	cipher.NewCTR(newBlock(key), iv[:]).XORKeyStream(expected, plaintext)
	if !bytes.Equal(actual, expected) {
		t.Fatalf("backend %d, length %d, iv %x: CTR output differs from crypto/cipher", activeBackend, length, iv)
	}

	copy(actual, original)
	Seal(key, nonce, actual, actual[:length])
	sealed := newGCM(key).Seal(expected[:0], nonce[:], plaintext, nil)
	if !bytes.Equal(actual, expected) {
		t.Fatalf("backend %d, length %d: GCM output differs from crypto/cipher", activeBackend, length)
	}
	opened := bytes.Repeat([]byte{0xa5}, len(original))
	if !Open(key, nonce, opened, sealed) || !bytes.Equal(opened, original) {
		t.Fatalf("backend %d, length %d: Open did not return the plaintext", activeBackend, length)
	}
}

func TestModesMatchStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	lengths := []int{4095, 4096, 4097, 70000, maxKernelLength, maxKernelLength + 1}
	for length := range 1100 {
		lengths = append(lengths, length)
	}
	for _, length := range lengths {
		checkModes(t, [16]byte(generateBytes(source, 16)), [16]byte(generateBytes(source, 16)), generateBytes(source, length))
	}
}

func TestCounterCarries(t *testing.T) {
	for start := range 16 {
		for distance := range byte(12) {
			var iv [16]byte
			copy(iv[start:], bytes.Repeat([]byte{0xff}, 16))
			iv[15] -= distance
			checkModes(t, [16]byte{1}, iv, make([]byte, 129))
		}
	}
}

func TestOpenRejectsAlteredInput(t *testing.T) { runOnEachBackend(func() { checkAlteredInputs(t) }) }

func checkAlteredInputs(t *testing.T) {
	key, nonce := [16]byte{1}, [12]byte{2}
	plaintext := bytes.Repeat([]byte{3}, 150)
	sealed := make([]byte, len(plaintext)+TagSize)
	Seal(key, nonce, sealed, plaintext)
	for bit := range 8 * len(sealed) {
		altered, opened := bytes.Clone(sealed), bytes.Clone(plaintext)
		altered[bit/8] ^= 1 << (bit % 8)
		if Open(key, nonce, opened, altered) || !bytes.Equal(opened, make([]byte, len(opened))) {
			t.Fatalf("bit %d flipped: expected a rejection and a zeroed output", bit)
		}
	}
	for length := range sealed {
		if Open(key, nonce, plaintext, sealed[:length]) {
			t.Fatalf("Open accepted a truncation to %d bytes", length)
		}
	}
}

func FuzzModes(f *testing.F) {
	f.Add(make([]byte, 100))
	f.Fuzz(func(t *testing.T, input []byte) {
		if len(input) >= 32 {
			checkModes(t, [16]byte(input), [16]byte(input[16:]), input[32:])
		}
	})
}

// Every iteration includes the key setup.
func BenchmarkModes(b *testing.B) {
	var key, iv [16]byte
	for _, length := range []int{800, 3200} {
		buffer, sealed := make([]byte, length), make([]byte, length+TagSize)
		Seal(key, [12]byte{}, sealed, buffer)
		runBenchmark := func(name string, operation func()) {
			b.Run(fmt.Sprint(name, "/", length), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					operation()
				}
			})
		}
		runBenchmark("CTR", func() { XORKeyStream(key, iv, buffer) })
		runBenchmark("CTRReference", func() { cipher.NewCTR(newBlock(key), iv[:]).XORKeyStream(buffer, buffer) })
		runBenchmark("Open", func() { Open(key, [12]byte{}, buffer, sealed) })
		runBenchmark("OpenReference", func() { _, _ = newGCM(key).Open(buffer[:0], iv[:12], sealed, nil) })
	}
}
