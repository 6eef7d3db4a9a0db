package verify

import (
	"testing"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func putPlan(id string, limits ...*tollgatev1.Change) *tollgatev1.Change {
	p := &tollgatev1.Plan{Id: id}
	for _, l := range limits {
		l.GetPutLimit().Tenant = ""
		p.Limits = append(p.Limits, l.GetPutLimit())
	}
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutPlan{PutPlan: p}}
}

func join(plan string) *tollgatev1.Change {
	c := putTenant("acme", true)
	c.GetPutTenant().Plan = &plan
	return c
}

func burst(units uint64) func(*tollgatev1.Limit) {
	return func(l *tollgatev1.Limit) { l.Burst = units }
}

func monthly(l *tollgatev1.Limit) { l.CalendarMonth = true }

// allows adds so many allows at a time, which name the window that starts at a second.
func (h *hand) allows(n int, at int64, version uint64, second int64) {
	for range n {
		h.call(at, version).charged("api", second)
	}
}

// Each story is told twice: as it may go, and with one flaw.
func TestPlansMonthsAndBuckets(t *testing.T) {
	january := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Unix() - epoch
	for name, story := range map[string]func(h *hand, good bool){
		"a plan's limit binds": func(h *hand, good bool) {
			h.initially(putPlan("pro", putLimit("api", 3, 60)), join("pro"), putTenant("acme", true))
			h.allows(pick(good, 3, 4), 1000, 1, 0)
		},
		"a new limit of a plan holds from its version": func(h *hand, good bool) {
			h.initially(putPlan("pro"), join("pro"))
			h.change(1000, 2, putPlan("pro", putLimit("api", 3, 60)))
			h.call(1100, pick[uint64](good, 1, 2))
		},
		"a tenant's own limit takes the plan's place": func(h *hand, good bool) {
			h.initially(putPlan("pro", putLimit("api", 9, 60)), join("pro"), putLimit("api", 2, 60))
			h.allows(pick(good, 2, 3), 1000, 1, 0)
		},
		"a change of plan resets nothing": func(h *hand, good bool) {
			h.initially(putPlan("free", putLimit("api", 3, 60)), putPlan("pro", putLimit("api", 5, 60)), join("free"))
			h.allows(3, 500, 1, 0)
			h.change(1000, 2, join("pro"))
			h.allows(pick(good, 2, 3), 4000, 2, 0)
		},
		"a plan's lowering holds for later windows": func(h *hand, good bool) {
			h.initially(putPlan("pro", putLimit("api", 5, 1)), join("pro"))
			h.change(1000, 2, putPlan("pro", putLimit("api", 2, 1)))
			h.allows(5, 2500, 2, 2)
			h.allows(pick(good, 2, 3), 4500, 2, 4)
		},
		"a month begins on the first": func(h *hand, good bool) {
			h.initially(putLimit("api", 3, 0, monthly))
			h.allows(1, 1000, 1, pick(good, january, -epoch%(31*86400)))
		},
		"a month is one window": func(h *hand, good bool) {
			h.initially(putLimit("api", 3, 0, monthly))
			h.allows(2, 1000, 1, january)
			h.allows(pick(good, 1, 2), 100_000, 1, january)
		},
		"a bucket holds its burst": func(h *hand, good bool) {
			h.initially(putLimit("api", 10, 60, burst(20)))
			h.allows(pick(good, 20, 21), 1000, 1, 1)
		},
		"a bucket refills at its rate": func(h *hand, good bool) {
			h.initially(putLimit("api", 10, 60, burst(20)))
			h.allows(20, 1000, 1, 1)
			h.allows(pick(good, 2, 3), 14_000, 1, 14)
		},
		"a slow answer hides no burst": func(h *hand, good bool) {
			h.initially(putLimit("api", 2, 1, burst(4)))
			h.call(100, 1).charged("api", 0).took(9000)
			h.allows(pick(good, 4, 5), 5000, 1, 5)
		},
		"a lower burst holds after 2 s": func(h *hand, good bool) {
			h.initially(putLimit("api", 2, 1, burst(20)))
			h.change(1000, 2, putLimit("api", 2, 1, burst(5)))
			h.allows(20, 2000, 2, 2)
			h.allows(pick(good, 5, 6), 30_000, 2, 30)
		},
		"a later raise excuses no refill by an edit": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 1, burst(20)))
			h.allows(20, 500, 1, 0)
			h.change(3000, 2, putLimit("api", 1, 1, burst(21)))
			h.allows(pick(good, 7, 20), 7500, 2, 7)
			h.change(60_000, 3, putLimit("api", 1, 1, burst(1000)))
			h.allows(1, 70_000, 3, 70)
		},
		"an edit does not refill a bucket": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 1, burst(20)))
			h.allows(20, 500, 1, 0)
			h.change(1000, 2, putLimit("api", 1, 1, burst(21)))
			h.allows(pick(good, 5, 20), 5500, 2, 5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			good, bad := newHand(), newHand()
			story(good, true)
			story(bad, false)
			expect(t, good.verify(t))
			expect(t, bad.verify(t), Bounded)
		})
	}
}
