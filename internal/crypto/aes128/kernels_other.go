//go:build !amd64 || purego

package aes128

const noKernelText = "aes128: kernel called although activeBackend is libraryBackend"

func detectBackend() backend { return libraryBackend }

func xorKeyStream(_, _ *[16]byte, _, _ *byte, _ int) { panic(noKernelText) }
func computeGHASH(*[16]byte, *[2]uint64, *byte, int) { panic(noKernelText) }
