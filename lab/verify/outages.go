package verify

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tollgate/tollgate/lab/record"
)

// outage is the time from a fault to its repair.
type outage struct {
	verb   string
	target string
	undo   string // the verb that repairs it
	mine   bool   // it struck the gate itself
	from   int64
	struck int64        // when the fault itself was done
	repair record.Fault // begins never, if there was none
}

// undo gives the repair of each harm. Any other verb is over once it is done.
var undo = map[string]string{
	"kill": "start", "stop": "start", "wipe": "start", "restore": "start", "damage": "start", "upgrade": "start", "downgrade": "start", "retire": "start",
	"pause": "resume", "starve": "resume", "throttle": "resume", "stall": "resume",
	"cut": "heal", "cut-in": "heal", "cut-out": "heal", "slow": "heal", "delay": "heal",
}

func regionOf(name string) string {
	region, _, _ := strings.Cut(name, "/")
	return region
}

func newGate(name string, faults []record.Fault) *gate {
	g := &gate{name: name, region: regionOf(name), sightings: map[sightingKey]*sighting{}, timeline: map[int64]moment{}}
	for _, f := range slices.SortedFunc(slices.Values(faults), func(a, b record.Fault) int { return cmp.Compare(a.Began, b.Began) }) {
		if len(f.Targets) == 0 || slices.Contains(f.Targets, "all") {
			f.Targets = []string{g.region}
		}
		for _, target := range f.Targets {
			if regionOf(target) == g.region {
				g.suffer(f, target)
			}
		}
	}
	return g
}

func (g *gate) suffer(f record.Fault, target string) {
	mine := target == g.name || target == g.region
	switch f.Verb {
	case "start", "resume", "heal":
		if mine && f.Verb == "start" {
			g.starts = append(g.starts, f.Began)
		}
		for i, o := range g.outages {
			covers := o.target == target || target == g.region || o.target == g.region && o.mine == mine
			if covers && o.undo == f.Verb && o.repair.Began == never {
				g.outages[i].repair = f
			}
		}
		return
	case "rush", "finish", "weigh":
		return // they harm nothing, so they excuse nothing
	case "wipe", "restore":
		mine = target == g.name // aimed at a region, they strike only its keepers
	case "save", "stall":
		mine = false
	case "delay":
		mine = false // it slows one link, and both of its ends still reach a majority
	}
	o := outage{f.Verb, target, undo[f.Verb], mine, f.Began, f.Done, f}
	if o.undo != "" {
		o.repair = record.Fault{Began: never, Done: never}
	}
	g.outages = append(g.outages, o)
}

// returns says when, before a time, the gate was last started after being
// down, and when any node of its region was.
func (g *gate) returns(before int64) (gate, node int64) {
	for i := range g.outages {
		if o := &g.outages[i]; o.undo == "start" && o.repair.Began < before {
			if node = max(node, o.repair.Began); o.mine {
				gate = max(gate, o.repair.Began)
			}
		}
	}
	return gate, node
}

// downs reports whether the fault has struck the gate itself, and was not repaired 2 s before.
func (o outage) downs(at int64) bool { return o.mine && o.from <= at && at-grace <= o.repair.Done }

func (g *gate) down(at int64) bool {
	return slices.ContainsFunc(g.outages, func(o outage) bool { return o.downs(at) })
}

// unreadyFor returns for how long from the first of some ticks the gate went on answering clients that had yet to find it ready,
// until that stopped or its next fault began.
func (g *gate) unreadyFor(ticks []int64) time.Duration {
	const longestGap = int64(500*time.Millisecond) / tick
	first, last, end := ticks[0], ticks[0], int64(never)
	for _, o := range g.outages {
		if o.from > first*tick {
			end = min(end, o.from)
		}
	}
	for _, t := range ticks {
		if t > last+longestGap || t*tick >= end {
			break
		}
		if g.timeline[t].unready > 0 {
			last = t
		}
	}
	return time.Duration((last - first) * tick)
}

// measure finds the gate's recoveries, and its stale answers outside outages.
func (g *gate) measure(r *Report) {
	ticks := slices.Sorted(maps.Keys(g.timeline))
	ends := make([]int64, len(g.outages))
	back := make([]int64, len(g.outages)) // the last tick in which a restart excuses the gate
	for i, o := range g.outages {
		ends[i], back[i] = never, never
		first, _ := slices.BinarySearch(ticks, o.repair.Done/tick)
		after := ticks[first:]
		if len(after) == 0 {
			continue
		}
		recovery := Recovery{Gate: g.name, Verb: o.repair.Verb, At: o.repair.Done, Never: true}
		until := after[len(after)-1]
		if k := slices.IndexFunc(after, func(t int64) bool { return g.timeline[t].decided > 0 }); k >= 0 {
			// A lease that outlived a short cut can still lapse just after the repair.
			until, ends[i], recovery.Never = after[k], after[k]*tick+grace, false
			if o.undo == "start" {
				back[i] = after[k] + 1
				recovery.Unready = g.unreadyFor(after[k:])
			}
		}
		if recovery.Took = time.Duration((until+1)*tick - o.repair.Done); o.mine {
			r.Recoveries = append(r.Recoveries, recovery)
		}
	}
	for t, m := range g.timeline {
		touched, down := false, false
		for i, o := range g.outages {
			touched = touched || o.from < (t+1)*tick && t*tick <= ends[i]
			down = down || t <= back[i] && (o.downs(t*tick) || o.downs((t+1)*tick))
		}
		r.Stale.Total += m.stale
		r.Stale.ByRegion[g.region] += m.stale
		if !touched {
			r.Stale.Untouched += m.stale
		}
		if !down {
			r.Stale.Up += m.stale
		}
	}
}
