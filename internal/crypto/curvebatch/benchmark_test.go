package curvebatch

import (
	"crypto/ecdh"
	"fmt"
	"slices"
	"testing"
)

func runBatchBenchmarks(b *testing.B, processBatch func(size int)) {
	for _, size := range []int{1, laneCount, chunkSize} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				processBatch(size)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/item")
		})
	}
}

func BenchmarkX25519Reference(b *testing.B) {
	key, err := ecdh.X25519().GenerateKey(nil)
	for err == nil && b.Loop() {
		_, err = key.ECDH(key.PublicKey())
	}
	if err != nil {
		b.Fatal(err)
	}
}

func BenchmarkX25519(b *testing.B) {
	outputs, scalars, points := generateValues(0, chunkSize), generateValues(1, chunkSize), generateValues(2, chunkSize)
	runBatchBenchmarks(b, func(size int) { X25519(outputs[:size], scalars[:size], points[:size]) })
}

func BenchmarkX25519Fixed(b *testing.B) {
	outputs, scalars := generateValues(0, chunkSize), generateValues(1, chunkSize)
	points := slices.Repeat([]*FixedPoint{BasePoint()}, chunkSize)
	runBatchBenchmarks(b, func(size int) { X25519Fixed(outputs[:size], scalars[:size], points[:size]) })
}

func BenchmarkNewFixedPoint(b *testing.B) {
	for b.Loop() {
		NewFixedPoint([32]byte{9})
	}
}

func BenchmarkSign(b *testing.B) {
	batch := generateSignedBatch(chunkSize)
	runBatchBenchmarks(b, func(size int) { Sign(batch.signatures[:size], batch.privateKeys[:size], batch.messages[:size]) })
}

func BenchmarkVerify(b *testing.B) {
	batch, valid := generateSignedBatch(chunkSize), make([]bool, chunkSize)
	runBatchBenchmarks(b, func(size int) {
		VerifyCached(valid[:size], batch.publicKeys[:size], batch.messages[:size], batch.signatures[:size])
	})
}

// BenchmarkVerifyFrequent verifies five signatures, as for one trailer. It cycles through keyCount keys.
func BenchmarkVerifyFrequent(b *testing.B) {
	batch, valid := generateSignedBatch(2000), make([]bool, 5)
	for _, keyCount := range []int{5, 2000} {
		b.Run(fmt.Sprint("keyCount=", keyCount), func(b *testing.B) {
			for start := 0; b.Loop(); start = (start + 5) % keyCount {
				VerifyFrequent(valid, batch.publicKeys[start:][:5], batch.messages[:5], batch.signatures[:5])
			}
		})
	}
}

func BenchmarkVerifyUncachedKeys(b *testing.B) {
	batch, valid := generateSignedBatch(chunkSize), make([]bool, chunkSize)
	runBatchBenchmarks(b, func(size int) {
		Verify(valid[:size], batch.publicKeys[:size], batch.messages[:size], batch.signatures[:size])
	})
}
