package transport

import "testing"

func TestWriteBufferReachesItsFullSizeInOneStep(t *testing.T) {
	var buffer []byte
	record := make([]byte, maxShortWriteSize)
	if appendBounded(&buffer, record[:100], batchSize); cap(buffer) > maxShortWriteSize {
		t.Errorf("the capacity is %d after a short write, expected at most %d", cap(buffer), maxShortWriteSize)
	}
	if appendBounded(&buffer, record, batchSize); cap(buffer) != batchSize || len(buffer) != 100+len(record) {
		t.Errorf("the capacity is %d and the length %d, expected %d and %d", cap(buffer), len(buffer), batchSize, 100+len(record))
	}
}
