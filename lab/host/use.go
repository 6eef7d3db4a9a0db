package host

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Use is what a process has used since it began, and what the cores that it may use have done since the machine did.
type Use struct {
	CPU    time.Duration `json:"cpu_ns"`
	Kernel time.Duration `json:"kernel_ns"`    // the part of CPU
	Queued time.Duration `json:"queued_ns"`    // in which its threads were ready to run, and had no core
	Memory uint64        `json:"memory_bytes"` // resident now

	Cores  int           `json:"cores"`
	Idle   time.Duration `json:"idle_ns"`
	Disk   time.Duration `json:"disk_ns"`   // idle, while a thread that last ran there waited for a disk
	Stolen time.Duration `json:"stolen_ns"` // withheld by a virtual machine's host
}

// A Meter reads the use of processes at one moment.
type Meter struct{ cores map[int64]procfs.CPUStat }

// NewMeter reads the cores. If it cannot, their part of each Use is zero.
func NewMeter() Meter {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return Meter{}
	}
	stat, _ := proc.Stat()
	return Meter{stat.CPU}
}

// Of returns a process's use.
func (m Meter) Of(pid int) (Use, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Use{}, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return Use{}, err
	}
	const tick = 10 * time.Millisecond // Linux's USER_HZ
	u := Use{CPU: time.Duration(stat.UTime+stat.STime) * tick, Kernel: time.Duration(stat.STime) * tick, Memory: uint64(stat.ResidentMemory())}
	threads, _ := procfs.AllThreads(pid) // none, if it has just ended
	for _, thread := range threads {
		if s, err := thread.Schedstat(); err == nil {
			u.Queued += time.Duration(s.WaitingNanoseconds)
		}
	}
	var allowed unix.CPUSet
	unix.SchedGetaffinity(pid, &allowed) // likewise
	m.addCores(&u, &allowed)
	return u, nil
}

func (m Meter) addCores(u *Use, allowed *unix.CPUSet) {
	for core, did := range m.cores {
		if allowed.IsSet(int(core)) {
			u.Cores++
			u.Idle += time.Duration(did.Idle * 1e9)
			u.Disk += time.Duration(did.Iowait * 1e9)
			u.Stolen += time.Duration(did.Steal * 1e9)
		}
	}
}
