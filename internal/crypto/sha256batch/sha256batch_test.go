package sha256batch

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"hushmarket.example/hush/internal/crypto/kernels"
)

func init() { kernels.Enable() }

func TestBatchMatchesStandardLibrary(t *testing.T) {
	supportsAVX512, supportsSHANI := useAVX512, useSHANI
	defer func() { useAVX512, useSHANI = supportsAVX512, supportsSHANI }()
	for name, isSupported := range map[string]bool{"AVX-512": supportsAVX512, "SHA-NI": supportsSHANI} {
		if !isSupported {
			t.Logf("this processor or build cannot run the %s backend", name)
		}
	}
	for _, useAVX512 = range slices.Compact([]bool{false, supportsAVX512}) {
		for _, useSHANI = range slices.Compact([]bool{false, supportsSHANI}) {
			t.Run(fmt.Sprintf("avx512=%t/shani=%t", useAVX512, useSHANI), compareWithStandardLibrary)
		}
	}
}

// One Batch serves all sizes, so bytes left over from an earlier use would change a digest.
func compareWithStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	batch := AcquireBatch()
	defer batch.Release()
	for _, size := range append([]int{3300}, rand.New(source).Perm(260)...) {
		for _, count := range []int{50, 0, 1, minAVX512Count - 1, minAVX512Count, 15, 16, 17} {
			keys, messages := make([][32]byte, count), make([][]byte, count)
			for i := range count {
				messages[i] = make([]byte, size)
				_, _ = source.Read(messages[i])
				_, _ = source.Read(keys[i][:])
			}
			computeAll := func(compute func([][32]byte)) [][32]byte {
				for _, message := range messages {
					batch.AddMessage(message[:size/3], message[size/3:])
				}
				outputs := make([][32]byte, count)
				compute(outputs)
				return outputs
			}
			batch.SetKeys(keys)
			macs, digests, repeatedMACs := computeAll(batch.ComputeMACs), computeAll(batch.ComputeHashes), computeAll(batch.ComputeMACs)
			for i, message := range messages {
				reference := hmac.New(sha256.New, keys[i][:])
				reference.Write(message)
				if digests[i] != sha256.Sum256(message) || macs[i] != [32]byte(reference.Sum(nil)) || repeatedMACs[i] != macs[i] {
					t.Fatalf("size %d, count %d, index %d: result differs from the standard library", size, count, i)
				}
			}
		}
	}
}

func TestAddMessagePanicsOnUnequalLengths(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("expected a panic")
		}
	}()
	var batch Batch
	batch.AddMessage([]byte("a"))
	batch.AddMessage([]byte("ab"))
}

func BenchmarkComputeHashes(b *testing.B) {
	for _, size := range []int{65, 500, 3200} {
		for _, count := range []int{minAVX512Count - 1, minAVX512Count, 128} {
			b.Run(fmt.Sprintf("size=%d/count=%d", size, count), func(b *testing.B) {
				var batch Batch
				message, digests := make([]byte, size), make([][32]byte, count)
				for b.Loop() {
					for range count {
						batch.AddMessage(message)
					}
					batch.ComputeHashes(digests)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/item")
			})
		}
	}
}
