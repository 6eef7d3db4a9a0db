package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"

	"github.com/tollgate/tollgate/client"
)

// costsAreChargedAndBilled has a call name its own cost by every way to ask. A gate's proxy and a middleware must not believe the caller.
func (w world) costsAreChargedAndBilled(proxy string) {
	tenant, key := w.customer()
	w.publish(object{"putLimit": object{"tenant": tenant, "name": "tokens", "limit": 1000, "windowSeconds": 600, "costFromCall": true, "path": "/v1/*/chat", "methods": []string{"GET", "HEAD"}}})
	ways := w.ways(proxy)
	described := httptest.NewServer(w.client(client.Config{}, w.gate("us-west")).Middleware(http.HandlerFunc(tellCaller), func(r *http.Request, c *client.Call) {
		c.Cost = new(int64)
		json.Unmarshal([]byte(r.Header.Get("Tollgate-Cost")), c.Cost)
	}))
	defer described.Close()
	ways["describe"] = func(c call, path string) (int, string) { return send("GET", described.URL+path, c, "").status, "" }

	var allowed, units int64
	for name, ask := range ways {
		believed := !strings.HasPrefix(name, "the ")
		expect := func(cost any, path string, status int) {
			if isLimited := strings.HasPrefix(path, "/v1/a/"); isLimited && name == "the gate's proxy" {
				status = 400 // the limit needs a cost that the gate has been sent, and does not believe
			} else if !believed {
				status = 200
			}
			w.eventually(func() error {
				if got, _ := ask(as(key).with("Tollgate-Cost", fmt.Sprint(cost)), path); got != status {
					return fmt.Errorf("%s answered %d to a cost of %v for %s", name, got, cost, path)
				}
				return nil
			})
			if status == 200 && believed {
				allowed, units = allowed+1, units+int64(cost.(int))
			} else if status == 200 {
				allowed, units = allowed+1, units+1
			}
		}
		expect(1001, "/v1/a/ch%61t/", 429)
		expect(250, "/v1/a/chat", 200) // more than a region is dealt
		expect(1<<31-1, "/v1/chat", 200)
		for _, bad := range []any{0, -1, 1 << 31, 1.5, "+1", "1e3", "", "1, 1", "18446744073709551617"} {
			expect(bad, "/", 400)
		}
	}
	w.eventually(func() error {
		var sum, row struct{ Allowed, Units int64 }
		text, _ := w.operator("us-east", "usage", tenant, "--json", "--partial").Output()
		for line := range strings.Lines(string(text)) {
			w.must(json.Unmarshal([]byte(line), &row))
			sum.Allowed, sum.Units = sum.Allowed+row.Allowed, sum.Units+row.Units
		}
		// A client sends a call again if the machine stalls, and each is counted.
		if sentAgain := sum.Allowed > allowed; sum.Units != units && !(sentAgain && sum.Units > units) {
			return fmt.Errorf("the bill has %+v, and not %d calls of %d units", sum, allowed, units)
		}
		return nil
	})
}
