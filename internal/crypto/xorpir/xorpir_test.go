package xorpir

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"testing"

	"pgregory.net/rapid"
)

var backendNames = [...]string{portableBackend: "portable", avx2Backend: "AVX2", gfniBackend: "GFNI"}

func selectBackend(t testing.TB, selected backend) {
	if selected > detectBackend() {
		t.Skipf("this processor or build cannot run the %s backend", backendNames[selected])
	}
	activeBackend = selected
	t.Cleanup(func() { activeBackend = detectBackend() })
}

func drawBytes(size int) []byte {
	drawn := make([]byte, size)
	rand.Read(drawn)
	return drawn
}

func TestProductsAreTheXOROfTheSelectedRows(t *testing.T) {
	for selected, name := range backendNames {
		t.Run(name, func(t *testing.T) {
			selectBackend(t, backend(selected))
			rapid.Check(t, func(t *rapid.T) {
				rowSize, rowCount := RowAlignment*rapid.IntRange(1, 3).Draw(t, "tiles"), rapid.IntRange(0, 200).Draw(t, "rows")
				vectorCount := rapid.IntRange(0, passVectorCount+70).Draw(t, "vectors")
				gap := rapid.IntRange(0, 9).Draw(t, "gap")
				stride := CountGroups(rowCount) + gap
				rows, vectors := drawBytes(rowCount*rowSize), drawBytes(max(vectorCount*stride-gap, 0))
				// The last row is past the products, and must not change.
				actual := drawBytes((vectorCount + 1) * rowSize)
				expected := bytes.Clone(actual)
				for vector := range vectorCount {
					for row := range rowCount {
						if product := expected[vector*rowSize:][:rowSize]; vectors[vector*stride+row/8]>>(row%8)&1 == 1 {
							subtle.XORBytes(product, product, rows[row*rowSize:])
						}
					}
				}
				XORProducts(actual[:vectorCount*rowSize], vectors, stride, PrepareRows(rows, rowSize))
				if !bytes.Equal(actual, expected) {
					t.Fatal("the products differ from the reference")
				}
			})
		})
	}
}

const benchmarkRowSize = 1088

func BenchmarkXORProducts(b *testing.B) {
	for selected, name := range backendNames {
		for _, rowCount := range []int{512, 1536} {
			for _, vectorCount := range []int{16, 64, 160, 512} {
				b.Run(fmt.Sprintf("%s/rows=%d/vectors=%d", name, rowCount, vectorCount), func(b *testing.B) {
					selectBackend(b, backend(selected))
					table := PrepareRows(drawBytes(rowCount*benchmarkRowSize), benchmarkRowSize)
					products, vectors := make([]byte, vectorCount*benchmarkRowSize), drawBytes(vectorCount*len(table))
					for b.Loop() {
						XORProducts(products, vectors, len(table), table)
					}
					b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*vectorCount), "ns/vector")
				})
			}
		}
	}
}

func BenchmarkPrepareRows(b *testing.B) {
	rows := drawBytes(128 * benchmarkRowSize)
	b.SetBytes(int64(len(rows)))
	for b.Loop() {
		PrepareRows(rows, benchmarkRowSize)
	}
}
