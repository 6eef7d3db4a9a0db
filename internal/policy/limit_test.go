package policy

import (
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestAnUpdateCopiesATenantsLimitsOnce(t *testing.T) {
	p := New(Sizes{})
	defer p.Close()
	u := &nodev1.Update{Version: 1}
	for i := range 1000 {
		l := &tollgatev1.Limit{Tenant: "a", Name: fmt.Sprint("l", i%250), PathPrefix: strings.Repeat("/p", 1000)}
		u.Changes = append(u.Changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: l}})
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if err := p.Apply(u); err != nil {
		t.Fatal(err)
	}
	runtime.ReadMemStats(&after)
	if copied := after.TotalAlloc - before.TotalAlloc; copied > 50<<20 {
		t.Errorf("an update of 2 MB allocated %d MB", copied>>20)
	}
}

// withLimits returns a policy in which the keys "a" and "b" have some limits, as their tenant's own or from its plan.
func withLimits(t testing.TB, fromPlan bool, limits ...*tollgatev1.Limit) *Policy {
	p := New(Sizes{})
	t.Cleanup(p.Close)
	accounts := &nodev1.PlanAccounts{Tenant: "acme"}
	u := &nodev1.Update{
		Changes:  changes{putTenant(&tollgatev1.Tenant{Id: "acme", AllowByDefault: true})},
		Profiles: []*nodev1.Profile{{Number: 1, Tenant: "acme"}}, Keys: keys(1, "a", "b"), PlanAccounts: []*nodev1.PlanAccounts{accounts},
	}
	for i, l := range limits {
		if l.Tenant = "acme"; fromPlan {
			u.Slots = append(u.Slots, &nodev1.Slot{Number: uint32(i + 1), Limit: l})
			accounts.Slots, accounts.Accounts = append(accounts.Slots, uint32(i+1)), append(accounts.Accounts, 0)
		} else {
			u.Changes = append(u.Changes, putLimit(l))
		}
	}
	advance(t, p, u)
	return p
}

func cost(n int64) func(*Call) { return func(c *Call) { c.Cost = CostOf(n) } }

func TestALimitTakesAPatternSeveralMethodsAndTheCallsCost(t *testing.T) {
	for _, fromPlan := range []bool{false, true} {
		p, v := withLimits(t, fromPlan,
			&tollgatev1.Limit{Name: "captures", Path: "/v1/*/capture", Methods: []string{"POST", "DELETE"}},
			&tollgatev1.Limit{Name: "tokens", Path: "/v1/**", CostFromCall: true, Cost: 30},
			&tollgatev1.Limit{Name: "unused", Method: "PUT"},
		), new(Verdict)
		for c, want := range map[*Call]string{
			call("a", "/v1/1/capture", method("POST"), cost(7)): "captures=0 tokens=7 ",
			call("a", "/v1/1/%63apture/?x", method("DELETE")):   "captures=0 tokens=30 ",
			call("a", "/v1/1/capture", cost(MaxCost)):           "tokens=2147483647 ",
			call("a", "/v1/1/capture/2", method("POST")):        "tokens=30 ",
			call("a", "/v10"):                 "",
			call("a", "/v10", cost(0)):        "bad_request",
			call("a", "/v1", cost(MaxCost+1)): "bad_request",
		} {
			p.Decide(c, now, v)
			got := v.Reason.String()
			for _, l := range v.Limits {
				got += fmt.Sprintf("%s=%d ", l.Name, l.Cost)
			}
			if got != want {
				t.Errorf("%s %s at a cost of %d: got %q, want %q", c.Method, c.URI, c.Cost, got, want)
			}
		}
	}
}

func TestALimitWithPerComesWithTheCallsSubject(t *testing.T) {
	for _, fromPlan := range []bool{false, true} {
		p, v := withLimits(t, fromPlan,
			&tollgatev1.Limit{Name: "attr", Per: "attr:User", Limit: 1, WindowSeconds: 2, Burst: 3, Cost: 2, CostFromCall: true},
			&tollgatev1.Limit{Name: "ip", Per: "ip", Limit: 4, WindowSeconds: 60, Shadow: true},
			&tollgatev1.Limit{Name: "key", Per: "key", Limit: MaxUnits, WindowSeconds: 1, Cost: 5, Path: "/**"},
		), new(Verdict)
		seen := map[uint64]bool{}
		for _, test := range []struct {
			call     *Call
			user, ip string
			cost     int64
		}{
			{call("a", "/", attr("USER", "Ann"), cost(9)), "Ann", "10.1.2.3", 9},
			{call("b", "/", attr("users", "Ann"), address("::ffff:10.1.2.3")), "", "10.1.2.3", 2},
			{call("a", "/", address("2001:db8:1:2:3::4")), "", "2001:db8:1:2::", 2},
		} {
			subject := func(per, text string) uint64 {
				number, _ := ParseSubject(&tollgatev1.Limit{Per: per}, text)
				seen[number] = true
				return number
			}
			want := []Limit{
				{Name: []byte("attr"), PerSubject: true, Subject: subject("attr:user", test.user), Units: 1, OwnCost: true, Cost: test.cost},
				{Name: []byte("ip"), PerSubject: true, Subject: subject("ip", test.ip), Units: 4, Shadow: true},
				{Name: []byte("key"), PerSubject: true, Subject: subject("key", fmt.Sprintf("%x", ids(string(test.call.Key)))), Units: MaxUnits, Cost: 5},
			}
			if allocations := testing.AllocsPerRun(5, func() { p.Decide(test.call, now, v) }); allocations > 0 {
				t.Errorf("a decision allocates %v times", allocations)
			}
			for i := range v.Limits {
				v.Limits[i].Account, v.Limits[i].Slot = 0, 0
			}
			if !reflect.DeepEqual(v.Limits, want) {
				t.Errorf("got %v, want %v", v.Limits, want)
			}
		}
		if len(seen) != 6 {
			t.Errorf("two values, two addresses and two keys are %d subjects", len(seen))
		}
	}
}

// BenchmarkLimits decides a call that just one of its tenant's limits charges.
func BenchmarkLimits(b *testing.B) {
	for _, kind := range []string{"plain", "per", "prefix", "pattern"} {
		for _, count := range []int{1, 32, 250} {
			var limits []*tollgatev1.Limit
			for i := range count {
				limits = append(limits, map[string]*tollgatev1.Limit{
					"plain": {}, "per": {Per: "key"}, "prefix": {PathPrefix: fmt.Sprintf("/v1/things%03d/", i)}, "pattern": {Path: fmt.Sprintf("/v1/things%03d/*/capture", i)},
				}[kind])
				limits[i].Name = fmt.Sprint("l", i)
			}
			if count > 1 && limits[0].Path+limits[0].PathPrefix == "" {
				continue
			}
			b.Run(fmt.Sprintf("%s/%d", kind, count), func(b *testing.B) {
				p, c, v := withLimits(b, false, limits...), call("a", "/v1/things000/ch_3MtwBwLkdIwHu7ix28a3tqPa/capture"), new(Verdict)
				for b.Loop() {
					if p.Decide(c, now, v); len(v.Limits) != 1 {
						b.Fatal(v.Limits)
					}
				}
			})
		}
	}
}
