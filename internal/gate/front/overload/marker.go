package overload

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
	// slowLap is longer than a busy reader waits for a core while the gate keeps up.
	slowLap = 2 * time.Millisecond
)

// A Marker times a queue that does not say how long anything has been in it, by going through it. Its numbers are durations.
type Marker struct {
	began time.Time
	sent  atomic.Int64 // or zero, if none is in the queue
	took  atomic.Int64 // the last one, or zero if the queue has since been empty
	prior atomic.Int64 // the one before it
	until atomic.Int64 // when those are out of date
}

// NewMarker returns the marker of a queue that is empty.
func NewMarker() *Marker { return &Marker{began: time.Now().Add(-time.Second)} } // so that no time is zero

func (m *Marker) now() time.Duration { return time.Since(m.began) }

// Mark reports whether the caller is to put a marker at the back of the queue. Whoever takes it out calls Arrived.
func (m *Marker) Mark() bool { return m.sent.Load() == 0 && m.sent.CompareAndSwap(0, int64(m.now())) }

// Arrived notes that the marker has come to the front.
func (m *Marker) Arrived() {
	if sent, now := m.sent.Load(), int64(m.now()); sent != 0 {
		m.until.Store(now + (now - sent) + int64(believedFor))
		m.prior.Store(m.took.Swap(now - sent))
		m.sent.Store(0)
	}
}

// Clear notes that the queue is empty.
func (m *Marker) Clear() {
	if m.took.Load() != 0 { // a store would take the line from other cores
		m.took.Store(0)
	}
}

// Waited estimates how long the calls at the front have been in the queue. A marker that is still behind them counts too.
func (m *Marker) Waited() time.Duration {
	sent, took := m.sent.Load(), m.took.Load()
	if sent == 0 && took == 0 {
		return 0
	}
	now := int64(m.now())
	var age int64
	if sent != 0 {
		age = now - sent
	}
	switch {
	case age > int64(overdue):
		return time.Duration(age)
	case now > m.until.Load():
		return 0
	}
	return time.Duration(min(took, max(m.prior.Load(), age)))
}

// A Probe sends the markers of a listener whose connections each have a goroutine. They go through a pipe,
// and so wait in the runtime's poller and in its scheduler as calls do.
type Probe struct {
	marker *Marker
	pipe   *os.File
	calls  atomic.Uint32
}

// NewProbe returns a probe whose markers also call awaitTurn.
func (m *Marker) NewProbe(awaitTurn func()) (*Probe, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	go func() {
		defer out.Close()
		for one := make([]byte, 1); ; m.Arrived() {
			if _, err := out.Read(one); err != nil {
				return
			}
			awaitTurn()
		}
	}()
	return &Probe{marker: m, pipe: in}, nil
}

// Count is for each call, or each turn.
func (p *Probe) Count() {
	if p.calls.Add(1)%probeEvery == 0 {
		p.send()
	}
}

// lag returns how long a goroutine has lately had to wait, once its socket was ready. If the asker has reason to think that long,
// it also has that measured again, though seldom while it proves short.
func (p *Probe) lag(suspects bool) time.Duration {
	m := p.marker
	sent, took, until := m.sent.Load(), m.took.Load(), m.until.Load()
	if !suspects && sent == 0 && took < int64(slowLap) {
		return 0
	}
	now := int64(m.now())
	if now > until {
		m.Clear()
		took = 0
	}
	if sent != 0 {
		return time.Duration(max(took, now-sent))
	}
	if took >= int64(slowLap) || suspects && now > until-int64(believedFor/2) {
		p.send()
	}
	return time.Duration(took)
}

func (p *Probe) send() {
	if !p.marker.Mark() {
		return
	}
	if _, err := p.pipe.WriteString("m"); err != nil { // it has been closed
		p.marker.Arrived()
	}
}

// Close ends the probe's goroutine.
func (p *Probe) Close() { p.pipe.Close() }
