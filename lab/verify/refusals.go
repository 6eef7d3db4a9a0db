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
	// longFrom is the shortest window, in seconds, of which a gate's death may take only a small part.
	longFrom = 3600
	// toldWithin is how soon a client that retries must be told that its window is spent.
	toldWithin = int64(20 * time.Second)
	// retryGap is the longest pause between two calls of a client that is still retrying.
	retryGap = int64(2 * time.Second)
)

// A spell is a stretch of time in which faults follow one another.
type spell struct {
	from, to int64
	closed   int64 // when half of the regions had lost a keeper's disk in it, which may close every window; or never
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
			spells = append(spells, spell{from: o.from, closed: never})
			clear(lostDisk)
		}
		s := &spells[len(spells)-1]
		s.to = max(s.to, o.repair.Done+afterRepair)
		switch o.verb {
		case "wipe", "restore":
			if lostDisk[regionOf(o.target)] = true; 2*len(lostDisk) >= len(regions) {
				s.closed = min(s.closed, o.from)
			}
		case "skew":
			skewed = min(skewed, o.from)
		}
	}
	return spells, skewed
}

// touches reports whether a spell may have had an effect at some time between two others.
func (v *verifier) touches(s spell, from, until int64) bool {
	return s.to >= from && s.from <= until+v.skew
}

// troubled reports whether any spell may have.
func (v *verifier) troubled(from, until int64) bool {
	return slices.ContainsFunc(v.spells, func(s spell) bool { return v.touches(s, from, until) })
}

// unnamed is what a ledger's windows may have paid for, beyond the allows that named them.
type unnamed struct {
	acrossEdge map[int64]int64 // by the window's start
	unanswered []lostCalls
	exposure   // forfeits.go
	bucketFloor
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

// A suspectWindow is one that might have refused the call, with the most that was spent of it by then. A bucket has only its limit.
type suspectWindow struct {
	charge
	start, spent int64
}

// putOff is a run of share_empty answers from one gate, none of which a client should have to wait long for.
type putOff struct{ first, last int64 }

// after returns the run with one more answer, and whether it has gone on for too long. going is false if there was no run.
func (run putOff) after(v *verifier, d *demand, going bool) (next putOff, tooLong bool) {
	if !going || d.sent > run.last+retryGap {
		run.first = d.answered
	}
	run.last = max(run.last, d.answered)
	return run, d.sent > run.first+toldWithin+v.skew
}

// noteRefusals is given a counter's demands in order of sending, each before it is spent.
func (k *counter) noteRefusals(v *verifier, d *demand) {
	k.weighRefusals(v, d.sent)
	if d.status == 429 && (d.answered >= v.skewed || len(d.holds) > 0) {
		return // the gate's window may be any, or a limit that settles may be the cause
	}
	if d.reason == record.LimitReached {
		k.refusals = append(k.refusals, *d)
	}
	for _, c := range d.charges {
		c.expose(v, d)
		switch {
		case c.refillSeconds > 0:
			c.noteBucketCall(v, d)
		case v.mayStayCharged(d):
			c.lose(v, d)
		case d.status == 200:
			c.allow(v, d)
		case d.status == 429:
			c.refuse(v, d)
		}
	}
}

// mayStayCharged reports whether a call that got no decision may have spent units. A bank takes back a hop that its gate
// has given up, unless their session ends first, which takes a fault.
func (v *verifier) mayStayCharged(d *demand) bool {
	isTakenBack := d.reason == record.QuotaUnavailable && len(d.subjects) == 0 && !v.gates[d.gate].forwards && !v.troubled(d.sent, d.answered)
	return d.outcome() == unsure && !isTakenBack
}

// decidedBy returns the latest time at which a call that got no decision may have been charged.
func (v *verifier) decidedBy(sent, gaveUp int64) int64 {
	until := max(sent, gaveUp) + afterRepair
	for _, s := range v.spells { // a paused gate decides the call when it wakes
		if s.from <= until && sent <= s.to {
			until = max(until, s.to)
		}
	}
	return until
}

func (c charge) lose(v *verifier, d *demand) {
	lost := lostCalls{c.cost, v.decidedBy(d.sent, d.answered)}
	if n := len(c.unanswered); n > 0 {
		lost = lostCalls{c.unanswered[n-1].units + lost.units, max(c.unanswered[n-1].until, lost.until)}
	}
	c.unanswered = append(c.unanswered, lost)
}

func (c charge) allow(v *verifier, d *demand) {
	w := c.windowAt(c.named)
	w.lastSent, w.lastAnswered = d.sent, max(w.lastAnswered, d.answered)
	v.noteBeforeComebacks(w, d)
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
	if run, tooLong := run.after(v, d, going); !tooLong {
		if w.putOff == nil {
			w.putOff = map[uint32]putOff{}
		}
		w.putOff[d.gate] = run
	} else if !v.troubled(start*1e9, d.answered) && len(v.termsOf(c.limit, run.first, d.answered)) == 1 {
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
		if d.refusal != nil {
			d.refusal.windows = d.windowsWithRoom(v)
			continue
		}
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
			if !c.surelyHolds(v, d) {
				return nil
			}
			windows = append(windows, suspectWindow{charge: c})
			continue
		}
		for start, last := c.starts(d, v.slack); start <= last; start = c.endOf(start) {
			spent := c.mostSpent(start)
			if spent+c.cost > c.units {
				return nil
			}
			windows = append(windows, suspectWindow{c, start, spent})
		}
	}
	return windows
}

// termsOf returns the definitions that a limit may have had from one time to another, or none if the record does not say what they spent.
func (v *verifier) termsOf(l *limit, from, to int64) []write[*limit] {
	t, n := l.of.owner, l.of
	all := v.definitions(t, n, l.ledger, from, to)
	if len(n.doubtful) > 0 || len(t.plan.doubtful) > 0 || slices.ContainsFunc(all, func(w write[*limit]) bool {
		return w.value.Shadow || w.value.usualCost != l.usualCost || w.by != nil && w.by.doubt != nil
	}) {
		return nil
	}
	return all
}

// checkRefusals judges the suspects, now that the later allows are known.
func (v *verifier) checkRefusals(r *Report) {
	if r.unjudgedAllows > 0 {
		return // those calls may have spent units
	}
	for i := range v.counters {
		k := &v.counters[i]
		k.weighRefusals(v, never)
		for _, s := range k.suspects {
			if story := v.accuse(s); story != nil {
				v.broke(SameAnswer, story[0], func() []string { return story[1:] })
			}
		}
		for _, r := range k.refusedSubjects {
			v.checkRefusal(r)
		}
	}
}

// accuse returns a headline and its details, or nil if a fault or an edit excuses the suspect.
func (v *verifier) accuse(s suspect) []string {
	headline, lines := "A call was told limit_reached with units left, and no fault that could have taken them.", []string{
		fmt.Sprintf("%s tenant %s sent a call, and at %s %s answered limit_reached", clock(s.sent), s.tenant.id, clock(s.answered), v.setup.Gates[s.gate]),
	}
	for _, w := range s.windows {
		if w.refillSeconds > 0 {
			lines = append(lines, fmt.Sprintf("limit %q: its bucket of %d was at least half full", w.Name, w.Burst))
			continue
		}
		// An edit reaches a gate's units before it reaches its answers, and a raise takes a moment to come round.
		since := w.start * 1e9
		if w.Forever { // its having been empty before a grant excuses nothing
			since = s.sent
		}
		terms := v.termsOf(w.limit, since, s.answered)
		if len(terms) == 0 {
			return nil
		}
		lines = append(lines, fmt.Sprintf("limit %q, the %d s from %s: at most %d units of %d were spent", w.Name, w.seconds, clock(w.start*1e9), w.spent, w.units))
		forfeited := v.mostForfeited(w, terms, s.answered)
		if forfeited > 0 {
			lines = append(lines, fmt.Sprintf("crashes can have taken at most %d more", forfeited))
		}
		lossExplains := w.spent+forfeited+w.cost > slices.MinFunc(terms, byUnits).value.units
		lostOnTheirWay := w.seconds <= resentAbove && v.troubled(w.start*1e9, s.answered)
		if spentBefore := v.setup.Used && w.start*1e9 < v.began; !lossExplains && !lostOnTheirWay && !spentBefore {
			continue
		}
		later := w.windows[w.start]
		onlyCheaper := w.takesCallsCost() && later != nil && later.named < w.spent+w.cost
		if later == nil || onlyCheaper || later.lastSent <= s.answered+v.skew || len(v.termsOf(w.limit, s.sent, later.lastAnswered)) != 1 {
			return nil
		}
		if v.comebackExplains(w, later, s.answered) {
			return nil
		}
		headline = "A call was told limit_reached, and a later one was allowed in the same window."
		lines = append(lines, fmt.Sprintf("a call that was sent at %s was allowed in it, and it ended at %d", clock(later.lastSent), later.named))
	}
	return append([]string{headline}, lines...)
}
