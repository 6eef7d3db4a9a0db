package sim

import (
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// process is what keepers and gates share: a life that can end or pause, and imperfect clocks.
type process struct {
	w      *world
	name   string
	region int

	up      bool
	life    int // timers of an earlier life never fire
	born    time.Duration
	reboots uint64
	paused  bool
	backlog []func()

	rate float64       // of its monotonic clock
	skew time.Duration // of its wall clock
}

func (w *world) newProcess(name string, region int) process {
	return process{
		w: w, name: name, region: region,
		rate: 0.98 + 0.04*w.rand.Float64(), skew: w.between(-10*time.Millisecond, 10*time.Millisecond),
	}
}

func (p *process) begin() { p.up, p.born = true, p.w.now }
func (p *process) end()   { p.up, p.life, p.paused, p.backlog = false, p.life+1, false, nil }

func (p *process) mono() time.Duration {
	return time.Second + time.Duration(float64(p.w.now-p.born)*p.rate)
}

// boot is of the process's machine, which stays up from one life to the next unless a plot reboots it.
func (p *process) boot() clock.Boot {
	return clock.Boot{ID: 1 + p.reboots, Uptime: time.Duration(float64(p.born)*p.rate) - time.Second}
}

// trueTime undoes mono.
func (p *process) trueTime(mono time.Duration) time.Duration {
	return p.born + time.Duration(float64(mono-time.Second)/p.rate)
}

func (p *process) wall() int64 { return epoch + int64(p.w.now+p.skew) }

// handle runs do now, or when the process resumes, or never if it is down.
func (p *process) handle(do func()) {
	switch {
	case p.paused:
		p.backlog = append(p.backlog, do)
	case p.up:
		do()
	}
}

func (p *process) resume() {
	backlog := p.backlog
	p.paused, p.backlog = false, nil
	for _, do := range backlog {
		p.handle(do)
	}
}

func (p *process) after(d time.Duration, do func()) {
	life := p.life
	p.w.after(d, func() {
		if p.life == life {
			p.handle(do)
		}
	})
}

func (p *process) every(low, high time.Duration, do func()) {
	p.after(p.w.between(low, high), func() {
		p.every(low, high, do)
		do()
	})
}

// line is a resource that serves in order, such as a disk or a connection.
type line struct{ free time.Duration }

// wait returns how long something that takes d must wait so as not to overtake.
func (l *line) wait(now, d time.Duration) time.Duration {
	l.free = max(l.free, now+d)
	return l.free - now
}
