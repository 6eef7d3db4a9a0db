// Package scenario reads the YAML files that describe a run of the lab: its
// data, its traffic, its changes, its faults and its bars. lab/scenario/README.md is the
// reference for their authors.
package scenario

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/flood"
	"github.com/tollgate/tollgate/lab/wan"
)

// A Scenario and its Seed settle everything that the lab does in a run.
type Scenario struct {
	Name     string        `yaml:"name"`
	About    string        `yaml:"about"`
	Seed     uint64        `yaml:"seed"`
	Duration time.Duration `yaml:"duration"`
	Align    time.Duration `yaml:"align"` // traffic begins at a multiple of it in Unix time
	// WarmUp is the time that the comparison with a central counter, and the cost of quota, leave out.
	WarmUp time.Duration `yaml:"warm_up"`
	Scale  float64       `yaml:"-"` // what Shrink has applied

	Cluster Cluster    `yaml:"cluster"`
	Clients Clients    `yaml:"clients"`
	Data    Data       `yaml:"data"`
	Mix     Mix        `yaml:"mix"`
	Traffic Phases     `yaml:"traffic"` // the crowd's
	Shape   Shape      `yaml:"shape"`   // the crowd's
	Tenants []Tenant   `yaml:"tenants"`
	Changes Changes    `yaml:"changes"`
	Faults  []Fault    `yaml:"faults"`
	Chaos   *Chaos     `yaml:"chaos"`
	Flood   flood.Kind `yaml:"flood"`
	Callers []Callers  `yaml:"callers"`
	Bars    []Bar      `yaml:"bars"`
	// CheckUsage has the run wait for usage to settle, which takes about a minute, and compare it with the record.
	// It shows calls that were lost or counted twice: in one run of plans, all 17,779,236 were counted. It is off because
	// of that wait. Turn it on for a change to usage, or to how nodes stop. See journal/decisions/usage.md.
	CheckUsage bool `yaml:"check_usage"`
	// BarsOn are further bars, for one network only.
	BarsOn map[wan.Profile][]Bar `yaml:"bars_on"`
	// BarsWithGates are further bars, for one number of gates in a region only.
	BarsWithGates map[int][]Bar `yaml:"bars_with_gates"`
}

// AllBars lists the bars that apply on the scenario's cluster.
func (s *Scenario) AllBars() []Bar {
	return slices.Concat(s.Bars, s.BarsOn[s.Cluster.WAN], s.BarsWithGates[s.Cluster.Gates])
}

// Skews reports whether the scenario needs a cluster whose clocks can be stepped.
func (s *Scenario) Skews() bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Do == cluster.Skew })
}

// Upgrades reports whether the scenario needs the next release.
func (s *Scenario) Upgrades() bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Do.Upgrades() }) ||
		s.Chaos != nil && slices.ContainsFunc(s.Chaos.Do, cluster.Verb.Upgrades)
}

// Cluster is the cluster to start, unless one is up already.
type Cluster struct {
	Gates   int         `yaml:"gates"`
	Keepers int         `yaml:"keepers"`
	WAN     wan.Profile `yaml:"wan"`
	// Fronts are in each region beside its gates, and clients call both alike.
	Fronts int `yaml:"fronts"`
	// Large, unless it is zero, is how many regions have so many gates and fronts. The others have one gate.
	Large int `yaml:"large"`
	// LogRetain is the bytes of log that keepers keep. With few, one that was away needs a snapshot.
	LogRetain Number `yaml:"log_retain"`
	// Cores is the most that each node uses, so that a flood fills it on any machine. Zero means no limit.
	Cores int `yaml:"cores"`
	// SessionsPerSecond is each tenant's allowance at each gate. Zero means the gate's default.
	SessionsPerSecond Number `yaml:"sessions_per_second"`
}

// The protocols in which clients can ask.
const (
	Stream = "stream"
	HTTP   = "http"
	Unix   = "unix"  // HTTP over a Unix socket, as to a sidecar
	Envoy  = "envoy" // ext_authz over gRPC
)

// Clients says how calls are sent.
type Clients struct {
	Protocol string        `yaml:"protocol"`
	Tick     time.Duration `yaml:"tick"`    // the least time between two sends of one client
	Timeout  time.Duration `yaml:"timeout"` // after which a call is given up

	// Stay has clients never move to another gate, so that a harmed gate goes on being asked and judged. That gain was
	// not measured. It is off because real clients do move. Turn it on to test what such a gate answers, as most
	// scenarios of faults do. See journal/decisions/off-by-default.md and lab/scenario/README.md.
	Stay bool `yaml:"stay"`

	Sessions string `yaml:"sessions"` // the protocol in which they are started and ended, if not the usual one

	// Library is further calls a second in each region, through the Go client. They show whether a real client's calls
	// fail: none of 124,000 did during an upgrade. It is off because those calls add to the load that a run measures. Set
	// it when a scenario promises that no call fails. See journal/decisions/upgrades.md.
	Library int `yaml:"library"`

	// Settle has them settle tickets as careless backends would, and record that, so that the verifier judges holds and open calls.
	// It is off because each ticket then takes a goroutine and a request. Set it for a few thousand tickets a second at most.
	// See journal/audits/record-with-settlement.md. With Excesses, some calls cost more than their estimates.
	Settle   bool `yaml:"settle"`
	Excesses bool `yaml:"excesses"`
}

// SessionProtocol returns how sessions are started and ended. By default that is over the stream if calls go
// that way, and otherwise over HTTP. A gate too old for the former is asked over HTTP in any case.
func (c Clients) SessionProtocol() string {
	switch {
	case c.Sessions != "":
		return c.Sessions
	case c.Protocol == Stream:
		return Stream
	}
	return HTTP
}

// GoClient is how callers ask if they use the Go client. The other way is HTTP.
const GoClient = "client"

// Callers are some applications that are alike. Each has its own connection to the first gate of a region.
type Callers struct {
	Name   string `yaml:"name"`
	Region string `yaml:"region"`
	With   string `yaml:"with"` // GoClient or HTTP
	Count  int    `yaml:"count"`
	Rate   Number `yaml:"rate"` // of each
}

// Data sizes the crowd: the tenants that have no name in the scenario.
type Data struct {
	Tenants  Number `yaml:"tenants"`
	Keys     Number `yaml:"keys"`
	Rules    Number `yaml:"rules"`
	Sessions Number `yaml:"sessions"`
	// Active is how many of the tenants send calls, if not all. The others have keys, rules and limits, and stay idle.
	Active Number `yaml:"active"`

	// Shadowed is the share of the crowd's rules that are shadow rules, drawn again at each edit. If it is
	// set, all tenants also have two shadow rules that match every call, a forbid and a permit.
	Shadowed Number `yaml:"shadowed"`

	SessionsIn Weights `yaml:"sessions_in"` // the regions that made them

	Limited Number   `yaml:"limited"` // the share of tenants that have a limit
	Over    Number   `yaml:"over"`    // the share of those that send more than it
	Use     []Number `yaml:"use"`     // the least and the most of their limit that the others send
	Windows Weights  `yaml:"windows"` // by length

	// Plans, if there are any, replace the four above. They are limits by the second, in rising order.
	// Every tenant has the least one of which it uses under PlanUse.
	Plans []Number `yaml:"plans"`
	// LongLimit, if set, is the window of a second limit that every tenant on a plan has. It is as large as
	// the plan would allow in that time, so it is never reached.
	LongLimit time.Duration `yaml:"long_limit"`
	// PriceList makes the plans like those of a real API. Each is one plan that its tenants are put on, with a token
	// bucket of PlanBurst and a limit on the calendar month that is never reached. The benchmark real has it. It is
	// off so that the benchmark plans stays comparable across commits. See journal/decisions/scale-lab.md.
	PriceList bool `yaml:"price_list"`
	// TightBuckets is the share of a price list's tenants that have a bucket of their own, which they exceed.
	TightBuckets Number `yaml:"tight_buckets"`
	// SmallMonths is the share that have a month of their own, of 1,000 to 100,000 calls. The busier of them spend it.
	SmallMonths Number `yaml:"small_months"`
}

// PlanBurst is the seconds of refill that a bucket of a price list holds.
const PlanBurst = 3

// PlanUse is the most of its plan that a tenant sends.
const PlanUse = 0.8

// Mix gives the share of calls, or of new sessions, that are out of the ordinary.
type Mix struct {
	Unknown  Number `yaml:"unknown"`  // calls with a key that never existed
	Dead     Number `yaml:"dead"`     // with one revoked or expired before the run
	Changed  Number `yaml:"changed"`  // with one that a change is about to touch, or just did
	Keyless  Number `yaml:"keyless"`  // with a JWT, or with no credential
	Sessions Number `yaml:"sessions"` // with a session
	Tokens   Number `yaml:"tokens"`   // with the highest version that their client has seen
	Hops     Number `yaml:"hops"`     // with a version or a session that was acknowledged, anywhere, an instant ago

	Ended      Number        `yaml:"ended"` // sessions that are ended, or expire, within seconds
	SessionTTL time.Duration `yaml:"session_ttl"`
}

// Tenant is a tenant with a name, or Count of them alike.
type Tenant struct {
	Name    string  `yaml:"name"`
	Count   Number  `yaml:"count"`
	Keys    Number  `yaml:"keys"`
	Rules   Number  `yaml:"rules"`
	Limits  []Limit `yaml:"limits"`
	Plan    bool    `yaml:"plan"`   // the limits are those of a plan, which has the tenant's name
	Parent  string  `yaml:"parent"` // the named tenant among whose members these are dealt
	Traffic Phases  `yaml:"traffic"`
	Shape   Shape   `yaml:"shape"`
	Bursts  []Burst `yaml:"bursts"`
	Calls   Variety `yaml:"calls"`

	// SizesUpTo has each tenant draw a size from 1 to this, by which its limits, its traffic and its bursts are all multiplied.
	SizesUpTo Number `yaml:"sizes_up_to"`
	// DeclaresHome puts each tenant with its first home region as its `home`. Otherwise the cluster has to learn it.
	DeclaresHome bool `yaml:"declares_home"`
}

// Limit is one limit of a named tenant.
type Limit struct {
	Name   string        `yaml:"name"`
	Limit  Number        `yaml:"limit"`
	Window time.Duration `yaml:"window"`
	Month  bool          `yaml:"month"` // in place of a window
	Burst  Number        `yaml:"burst"` // makes it a token bucket
	Wait   time.Duration `yaml:"wait"`  // its waitMs
	Shadow bool          `yaml:"shadow"`

	Per          string   `yaml:"per"`    // "key", "ip" or "attr:user"
	Global       bool     `yaml:"global"` // over all regions together, and not in each
	Path         string   `yaml:"path"`   // a pattern
	Methods      []string `yaml:"methods"`
	Cost         Number   `yaml:"cost"`
	CostFromCall bool     `yaml:"cost_from_call"`
	Meter        string   `yaml:"meter"`   // one of record.MeterNames
	Forever      bool     `yaml:"forever"` // a prepaid balance, in place of a limit and a window

	// Without Clients.Settle, the stream's clients settle each ticket at once, as a success that has cost 1.
	CostFromAnswer bool          `yaml:"cost_from_answer"`
	FreeOnFailure  bool          `yaml:"free_on_failure"`
	Open           bool          `yaml:"open"` // a limit on open calls, in place of a window
	Hold           time.Duration `yaml:"hold"`
}

// The kinds of change that operators make to the crowd.
const (
	RevokeKey = "revoke"
	PutKey    = "key"
	ExpireKey = "expire"
	EditRule  = "rule"
	EditLimit = "limit"
	Suspend   = "suspend"
	Keyless   = "keyless" // a change of the issuer, the anonymous tenant or a plan, or the revocation of a JWT
)

// Changes is what operators do during the run.
type Changes struct {
	Rate   Number  `yaml:"rate"`
	Kinds  Weights `yaml:"kinds"`
	Events []Event `yaml:"events"`
}

// Event is one atomic change to a named tenant.
type Event struct {
	At     time.Duration `yaml:"at"`
	Tenant string        `yaml:"tenant"`
	Revoke bool          `yaml:"revoke"` // all of its keys
	Limit  *Limit        `yaml:"limit"`
	Plan   []Limit       `yaml:"plan"`   // all the limits of the tenant's plan
	Join   string        `yaml:"join"`   // the tenant whose plan it moves to
	Parent *string       `yaml:"parent"` // empty for none
	Grant  *Grant        `yaml:"grant"`
}

// Fault is harm done at a set time.
type Fault struct {
	At     time.Duration `yaml:"at"`
	Do     cluster.Verb  `yaml:"do"`
	Target string        `yaml:"target"`
	Peer   string        `yaml:"peer"`
	By     time.Duration `yaml:"by"`     // the size of a skew, a delay or a throttle
	Weight uint32        `yaml:"weight"` // that a weigh gives its region
	For    time.Duration `yaml:"for"`    // then it is repaired; zero means after the run
	Times  int           `yaml:"times"`  // with as long again between them
}

// Chaos is a seeded series of rounds of harm, each repaired before the next.
type Chaos struct {
	Do      []cluster.Verb `yaml:"do"`
	Gap     time.Duration  `yaml:"gap"`     // the mean time between rounds
	For     time.Duration  `yaml:"for"`     // the mean length of a fault
	Regions int            `yaml:"regions"` // the most that one round harms
}

// Repairs names, for each harm, the verb that undoes it.
var Repairs = map[cluster.Verb]cluster.Verb{
	cluster.Kill: cluster.Start, cluster.Stop: cluster.Start,
	cluster.Wipe: cluster.Start, cluster.Restore: cluster.Start, cluster.Damage: cluster.Start,
	cluster.Upgrade: cluster.Start, cluster.Downgrade: cluster.Start,
	cluster.Pause: cluster.Resume, cluster.Starve: cluster.Resume, cluster.Throttle: cluster.Resume, cluster.Stall: cluster.Resume,
	cluster.Cut: cluster.Heal, cluster.CutIn: cluster.Heal, cluster.CutOut: cluster.Heal,
	cluster.Slow: cluster.Heal, cluster.Delay: cluster.Heal,
	cluster.Skew: cluster.Skew, // by zero
}
