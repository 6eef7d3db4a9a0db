//go:build !linux

package offheap

import "golang.org/x/sys/unix"

const (
	adviseHugePages = unix.MADV_NORMAL
	advisePopulate  = unix.MADV_WILLNEED
	adviseRelease   = unix.MADV_DONTNEED
)
