package main

import "hushmarket.example/hush/internal/crypto/kernels"

// Simulated members hold no real secrets, and thousands of them share each core.
func init() { kernels.Enable() }
