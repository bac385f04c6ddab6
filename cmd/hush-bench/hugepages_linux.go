package main

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks for transparent huge pages in the next size bytes of the heap. It allocates
// that range without touching it, marks it and frees it. The allocator then reuses the range, because
// it prefers low addresses. See journal/load-generator.md.
func adviseHugePages(size int) {
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // After an error, the heap keeps small pages.
	debug.FreeOSMemory()
}
