package e2e

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
)

// everywhere returns a limit of so many calls a month for each subject, over all regions.
func everywhere(name, per string, calls int) object {
	return object{"name": name, "limit": calls, "calendarMonth": true, "per": per, "scope": "global"}
}

// anywhere returns a function that sends a call to each region in turn.
func (w world) anywhere(c call) func() int {
	n := 0
	return func() int { n++; return w.check(w.Regions[n%len(w.Regions)].Gates[n%2], c).status }
}

// reached waits until a region says that a subject has nothing left.
func (w world) reached(region string, c call) (a answer) {
	w.Helper()
	w.eventually(func() error {
		if a = w.decide(w.gate(region), c); a.verdict == allow {
			w.Fatalf("%s has allowed a call beyond the limit", region)
		} else if a.verdict != "limit_reached" {
			return fmt.Errorf("%s answers %v", region, a)
		}
		return nil
	})
	return a
}

// spends calls a region until so many calls have been allowed.
func (w world) spends(calls int, region string, c call) {
	w.Helper()
	for range calls {
		w.eventually(func() error {
			if a := w.decide(w.gate(region), c); a.verdict != allow {
				return fmt.Errorf("%s answers %v", region, a)
			}
			return nil
		})
	}
}

func (w world) globalSubjectsByEveryWay(proxy string) {
	w.stayWithinToday()
	tenant, _ := w.customer()
	w.publish(putFor(tenant, everywhere("each", "key", 10)))
	tests := map[string]func(world){}
	for name, ask := range w.ways(proxy) {
		tests[name] = func(w world) {
			key := newKey()
			w.publish(putKey(tenant, key))
			w.spends(4, "us-east", as(key))
			w.exactly(6, "after a move", func() int { status, _ := ask(as(key), "/"); return status })
			w.reached("ap-south", as(key))
		}
	}
	w.together(tests)
}

func globalSubjectsOfAPlan(w world) {
	w.stayWithinToday()
	tenant, key := w.customer()
	onPlan := func(plan string) object {
		return object{"putTenant": object{"id": tenant, "allowByDefault": true, "plan": plan}}
	}
	user := func(name string) call { return as(key).with("Tollgate-Attr-User", name) }
	w.publish(putPlan("trial", everywhere("each", "attr:user", 3)), putPlan("paid", everywhere("each", "attr:user", 20)), onPlan("trial"))
	w.exactly(3, "a limit below the number of regions", w.anywhere(user("ann")))
	refusal := w.reached("eu-west", user("ann"))
	if wait, _ := strconv.Atoi(refusal.Get("Retry-After")); wait < 30 || !strings.HasPrefix(refusal.Get("RateLimit"), `"each";r=0;`) {
		w.Errorf("the refusal has %v", refusal.Header)
	}
	w.says("per attr:user, over all regions together", "why", refusal.Get("Tollgate-Decision-Id"))
	w.says("3 spent, in all regions together", "quota", tenant, "--subject", "ann")

	w.publish(onPlan("paid"))
	w.exactly(17, "after a raise", w.inTurn("us-west", user("ann")))
	w.spends(2, "ap-east", user("bob"))
	w.publish(onPlan("trial"))
	w.exactly(1, "after a lowering", w.inTurn("us-east", user("bob")))
	w.reached("ap-east", user("bob"))
}

func globalSubjectsThatWait(w world) {
	w.stayWithinToday()
	tenant, key := w.customer()
	limit, bucket := everywhere("each", "attr:user", 1), slowBucket("bucket", "key", 7)
	limit["waitMs"], limit["method"], bucket["scope"], bucket["method"] = 1000, "POST", "global", "PUT"
	w.publish(putFor(tenant, limit), putFor(tenant, bucket))
	w.exactly(7, "a bucket", w.anywhere(as(key).to("PUT", "/")))
	w.reached("us-east", as(key).to("PUT", "/"))

	// One region has a user's only call, and another gets it while the call is held. A slow machine may take longer.
	n := 0
	w.eventually(func() error {
		for range 5 {
			if n++; w.decide(w.gate("eu-west"), as(key).to("POST", "/").with("Tollgate-Attr-User", fmt.Sprint(n))).verdict != allow {
				return fmt.Errorf("the first call of user %d was refused", n)
			}
		}
		return nil
	})
}

func globalSubjectsThatSettle(w world) {
	w.stayWithinToday()
	tenant, key := w.customer()
	limit := everywhere("tokens", "key", 1000)
	limit["cost"], limit["costFromAnswer"] = 100, true
	w.publish(putFor(tenant, limit))
	for _, step := range []struct{ region, cost string }{{"us-east", "0"}, {"eu-west", "700"}} {
		var ticket string
		w.eventually(func() error {
			a := w.decide(w.gate(step.region), as(key))
			if ticket = a.Get("Tollgate-Ticket"); ticket == "" {
				return fmt.Errorf("%s answers %v", step.region, a)
			}
			return nil
		})
		w.eventually(func() error {
			if a := send("POST", w.gate(step.region).HTTP+"/v1/settle", call{}.with("Tollgate-Ticket", ticket).with("Tollgate-Cost", step.cost), ""); a.status != http.StatusNoContent {
				return fmt.Errorf("the settlement got %v", a)
			}
			return nil
		})
	}
	w.exactly(3, "after a refund and an excess", w.inTurn("eu-west", as(key)))
}

// globalSubjectsThroughACrash is for a cluster that has no other tests, since it wants every unit after a takeover.
func globalSubjectsThroughACrash(w world) {
	w.stayWithinToday()
	w.whole()
	tenant, key := w.customer()
	w.publish(putFor(tenant, everywhere("each", "key", 10)))
	w.spends(7, "eu-west", as(key))
	time.Sleep(time.Second) // so that no receipt is on its way
	w.fault(cluster.Kill, "eu-west/bank")
	w.exactly(3, "after a takeover", w.inTurn("us-west", as(key)))
	w.reached("us-east", as(key))
}
