package quota_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// A merchant is one account in a world of its own, for tests that tell a story.
type merchant struct {
	*world
	account uint32
	sticky  bool // its calls all go to a region's first gate
}

// eachMerchant runs a story for every length of window, size of region and way of balancing calls.
func eachMerchant(t *testing.T, limit int64, story func(*testing.T, merchant)) {
	for _, period := range []account.Period{1, 10, 60, 3600, 86400} {
		for _, gates := range []int{1, 2, 12} {
			for _, sticky := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d in %ds, %d gates, sticky %v", limit, period, gates, sticky), func(t *testing.T) {
					t.Parallel()
					w := newWorld(gates, &tuning.Default, uint64(limit))
					if period.Long() {
						w.startBrokers()
					}
					w.runTo(time.Second)
					m := merchant{w, w.create(account.Terms{Period: period, Limit: limit}), sticky}
					m.runTo(1300 * time.Millisecond)
					story(t, m)
				})
			}
		}
	}
}

// send makes calls with a gap between them, and counts the outcomes once all are answered.
func (m merchant) send(region, calls int, gap time.Duration) (outcomes [grant.Reached + 1]int) {
	for range calls {
		g := m.gates[region][m.rand.IntN(len(m.gates[region]))]
		if m.sticky {
			g = m.gates[region][0]
		}
		g.call(m.account, func(o grant.Outcome) { outcomes[o]++ })
		m.runTo(m.now + gap)
	}
	m.runTo(m.now + 110*time.Millisecond)
	return outcomes
}

// burst sends calls as fast as a client can, and returns how many were allowed.
func (m merchant) burst(region, calls int) int {
	return m.send(region, calls, 50*time.Microsecond)[grant.Paid]
}

// rest waits until some time has passed, and then until early in a second.
func (m merchant) rest(d time.Duration) {
	m.runTo((m.now + d).Truncate(time.Second) + 300*time.Millisecond)
}

func TestANewTenantGetsASixthAnywhere(t *testing.T) {
	for _, limit := range []int64{6, 100, 1200, 100_000} {
		eachMerchant(t, limit, func(t *testing.T, m merchant) {
			if want := int(min(limit/6, 200)); m.burst(3, want) != want {
				t.Errorf("some of %d calls were refused", want)
			}
		})
	}
}

func TestATenantGetsFortyPercentInItsUsualRegion(t *testing.T) {
	for _, limit := range []int64{100, 500, 1500, 20_000} {
		for _, gap := range []time.Duration{time.Millisecond, 500 * time.Millisecond, 7 * time.Second} {
			eachMerchant(t, limit, func(t *testing.T, m merchant) {
				m.send(1, 10, gap) // another region was the usual one before
				m.rest(20 * time.Second)
				m.send(4, 10, gap)
				m.rest(15*time.Second - gap)
				want := int(min(limit*4/10, 200))
				if got := m.burst(4, want); got != want {
					t.Errorf("%d of %d calls were allowed, after ten calls %v apart", got, want, gap)
				}
			})
		}
	}
}

func TestSilenceCostsNothingAndForgetsNothing(t *testing.T) {
	eachMerchant(t, 100, func(t *testing.T, m merchant) {
		m.send(2, 10, 100*time.Millisecond)
		m.rest(time.Minute)
		before := m.counts()
		if m.rest(2 * time.Minute); m.counts() != before {
			t.Errorf("an idle tenant took the counts from %+v to %+v", before, m.counts())
		}
		if got := m.burst(2, 40); got != 40 {
			t.Errorf("%d of 40 calls were allowed", got)
		}
	})
}

func TestABurstThatRetriesGetsWhatIsLeft(t *testing.T) {
	for _, limit := range []int64{1, 20, 1000, 5000} {
		eachMerchant(t, limit, func(t *testing.T, m merchant) {
			refused := int(limit) - m.burst(3, int(limit))
			m.runTo(m.now + 900*time.Millisecond)
			if got := m.burst(3, refused); got < refused*99/100 || refused == 1 && got == 0 {
				t.Errorf("%d of %d retries were allowed", got, refused)
			}
		})
	}
}

func TestAWindowIsCalledSpentOnlyWhenItIs(t *testing.T) {
	eachMerchant(t, 50, func(t *testing.T, m merchant) {
		if m.gates[0][0].Table.Account(m.account).Period < 60 {
			return
		}
		allowed := 0
		for region := 0; ; region = (region + 2) % regions {
			outcomes := m.send(region, 1, 100*time.Millisecond)
			if allowed += outcomes[grant.Paid]; outcomes[grant.Reached] > 0 || m.now > 50*time.Second {
				break
			}
		}
		if allowed != 50 || m.now > 20*time.Second {
			t.Errorf("it was called spent at %v, after %d allows", m.now, allowed)
		}
	})
}

// The story is of somebody who tries a daily limit with curl in a loop, and then from another continent.
func TestABusyRegionLeavesTheOthersALittle(t *testing.T) {
	eachMerchant(t, 100, func(t *testing.T, m merchant) {
		if m.gates[0][0].Table.Account(m.account).Period < 3600 {
			return
		}
		if got := m.send(4, 60, 40*time.Millisecond)[grant.Paid]; got != 60 {
			t.Errorf("%d of 60 calls were allowed", got)
		}
		for region := range 4 {
			if m.burst(region, 1) != 1 {
				t.Errorf("region %d has nothing", region)
			}
		}
	})
}

// The burst is larger than its region's share, so units are on their way from other regions while it is refused.
func TestNoCallWaitsForAnotherRegion(t *testing.T) {
	eachMerchant(t, 100, func(t *testing.T, m merchant) {
		const calls = 100
		nearest := 2 * oneWay(0, 1)
		answered, refused := 0, 0
		for i := range calls {
			sent := m.now
			m.gates[0][i%len(m.gates[0])].call(m.account, func(o grant.Outcome) {
				if answered++; o != grant.Paid {
					refused++
				}
				if waited := m.now - sent; waited > nearest/4 {
					t.Errorf("a call waited %v", waited)
				}
			})
			m.runTo(m.now + 50*time.Microsecond)
		}
		if m.runTo(m.now + time.Second); answered != calls || refused == 0 {
			t.Errorf("%d of %d calls were answered, and %d refused", answered, calls, refused)
		}
	})
}

// If windows were still dealt in pieces of the old cost, no region would open with enough for one call.
func TestALimitWhoseCostIsRaisedAllowsAsMuchAsANewOne(t *testing.T) {
	allowed := func(firstCost int64) int {
		w := newWorld(2, &tuning.Default, 1)
		w.runTo(time.Second)
		m := merchant{world: w, account: w.create(account.Terms{Period: 1, Limit: 100, Cost: firstCost})}
		for _, cost := range []int64{10, 25} { // the second edit comes while the first is not yet sealed
			w.edit(m.account, account.Terms{Period: 1, Limit: 100, Cost: cost})
		}
		m.rest(5 * time.Second)
		paid := 0
		for region := range regions {
			paid += m.burst(region, 1)
		}
		return paid + m.send(1, 90, 350*time.Millisecond)[grant.Paid]
	}
	if edited, fresh := allowed(1), allowed(25); edited < fresh || fresh < 85 {
		t.Errorf("%d of 95 calls were allowed, and %d by a limit that always had that cost", edited, fresh)
	}
}

// The window that is open was dealt in pieces of the old cost, so each call needs the units of several regions.
func TestAClientCanSpendTheOpenWindowAfterItsCostIsRaised(t *testing.T) {
	for _, cost := range []int64{21, 25, 50, 100} {
		for _, gates := range []int{1, 2, 12} {
			w := newWorld(gates, &tuning.Default, 1)
			w.runTo(time.Second)
			m := merchant{w, w.create(account.Terms{Period: 600, Limit: 100}), true}
			m.rest(time.Second)
			w.edit(m.account, account.Terms{Period: 600, Limit: 100, Cost: cost})
			m.rest(time.Second)
			allowed, reached := 0, 0
			for reached == 0 && m.now < 30*time.Second {
				outcomes := m.send(1, 1, time.Second)
				allowed, reached = allowed+outcomes[grant.Paid], outcomes[grant.Reached]
			}
			if allowed != int(100/cost) || reached == 0 {
				t.Errorf("at a cost of %d with %d gates, %d calls were allowed, and limit_reached came %d times", cost, gates, allowed, reached)
			}
		}
	}
}
