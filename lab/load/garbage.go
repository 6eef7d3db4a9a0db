package load

import (
	"os"
	"runtime"
	"runtime/debug"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Garbage is what the generator's process allocated during the traffic.
type Garbage struct {
	Bytes       uint64
	Collections uint32
}

// HoldCollector collects garbage now, and then not until release, because a collection delays calls and
// the gates would be blamed. Only a run that fills half of the machine's free memory is collected even so.
func HoldCollector() (release func() Garbage) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(int64(before.Sys+freeMemory()/2))
	return func() Garbage {
		runtime.ReadMemStats(&after)
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
		return Garbage{after.TotalAlloc - before.TotalAlloc, after.NumGC - before.NumGC}
	}
}

// WarmHeap leaves the heap with free memory that has been touched, in proportion to a rate of calls. A virtual
// machine's host can take milliseconds to supply a new page, and the generator's tables grow in a run's first second.
func WarmHeap(callsPerSecond float64) {
	const bytesEach = 512
	room := make([]byte, min(uint64(bytesEach*callsPerSecond), freeMemory()/16))
	for i := 0; i < len(room); i += os.Getpagesize() {
		room[i] = 1
	}
	preferHugePages(room)
}

// preferHugePages moves a table to huge pages, if the kernel will. In a virtual machine, finding a small page costs more than reading it.
func preferHugePages[T any](table []T) {
	const hugePage = 2 << 20
	first := unsafe.Pointer(unsafe.SliceData(table))
	bytes, before := unsafe.Slice((*byte)(first), uintptr(len(table))*unsafe.Sizeof(table[0])), int(-uintptr(first)%hugePage)
	if len(bytes) >= before+hugePage {
		unix.Madvise(bytes[before:][:(len(bytes)-before)/hugePage*hugePage], unix.MADV_COLLAPSE) // failure costs only speed
	}
}

func freeMemory() uint64 {
	const guess = 1 << 30
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return guess
	}
	memory, err := proc.Meminfo()
	if err != nil || memory.MemAvailableBytes == nil {
		return guess
	}
	return *memory.MemAvailableBytes
}
