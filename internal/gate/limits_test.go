package gate

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/policy"
)

func TestASpentLimitSaysWhenToComeBack(t *testing.T) {
	for name, c := range map[string]struct {
		limit             *tollgatev1.Limit
		calls             int
		seconds, retryFor uint32
	}{
		"a window":           {perMinute(10), 10, 60, 59},
		"a month":            {&tollgatev1.Limit{Limit: 10, CalendarMonth: true}, 10, 31 * 86400, 31*86400 - 61},
		"a bucket":           {&tollgatev1.Limit{Limit: 1, WindowSeconds: 60, Burst: 10}, 10, 60, 61},
		"a subject's window": {&tollgatev1.Limit{Limit: 10, WindowSeconds: 60, Per: "key", Scope: "region"}, 10, 60, 59},
		"a subject's bucket": {&tollgatev1.Limit{Limit: 1, WindowSeconds: 60, Burst: 10, Per: "key", Scope: "region"}, 10, 60, 60},
		"a cost":             {&tollgatev1.Limit{Limit: 30, WindowSeconds: 60, Cost: 3}, 10, 60, 59},
	} {
		inRegion(t, name, func(r region) {
			r.gate.wantLeft(c.calls)
			var got batch.Answer
			r.gate.wantIn(policy.LimitReached, 0, aHop).Public(&got)
			if w := got.Windows; len(w) != 1 || string(w[0].Name) != "api" || w[0].Remaining != 0 || w[0].Seconds != c.seconds || got.RetryAfter != c.retryFor || len(got.DecisionID) == 0 {
				r.Errorf("the refusal is %+v", got)
			}
		}, c.limit)
	}
}

func TestACallIsChargedToAllItsLimitsOrToNone(t *testing.T) {
	for name, narrow := range map[string]*tollgatev1.Limit{
		"a window":  {Name: "narrow", Limit: 3, WindowSeconds: 60, PathPrefix: "/narrow"},
		"a subject": {Name: "narrow", Limit: 3, WindowSeconds: 60, PathPrefix: "/narrow", Per: "key", Scope: "region"},
	} {
		inRegion(t, name, func(r region) {
			if got := r.gate.burst(20, to("/narrow"))(); got[policy.Allowed] != 3 {
				r.Error(got)
			}
			r.gate.wantLeft(97)
		}, perMinute(100), narrow)
	}
}

func TestEachAddressHasALimitForItself(t *testing.T) {
	inRegion(t, "at any gate", func(r region) {
		for i, g := range []*member{r.bank, r.gate, r.front} {
			from := func(c *Call) { c.IP = fmt.Append(nil, "192.0.2.", i) }
			r.gate.wantIn(policy.Allowed, 0, aHop, from)
			g.wantLeft(4, from)
		}
	}, &tollgatev1.Limit{Limit: 5, WindowSeconds: 60, Per: "ip", Scope: "region"})
}

func TestACallPaysItsOwnCostWholeOrNotAtAll(t *testing.T) {
	inRegion(t, "of a window", func(r region) {
		r.gate.wantIn(policy.LimitReached, 0, bank.HopTimeout, costing(101))
		r.gate.wantIn(policy.Allowed, 0, bank.HopTimeout, costing(70))
		if w := r.gate.wantIn(policy.LimitReached, 0, bank.HopTimeout, costing(31)).Windows; w[0].Remaining != 30 {
			r.Errorf("the refusal has %+v", w)
		}
		r.gate.wantLeft(3, costing(10))
	}, &tollgatev1.Limit{Limit: 100, WindowSeconds: 60, CostFromCall: true})

	inRegion(t, "and a new cost at once", func(r region) {
		r.put(&tollgatev1.Limit{Limit: 100, WindowSeconds: 60, Cost: 101})
		r.gate.wantIn(policy.LimitReached, 0, bank.HopTimeout)
		r.put(&tollgatev1.Limit{Limit: 100, WindowSeconds: 60, Cost: 25})
		r.gate.wantLeft(4)
	}, perMinute(100))
}

func TestAnEditOfALimitKeepsWhatWasSpent(t *testing.T) {
	for name, limitOf := range map[string]func(uint64) *tollgatev1.Limit{
		"a minute": perMinute,
		"a day":    func(units uint64) *tollgatev1.Limit { return &tollgatev1.Limit{Limit: units, WindowSeconds: 86400} },
		"a subject": func(units uint64) *tollgatev1.Limit {
			return &tollgatev1.Limit{Limit: units, WindowSeconds: 60, Per: "key", Scope: "region"}
		},
	} {
		inRegion(t, "a raise of "+name, func(r region) {
			r.gate.wantLeft(100)
			raised := r.put(limitOf(150))
			if a := r.gate.call(); a.Reason == policy.LimitReached {
				r.Errorf("version %d has room, and the call got %q at %d", raised, a.Reason, a.Version)
			} else if a.Reason == policy.Allowed {
				r.gate.wantLeft(49)
			} else {
				r.gate.wantLeft(50)
			}
		}, limitOf(100))

		inRegion(t, "a lowering of "+name, func(r region) {
			r.gate.burst(30)()
			r.put(limitOf(50))
			time.Sleep(5 * time.Second)
			r.gate.wantLeft(20)
		}, limitOf(1000))

		inRegion(t, "a gate that lacks a raise of "+name+" allows no more than its version does", func(r region) {
			r.bank.wantLeft(100)
			r.gate.cutOff(true)
			r.put(limitOf(200))
			for ; r.gate.Ready(); time.Sleep(20 * ms) {
				if a := r.gate.call(); a.Reason == policy.Allowed || len(a.Windows) > 0 && a.Windows[0].Limit != 100 {
					r.Fatalf("call 101 of 100 got %q at version %d, with %+v", a.Reason, a.Version, a.Windows)
				}
			}
		}, limitOf(100))

		inRegion(t, "a gate that lacks a lowering of "+name+" does not call it spent", func(r region) {
			r.gate.burst(50)()
			r.gate.cutOff(true)
			r.put(limitOf(50))
			for ; r.gate.Ready(); time.Sleep(50 * ms) {
				if a := r.gate.call(); a.Reason == policy.LimitReached {
					r.Fatalf("got %q at version %d, which has room", a.Reason, a.Version)
				}
			}
		}, limitOf(100))
	}
}

// A gate gives an entry to its bank's node first, and then to its policy, which can take a while if the edit has many rules.
func TestAnAnswerGoesByTheLimitOfItsOwnVersion(t *testing.T) {
	inRegion(t, "while a raise is being applied", func(r region) {
		r.gate.wantLeft(100)
		r.gate.cutOff(true)
		raised := r.put(perMinute(5000))
		r.gate.change(func() {
			r.gate.mirror.applyBook = func(u *nodev1.BookUpdate) {
				r.gate.bank.Apply(u)
				c, a := callWith(0, 0), new(Answer)
				if done := r.gate.Check(c, r.gate.Now(), a); !done {
					r.gate.Forgo(c, a)
				}
				if a.Version < raised && (a.Reason == policy.Allowed || len(a.Windows) > 0 && a.Windows[0].Limit != 100) {
					r.Errorf("got %q at version %d, with %+v", a.Reason, a.Version, a.Windows)
				}
			}
		})
		r.gate.cutOff(false)
		time.Sleep(2 * step)
		if r.gate.mirror.version() != raised {
			r.Error("the raise has not been applied")
		}
	}, perMinute(100))
}

// The front's feed is late, and brings a raise while a call hops. In the control it has come before the call.
func TestAnAllowNamesNoVersionWhoseLimitWasSpentElsewhere(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		inRegion(t, fmt.Sprint("with a late feed: ", isLate), func(r region) {
			r.bank.wantLeft(100)
			r.front.cutOff(isLate)
			raised := r.put(perMinute(5000))
			time.Sleep(500 * ms)
			r.bank.call() // so that it draws the raise
			time.Sleep(500 * ms)
			time.AfterFunc(10*ms, func() { r.front.cutOff(false) })
			if a := r.front.call(); a.Reason != policy.Allowed || a.Version < raised {
				r.Errorf("call 101 of 100 got %q at version %d", a.Reason, a.Version)
			} else if w := a.Windows[0]; w.Limit != 5000 || w.Remaining < 4000 {
				r.Errorf("at the version of the raise, an allow has %+v", w)
			}
			time.Sleep(10 * ms)
		}, perMinute(100))
	}

	inRegion(t, "at a gate that never hears of the raise", func(r region) {
		r.bank.wantLeft(100)
		r.gate.cutOff(true)
		r.put(perMinute(5000))
		time.Sleep(500 * ms)
		r.bank.call()
		time.Sleep(500 * ms)
		if got := r.gate.burst(20)(); got[policy.Allowed] > 0 {
			r.Error(got)
		}
	}, perMinute(100))
}

func TestAnAnswerShowsWhatAnOperatorHasGranted(t *testing.T) {
	inRegion(t, "in place of units that were lost", func(r region) {
		r.gate.wantLeft(100)
		r.apply(nil, func() {
			day := book.Period(86400).At(book.Time(time.Now().UnixMilli()))
			grant := &nodev1.WindowGrant{Account: 1, Created: r.ledger.Book().Account(1).Created, WindowEnd: int64(day.End), Lost: 20}
			r.ledger.Grant(&nodev1.Grants{Grants: []*nodev1.WindowGrant{grant}}, math.MaxUint64)
		})
		r.gate.wantLeft(20)
		if w := r.gate.wantIn(policy.LimitReached, 0, aHop).Windows; w[0].Limit != 120 || w[0].Remaining != 0 {
			r.Errorf("the refusal has %+v", w)
		}
	}, &tollgatev1.Limit{Limit: 100, WindowSeconds: 86400})
}

// putPlan gives acme a limit of a minute from a plan, or edits that.
func (c *cluster) putPlan(units uint64) {
	const slot, account = 3, 1
	limit := &tollgatev1.Limit{Name: "plan", Limit: units, WindowSeconds: 60}
	u := &nodev1.Update{Slots: []*nodev1.Slot{{Number: slot, Limit: limit}}, PlanAccounts: []*nodev1.PlanAccounts{{Tenant: "acme", Slots: []uint32{slot}, Accounts: []uint32{account}}}}
	c.apply(u, func() {
		spec := book.SpecOf(limit)
		if c.ledger.PutSlot(slot, spec); c.ledger.Book().Account(account) == nil {
			spec.Slot = slot
			c.ledger.Create(account, spec)
		}
	})
}

func TestAnEditOfAPlanRefusesNoCallAndThenHolds(t *testing.T) {
	inRegion(t, "at a gate", func(r region) {
		const calls = 500
		r.putPlan(10_000)
		for i := range calls {
			if i%100 == 50 {
				r.putPlan(10_000 + uint64(i%200))
			}
			r.gate.wantIn(policy.Allowed, 0, bank.HopTimeout)
			time.Sleep(10 * ms)
		}
		r.putPlan(calls + 7)
		time.Sleep(5 * time.Second)
		r.gate.wantLeft(7)
	})
}
