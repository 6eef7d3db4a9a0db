package courier

import (
	"slices"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/gate/front/pace"
)

// A message costs both gates as much as thirty charges do. So while a gate's turns are small and close together, as over
// HTTP, it writes to each owner only once in a pace.Interval. Package pace stops that if it slows the callers.

// worthAMessage is how many charges for each owner a turn must have, to be sent at once whatever the pace.
const worthAMessage = 16

type gathering struct {
	mu      sync.Mutex // guards the rest
	pacer   pace.Pacer
	due     []*lane // those with charges that wait for the next round
	running bool    // a goroutine makes rounds
}

// gathers reports whether a bag's charges are left for the next round.
func (c *Courier) gathers(b *Bag) bool {
	g, now := &c.gathering, c.clock.Now().Mono
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.pacer.Pause(now, now, b.charges) <= 0 || b.charges >= worthAMessage*len(b.lanes) {
		return false
	}
	for _, l := range b.lanes {
		if !slices.Contains(g.due, l) {
			g.due = append(g.due, l)
		}
	}
	if !g.running {
		g.running = true
		go c.makeRounds(now)
	}
	return true
}

// makeRounds writes the lanes that are due once an interval, until it has found none for a while.
func (c *Courier) makeRounds(last time.Duration) {
	const mostIdle = 4
	g, timer := &c.gathering, pace.NewTimer()
	defer timer.Close()
	var lanes []*lane
	for idle := 0; idle < mostIdle; {
		if wait := last + pace.Interval - c.clock.Now().Mono; wait > 0 {
			timer.Sleep(wait)
		}
		last = c.clock.Now().Mono
		g.mu.Lock()
		if lanes, g.due = g.due, lanes[:0]; len(lanes) > 0 {
			idle = 0
		}
		idle++
		g.running = idle < mostIdle
		g.mu.Unlock()
		for _, l := range lanes {
			l.write()
		}
	}
}
