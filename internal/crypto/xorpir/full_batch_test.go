package xorpir

import (
	"bytes"
	"testing"
)

// The property test rarely draws a large batch together with rows of the production size.
func TestLargeBatchesMatchThePortableBackend(t *testing.T) {
	for _, groupCount := range []int{1, 4, 5, 8, 13} {
		table := PrepareRows(drawBytes(groupCount*GroupRowCount*benchmarkRowSize), benchmarkRowSize)
		for _, vectorCount := range []int{159, 160, 193, passVectorCount, 2*passVectorCount - 1} {
			vectors, initial := drawBytes(vectorCount*groupCount), drawBytes(vectorCount*benchmarkRowSize)
			var expected []byte
			for selected := range detectBackend() + 1 {
				selectBackend(t, selected)
				actual := bytes.Clone(initial)
				if XORProducts(actual, vectors, groupCount, table); selected == portableBackend {
					expected = actual
				} else if !bytes.Equal(actual, expected) {
					t.Errorf("the %s backend differs for groupCount %d and vectorCount %d", backendNames[selected], groupCount, vectorCount)
				}
			}
		}
	}
}
