package backlog

import (
	"os"
	"sync/atomic"
	"time"
)

const (
	// A probe sends a marker for every so many calls, which costs about as much as one more.
	probeEvery = 128
	// A marker's time is believed for as long again, and this much more.
	believedFor = 20 * time.Millisecond
	// One slow marker may only have met a stall of its thread, so it takes two, or one that is still out after so long.
	overdue = 50 * time.Millisecond
)

// A marker goes through the queue, one at a time. Its fields are durations.
type marker struct {
	sent  atomic.Int64 // or zero, if none is in the queue
	took  atomic.Int64 // the last one, or zero if the queue has since been empty
	prior atomic.Int64 // the one before it
	until atomic.Int64 // when those are out of date
}

// Mark reports whether the caller is to put a marker at the back of the queue. Whoever takes it out calls Arrived.
func (b *Backlog) Mark() bool { return b.sent.Load() == 0 && b.sent.CompareAndSwap(0, int64(b.now())) }

// Arrived notes that the marker has come to the front.
func (b *Backlog) Arrived() {
	if sent, now := b.sent.Load(), int64(b.now()); sent != 0 {
		b.until.Store(now + (now - sent) + int64(believedFor))
		b.prior.Store(b.took.Swap(now - sent))
		b.sent.Store(0)
	}
}

// Clear notes that the queue is empty.
func (b *Backlog) Clear() {
	if b.took.Load() != 0 { // a store would take the line from other cores
		b.took.Store(0)
	}
}

// Waited estimates how long the calls at the front have been in the queue. A marker that is still behind them counts too.
func (b *Backlog) Waited() time.Duration {
	sent, took := b.sent.Load(), b.took.Load()
	if sent == 0 && took == 0 {
		return 0
	}
	now := int64(b.now())
	var age int64
	if sent != 0 {
		age = now - sent
	}
	switch {
	case age > int64(overdue):
		return time.Duration(age)
	case now > b.until.Load():
		return 0
	}
	return time.Duration(min(took, max(b.prior.Load(), age)))
}

// A Probe sends the markers of a listener whose connections each have a goroutine. They go through a pipe,
// and so wait in the runtime's poller and in its scheduler as calls do.
type Probe struct {
	backlog *Backlog
	pipe    *os.File
	calls   atomic.Uint32
}

// NewProbe returns a probe whose markers also call awaitTurn.
func (b *Backlog) NewProbe(awaitTurn func()) (*Probe, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	go func() {
		defer out.Close()
		for one := make([]byte, 1); ; b.Arrived() {
			if _, err := out.Read(one); err != nil {
				return
			}
			awaitTurn()
		}
	}()
	return &Probe{backlog: b, pipe: in}, nil
}

// Count is for each call, or each turn.
func (p *Probe) Count() {
	if p.calls.Add(1)%probeEvery != 0 || !p.backlog.Mark() {
		return
	}
	if _, err := p.pipe.WriteString("m"); err != nil { // it has been closed
		p.backlog.Arrived()
	}
}

// Close ends the probe's goroutine.
func (p *Probe) Close() { p.pipe.Close() }
