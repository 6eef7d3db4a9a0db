package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/api/route"
	"github.com/tollgate/tollgate/client"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/cluster"
)

// withAffinity turns affinity on in a config from deploy/, as its comments say to.
var withAffinity = switchedOn("affinity")

// busyTenant is named in each routing proxy's config as one to spread.
const busyTenant = "busy"

// withoutFailover is for a test in which no gate fails. A check or a health check that is late, as on a
// busy machine, has the proxy turn to another gate, as it should.
func withoutFailover(config string) string {
	config = strings.NewReplacer("health_uri /livez", "", "default-server check ", "default-server ", "healthCheck: {path: /readyz, interval: 100ms, timeout: 1s}", "healthCheck: {path: /readyz, timeout: 60s}",
		"{dialTimeout: 1s, responseHeaderTimeout: 6s}", "{dialTimeout: 60s}").Replace(config)
	return regexp.MustCompile(`(timeout(?: connect| server)? +)[13]s\b`).ReplaceAllString(config, "${1}60s")
}

func (w world) startRoutingProxies(gates ...cluster.Gate) map[string]proxy {
	return w.startEditedRoutingProxies(gates)
}

func (w world) startEditedRoutingProxies(gates []cluster.Gate, edits ...func(string) string) map[string]proxy {
	addresses := addressesOf(gates)
	nameBusy := strings.NewReplacer(`# "~^Bearer tg_2a7c91e4_`, `"~^Bearer `+route.TagOf(busyTenant).KeyPrefix(),
		"# http-request unset-var", "http-request unset-var", `"Bearer tg_2a7c91e4_`, `"Bearer `+route.TagOf(busyTenant).KeyPrefix()).Replace
	edits = append(edits, withAffinity, nameBusy)
	return map[string]proxy{
		"nginx-affinity":   w.startProxy("nginx/tollgate.conf", nginx, addresses, edits...),
		"caddy-affinity":   w.startProxy("caddy/Caddyfile", caddy, addresses, edits...),
		"haproxy-affinity": w.startProxy("haproxy/haproxy.cfg", haproxy, addresses, edits...),
	}
}

// standIns starts servers that allow every check, as gates would, and answer with their own number as the version.
// A real gate's answer does not say which gate it is.
func (w world) standIns(n int, before func(number int)) (gates []cluster.Gate) {
	for number := 1; number <= n; number++ {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/check" && r.Header.Get("Authorization") != "" {
				before(number)
			}
			out.Header().Set("Tollgate-Decision", "allow")
			out.Header().Set("Tollgate-Version", fmt.Sprint(number))
		}))
		// Each has an address of its own, since Caddy's hash is uneven over gates that differ only in their ports.
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.%d:0", number))
		w.must(err)
		server.Listener.Close()
		server.Listener = listener
		server.Start()
		w.Cleanup(server.Close)
		gates = append(gates, cluster.Gate{HTTP: server.URL})
	}
	return gates
}

func TestProxiesRouteByShard(t *testing.T) {
	t.Parallel()
	const gates = 4
	w := world{T: t}
	for server, p := range w.startEditedRoutingProxies(w.standIns(gates, func(int) {}), withoutFailover) {
		gatesFor := func(calls int, key func(call int) string) map[uint64]int {
			asked := map[uint64]int{}
			for i := range calls {
				asked[send("GET", "http://"+p.address+"/", as(key(i)), "").version]++
			}
			return asked
		}
		shards := map[uint64]int{}
		for shard := range route.Shards {
			asked := gatesFor(3, func(i int) string { return fmt.Sprintf("tg_%03x%05x_%d", shard, i, i) })
			if len(asked) != 1 {
				t.Fatalf("%s sent the tenants of shard %d to gates %v. Its log ends:\n%s", server, shard, asked, p.log.Tail(5))
			}
			for gate := range asked {
				shards[gate]++
			}
		}
		busy := gatesFor(400, func(int) string { return policy.NewKey(busyTenant).Reveal() })
		untagged := gatesFor(400, func(int) string { return "an-imported-key" })
		for gate := uint64(1); gate <= gates; gate++ {
			if shards[gate] < route.Shards/gates/3 || busy[gate] < 50 || untagged[gate] < 50 {
				t.Fatalf("%s gave the gates these shards: %v; a busy tenant's calls: %v; an untagged key's: %v", server, shards, busy, untagged)
			}
		}
	}
}

// nginx passes over a gate that has max_conns checks open. A tenant that fills every gate so must not make others' calls fail.
func TestNginxWithAffinityOutlastsSlowChecks(t *testing.T) {
	t.Parallel()
	const calls = 100 // over max_conns for both gates
	w := world{T: t}
	var open atomic.Int32
	allOpen := make(chan struct{})
	p := w.startRoutingProxies(w.standIns(2, func(int) {
		if open.Add(1) == calls {
			close(allOpen)
		}
		select {
		case <-allOpen:
		case <-time.After(2 * time.Second):
		}
	})...)["nginx-affinity"]
	key := newKey()
	var all sync.WaitGroup
	for range calls {
		all.Go(func() {
			if a := send("GET", "http://"+p.address+"/", as(key), ""); a.status != http.StatusOK {
				t.Errorf("got %v", a)
			}
		})
	}
	all.Wait()
}

// Anybody can have a gate keep a check for 2 s. Such checks must not fill max_conns, which would turn affinity off.
func TestNginxKeepsAffinityBesideChecksThatWait(t *testing.T) {
	t.Parallel()
	const waiting, shards = 96, 32 // the first is over max_conns for both gates
	w := world{T: t}
	var toHold, held atomic.Int32
	released := make(chan struct{})
	p := w.startRoutingProxies(w.standIns(2, func(int) {
		if toHold.Add(-1) >= 0 {
			held.Add(1)
			<-released
		}
	})...)["nginx-affinity"]
	keyOf := func(shard int) string { return fmt.Sprintf("tg_%03x00000_invented", shard%shards) }
	routes := func() (gates [shards]uint64) {
		for shard := range gates {
			gates[shard] = send("GET", "http://"+p.address+"/", as(keyOf(shard)), "").version
		}
		return gates
	}
	usual := routes()

	var flood sync.WaitGroup
	defer flood.Wait()
	defer close(released)
	toHold.Store(waiting)
	for i := range waiting {
		flood.Go(func() {
			send("GET", "http://"+p.address+"/", as(keyOf(i)).at(1<<60).with("Tollgate-Max-Wait", "2000"), "")
		})
	}
	w.eventually(func() error {
		if n := held.Load(); n < waiting {
			return fmt.Errorf("only %d checks are waiting", n)
		}
		return nil
	})
	if got := routes(); got != usual {
		t.Errorf("the shards went to gates %v, and usually go to %v", got, usual)
	}
}

func (w world) client(cfg client.Config, gates ...cluster.Gate) *client.Client {
	for _, g := range gates {
		cfg.Gates = append(cfg.Gates, client.Gate{GRPC: g.GRPC})
	}
	c, err := client.New(cfg)
	w.must(err)
	w.Cleanup(c.Close)
	return c
}

func callWith(key string) client.Call {
	return client.Call{Key: key, Method: "GET", URI: "/", IP: netip.MustParseAddr("192.0.2.1")}
}

// owned returns how many shards each of some gates says that it owns.
func (w world) owned(gates []cluster.Gate) (shards []float64, sum float64) {
	for _, g := range gates {
		var n float64
		_, line, _ := strings.Cut(send("GET", g.HTTP+"/metrics", call{}, "").body, "\ntollgate_quota_owned_shards ")
		fmt.Sscan(line, &n)
		shards, sum = append(shards, n), sum+n
	}
	return shards, sum
}

func TestGatesComeToOwnTheShardsThatAreRoutedToThem(t *testing.T) {
	const tenants = 40
	w := up(t, cluster.Options{Gates: 2})
	gates, shards := w.region(proxiedRegion).Gates, map[uint16]bool{}
	var keys []string
	var changes []object
	for i := range tenants {
		tenant := fmt.Sprint("tenant-", i)
		keys, shards[route.TagOf(tenant).Shard()] = append(keys, policy.NewKey(tenant).Reveal()), true
		changes = append(changes, putTenant(tenant, true), putKey(tenant, keys[i]), putLimit(tenant, "api", 1000, 1))
	}
	w.publish(changes...)

	var current atomic.Pointer[client.Client]
	var random atomic.Bool
	current.Store(w.client(client.Config{Affinity: true}, gates...))
	each := []*client.Client{w.client(client.Config{}, gates[0], gates[1]), w.client(client.Config{}, gates[1], gates[0])}
	var callers sync.WaitGroup
	done := make(chan struct{})
	defer func() { close(done); callers.Wait() }()
	for _, key := range keys {
		callers.Go(func() {
			for n := 0; ; n++ {
				c := current.Load()
				if random.Load() {
					c = each[n%2]
				}
				if _, err := c.Check(w.Context(), callWith(key)); err != nil {
					w.Errorf("a call failed: %v", err)
				}
				select {
				case <-time.After(100 * time.Millisecond):
				case <-done:
					return
				}
			}
		})
	}
	ownedByBoth := func() error {
		if each, sum := w.owned(gates); each[0] == 0 || each[1] == 0 || int(sum) != len(shards) {
			return fmt.Errorf("the gates own %v shards of %d", each, len(shards))
		}
		return nil
	}
	w.eventually(ownedByBoth)

	w.fault(cluster.Kill, gates[0].Name)
	w.fault(cluster.Start, gates[0].Name)
	w.eventually(ownedByBoth)

	random.Store(true)
	w.eventually(func() error {
		if each, sum := w.owned(gates); sum > 0 {
			return fmt.Errorf("calls are no longer routed, and the gates own %v shards", each)
		}
		return nil
	})
}

// A new tenant's region opens with a fifth of its limit, so most of a larger burst is first told share_empty.
// It runs alone because it allows no quota_unavailable, which is the right answer if the broker is starved for 100 ms.
func TestAlone_TheClientRetriesShareEmpty(t *testing.T) {
	const limit, burst = 100, 60
	w := upAlone(t, cluster.Options{})
	if left := time.Until(time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)); left < 2*patience {
		time.Sleep(left + time.Second) // each burst counts within one window of a day
	}
	burstThrough := func(cfg client.Config, calls int) map[batch.Reason]int {
		tenant, key := w.customer()
		w.publish(putLimit(tenant, "api", limit, aDay))
		c, answers := w.client(cfg, w.gate(proxiedRegion)), make(chan batch.Reason)
		for range calls {
			go func() {
				a, _ := c.Check(w.Context(), callWith(key))
				answers <- a.Reason
			}()
		}
		got := map[batch.Reason]int{}
		for range calls {
			got[<-answers]++
		}
		return got
	}
	if got := burstThrough(client.Config{}, burst); got[batch.ShareEmpty] == 0 {
		t.Errorf("without retries the burst got %v, so it tests nothing", got)
	}
	if got := burstThrough(client.Config{RetryEmptyFor: patience}, burst); got[batch.Allowed] != burst {
		t.Errorf("with retries the burst got %v", got)
	}
	if got := burstThrough(client.Config{RetryEmptyFor: patience}, limit+20); got[batch.Allowed] != limit || got[batch.LimitReached] != 20 {
		t.Errorf("with retries a burst over the limit got %v", got)
	}
}
