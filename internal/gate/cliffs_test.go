package gate

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/release"
)

// A cliff is traffic that leaves the usual path. All of its calls should be allowed.
type cliff struct {
	name      string
	rules     int
	condition func(n int) string // of the nth forbid
	own       bool               // the rules are the tenant's, and not for all tenants
	uri       string             // in place of a usual one
	key       string             // likewise
	limits    int                // each on a path of its own, which no call has
	doubted   bool               // the listener does not believe the call's attributes
}

func tagLike(name, pattern string) string {
	return fmt.Sprintf(`resource.hasTag(%[1]q) && resource.getTag(%[1]q) like %q`, name, pattern)
}

// madeUpName has 3 to 20 letters, in syllables that ordinary words have too. None is in a call of the benchmark.
func madeUpName(n int) string {
	syllables := strings.Fields("bot spider crawl web fetch net seo link scan go on li ka in ar mo zi ch ro me")
	name := string(rune('q' + n%2*7))
	for n /= 2; ; n /= len(syllables) {
		if name += syllables[n%len(syllables)]; n < len(syllables) {
			return name
		}
	}
}

func cliffs() []cliff {
	const usual = "/v1/accounts/acct_17/charges/ch_3MmlLrLkdIwHu7ix0snN0B15"
	route := func(n int) string { return fmt.Sprintf(`resource.path like "/v1/r%d/*"`, n) }
	word := func(n int) string { return fmt.Sprintf(`resource.path like "*probe%d*"`, n) }
	unindexed := func(n int) string { return fmt.Sprintf(`context has amount && context.amount == %d`, n) }
	long := usual + strings.Repeat("/"+strings.Repeat("aB3", 13), 50)
	all := []cliff{
		{name: "plain", rules: 1, condition: route},
		{name: "crawlers", rules: 5000, condition: func(n int) string { return tagLike("agent", fmt.Sprintf("*Crawler%d*", n)) }},
		{name: "names", rules: 5000, condition: func(n int) string { return tagLike("agent", "*"+madeUpName(n)+"*") }},
		{name: "whole-agents", rules: 5000, condition: func(n int) string {
			return tagLike("agent", fmt.Sprintf("Mozilla/5.0 (compatible; %s/*; +http://*", madeUpName(n)))
		}},
		{name: "domains", rules: 5000, condition: func(n int) string { return tagLike("user", fmt.Sprintf("*@spam%d.example", n)) }},
		{name: "own-domains", rules: 5000, own: true, condition: func(n int) string { return tagLike("user", "*@"+madeUpName(n)+".example") }},
		{name: "hosts", rules: 5000, condition: func(n int) string { return fmt.Sprintf(`resource.host like "*.shop%d.example.com"`, n) }},
		{name: "words", rules: 5000, condition: word},
		{name: "2KB", rules: 1, condition: route, uri: long},
		{name: "2KB-escaped", rules: 1, condition: route, uri: strings.ReplaceAll(long, "3/", "%20/")},
		{name: "2KB-query", rules: 1, condition: route, uri: usual + "?" + strings.Repeat("expand%5B%5D=customer&", 90)},
		{name: "2KB-suffix", rules: 1, condition: func(int) string { return `resource.path like "*/refund"` }, uri: long},
		{name: "2KB-words", rules: 5000, condition: word, uri: long},
		{name: "2KB-not-ASCII", rules: 1, condition: route, uri: usual + strings.Repeat("/"+strings.Repeat("%E6%96%87%D0%96", 4), 33)},
		{name: "long-key", rules: 1, condition: route, key: "sk_live_" + strings.Repeat("aB3", 33)},
		{name: "doubted", rules: 1, condition: route, doubted: true},
		{name: "limits=8", rules: 1, condition: route, limits: 8},
		{name: "limits=250", rules: 1, condition: route, limits: 250},
		{name: "lists", rules: 50, condition: func(n int) string {
			list := `resource.hasTag("agent") && (false`
			for i := range 100 {
				list += fmt.Sprintf(` || resource.getTag("agent") like "*%s*"`, madeUpName(100*n+i))
			}
			return list + ")"
		}},
	}
	for _, own := range []bool{false, true} {
		for _, n := range []int{250, 500, 1000, 2000, 5000, 20_000} {
			all = append(all, cliff{name: fmt.Sprintf("unindexed=%d,own=%v", n, own), rules: n, condition: unindexed, own: own})
		}
	}
	for i := range all {
		all[i].uri, all[i].key = cmp.Or(all[i].uri, usual), cmp.Or(all[i].key, testKey)
	}
	return all
}

// BenchmarkCliffs times a call from its bytes to its answer's, with any stepping aside, in a hot loop and with nothing to charge.
func BenchmarkCliffs(t *testing.B) {
	for _, c := range cliffs() {
		t.Run(c.name, func(t *testing.B) {
			b := newBench(t, config.Gate{})
			b.load(1, 10)
			key := policy.HashKey([]byte(c.key))
			u := &nodev1.Update{Version: 11, Format: release.Format, Keys: &nodev1.Keys{Ids: key[:], Profiles: []uint32{1}, Expiries: []uint32{0}}}
			for n := range c.limits {
				limit := &tollgatev1.Limit{Tenant: "acme", Name: fmt.Sprint("route-", n), Limit: 1, Path: fmt.Sprintf("/v1/accounts/*/r%d/**", n)}
				u.Changes, u.LimitAccounts = append(u.Changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: limit}}), append(u.LimitAccounts, uint32(n+1))
			}
			for n := range c.rules {
				rule := &tollgatev1.Rule{Id: fmt.Sprint(n), Cedar: "forbid (principal, action, resource) when { " + c.condition(n) + " };"}
				if c.own {
					rule.Tenant = "acme"
				}
				u.Changes = append(u.Changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: rule}})
			}
			b.must(b.update(u))
			b.prove(1, 11, -time.Hour)
			c.time(t, b.Gate)
		})
	}
}

func (c *cliff) time(t *testing.B, g *Gate) {
	var msg, out []byte
	for i := range MaxBatch {
		agent := fmt.Sprintf("Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/%d.0.0.0 Safari/537.36", 100+i)
		msg = batch.AppendCall(msg, &batch.Call{
			ID: uint64(i + 1), Key: []byte(c.key), Method: []byte("POST"), URI: []byte(c.uri), IP: netip.MustParseAddr("192.0.2.1"), Host: []byte("api.example.com"),
			Attrs: []batch.Attr{{Name: []byte("agent"), Value: []byte(agent)}, {Name: []byte("user"), Value: fmt.Appendf(nil, "customer%d@mail.example", i)}},
		})
	}
	var (
		b      Batch
		public batch.Answer
		took   []time.Duration
	)
	for range MaxBatch {
		b.Checks = append(b.Checks, new(Check))
	}
	for calls := 0; calls < t.N; calls += MaxBatch {
		began, rest := g.Now(), msg
		for _, check := range b.Checks {
			_, size := check.Call.ReadUsual(rest, !c.doubted)
			rest = rest[size:]
		}
		g.CheckAll(&b, began)
		out = out[:0]
		for i, check := range b.Checks {
			if !check.Done {
				g.Wait(&check.Call, &check.Answer)
			}
			if out = check.Answer.AppendTo(out, uint64(i+1), &public); check.Answer.Reason != policy.Allowed {
				t.Fatalf("got %q by %q: %v", check.Answer.Reason, check.Answer.Rule, check.Answer.Fault)
			}
		}
		took = append(took, g.Now().Mono-began.Mono)
	}
	slices.Sort(took)
	t.ReportMetric(float64(took[len(took)/2])/MaxBatch, "ns/op")
}
