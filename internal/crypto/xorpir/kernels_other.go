//go:build !amd64 || purego

package xorpir

func detectBackend() backend { return portableBackend }

func (*pass) multiplyWithKernel(*workspace) {
	panic("xorpir: kernel called although activeBackend is portableBackend")
}
