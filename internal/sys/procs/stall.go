package procs

import "time"

// A Sleep is a wait for a timer. It tells a stall of the process from a timer that was late because the process was busy.
type Sleep struct {
	from, due time.Time
	used      time.Duration
}

// SleepUntil notes that a wait begins.
func SleepUntil(due time.Time) Sleep { return Sleep{time.Now(), due, cpuTime()} }

// Stalled returns how late the wait has ended, or zero if the process kept a processor busy meanwhile.
func (s Sleep) Stalled() time.Duration {
	const noticed = time.Millisecond // so that most waits need no second reading
	now := time.Now()
	late := min(now.Sub(s.due), now.Sub(s.from))
	if late < noticed || cpuTime()-s.used > now.Sub(s.from)*3/4 {
		return 0
	}
	return late
}
