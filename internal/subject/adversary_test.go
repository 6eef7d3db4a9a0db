package subject

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

var (
	histories    = flag.Uint64("histories", 8, "how many histories the adversary plays")
	firstHistory = flag.Uint64("first-history", 0, "the seed of the first of those")
)

// An adversary chooses every step of a region: who hears of the log and when, whose clock is wrong, which parcel arrives or is lost,
// who dies, and which old disk a gate starts with. It sends every call to every gate. It judges by what was paid, and by nothing in a counter.
type adversary struct {
	*rand.Rand
	*region
	wildClocks bool // beyond the tolerance, so only windows are promised
	limits     []*judged
	disks      [][]*nodev1.SubjectParcel
	overspent  string // the first breach of a bound
}

// A judged limit has every set of terms that it has had, and every call that was paid.
type judged struct {
	id      uint32
	choices []*tollgatev1.Limit
	terms   map[int]*tollgatev1.Limit // by the length of the feed from which they hold
	edited  map[int]time.Duration     // the true times of those, but the first
	paid    map[uint64][]payment      // by subject
}

type payment struct {
	at     time.Duration // the true time
	window account.Time
	cost   uint64
	terms  *tollgatev1.Limit // that the gate had
	fed    int               // how much of the feed the gate had, or should have had
}

const subjects = 12

// heardWithin is for how long a gate may go by terms that have been edited. Its horizon ends by then.
const heardWithin = 2*account.Lead + 2*tolerance

func one[T any](a *adversary, of ...T) T { return of[a.IntN(len(of))] }

func play(t testing.TB, seed uint64) (overspent string, paid int) {
	a := &adversary{Rand: rand.New(rand.NewPCG(seed, 43)), region: newRegion(t, 0), wildClocks: seed%3 == 0}
	a.memory = one[int64](a, 0, 1<<20)
	for range 1 + a.IntN(3) {
		a.join()
	}
	for i := range 3 {
		tenant := fmt.Sprint("tenant-", seed, "-", i)
		a.addLimit(perKey(tenant, 2, 1, 0), perKey(tenant, 3, 1, 0))
		a.addLimit(perKey(tenant, 4, 60, 0), perKey(tenant, 9, 60, 0))
		a.addLimit(perKey(tenant, 6, 60, 5), perKey(tenant, 30, 60, 5), perKey(tenant, 6, 60, 2))
		a.addLimit(perKey(tenant, 40, 1, 6))
	}
	moves := []func(){
		a.calls, a.calls, a.calls, a.calls, a.calls, a.calls, a.tick, a.tick, a.tick, a.hear, a.hear, a.hear, a.seal, a.carry, a.carry, a.carry,
		a.calm, a.straddle, a.stepClock, a.edit, a.tidy, a.upset, a.upset, a.scene,
	}
	for range 160 {
		if one(a, moves...)(); a.overspent != "" {
			return a.overspent, 0
		}
	}
	a.check()
	for _, l := range a.limits {
		for _, payments := range l.paid {
			paid += len(payments)
		}
	}
	return "", paid
}

func (a *adversary) addLimit(choices ...*tollgatev1.Limit) {
	l := &judged{id: a.put(0, choices[0]), choices: choices, edited: map[int]time.Duration{}, paid: map[uint64][]payment{}}
	l.terms = map[int]*tollgatev1.Limit{len(a.feed): choices[0]}
	a.limits = append(a.limits, l)
}

func (a *adversary) edit() {
	l := one(a, a.limits...)
	if a.IntN(4) == 0 {
		a.addLimit(l.choices...)
		return
	}
	a.choose(l, a.IntN(len(l.choices)))
}

func (a *adversary) choose(l *judged, choice int) {
	terms := l.choices[choice]
	a.put(l.id, terms)
	l.terms[len(a.feed)], l.edited[len(a.feed)] = terms, a.now
}

func (a *adversary) tick() {
	a.now += time.Duration(a.Int64N(int64(one(a, 5*time.Millisecond, 200*time.Millisecond, 3*time.Second)))).Truncate(time.Microsecond)
}

func (a *adversary) calm() { a.run(time.Duration(a.IntN(4000)) * time.Millisecond) }

// straddle goes to the next change of gates, and calls just before it and just after.
func (a *adversary) straddle() {
	if a.IntN(4) > 0 {
		a.work()
	}
	until := newRota(a.ledger.Deal(), "eu").at(0, moment((a.now + 30*time.Millisecond).Microseconds())).until
	if until == never {
		return
	}
	a.now = time.Duration(until)*time.Microsecond - 30*time.Millisecond
	subject := a.Uint64N(subjects)
	for range 4 {
		for _, g := range a.gates {
			if a.IntN(8) > 0 {
				g.catchUp()
			}
			a.carryFrom(g, 100)
			for _, l := range a.limits {
				a.drain(g, l, subject)
			}
		}
		a.now += 20 * time.Millisecond
	}
}

// hear gives a gate some of the feed, or all of it and a proof. The voters' clocks may be ahead.
func (a *adversary) hear() {
	g := one(a, a.gates...)
	if a.IntN(10) == 0 {
		a.horizon = max(a.horizon, account.TimeOf(int64(a.now+2*account.Lead)))
	}
	if a.IntN(3) == 0 {
		g.apply(g.applied + a.IntN(len(a.feed)-g.applied+1))
	} else {
		g.catchUp()
	}
}

func (a *adversary) stepClock() {
	g := one(a, a.gates...)
	if g.skew = one(a, -tolerance, 0, tolerance); a.wildClocks {
		g.skew = one(a, 0, 0, -70*time.Second, -7*time.Second, -1500*time.Millisecond, time.Second, 4*time.Second)
	}
}

func (a *adversary) tidy() {
	g := one(a, a.gates...)
	g.Tidy(g.clock())
}

func (a *adversary) carry() { a.carryFrom(one(a, a.gates...), one(a, 1, 2, 100)) }

func (a *adversary) carryFrom(g *gate, steps int) {
	g.dial()
	for _, l := range g.lanes {
		for i := 0; i < steps && g.step(l); i++ {
		}
		if a.IntN(10) == 0 {
			g.hangUp(l)
		}
	}
}

func (a *adversary) join() {
	g := a.start(fmt.Sprint(one(a, "eu", "eu", "eu", "eu", "eu", "us"), "/gate-", a.IntN(4)))
	if len(a.disks) > 0 && a.IntN(4) > 0 {
		disk := a.disks[max(a.IntN(len(a.disks)), a.IntN(len(a.disks)))]
		_ = g.inherit(disk[:len(disk)-a.IntN(8)/7]) // which may be of another epoch or region, or be cut short
	}
}

// upset changes who is running, or who the log thinks is.
func (a *adversary) upset() {
	g := one(a, a.gates...)
	switch x := a.IntN(40); {
	case x < 12 && len(a.gates) < 4:
		a.join()
	case x < 22:
		g.listed = !g.listed
	case x < 27:
		g.kill()
	case x < 33:
		a.disks = append(a.disks, g.bequeath())
	case x < 36:
		if disk := g.stop(); disk != nil {
			a.disks = append(a.disks, disk)
		}
	case x < 38:
		a.flood(one(a, a.limits...))
	case x < 39:
		a.restore()
	default:
		for _, g := range a.gates {
			g.listed = false
		}
	}
	if a.announce(); len(a.gates) == 0 {
		a.tick()
		a.join()
	}
}

// flood fills a table with strangers, so that it grows, or finds that it cannot.
func (a *adversary) flood(l *judged) {
	for _, g := range a.gates {
		for range one(a, 600, 600, 600, 12_000) {
			if g.charge(item(l.id, a.Uint64())).Outcome == grant.Unavailable {
				break
			}
		}
	}
}

func (a *adversary) calls() {
	for range 6 {
		l, subject := one(a, a.limits...), min(a.Uint64N(subjects), a.Uint64N(subjects))
		for _, g := range a.gates {
			if a.IntN(3) == 0 {
				a.drain(g, l, subject)
			} else {
				a.pays(g, l, subject, 1+a.Uint64N(2))
			}
		}
	}
}

func (a *adversary) drain(g *gate, l *judged, subject uint64) {
	for a.pays(g, l, subject, 1) && a.overspent == "" {
	}
}

func (a *adversary) pays(g *gate, l *judged, subject, cost uint64) bool {
	charge := item(l.id, subject)
	charge.OwnCost, charge.Cost = true, int64(cost)
	bill := g.charge(charge)
	if bill.Outcome != grant.Paid || g.region != "eu" {
		return false
	}
	fed := g.applied
	for edit, at := range l.edited {
		if at+heardWithin < a.now && !a.wildClocks {
			fed = max(fed, edit)
		}
	}
	p := payment{a.now, bill.Lines[0].Window.Start, cost, l.termsAt(fed), fed}
	l.paid[subject] = append(l.paid[subject], p)
	if breach := a.judge(l, l.paid[subject]); breach != "" && a.overspent == "" {
		a.overspent = fmt.Sprintf("subject %d of %v: %s", subject, p.terms, breach)
	}
	return true
}

func (l *judged) termsAt(fed int) *tollgatev1.Limit {
	for ; l.terms[fed] == nil; fed-- {
	}
	return l.terms[fed]
}

// judge checks the latest of a subject's payments. A window is held to the limit that the gate knew, or should have.
// A bucket is held, in each span, to the highest burst under which a call of the span was paid, and to mostRefill.
func (a *adversary) judge(l *judged, payments []payment) (breach string) {
	last := payments[len(payments)-1]
	var spent uint64
	burst, fed := last.terms.Burst, last.fed
	for _, p := range slices.Backward(payments) {
		if last.terms.Burst == 0 {
			if p.window == last.window {
				spent += p.cost
			}
			if spent > last.terms.Limit {
				return fmt.Sprintf("%d units in one window", spent)
			}
			continue
		}
		burst, fed = max(burst, p.terms.Burst), min(fed, p.fed)
		span := last.at - p.at
		if spent += p.cost; !a.wildClocks && spent > burst+a.mostRefill(l, fed, p.at, last.at) {
			return fmt.Sprintf("%d units in %v", spent, span)
		}
	}
	return ""
}

// mostRefill returns what a bucket may gain in a span, whose gates had at least so much of the feed.
// They may be late to hear of a later lowering. A raise counts only from its edit, by a clock that may be a little ahead.
func (a *adversary) mostRefill(l *judged, fed int, from, to time.Duration) uint64 {
	type era struct {
		from, until time.Duration
		rate        uint64
	}
	first := l.termsAt(fed)
	eras, edges := []era{{from, to, first.Limit}}, []time.Duration{from, to}
	for fed++; fed <= len(a.feed); fed++ {
		if at, edited := l.edited[fed]; edited {
			eras[len(eras)-1].until = at + heardWithin
			eras, edges = append(eras, era{at - tolerance, to, l.terms[fed].Limit}), append(edges, at-tolerance, at+heardWithin)
		}
	}
	edges = slices.DeleteFunc(edges, func(t time.Duration) bool { return t < from || t > to })
	slices.Sort(edges)
	var gain uint64
	for i, t := range edges[:len(edges)-1] {
		var rate uint64
		for _, e := range eras {
			if e.from <= t && t < e.until {
				rate = max(rate, e.rate)
			}
		}
		gain += rate * uint64(edges[i+1]-t)
	}
	return gain / uint64(time.Duration(first.WindowSeconds)*time.Second)
}

// An heir takes rows while its shard's clock waits for the log, and so is behind the time at which they arrive.
func TestAHistoryThatOverspent(t *testing.T) {
	if overspent, _ := play(t, 1484); overspent != "" {
		t.Error(overspent)
	}
}

func TestNoHistoryOverspends(t *testing.T) {
	var broken, paid int
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		overspent, calls := play(t, seed)
		if paid += calls; overspent != "" {
			if broken++; broken == 1 {
				t.Errorf("history %d: %s", seed, overspent)
			}
		}
	}
	t.Logf("%d of %d histories overspend, and %d calls were paid", broken, *histories, paid)
	if !t.Failed() && uint64(paid) < 200**histories {
		t.Errorf("so few calls show nothing")
	}
}
