package offheap

import "golang.org/x/sys/unix"

const (
	adviseHugePages = unix.MADV_HUGEPAGE
	advisePopulate  = unix.MADV_POPULATE_WRITE
	adviseRelease   = unix.MADV_DONTNEED // gives the pages back, and leaves the addresses readable
)
