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
	"github.com/tollgate/tollgate/lab/knownbug"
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

func TestOddCallsAtEveryFront(t *testing.T) { runOddCalls(t, oddCalls, false) }

func TestOddCallsWhereTheyAreKnownBugs(t *testing.T) {
	t.Parallel()
	for _, row := range oddCalls {
		if row.bug != "" {
			t.Run(row.name, func(t *testing.T) {
				if !knownbug.Shows(t, row.bug, row.symptom) {
					runOddCalls(t, []oddCall{row}, true)
				}
			})
		}
	}
}

// runOddCalls runs rows at the fronts where their bugs are open, or else at all the others.
// It is not parallel until it has built the TypeScript client, since other tests build that too.
func runOddCalls(t *testing.T, rows []oddCall, whereOpen bool) {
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
		"fast": own, "stock": own, "express": w.startExpress(gate),
		"go": w.standIn(w.client(client.Config{}, gate).Middleware(api, nil).ServeHTTP),
	}
	builds := debianProxies
	if _, err := os.Stat(current("installed")); err == nil {
		builds = slices.Concat(debianProxies, currentProxies)
	}
	toAPI := strings.NewReplacer("127.0.0.1:9000", upstream).Replace
	for _, s := range builds {
		addresses[s.name] = s.start(w, addressesOf([]cluster.Gate{gate}), withoutFailover, toAPI).address
	}
	for _, row := range rows {
		all := map[string]func(world){}
		for name, address := range addresses {
			head := "Authorization: Bearer " + key + "\r\n"
			if name == "stock" {
				head += "TE: trailers\r\n"
			}
			if !isAmong(name, row.notAt) && isAmong(name, row.openAt) == whereOpen {
				all[row.name+"/"+name] = func(w world) { row.check(front{proxy{world: w, address: address}, name, head, api}) }
			}
		}
		w.together(all)
	}
}

func isAmong(name, pattern string) bool {
	return pattern != "" && regexp.MustCompile(pattern).MatchString(name)
}

func (w world) startExpress(gate cluster.Gate) (address string) {
	address = w.unusedAddress()
	_, port, _ := net.SplitHostPort(address)
	w.background(exec.Command("node", "testdata/express-api.mjs", gate.HTTP, port))
	w.eventually(func() error {
		if a := send("GET", "http://"+address, call{}, ""); a.status != http.StatusUnauthorized {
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

// The advice with which a config refuses an answer that its proxy cannot carry safely.
const (
	againstHints = "HAProxy cannot safely carry an answer that comes right after a 103"
	newerCaddy   = "Use Caddy 2.11"
	newerHTTP    = "Use HTTP/1.1"
)

// advises reports whether an answer is a refusal with some advice. That is a 502, or else an answer that was broken off and has
// a warning, since nginx cannot change a status.
func advises(a answer, advice string) bool {
	return a.status == http.StatusBadGateway && strings.Contains(a.body, advice) || a.status == 0 && strings.Contains(a.Get("Warning"), advice)
}

// wantWhole wants the API's whole answer, but from the fronts that match a pattern, a refusal with some advice.
func (f front) wantWhole(a answer, refusedAt, advice string) {
	f.Helper()
	if refuses := isAmong(f.name, refusedAt); refuses && !advises(a, advice) || !refuses && a.body != "first half, second half" {
		f.Fatalf("a whole answer came as %d %q", a.status, a.body)
	}
}
