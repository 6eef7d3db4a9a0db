// Package offheap holds memory that the collector neither marks nor counts, on huge pages where the system has them.
//
// Nobody can tell when the last reader has left some memory, short of making every reader announce
// itself. The collector can: each mapping has a small owner on the heap, and is unmapped once nobody
// holds that. So whoever reads a mapping must keep its owner alive until the last read.
package offheap

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Mapping owns some memory, which starts as zeros.
type Mapping struct{ Bytes []byte }

// Map returns a mapping of so many bytes.
func Map(size int) *Mapping {
	bytes, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		panic(fmt.Sprintf("out of memory: cannot map %d bytes: %v", size, err))
	}
	m := &Mapping{bytes}
	runtime.AddCleanup(m, func(bytes []byte) { _ = unix.Munmap(bytes) }, bytes)
	m.advise(adviseHugePages)
	return m
}

// hugePage is the usual size of one.
const hugePage = 2 << 20

// toHugePage returns how many bytes there are before the first huge page that begins in b, or after it.
func toHugePage(b []byte) int { return int(-uintptr(unsafe.Pointer(&b[0])) % hugePage) }

// UseHugePages asks for huge pages under some of the heap's memory, which must be all zeros and not yet in use.
func UseHugePages(zeros []byte) {
	zeros = zeros[min(toHugePage(zeros), len(zeros)):]
	if whole := (&Mapping{zeros[:len(zeros)/hugePage*hugePage]}); len(whole.Bytes) > 0 {
		whole.advise(adviseHugePages)
		whole.Release() // any small pages that it has already
	}
}

// Populate takes all of the page faults now.
func (m *Mapping) Populate() { m.advise(advisePopulate) }

// Release gives the pages back at once. The addresses stay readable, and may read as zeros.
func (m *Mapping) Release() { m.advise(adviseRelease) }

// advise ignores failure, which costs only speed, or memory until the cleanup.
func (m *Mapping) advise(advice int) {
	_ = unix.Madvise(m.Bytes, advice)
	runtime.KeepAlive(m)
}
