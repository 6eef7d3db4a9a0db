package main

import (
	"fmt"
	"maps"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
)

type role int

const (
	gate role = iota
	front
	keeper
)

// tolerance is how far from true a clock may be, for a bucket's bound to hold.
const tolerance = 25 * time.Millisecond

// A process is one incarnation of a node, and its host.
type process struct {
	*world
	node   *bank.Node
	self   book.Node
	disk   *disk
	region int
	role   role

	dead, stopping, paused, busy bool
	stoppedCleanly               bool
	inbox                        []func() // what is yet to be done, while it is paused or busy
	skew, stalled, resumed       time.Duration

	bank       book.NodeID // as the node last said
	links      map[book.NodeID]*end
	apartUntil map[book.NodeID]time.Duration

	fed             int // the last entry that was sent to it
	fedAt           time.Duration
	lag, unfedUntil time.Duration
	applied         uint64
	fedEpoch, epoch uint64
}

// A disk is what one name keeps from one start to the next.
type disk struct {
	name  string
	files [][]byte // that its stops have left, in order
}

func (w *world) start(region int, r role) *process {
	return w.startOn(&disk{name: fmt.Sprintf("%s/%s-%d", regionName(region), []string{"gate", "front", "keeper"}[r], w.lastID+1)}, region, r)
}

// restart starts a process in place of one that has ended.
func (p *process) restart() *process {
	next := p.startOn(p.disk, p.region, p.role)
	if p.stoppedCleanly {
		next.node.ExpectFile()
	}
	if files := p.disk.files; len(files) > 0 {
		file := files[len(files)-1]
		if p.chance(p.weather.oldDisks) {
			file = pick(p.world, files...)
		}
		next.check(next.node.Inherit(file))
	}
	return next
}

func (w *world) startOn(d *disk, region int, r role) *process {
	w.lastID++
	p := &process{world: w, disk: d, region: region, role: r, links: map[book.NodeID]*end{}, apartUntil: map[book.NodeID]time.Duration{}}
	p.self = book.Node{ID: book.NodeID(w.Uint64()>>16<<16) | w.lastID, Name: d.name, Address: d.name, Keeper: r == keeper, Front: r == front}
	p.node = bank.NewNode(bank.Config{Self: p.self, Region: regionName(region), Front: r == front, Tolerance: w.tolerance, AllowAbove: w.allowAbove}, p)
	w.processes = append(w.processes, p)
	w.tracef("%v starts", p)
	var tick, redial func()
	due := w.now + redialEvery
	tick = func() {
		p.node.Overslept(w.now - due)
		due = w.now + max(p.node.Tick(p.instant()), 50*time.Microsecond)
		p.at(due, tick)
	}
	redial = func() {
		p.relink()
		p.at(w.now+redialEvery, redial)
	}
	p.at(w.now+w.upTo(redialEvery), tick)
	p.at(w.now+w.upTo(redialEvery), redial)
	return p
}

func (p *process) String() string     { return p.self.Name }
func (p *process) regionName() string { return regionName(p.region) }

func (p *process) instant() bank.Instant {
	return bank.Instant{Wall: p.wallAt(p.now + p.skew), Micros: int((p.now + p.skew + time.Hour) % time.Millisecond / time.Microsecond), Awake: time.Hour + p.now - p.stalled}
}

// at has the process do something at a time, or as soon after as it can.
func (p *process) at(t time.Duration, f func()) { p.world.at(t, func() { p.do(f) }) }

// do has the process do something as soon as it can. Its node is never entered twice at once.
func (p *process) do(f func()) {
	if p.dead {
		return
	}
	if p.inbox = append(p.inbox, f); p.paused || p.busy {
		return
	}
	p.busy = true
	for i := 0; i < len(p.inbox); i++ {
		p.inbox[i]()
		if id := p.node.Bank().ID; id != p.bank {
			p.bank = id
			p.at(p.now+linkTime, p.relink)
		}
	}
	clear(p.inbox)
	p.inbox, p.busy = p.inbox[:0], false
}

func (p *process) check(err error) {
	if err != nil {
		p.failf("%v refused a message: %v", p, err)
	}
}

func (p *process) Send(to book.NodeID, msg []byte) {
	if e := p.links[to]; e != nil {
		if p.watch != nil {
			p.watch(p, e.peer.owner.self.Name, false, msg)
		}
		e.send(msg)
	}
}

func (p *process) Mail(region int, msg []byte) {
	if p.watch != nil {
		p.watch(p, fmt.Sprint("region ", region), true, msg)
	}
	p.mail(p, region, slices.Clone(msg))
}

func (p *process) Propose(c *nodev1.BankCommand) { p.log.propose(p, c) }

// takesCalls reports whether a proxy would send it one.
func (p *process) takesCalls() bool { return p.role != keeper && !p.stopping && !p.paused && !p.dead }

// kill ends the process. If its machine has gone too, nobody is told.
func (p *process) kill(silently bool) {
	p.tracef("%v ends", p)
	p.dead = true
	p.processes = slices.DeleteFunc(p.processes, func(other *process) bool { return other == p })
	for _, id := range slices.Sorted(maps.Keys(p.links)) {
		p.links[id].close(!silently)
	}
}

// stop ends the process cleanly, or kills it after some patience. It tells which.
func (p *process) stop(patience time.Duration, ended func(cleanly bool)) {
	p.tracef("%v stops", p)
	p.stopping = true
	deadline := p.now + patience
	var look func()
	look = func() {
		if stopped := p.node.Stopped() || p.node.IsLast(); stopped || p.now > deadline {
			if file := p.node.Close(p.instant()); file != nil {
				p.disk.files = append(p.disk.files, file)
			}
			p.stoppedCleanly = true
			p.kill(false)
			ended(stopped)
		} else {
			p.at(p.now+20*time.Millisecond, look)
		}
	}
	p.at(p.now+150*time.Millisecond, func() { // by when its last call has been answered
		p.node.Stop(p.instant())
		look()
	})
}

// pause freezes the process. It may or may not notice afterwards that it was stalled.
func (p *process) pause(d time.Duration, notices bool) {
	if p.paused {
		return
	}
	p.tracef("%v pauses for %v", p, d)
	p.paused = true
	p.after(d, func() {
		if p.paused, p.resumed = false, p.now; notices {
			p.stalled += d
		}
		p.do(func() {})
	})
}

// charge decides a call at this gate, and says when that is done.
func (p *process) charge(c *bank.Charge, done func(hopped bool)) {
	if p.node.Charge(c, p.instant()); c.Outcome != bank.Hops {
		done(false)
		return
	}
	c.Done = func() { done(true) }
	p.do(func() { p.node.Hop([]*bank.Charge{c}, p.instant()) })
}
