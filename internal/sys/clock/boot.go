package clock

import "time"

// A Boot relates a process's monotonic time to that of others which have run since the machine booted.
type Boot struct {
	ID     uint64        // differs at every boot, and between machines; zero if it cannot be told
	Uptime time.Duration // the machine's, when Mono was zero
}

// Boot returns the zero Boot for a wary clock, whose Mono may run ahead of the machine's.
func (c *Clock) Boot() Boot {
	id := bootID()
	if id == 0 || c.wary {
		return Boot{}
	}
	// Being descheduled between the two readings can only raise the result, so it takes the lowest of a few.
	offset := func() time.Duration {
		mono := c.Now().Mono
		return uptime() - mono
	}
	return Boot{ID: id, Uptime: min(offset(), offset(), offset())}
}

// BootID differs at every boot, and between machines. It is zero if that cannot be told.
func BootID() uint64 { return bootID() }
