package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/flood"
	"github.com/tollgate/tollgate/lab/wan"
)

// Crowd is the name under which the unnamed tenants are reported.
const Crowd = "crowd"

// UsualRegions is where traffic arrives unless a phase says otherwise.
var UsualRegions = Weights{"us-east": 40, "us-west": 20, "eu-west": 20, "ap-south": 10, "ap-east": 10}

// usualChaos is a fixed list, so that a new kind of fault does not change what a seed plays.
var usualChaos = []cluster.Verb{
	cluster.Cut, cluster.CutIn, cluster.CutOut, cluster.Kill, cluster.Pause, cluster.Restore, cluster.Slow, cluster.Stop, cluster.Wipe,
}

var usualKinds = Weights{RevokeKey: 35, PutKey: 25, ExpireKey: 5, EditRule: 25, EditLimit: 9, Suspend: 1}

// Parse reads a scenario. It gets a new seed unless it names one.
func Parse(name string, text []byte) (*Scenario, error) {
	s := &Scenario{
		Name: name, Seed: 1 + rand.Uint64N(1e12), Scale: 1,
		Cluster: Cluster{Gates: 1, Keepers: 1, WAN: wan.Normal},
		Clients: Clients{Protocol: Stream, Tick: 250 * time.Microsecond, Timeout: 5 * time.Second},
		Data:    Data{Tenants: 100, Keys: 10_000, Rules: 250, Limited: 0.8, Over: 0.02, Use: []Number{0.05, 0.8}},
		Mix: Mix{
			Unknown: 0.01, Dead: 0.005, Changed: 0.002, Sessions: 0.2, Tokens: 0.3, Hops: 0.0002,
			Ended: 0.04, SessionTTL: 15 * time.Minute,
		},
	}
	if err := config.Decode(text, s); err != nil {
		return nil, fmt.Errorf("scenario %s: %w", name, err)
	}
	s.fill()
	return s, s.Validate()
}

func (s *Scenario) fill() {
	if s.Data.Windows == nil {
		s.Data.Windows = Weights{"1s": 10, "1m": 70, "1h": 20}
	}
	if s.Data.SessionsIn == nil {
		s.Data.SessionsIn = UsualRegions
	}
	if s.Changes.Kinds == nil {
		s.Changes.Kinds = usualKinds
	}
	for _, ps := range s.allTraffic() {
		ps.inherit()
	}
	s.Shape.fill()
	for i := range s.Tenants {
		t := &s.Tenants[i]
		t.Shape.fill()
		t.Count, t.Keys = cmp.Or(t.Count, 1), cmp.Or(t.Keys, 100)
		t.SizesUpTo = cmp.Or(t.SizesUpTo, 1)
		for j := range t.Limits {
			t.Limits[j].Name = cmp.Or(t.Limits[j].Name, "api")
		}
	}
	for _, e := range s.Changes.Events {
		if e.Limit != nil {
			e.Limit.Name = cmp.Or(e.Limit.Name, "api")
		}
		for i := range e.Plan {
			e.Plan[i].Name = cmp.Or(e.Plan[i].Name, "api")
		}
	}
	if c := s.Chaos; c != nil {
		c.Gap, c.For, c.Regions = cmp.Or(c.Gap, 4*time.Second), cmp.Or(c.For, 4*time.Second), cmp.Or(c.Regions, 2)
		if c.Do == nil {
			c.Do = usualChaos
		}
	}
}

// chaosVerbs lists the harms that can be repaired and need no size.
func chaosVerbs() []cluster.Verb {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(Repairs)), cluster.Verb.Sized)
}

// Validate reports everything that is wrong with the scenario.
func (s *Scenario) Validate() error {
	var f flaws
	f.require(s.Duration > 0, "duration: say how long the traffic lasts, as in 1m")
	f.require(s.Scale > 0, "the scale must be above zero")
	f.require(s.Cluster.Gates > 0 && s.Cluster.Keepers > 0, "cluster: each region needs a gate and a keeper")
	f.add(s.Cluster.WAN.Validate())
	f.oneOf("clients.sessions", s.Clients.SessionProtocol(), Stream, HTTP)
	f.oneOf("protocol", s.Clients.Protocol, Stream, HTTP, Unix, Envoy)
	f.require(s.Clients.Tick > 0 && s.Clients.Timeout > 0, "clients: tick and timeout must be above zero")
	f.require(s.WarmUp >= 0 && s.WarmUp < max(s.Duration, 1), "warm_up must end within the run")
	f.data(s)
	f.shape(s.Shape)
	for _, ps := range s.allTraffic() {
		f.phases(ps)
	}
	f.tenants(s)
	f.settling(s)
	f.faults(s)
	f.require(s.Flood == "" || slices.Contains(flood.Kinds, s.Flood), "there is no flood called %q: choose from %v", s.Flood, flood.Kinds)
	for _, c := range s.Callers {
		f.oneOf("callers.region", c.Region, wan.Regions...)
		f.oneOf("callers.with", c.With, GoClient, HTTP)
		f.require(c.Name != "" && c.Count > 0 && c.Rate > 0, "callers: each entry needs a name, a count and a rate")
	}
	for network := range s.BarsOn {
		f.add(network.Validate())
	}
	for _, bar := range s.AllBars() {
		_, err := bar.Parse()
		f.add(err)
	}
	if err := errors.Join(f...); err != nil {
		return fmt.Errorf("scenario %s: %w", s.Name, err)
	}
	return nil
}

type flaws []error

func (f *flaws) add(err error) { *f = append(*f, err) }

func (f *flaws) require(ok bool, format string, args ...any) {
	if !ok {
		f.add(fmt.Errorf(format, args...))
	}
}

func (f *flaws) oneOf(what, name string, choices ...string) {
	f.require(slices.Contains(choices, name), "there is no %s called %q: choose from %v", what, name, choices)
}

func (f *flaws) weights(what string, w Weights, choices ...string) {
	var sum Number
	for name, n := range w {
		sum += n
		f.oneOf(what, name, choices...)
	}
	f.require(sum > 0, "give at least one %s a weight above zero", what)
}

func (f *flaws) data(s *Scenario) {
	d, m := s.Data, s.Mix
	f.require(d.Tenants >= 1 && d.Keys >= 4*d.Tenants && d.Keys <= 1e9, "data: have a tenant or more, four keys or more for each, and at most 1000M keys")
	f.require(len(d.Use) == 2 && 0 < d.Use[0] && d.Use[0] <= d.Use[1], "data: write use as a range, like [5%%, 80%%]")
	f.require(m.Unknown+m.Dead+m.Changed+m.Keyless+m.Sessions+m.Hops <= 1, "mix: unknown, dead, changed, keyless, sessions and hops add up to over 100%%")
	f.require(m.SessionTTL >= time.Second, "mix: session_ttl must be a second or more")
	f.require(slices.IsSorted(d.Plans), "data: write the plans in rising order")
	f.require(d.Active <= d.Tenants, "data: more tenants are active than there are")
	f.require(!d.PriceList || d.Plans != nil, "data: price_list needs plans")
	f.require(d.PriceList || d.TightBuckets+d.SmallMonths == 0, "data: tight_buckets and small_months need price_list")
	f.require(d.LongLimit == 0 || d.Plans != nil && d.LongLimit >= time.Second, "data: long_limit is a window, as in 24h, and needs plans")
	f.weights("region", d.SessionsIn, wan.Regions...)
	f.weights("window", d.Windows, "1s", "10s", "1m", "1h", "24h")
	f.weights("kind of change", s.Changes.Kinds, append(slices.Sorted(maps.Keys(usualKinds)), Keyless)...)
	f.require(m.Keyless > 0 || s.Changes.Kinds[Keyless] == 0, "changes: the kind keyless needs some keyless calls in the mix")
}

func (f *flaws) phases(ps Phases) {
	for i, p := range ps {
		f.require(p.For > 0 || p.For == 0 && i == len(ps)-1 && !p.Ramp, "traffic: a ramp, and every phase but the last, needs a `for`")
		f.weights("region", p.Regions, wan.Regions...)
	}
}

// A name such as "row/column" puts the tenant's bars in a table.
var tenantName = regexp.MustCompile(`^[a-z][a-z0-9-]{0,30}(/[a-z0-9-]{1,30})?$`)

func (f *flaws) tenants(s *Scenario) {
	var names []string
	limit := func(l Limit) {
		f.require((l.Month || l.Forever || l.Open) != (l.Window >= time.Second) && l.Window%time.Second == 0,
			"limit %s: give it a window of whole seconds, as in 1m, or else `month: true`, `forever: true` or `open: true`", l.Name)
		f.meter(s, l)
		f.holds(s, l)
	}
	for _, t := range s.Tenants {
		f.require(tenantName.MatchString(t.Name) && t.Name != Crowd && !slices.Contains(names, t.Name),
			"tenant %q: give it a short name of its own, in lower case", t.Name)
		f.require(t.Count >= 1 && t.Keys >= 1 && t.SizesUpTo >= 1, "tenant %s: count, keys and sizes_up_to must be 1 or more", t.Name)
		f.require(!slices.ContainsFunc(t.Traffic, func(p Phase) bool { return *p.Sessions > 0 }),
			"tenant %s: only the crowd makes sessions during the run", t.Name)
		f.require(t.SizesUpTo == 1 || !t.Plan, "tenant %s: tenants that share a plan cannot differ in size", t.Name)
		names = append(names, t.Name)
		f.parent(s, t.Parent)
		f.shape(t.Shape)
		f.variety(t.Name, t.Calls)
		for _, b := range t.Bursts {
			f.require(b.Calls >= 1 && b.Within >= 0 && b.Gap >= 0 && 0 <= b.At && b.At+b.Within < s.Duration,
				"tenant %s: the burst at %v needs some calls, and a time within the run", t.Name, b.At)
			f.require(b.Least <= b.Calls && b.Every >= 0, "tenant %s: the burst at %v has a `least` above its calls, or a negative `every`", t.Name, b.At)
			f.require(b.Over == 0 || b.Over > 0 && b.Gap == 0, "tenant %s: give the burst at %v a gap or a time to be spread over, and not both", t.Name, b.At)
		}
		for _, l := range t.Limits {
			limit(l)
		}
	}
	for _, e := range s.Changes.Events {
		f.oneOf("tenant", e.Tenant, names...)
		f.require(e.At < s.Duration && (e.Revoke || e.Limit != nil || e.Plan != nil || e.Join != "" || e.Parent != nil || e.Grant != nil),
			"the event at %v needs a `revoke`, a `limit`, a `plan`, a `join`, a `parent` or a `grant`, and a time within the run", e.At)
		if f.grant(e.Grant); e.Parent != nil {
			f.parent(s, *e.Parent)
		}
		hasPlan := func(t Tenant) bool { return t.Name == e.Join && t.Plan }
		f.require(e.Join == "" || slices.ContainsFunc(s.Tenants, hasPlan), "the event at %v joins %q, which is not a tenant with `plan: true`", e.At, e.Join)
		for _, l := range e.Plan {
			limit(l)
		}
		if e.Limit != nil {
			limit(*e.Limit)
		}
	}
}

func (f *flaws) faults(s *Scenario) {
	targets := append([]string{cluster.All, cluster.Leader, cluster.LeaderRegion, cluster.AllKeepers, cluster.AllGates}, wan.Regions...)
	for _, fault := range s.Faults {
		region, _, _ := strings.Cut(fault.Target, "/")
		f.oneOf("target", region, targets...)
		f.require(slices.Contains(cluster.Verbs, fault.Do), "there is no fault called %q: choose from %v", fault.Do, cluster.Verbs)
		f.require(fault.By == 0 || fault.Do.Sized(), "a %s takes no `by`", fault.Do)
		f.require(fault.By > 0 || !fault.Do.Sized() || fault.Do == cluster.Skew, "the %s at %v needs a `by` above zero, as in 20ms", fault.Do, fault.At)
		f.require(fault.At < s.Duration, "the fault at %v comes after the run", fault.At)
		f.require(fault.For == 0 || Repairs[fault.Do] != "", "nothing undoes a %s, so it takes no `for`", fault.Do)
		f.require(fault.Times <= 1 || fault.For > 0, "the fault at %v needs a `for` to be repeated", fault.At)
	}
	if c := s.Chaos; c != nil {
		f.require(len(c.Do) > 0 && c.Gap > 0 && c.For > 0 && c.Regions > 0 && c.Regions <= len(wan.Regions),
			"chaos: give it something to do, times above zero, and 1 to %d regions", len(wan.Regions))
		for _, verb := range c.Do {
			f.require(slices.Contains(chaosVerbs(), verb), "chaos cannot %q: choose from %v", verb, chaosVerbs())
		}
	}
}
