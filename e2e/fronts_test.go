package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tollgate/tollgate/api/batch"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/client"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/lab/cluster"
)

func TestFronts(t *testing.T) {
	const gates, fronts = 8, 3
	api := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(api.Close)
	proxy := world{T: t}.unusedAddress()
	w := up(t, cluster.Options{Gates: gates, Fronts: fronts, Large: 1, Tune: cluster.Tuning{Gate: func(g *config.Gate) {
		if strings.HasSuffix(g.Name, "/front-0") {
			g.Proxy = &config.Proxy{Listen: proxy, Upstream: api.URL}
			world{T: t}.withSPOE(g)
		}
	}}})
	region := w.Regions[0].Gates
	w.together(map[string]func(world){
		"status and shadow rules know of them":    func(w world) { w.frontsAreSeen(region[gates:]) },
		"calls are held however a front is asked": func(w world) { w.heldHoweverAsked(region[gates], proxy) },
		"and through HAProxy": func(w world) {
			w.startProxy("haproxy/haproxy.cfg", haproxy, addressesOf(region[gates:][:1])).heldCalls()
		},
	})
	w.step("they come, go and die at no cost in units", func(w world) { w.frontsCostNoUnits(region[:gates], region[gates:]) })
	w.step("one that is paused through a revocation allows nothing after it", func(w world) {
		_, key := w.customer()
		w.fault(cluster.Pause, region[gates].Name)
		version := w.apply("us-east", revokeKey(key))
		_, err := w.Admin(w.keeper("us-east")).Enforce(w.Context(), connect.NewRequest(&tollgatev1.EnforceRequest{Version: version}))
		w.must(err)
		w.fault(cluster.Resume, region[gates].Name)
		w.want(w.decide(region[gates], as(key)), "key_revoked")
	})
	w.step("one is not ready with no bank, nor before a new one has units", func(w world) {
		tenant, key := w.customer()
		w.publish(putLimit(tenant, "second", 10_000, 1))
		front := region[gates]
		awaitReadyz := func(status int) {
			w.eventually(func() error {
				if a := send("GET", front.HTTP+"/readyz", call{}, ""); a.status != status {
					return fmt.Errorf("/readyz answers %v", a)
				}
				return nil
			})
		}
		bank := w.gateThatIs(cluster.Bank)
		for _, g := range region[:gates] {
			if g.Name != bank {
				w.fault(cluster.Kill, g.Name)
			}
		}
		w.fault(cluster.Kill, bank)
		w.eventually(func() error { return w.allows(front, as(key)) }) // the keeper has become the bank
		w.fault(cluster.Kill, w.Regions[0].Keepers[0].Name)
		awaitReadyz(http.StatusServiceUnavailable)
		w.fault(cluster.Start, region[0].Name)
		awaitReadyz(http.StatusOK)
		w.want(w.check(front, as(key)), allow)
	})
}

func (w world) frontsAreSeen(fronts []cluster.Gate) {
	tenant, key := w.customer()
	w.publish(object{"putRule": object{"tenant": tenant, "id": "all", "shadow": true, "cedar": "forbid (principal, action, resource);"}})
	for _, f := range fronts {
		w.want(w.decide(f, as(key)), allow)
	}
	far := w.Admin(w.keeper("ap-south"))
	w.eventually(func() error {
		r, err := far.ShadowRules(w.Context(), connect.NewRequest(&tollgatev1.ShadowRulesRequest{Tenant: tenant}))
		if err == nil && int(r.Msg.Rules[0].WouldRefuse) != len(fronts) {
			err = fmt.Errorf("a shadow rule has counted %v", r.Msg)
		}
		return err
	})
	status, err := far.Status(w.Context(), connect.NewRequest(new(tollgatev1.StatusRequest)))
	w.must(err)
	for _, g := range status.Msg.Gates {
		if g.Front != strings.Contains(g.Name, "/front-") {
			w.Errorf("the status has %v", g)
		}
	}
}

// frontsCostNoUnits spends a limit of minutes and one of a day through fronts that stop, start and are killed. A unit
// may go without an allow only if its own call was cut short, by a kill or by a timeout.
func (w world) frontsCostNoUnits(gates, fronts []cluster.Gate) {
	const limit, inEachRound = 900, 200
	w.stayWithinToday()
	tenant, key := w.customer()
	w.publish(putLimit(tenant, "daily", 10*limit, aDay), putLimit(tenant, "short", limit, lastingShortWindow()))
	var allowed, cutShort atomic.Int64
	spend := func(at []cluster.Gate, until int64) {
		var all sync.WaitGroup
		for _, g := range at {
			c := w.client(client.Config{}, g)
			all.Go(func() {
				for deadline := time.Now().Add(patience); allowed.Load() < until && time.Now().Before(deadline); {
					switch a, err := c.Check(w.Context(), callWith(key)); {
					case a.Allowed():
						allowed.Add(1)
					case err != nil:
						cutShort.Add(1)
						time.Sleep(100 * time.Millisecond)
					case a.Reason == batch.LimitReached:
						return
					default:
						time.Sleep(5 * time.Millisecond)
					}
				}
			})
		}
		all.Wait()
		for _, g := range at {
			var lost int64
			fmt.Sscan(metric(g.HTTP, "tollgate_quota_charges_lost_total"), &lost)
			cutShort.Add(lost)
		}
	}
	each := func(verb cluster.Verb) {
		for _, f := range fronts {
			w.fault(verb, f.Name)
		}
	}
	each(cluster.Stop)
	spend(gates, inEachRound)
	for round, end := range []cluster.Verb{cluster.Kill, cluster.Stop} {
		each(cluster.Start)
		w.whole()
		spend(fronts, int64(2+round)*inEachRound)
		each(end)
	}
	spend(gates, limit+1)
	if got := allowed.Load(); got > limit || got+cutShort.Load() < limit {
		w.Errorf("%d calls of %d were allowed, and %d were cut short", got, limit, cutShort.Load())
	}
	w.ledgerShows(tenant, func(windows []*tollgatev1.QuotaWindow) bool {
		return !slices.ContainsFunc(windows, func(q *tollgatev1.QuotaWindow) bool { return q.Spent != limit || q.Forfeited != 0 })
	})
	each(cluster.Start)
	w.whole()
}
