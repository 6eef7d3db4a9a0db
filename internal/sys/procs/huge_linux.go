package procs

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// PreferHugePages asks the kernel to back the next so many bytes of the heap with huge pages. Call it early.
//
// A gate reads all over its heap, so with small pages it often waits for page tables. Many systems use huge pages only
// where they are asked to, and Go does not ask. So this takes a block of the heap, marks its addresses, and frees it
// untouched. Go reuses the lowest free addresses first, and the mark stays with them.
func PreferHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // a failure costs only speed
	runtime.GC()
}
