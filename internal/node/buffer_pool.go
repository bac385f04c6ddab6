package node

import (
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/mem"
)

// maxPooledSizeExponent gives 64 MiB, the largest message between nodes.
const maxPooledSizeExponent = 26

// gRPC's default pool has no size between 32 KiB and 1 MiB, and clears a buffer's whole capacity on
// each use. Most Raft messages of an entry shard are in that gap. The pool may be replaced only in init, and
// for the whole process, so this must stay in a package that the client library does not import.
func init() {
	var exponents []uint8
	for exponent := uint8(8); exponent <= maxPooledSizeExponent; exponent++ {
		exponents = append(exponents, exponent)
	}
	pool, err := mem.NewBinaryTieredBufferPool(exponents...)
	if err != nil {
		panic(err) // Unreachable: every size fits in an int.
	}
	experimental.SetDefaultBufferPool(pool)
}
