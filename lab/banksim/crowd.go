package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
)

// A crowd is a sample of one of the lab's benchmarks, on so many gates in each region.
type crowd struct {
	scenario      string
	gates, every  int
	others        int // unless it is zero, every region but the first has so many gates
	seed          uint64
	below         float64 // unless it is zero, busier tenants are left out
	lasts, warmUp time.Duration
	fault         func(*run) // strikes at the end of the warm-up
}

// crowdResult has rates a second after the warm-up, scaled to the whole crowd.
type crowdResult struct {
	*run
	first, warm  admission
	calls, hops  float64
	turnsWithHop float64 // in the busiest region
	unavailable  float64
	slow         map[string]float64 // calls that wait for over slowAfter, by what for
	failed       []float64          // calls not paid in each tenth of a second, of tenants that keep within their limits
	records      map[string]float64
	messages     map[string]float64 // not scaled, since one carries many records
	rows         float64
	busiest      map[band]map[string]float64 // the calls, hops and records inside the first region
}

// A band is the tenants that send from so many calls a second to twice that.
type band struct {
	least   float64
	exceeds bool
}

func (res *crowdResult) note(t *tenant, kind string, seconds float64) {
	b := band{math.Exp2(math.Floor(math.Log2(t.rate))), t.exceeds()}
	if b.exceeds {
		b.least = 0
	}
	if res.busiest[b] == nil {
		res.busiest[b] = map[string]float64{}
	}
	res.busiest[b][kind] += t.weight / seconds
}

// slowAfter is what is left of 5 ms, once a call has had its turn.
const slowAfter = 3 * time.Millisecond

func (c crowd) play() (*crowdResult, error) {
	tenants, err := sample(c.scenario, c.every, c.seed)
	if err != nil {
		return nil, err
	}
	tenants = slices.DeleteFunc(tenants, func(t tenant) bool { return c.below > 0 && t.rate > c.below })
	gates := slices.Repeat([]int{cmp.Or(c.others, c.gates)}, regions)
	gates[0] = c.gates
	r := newRun(c.seed, gates, tenants)
	res := &crowdResult{run: r, busiest: map[band]map[string]float64{}, failed: make([]float64, c.lasts/(100*time.Millisecond)+1), slow: map[string]float64{}, records: map[string]float64{}, messages: map[string]float64{}}
	calls, seconds := r.draw(c.lasts), (c.lasts - c.warmUp).Seconds()
	owners, isMonth := make([]*tenant, r.log.ledger.NextID()), map[uint32]bool{}
	for i, ids := range r.accounts {
		for j, id := range ids {
			owners[id], isMonth[id] = &tenants[i], tenants[i].limits[j].period == month
		}
	}
	hopsAtHome := 0.0
	r.onAnswer = func(a arrival, ch *bank.Charge, hopped bool) {
		t := &tenants[a.tenant]
		if ch.Outcome != bank.Paid && ch.Outcome != bank.Reached && !t.exceeds() {
			res.failed[a.at/(100*time.Millisecond)] += t.weight
		}
		if a.at < c.warmUp {
			return
		}
		if res.calls += t.weight / seconds; a.region == 0 {
			res.note(t, "call", seconds)
		}
		if r.now-r.start-a.at > slowAfter {
			res.slow[map[bool]string{false: "bank", true: "edge"}[ch.Again]] += t.weight / seconds
		}
		if ch.Outcome == bank.Unavailable {
			res.unavailable += t.weight / seconds
		}
		if hopped {
			if res.hops += t.weight / seconds; a.region == 0 {
				hopsAtHome += t.weight / seconds
				res.note(t, "hop", seconds)
			}
		}
	}
	r.at(r.start+c.warmUp, func() {
		r.count = counts{}
		r.watch = func(from *process, _ string, mail bool, msg []byte) {
			res.messages[map[bool]string{false: "in regions", true: "mail"}[mail]] += 1 / seconds
			bank.Inspect(msg, mail, func(record bank.Record) {
				if record.Account == 0 {
					return
				}
				t := owners[record.Account]
				if res.records[record.Kind] += t.weight / seconds; from.region == 0 && !mail {
					res.note(t, record.Kind+map[bool]string{true: "/month"}[isMonth[record.Account]], seconds)
				}
			})
		}
		if c.fault != nil {
			c.fault(r)
		}
	})
	r.play(calls)
	res.first, res.warm = r.admitted(0, 10*time.Second, nil), r.admitted(c.warmUp, c.lasts, nil)
	res.warm.overMonth = r.admitted(0, c.lasts, nil).overMonth
	res.turnsWithHop = 1 - math.Exp(-hopsAtHome/float64(max(c.gates-1, 1))/1000)
	res.rows, res.messages["proposals"] = float64(r.count.rows*c.every)/seconds, float64(r.count.proposals)/seconds
	return res, nil
}

// exceeds reports whether a tenant sends more than its first limit's rate.
func (t *tenant) exceeds() bool {
	return t.rate > float64(t.limits[0].units)/t.limits[0].period.Seconds()
}

func (res *crowdResult) String() string {
	s := fmt.Sprintf("first 10 s %.3f%%, warm %.4f%%, over %.1f%%, over months %.1f%%, hops %.3f%% of calls and %.0f%% of turns, slow %.3f%% at the bank and %.3f%% at edges, 503s %.0f/s, log rows %.0f/s\n  records/s:",
		res.first.firstTry.percent(), res.warm.firstTry.percent(), res.warm.over.percent(), res.warm.overMonth.percent(),
		100*res.hops/res.calls, 100*res.turnsWithHop, 100*res.slow["bank"]/res.calls, 100*res.slow["edge"]/res.calls, res.unavailable, res.rows)
	for _, kind := range slices.Sorted(maps.Keys(res.records)) {
		s += fmt.Sprintf(" %s %.0f", kind, res.records[kind])
	}
	s += "\n  messages/s of the sample:"
	for _, kind := range slices.Sorted(maps.Keys(res.messages)) {
		s += fmt.Sprintf(" %s %.0f", kind, res.messages[kind])
	}
	return s
}

// byRate says which tenants are refused, and so where tuning can gain.
func (res *crowdResult) byRate(c crowd) (s string) {
	all := res.warm.firstTry.whole
	for least := 1.0; least < 2000; least *= 2 {
		in := func(t *tenant) bool { return t.rate >= least && t.rate < 2*least }
		first, warm := res.admitted(0, 10*time.Second, in), res.admitted(c.warmUp, c.lasts, in)
		s += fmt.Sprintf("  from %6.0f calls/s: first %7.3f%%, warm %8.4f%% (%.4f points of all), over %5.1f%%\n", least,
			first.firstTry.percent(), warm.firstTry.percent(), 100*(warm.firstTry.whole-warm.firstTry.part)/all, warm.over.percent())
	}
	return s + res.inBusiest()
}

// inBusiest says which tenants load the first region's bank, in thousands a second.
func (res *crowdResult) inBusiest() string {
	all := map[string]float64{}
	for _, kinds := range res.busiest {
		for kind, n := range kinds {
			all[kind] += n
		}
	}
	columns := slices.Sorted(maps.Keys(all))
	row := func(label string, kinds map[string]float64) string {
		for _, kind := range columns {
			label += fmt.Sprintf(" %*.0f", max(len(kind), 5), kinds[kind]/1000)
		}
		return label + "\n"
	}
	s := "  first region, 000/s"
	for _, kind := range columns {
		s += fmt.Sprintf(" %5s", kind)
	}
	s += "\n"
	for _, b := range slices.SortedFunc(maps.Keys(res.busiest), func(a, b band) int { return cmp.Compare(a.least, b.least) }) {
		if b.exceeds {
			s += row("  over their limits  ", res.busiest[b])
		} else {
			s += row(fmt.Sprintf("  from %6.0f calls/s", b.least), res.busiest[b])
		}
	}
	return s + row("  all                ", all)
}

// printFailover strikes one node of the busiest region, and counts the calls that fail for it.
func printFailover(c crowd) error {
	victims := []struct {
		name string
		is   func(*run, *process) bool
	}{
		{"nobody", func(*run, *process) bool { return false }},
		{"the bank", func(r *run, p *process) bool { return r.log.post(0).Bank.ID == p.self.ID }},
		{"its backup", func(r *run, p *process) bool { return p.role == gate && r.log.post(0).Lists(p.self.ID) }},
		{"the keeper", func(_ *run, p *process) bool { return p.role == keeper }},
		{"another gate", func(r *run, p *process) bool {
			return p.role == gate && r.log.post(0).Bank.ID != p.self.ID && !r.log.post(0).Lists(p.self.ID)
		}},
	}
	var rows []func() string
	for i, v := range victims {
		for _, verb := range []string{"killed", "paused", "stopped"}[:min(1+2*i, 3)] {
			rows = append(rows, func() string {
				c, takeover := c, time.Duration(0)
				c.fault = func(r *run) {
					p, tenure, struck := r.some(func(p *process) bool { return p.region == 0 && v.is(r, p) }), r.log.post(0).Tenure, r.now
					switch {
					case p == nil:
					case verb == "killed":
						p.kill(false)
					case verb == "paused":
						p.pause(5*time.Second, true)
					default:
						p.stop(time.Minute, func(bool) {})
					}
					r.every(10*time.Millisecond, func() {
						if takeover == 0 && r.log.post(0).Tenure != tenure {
							takeover = r.now - struck
						}
					})
				}
				res, err := c.play()
				if err != nil {
					return err.Error()
				}
				line := fmt.Sprintf("%-12s %-7s takeover %-6v failed in each second:", v.name, verb, takeover)
				sum := 0.0
				for second := range slices.Chunk(res.failed[c.warmUp/(100*time.Millisecond):len(res.failed)-1], 10) {
					failed := 0.0
					for _, n := range second {
						failed += n
					}
					line, sum = line+fmt.Sprintf(" %6.0f", failed), sum+failed
				}
				return line + fmt.Sprintf(", in all %.0f", sum)
			})
		}
	}
	printRows(rows)
	return nil
}
