package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/cluster/clustertest"
	"github.com/tollgate/tollgate/lab/port"
)

// slowBucket returns a limit of so many calls for each subject, which gains none while a test runs.
func slowBucket(name, per string, calls int) object {
	return object{"name": name, "limit": 1, "windowSeconds": 86400, "burst": calls, "per": per, "scope": "region"}
}

func putFor(tenant string, limit object) object {
	limit["tenant"] = tenant
	return object{"putLimit": limit}
}

// exactly calls until it is limited, and wants so many allows before that. A call that gets no decision may have been charged.
// A 429 that comes early is asked again, since a stall can put a subject's count in doubt until the stalled gate is heard.
func (w world) exactly(want int, what string, ask func() (status int)) {
	w.Helper()
	allowed, undecided := 0, 0
	w.eventually(func() error {
		status := ask()
		for ; status == 200 && allowed <= want; status = ask() {
			allowed++
		}
		if allowed > want {
			w.Fatalf("%s: more than %d calls were allowed", what, want)
		} else if status == 0 || status == 503 {
			undecided++
		}
		if status != 429 || allowed+undecided < want {
			return fmt.Errorf("%s: %d of %d calls were allowed, and the next got %d", what, allowed, want, status)
		}
		return nil
	})
}

// inTurn returns a function that sends a call to each gate of a region in turn.
func (w world) inTurn(region string, c call) func() int {
	gates, n := w.region(region).Gates, 0
	return func() int { n++; return w.check(gates[n%len(gates)], c).status }
}

func TestLimitsForEachSubject(t *testing.T) {
	api := httptest.NewServer(http.HandlerFunc(tellCaller))
	t.Cleanup(api.Close)
	proxyPort, err := port.Reserve("")
	world{T: t}.must(err)
	t.Cleanup(func() { proxyPort.Release() })
	w := up(t, cluster.Options{Gates: 2, Tune: cluster.Tuning{Gate: func(g *config.Gate) {
		if g.Name == "eu-west/gate-0" {
			g.Proxy = &config.Proxy{Listen: proxyPort.Address(), Upstream: api.URL}
		}
	}}})
	w.together(map[string]func(world){
		"every way to ask": func(w world) { w.subjectsByEveryWay("http://" + proxyPort.Address()) },
		"addresses":        subjectsByAddress,
		"a plan":           subjectsOfAPlan,
		"all or none":      subjectsBesideATenantsLimit,

		"global, by every way": func(w world) { w.globalSubjectsByEveryWay("http://" + proxyPort.Address()) },
		"global, on a plan":    globalSubjectsOfAPlan,
		"global, and held":     globalSubjectsThatWait,
		"global, and settled":  globalSubjectsThatSettle,
	})
	w.together(map[string]func(world){
		"clean restarts": subjectsThroughCleanRestarts,
		"a region stops": subjectsThroughARegionsStop,
		"a crash":        subjectsThroughACrash,
	})
	w.step("global, through a crash", globalSubjectsThroughACrash)
}

func (w world) subjectsByEveryWay(proxy string) {
	tenant, _ := w.customer()
	signer := jwttest.NewKey("EdDSA", "")
	w.publish(putFor(tenant, slowBucket("each", "key", 3)), putIssuer("each", "jwks", jwttest.Set(signer)))
	tests := map[string]func(world){}
	for name, ask := range w.ways(proxy) {
		tests[name] = func(w world) {
			key, user := newKey(), claims("each", tenant, newKey())
			w.publish(putKey(tenant, key))
			for kind, calls := range map[string][]call{
				"a key, with a session and without": {as(key), as(key).in(w.session("eu-west", key, 900))},
				"two tokens of one subject":         {as(signer.Sign(user)), as(signer.Sign(user.With("jti", "renewed")))},
			} {
				n := 0
				w.exactly(3, kind, func() int { n++; status, _ := ask(calls[n%2], "/"); return status })
			}
			w.exactly(3, "in another region", w.inTurn("us-east", as(key)))
		}
	}
	w.together(tests)
}

func subjectsByAddress(w world) {
	w.publish(putAnonymous("public", true), putRule("public", "all", `permit (principal, action, resource);`), putFor("public", slowBucket("each", "ip", 2)))
	for _, step := range []struct {
		address string
		calls   int
	}{{"192.0.2.1", 2}, {"192.0.2.2", 2}, {"::ffff:192.0.2.1", 0}, {"2001:db8::1", 2}, {"2001:db8::ffff:2", 0}, {"2001:db8:0:1::1", 2}, {"0:0:c000:201::", 2}} {
		w.exactly(step.calls, step.address, w.inTurn("eu-west", call{}.from(step.address)))
	}
	w.says("per ip", "why", w.decide(w.gate("eu-west"), call{}.from("192.0.2.1")).Get("Tollgate-Decision-Id"))
	w.eventually(func() error {
		said := strings.Join(strings.Fields(w.output(w.operator("us-east", "quota", "public", "--subject", "2001:db8::7"))), " ")
		if !strings.Contains(said, "eu-west 2 0 us-east 0 2") {
			return fmt.Errorf("tollgate quota says: %s", said)
		}
		return nil
	})
}

func subjectsOfAPlan(w world) {
	first, firstKey := w.customer()
	second, secondKey := w.customer()
	onPlan := func(tenant, plan string) object {
		return object{"putTenant": object{"id": tenant, "allowByDefault": true, "plan": plan}}
	}
	w.publish(putPlan("few", slowBucket("each", "attr:Account", 2)), putPlan("more", slowBucket("each", "attr:account", 5)), onPlan(first, "few"), onPlan(second, "few"))
	account := func(key, id string) func() int { return w.inTurn("us-east", as(key).with("Tollgate-Attr-Account", id)) }
	w.exactly(2, "an account", account(firstKey, "acct_1"))
	w.exactly(2, "another account", account(firstKey, "acct_2"))
	w.exactly(2, "another tenant's", account(secondKey, "acct_1"))
	w.exactly(2, "calls with no account", w.inTurn("us-east", as(firstKey)))
	w.publish(onPlan(first, "more"))
	w.exactly(3, "after a change of plans", account(firstKey, "acct_1"))
	w.publish(putFor(second, slowBucket("each", "key", 4)))
	w.exactly(4, "with the tenant's own limit in the plan's place", account(secondKey, "acct_1"))
	w.publish(object{"deleteLimit": object{"tenant": second, "name": "each"}})
	w.exactly(0, "with the plan's limit back", account(secondKey, "acct_1"))
}

func subjectsBesideATenantsLimit(w world) {
	tenant, key := w.customer()
	shadow := slowBucket("trial", "key", 1)
	shadow["shadow"] = true
	w.publish(putFor(tenant, shadow), putFor(tenant, slowBucket("each", "key", 3)),
		putFor(tenant, object{"name": "none", "limit": 0, "windowSeconds": 1, "method": "DELETE"}),
		putFor(tenant, object{"name": "minute", "limit": 50, "windowSeconds": 60, "per": "ip", "scope": "region"}))
	for range 4 {
		w.exactly(0, "calls that the tenant's limit refuses", w.inTurn("us-east", as(key).to("DELETE", "/")))
	}
	w.exactly(3, "the key's other calls", w.inTurn("us-east", as(key)))
	for i, g := range w.region("us-east").Gates { // one counts the subjects, and the other asks it
		w.eventually(func() error {
			a := w.decide(g, as(key))
			if wait, _ := strconv.Atoi(a.Get("Retry-After")); a.verdict != "limit_reached" || wait < 86000 || !strings.HasPrefix(a.Get("RateLimit"), `"each";r=0;`) {
				return fmt.Errorf("%s refuses with %v and %v", g.Name, a, a.Header)
			}
			return nil
		})
		tries := 0
		w.eventually(func() error {
			fresh := newKey()
			w.publish(putKey(tenant, fresh))
			tries++
			a := w.check(g, as(fresh).from(fmt.Sprintf("2001:db8:%d:%d::", i, tries)))
			left := a.Get("RateLimit")
			if a.Get("RateLimit-Policy") != `"each";q=1;w=86400, "minute";q=50;w=60` || !strings.Contains(left, `"each";r=2;`) || !strings.Contains(left, `"minute";r=49;`) {
				return fmt.Errorf("%s answers a first call with %v and %v", g.Name, a, a.Header)
			}
			return nil
		})
	}
}

// countedEverywhere returns the keys of so many tenants that every gate counts some, each with a limit of so many calls.
func (w world) countedEverywhere(calls int) (keys []string) {
	var changes []object
	for i := range 16 {
		tenant, key := fmt.Sprint(filepath.Base(w.Name()), "-", i), newKey()
		keys, changes = append(keys, key), append(changes, putTenant(tenant, true), putKey(tenant, key), putFor(tenant, slowBucket("each", "key", calls)))
	}
	w.apply("us-east", changes...)
	return keys
}

func subjectsThroughCleanRestarts(w world) {
	const calls = 100_000
	keys, gates := w.countedEverywhere(calls), w.region("us-west").Gates
	version := w.apply("us-east")
	left := map[string]int{} // absent when a call has got no decision, and so may have been charged
	for i, restarted := range gates {
		serving := gates[1-i]
		w.decide(serving, call{}.at(version))
		var restart sync.WaitGroup
		over := make(chan struct{})
		restart.Go(func() {
			defer close(over)
			w.fault(cluster.Stop, restarted.Name)
			w.must(os.RemoveAll(filepath.Join(filepath.Dir(restarted.Config), "data")))
			w.fault(cluster.Start, restarted.Name)
			w.awaitReady(restarted)
		})
		for n, done := 0, false; !done; n++ {
			key := keys[n%len(keys)]
			a, now := w.check(serving, as(key)), 0
			if a.verdict != allow {
				if delete(left, key); !clustertest.Forced(w)(a.refusal()) {
					w.Errorf("while %s restarted, %s answered %v", restarted.Name, serving.Name, a)
				}
			} else if fmt.Sscanf(a.Get("RateLimit"), `"each";r=%d`, &now); left[key] != 0 && now != left[key]-1 {
				w.Errorf("while %s restarted, a key went from %d calls left to %d", restarted.Name, left[key], now)
			}
			left[key] = now
			select {
			case <-over:
				done = true
			case <-time.After(5 * time.Millisecond):
			}
		}
		restart.Wait()
	}
}

func (w world) awaitReady(g cluster.Gate) {
	w.eventually(func() error {
		if a := send("GET", g.HTTP+"/readyz", call{}, ""); a.status != 200 {
			return fmt.Errorf("%s is not ready", g.Name)
		}
		return nil
	})
}

func subjectsThroughARegionsStop(w world) {
	keys, gates := w.countedEverywhere(2), w.region("ap-south").Gates
	version := w.apply("us-east")
	for _, key := range keys[:8] {
		w.exactly(2, "before the stop", w.inTurn("ap-south", as(key).at(version)))
	}
	var stops sync.WaitGroup
	for _, g := range gates {
		stops.Go(func() { w.fault(cluster.Stop, g.Name) })
	}
	stops.Wait()
	w.fault(cluster.Start, "ap-south")
	for _, g := range gates {
		w.awaitReady(g)
	}
	for i, key := range keys {
		w.exactly(i/8*2, "after the stop", w.inTurn("ap-south", as(key)))
	}
}

func subjectsThroughACrash(w world) {
	keys, gates := w.countedEverywhere(2), w.region("ap-east").Gates
	version := w.apply("us-east")
	for _, key := range keys {
		w.exactly(2, "before the crash", w.inTurn("ap-east", as(key).at(version)))
	}
	w.fault(cluster.Kill, gates[0].Name)
	w.fault(cluster.Start, gates[0].Name)
	verdicts := map[string]int{}
	for _, key := range keys {
		for _, g := range gates {
			verdicts[w.decide(g, as(key)).verdict]++
		}
	}
	if verdicts[allow] > 0 {
		w.Errorf("after the crash, keys that had spent everything got %v", verdicts)
	}
}

// subjects shows that a client cannot get a fresh count by claiming another address.
func (p proxy) subjects() {
	tenant, key := p.customer()
	second, n := newKey(), 0
	p.publish(putKey(tenant, second), putFor(tenant, slowBucket("key", "key", 3)), putFor(tenant, slowBucket("address", "ip", 5)))
	for i, key := range []string{key, second} {
		p.exactly(3-i, "one address's keys", func() int { n++; return p.raw("GET", "/", as(key).from(fmt.Sprint("192.0.2.", n%256)), "").status })
	}
	if a := p.decided("GET", "/", as(second)); a.Get("Retry-After") == "" || !strings.HasPrefix(a.Get("RateLimit"), `"address";r=0;`) {
		p.Errorf("the refusal is %v, with %v", a, a.Header)
	}
}
