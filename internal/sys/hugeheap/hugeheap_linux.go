package hugeheap

import (
	"context"
	"maps"
	"os"
	"runtime"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	hugePage = 2 << 20
	// nearlyFull is how much of a huge page's span must be in use. The rest is what moving it adds to the process's memory.
	nearlyFull = hugePage * 7 / 8

	// The pause between two searches doubles while they move nothing.
	shortestPause, longestPause = time.Second, 8 * time.Second
	betweenMoves                = 10 * time.Millisecond
	// A span that comes apart after it was moved holds memory that comes and goes, such as a growing table's. Moving it at each search would cost more than it gains.
	moveAgainAfter = 2 * time.Minute

	// A slow move can hold up the process's other threads for as long as it takes. So while those serve calls,
	// it is followed by a pause so many times as long, and then delays only about one call in that many.
	slowMove, restAfterSlowMove = time.Millisecond, 5000
	longestRest                 = 2 * time.Minute
)

// Keep moves what there is, and what it grows by, until ctx ends. It needs Linux 6.7, and failure costs only speed.
//
// While the kernel moves a page, the process can neither touch it nor grow. That takes 0.2 ms, but
// in a virtual machine 5 to 30 if the host has yet to back the new page. So Keep moves one at a
// time, and first borrows a page and touches it: the kernel hands out next what it got back last.
//
// served returns a count that rises while anybody waits for the process.
func Keep(ctx context.Context, served func() uint64) {
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return
	}
	defer pagemap.Close()
	scratch, err := unix.Mmap(-1, 0, 2*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return
	}
	defer unix.Munmap(scratch)
	m := mover{pagemap: pagemap, borrowed: scratch[-addressOf(scratch)%hugePage:][:hugePage], runs: make([]run, 256)}
	if unix.Madvise(m.borrowed, unix.MADV_HUGEPAGE) != nil {
		return
	}
	moved := map[uint64]time.Time{}
	for pause := shortestPause; clock.Sleep(ctx, clock.UntilBeat(pause)); {
		pause = min(2*pause, longestPause)
		maps.DeleteFunc(moved, func(_ uint64, at time.Time) bool { return time.Since(at) > moveAgainAfter })
		for _, span := range m.search() {
			if _, lately := moved[span]; lately {
				continue
			}
			before := served()
			if !clock.Sleep(ctx, betweenMoves) {
				break
			}
			began := time.Now()
			if !m.borrow() {
				break
			}
			if _, _, errno := unix.Syscall(unix.SYS_MADVISE, uintptr(span), hugePage, unix.MADV_COLLAPSE); errno == 0 {
				pause, moved[span] = shortestPause, time.Now()
			}
			if took := time.Since(began); took > slowMove && served() != before {
				clock.Sleep(ctx, min(restAfterSlowMove*took, longestRest))
				break // the search is out of date
			}
		}
	}
}

type mover struct {
	pagemap  *os.File
	borrowed []byte // the span of one huge page
	runs     []run  // room for the kernel's answers
}

func addressOf(b []byte) uint64 { return uint64(uintptr(unsafe.Pointer(&b[0]))) }

// borrow reports whether the kernel gave a huge page. It does not if it has none, or if the operator has turned them off, which a move would ignore.
func (m *mover) borrow() (given bool) {
	defer unix.Madvise(m.borrowed, unix.MADV_DONTNEED)
	if unix.Madvise(m.borrowed, unix.MADV_POPULATE_WRITE) != nil { // a plain write would keep its processor while the host is slow
		return false
	}
	for range m.smallPages(addressOf(m.borrowed), addressOf(m.borrowed)+hugePage) {
		return false
	}
	return true
}

// search returns the address of each span that is worth moving.
func (m *mover) search() (spans []uint64) {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	mappings, _ := self.ProcMaps() // none, if that fails
	for _, mapping := range mappings {
		from, to := (uint64(mapping.StartAddr)+hugePage-1)/hugePage*hugePage, uint64(mapping.EndAddr)/hugePage*hugePage
		if isHeap := mapping.Perms.Write && mapping.Perms.Private && mapping.Inode == 0; !isHeap {
			continue
		}
		var span, used uint64
		for r := range m.smallPages(from, to) {
			for at := r.start; at < r.end; at = span + hugePage {
				if at >= span+hugePage {
					span, used = at/hugePage*hugePage, 0
				}
				before := used
				if used += min(r.end, span+hugePage) - at; before < nearlyFull && used >= nearlyFull {
					spans = append(spans, span)
				}
			}
		}
	}
	return spans
}

// These are the kernel's PAGEMAP_SCAN, two of its categories, page_region and pm_scan_arg.

const (
	pagemapScan       = 0xc0606610
	isPresent, isHuge = 1 << 3, 1 << 6
)

type run struct{ start, end, _ uint64 }

type scan struct {
	size, _, start, end, reached  uint64
	runs, mostRuns, _             uint64
	inverted, required, _, toTell uint64
}

// smallPages yields the runs of small pages that are in use between two addresses, in order.
func (m *mover) smallPages(from, to uint64) func(yield func(run) bool) {
	return func(yield func(run) bool) {
		var pinned runtime.Pinner
		defer pinned.Unpin()
		pinned.Pin(&m.runs[0])
		s := scan{
			size: uint64(unsafe.Sizeof(scan{})), start: from, end: to,
			runs: uint64(uintptr(unsafe.Pointer(&m.runs[0]))), mostRuns: uint64(len(m.runs)),
			inverted: isHuge, required: isPresent | isHuge, toTell: isPresent,
		}
		for ; s.start < to; s.start = s.reached {
			n, _, errno := unix.Syscall(unix.SYS_IOCTL, m.pagemap.Fd(), pagemapScan, uintptr(unsafe.Pointer(&s)))
			if errno != 0 {
				return
			}
			for _, r := range m.runs[:n] {
				if !yield(r) {
					return
				}
			}
		}
	}
}
