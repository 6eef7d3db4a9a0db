package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tollgate/tollgate/internal/clock"
	"github.com/tollgate/tollgate/internal/pki"
	"github.com/tollgate/tollgate/lab/data"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/scenario"
)

// A client stands for one proxy, and for the many users behind it.
//
// One goroutine owns all of it. At each tick it takes in the answers that have
// come, draws the calls that have come due, and sends them. It never waits for
// a socket, so no gate can slow it down. An answer is stamped up to a tick late,
// which saves a wake-up for each. Once its tables have grown, it allocates nothing.
type client struct {
	*Driver
	id      uint32
	region  string
	portion float64 // of its region's traffic
	rand    *rand.Rand
	writer  *record.CallWriter

	flows   []flow
	drawn   int64  // the time up to which calls have been drawn
	version uint64 // the highest that it has seen

	nextSession int

	links []*link // in order of preference
	calls table
	swept int64 // when old calls were last given up

	effort Effort
}

// A flow is the crowd's traffic or a group's: a Poisson process whose rate varies.
type flow struct {
	phases scenario.Phases
	group  *data.Group // nil for the crowd
	rate   float64     // calls a nanosecond
	gap    float64     // until the next call, in calls' worth of time
}

const (
	tendEvery = int64(5 * time.Millisecond)
	// stride is the most of the schedule that is drawn between two sends, when catching up.
	stride = int64(2 * time.Millisecond)
)

// play runs the nth client of a gate.
func (d *Driver) play(ctx context.Context, home, n int, portion float64) (_ Effort, err error) {
	c := &client{Driver: d, id: uint32(n*len(d.gates) + home), region: pki.Region(d.gates[home].Name), portion: portion, drawn: d.Start}
	if c.writer, err = record.NewCallWriter(d.Record, fmt.Sprint("client-", c.id)); err != nil {
		return Effort{}, err
	}
	c.rand = d.random(firstClientStream + c.id)
	c.flows = []flow{{phases: d.Scenario.Traffic, gap: c.rand.ExpFloat64()}}
	for i := range d.Data.Groups {
		g := &d.Data.Groups[i]
		c.flows = append(c.flows, flow{phases: g.Traffic, group: g, gap: c.rand.ExpFloat64()})
	}
	c.links = d.preferences(home, n)
	c.connect(c.links[0], record.Now())
	c.loop(ctx)
	for _, l := range c.links {
		l.hangUp()
	}
	return c.effort, c.writer.Close()
}

func (c *client) loop(ctx context.Context) {
	for tended := int64(0); c.drawn < c.end || c.calls.open() > 0; {
		now := record.Now()
		for _, l := range c.links {
			if l.line != nil {
				l.line.poll()
			}
		}
		if now-tended >= tendEvery {
			if tended = now; ctx.Err() != nil {
				return
			}
			c.tend(now)
			c.setRates()
		}
		next := c.draw(now)
		for _, l := range c.links {
			if c.flush(l); len(l.queue) > 0 || l.waiting > 0 {
				next = min(next, now)
			}
		}
		if c.drawn >= min(now, c.end) {
			next = max(min(next, now+tendEvery), now+int64(c.Scenario.Clients.Tick))
			clock.Nap(time.Duration(next - record.Now()))
		}
	}
}

func (c *client) setRates() {
	for i := range c.flows {
		f := &c.flows[i]
		f.rate = f.phases.At(time.Duration(c.drawn-c.Start), c.region).Calls * c.portion / 1e9
		if f.group != nil {
			f.rate *= float64(f.group.Size)
		}
	}
}

// draw queues the calls that are due, and returns when the next one is.
func (c *client) draw(now int64) (next int64) {
	from, to := c.drawn, min(now, c.end, c.drawn+stride)
	if to <= from {
		return max(c.Start, now+int64(time.Millisecond))
	}
	c.drawn, next = to, to+tendEvery
	l := c.route(now)
	for i := range c.flows {
		f := &c.flows[i]
		if f.rate == 0 {
			continue
		}
		span := f.rate * float64(to-from)
		for ; f.gap < span; f.gap += c.rand.ExpFloat64() {
			c.issue(l, f, from+int64(f.gap/f.rate), now)
		}
		f.gap -= span
		next = min(next, to+int64(min(f.gap/f.rate, float64(tendEvery))))
	}
	return next
}

func (c *client) issue(l *link, f *flow, at, now int64) {
	c.effort.Calls++
	if lag := time.Duration(now - at); lag > 2*time.Millisecond {
		c.effort.Behind++
		c.effort.WorstLag = max(c.effort.WorstLag, lag)
	}
	p := c.calls.take()
	p.Scheduled, p.Client, p.Gate = at, c.id, l.gate
	c.invent(p, f.group)
	c.enqueue(l, p)
}

// answered completes a call, unless it has been given up.
func (c *client) answered(a *answer) {
	p := c.calls.find(a.id)
	if p == nil {
		return
	}
	p.Answered, p.Status, p.Reason, p.Version = a.at, a.status, a.reason, a.version
	p.Tenant, p.SessionID, p.Windows = a.tenant, a.session, a.windows[:a.charged]
	c.version = max(c.version, a.version)
	p.link.heard(a)
	c.finish(p)
}

// finish records a call, whatever became of it.
func (c *client) finish(p *pending) {
	if p.Sent != 0 {
		p.link.waiting--
	}
	c.writer.Write(&p.Call)
	c.calls.release(p)
}

// giveUp ends the calls that were sent and that meet a condition.
func (c *client) giveUp(lost func(*pending) bool) {
	now := record.Now()
	for _, p := range c.calls.all {
		if p.Sent != 0 && lost(p) {
			p.Answered = now
			c.finish(p)
		}
	}
}
