package chunkstore

import "testing"

func TestChunksAreRefusedBeforeMessages(t *testing.T) {
	const recordReserve = 8 << 30
	for _, test := range []struct {
		storeSize  uint64
		reserveMiB uint32
		expected   uint64
	}{{0, 0, 16 << 30}, {800 << 30, 0, 116 << 30}, {800 << 30, 1, 16 << 30}, {800 << 30, 20 << 10, 20 << 30}} {
		if actual := computeReserve(recordReserve, test.storeSize, test.reserveMiB); actual != test.expected {
			t.Errorf("the reserve for %+v is %d", test, actual)
		}
	}
}
