package main

import (
	"slices"
	"time"
)

// An end is one side of a link within a region. A link delivers in order, and loses messages only by ending.
type end struct {
	owner    *process
	peer     *end
	closed   bool
	lastSent time.Duration // when the last thing that was sent will arrive
	heldTo   time.Duration // nothing that it sends arrives before this
}

const (
	linkTime    = 100 * time.Microsecond
	linkTimeout = 3 * time.Second // of silence
	redialEvery = 100 * time.Millisecond
)

// wants reports whether a node's host keeps a link to another.
func (p *process) wants(other *process) bool {
	return other != p && other.region == p.region && (other.self.ID == p.bank || p.role != keeper && other.role == keeper)
}

func (p *process) linkTo(other *process) *end { return p.links[other.self.ID] }

// relink dials the links that a process lacks, and closes those that neither side wants.
func (p *process) relink() {
	for _, other := range p.processes {
		switch e := p.linkTo(other); {
		case e != nil && e.peer.owner == other && !p.wants(other) && !other.wants(p):
			e.close(true)
		case e == nil && p.wants(other) && !other.paused && p.now >= max(p.apartUntil[other.self.ID], other.apartUntil[p.self.ID]):
			p.dial(other)
		}
	}
}

func (p *process) dial(other *process) {
	if old := other.linkTo(p); old != nil {
		old.close(false) // a new link takes the place of one that is half open
	}
	near, far := &end{owner: p}, &end{owner: other}
	near.peer, far.peer = far, near
	p.links[other.self.ID], other.links[p.self.ID] = near, far
	p.tracef("%v dials %v", p, other)
	other.do(func() { other.node.LinkUp(p.self, other.instant()) })
	p.do(func() { p.node.LinkUp(other.self, p.instant()) })
}

// carry has the peer do something, after all that was sent before.
func (e *end) carry(arrive func()) {
	p := e.owner
	e.lastSent = max(e.lastSent, e.heldTo, p.now+linkTime+p.upTo(p.weather.linkDelay))
	e.peer.owner.at(e.lastSent, func() {
		if !e.peer.closed {
			arrive()
		}
	})
}

func (e *end) send(msg []byte) {
	msg = slices.Clone(msg)
	from, to := e.owner, e.peer.owner
	e.carry(func() { to.check(to.node.Receive(from.self.ID, msg, to.instant())) })
}

// close ends the link at this end. The peer is told after what was sent, or else finds out by the silence.
func (e *end) close(tell bool) {
	if e.closed {
		return
	}
	p, other := e.owner, e.peer.owner
	e.closed = true
	delete(p.links, other.self.ID)
	p.tracef("%v loses its link to %v", p, other)
	p.do(func() { p.node.LinkDown(other.self.ID, p.instant()) })
	if tell {
		e.carry(func() { e.peer.close(false) })
	} else {
		other.at(p.now+linkTimeout, func() { e.peer.close(false) })
	}
}

// separate holds up all that two processes send each other. If that lasts, their link ends, and what it held is lost.
func (p *process) separate(other *process, d time.Duration, bothWays bool) {
	p.apartUntil[other.self.ID] = p.now + d
	e := p.linkTo(other)
	if e == nil {
		return
	}
	if e.heldTo = p.now + d; bothWays {
		e.peer.heldTo = e.heldTo
	}
	if d > linkTimeout {
		other.at(p.now+linkTimeout, func() { e.peer.close(false) })
	}
}
