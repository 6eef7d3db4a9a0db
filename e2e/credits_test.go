package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/client"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/port"
)

func TestCredits(t *testing.T) {
	api := httptest.NewServer(costingAPI(nil))
	t.Cleanup(api.Close)
	proxyPort, err := port.Reserve("")
	world{T: t}.must(err)
	t.Cleanup(func() { proxyPort.Release() })
	w := up(t, cluster.Options{Gates: 2, Tune: cluster.Tuning{Gate: func(g *config.Gate) {
		if g.Name == "eu-west/gate-0" {
			g.Proxy = &config.Proxy{Listen: proxyPort.Address(), Upstream: api.URL}
		}
	}}})
	w.stayWithinToday()
	w.together(map[string]func(world){
		"any region can spend the last unit":   world.aBalanceIsSpentToItsLastUnit,
		"a platform's tokens go by the answer": func(w world) { w.aParentsBalanceIsSettled("http://" + proxyPort.Address()) },
		"a family pays all or none":            world.aFamilyPaysAllOrNone,
	})
	w.step("a stop loses no credit, and a crash only what its gate held", world.creditsOfTheDead)
}

func putBalance(tenant string, more object) object {
	limit := object{"tenant": tenant, "name": "credits", "forever": true, "limit": 0}
	maps.Copy(limit, more)
	return object{"putLimit": limit}
}

func grantUnits(tenant string, units int, id string) object {
	return object{"grantUnits": object{"tenant": tenant, "limit": "credits", "units": units, "id": id}}
}

func putParent(tenant, parent string) object {
	return object{"putTenant": object{"id": tenant, "keepDefault": true, "parent": parent}}
}

func (w world) balanceComesTo(tenant string, units int64) {
	w.Helper()
	w.ledgerShows(tenant, func(q []*tollgatev1.QuotaWindow) bool { return q[len(q)-1].GetBalance() == units })
}

func (w world) aBalanceIsSpentToItsLastUnit() {
	tenant, key := w.customer()
	w.publish(putBalance(tenant, object{"meter": "tokens"}))
	if a := w.want(w.insist(w.gate("us-west"), as(key)), "limit_reached"); a.Get("Retry-After") != "60" {
		w.Errorf("an empty balance says %v", a.Header)
	}
	var all sync.WaitGroup
	for _, region := range w.besides() { // as a payment provider repeats itself
		all.Go(func() { w.apply(region, grantUnits(tenant, 100_000, "first")) })
	}
	all.Wait()
	w.publish()
	spend := func(region string, tokens int) answer {
		return w.insist(w.gate(region), as(key).with("Tollgate-Cost", fmt.Sprint("tokens=", tokens)))
	}
	a := w.want(spend("eu-west", 60_000), allow)
	if got := a.Get("Tollgate-Window") + " " + a.Get("RateLimit-Policy") + " " + a.Get("RateLimit"); got != `credits=0 "credits";q=100000 "credits";r=40000;a=40000` {
		w.Errorf("a balance has the headers %s", got)
	}
	w.balanceComesTo(tenant, 40_000)
	w.want(spend("us-east", 40_001), "limit_reached")
	w.want(spend("us-west", 39_700), allow)
	if allowed := w.drain(as(key)); allowed != 300 {
		w.Errorf("%d allowed, of the last 300", allowed)
	}
	w.publish(grantUnits(tenant, 100_000, "first"), grantUnits(tenant, 3, "second"))
	if allowed := w.drain(as(key)); allowed != 3 {
		w.Errorf("%d allowed, of a grant of 3", allowed)
	}
	w.balanceComesTo(tenant, 0)
}

// aParentsBalanceIsSettled has all three features meet settlement, by each way that settles.
func (w world) aParentsBalanceIsSettled(proxy string) {
	platform, _ := w.customer()
	tenant, key := w.customer()
	terms := object{"meter": "tokens", "costFromAnswer": true, "cost": 100, "freeOn": []string{"5xx"}}
	w.publish(putBalance(platform, terms), grantUnits(platform, 5000, "first"), putParent(tenant, platform))
	g := w.gate("us-west")
	middleware := httptest.NewServer(w.client(client.Config{}, g).Middleware(costingAPI(nil), nil))
	defer middleware.Close()
	left := int64(5000)
	for _, url := range []string{proxy, middleware.URL} {
		for path, tokens := range map[string]int64{"/header?tokens=7,cents=2": 7, "/trailer?tokens=900": 900, "/header?55": 100, "/fail": 0} {
			w.eventually(func() error {
				if a := send("GET", url+path, as(key), ""); a.status != http.StatusOK && a.status != http.StatusInternalServerError {
					return fmt.Errorf("%s got %v", path, a)
				}
				return nil
			})
			left -= tokens
			w.balanceComesTo(tenant, left)
		}
	}

	// A call that costs more than is left leaves a debt, which the next grant pays first.
	ticket := w.want(w.insist(g, as(key)), allow).Get("Tollgate-Ticket")
	w.eventually(func() error {
		settlement := call{}.with("Tollgate-Ticket", ticket).with("Tollgate-Cost", fmt.Sprint("tokens=", left+500))
		if a := send("POST", g.HTTP+"/v1/settle", settlement, ""); a.status != http.StatusNoContent {
			return fmt.Errorf("a settlement got %v", a)
		}
		return nil
	})
	w.balanceComesTo(platform, -500)
	w.publish(grantUnits(platform, 799, "second"))
	w.balanceComesTo(platform, 299)
	for range 2 {
		w.want(w.insist(w.gate("us-east"), as(key)), allow)
	}
	w.balanceComesTo(platform, 99)

	// The child is billed, and with the estimates of the two calls that were never settled.
	want := map[string]int64{"tokens": 5700, "cents": 4}
	w.eventually(func() error {
		got := map[string]int64{}
		text, _ := w.operator("us-east", "usage", tenant, "--json", "--partial").Output()
		for line := range strings.Lines(string(text)) {
			var row struct{ Meters map[string]int64 }
			w.must(json.Unmarshal([]byte(line), &row))
			for meter, units := range row.Meters {
				got[meter] += units
			}
		}
		if !maps.Equal(got, want) {
			return fmt.Errorf("the bill has %v, and not %v", got, want)
		}
		return nil
	})
}

func (w world) aFamilyPaysAllOrNone() {
	const children = 10_000
	platform, _ := w.customer()
	first, firstKey := w.customer()
	second, secondKey := w.customer()
	for from := 0; from < children; from += 2500 {
		var puts []object
		for i := range 2500 {
			puts = append(puts, putParent(fmt.Sprint(platform, "-", from+i), platform))
		}
		w.apply("us-east", puts...)
	}
	w.publish(putParent(first, platform), putParent(second, platform),
		putLimit(platform, "api", 300, aDay), putLimit(first, "api", 120, aDay), putLimit(second, "api", 500, aDay))
	// Neither the first child's refusals nor the second's may take anything from the other limit.
	for _, turn := range []struct {
		key  string
		want int
	}{{firstKey, 120}, {secondKey, 180}} {
		if allowed := w.drain(as(turn.key)); allowed != turn.want {
			w.Errorf("a child was allowed %d calls, and not %d", allowed, turn.want)
		}
	}
	w.publish(putParent(second, ""))
	if allowed := w.drain(as(secondKey)); allowed != 320 {
		w.Errorf("a child that has left was allowed %d calls, of the 320 that it had left", allowed)
	}
}

func (w world) creditsOfTheDead() {
	const granted = 700
	calm, calmKey := w.customer()
	struck, struckKey := w.customer()
	w.publish(putBalance(calm, nil), grantUnits(calm, granted, "first"), putBalance(struck, nil), grantUnits(struck, granted, "first"))
	stopped, killed := w.region("us-west").Gates, w.region("eu-west").Gates
	for range 5 {
		for i := range 2 {
			w.want(w.insist(stopped[i], as(calmKey)), allow)
			w.want(w.insist(killed[i], as(struckKey)), allow)
		}
	}
	w.fault(cluster.Stop, stopped[0].Name, stopped[1].Name)
	w.fault(cluster.Start, stopped[0].Name, stopped[1].Name)
	for _, g := range killed { // one of them is the bank
		w.fault(cluster.Kill, g.Name)
		w.fault(cluster.Start, g.Name)
		w.whole()
	}
	if allowed := 10 + w.drain(as(calmKey)); allowed != granted {
		w.Errorf("%d allowed, of the %d that were granted", allowed, granted)
	}
	// Each gate is topped up by no more than it has lately spent, and is granted no float.
	if allowed := 10 + w.drain(as(struckKey)); allowed > granted || allowed < granted-20 {
		w.Errorf("%d allowed after two crashes, of the %d that were granted", allowed, granted)
	}
	w.balanceComesTo(struck, 0)
}
