package policy

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/sys/procs"
)

// Each kind takes a number, and the two bytes of an address made from it.
var ruleKinds = []string{
	`permit (principal, action in [Action::"GET", Action::"HEAD"], resource) when { resource.path like "/v1/accounts/%[1]d/*" };`,
	`forbid (principal, action, resource) when { context.ip.isInRange(ip("10.%[2]d.%[3]d.0/24")) };`,
	`permit (principal, action, resource) when { resource.path like "/v1/*" && context.ip.isInRange(ip("2001:db8:%[2]x%02[3]x::/48")) };`,
	`forbid (principal, action, resource) when { resource.path == "/v1/pay/%[1]d" && context has amount && context.amount > 1000 };`,
	`permit (principal, action, resource) when { resource.path like "/v1/items-%[1]d*" && principal.scopes.contains("read") };`,
	`forbid (principal, action, resource) when { resource.path like "/v1/*/%[1]d/*" } unless { context.session };`,
	`forbid (principal, action, resource) when { resource.hasTag("shop") && resource.getTag("shop") == "%[1]d" };`,
	`permit (principal == Key::"%032[1]x", action, resource);`,
}

func benchRule(i int) string { return fmt.Sprintf(ruleKinds[i%len(ruleKinds)], i, i>>8&255, i&255) }

// benchCall is permitted by a tenant's rule number 8i, if it has one, and forbidden by none.
func benchCall(key string, i int) *Call {
	return call(key, fmt.Sprintf("/v1/accounts/%d/charges?limit=10", i*len(ruleKinds)),
		address(fmt.Sprintf("11.%d.%d.7", i>>8&255, i&255)), attr("Shop", "none"))
}

func benchKey(i int) string { return "tg_0123456789abcdefghijklmno" + strconv.Itoa(i) }

func tenantWithRules(b *testing.B, n int) *Policy {
	p := New(Sizes{})
	b.Cleanup(p.Close)
	u := &nodev1.Update{Profiles: []*nodev1.Profile{{Number: 1, Tenant: "t"}}, Keys: keys(1, benchKey(0))}
	for i := range n {
		u.Changes = append(u.Changes, putRule("t", strconv.Itoa(i), benchRule(i)))
	}
	advance(b, p, u)
	return p
}

func decideAll(b *testing.B, p *Policy, calls []*Call) {
	var v Verdict
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if p.Decide(calls[i%len(calls)], now, &v); v.Reason != Allowed {
			b.Fatalf("got %q by %q", v.Reason, v.Rule)
		}
	}
}

func BenchmarkDecide(b *testing.B) {
	for _, n := range []int{3, 500, 50_000} {
		b.Run(fmt.Sprint("rules=", n), func(b *testing.B) {
			calls := make([]*Call, 4096)
			for i := range calls {
				calls[i] = benchCall(benchKey(0), rand.N(1+(n-1)/len(ruleKinds)))
			}
			decideAll(b, tenantWithRules(b, n), calls)
		})
	}
	b.Run("arithmetic", func(b *testing.B) {
		p := tenantWithRules(b, 3)
		advance(b, p, &nodev1.Update{Changes: changes{putRule("t", "slow", rule("forbid", "resource.depth * 2 > 100"))}})
		decideAll(b, p, []*Call{benchCall(benchKey(0), 0)})
	})
}

func BenchmarkPutRule(b *testing.B) {
	for _, n := range []int{3, 50_000} {
		b.Run(fmt.Sprint("rules=", n), func(b *testing.B) {
			p := tenantWithRules(b, n)
			for b.Loop() {
				i := rand.N(n)
				advance(b, p, &nodev1.Update{Changes: changes{putRule("t", strconv.Itoa(i), benchRule(i))}})
			}
		})
	}
}

func BenchmarkValidateRule(b *testing.B) {
	for i := 0; b.Loop(); i++ {
		if err := Validate(changes{putRule("t", "r", benchRule(i))}); err != nil {
			b.Fatal(err)
		}
	}
}

const (
	fullKeys     = 40_000_000
	fullTenants  = 120_000
	fullProfiles = 2 * fullTenants
	fullRules    = 300_000
	fullSessions = 5_000_000
	partSize     = 50_000
)

func keysFrom(first, n int) *nodev1.Keys {
	k := &nodev1.Keys{Expiries: make([]uint32, n)}
	for i := first; i < first+n; i++ {
		id := HashKey([]byte(benchKey(i)))
		k.Ids, k.Profiles = append(k.Ids, id[:]...), append(k.Profiles, uint32(1+i%fullProfiles))
	}
	return k
}

// randomSessions expire evenly over a span of milliseconds.
func randomSessions(n int, from, span int64) *nodev1.Sessions {
	s := &nodev1.Sessions{Ids: make([]byte, n*IDSize), Keys: make([]byte, n*IDSize)}
	for i := range s.Ids {
		s.Ids[i] = byte(rand.Uint32())
	}
	for range n {
		s.Expiries = append(s.Expiries, from+rand.N(span))
	}
	return s
}

// fullSnapshot yields the parts of the full-size policy, each with the name of what it holds.
func fullSnapshot(yield func(string, *nodev1.Update) bool) {
	var all changes
	var profiles []*nodev1.Profile
	for i := range fullTenants {
		id := strconv.Itoa(i)
		all = append(all, putTenant(&tollgatev1.Tenant{Id: id, AllowByDefault: true}),
			putLimit(&tollgatev1.Limit{Tenant: id, Name: "api", Limit: 1000, WindowSeconds: 60}))
		for _, scopes := range [][]string{{"read"}, {"read", "write"}} {
			profiles = append(profiles, &nodev1.Profile{Number: uint32(1 + len(profiles)), Tenant: id, Scopes: scopes})
		}
	}
	yield("tenants", &nodev1.Update{Changes: all, Profiles: profiles})
	for first := 0; first < fullRules; first += 5000 {
		u := new(nodev1.Update)
		for i := first; i < first+5000; i++ {
			tenant := max(0, i-50_000) % fullTenants // the first has 50,000
			u.Changes = append(u.Changes, putRule(strconv.Itoa(tenant), strconv.Itoa(i), benchRule(i)))
		}
		yield("rules", u)
	}
	for first := 0; first < fullKeys; first += partSize {
		yield("keys", &nodev1.Update{Keys: keysFrom(first, partSize)})
	}
	for range fullSessions / partSize {
		yield("sessions", &nodev1.Update{Started: randomSessions(partSize, nowMillis, 900_000)})
	}
}

func reportMemory(b *testing.B, p *Policy) {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	b.ReportMetric(float64(m.HeapAlloc>>20), "heap-MiB")
	b.ReportMetric(float64(m.HeapObjects), "objects")
	b.ReportMetric(float64(p.Stats().TableBytes>>20), "table-MiB")
	status, _ := os.ReadFile("/proc/self/status")
	if peak := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status); peak != nil {
		kib, _ := strconv.Atoi(string(peak[1]))
		b.ReportMetric(float64(kib>>10), "peak-rss-MiB")
	}
}

// timeUpdates applies n updates, and reports how long they took, without the time to make them.
func timeUpdates(b *testing.B, p *Policy, n int, update func(i int) *nodev1.Update) {
	took := make([]time.Duration, n)
	for i := range took {
		u, start := update(i), time.Now()
		advance(b, p, u)
		took[i] = time.Since(start)
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[n/2]), "ns/op")
	b.ReportMetric(took[n-1].Seconds()*1000, "worst-ms")
	reportMemory(b, p)
}

// BenchmarkFullSize needs 3 GiB and about a minute. Its parts build on each other.
func BenchmarkFullSize(b *testing.B) {
	p := New(Sizes{Keys: fullKeys, Sessions: fullSessions})
	defer p.Close()
	b.Run("load", func(b *testing.B) {
		took := map[string]time.Duration{}
		for name, u := range fullSnapshot {
			start := time.Now()
			if err := p.Load(u); err != nil {
				b.Fatal(err)
			}
			took[name] += time.Since(start)
		}
		for name, d := range took {
			b.ReportMetric(d.Seconds(), name+"-s")
		}
		b.ReportMetric(0, "ns/op")
		reportMemory(b, p)
	})
	decideAmong := func(profile func() int) func(*testing.B) {
		return func(b *testing.B) {
			calls := make([]*Call, 1<<18)
			for i := range calls {
				calls[i] = benchCall(benchKey(profile()+fullProfiles*rand.N(fullKeys/fullProfiles)), i)
			}
			decideAll(b, p, calls)
		}
	}
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, fullProfiles-1)
	b.Run("decide-uniform", decideAmong(func() int { return rand.N(fullProfiles) }))
	b.Run("decide-skewed", decideAmong(func() int { return int(zipf.Uint64()) }))
	b.Run("collect", func(b *testing.B) {
		for b.Loop() {
			runtime.GC()
		}
	})
	b.Run("30-minutes-of-sessions", func(b *testing.B) {
		timeUpdates(b, p, 30*60*50, func(i int) *nodev1.Update {
			at := nowMillis + int64(i)*20
			return &nodev1.Update{LogTime: at, Started: randomSessions(5500/50, at+900_000, 1)}
		})
	})
	b.Run("revoke-10000", func(b *testing.B) {
		timeUpdates(b, p, 300, func(i int) *nodev1.Update { return &nodev1.Update{Revoked: keysFrom(i*10_000, 10_000).Ids} })
	})
	b.Run("import-10M-more", func(b *testing.B) {
		timeUpdates(b, p, 1000, func(i int) *nodev1.Update { return &nodev1.Update{Keys: keysFrom(fullKeys+i*10_000, 10_000)} })
	})
}

// BenchmarkSessionChurn times what a gate does for one session of the whole platform's, rebuilds of the table included.
// Give it -benchtime 5000000x, which is one turnover of the table.
func BenchmarkSessionChurn(b *testing.B) {
	const each, everyMillis, life = 275, 50, 900_000
	p, at, random := New(Sizes{Sessions: fullSessions}), int64(nowMillis), rand.NewChaCha8([32]byte{})
	defer p.Close()
	started := randomSessions(each, at, 1)
	churn := func(n int, apply func(*nodev1.Update) error) {
		for ; n > 0; n -= each {
			at += everyMillis
			random.Read(started.Ids)
			for i := range started.Expiries {
				started.Expiries[i] = at + life
			}
			if err := apply(&nodev1.Update{LogTime: at, Started: started}); err != nil {
				b.Fatal(err)
			}
		}
	}
	churn(fullSessions, p.Load)
	b.ReportMetric(float64(procs.TimeOf(func() { churn(b.N, p.Apply) }))/float64(b.N), "cpu-ns/op")
}
