package e2e

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/cluster"
)

const aDay = 24 * 60 * 60

func TestQuota(t *testing.T) {
	w := up(t, cluster.Options{Gates: 2})
	w.stayWithinToday()
	w.together(map[string]func(world){
		"an edit never resets what was spent": world.editsMintNothing,
		"narrowed, dear and shadow limits":    world.kindsOfLimit,
		"a limit of one is usable anywhere":   world.limitOfOne,
		"a plan moves its tenants":            world.aPlanMovesItsTenants,
		"a bucket holds its burst":            world.aBucketHoldsItsBurst,
	})
	w.step("a gate that stops hands over its units, and one that is killed forfeits them", world.unitsOfTheDead)
	w.step("a tenant is told that a window is spent though a killed gate is never replaced", world.unitsOfAGateThatStaysDead)
	w.step("the share of a region that never returns is shown, and can be reopened", world.unitsOfASilentRegion)
}

// drain calls every gate until each says that the limit is reached, and counts the allows.
func (w world) drain(c call) int {
	var allowed atomic.Int64
	var all sync.WaitGroup
	for _, g := range w.Gates() {
		all.Go(func() {
			for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
				switch w.check(g, c).verdict {
				case allow:
					allowed.Add(1)
				case "limit_reached":
					return
				}
			}
			w.Errorf("%s never said that the limit was reached", g.Name)
		})
	}
	all.Wait()
	return int(allowed.Load())
}

// insist makes a call again for as long as more may come.
func (w world) insist(g cluster.Gate, c call) (a answer) {
	w.eventually(func() error {
		if a = w.decide(g, c); a.verdict == "share_empty" {
			return fmt.Errorf("%s gets no units: %v", g.Name, a)
		}
		return nil
	})
	return a
}

// ledgerShows waits until the windows of a tenant, by name, are as wanted.
func (w world) ledgerShows(tenant string, ok func([]*tollgatev1.QuotaWindow) bool) {
	w.Helper()
	w.eventually(func() error {
		q, err := w.Admin(w.keeper("us-east")).Quota(w.Context(), connect.NewRequest(&tollgatev1.QuotaRequest{Tenant: tenant}))
		if err == nil && !ok(q.Msg.Windows) {
			err = fmt.Errorf("the ledger has %v", q.Msg)
		}
		return err
	})
}

func (w world) editsMintNothing() {
	tenant, key := w.customer()
	w.publish(putLimit(tenant, "api", 200, aDay))
	first := w.drain(as(key))
	a := w.want(w.decide(w.gate("eu-west"), as(key)), "limit_reached")
	retry, _ := strconv.Atoi(a.Get("Retry-After"))
	if end := aDay - int(a.came.Unix()%aDay); retry < end-1 || retry > end+2 {
		w.Errorf("Retry-After is %d, and the window ends in %d s", retry, end)
	}
	w.publish(object{"deleteLimit": object{"tenant": tenant, "name": "api"}})
	w.publish(putLimit(tenant, "api", 250, aDay))
	second := 0
	w.eventually(func() error { // a gate that is slow to be heard from looks dead, and its units gone
		if second += w.drain(as(key)); first+second < 250 {
			return fmt.Errorf("%d allowed and then %d", first, second)
		}
		return nil
	})
	if first > 200 || first+second > 250 {
		w.Errorf("%d allowed of 200, and %d more when that became 250", first, second)
	}
}

func (w world) kindsOfLimit() {
	tenant, key := w.customer()
	w.publish(putLimit(tenant, "all", 10_000, aDay),
		object{"putLimit": object{"tenant": tenant, "name": "refunds", "limit": 30, "windowSeconds": aDay, "method": "POST", "pathPrefix": "/v1/refunds", "cost": 10}},
		object{"putLimit": object{"tenant": tenant, "name": "trial", "limit": 0, "windowSeconds": aDay, "shadow": true}})
	g, refund, start := w.gate("ap-east"), as(key).to("POST", "/v1/refunds/1"), time.Now().Unix()/aDay*aDay
	for range 3 {
		a := w.want(w.insist(g, refund), allow)
		if got, want := a.Get("Tollgate-Window"), fmt.Sprintf("all=%d,refunds=%[1]d", start); got != want {
			w.Errorf("Tollgate-Window is %q, want %q", got, want)
		}
	}
	w.want(w.insist(g, refund), "limit_reached")
	w.want(w.insist(g, as(key)), allow)
	w.ledgerShows(tenant, func(q []*tollgatev1.QuotaWindow) bool { return q[0].Spent == 4 && q[1].Spent == 30 && q[2].Refused > 0 })
}

func (w world) limitOfOne() {
	for _, r := range w.Regions {
		tenant, key := w.customer()
		w.publish(putLimit(tenant, "api", 1, aDay))
		w.want(w.insist(r.Gates[0], as(key)), allow)
		w.want(w.insist(w.gate(w.besides(r.Name)[0]), as(key)), "limit_reached")
	}
}

// lastingShortWindow returns a length in seconds, of under an hour, whose present window will outlast a test.
func lastingShortWindow() int {
	length := 3599
	for now := int(time.Now().Unix()); length-now%length < 600; {
		length--
	}
	return length
}

// A gate has no units of a small limit until its tenant calls, so an idle tenant loses nothing.
// Of a limit that is in use, a gate that stops loses nothing, and one that is killed loses only what it had been sold.
func (w world) unitsOfTheDead() {
	const limit = 700
	idle, idleKey := w.customer()
	short, shortKey := w.customer()
	daily, dailyKey := w.customer()
	struck, struckKey := w.customer()
	w.publish(putLimit(idle, "api", limit, aDay), putLimit(daily, "api", limit, aDay),
		putLimit(short, "api", limit, lastingShortWindow()), putLimit(struck, "api", limit, lastingShortWindow()))
	stopped, killed := w.region("us-west").Gates, w.gate("eu-west")
	for _, g := range stopped {
		w.want(w.insist(g, as(shortKey)), allow)
		w.want(w.insist(g, as(dailyKey)), allow)
	}
	w.want(w.insist(killed, as(struckKey)), allow)
	w.fault(cluster.Stop, stopped[0].Name) // its neighbour takes its units
	w.fault(cluster.Stop, stopped[1].Name) // and leaves them with the keeper, with its own
	w.fault(cluster.Kill, killed.Name)
	w.fault(cluster.Start, stopped[0].Name, stopped[1].Name, killed.Name)
	w.whole()
	for key, left := range map[string]int{idleKey: limit, shortKey: limit - len(stopped), dailyKey: limit - len(stopped)} {
		if allowed := w.drain(as(key)); allowed != left {
			w.Errorf("%d allowed, of the %d that were left", allowed, left)
		}
	}
	allowed := 1 + w.drain(as(struckKey))
	w.losesAtMostATenth(struck, limit, allowed)
}

// losesAtMostATenth wants the death of one of ten gates to have cost a spent window no more than that gate's part, and wants the loss to be shown.
func (w world) losesAtMostATenth(tenant string, limit, allowed int) {
	if allowed > limit || allowed < limit*9/10 {
		w.Errorf("%d allowed, of a limit of %d", allowed, limit)
	}
	w.ledgerShows(tenant, func(q []*tollgatev1.QuotaWindow) bool {
		return int(q[0].Spent) <= allowed && int(q[0].Spent+q[0].Forfeited) == limit
	})
}

func (w world) unitsOfAGateThatStaysDead() {
	const limit = 100
	tenant, key := w.customer()
	w.publish(putLimit(tenant, "api", limit, lastingShortWindow()))
	killed, g := w.gate("eu-west"), w.gate("us-east")
	w.want(w.insist(killed, as(key)), allow)
	w.fault(cluster.Kill, killed.Name)
	allowed := 1
	for ; allowed <= limit && w.insist(g, as(key)).verdict == allow; allowed++ {
	}
	w.want(w.insist(g, as(key)), "limit_reached")
	w.losesAtMostATenth(tenant, limit, allowed)
	w.fault(cluster.Start, killed.Name)
	w.whole()
}

func (w world) unitsOfASilentRegion() {
	tenant, key := w.customer()
	w.publish(putLimit(tenant, "api", 100, aDay))
	const warning = "ap-south is silent, and has units"
	warned := func() bool { return strings.Contains(w.output(w.operator("us-east", "status")), warning) }
	if warned() {
		w.Errorf("status says %q while every region is up", warning)
	}

	w.fault(cluster.Kill, "ap-south")
	w.ledgerShows(tenant, func(q []*tollgatev1.QuotaWindow) bool { return q[0].Unreachable == 20 && q[0].Forfeited == 0 })
	if quota := w.output(w.operator("us-east", "quota", tenant)); !strings.Contains(quota, "20 (unreachable)") || !warned() {
		w.Errorf("status or quota does not show ap-south's share:\n%s", quota)
	}

	w.output(w.operator("us-east", "limit", "reopen", "--all", "--yes"))
	w.ledgerShows(tenant, func(q []*tollgatev1.QuotaWindow) bool { return q[0].Unreachable == 0 })
	for range 100 {
		w.want(w.insist(w.gate("us-east"), as(key)), allow)
	}
	refusal := w.insist(w.gate("us-east"), as(key))
	w.want(refusal, "limit_reached")
	if policy := refusal.Get("RateLimit-Policy"); !strings.Contains(policy, ";q=120;") {
		w.Errorf("RateLimit-Policy is %s, and does not show the grant of 20", policy)
	}
	if warned() {
		w.Errorf("status says %q after every limit was reopened", warning)
	}
}
