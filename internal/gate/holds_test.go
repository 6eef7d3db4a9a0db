package gate

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/tuning"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/descriptor"
	"github.com/tollgate/tollgate/lab/knownbug"
)

var twoRegions = []string{"home/bank", "home/gate", "away/bank"}

// withEmptyShare runs a test at a gate that is not the bank, once its region has run out of a limit of 1,000 a minute.
// The rest is in a region whose mail does not arrive, until flow is called.
func withEmptyShare(t *testing.T, waitMs uint32, test func(g *member, left int, flow func())) {
	inCluster(t, twoRegions, func(c *cluster, gates []*member) {
		g, away := gates[1], gates[2]
		c.put(&tollgatev1.Limit{Limit: 1000, WindowSeconds: 60})
		away.mute(time.Hour)
		left := 1000
		for refused := 0; refused < 3; {
			if g.call().Reason == policy.Allowed {
				left, refused = left-1, 0
			} else {
				refused++
				time.Sleep(time.Second)
			}
		}
		c.put(&tollgatev1.Limit{Limit: 1000, WindowSeconds: 60, WaitMs: waitMs})
		time.Sleep(5 * time.Second)
		test(g, left, func() { away.mute(0) })
	})
}

// lateBy is how long after its wait a held call may be answered, since its last try can be a hop.
const lateBy = 3 * step

func TestAHeldCallIsRefusedWhenItsWaitEndsAndPassesWhenUnitsCome(t *testing.T) {
	withEmptyShare(t, 800, func(g *member, _ int, flow func()) {
		g.wantIn(policy.ShareEmpty, 800*ms, 800*ms+lateBy)
		time.Sleep(5 * time.Second)
		time.AfterFunc(100*ms, flow)
		g.wantIn(policy.Allowed, 100*ms, 2*ocean+100*ms)
		if allowed, refused := g.metric("gate_held_calls_total", "allowed", "units"), g.metric("gate_held_calls_total", "refused", "units"); allowed != 1 || refused != 1 {
			t.Errorf("of the calls that were held, %v are counted as allowed and %v as refused", allowed, refused)
		}
	})
}

func TestWithNoWaitARefusalSaysAtOnceWhenToRetryAndIsCounted(t *testing.T) {
	withEmptyShare(t, 0, func(g *member, _ int, flow func()) {
		var public batch.Answer
		before := g.metric("gate_refused_with_room_total")
		if g.wantIn(policy.ShareEmpty, 0, lateBy).Public(&public); public.RetryAfterMs == 0 || public.RetryAfterMs > 1000 || public.RetryAfter != 1 {
			t.Errorf("the refusal is %+v", public)
		}
		if counted := g.metric("gate_refused_with_room_total") - before; counted != 1 {
			t.Errorf("%v calls were refused with room", counted)
		}
		flow()
		time.Sleep(time.Duration(public.RetryAfterMs) * ms)
		if g.wantIn(policy.Allowed, 0, bank.HopTimeout).Public(&public); public.RetryAfterMs != 0 {
			t.Errorf("the next answer is %+v", public)
		}
	})
}

func TestAKeyThatIsRevokedWhileItsCallsAreHeldDoesNotPassLate(t *testing.T) {
	withEmptyShare(t, 800, func(g *member, _ int, flow func()) {
		answers := g.burst(20)
		time.Sleep(5 * ms)
		g.cluster.revoke()
		if flow(); answers()[policy.KeyRevoked] != 20 {
			t.Error(answers())
		}
	})
}

func TestAHeldCallDoesNotOutliveTheLease(t *testing.T) {
	withEmptyShare(t, 800, func(g *member, _ int, flow func()) {
		g.cutOff(true)
		time.Sleep(g.LeaseLeft() - 200*ms)
		answers := g.burst(20)
		time.Sleep(200 * ms)
		if flow(); answers()[policy.Stale] != 20 {
			t.Error(answers())
		}
	})
}

func TestHeldCallsSpendOnlyWhatComesAndAreEachRefusedOnce(t *testing.T) {
	withEmptyShare(t, 800, func(g *member, left int, flow func()) {
		before := g.Totals()
		answers := g.burst(left + 100)
		flow()
		if got := answers(); got[policy.Allowed] != left || got[policy.ShareEmpty]+got[policy.LimitReached] != 100 {
			t.Errorf("with %d units left, the calls got %v", left, got)
		}
		after := g.Totals()
		if counted := after.Latency.Calls() - before.Latency.Calls(); counted != uint64(left+100) || g.metric("gate_waiting_calls") != 0 {
			t.Errorf("%d answers were counted, and %v calls still wait", counted, g.metric("gate_waiting_calls"))
		}
	})
}

func TestAThousandHeldCallsAskTheBankNoMoreThanOneDoes(t *testing.T) {
	hopsWhileHeld := func(calls int) (hops float64) {
		withEmptyShare(t, 800, func(g *member, _ int, _ func()) {
			answers := g.burst(calls)
			time.Sleep(5 * ms)
			before := g.metric("quota_waits_total")
			time.Sleep(790 * ms)
			if hops = g.metric("quota_waits_total") - before; answers()[policy.ShareEmpty] != calls {
				t.Error(answers())
			}
		})
		return hops
	}
	if one, many := hopsWhileHeld(1), hopsWhileHeld(1000); one == 0 || many > one+1 {
		t.Errorf("one held call hops %v times, and a thousand %v", one, many)
	}
}

func TestAWholeLimitPassesAtOnceInOneRegionIfItsCallsMayWait(t *testing.T) {
	for name, c := range map[string]struct {
		limit *tollgatev1.Limit
		calls int
	}{
		"a window": {&tollgatev1.Limit{Limit: 1000, WindowSeconds: 60, WaitMs: 800}, 1000},
		"a month":  {&tollgatev1.Limit{Limit: 5000, CalendarMonth: true, WaitMs: 800}, 5000},
		"a bucket": {&tollgatev1.Limit{Limit: 100, WindowSeconds: 1, Burst: 1000, WaitMs: 800}, 900},
	} {
		t.Run(name, func(t *testing.T) {
			if c.limit.CalendarMonth && knownbug.MayShow(t, "a-months-last-unit-comes-late", `share_empty:1 :4999`) {
				return
			}
			inCluster(t, twoRegions, func(cluster *cluster, gates []*member) {
				cluster.put(c.limit)
				if got := gates[1].burst(c.calls)(); got[policy.Allowed] != c.calls {
					t.Error(got)
				}
			})
		})
	}
}

func TestADearCallThatIsHeldHoldsUpNoCheaperOne(t *testing.T) {
	inCluster(t, []string{"home/bank", "home/gate"}, func(c *cluster, gates []*member) {
		c.put(&tollgatev1.Limit{Limit: 100, WindowSeconds: 1, Burst: 300, CostFromCall: true, WaitMs: 1000})
		g := gates[1]
		g.wantIn(policy.Allowed, 0, 100*ms, costing(295))
		dear := g.burst(1, costing(20))
		time.Sleep(2 * step)
		g.wantIn(policy.Allowed, 50*ms, 150*ms, costing(8)) // and the dear one has its units only after 200 ms
		if dear()[policy.Allowed] != 1 {
			t.Error(dear())
		}
	})
}

func TestOneTenantsHeldCallsLeaveRoomForOthers(t *testing.T) {
	withEmptyShare(t, 800, func(g *member, _ int, _ func()) {
		places := NewPlaces(64)
		defer g.burst(60, func(c *Call) { c.Places = places })()
		time.Sleep(100 * ms)
		if held, refused := g.metric("gate_waiting_calls"), g.metric("gate_holds_refused_total"); held < 8 || held > 32 || refused != 60-held {
			t.Errorf("%v calls are held, and %v were refused at once", held, refused)
		}
		if _, ok := places.Take("another"); !ok {
			t.Error("another tenant's call cannot wait")
		}
	})
}

func TestAJobThatStartsOnTheMinuteWaitsForTheWindowThatIsSpentToEnd(t *testing.T) {
	for _, c := range []struct{ afterEdge, took time.Duration }{{-10 * ms, 35 * ms}, {0, 25 * ms}, {24 * ms, ms}} {
		inCluster(t, []string{"home/bank", "home/gate"}, func(cluster *cluster, gates []*member) {
			cluster.put(&tollgatev1.Limit{Limit: 100, WindowSeconds: 10})
			g := gates[1]
			g.drain()
			sleepInto(10*time.Second, c.afterEdge)
			if g.wantIn(policy.Allowed, c.took, c.took+2*lateBy); g.metric("gate_held_calls_total", "allowed", "edge") != 1 {
				t.Errorf("the call %v after the edge is not counted as held there", c.afterEdge)
			}
		})
	}
}

func TestATenantThatUsesUpItsWindowsIsNotHeldAtTheirEdges(t *testing.T) {
	inCluster(t, []string{"home/bank", "home/gate"}, func(c *cluster, gates []*member) {
		c.put(&tollgatev1.Limit{Limit: 100, WindowSeconds: 10})
		g := gates[1]
		g.drain()
		sleepInto(10*time.Second, -200*ms)
		for range 200 { // calls, up to 200 ms after the edge
			go g.call()
			time.Sleep(2 * ms)
		}
		time.Sleep(time.Second)
		if held := g.metric("gate_held_calls_total", "allowed", "edge") + g.metric("gate_held_calls_total", "refused", "edge"); held > 0 {
			t.Errorf("%v calls were held, of the 25 that came at the edge", held)
		}
	})
}

// The bank has by then been refusing for so long that the gate asks it only every quarter of a second.
func TestAHeldCallIsWokenWhenItsUnitsReachTheBank(t *testing.T) {
	for delay := 300 * ms; delay < 550*ms; delay += 50 * ms {
		withEmptyShare(t, 1000, func(g *member, _ int, flow func()) {
			for range 2 {
				g.wantIn(policy.ShareEmpty, time.Second, time.Second+lateBy)
			}
			time.AfterFunc(delay, flow) // which brings the gifts that have been waiting
			g.wantIn(policy.Allowed, delay, delay+tuning.Beat+aHop)
		})
	}
}

func TestEnvoysDescriptorsAreHeldLikeCalls(t *testing.T) {
	for name, c := range map[string]struct {
		isMute bool
		most   time.Duration
	}{"units come": {false, 799 * ms}, "none come": {true, 800*ms + lateBy}} {
		inCluster(t, twoRegions, func(cluster *cluster, gates []*member) {
			g, calls := gates[1], make([]*RateCall, 80)
			cluster.put(&tollgatev1.Limit{
				Limit: 100, WindowSeconds: 60, WaitMs: 800, Envoy: &tollgatev1.EnvoyDescriptor{Entries: []*tollgatev1.EnvoyEntry{{Key: "plan", Value: "pro"}}},
			})
			if c.isMute {
				gates[2].mute(time.Hour)
			}
			for i := range calls {
				calls[i] = &RateCall{Domain: []byte("acme"), Hits: 1, Descriptors: []*Descriptor{{Hits: 1, Entries: []descriptor.Entry{{Key: []byte("plan"), Value: []byte("pro")}}}}}
			}
			began, got := time.Now(), map[policy.Reason]int{}
			g.WaitRates(slices.DeleteFunc(slices.Clone(calls), func(c *RateCall) bool { return g.BeginRate(c, 0) }), func([]int) {})
			for _, c := range calls {
				got[c.Answer.Reason]++
			}
			want := map[policy.Reason]int{policy.Allowed: 80}
			if c.isMute {
				want = map[policy.Reason]int{policy.Allowed: 50, policy.ShareEmpty: 30}
			}
			if took := time.Since(began); !maps.Equal(got, want) || took > c.most || c.isMute && took < 800*ms {
				t.Errorf("if %s, the calls get %v after %v", name, got, took)
			}
		})
	}
}
