package host

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// IdleCores watches this process's cores for a time, and returns how many of them had nothing to do, on average.
// Time that another program takes, or that the machine's host withholds, is not idle.
func IdleCores(over time.Duration) (float64, error) {
	began := time.Now()
	before, err := idleSeconds()
	if err != nil {
		return 0, err
	}
	time.Sleep(over)
	after, err := idleSeconds()
	return (after - before) / time.Since(began).Seconds(), err
}

func idleSeconds() (idle float64, err error) {
	var ours unix.CPUSet
	if err := unix.SchedGetaffinity(0, &ours); err != nil {
		return 0, err
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := proc.Stat()
	for core, used := range stat.CPU {
		if ours.IsSet(int(core)) {
			idle += used.Idle + used.Iowait
		}
	}
	return idle, err
}
