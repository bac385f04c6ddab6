//go:build !amd64 || purego

package sha256batch

const useAVX512 = false

func compressBlocks(*laneStates, *byte, int) {
	panic("sha256batch: kernel called although useAVX512 is false")
}
