package verify

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/tollgate/tollgate/lab/record"
)

// This file judges which of the two 429s is right. The reason limit_reached sends a client away until the window ends, so
// it needs a window that is spent, or one that a fault may have taken units from and that allows no call afterwards.
// The reason share_empty has a client try again, so it must not go on for long once a window is spent.

const (
	// afterRepair is for how long a fault that was repaired may still affect the windows that begin.
	afterRepair = int64(10 * time.Second)
	// resentAbove is the longest window, in seconds, whose units are not sent again when they are lost on their way.
	resentAbove = 10
	// brokeredFrom is the shortest window, in seconds, whose units a broker lends to gates.
	brokeredFrom = 3600
	// silentFor is how soon after a fault a broker may take a gate for dead. That is 3 s from when it last heard the gate.
	silentFor = int64(2 * time.Second)
	// awaitedFor is how long the log waits for a silent gate to say what it spent of such a window.
	awaitedFor = int64(10 * time.Minute)
	// toldWithin is how soon a client that retries must be told that its window is spent.
	toldWithin = int64(20 * time.Second)
	// retryGap is the longest pause between two calls of a client that is still retrying.
	retryGap = int64(2 * time.Second)
)

// A spell is a stretch of time in which faults follow one another.
type spell struct {
	from, to int64
	crashed  int64 // when the first node was killed in it, or never
	// forfeited is when a gate first was, or half of the regions had lost a keeper's disk, which may close every window.
	// No other crash can cost units of a window that has no broker.
	forfeited int64
}

// findSpells returns the spells in order, and when a clock was first set wrong.
func findSpells(gates []*gate) (spells []spell, skewed int64) {
	var all []outage
	regions, lostDisk := map[string]bool{}, map[string]bool{}
	for _, g := range gates {
		all, regions[g.region] = append(all, g.outages...), true
	}
	slices.SortFunc(all, func(a, b outage) int { return cmp.Compare(a.from, b.from) })
	skewed = never
	for _, o := range all {
		if len(spells) == 0 || spells[len(spells)-1].to < o.from {
			spells = append(spells, spell{from: o.from, crashed: never, forfeited: never})
			clear(lostDisk)
		}
		s := &spells[len(spells)-1]
		s.to = max(s.to, o.repair.Done+afterRepair)
		switch o.verb {
		case "kill", "wipe", "restore":
			if s.crashed = min(s.crashed, o.from); o.verb != "kill" {
				lostDisk[regionOf(o.target)] = true
			}
			if o.mine || 2*len(lostDisk) >= len(regions) {
				s.forfeited = min(s.forfeited, o.from)
			}
		case "skew":
			skewed = min(skewed, o.from)
		}
	}
	return spells, skewed
}

// troubled reports whether any fault may have touched a window up to a time, and whether a crash may have taken units from it.
func (v *verifier) troubled(start, seconds, until int64) (fault, crash bool) {
	for _, s := range v.spells {
		crashed := s.forfeited
		if seconds >= brokeredFrom {
			crashed = s.crashed
		}
		if s.to >= start*1e9 {
			fault, crash = fault || s.from <= until+v.skew, crash || crashed <= until+v.skew
		}
	}
	return fault, crash
}

// givenUp reports whether the log may have taken a gate for dead in a window, up to a time, though it was only paused or cut off.
// That is so if it was silent for too long, or stopped before it had been heard again, since its port then closed as a killed gate's does.
func (v *verifier) givenUp(start, until int64) bool {
	return slices.ContainsFunc(v.gates, func(g *gate) bool {
		return slices.ContainsFunc(g.outages, func(o outage) bool {
			// A fault of a whole region does not part a gate from its broker.
			silences := o.mine && o.target == g.name && (o.undo == "resume" || o.undo == "heal")
			end := min(o.repair.Done+afterRepair, until+v.skew)
			stopped := slices.ContainsFunc(g.outages, func(s outage) bool { return s.mine && s.undo == "start" && o.from <= s.from && s.from <= end })
			givenUp := stopped && o.from+silentFor <= until+v.skew || o.from+awaitedFor <= end
			return silences && givenUp && o.repair.Done+afterRepair >= start*1e9
		})
	})
}

// unnamed is what a ledger's windows may have paid for, beyond the allows that named them.
type unnamed struct {
	acrossEdge map[int64]int64 // by the window's start
	unanswered []lostCalls
}

// lostCalls is a running total of the calls that got no answer, and the latest time at which a gate may have decided any of them.
type lostCalls struct{ units, until int64 }

// mostSpent returns the most that the calls which have been counted so far can have spent of a window.
func (l *ledger) mostSpent(start int64) int64 {
	units := l.acrossEdge[start]
	if w := l.windows[start]; w != nil {
		units += w.named
	}
	if n := len(l.unanswered); n > 0 {
		units += l.unanswered[n-1].units
		if i := sort.Search(n, func(i int) bool { return l.unanswered[i].until >= start*1e9 }); i > 0 {
			units -= l.unanswered[i-1].units
		}
	}
	return units
}

// starts returns the first and the last of the windows that a call may have been decided in, give or take a margin.
func (l *ledger) starts(d *demand, margin int64) (first, last int64) {
	return l.startOf((d.sent - margin) / 1e9), l.startOf((d.answered + margin) / 1e9)
}

// A suspect is a limit_reached that no spent window explains.
type suspect struct {
	demand
	windows []suspectWindow
}

// A suspectWindow is one that might have refused the call, with the most that was spent of it by then.
type suspectWindow struct {
	*limit
	start, spent int64
}

// putOff is a run of share_empty answers from one gate, in a window that was spent before the first.
type putOff struct{ first, last int64 }

// noteRefusals is given a counter's demands in order of sending, each before it is spent.
func (k *counter) noteRefusals(v *verifier, d *demand) {
	k.weighRefusals(v, d.sent)
	if d.status == 429 && d.answered >= v.skewed {
		return // the gate's window may be any
	}
	if d.reason == record.LimitReached {
		k.refusals = append(k.refusals, *d)
	}
	for _, c := range d.charges {
		switch {
		case c.refillSeconds > 0:
		case d.status == 0:
			c.lose(v, d)
		case d.status == 200:
			c.allow(v, d)
		case d.status == 429:
			c.refuse(v, d)
		}
	}
}

func (c charge) lose(v *verifier, d *demand) {
	lost := lostCalls{c.cost, max(d.sent, d.answered) + afterRepair}
	for _, s := range v.spells { // a paused gate decides the call when it wakes
		if s.from <= lost.until && d.sent <= s.to {
			lost.until = max(lost.until, s.to)
		}
	}
	if n := len(c.unanswered); n > 0 {
		lost = lostCalls{c.unanswered[n-1].units + lost.units, max(c.unanswered[n-1].until, lost.until)}
	}
	c.unanswered = append(c.unanswered, lost)
}

func (c charge) allow(v *verifier, d *demand) {
	w := c.windowAt(c.named)
	w.lastSent, w.lastAnswered = d.sent, max(w.lastAnswered, d.answered)
	for start, last := c.starts(d, v.slack+tolerance); start <= last; start = c.endOf(start) {
		if start != c.named {
			if c.acrossEdge == nil {
				c.acrossEdge = map[int64]int64{}
			}
			c.acrossEdge[start] += c.cost
		}
	}
}

func (c charge) refuse(v *verifier, d *demand) {
	if c.seconds*1e9 <= toldWithin {
		return
	}
	start, last := c.starts(d, v.slack+tolerance)
	w := c.windows[start]
	if w == nil || start != last || w.named+c.cost <= c.units || d.sent <= w.lastAnswered+v.skew {
		return
	}
	run, going := w.putOff[d.gate]
	if delete(w.putOff, d.gate); d.reason != record.ShareEmpty {
		return
	}
	if !going || d.sent > run.last+retryGap {
		run.first = d.answered
	}
	if run.last = max(run.last, d.answered); d.sent <= run.first+toldWithin+v.skew {
		if w.putOff == nil {
			w.putOff = map[uint32]putOff{}
		}
		w.putOff[d.gate] = run
	} else if fault, _ := v.troubled(start, c.seconds, d.answered); !fault && len(v.termsOf(d.tenant, c.limit, run.first, d.answered)) == 1 {
		v.broke(SameAnswer, "A tenant whose window was spent was still told share_empty after 20 s.", func() []string {
			return []string{
				fmt.Sprintf("tenant %s, limit %q, the %d s from %s: allows had spent %d units of %d", d.tenant.id, c.Name, c.seconds, clock(start*1e9), w.named, c.units),
				fmt.Sprintf("%s said nothing else from %s to %s", v.setup.Gates[d.gate], clock(run.first), clock(d.answered)),
			}
		})
	}
}

// weighRefusals looks at the limit_reached answers that came before a time. Every call that was sent before then has been
// counted. It keeps one suspect a second for each tenant, since after a crash there can be millions.
func (k *counter) weighRefusals(v *verifier, before int64) {
	for ; len(k.refusals) > 0 && k.refusals[0].answered+v.skew < before; k.refusals = k.refusals[1:] {
		d := &k.refusals[0]
		if d.sent/1e9 == d.tenant.suspectedAt {
			continue
		}
		if windows := d.windowsWithRoom(v); windows != nil {
			k.suspects, d.tenant.suspectedAt = append(k.suspects, suspect{*d, windows}), d.sent/1e9
		}
	}
}

// windowsWithRoom returns every window that may have refused a call, or nil if one of them may have had no room for it.
func (d *demand) windowsWithRoom(v *verifier) (windows []suspectWindow) {
	for _, c := range d.charges {
		if c.refillSeconds > 0 {
			return nil // a gate may guess that a bucket is empty
		}
		for start, last := c.starts(d, v.slack); start <= last; start = c.endOf(start) {
			spent := c.mostSpent(start)
			if spent+c.cost > c.units {
				return nil
			}
			windows = append(windows, suspectWindow{c.limit, start, spent})
		}
	}
	return windows
}

// termsOf returns the definitions that a limit may have had from one time to another, or none if the record does not say what they spent.
func (v *verifier) termsOf(t *tenant, l *limit, from, to int64) []write[*limit] {
	n := t.limits[slices.IndexFunc(t.limits, func(n *namedLimit) bool { return n.name == l.Name })]
	all := v.definitions(t, n, l.ledger, from, to)
	if len(n.doubtful) > 0 || len(t.plan.doubtful) > 0 || slices.ContainsFunc(all, func(w write[*limit]) bool {
		return w.value.Shadow || w.value.cost != l.cost || w.by != nil && w.by.doubt != nil
	}) {
		return nil
	}
	return all
}

// checkRefusals judges the suspects, now that the later allows are known.
func (v *verifier) checkRefusals(r *Report) {
	if r.Unjudged > 0 {
		return // those calls may have spent units
	}
	for i := range v.counters {
		k := &v.counters[i]
		k.weighRefusals(v, never)
		for _, s := range k.suspects {
			v.checkSuspect(s)
		}
	}
}

func (v *verifier) checkSuspect(s suspect) {
	headline, lines := "A call was told limit_reached with units left, and no fault that could have taken them.", []string{
		fmt.Sprintf("%s tenant %s sent a call, and at %s %s answered limit_reached", clock(s.sent), s.tenant.id, clock(s.answered), v.setup.Gates[s.gate]),
	}
	for _, w := range s.windows {
		// An edit reaches a gate's units before it reaches its answers, and a raise takes a moment to come round.
		terms := v.termsOf(s.tenant, w.limit, w.start*1e9, s.answered)
		if len(terms) == 0 {
			return
		}
		lines = append(lines, fmt.Sprintf("limit %q, the %d s from %s: at most %d units of %d were spent", w.Name, w.seconds, clock(w.start*1e9), w.spent, w.units))
		lowered := slices.ContainsFunc(terms, func(t write[*limit]) bool { return w.spent+w.cost > t.value.units })
		fault, crash := v.troubled(w.start, w.seconds, s.answered)
		crash = crash || w.seconds >= brokeredFrom && v.givenUp(w.start, s.answered)
		if !lowered && !crash && !(fault && w.seconds <= resentAbove) && !(v.setup.Used && w.start*1e9 < v.began) {
			continue
		}
		later := w.windows[w.start]
		if later == nil || later.lastSent <= s.answered+v.skew || len(v.termsOf(s.tenant, w.limit, s.sent, later.lastAnswered)) != 1 {
			return
		}
		headline = "A call was told limit_reached, and a later one was allowed in the same window."
		lines = append(lines, fmt.Sprintf("a call that was sent at %s was allowed in it, and it ended at %d", clock(later.lastSent), later.named))
	}
	v.broke(SameAnswer, headline, func() []string { return lines })
}
