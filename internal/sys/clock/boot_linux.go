package clock

import (
	"hash/fnv"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

func bootID() uint64 {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || len(id) == 0 {
		return 0
	}
	// A container may have an uptime of its own. A kernel that has no such file allows none.
	offsets, _ := os.ReadFile("/proc/self/timens_offsets")
	h := fnv.New64a()
	h.Write(append(id, offsets...))
	return h.Sum64() | 1
}

func uptime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) // New has panicked if there is no such clock
	return time.Duration(t.Nano())
}
