package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tollgate/tollgate/client"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/lab/cluster"
)

// A front is anything that asks a gate before it lets a call reach an API.
type front struct {
	proxy
	name string
	head string // the headers of every call, with a good key
	api  *oddAPI
}

// An oddAPI is the API of the table in oddtable_test.go.
type oddAPI struct{ bodies sync.Map }

// bodiesOf has the size of the body for each time that the API got a call.
func (api *oddAPI) bodiesOf(id string) chan int64 {
	sizes, _ := api.bodies.LoadOrStore(id, make(chan int64, 100))
	return sizes.(chan int64)
}

// It is not parallel until it has built the TypeScript client, since other tests build that too.
func TestCallsAtEveryFront(t *testing.T) {
	w, api := world{T: t}, new(oddAPI)
	w.output(exec.Command("make", "-C", "..", "client/typescript/dist"))
	upstream, own := w.standIn(api.ServeHTTP), w.unusedAddress()
	w = up(t, cluster.Options{Gates: 1, Tune: cluster.Tuning{Gate: func(g *config.Gate) {
		if strings.HasPrefix(g.Name, proxiedRegion+"/") {
			g.Proxy = &config.Proxy{Listen: own, Upstream: "http://" + upstream}
			world{T: t}.withSPOE(g)
		}
	}}})
	gate := w.gate(proxiedRegion)
	_, key := w.customer()
	addresses := map[string]string{
		"fast": own, "stock": own, "express": w.startExpress(upstream, gate.HTTP),
		"go": w.standIn(w.client(client.Config{}, gate).Middleware(api, nil).ServeHTTP),
	}
	pairs := map[string]pair{
		"gate":    {bare: "http://" + upstream, ours: "http://" + own},
		"go":      {bare: "http://" + upstream, ours: "http://" + addresses["go"]},
		"express": {bare: "http://" + w.startExpress(upstream), ours: "http://" + addresses["express"]},
	}
	builds := debianProxies
	if _, err := os.Stat(current("installed")); err == nil {
		builds = slices.Concat(debianProxies, currentProxies)
	}
	toAPI := strings.NewReplacer("127.0.0.1:9000", upstream).Replace
	for _, s := range builds {
		start := func(edits ...func(string) string) string {
			return s.start(w, addressesOf([]cluster.Gate{gate}), append(edits, withoutFailover, toAPI)...).address
		}
		addresses[s.name] = start()
		if isAmong(s.name, "nginx|caddy") { // which serve HTTP/2 only over TLS
			pairs[s.name] = pair{"https://" + s.startBare(w, w.withTLS(), toAPI), "https://" + start(w.withTLS()), true}
		} else {
			pairs[s.name] = pair{"http://" + s.startBare(w, toAPI), "http://" + addresses[s.name], true}
		}
	}

	all := map[string]func(world){}
	for name, p := range pairs {
		all["ordinary/"+name] = func(w world) { p.compare(w, name, key) }
	}
	w.together(all)
	for _, row := range oddCalls {
		clear(all)
		for name, address := range addresses {
			head := "Authorization: Bearer " + key + "\r\n"
			if name == "stock" {
				head += "TE: trailers\r\n"
			}
			if !isAmong(name, row.notAt) {
				all[row.name+"/"+name] = func(w world) { row.check(front{proxy{world: w, address: address}, name, head, api}) }
			}
		}
		w.together(all)
	}
}

func isAmong(name, pattern string) bool {
	return pattern != "" && regexp.MustCompile(pattern).MatchString(name)
}

// startExpress starts an app that passes calls on to an API, behind the middleware if it is given a gate's URL.
func (w world) startExpress(api string, gate ...string) (address string) {
	address = w.unusedAddress()
	_, port, _ := net.SplitHostPort(address)
	w.background(exec.Command("node", append([]string{"testdata/express-api.mjs", port, api}, gate...)...))
	w.eventually(func() error {
		if a := send("GET", "http://"+address, call{}, ""); a.status == 0 {
			return fmt.Errorf("from Express, got %v", a)
		}
		return nil
	})
	return address
}

func (f front) wantRan(a answer) {
	if f.Helper(); a.status != http.StatusOK || a.body != "ran" {
		f.Fatalf("the client got %v, which is not the API's answer", a)
	}
}

func (f front) wantWhole(a answer) {
	if f.Helper(); a.body != "first half, second half" {
		f.Fatalf("a whole answer came as %d %q", a.status, a.body)
	}
}
