package load

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/data"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/scenario"
	"github.com/tollgate/tollgate/lab/wan"
)

const gatesEach = 2

// everywhere plays a scenario against one server that stands for every gate, and returns the calls in
// the order of their schedule. Their times are from the start.
func everywhere(t *testing.T, g cluster.Gate, text string) (calls []record.Call) {
	s, err := scenario.Parse("test", []byte("seed: 1\n"+text))
	if err != nil {
		t.Fatal(err)
	}
	s.Clients.Stay, s.Clients.Timeout = true, time.Minute
	c := new(cluster.Cluster)
	for _, name := range wan.Regions {
		region := cluster.Region{Name: name}
		for i := range gatesEach {
			g.Name = fmt.Sprintf("%s/gate-%d", name, i)
			region.Gates = append(region.Gates, g)
		}
		c.Regions = append(c.Regions, region)
	}
	d, err := NewDriver(Job{Scenario: s, Data: data.New(s, 1), Cluster: c, Start: record.Now()/1e3*1e3 + 2e8, Record: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	_, calls = drive(t, d)
	for i := range calls {
		calls[i].Scheduled -= d.Start
	}
	slices.SortFunc(calls, func(a, b record.Call) int { return cmp.Compare(a.Scheduled, b.Scheduled) })
	return calls
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance {
		t.Errorf("%s: got %.3f, want %.3f", what, got, want)
	}
}

// Each of 10,000 tenants sends a clump every 10 s, so two calls in a row of one tenant are nearly always of one clump.
func TestAClumpGoesToRandomGatesOfOneRegion(t *testing.T) { checkClumps(t, "false", 0.5, 0.03) }
func TestAClumpCanStayAtOneGate(t *testing.T)             { checkClumps(t, "true", 0, 0.004) }

func checkClumps(t *testing.T, oneGate string, wantOtherGate, tolerance float64) {
	t.Parallel()
	calls := everywhere(t, idle(t), `
duration: 2s
tenants: [{name: a, count: 10k, keys: 1, traffic: [{rate: 0.4}], shape: {home: 90%, homes: {eu-west: 1}, clump: 4, gap: 1ms, one_gate: `+oneGate+`}}]`)
	var home, followers, otherGate, otherRegion float64
	last := map[uint32]record.Call{}
	for _, c := range calls {
		if wan.Regions[c.Gate/gatesEach] == "eu-west" {
			home++
		}
		if before, ok := last[c.Key]; ok && c.Scheduled-before.Scheduled < 1e7 {
			if followers++; before.Gate/gatesEach != c.Gate/gatesEach {
				otherRegion++
			} else if before.Gate != c.Gate {
				otherGate++
			}
		}
		last[c.Key] = c
	}
	all := float64(len(calls))
	near(t, "calls", all, 8000, 800)
	near(t, "the share at home", home/all, 0.9, 0.03)
	near(t, "calls in a clump", all/(all-followers), 4, 0.3)
	near(t, "the share of followers at another gate", otherGate/followers, wantOtherGate, tolerance)
	near(t, "the share of followers in another region", otherRegion/followers, 0, 0.002)
}

func TestATenantThatMovesIsInOneRegionAtATime(t *testing.T) {
	t.Parallel()
	calls := everywhere(t, idle(t), `
duration: 2s
tenants: [{name: a, count: 200, keys: 1, traffic: [{rate: 50}], shape: {home: 100%, moves_every: 1s}}]`)
	moves, last := 0.0, map[uint32]uint32{}
	for _, c := range calls {
		if region, ok := last[c.Key]; ok && region != c.Gate/gatesEach {
			moves++
		}
		last[c.Key] = c.Gate / gatesEach
	}
	near(t, "calls", float64(len(calls)), 20_000, 600)
	near(t, "moves", moves, 400, 70)
}

func TestABurstIsRetriedOnceAfterItsRetryAfter(t *testing.T) {
	t.Parallel()
	empty := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Tollgate-Reason", "share_empty")
		w.Header().Set("Retry-After", "1")
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	defer empty.Close()
	calls := everywhere(t, cluster.Gate{HTTP: empty.URL}, `
duration: 10s
clients: {protocol: http}
tenants: [{name: a, shape: {homes: {us-west: 1}}, bursts: [{at: 100ms, calls: 30, retry: true}]}]`)
	gates := map[uint32]bool{}
	for i, c := range calls {
		gates[c.Gate] = true
		if first := i < 30; c.Retry == first || first && c.Scheduled != 1e8 || !first && c.Scheduled < 11e8 {
			t.Errorf("call %d was %+v", i, c)
		}
	}
	if len(calls) != 60 || len(gates) != 2 || !gates[2] || !gates[3] {
		t.Errorf("%d calls went to the gates %v", len(calls), gates)
	}
}
