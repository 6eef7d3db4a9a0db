package quota_test

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// This file has calls that name their own costs.

var (
	costSeed  = flag.Uint64("cost-seed", 1, "the seed of the tests of calls with their own costs")
	costRetry = flag.Duration("cost-retry", 460*time.Millisecond, "how soon one that is refused is retried")
)

func worldFor(p product, gates int) *world {
	w := newWorld(gates, &tuning.Default, *costSeed)
	if p.window() >= time.Hour {
		w.startBrokers()
	}
	w.runTo(2 * time.Second)
	return w
}

// exact returns a central limiter of units, which must be given calls in order of time.
func (p product) exact() func(at time.Duration, cost int64) bool {
	var spent float64
	var last time.Duration
	return func(at time.Duration, cost int64) bool {
		if p.burst != 0 {
			spent = max(spent-bucket(p).rate()*(at-last).Seconds(), 0)
		} else if at/p.window() != last/p.window() {
			spent = 0
		}
		if last = at; spent+float64(cost) > p.most()+1e-6 {
			return false
		}
		spent += float64(cost)
		return true
	}
}

// try sends one call to a region, and gives its outcome when it is time for a retry.
func (m merchant) try(region int, cost float64) (outcome grant.Outcome) {
	outcome = grant.Wait
	m.gates[region][m.rand.IntN(len(m.gates[region]))].callAt(m.account, int64(cost), func(o grant.Outcome) { outcome = o })
	retryIn := *costRetry
	if isLong := m.keepers[region] != nil; isLong {
		retryIn = max(retryIn, 800*time.Millisecond) // as the refusal says
	}
	m.runTo(m.now + m.holdFor + retryIn)
	return outcome
}

func eachLimitOfUnits(t *testing.T, story func(*testing.T, product, *world)) {
	for _, p := range []product{
		{1000, 1, 0}, {50, 10, 0}, {1_000_000, 60, 0}, {10_000, 600, 0}, {100, 3600, 0}, {2_000_000_000, 86400, 0},
		{100, 1, 300}, {100_000, 1, 1_000_000}, {60, 60, 600}, {1_000_000, 86400, 10_000_000},
	} {
		for _, gates := range []int{1, 2, 5} {
			t.Run(fmt.Sprintf("%v/%d-gates", p, gates), func(t *testing.T) {
				t.Parallel()
				story(t, p, worldFor(p, gates))
			})
		}
	}
}

func (w *world) newcomer(p product) merchant {
	m := merchant{world: w, account: bucket(p).create(w)}
	m.rest(2 * time.Second)
	return m
}

func TestACallThatCostsMoreThanItsRegionHasPasses(t *testing.T) {
	eachLimitOfUnits(t, func(t *testing.T, p product, w *world) {
		for _, w.holdFor = range []time.Duration{0, 800 * time.Millisecond} {
			parts := []float64{0.15, 0.3, 0.6, 0.9}
			if w.holdFor > 0 && p.burst == 0 {
				parts = append(parts, 1)
			}
			for _, part := range parts {
				m, region, tries := w.newcomer(p), w.rand.IntN(regions), 1
				for ; m.try(region, part*p.most()) != grant.Paid && tries < 9; tries++ {
				}
				if tries > 2 || tries > 1 && w.holdFor > 0 {
					t.Errorf("with a wait of %v, %v of the limit took %d tries", w.holdFor, part, tries)
				}
			}
		}
	})
}

func TestACallThatCostsTooMuchTakesNothingFromOthers(t *testing.T) {
	eachLimitOfUnits(t, func(t *testing.T, p product, w *world) {
		w.holdFor = 800 * time.Millisecond
		m := w.newcomer(p)
		for _, cost := range []float64{p.most() + 1, math.MaxInt32} {
			if got := m.try(1, cost); got != grant.Reached {
				t.Errorf("a cost of %v came to %v", cost, got)
			}
		}
		if w.holdFor = 0; m.try(2, min(p.most()/10, 100)) != grant.Paid {
			t.Error("another region has lost its units")
		}
	})
}

func TestWhatADearCallCannotUseIsLeftForACheaperOne(t *testing.T) {
	eachLimitOfUnits(t, func(t *testing.T, p product, w *world) {
		if p.window() < time.Minute {
			return
		}
		w.holdFor = 800 * time.Millisecond
		m, paid := w.newcomer(p), 0
		for range 6 { // two regions want what only one can have
			w.gates[3][0].callAt(m.account, int64(0.7*p.most()), func(o grant.Outcome) {
				if o == grant.Paid {
					paid++
				}
			})
			switch m.try(0, 0.7*p.most()) {
			case grant.Paid:
				paid++
			case grant.Unavailable:
				t.Error("a gate could not say")
			}
		}
		if paid != 1 {
			t.Errorf("%d of two rivals were paid", paid)
			return
		}
		m.rest(3 * time.Second)
		if first := m.try(2, 0.3*p.most()); first != grant.Paid && m.try(2, 0.3*p.most()) != grant.Paid {
			t.Error("the rest cannot be spent")
		}
	})
}

func TestABucketFillsWhileALargeCallIsRetried(t *testing.T) {
	t.Parallel()
	p := product{6000, 60, 6000}
	m, paid := worldFor(p, 2).newcomer(p), 0
	for m.now < 4*time.Minute {
		if m.try(1, 0.7*p.most()) == grant.Paid {
			paid++
		}
	}
	if paid < 5 || paid > 7 {
		t.Errorf("%d calls were paid, and a central bucket would pay 7", paid)
	}
}

// unevenCalls plays steady calls of lognormal costs. It returns the units that were paid at the first try, as a percentage of
// what one central limiter would allow, and the records that gates sent for each call.
func unevenCalls(t *testing.T, p product, gates int, where place, use float64) (percent, records float64) {
	const meanCost = 500
	warm, end, rate := 20*time.Second, 50*time.Second, bucket(p).rate()
	switch p.window() {
	case time.Minute:
		warm, end = time.Minute, 3*time.Minute
	case time.Hour:
		warm, rate = 0, p.most()/end.Seconds()
	}
	w := worldFor(p, gates)
	var calls []call
	var accounts []uint32
	var central, audit []func(time.Duration, int64) bool
	for i := range 3 {
		calls = append(calls, tenant{period: 1, rate: use * rate / meanCost, place: where}.calls(w.rand, i, 3*time.Second, end)...)
		accounts, central, audit = append(accounts, bucket(p).create(w)), append(central, p.exact()), append(audit, p.exact())
	}
	slices.SortStableFunc(calls, func(a, b call) int { return cmp.Compare(a.at, b.at) })
	var owed, got int64
	for _, c := range calls {
		cost := 1 + int64(meanCost*math.Exp(w.rand.NormFloat64()-0.5)) // one in a hundred is six times the mean
		if w.runTo(c.at); central[c.tenant](c.at, cost) && c.at >= warm {
			owed += cost
		}
		w.gates[c.region][w.rand.IntN(gates)].callAt(accounts[c.tenant], cost, func(o grant.Outcome) {
			if o == grant.Unavailable || o == grant.Paid && !audit[c.tenant](w.now, cost) {
				t.Errorf("a call of %d came to %v at %v", cost, o, w.now)
			} else if o == grant.Paid && c.at >= warm {
				got += cost
			}
		})
	}
	w.runTo(end + time.Second)
	sent := w.counts()
	return 100 * float64(got) / float64(owed), float64(sent.regionRecords+sent.worldRecords) / float64(len(calls))
}

// With -v it prints the table of journal/decisions/own-costs.md.
func TestSteadyCallsOfUnevenCosts(t *testing.T) {
	for p, least := range map[product]float64{{50_000, 1, 0}: 90, {50_000, 1, 150_000}: 97.5, {300_000, 60, 0}: 98, {1_200_000, 3600, 0}: 97} {
		for _, gates := range []int{2, 4} {
			t.Run(fmt.Sprintf("%v/%d-gates", p, gates), func(t *testing.T) {
				t.Parallel()
				row := fmt.Sprintf("%v, %d gates", p, gates)
				for _, where := range []place{home, skewed} {
					for _, use := range []float64{0.6, 2} {
						percent, records := unevenCalls(t, p, gates, where, use)
						if row += fmt.Sprintf(" | %s at %v: %5.1f%%, %.1f", where, use, percent, records); percent < least || records > 10 {
							t.Fail()
						}
					}
				}
				t.Log(row)
			})
		}
	}
}
