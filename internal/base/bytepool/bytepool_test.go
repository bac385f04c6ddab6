package bytepool

import "testing"

func TestAcquiredBufferIsEmptyAndHasTheCapacity(t *testing.T) {
	var pool Pool
	for _, minCapacity := range []int{0, 100, 10, 5000, 0} {
		buffer := pool.AcquireBuffer(minCapacity)
		if len(*buffer) != 0 || cap(*buffer) < minCapacity {
			t.Fatalf("length and capacity = %d and %d, expected 0 and at least %d", len(*buffer), cap(*buffer), minCapacity)
		}
		*buffer = append(*buffer, "content"...)
		pool.ReleaseBuffer(buffer)
	}
}

func TestReleasedBufferIsReused(t *testing.T) {
	var pool Pool
	// Under the race detector, sync.Pool drops a quarter of the released values.
	for range 100 {
		released := pool.AcquireBuffer(100)
		pool.ReleaseBuffer(released)
		if buffer := pool.AcquireBuffer(0); buffer == released && cap(*buffer) >= 100 {
			return
		}
	}
	t.Fatal("none of 100 released buffers was reused")
}
