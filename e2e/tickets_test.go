package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/lab/cluster"
)

// TestATicketTakesEffectOnceThroughFaults settles tickets after the death of the bank that gave them, and after a restart of their whole region.
func TestATicketTakesEffectOnceThroughFaults(t *testing.T) {
	w := up(t, threeGates)
	w.stayWithinToday()
	tenant, key := w.customer()
	w.publish(
		putFor(tenant, object{"name": "tokens", "limit": 100_000, "calendarMonth": true, "cost": 1000, "costFromAnswer": true, "freeOn": []string{"5xx"}, "holdSeconds": 3600}),
		putFor(tenant, object{"name": "at-once", "limit": 2, "open": true, "scope": "region", "holdSeconds": 3600, "pathPrefix": "/slow"}))
	bank, gates := w.gateThatIs(cluster.Bank), w.region(struckRegion).Gates
	var issuer, other cluster.Gate
	for _, g := range gates {
		if g.Name == bank {
			issuer = g
		} else {
			other = g
		}
	}
	slow := as(key).to("GET", "/slow")
	ticket := func(g cluster.Gate, c call) string {
		return w.until(http.StatusOK, "a call", func() answer { return w.check(g, c) }).Get("Tollgate-Ticket")
	}
	settle := func(g cluster.Gate, ticket string, status, cost int) {
		c := call{}.with("Tollgate-Ticket", ticket).with("Tollgate-Status", fmt.Sprint(status)).with("Tollgate-Cost", fmt.Sprint(cost))
		w.until(http.StatusNoContent, "a settlement", func() answer { return send("POST", g.HTTP+"/v1/settle", c, "") })
	}

	first, second, third, fourth := ticket(issuer, slow), ticket(issuer, as(key)), ticket(issuer, slow), ticket(issuer, as(key))
	settle(issuer, second, 200, 10)
	w.awaitBill(tenant, 3010) // or the crash could lose those counts

	w.fault(cluster.Kill, issuer.Name)
	w.want(w.decide(other, slow), "too_many_open")
	settle(other, second, 200, 50_000)
	settle(other, first, 503, 7)
	fifth := ticket(other, slow)
	w.fault(cluster.Start, issuer.Name)
	w.whole()

	w.saveDisksAtAStop()
	settle(issuer, first, 200, 50_000)
	w.want(w.decide(other, slow), "too_many_open")
	settle(issuer, third, 200, 200)
	settle(other, fifth, 200, 3000)
	w.awaitBill(tenant, 10+200+1000+3000)

	settle(other, fourth, 200, 150_000)
	w.awaitBill(tenant, 10+200+150_000+3000)
	for _, r := range w.Regions {
		w.eventually(func() error { return w.check(r.Gates[0], as(key)).unless("limit_reached") })
	}
	w.awaitBill(tenant, 10+200+150_000+3000) // so no region has allowed another call
}

func (w world) awaitBill(tenant string, units int64) {
	w.Helper()
	w.eventually(func() error {
		var row struct{ Units int64 }
		text, _ := w.operator("us-west", "usage", tenant, "--by", "month", "--json", "--partial").Output()
		if err := json.NewDecoder(strings.NewReader(string(text))).Decode(&row); err != nil || row.Units != units {
			return fmt.Errorf("the bill is %s, and not of %d units", text, units)
		}
		return nil
	})
}
