//go:build !amd64 || purego

package sha256batch

const noKernelText = "sha256batch: kernel called although useAVX512 and useSHANI are false"

var useAVX512, useSHANI bool

func compressBlocksAVX512(*uint32, *[32]byte, *byte, int) { panic(noKernelText) }
func compressBlocksSHANI(*uint32, *[32]byte, *byte, int)  { panic(noKernelText) }
