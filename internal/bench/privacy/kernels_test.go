package privacy

import "hushmarket.example/hush/internal/crypto/kernels"

// The members run the same cryptography as in hush-bench. With the library's, they overload 2 cores.
func init() { kernels.Enable() }
