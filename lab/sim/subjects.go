package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/subject"
)

// This plot runs the real counters of subjects on the real log. It wires them as gate/limiter does.

const subjectsOfALimit = 3

// subjectLimits are made once, in this order, so the account of each has the next ID. Every fourth is spent only by the plot itself.
var subjectLimits = func() (all []*tollgatev1.Limit) {
	for tenant := range 4 {
		for _, l := range []*tollgatev1.Limit{{Limit: 9, WindowSeconds: 3600}, {Limit: 2, WindowSeconds: 1}, {Limit: 8, WindowSeconds: 10}, {Limit: 30, WindowSeconds: 60, Burst: 6}} {
			l.Tenant, l.Name, l.Per = fmt.Sprint("t", tenant), fmt.Sprint(len(all)+1), "key"
			all = append(all, l)
		}
	}
	return all
}()

// createSubjectLimits applies the entry that makes them.
func (k *keeper) createSubjectLimits() {
	for l := k.quota.ledger; int(l.NextID()) <= len(subjectLimits); {
		l.Create(l.NextID(), account.TermsOf(subjectLimits[l.NextID()-1]))
	}
}

type subjectPlot struct {
	*world
	counters map[*node]*counter
	disks    map[*gate][]*nodev1.SubjectParcel
	paid     map[subjectKey][]subjectPayment
}

type subjectKey struct {
	region  int
	account uint32
	subject uint64
}

type subjectPayment struct {
	at     time.Duration
	window account.Time
}

// A counter is that of one life of a gate.
type counter struct {
	*subject.Counter
	underWay map[uint64]bool // the hand-overs, by heir
	stopping bool
}

// playSubjects restarts a region's gates cleanly, which must cost no subject a call. Then it floods some subjects through a storm.
func (w *world) playSubjects() {
	w.addGates(2, 2, 0)
	w.startQuota()
	w.quota.calling = nil
	p := &subjectPlot{w, map[*node]*counter{}, map[*gate][]*nodev1.SubjectParcel{}, map[subjectKey][]subjectPayment{}}
	p.tick()
	w.serves("the start", 0, w.keepers)
	w.working().submitTagged(subjectsTag, new(tollgatev1.Change))
	w.wait(5 * time.Second)

	region := pick(w, []int{0, 1, 2})
	p.spendHourly(region, 4)
	for _, g := range w.gates {
		if life := g.life; g.region == region {
			p.stop(g, pick(w, []time.Duration{0, 3 * time.Second}))
			w.until(calmTime, func() bool { return g.life > life && g.up })
			w.wait(w.between(time.Second, 4*time.Second))
		}
	}
	w.wait(5 * time.Second)
	p.spendHourly(region, 9)
	w.note("restarts cost no subject a call")

	stopOne := func() { g := pick(w, w.gates); g.handle(func() { p.stop(g, w.awhile()) }) }
	w.rage(12*time.Second, stopOne, stopOne, w.killGate, w.upsetGate)
	for _, k := range w.keepers {
		k.skew %= tolerance
	}
	w.recover()
	for region := range regions {
		key := subjectKey{region, 2, 0}
		if before := len(p.paid[key]); !w.until(longestStall+calmTime, func() bool { return len(p.paid[key]) > before }) {
			w.fail("a subject gets no call in region %d after the calm", region)
		}
	}
}

// spendHourly has one subject of each hourly limit call until it has been allowed so many calls in all, and then once more if that is its limit.
func (p *subjectPlot) spendHourly(region, calls int) {
	for id := uint32(1); int(id) <= len(subjectLimits); id += 4 {
		key := subjectKey{region, id, 0}
		for range 2 * calls {
			if len(p.paid[key]) < calls || calls == int(subjectLimits[id-1].Limit) {
				p.call(p.gates[region], key)
				p.wait(20 * time.Millisecond)
			}
		}
		if len(p.paid[key]) != calls {
			p.fail("with no fault, a subject got %d of %d calls in region %d", len(p.paid[key]), calls, region)
		}
	}
}

// tick has each gate that is awake tend its counter, and take some calls.
func (p *subjectPlot) tick() {
	for _, g := range p.gates {
		if !g.up || g.paused {
			continue
		}
		c := p.counterOf(g)
		for _, heir := range c.Heirs(g.quota.Now()) {
			if !c.underWay[heir.Incarnation] {
				c.underWay[heir.Incarnation] = true
				p.handOver(g, c.HandOver(heir.Incarnation), heir.Incarnation)
			}
		}
		for range 12 {
			if id := uint32(1 + p.rand.IntN(len(subjectLimits))); id%4 != 1 {
				g.after(p.between(0, helloEvery), func() { p.call(g, subjectKey{g.region, id, p.rand.Uint64N(subjectsOfALimit)}) })
			}
		}
	}
	p.after(helloEvery, p.tick)
}

func (p *subjectPlot) counterOf(g *gate) *counter {
	if p.counters[g.quota] == nil {
		p.counters[g.quota] = &counter{Counter: subject.New(g.quota.Table, fmt.Sprint("r", g.region), 1<<20, p.rand.Uint64()), underWay: map[uint64]bool{}}
		p.inherit(g, p.disks[g])
	}
	return p.counters[g.quota]
}

func (p *subjectPlot) inherit(g *gate, disk []*nodev1.SubjectParcel) {
	for ; len(disk) > 0; disk = disk[1:] {
		if err := p.counterOf(g).Take(disk[0], g.quota.Now()); errors.Is(err, subject.ErrEarly) || g.quota.Table.Horizon().Deal == 0 {
			g.after(20*time.Millisecond, func() { p.inherit(g, disk) })
			return
		} else if err != nil {
			return
		} else if len(disk) == 1 {
			p.note("counts are read from a disk", g.name)
		}
	}
}

// reach sends something to one life of a gate.
func (p *subjectPlot) reach(from *gate, incarnation uint64, arrive func(to *gate)) {
	for _, g := range p.gates {
		if life := g.life; g.quota.Table.Incarnation() == incarnation {
			p.net.send(&from.process, &g.process, true, func() {
				if g.life == life {
					arrive(g)
				}
			})
		}
	}
}

// handOver sends one parcel, and goes on once that has been taken. A lane that is silent for a second fails.
func (p *subjectPlot) handOver(g *gate, h *subject.HandOver, heir uint64) {
	c, over := p.counterOf(g), false
	end := func() {
		if !over {
			over = true
			h.Close()
			delete(c.underWay, heir)
		}
	}
	parcel, wait := h.Next(g.quota.Now())
	if parcel == nil && wait == 0 {
		end()
		return
	} else if parcel == nil {
		g.after(wait, func() { p.handOver(g, h, heir) })
		return
	}
	g.after(time.Second, end)
	giver := g.quota.Table.Incarnation()
	p.reach(g, heir, func(to *gate) {
		if p.counterOf(to).Take(parcel, to.quota.Now()) != nil {
			return
		}
		p.tally["a parcel of counts is taken"]++
		p.reach(to, giver, func(*gate) {
			if !over {
				over = true
				p.handOver(g, h, heir)
			}
		})
	})
}

func (p *subjectPlot) stop(g *gate, downFor time.Duration) {
	c, deadline := p.counterOf(g), p.now+dealtOutWithin
	if c.stopping {
		return
	}
	c.stopping = true
	g.quota.Leave()
	g.every(helloEvery, helloEvery, func() {
		relieved := c.Relieved(g.quota.Now())
		if !relieved && p.now < deadline && g.quota.Holder.HasSuccessor() {
			return
		} else if !relieved {
			p.disks[g] = nil
			_ = c.Bequeath(g.quota.Now(), func(parcel *nodev1.SubjectParcel) error { p.disks[g] = append(p.disks[g], parcel); return nil })
		}
		if err := c.Check(); err != nil {
			p.fail("%s: %v", g.name, err)
		}
		p.note("stop", g.name, "relieved:", relieved)
		g.kill(downFor)
	})
}

func (p *subjectPlot) call(g *gate, key subjectKey) {
	terms := subjectLimits[key.account-1]
	owner := p.counterOf(g).Owner(account.ShardOf(terms.Tenant), g.quota.Now())
	if owner == nil {
		return
	}
	p.reach(g, owner.Incarnation, func(to *gate) {
		var bill grant.Bill
		p.counterOf(to).Charge([]grant.Item{{Account: key.account, PerSubject: true, Subject: key.subject}}, to.quota.Now(), false, &bill)
		if bill.Outcome == grant.Paid {
			p.judgeSubject(key, terms, subjectPayment{p.now, bill.Lines[0].Window.Start})
		} else if bill.Outcome == grant.Empty {
			p.tally["a subject is in doubt"]++
		}
	})
}

func (p *subjectPlot) judgeSubject(key subjectKey, terms *tollgatev1.Limit, last subjectPayment) {
	p.paid[key] = append(p.paid[key], last)
	var spent uint64
	for _, earlier := range slices.Backward(p.paid[key]) {
		most := terms.Limit
		if terms.Burst > 0 {
			most = terms.Burst + uint64(last.at-earlier.at)*terms.Limit/uint64(time.Duration(terms.WindowSeconds)*time.Second)
		} else if earlier.window != last.window {
			continue
		}
		if spent++; spent > most {
			p.fail("bounded: %+v has had %d calls since %v, of %v", key, spent, earlier.at, terms)
		}
	}
}
