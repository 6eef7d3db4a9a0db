package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// This file judges the limits that each subject has over all regions together.

// payGlobal holds a subject to a lowering, as a tenant is held.
func (j *judge) payGlobal(c *call, a, own *account, item *bank.Item) {
	limit, t := max(a.highest(c.At.Add(-bank.HopTimeout)), item.Limit), own.tally(item.Window)
	if paid := t.named + item.Cost; paid > limit+max(t.most, limit)*a.zeroings {
		j.failf("overspent: %v paid %d of %d", own, paid, limit)
	}
}

// drainGlobal has a subject that may have called anywhere spend all that it can in one region, and obey each refusal.
func (h *history) drainGlobal(a *account, region int) {
	if a.shadow {
		return
	}
	own, t, began, ends := a.of(subject{id: h.Uint64N(fewSubjects)}), a.latest(), h.wall(), h.now+drainFor-time.Second
	var got int64
	var next func(cost int64)
	next = func(cost int64) {
		w := a.period.At(h.wall())
		if h.now >= ends {
			h.checkGlobal(a, own, began, got)
			return
		} else if left := t.limit - own.tally(w).named - own.tally(w).edge - own.excessSince(w.Start); !a.bucket && left > 0 {
			cost = max(min(cost, left), left/20, 1)
		}
		c := &call{gate: pick(h.world, h.running(region, gate)...), accounts: []*account{a}, sent: h.now}
		c.applied, c.Items = c.gate.applied, []bank.Item{{Account: a.id, Cost: cost, Limit: t.limit, PerSubject: true, Subject: own.subject.id}}
		c.gate.charge(&c.Charge, func(hopped bool) {
			wait := 2 * time.Millisecond
			switch h.answer(c, hopped); c.Outcome {
			case bank.Paid:
				got += cost
			case bank.Unavailable:
				h.failf("stuck: %v cannot charge %v", c.gate, own)
			default:
				tally := own.tally(c.Items[0].Window)
				tally.saidReached = tally.saidReached || c.Outcome == bank.Reached && cost == 1
				wait, cost = 100*time.Millisecond, max(cost/2, t.burst/20, 1)
			}
			h.after(wait, func() { next(cost) })
		})
	}
	next(max(t.burst/20, 1))
}

func (h *history) checkGlobal(a, own *account, began book.Time, got int64) {
	t := a.latest()
	if a.bucket {
		if refill := float64(t.limit) * drainFor.Seconds() / float64(a.period); float64(got) < refill/2-float64(3*t.cost+own.excessSince(0)) && t.burst >= 5*t.cost {
			h.failf("stranded: %v paid %d of a refill of %.0f", own, got, refill)
		}
		return
	}
	w := a.period.At(h.wall().Add(-min(10*time.Second, a.period.Duration()+time.Second)))
	tally, isFresh := own.tally(w), w.Start >= began.Add(-5*time.Second)
	hasEnded := slices.ContainsFunc(h.log.ledger.Summary().Posts, func(p *book.Post) bool { return len(p.Ended) > 0 })
	switch lost := t.limit - tally.named - tally.edge; {
	case w.End.Sub(max(w.Start, began)) < 10*time.Second && w.Start < began.Add(5*time.Second):
	case !isFresh && (h.forfeits || hasEnded || lost > 0 && lost <= own.excessSince(w.Start)):
	case lost > 0 && (lost > t.limit/5 || !a.period.Fleeting()):
		h.failf("stranded: %v paid %d", own, tally.named)
	case !tally.saidReached && tally.edge == 0 && !a.period.Fleeting():
		h.failf("never reached: %v is spent, and nobody says so", own)
	}
}

// A habit is how one subject calls.
type habit struct {
	name   string
	region func(r *run, call, calls int) int
}

var habits = []habit{
	{"one region", func(*run, int, int) int { return 0 }},
	{"moves once", func(_ *run, call, calls int) int { return 2 * call / calls }},
	{"goes round", func(_ *run, call, _ int) int { return call }},
	{"90% at home", func(r *run, _, _ int) int { return pick(r.world, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1+r.IntN(4)) }},
	{"anywhere", func(r *run, _, _ int) int { return r.IntN(regions) }},
}

// printGlobal has subjects make calls that are all within their limits. A call that is refused is sent again each second, up to five times.
func printGlobal(seed uint64, gates int) {
	rows := []func() string{func() string {
		text := "Each cell has the percentage of calls allowed at the first try, and in the end, and the bytes between regions for each call.\n\n| Limit | Calls |"
		for _, h := range habits {
			text += " " + h.name + " |"
		}
		return text
	}}
	for _, row := range []struct {
		name  string
		spec  book.Spec
		calls int
		gap   time.Duration
	}{
		{"1/hour", book.Spec{Period: 3600, Limit: 1}, 1, time.Second},
		{"3/hour", book.Spec{Period: 3600, Limit: 3}, 3, time.Second},
		{"10/hour", book.Spec{Period: 3600, Limit: 10}, 10, 10 * time.Millisecond},
		{"10/hour", book.Spec{Period: 3600, Limit: 10}, 10, time.Second},
		{"10/hour", book.Spec{Period: 3600, Limit: 10}, 10, 10 * time.Second},
		{"1000/month", book.Spec{Period: book.Month, Limit: 1000}, 1000, 50 * time.Millisecond},
		{"60/minute", book.Spec{Period: 60, Limit: 60}, 144, 1250 * time.Millisecond},
		{"25/second", book.Spec{Period: 1, Limit: 25}, 600, 50 * time.Millisecond},
		{"1/second, burst 10", book.Spec{Period: 1, Limit: 1, Burst: 10}, 60, 1250 * time.Millisecond},
		{"100/second, burst 200", book.Spec{Period: 1, Limit: 100, Burst: 200}, 1600, 12500 * time.Microsecond},
	} {
		rows = append(rows, func() string {
			text := fmt.Sprintf("| %s | %d, %v apart |", row.name, row.calls, row.gap)
			for _, h := range habits {
				g := playGlobal(seed, gates, row.spec, h, max(2000/row.calls, 5), row.calls, row.gap)
				text += fmt.Sprintf(" %.1f, %.1f, %.0f |", 100*g.first/g.calls, 100*g.atLast/g.calls, g.bytes/g.calls)
			}
			return text
		})
	}
	printRows(rows)
}

type globalResult struct{ calls, first, atLast, bytes float64 }

func playGlobal(seed uint64, gates int, spec book.Spec, h habit, subjects, calls int, gap time.Duration) (g globalResult) {
	r := newRun(seed, slices.Repeat([]int{gates}, regions), nil)
	spec.PerSubject, spec.Global = true, true
	r.log.submit(func() { r.log.ledger.Create(1, spec) })
	r.runFor(time.Second)
	r.watch = func(_ *process, _ string, mail bool, msg []byte) {
		if mail {
			g.bytes += float64(len(msg))
		}
	}
	var send func(subject uint64, region, tries int)
	send = func(subject uint64, region, tries int) {
		c := &bank.Charge{Items: []bank.Item{{Account: 1, Cost: 1, Limit: spec.Limit, PerSubject: true, Subject: subject}}}
		pick(r.world, r.seated[region]...).charge(c, func(bool) {
			switch {
			case c.Outcome == bank.Paid && tries == 0:
				g.first, g.atLast = g.first+1, g.atLast+1
			case c.Outcome == bank.Paid:
				g.atLast++
			case tries < 5:
				r.after(time.Second, func() { send(subject, region, tries+1) })
			}
		})
	}
	for range subjects {
		subject, home, begins := r.Uint64(), r.IntN(regions), r.upTo(time.Second)
		for call := range calls {
			g.calls++
			r.after(begins+time.Duration(call)*gap, func() { send(subject, (home+h.region(r, call, calls))%regions, 0) })
		}
	}
	r.runFor(time.Duration(calls)*gap + 7*time.Second)
	return g
}
