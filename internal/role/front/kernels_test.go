package front_test

import "hushmarket.example/hush/internal/crypto/kernels"

// Tests and benchmarks that start no node run the same cryptography as one.
func init() { kernels.Enable() }
