package hugeheap

import (
	"context"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tollgate/tollgate/internal/clock"
)

var anchor = make([]byte, 1<<20) // too large to be anywhere but on the heap

// Keep moves the heap to huge pages, and what it grows by, until ctx ends. Failure costs only speed.
//
// While the kernel moves a page, the process can neither touch it nor grow. That takes 0.2 ms, but
// in a virtual machine 5 to 30 if the host has yet to back the new page. So Keep moves one at a
// time, and first borrows a page and touches it: the kernel hands out next what it got back last.
func Keep(ctx context.Context) {
	scratch, err := unix.Mmap(-1, 0, 2*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return
	}
	defer unix.Munmap(scratch)
	borrowed := scratch[-uintptr(unsafe.Pointer(&scratch[0]))%hugePage:][:hugePage]
	unix.Madvise(borrowed, unix.MADV_HUGEPAGE)
	for at := uintptr(0); clock.Sleep(ctx, time.Second); {
		start, end := extent()
		for at = max(at, start); at < end && clock.Sleep(ctx, 5*time.Millisecond); at += hugePage {
			borrowed[0] = 1
			unix.Madvise(borrowed, unix.MADV_DONTNEED)
			unix.Syscall(unix.SYS_MADVISE, at, hugePage, unix.MADV_COLLAPSE)
		}
	}
}

const hugePage = 2 << 20

// extent returns the run of writable mappings that holds the heap, which grows upward.
func extent() (start, end uintptr) {
	self, err := procfs.Self()
	if err != nil {
		return 0, 0
	}
	maps, _ := self.ProcMaps()
	within := uintptr(unsafe.Pointer(&anchor[0]))
	for _, m := range maps {
		switch {
		case !m.Perms.Write:
		case m.StartAddr == end:
			end = m.EndAddr
		case end <= within:
			start, end = m.StartAddr, m.EndAddr
		}
	}
	if within < start || within >= end {
		return 0, 0
	}
	return start, end
}
