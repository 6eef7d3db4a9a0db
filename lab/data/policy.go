package data

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/scenario"
	"github.com/tollgate/tollgate/lab/wan"
)

// Tenants puts every tenant.
func (d *Set) Tenants() (all record.Edits) {
	for _, g := range d.Groups {
		for i, id := range d.Members(&g) {
			tenant := &tollgatev1.Tenant{Id: id, AllowByDefault: true}
			if g.DeclaresHome {
				tenant.Home = &wan.Regions[g.Callers.HomeOf(i, 0)]
			}
			all = append(all, putTenant(tenant))
		}
	}
	for rank := range d.tenants {
		all = append(all, putTenant(&tollgatev1.Tenant{Id: d.Tenant(rank), AllowByDefault: !d.needsPermit(rank)}))
	}
	return all
}

// Half of the crowd allows only what a rule permits.
func (d *Set) needsPermit(rank int) bool { return rank%2 == 1 && d.RuleCount(rank) > 0 }

func putTenant(t *tollgatev1.Tenant) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutTenant{PutTenant: t}}
}

// Rules puts every rule.
func (d *Set) Rules() (all record.Edits) {
	r := rand.New(rand.NewPCG(d.Seed, 0))
	all = append(all,
		putRule("", "lab-admin", `forbid (principal, action, resource) when { resource.path like "/admin/*" } unless { context.ip.isInRange(ip("192.168.0.0/16")) };`),
		BlockRule(true))
	if d.s.Data.Shadowed > 0 {
		all = append(all,
			inShadow(putRule("", "lab-shadow-forbid", "forbid (principal, action, resource);")),
			inShadow(putRule("", "lab-shadow-permit", "permit (principal, action, resource);")))
	}
	for _, g := range d.Groups {
		for _, id := range d.Members(&g) {
			for n := range g.Rules.Int() {
				all = append(all, putRule(id, RuleID(n), d.rule(r, n, g.Key(r))))
			}
		}
	}
	for rank := range d.tenants {
		for n := range d.RuleCount(rank) {
			all = append(all, d.PutRule(r, rank, n))
		}
	}
	return all
}

// BlockRule puts a rule for all tenants, which forbids one network or another that nobody calls from.
func BlockRule(used bool) *tollgatev1.Change {
	network := map[bool]string{true: "198.51.100.0/24", false: "203.0.113.0/24"}[used]
	return putRule("", "lab-block", fmt.Sprintf(`forbid (principal, action, resource) when { context.ip.isInRange(ip(%q)) };`, network))
}

// RuleCount is how many rules a tenant of the crowd begins with.
func (d *Set) RuleCount(rank int) int {
	total := d.s.Data.Rules.Int()
	return d.before(rank+1, total, 1) - d.before(rank, total, 1)
}

// RuleID names a tenant's nth rule.
func RuleID(n int) string { return fmt.Sprint("rule-", n) }

// PutRule draws the nth rule of a tenant of the crowd.
func (d *Set) PutRule(r *rand.Rand, rank, n int) *tollgatev1.Change {
	text := `permit (principal, action, resource) when { resource.path like "/v1/*" };`
	if n > 0 || !d.needsPermit(rank) {
		text = d.rule(r, n, d.Key(r, rank))
		if share := float64(d.s.Data.Shadowed); share > 0 && r.Float64() < share {
			return inShadow(putRule(d.Tenant(rank), RuleID(n), text))
		}
	}
	return putRule(d.Tenant(rank), RuleID(n), text)
}

func inShadow(c *tollgatev1.Change) *tollgatev1.Change {
	c.GetPutRule().Shadow = true
	return c
}

func putRule(tenant, id, cedar string) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: &tollgatev1.Rule{Tenant: tenant, Id: id, Cedar: cedar}}}
}

// rule draws a tenant's nth rule. Its first few are broad, and the rest each
// about one account or one network.
func (d *Set) rule(r *rand.Rand, n int, key uint32) string {
	const anyone, writes = "(principal, action, resource)", `(principal, action in [Action::"POST", Action::"PUT", Action::"DELETE"], resource)`
	path := fmt.Sprintf(`resource.path like "/v1/accounts/%d/*"`, n)
	if n < 4 {
		path = fmt.Sprintf(`resource.path like "/v1/%s/*"`, nouns[r.IntN(len(nouns))])
	}
	switch kind := r.IntN(100); {
	case kind < 20:
		return fmt.Sprintf(`forbid (principal, action == Action::"DELETE", resource) when { %s };`, path)
	case kind < 32:
		return fmt.Sprintf(`forbid %s when { context.ip.isInRange(ip("%s%d/26")) };`, anyone, network4(n), 64*r.IntN(4))
	case kind < 38:
		return fmt.Sprintf(`forbid %s when { context.ip.isInRange(ip("%s/48")) };`, writes, network6(n))
	case kind < 52:
		return fmt.Sprintf(`forbid %s when { %s && context has amount && context.amount > %d };`, anyone, path, 1000*(1+r.IntN(500)))
	case kind < 62:
		return fmt.Sprintf(`forbid %s when { %s && resource.hasTag("currency") && resource.getTag("currency") == "xts" };`, anyone, path)
	case kind < 77:
		return fmt.Sprintf(`forbid %s when { %s } unless { principal.scopes.contains("write") };`, writes, path)
	case kind < 84:
		return fmt.Sprintf(`forbid (principal, action == Action::"PUT", resource) when { %s } unless { context.session };`, path)
	case kind < 93:
		return fmt.Sprintf(`permit %s when { resource.path like "/internal/%d/*" && context.ip.isInRange(ip("10.0.0.0/8")) };`, anyone, n)
	case kind < 97:
		return fmt.Sprintf(`forbid %s when { %s && resource.depth > 3 && resource.path like "*/%s" };`, anyone, path, nouns[r.IntN(len(nouns))])
	case kind < 99:
		return fmt.Sprintf(`forbid (principal == Key::%q, action, resource) when { %s };`, record.KeyID(d.Seed, key), path)
	default:
		return fmt.Sprintf(`forbid %s when { %s && context has amount && context.amount * 3 > %d };`, anyone, path, 1000*(1+r.IntN(500)))
	}
}

// Plans puts every plan.
func (d *Set) Plans() (all record.Edits) {
	for _, g := range d.Groups {
		if g.Plan {
			all = append(all, d.PutPlan(g.Name, g.Limits))
		}
	}
	if d.s.Data.PriceList {
		for _, perSecond := range d.s.Data.Plans {
			bucket, month := sold(perSecond)
			all = append(all, d.PutPlan(planName(perSecond), []scenario.Limit{bucket, month}))
		}
	}
	return all
}

// PutPlan puts the plan of a named tenant.
func (d *Set) PutPlan(name string, limits []scenario.Limit) *tollgatev1.Change {
	plan := &tollgatev1.Plan{Id: d.Prefix() + name}
	for _, l := range limits {
		plan.Limits = append(plan.Limits, NamedLimit("", l))
	}
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutPlan{PutPlan: plan}}
}

// Join puts a member of a group on the plan of a named tenant.
func (d *Set) Join(id, name string) *tollgatev1.Change {
	return putTenant(&tollgatev1.Tenant{Id: id, AllowByDefault: true, Plan: new(d.Prefix() + name)})
}

// Limits puts every limit, every tenant that has a plan on it, and every child under its parent.
func (d *Set) Limits() (all record.Edits) {
	for _, g := range d.Groups {
		if g.Parent != "" {
			all = append(all, d.Adopt(&g, g.Parent)...)
		}
		for i, id := range d.Members(&g) {
			if g.Plan {
				all = append(all, d.Join(id, g.Name))
				continue
			}
			for _, l := range g.Limits {
				l.Limit, l.Burst = g.Sized(i, l.Limit), g.Sized(i, l.Burst)
				all = append(all, PutLimit(NamedLimit(id, l)))
			}
		}
	}
	for rank := range d.tenants {
		if d.s.Data.PriceList {
			plan := d.Prefix() + planName(d.plan(rank))
			all = append(all, putTenant(&tollgatev1.Tenant{Id: d.Tenant(rank), AllowByDefault: !d.needsPermit(rank), Plan: &plan}))
			for _, l := range d.ownLimits(rank) {
				all = append(all, PutLimit(NamedLimit(d.Tenant(rank), l)))
			}
			continue
		}
		for _, l := range d.LimitsOf(rank) {
			all = append(all, PutLimit(l))
		}
	}
	return all
}

// NamedLimit is a limit that the scenario spells out.
func NamedLimit(tenant string, l scenario.Limit) *tollgatev1.Limit {
	def := &tollgatev1.Limit{
		Tenant: tenant, Name: l.Name, Limit: uint64(l.Limit.Int()), WindowSeconds: uint32(l.Window.Seconds()), CalendarMonth: l.Month, Burst: uint64(l.Burst.Int()),
		WaitMs: uint32(l.Wait.Milliseconds()), Path: l.Path, Methods: l.Methods, Cost: uint32(l.Cost.Int()), CostFromCall: l.CostFromCall, Shadow: l.Shadow,
		CostFromAnswer: l.CostFromAnswer, Meter: l.Meter, Forever: l.Forever, Open: l.Open, HoldSeconds: uint32(l.Hold.Seconds()),
	}
	if l.FreeOnFailure {
		def.FreeOn = []string{"5xx"}
	}
	if l.Global {
		def.Per, def.Scope = l.Per, "global"
	} else if l.Per != "" || l.Open {
		def.Per, def.Scope = l.Per, "region"
	}
	return def
}

// PutLimit puts a limit.
func PutLimit(l *tollgatev1.Limit) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: l}}
}

// smallest is the least limit of a tenant that keeps within it.
const smallest = 10

// Over reports whether a tenant of the crowd sends more than its limit.
func (d *Set) Over(rank int) bool {
	if d.s.Data.Plans != nil {
		return spread(rank, 3) < float64(d.s.Data.TightBuckets)
	}
	return d.Limited(rank) && spread(rank, 3) < float64(d.s.Data.Over)
}

// Limited reports whether a tenant of the crowd has a limit.
func (d *Set) Limited(rank int) bool {
	return d.s.Data.Plans != nil || spread(rank, 2) < float64(d.s.Data.Limited)
}

// LimitsOf sizes the limits of a tenant of the crowd by what it will send. One
// in ten has a second, on the cost of its writes, and one in fifty a shadow.
func (d *Set) LimitsOf(rank int) []*tollgatev1.Limit {
	if !d.Limited(rank) {
		return nil
	}
	if d.s.Data.PriceList {
		bucket, month := sold(d.plan(rank))
		for _, own := range d.ownLimits(rank) {
			if own.Month {
				month = own
			} else {
				bucket = own
			}
		}
		return []*tollgatev1.Limit{NamedLimit(d.Tenant(rank), bucket), NamedLimit(d.Tenant(rank), month)}
	}
	if d.s.Data.Plans != nil {
		plan := d.plan(rank)
		all := []*tollgatev1.Limit{NamedLimit(d.Tenant(rank), scenario.Limit{Name: "api", Limit: plan, Window: time.Second})}
		if long := d.s.Data.LongLimit; long > 0 {
			all = append(all, NamedLimit(d.Tenant(rank), scenario.Limit{Name: "long", Limit: plan * scenario.Number(long.Seconds()), Window: long}))
		}
		return all
	}
	window, _ := time.ParseDuration(d.s.Data.Windows.Picker()(spread(rank, 5)))
	rate, use := d.peak(rank), d.s.Data.Use
	units := max(smallest, rate*window.Seconds()/float64(use[0]+(use[1]-use[0])*scenario.Number(spread(rank, 7))))
	if d.Over(rank) {
		units = rate * min(window, d.s.Duration).Seconds() * tightness(rank)
	}
	limit := func(name string, units float64, window time.Duration) *tollgatev1.Limit {
		return &tollgatev1.Limit{Tenant: d.Tenant(rank), Name: name, Limit: uint64(math.Ceil(units)), WindowSeconds: uint32(window.Seconds())}
	}
	all := []*tollgatev1.Limit{limit("api", units, window)}
	switch extra := spread(rank, 11); {
	case extra < 0.1:
		writes := limit("writes", 5*max(smallest, rate*60), time.Minute)
		writes.Method, writes.PathPrefix, writes.Cost = "POST", "/v1/", 5
		all = append(all, writes)
	case extra < 0.12:
		trial := limit("trial", max(1, units/10), window)
		trial.Shadow = true
		all = append(all, trial)
	}
	return all
}

// peak is the most calls a second that a tenant of the crowd sends.
func (d *Set) peak(rank int) float64 { return d.s.Traffic.Peak(wan.Regions...) * d.Share(rank) }

// tightness is the limit of a tenant that is over it, as a share of what the tenant sends.
func tightness(rank int) float64 { return 0.2 + 0.5*spread(rank, 7) }

// Samples names two tenants of the crowd whose spending is worth a chart: the
// busiest that keeps within its limit, and the busiest that does not.
func (d *Set) Samples() (ids []string) {
	for _, over := range []bool{false, true} {
		for rank := range d.tenants {
			if d.Limited(rank) && d.Over(rank) == over {
				ids = append(ids, d.Tenant(rank))
				break
			}
		}
	}
	return ids
}
