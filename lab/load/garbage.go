package load

import (
	"runtime"
	"runtime/debug"

	"github.com/prometheus/procfs"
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
