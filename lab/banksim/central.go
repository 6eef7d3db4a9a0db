package main

import "time"

// A central counts a tenant's calls as one counter with a perfect clock would, and keeps what the cluster allowed beside that.
// Its figures are defined as lab/verify defines them.
type central struct {
	limits  []centralLimit
	seconds []second
}

type centralLimit struct {
	limit
	used   float64 // of the open window, or what a bucket lacks
	at     time.Duration
	ranDry bool
	over   map[time.Duration]bool // by the start of a window, or of a bucket's second
}

type second struct{ calls, fitted, allowed int32 }

func newCentral(t *tenant, until time.Duration) *central {
	c := &central{seconds: make([]second, until/time.Second+1)}
	for _, l := range t.limits {
		c.limits = append(c.limits, centralLimit{limit: l, over: map[time.Duration]bool{}})
	}
	return c
}

// start is that of the window in which a time lies. Runs begin with a window, and are shorter than a month.
func (l limit) start(at time.Duration) time.Duration {
	switch {
	case l.burst > 0:
		return at.Truncate(time.Second)
	case l.period == month:
		return 0
	}
	return at.Truncate(l.period)
}

func (c *central) call(at time.Duration) {
	fits := true
	for i := range c.limits {
		l := &c.limits[i]
		most := l.units
		if l.burst > 0 {
			most, l.used = l.burst, max(l.used-float64(l.units)*float64(at-l.at)/float64(l.period), 0)
		} else if l.start(at) != l.start(l.at) {
			l.used = 0
		}
		holds := l.used+1 <= float64(most)
		l.at, l.ranDry, fits = at, !holds || l.ranDry && l.used > 0, fits && holds
		if l.ranDry {
			l.over[l.start(at)] = true
		}
	}
	s := &c.seconds[at/time.Second]
	if s.calls++; fits {
		s.fitted++
		for i := range c.limits {
			c.limits[i].used++
		}
	}
}

func (c *central) allow(at time.Duration) { c.seconds[at/time.Second].allowed++ }

// A ratio is a sum of weighted parts and wholes.
type ratio struct{ part, whole float64 }

func (r *ratio) add(part, whole int32, weight float64) {
	r.part, r.whole = r.part+weight*float64(part), r.whole+weight*float64(whole)
}

func (r ratio) percent() float64 { return 100 * r.part / r.whole }

// admission is what tenants got in some span.
type admission struct {
	firstTry  ratio // of the calls in windows that the central counter did not fill
	over      ratio // of what it allowed in the others, but for months
	overMonth ratio
	ofCentral ratio // of all that it allowed
}

func (a *admission) add(c *central, from, to time.Duration, weight float64) {
	for at := from; at < to; at += time.Second {
		s, within := c.seconds[at/time.Second], true
		for _, l := range c.limits {
			if !l.over[l.start(at)] {
				continue
			}
			if within = false; l.period == month {
				a.overMonth.add(s.allowed, s.fitted, weight)
			} else {
				a.over.add(s.allowed, s.fitted, weight)
			}
		}
		if a.ofCentral.add(s.allowed, s.fitted, weight); within {
			a.firstTry.add(s.allowed, s.calls, weight)
		}
	}
}
