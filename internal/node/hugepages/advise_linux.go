package hugepages

import (
	"math"
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	maxAdvisedSize = 8 << 30
	// blockSize bounds the memory that becomes resident: the allocator clears all of a block that overlaps a used page.
	blockSize = 16 << 20
)

// AdviseHeap asks for transparent huge pages in the heap, up to 8 GiB or a quarter of the memory. It
// allocates that range without touching it, marks it and frees it. The allocator then reuses the range,
// because it prefers low addresses. Call it when the process starts.
func AdviseHeap() {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	overcommitPolicy, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	var system unix.Sysinfo_t
	if !strings.Contains(string(mode), "[madvise]") || unix.Sysinfo(&system) != nil {
		return
	}
	// A limit on untouched memory would make the allocation fatal.
	if strings.HasPrefix(string(overcommitPolicy), "2") || !isUnlimited(unix.RLIMIT_AS) || !isUnlimited(unix.RLIMIT_DATA) {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	blocks := make([][]byte, min(system.Totalram*uint64(system.Unit)/4, maxAdvisedSize)/blockSize)
	for index := range blocks {
		blocks[index] = make([]byte, blockSize)
		_ = unix.Madvise(blocks[index], unix.MADV_HUGEPAGE) // After an error, the heap keeps small pages.
	}
	clear(blocks)
	debug.FreeOSMemory()
}

func isUnlimited(resource int) bool {
	var limit unix.Rlimit
	return unix.Getrlimit(resource, &limit) == nil && limit.Cur == unix.RLIM_INFINITY
}
