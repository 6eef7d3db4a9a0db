package verify

import (
	"math"
	"testing"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/record"
)

const eastsOther = 2 // a second gate in the east

func per(subject string) func(*tollgatev1.Limit) {
	return func(l *tollgatev1.Limit) { l.Per, l.Scope = subject, "region" }
}

func global(l *tollgatev1.Limit)       { l.Scope = "global" }
func costFromCall(l *tollgatev1.Limit) { l.CostFromCall = true }
func burstOfTwo(l *tollgatev1.Limit)   { l.Burst = 2 }

func (c call) costing(units uint32) call { c.Cost = units; return c }
func (c call) from(address uint32) call  { c.Address = record.MadeUp + address; return c }

var subjectTwins = map[Promise]map[string]func(h *hand, good bool){
	Bounded: {
		"each key has its own count": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60, per("key")))
			h.call(1000, 1).charged("api", 0)
			h.call(2000, 1).key(pick[uint32](good, otherAcmeKey, acmeKey)).charged("api", 0)
		},
		"in each region, and not at each gate": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60, per("key")))
			h.call(1000, 1).charged("api", 0)
			h.call(2000, 1).at(pick[uint32](good, west, eastsOther)).charged("api", 0)
		},
		"a global limit has one count over all regions": func(h *hand, good bool) {
			h.initially(putLimit("api", pick[uint64](good, 2, 1), 60, per("key"), global))
			h.call(1000, 1).charged("api", 0)
			h.call(2000, 1).at(west).charged("api", 0)
		},
		"addresses in one /64 share a count": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60, per("ip")))
			h.call(1000, 1).from(1).charged("api", 0)
			h.call(2000, 1).from(pick[uint32](good, 9, 5)).charged("api", 0)
		},
		"so do calls that lack the attribute": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60, per("attr:user")))
			h.call(1000, 1).charged("api", 0)
			h.call(2000, 1).charged("api", 0).Attrs = pick[uint32](good, record.MadeUp, 1)
		},
		"a crash gives no extra call": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 10, per("key"), burstOfTwo))
			h.call(1000, 1).charged("api", 1)
			h.call(1001, 1).charged("api", 1)
			h.fault(1500, "kill", h.Gates[eastsOther])
			h.call(pick[int64](good, 11_100, 10_900), 1).charged("api", pick[int64](good, 11, 10))
		},
		"a cost counts against a window": func(h *hand, good bool) {
			h.initially(putLimit("api", 10, 60, costFromCall))
			h.call(1000, 1).charged("api", 0)
			h.call(2000, 1).costing(pick[uint32](good, 9, 10)).charged("api", 0)
		},
		"against a bucket": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60, costFromCall, burstOfTwo))
			h.call(1000, 1).costing(pick[uint32](good, 2, 3)).charged("api", 1)
		},
		"against a subject's window": func(h *hand, good bool) {
			h.initially(putLimit("api", 10, 60, per("key"), costFromCall))
			h.call(1000, 1).costing(pick[uint32](good, 10, 11)).charged("api", 0)
		},
		"and against a subject's bucket": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60, per("key"), costFromCall, burstOfTwo))
			h.call(1000, 1).costing(pick[uint32](good, 2, 3)).charged("api", 1)
		},
	},
	SameAnswer: {
		"a subject is refused only for its own calls": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60, per("key")))
			h.call(1000, 1).key(pick[uint32](good, acmeKey, otherAcmeKey)).charged("api", 0)
			h.call(2000, 1).got(record.ShareEmpty)
		},
		"in the same window": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60, per("key")))
			h.call(1000, 1).charged("api", 0)
			h.call(pick[int64](good, 59_000, 61_000), 1).got(record.LimitReached)
		},
		"or for a lowering that its gate has yet to apply": func(h *hand, good bool) {
			h.initially(putLimit("api", 2, 60, per("key")))
			h.call(1000, 1).charged("api", 0)
			h.change(2000, 2, putLimit("api", 1, 60, per("key")))
			h.call(pick[int64](good, 2000, 1500), 1).got(record.ShareEmpty)
		},
		"when its gate must not say limit_reached": func(h *hand, good bool) {
			h.initially(putLimit("api", 2, 60, per("key")))
			h.call(1000, 1).charged("api", 0)
			h.change(2000, 2, putLimit("api", 1, 60, per("key")))
			h.call(2000, 1).got(pick(good, record.ShareEmpty, record.LimitReached))
		},
		"or before its bucket has refilled": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 10, per("key"), costFromCall, burstOfTwo))
			h.call(1000, 1).costing(2).charged("api", 1)
			h.call(pick[int64](good, 10_900, 11_100), 1).got(record.LimitReached)
		},
		"a charge that timed out may stay spent, and a refused one may not": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60, per("key")), putLimit("deletes", 0, 60, func(l *tollgatev1.Limit) { l.Methods = []string{"PUT", "DELETE"} }))
			h.call(1000, 1).route(deleteOrders).got(pick(good, record.QuotaUnavailable, record.LimitReached))
			h.call(2000, 1).got(record.LimitReached)
		},
		"nor does a call that its subject refuses spend the tenant's limit": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60, per("key")), putLimit("all", pick[uint64](good, 1, 2), 60))
			h.call(1000, 1).charged("api", 0).charged("all", 0)
			h.call(2000, 1).got(record.LimitReached)
			h.call(2001, 1).key(otherAcmeKey).got(record.LimitReached)
		},
		"a crash may lose a subject's count, and a clean stop may not": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60, per("key")))
			h.fault(1000, pick(good, "kill", "stop"), h.Gates[eastsOther])
			h.call(2000, 1).got(record.ShareEmpty)
		},
		"which is no reason to say limit_reached": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60, per("key")))
			h.fault(1000, "kill", h.Gates[eastsOther])
			h.call(2000, 1).got(pick(good, record.ShareEmpty, record.LimitReached))
		},
		"but only in its region": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60, per("key")))
			h.fault(1000, "kill", h.Gates[pick(good, eastsOther, west)])
			h.call(2000, 1).got(record.ShareEmpty)
		},
		"and until the window ends": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60, per("key")))
			h.fault(1000, "kill", h.Gates[eastsOther])
			h.fault(2000, "start", h.Gates[eastsOther])
			h.call(pick[int64](good, 59_000, 61_000), 1).got(record.ShareEmpty)
		},
		"or the bucket refills": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 10, per("key"), burstOfTwo))
			h.fault(1000, "kill", h.Gates[eastsOther])
			h.fault(2000, "start", h.Gates[eastsOther])
			h.call(pick[int64](good, 21_000, 23_000), 1).got(record.ShareEmpty)
		},
		"a front's charge that timed out may stay spent": func(h *hand, good bool) {
			h.Gates[eastsOther] = pick(good, "east/front-0", "east/gate-1")
			h.initially(putLimit("api", 1, 60))
			h.call(1000, 1).at(eastsOther).got(record.QuotaUnavailable)
			h.call(2000, 1).got(record.LimitReached)
		},
		"and so may a gate's, but only during a fault": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60))
			h.fault(pick[int64](good, 500, 1500), "stop", h.Gates[east])
			h.call(1000, 1).at(eastsOther).got(record.QuotaUnavailable)
			h.call(2000, 1).at(eastsOther).got(record.LimitReached)
		},
		"a front's death loses no unit": func(h *hand, good bool) {
			h.Gates[eastsOther] = pick(good, "east/gate-1", "east/front-0")
			h.initially(putLimit("api", 1, 60))
			h.fault(1000, "kill", h.Gates[eastsOther])
			h.call(2000, 1).got(record.LimitReached)
		},
		"a cost that is too high is a bad request": func(h *hand, good bool) {
			h.call(1000, 1).costing(pick[uint32](good, math.MaxInt32, math.MaxInt32+1))
		},
	},
	Local: {
		"a limit's wait excuses no longer one": func(h *hand, good bool) {
			h.initially(putLimit("api", 100, 60, func(l *tollgatev1.Limit) { l.WaitMs = 300 }))
			for i := range int64(40) {
				h.call(i, 1).took(pick[int64](good, 310, 370)).got(record.ShareEmpty)
			}
		},
		"nor a call that it does not match": func(h *hand, good bool) {
			h.initially(putLimit("api", 100, 60, func(l *tollgatev1.Limit) { l.WaitMs, l.Path = 300, "/orders/*" }))
			for i := range int64(40) {
				if c := h.call(i, 1).took(70); good {
					c.route(deleteOrders).charged("api", 0)
				}
			}
		},
	},
}

func TestEachLieAboutASubjectACostOrAWaitIsCaught(t *testing.T) {
	for promise, twins := range subjectTwins {
		for name, write := range twins {
			t.Run(name, func(t *testing.T) {
				for _, good := range []bool{true, false} {
					h := newHand()
					h.Gates = append(h.Gates, "east/gate-1")
					write(h, good)
					expect(t, h.verify(t), pick(good, nil, []Promise{promise})...)
				}
			})
		}
	}
}

func TestPatterns(t *testing.T) {
	for pattern, want := range map[string]bool{"/a/b": true, "/a/*": true, "/**": true, "/a/b/**": true, "/*/**": true, "/*": false, "/a/b/*": false, "/a/*/c/**": false, "/b/**": false} {
		if fits("/a/b", pattern) != want {
			t.Errorf("whether /a/b fits %s should be %v", pattern, want)
		}
	}
}
