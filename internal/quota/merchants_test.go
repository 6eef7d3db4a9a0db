package quota_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// This file plays merchants who burst and never retry. It counts the calls that one central limiter would allow.

var (
	merchantRows  = flag.String("merchants", "", "play the rows of TestMerchants that match this, such as 'cron/100:1s/2$'")
	merchantSeed  = flag.Uint64("merchant-seed", 1, "the seed of their sizes, periods and regions")
	merchantCount = flag.Int("merchant-count", 20, "how many merchants each row has")
	merchantTrace = flag.Bool("merchant-refusals", false, "print the account, time and region of each refusal")
)

// A product is a limit as it is sold. It is a window if its burst is zero.
type product bucket

var products = []product{
	{25, 1, 0}, {100, 1, 0}, {1000, 1, 0}, {500, 10, 0}, {600, 60, 0}, {3000, 60, 0}, {2000, 120, 0},
	{100, 1, 200}, {100, 1, 300}, {100, 1, 1000}, {10, 1, 50}, {60, 60, 60},
}

func (p product) String() string {
	return strings.TrimSuffix(fmt.Sprintf("%d:%ds+%d", p.limit, p.seconds, p.burst), "+0")
}

// most returns the largest burst that is within the limit.
func (p product) most() float64 { return float64(cmp.Or(p.burst, p.limit)) }

// recovery returns how long after any burst the limit is whole again.
func (p product) recovery() time.Duration { return seconds(p.most() / bucket(p).rate()) }

func (p product) window() time.Duration {
	if p.burst != 0 {
		return time.Second
	}
	return time.Duration(p.seconds) * time.Second
}

// central returns an exact limiter, which must be given calls in order of time.
func (p product) central() func(time.Duration) bool {
	if p.burst != 0 {
		return (&centralBucket{bucket: bucket(p)}).take
	}
	spent := map[time.Duration]int{}
	return func(at time.Duration) bool {
		spent[at/p.window()]++
		return spent[at/p.window()] <= p.limit
	}
}

// A column is a kind of call that is counted apart.
type column int

const (
	firstBurst column = iota // of a newcomer, or after a move
	secondBurst
	laterBursts
	steadyCalls
	uncounted
)

// A script is the calls of one merchant.
type script struct {
	*rand.Rand
	product
	home  int
	calls []scriptedCall
}

type scriptedCall struct {
	at               time.Duration
	merchant, region int
	column           column
}

const (
	opensAt    = 5 * time.Second
	burstsEach = 8
	// dyingRegion is killed in the rows of orphans.
	dyingRegion = 2
)

func (s *script) between(low, high float64) float64 { return low + (high-low)*s.Float64() }

func (s *script) away() int { return (s.home + 1 + s.IntN(regions-1)) % regions }

// times returns when the merchant's bursts begin. Each finds the limit whole.
func (s *script) times() (all []time.Duration) {
	at, pause := opensAt+seconds(s.between(0, 20+s.window().Seconds())), s.between(8, 40)
	for range burstsEach {
		all = append(all, at)
		at += s.recovery() + seconds(pause*s.between(1, 1.3))
	}
	return all
}

// send adds the nth burst in a place: a part of the limit, spread over some regions and over up to so many seconds.
func (s *script) send(nth int, at time.Duration, part, longest float64, to ...int) {
	lasts := longest * s.Float64() * s.Float64()
	for range int(part * s.most()) {
		s.calls = append(s.calls, scriptedCall{at: at + seconds(s.between(0, lasts)), region: to[s.IntN(len(to))], column: min(column(nth), laterBursts)})
	}
}

// trickle adds random calls at a part of the limit's rate. They count from some time on.
func (s *script) trickle(part float64, countFrom, end time.Duration, to ...int) {
	for at := opensAt; at < end; at += seconds(s.ExpFloat64() / part / bucket(s.product).rate()) {
		c := scriptedCall{at: at, region: to[s.IntN(len(to))], column: steadyCalls}
		if at < countFrom {
			c.column = uncounted
		}
		s.calls = append(s.calls, c)
	}
}

// besideSteadyCalls adds bursts at home and steady calls in some regions, which together come to 80% of the limit at most.
func (s *script) besideSteadyCalls(steady float64, to ...int) {
	times := s.times()
	for i, at := range times {
		s.send(i, at, s.between(0.3, 0.8-steady), 0.5, s.home)
	}
	s.trickle(steady, times[1], times[burstsEach-1]+time.Second, to...)
}

// diesAt returns when the orphans' region is killed. The seed chooses the point of the window.
func (p product) diesAt(seed uint64) time.Duration {
	return 30*time.Second + 2*p.window() + seconds(rand.New(rand.NewPCG(seed, 2)).Float64()*p.window().Seconds())
}

// A habit is a kind of merchant.
type habit struct {
	name  string
	write func(s *script, seed uint64)
}

var habits = []habit{
	{"cron", func(s *script, _ uint64) { // starts as a window does
		every := (s.recovery() + seconds(s.between(8, 40))).Truncate(s.window())
		for i := range burstsEach {
			s.send(i, time.Duration(i+1)*every, s.between(0.3, 0.8), 0.1, s.home)
		}
	}},
	{"fan-out", func(s *script, _ uint64) {
		for i, at := range s.times() {
			s.send(i, at, s.between(0.15, 0.8), 1, s.home)
		}
	}},
	{"ninety", func(s *script, _ uint64) {
		for i, at := range s.times() {
			s.send(i, at, 0.9, 0.1, s.home)
		}
	}},
	{"batch", func(s *script, _ uint64) {
		s.besideSteadyCalls(s.between(0.02, 0.2), []int{s.away(), s.away(), s.away(), s.away()}[s.IntN(4):]...)
	}},
	{"batch-amid", func(s *script, _ uint64) { s.besideSteadyCalls(0.1, s.Perm(regions)...) }},
	{"long-batch", func(s *script, _ uint64) { // runs at up to 70% of the rate for up to 20 s, beside steady calls
		times := s.times()
		for i, at := range times {
			at += time.Duration(i) * 20 * time.Second
			for end, gap := at+seconds(s.between(2, 20)), seconds(1/s.between(0.4, 0.7)/bucket(s.product).rate()); at < end; at += gap {
				s.calls = append(s.calls, scriptedCall{at: at, region: s.home, column: min(column(i), laterBursts)})
			}
		}
		s.trickle(0.1, times[2], s.calls[len(s.calls)-1].at, s.away(), s.away())
	}},
	{"busy-home", func(s *script, _ uint64) { s.besideSteadyCalls(s.between(0.02, 0.3), s.home) }},
	{"mover", func(s *script, _ uint64) {
		moves, next := 2+s.IntN(3), s.away()
		for i, at := range s.times() {
			if i < moves {
				s.send(i, at, s.between(0.3, 0.8), 0.5, s.home)
			} else {
				s.send(i-moves, at, s.between(0.3, 0.8), 0.5, next)
			}
		}
	}},
	{"roamer", func(s *script, _ uint64) { // each burst goes to any of a few regions
		among, largest := s.Perm(regions)[:2+s.IntN(regions-1)], s.between(0.15, 0.8)
		for i, at := range s.times() {
			s.send(i, at, largest*s.between(0.7, 1), 0.5, among[s.IntN(len(among))])
		}
	}},
	{"everywhere", func(s *script, _ uint64) {
		among := s.Perm(regions)[:min(2+s.IntN(2*regions), regions)]
		for i, at := range s.times() {
			s.send(i, at, s.between(0.3, 0.8), 0.5, among...)
		}
	}},
	{"declared", func(s *script, _ uint64) { // has steady calls elsewhere, which must not take its home's part
		times := s.times()
		for i, at := range times {
			s.send(i, at, s.between(0.6, 0.8), 0.5, s.home)
		}
		if s.IntN(2) == 0 {
			s.trickle(s.between(0.02, 0.1), times[1], times[burstsEach-1], s.away(), s.away())
		}
	}},
	{"orphan", func(s *script, seed uint64) { // is steady, and counts from 10 s after its region dies
		dies := s.diesAt(seed)
		s.trickle(s.between(0.1, 0.8), dies+10*time.Second, dies+30*time.Second+s.window(), dyingRegion)
	}},
}

// A row is some merchants of one kind, in a world of their own.
type row struct {
	habit
	product
	gates int

	within, allowed [uncounted + 1]int
	counts
}

func (r *row) String() string { return fmt.Sprintf("%s/%v/%d", r.name, r.product, r.gates) }

func (r *row) percent(c column) float64 { return 100 * float64(r.allowed[c]) / float64(r.within[c]) }

// play fills in the row's figures. It panics if a limit is exceeded.
func (r *row) play(merchants int, seed uint64) {
	w := newWorld(r.gates, &tuning.Default, seed)
	w.runTo(time.Second)
	var calls []scriptedCall
	var accounts []uint32
	var audits []func(time.Duration) bool
	byTime := func(a, b scriptedCall) int { return cmp.Compare(a.at, b.at) }
	for i := range merchants {
		s := &script{Rand: rand.New(rand.NewPCG(seed, uint64(i*1e6+r.limit+r.burst))), product: r.product, home: i % regions}
		r.write(s, seed)
		slices.SortStableFunc(s.calls, byTime)
		isWithin := r.central()
		for _, c := range s.calls {
			if c.merchant = i; !isWithin(c.at) {
				c.column = uncounted
			}
			calls = append(calls, c)
		}
		terms := account.TermsOf(&tollgatev1.Limit{Limit: uint64(r.limit), WindowSeconds: uint32(r.seconds), Burst: uint64(r.burst)})
		if r.name == "declared" {
			terms.Home = fmt.Sprint("r", s.home)
		}
		accounts, audits = append(accounts, w.create(terms)), append(audits, r.central())
	}
	if r.name == "orphan" {
		w.after(r.diesAt(seed)-w.now, func() { w.kill(dyingRegion) })
	}
	slices.SortStableFunc(calls, byTime)
	for _, c := range calls {
		if w.runTo(c.at); len(w.gates[c.region]) == 0 {
			c.region = 0
		}
		r.within[c.column]++
		g := w.gates[c.region][w.rand.IntN(r.gates)]
		g.call(accounts[c.merchant], func(o grant.Outcome) {
			if err := g.Table.Check(accounts[c.merchant]); err != nil {
				panic(err)
			}
			if o != grant.Paid {
				if *merchantTrace {
					fmt.Printf("%d %.3f r%d is refused in column %d, and the regions have %.1f\n", accounts[c.merchant], w.now.Seconds(), c.region, c.column, w.callsInHand(accounts[c.merchant]))
				}
				return
			}
			if r.allowed[c.column]++; !audits[c.merchant](w.now) {
				panic(fmt.Sprintf("%v was overspent at %v, with seed %d", r, w.now, seed))
			}
		})
	}
	w.runTo(w.now + time.Second)
	r.counts = w.counts()
}

// callsInHand returns what each region's gates have of an account's open window.
func (w *world) callsInHand(id uint32) (calls [regions]float64) {
	terms := w.Ledger.Account(id)
	for region, gates := range w.gates {
		for _, g := range gates {
			g.Holder.Answer(new(nodev1.Survey), g.Now()) // which tells the table the time
			calls[region] += float64(g.Table.Holding(id, terms.Period.At(w.time())).Units) / float64(terms.Cost)
		}
	}
	return calls
}

// playMerchants plays the rows whose names match a pattern.
func playMerchants(pattern string, merchants int, seed uint64) (rows []*row) {
	var running errgroup.Group
	running.SetLimit(runtime.GOMAXPROCS(0))
	chosen := regexp.MustCompile(pattern)
	for _, h := range habits {
		for _, p := range products {
			for _, gates := range []int{1, 2, 12, 40} {
				if r := (&row{habit: h, product: p, gates: gates}); chosen.MatchString(r.String()) {
					rows = append(rows, r)
					running.Go(func() error { r.play(merchants, seed); return nil })
				}
			}
		}
	}
	_ = running.Wait() // no row returns an error
	return rows
}

// TestMerchants prints the figures to tune by:
//
//	go test ./internal/quota -v -run 'TestMerchants$' -merchants 'batch/.*/2$' -merchant-seed 7
func TestMerchants(t *testing.T) {
	if *merchantRows == "" {
		t.Skip("all of its rows take minutes, so it plays only those that -merchants names")
	}
	fmt.Printf("%-28s%9s%9s%9s%9s%9s%9s%9s\n", "habit/limit+burst/gates", "first", "second", "later", "steady", "region", "world", "log")
	for _, r := range playMerchants(*merchantRows, *merchantCount, *merchantSeed) {
		line := fmt.Sprintf("%-28v", r)
		for c := range uncounted {
			line += strings.Replace(fmt.Sprintf("%9.3f", r.percent(c)), "NaN", "  -", 1)
		}
		fmt.Printf("%s%9d%9d%9d\n", line, r.regionRecords, r.worldRecords, r.logRecords)
	}
}
