package banklink

import (
	"time"

	"github.com/prometheus/procfs"
)

// A stealMeter reads how much of the processor time that a virtual machine wants its host withholds.
type stealMeter struct {
	readAt time.Time
	last   procfs.CPUStat
}

// read returns that part, and the time that it covers. Both are zero until a second has passed, and where the system does not say.
func (m *stealMeter) read(now time.Time) (part float64, over time.Duration) {
	if now.Sub(m.readAt) < time.Second {
		return 0, 0
	}
	was := *m
	m.readAt = now
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, err := fs.Stat()
	if m.last = stat.CPUTotal; err != nil || was.last == (procfs.CPUStat{}) {
		return 0, 0
	}
	const least = 0.2 // seconds, so that one tick of an idle machine is no large part
	stolen, used := m.last.Steal-was.last.Steal, m.last.User+m.last.System-was.last.User-was.last.System
	return stolen / max(stolen+used, least), now.Sub(was.readAt)
}
