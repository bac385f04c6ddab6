package transport

import (
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/mem"
)

// gRPC's default pool has no size between 32 KiB and 1 MiB, and clears a buffer's whole capacity on
// each use. Most Raft messages of an entry shard are in that gap. The pool may be replaced only in init.
func init() {
	var exponents []uint8
	for exponent := uint8(8); int64(1)<<exponent <= maxMessageSize; exponent++ {
		exponents = append(exponents, exponent)
	}
	pool, err := mem.NewBinaryTieredBufferPool(exponents...)
	if err != nil {
		panic(err) // Unreachable: every size fits in an int.
	}
	experimental.SetDefaultBufferPool(pool)
}
