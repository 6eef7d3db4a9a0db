// Package offheap holds memory that the collector neither marks nor counts, on huge pages where the system has them.
//
// Nobody can tell when the last reader has left some memory, short of making every reader announce
// itself. The collector can: each mapping has a small owner on the heap, and is unmapped once nobody
// holds that. So whoever reads a mapping must keep its owner alive until the last read.
package offheap

import (
	"fmt"
	"runtime"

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

// Populate takes all of the page faults now.
func (m *Mapping) Populate() { m.advise(advisePopulate) }

// Release gives the pages back at once. The addresses stay readable, and may read as zeros.
func (m *Mapping) Release() { m.advise(adviseRelease) }

// advise ignores failure, which costs only speed, or memory until the cleanup.
func (m *Mapping) advise(advice int) {
	_ = unix.Madvise(m.Bytes, advice)
	runtime.KeepAlive(m)
}
