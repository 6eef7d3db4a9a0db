package broker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/quotasim"
)

// checkEnforced follows an allow that names an enforced limit. All of the window's allows must fit that limit, a shadow's included.
// A lowering has 5 s to take hold, and an enforcement has none. Other gates may be ahead of this one, and go by a later limit.
func (w *world) checkEnforced(g *process, k tenantWindow, r *windowRecord) {
	if r.reopenedIn != 0 || r.granted+r.grantedEarlier > 0 || w.editedInFormat8 {
		return
	}
	named := slices.Index(w.policies, g.policy())
	first := named
	for first > 0 && !w.policies[first-1].limits[k.tenant].shadow && w.now().Sub(w.policies[first].since) < 5*time.Second {
		first--
	}
	most, allowed := int64(0), r.allowed
	for _, p := range w.policies[first:] {
		most = max(most, p.limits[k.tenant].limit)
	}
	for _, p := range w.policies[:named] {
		allowed += r.shadowedUnder[p]
	}
	if allowed > most {
		w.Fatalf("overspent: %s took tenant %d to %d units of %d, of which a shadow had allowed %d\n%s", g.name, k.tenant, allowed, most, allowed-r.allowed, w.describe(k.tenant))
	}
}

// Calls come just before and just after each edit, and any message may take longer than every timeout.
func TestNoHistoryOfLateMessagesPassesATightenedLimit(t *testing.T) {
	playHistories(t, max(*histories/2, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
		a := &adversary{world: newWorld(t, seed, day, []int{2, 3, 5}[seed%3], 1+int(seed/3%2)), tell: tell, down: map[string]bool{}}
		a.piecemeal = seed/6%2 == 1
		limits := one(a, []int64{300, 600, 1000}, []int64{1000, 3000, 100_000})
		a.putPlan(1, terms{limit: one(a, limits...), shadow: a.IntN(4) > 0})
		a.join(0, 1)
		a.run(time.Second)
		moves := []func(){func() {}, a.wait}
		for _, fault := range []func(){a.cutRegion, a.cutOne, a.deafen, a.stallLog, a.unlink, a.pauseGate, a.delayMessages} {
			if a.IntN(3) == 0 {
				moves = append(moves, fault)
			}
		}
		for range 30 {
			if one(a, moves...)(); a.IntN(4) == 0 {
				next, plan := terms{limit: one(a, limits...), shadow: a.IntN(4) == 0}, a.Uint32N(plans+1)
				if a.say("%+v, by plan %d", next, plan); plan == 0 {
					a.put(0, next)
				} else if a.putPlan(plan, next); a.policy().limits[0].slot != plan {
					a.join(0, plan)
				}
			}
			a.run(a.upTo(one(a, 30*time.Millisecond, time.Second)))
			g, n := a.gate(), one(a, 1, 12, 40, 100, largestBurst)
			a.say("%d calls at %s", n, g.name)
			g.calls(0, n)
		}
		a.lateness = 0
		a.run(longestDelay)
		a.calm()
		a.spendEverything()
	})
}

// delayMessages has some messages take up to longestDelay.
func (a *adversary) delayMessages() {
	a.lateness = one(a, 0, 0.1, 0.6)
	a.say("lateness %v", a.lateness)
}

// The gate is closed in the last seconds of a day, and the shadow is enforced before the next can be lent.
func TestADeathCostsNothingOfAWindowThatWasNeverAShadow(t *testing.T) {
	w := newWorld(t, 1, day, 2, 2)
	w.put(0, terms{limit: 100, shadow: true})
	w.leap(day.At(w.now()).End.Add(-12 * time.Second))
	w.named("west/gate-0").kill()
	w.run(5 * time.Second)
	w.put(0, terms{limit: 100})
	w.run(15 * time.Second)
	w.gates[0].spends(100)
}
