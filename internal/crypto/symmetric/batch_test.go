package symmetric

import (
	"bytes"
	"testing"
)

func TestSealBatchMatchesSeal(t *testing.T) {
	for _, count := range []int{0, 1, 16, 35, 40} {
		var buffers [][]byte
		reusedData := make([]byte, 1)
		SealBatch(count, func(i int) ([32]byte, []byte, []byte) {
			buffers, reusedData[0] = append(buffers, bytes.Repeat([]byte{byte(i)}, 100)), byte(i)
			return [32]byte{byte(i), 31: byte(i)}, reusedData, buffers[i]
		})
		for i := range count {
			expected := bytes.Repeat([]byte{byte(i)}, 100)
			Seal([32]byte{byte(i), 31: byte(i)}, []byte{byte(i)}, expected)
			if !bytes.Equal(buffers[i], expected) {
				t.Fatalf("count %d, index %d: SealBatch wrote %x, expected %x", count, i, buffers[i], expected)
			}
		}
	}
}
