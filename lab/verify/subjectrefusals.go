package verify

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/tollgate/tollgate/lab/record"
)

// This file demands a cause for each 429 of a call that has a limit for each subject. Only allows, and charges of unknown
// outcome, count as spent. So a refused call that stayed charged shows as a later refusal with no cause.

// A refusal is the 429 of such a call. Its suspect has windows if none of the tenant's own limits explains it.
type refusal struct {
	suspect
	explained bool     // by one of its subjects
	room      []string // what the others had left
}

func (d *demand) outcome() outcome {
	switch {
	case d.status == 200:
		return allowed
	case d.status == 429:
		return refused
	case d.status == 0, d.reason == record.QuotaUnavailable, d.reason == record.Stale && !d.unleased:
		return unsure
	}
	return undecided
}

// A spending is units that may have been spent at some time from one instant to another.
type spending struct{ from, until, units int64 }

func (s subjectRecord) spendings() (all []spending) {
	for _, c := range s.visits {
		switch c.outcome {
		case allowed:
			all = append(all, spending{c.sent, c.answered, c.cost})
		case unsure:
			all = append(all, spending{c.sent, s.decidedBy(c.sent, c.answered), c.cost})
		}
	}
	return all
}

func (s subjectRecord) explainRefusals() {
	if !slices.ContainsFunc(s.visits, func(c visit) bool { return c.outcome == refused }) {
		return
	}
	leastLeft := s.windowFloor
	if s.ledger.refillSeconds > 0 {
		leastLeft = s.bucketFloor
	}
	floor := leastLeft(s.spendings())
	for _, c := range s.visits {
		if c.outcome != refused || c.refusal.explained {
			continue
		}
		// A global subject's units may be in another region, and a bucket loses some whenever its shares go back to where they were dealt.
		if s.ledger.isGlobal && (c.refusal.reason == record.ShareEmpty || s.ledger.refillSeconds > 0) {
			c.refusal.explained = true
		} else if left, since := floor(c); left < float64(c.cost) || s.lastLoss(c) >= since {
			c.refusal.explained = true
		} else {
			c.refusal.room = append(c.refusal.room, fmt.Sprintf("%v: it had at least %.1f units left, and the call cost %d", s, left, c.cost))
		}
	}
}

// A floor returns the least that a subject had left when a call was decided, if its count has been kept since some time.
type floor func(visit) (left float64, since int64)

// runningTotal returns how many units the spendings have whose time is before a given one.
func runningTotal(all []spending, when func(spending) int64) func(before int64) int64 {
	all = slices.SortedFunc(slices.Values(all), func(a, b spending) int { return cmp.Compare(when(a), when(b)) })
	totals := make([]int64, len(all)+1)
	for i, s := range all {
		totals[i+1] = totals[i] + s.units
	}
	return func(before int64) int64 {
		return totals[sort.Search(len(all), func(i int) bool { return when(all[i]) >= before })]
	}
}

func earliest(s spending) int64 { return s.from }
func latest(s spending) int64   { return s.until }

func (s subjectRecord) windowFloor(all []spending) floor {
	begun, ended, edge := runningTotal(all, earliest), runningTotal(all, latest), s.slack+tolerance
	return func(c visit) (left float64, since int64) {
		left, since = never, c.startOf((c.sent-edge)/1e9)
		for start := since; start*1e9 <= c.answered+edge; start = c.endOf(start) {
			spent := begun(min(c.answered+s.skew+1, c.endOf(start)*1e9+edge)) - ended(start*1e9-edge)
			left = min(left, float64(s.leastUnits(c)-spent))
		}
		return left, since * 1e9
	}
}

// leastUnits returns the lowest limit that a call may have met. A lowering can reach the gate that counts before the gate that answers,
// which then says share_empty, since its own version has room.
func (s subjectRecord) leastUnits(c visit) int64 {
	units := c.units
	if c.refusal.reason == record.ShareEmpty {
		for _, w := range slices.Backward(s.definitions(s.tenant, s.name, s.ledger, c.sent, c.answered)) {
			if w.value == c.limit {
				break
			}
			units = min(units, w.value.units)
		}
	}
	return units
}

// bucketFloor takes each spending to be as late as it can have been, and the bucket's terms to be the lowest that it has had.
func (s subjectRecord) bucketFloor(all []spending) floor {
	begun, ended := runningTotal(all, earliest), runningTotal(all, latest)
	slices.SortFunc(all, func(a, b spending) int { return cmp.Compare(a.until, b.until) })
	var rate float64
	var lacks []float64 // just after each spending, at that rate
	return func(c visit) (left float64, since int64) {
		burst, slowest := float64(c.Burst), c.rate()
		for _, w := range s.definitions(s.tenant, s.name, s.ledger, s.began, c.answered) {
			burst, slowest = min(burst, float64(w.value.Burst)), min(slowest, w.value.rate())
		}
		if lacks == nil || slowest != rate {
			rate, lacks = slowest, make([]float64, len(all))
			for i, spent := range all {
				if lacks[i] = float64(spent.units); i > 0 {
					lacks[i] += max(lacks[i-1]-rate*float64(spent.until-all[i-1].until), 0)
				}
			}
		}
		at := c.sent - s.skew - 2*s.slack
		missed := rate * float64(s.changesOfGates(c)*handOverMisses)
		left = burst - float64(begun(c.answered+s.skew+1)-ended(at))
		if i := sort.Search(len(all), func(i int) bool { return all[i].until >= at }); i > 0 {
			left -= max(lacks[i-1]-rate*float64(at-all[i-1].until), 0)
		}
		// A bucket whose count was lost starts empty. That no longer shows once the refill has made up for the burst and for all that was spent.
		since = s.lastLoss(c)
		return min(left, rate*float64(at-since)-float64(begun(c.answered+s.skew+1)-ended(since))) - missed, c.sent
	}
}

// handOverMisses is the most refill that a bucket misses while its count passes to another gate.
const handOverMisses = 2 * tolerance

// changesOfGates counts the times that a gate had left or joined a call's region before it was answered.
func (v *verifier) changesOfGates(c visit) (changes int64) {
	for _, g := range v.countingGates(c.subject) {
		for _, o := range g.outages {
			changes += count(o.mine && o.from <= c.answered) + count(o.mine && o.repair.Began <= c.answered)
		}
	}
	return changes
}

func (v *verifier) countingGates(who subject) []*gate {
	return slices.DeleteFunc(slices.Clone(v.gates), func(g *gate) bool { return g.regionNumber != who.region || isFront(g.name) })
}

// lastLoss returns until when a refused call's region may have been without its subject's count. A clean stop loses none while
// another gate is there to take them, and nor does anything that befalls a keeper. A window's lost count never excuses limit_reached.
func (v *verifier) lastLoss(c visit) (until int64) {
	if v.setup.Used {
		until = v.began
	}
	if c.refusal.reason == record.LimitReached && c.refillSeconds == 0 {
		return until
	}
	region := v.countingGates(c.subject)
	for _, g := range region {
		for _, o := range g.outages {
			clean := o.verb == "stop" || o.verb == "upgrade" || o.verb == "downgrade" || o.verb == "damage"
			hasHeir := slices.ContainsFunc(region, func(heir *gate) bool { return !heir.down(o.from) })
			if o.mine && o.from <= c.answered+v.skew && !(clean && hasHeir) {
				until = max(until, o.repair.Done+afterRepair)
			}
		}
	}
	return until
}

// checkRefusal reports a 429 that none of its limits explains.
func (v *verifier) checkRefusal(r *refusal) {
	byTenantsLimit := len(r.charges) > 0 && (r.windows == nil || v.accuse(r.suspect) == nil)
	if r.explained || byTenantsLimit || r.answered >= v.skewed {
		return
	}
	v.broke(SameAnswer, "A call got a 429 though each of its subjects had room.", func() []string {
		return append([]string{fmt.Sprintf("%s a call was sent, and at %s %s answered %v", clock(r.sent), clock(r.answered), v.setup.Gates[r.gate], r.reason)}, r.room...)
	})
}
