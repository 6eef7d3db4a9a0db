package policy

import (
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/api/cost"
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

func TestAPolicyKnowsSinceWhenItsLimitsAreTheSame(t *testing.T) {
	limit := &tollgatev1.Limit{Tenant: "acme", Name: "api", Limit: 5, WindowSeconds: 1}
	for name, c := range map[string]struct {
		update *nodev1.Update
		same   bool
	}{
		"a key":             {&nodev1.Update{Keys: keys(1, "c")}, true},
		"a rule":            {&nodev1.Update{Changes: changes{putRule("acme", "r", "forbid (principal, action, resource);")}}, true},
		"a limit":           {&nodev1.Update{Changes: changes{putLimit(limit)}}, false},
		"a tenant":          {&nodev1.Update{Changes: changes{putTenant(&tollgatev1.Tenant{Id: "acme"})}}, false},
		"a plan's limit":    {&nodev1.Update{Slots: []*nodev1.Slot{{Number: 1, Limit: limit}}}, false},
		"a plan's accounts": {&nodev1.Update{PlanAccounts: []*nodev1.PlanAccounts{{Tenant: "acme"}}}, false},
	} {
		p := withLimits(t, true, &tollgatev1.Limit{Name: "api", Limit: 1, WindowSeconds: 1})
		before := p.Version()
		advance(t, p, c.update, new(nodev1.Update))
		if p.HasLimitsOf(before) != c.same || !p.HasLimitsOf(before+1) || p.HasLimitsOf(before-1) || p.HasLimitsOf(p.Version()+1) {
			t.Errorf("after %s at version %d, the limits are those of version %d", name, before+1, p.view.Load().limitsFrom)
		}
	}
}

func costing(n int64) func(*Call) { return func(c *Call) { c.Cost = CostOf(n) } }

func TestALimitTakesAPatternSeveralMethodsAndTheCallsCost(t *testing.T) {
	for _, fromPlan := range []bool{false, true} {
		p, v := withLimits(t, fromPlan,
			&tollgatev1.Limit{Name: "captures", Path: "/v1/*/capture", Methods: []string{"POST", "DELETE"}},
			&tollgatev1.Limit{Name: "tokens", Path: "/v1/**", CostFromCall: true, Cost: 30},
			&tollgatev1.Limit{Name: "unused", Method: "PUT"},
		), new(Verdict)
		for c, want := range map[*Call]string{
			call("a", "/v1/1/capture", method("POST"), costing(7)): "captures=0 tokens=7 ",
			call("a", "/v1/1/%63apture/?x", method("DELETE")):      "captures=0 tokens=30 ",
			call("a", "/v1/1/capture", costing(MaxCost)):           "tokens=2147483647 ",
			call("a", "/v1/1/capture/2", method("POST")):           "tokens=30 ",
			call("a", "/v10"):                    "",
			call("a", "/v10", costing(0)):        "bad_request",
			call("a", "/v1", costing(MaxCost+1)): "bad_request",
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
			{call("a", "/", attr("USER", "Ann"), costing(9)), "Ann", "10.1.2.3", 9},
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

func metering(text string) func(*Call) {
	return func(c *Call) {
		var given cost.Cost
		_ = given.Parse([]byte(text)) // one that is malformed is left empty, which SetCost refuses
		c.SetCost(&given)
	}
}

// charges lists a verdict's reason, and its limits with their meters and costs.
func charges(v *Verdict) string {
	got := v.Reason.String()
	for _, l := range v.Limits {
		got += fmt.Sprintf("%s(%s)=%d ", l.Name, l.Meter(), l.Cost)
	}
	return got
}

func TestEachLimitTakesTheItemOfItsOwnMeter(t *testing.T) {
	for _, fromPlan := range []bool{false, true} {
		p, v := withLimits(t, fromPlan,
			&tollgatev1.Limit{Name: "bare", CostFromCall: true},
			&tollgatev1.Limit{Name: "later", Meter: "tokens", CostFromAnswer: true, Cost: 2000},
			&tollgatev1.Limit{Name: "pay", Meter: "cents", Cost: 9, Per: "key", PathPrefix: "/v1"},
			&tollgatev1.Limit{Name: "think", Meter: "tokens"},
		), new(Verdict)
		for text, want := range map[string]string{
			"tokens=1200, cents=50000": "bare()=1 later(tokens)=2000 pay(cents)=50000 think(tokens)=1200 ",
			"7":                        "bare()=7 later(tokens)=2000 pay(cents)=9 think(tokens)=1 ",
			"cents=3, 7, Tokens=5":     "bare()=7 later(tokens)=2000 pay(cents)=3 think(tokens)=1 ",
			"tokens=0":                 "bad_request",
		} {
			if p.Decide(call("a", "/v1", metering(text)), now, v); charges(v) != want {
				t.Errorf("a cost of %q gives %q, want %q", text, charges(v), want)
			}
		}
		for text, want := range map[string]Reason{"tokens=5": BadRequest, "unknown=5": Allowed} {
			c := call("a", "/v1", metering(text))
			c.Disbelieve()
			if p.Decide(c, now, v); v.Reason != want || len(v.Meters) > 0 {
				t.Errorf("the claim %q gives %q, and counts %d meters", text, v.Reason, len(v.Meters))
			}
		}
	}
}

func TestAChildPaysItsParentsLimitsAsTheyAreNow(t *testing.T) {
	p, v := withLimits(t, true, &tollgatev1.Limit{Name: "api"}), new(Verdict)
	parent := func(id string) *tollgatev1.Change {
		return putTenant(&tollgatev1.Tenant{Id: "acme", AllowByDefault: true, Parent: &id})
	}
	for _, step := range []struct {
		changes changes
		want    string
	}{
		{changes{parent("one")}, "api()=0 "},
		{changes{putLimit(&tollgatev1.Limit{Tenant: "one", Name: "api", Meter: "tokens"}), putLimit(&tollgatev1.Limit{Tenant: "one", Name: "puts", Method: "PUT"})}, "api()=0 parent:api(tokens)=5 "},
		{changes{putLimit(&tollgatev1.Limit{Tenant: "acme", Name: "z"})}, "api()=0 z()=0 parent:api(tokens)=5 "},
		{changes{putLimit(&tollgatev1.Limit{Tenant: "two", Name: "all", Cost: 2}), parent("two")}, "api()=0 z()=0 parent:all()=2 "},
		{changes{parent("")}, "api()=0 z()=0 "},
	} {
		advance(t, p, &nodev1.Update{Changes: step.changes})
		if p.Decide(call("a", "/", metering("tokens=5")), now, v); charges(v) != step.want {
			t.Errorf("after %v a call owes %q, want %q", step.changes, charges(v), step.want)
		}
	}
}
