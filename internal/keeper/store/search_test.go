package store

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/keeper/fair"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
	compiler "github.com/tollgate/tollgate/internal/policy/rules"
	"github.com/tollgate/tollgate/internal/sys/procs"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// The search ages a state with random operations, each of the largest size that its estimate allows, and keeps the worst entry of each kind.
// At full size it takes some minutes, and judges times too:
//
//	go test ./internal/keeper/store -run TestNoAcceptedEntry -v -timeout 1h -search.tenants 120000 -search.rounds 4
var (
	searchTenants = flag.Int("search.tenants", 0, "how many tenants the search for costly entries has; by default a few hundred, and times are not judged")
	searchRounds  = flag.Int("search.rounds", 1, "how often it tries each operation")
	searchSeed    = flag.Uint64("search.seed", 1, "the seed of its choices")
	searchFormat  = flag.Uint("search.format", release.Format, "the cluster's format")
)

// maxCost is package admin's bound on the estimate of one request.
const maxCost = 500 * time.Millisecond

// A finding is what one entry took.
type finding struct {
	estimate, keeper, gate time.Duration // the last two are processor time
	bytes                  int           // of its update
	rows                   int           // the accounts in that update, and the audit records that it dropped
}

type search struct {
	*rig
	test    *testing.T
	random  *rand.Rand
	gate    *follower
	tenants int
	doing   string
	names   int // of limits, so far
	slowest map[string]finding
	largest map[string]finding
}

var (
	operator = &nodev1.Author{Actor: "root"}
	hostile  = &nodev1.Author{Actor: "token:t0", Tenant: "t0"}
)

func TestNoAcceptedEntryDoesFarMoreThanItsEstimate(t *testing.T) {
	t.Parallel()
	s := &search{test: t, random: rand.New(rand.NewPCG(*searchSeed, 0)), tenants: cmp.Or(*searchTenants, 200), slowest: map[string]finding{}, largest: map[string]finding{}}
	s.rig = open(t, vfs.NewMem())
	s.setFormat(uint32(*searchFormat))
	s.saves(putTenant("t0"))
	s.gate = s.follower()
	s.doing = "founding"
	for plan, limits := range []int{policy.MaxPlanLimits, 12, 1} {
		s.putPlan(plan, s.newLimits(limits))
	}
	s.move(0, s.tenants, `"p0"`)
	operations := s.operations()
	for range *searchRounds {
		names := slices.Sorted(maps.Keys(operations))
		s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		for _, s.doing = range names {
			operations[s.doing]()
			s.doing = "time passes"
			s.wait([]time.Duration{time.Second, 11 * time.Minute, 40 * 24 * time.Hour}[s.random.IntN(3)])
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.slowest)) {
		f := s.slowest[name]
		t.Logf("%-44s slowest: estimate %4d ms, keeper %4d ms, gate %4d ms; largest: %d bytes", name,
			f.estimate.Milliseconds(), f.keeper.Milliseconds(), f.gate.Milliseconds(), s.largest[name].bytes)
	}
}

func (s *search) operations() map[string]func() {
	forSome := func(change string) { s.inParts(operator, 0, min(s.tenants, 30_000), change) }
	return map[string]func(){
		"move tenants to another plan, and back": func() {
			n := 1 + s.random.IntN(s.tenants)
			s.move(0, n, []string{`""`, `"p1"`, `"p2"`}[s.random.IntN(3)])
			s.wait(time.Duration(s.random.IntN(2)) * 40 * 24 * time.Hour)
			s.move(0, n, `"p0"`)
		},
		"edit every limit of a plan": func() {
			limits := s.limitsOf(0)
			for i := range limits {
				limits[i].units = 1 + s.random.IntN(1000)
			}
			s.putPlan(0, limits)
		},
		"shrink a plan, and grow it again": func() {
			limits := s.limitsOf(0)
			s.putPlan(0, limits[:1])
			forSome(`{"deleteLimit":{"tenant":"t%d","name":"own"}}`)
			s.putPlan(0, append(limits[:1:1], s.newLimits(1)...))
			s.wait(time.Duration(s.random.IntN(2)) * 40 * 24 * time.Hour)
			s.putPlan(0, append(limits[:1:1], s.newLimits(policy.MaxPlanLimits-1)...))
		},
		"replace the limits of a small plan": func() {
			n := min(s.tenants, inlineAccounts)
			s.move(0, n, `"p1"`)
			s.putPlan(1, s.newLimits(policy.MaxPlanLimits))
			s.putPlan(1, s.newLimits(1))
			s.move(0, n, `"p0"`)
		},
		"begin new limits, and abandon them": func() {
			s.send(operator, stage(planChange(0, s.newLimits(policy.MaxPlanLimits))))
			forSome(`{"putTenant":{"id":"t%d","plan":"p0"}}`)
			s.wait(abandonAfter)
		},
		"put limits, delete them, and put others": func() {
			forSome(`{"putLimit":{"tenant":"t%d","name":"own","limit":100,"windowSeconds":1}}`)
			forSome(`{"deleteLimit":{"tenant":"t%d","name":"own"}}`)
			s.wait(time.Hour)
			forSome(`{"putLimit":{"tenant":"t%d","name":"other","limit":100,"calendarMonth":true}}`)
			s.undoLast()
		},
		"edit limits that have long prefixes": func() {
			s.inParts(operator, 0, min(s.tenants, 250), `{"putLimit":{"tenant":"t1","name":"long%d","limit":1,"windowSeconds":1,"pathPrefix":"`+longPrefix+`"}}`)
			s.inParts(operator, 0, s.tenants/8, `{"putLimit":{"tenant":"t1","name":"short","limit":1%d,"windowSeconds":1}}`)
		},
		"empty plans that have long prefixes": func() {
			n := min(s.tenants/100, 100)
			s.inParts(operator, 0, n, `{"putPlan":{"id":"long%d","limits":[`+longLimits()+`]}}`)
			s.inParts(operator, 0, n, `{"putPlan":{"id":"long%d"}}`)
		},
		"delete a large plan many times in one edit": func() {
			s.send(operator, edit("", `{"putPlan":{"id":"long","home":"a","limits":[%s]}}`, longLimits()))
			s.send(operator, edit("", "%s", strings.Repeat(`,{"deletePlan":{"id":"long"}}`, min(s.tenants, policy.MaxChanges))[1:]))
		},
		"rotate the keys of many issuers of one provider": func() {
			n := min(s.tenants/20, MaxIssuers)
			s.inParts(operator, 0, n, followedIssuer("i%d", `"*"`))
			s.fetchKeys(n)
			s.fetchKeys(n)
			s.inParts(operator, 0, n, followedIssuer("i%d", `"t0"`))
			s.inParts(operator, 0, n, `{"deleteIssuer":{"id":"i%d"}}`)
		},
		"use and delete issuers that list many tenants": func() {
			n := min(s.tenants/100, 100)
			s.inParts(operator, 0, n, followedIssuer("i%d", joined(0, min(s.tenants, policy.MaxIssuerTenants), `"%d`+strings.Repeat("x", 250)+`"`)))
			s.fetchKeys(n)
			s.inParts(operator, 0, n, `{"revokeJwt":{"issuer":"i%d","jti":"j"}}`)
			s.inParts(operator, 0, n, `{"deleteIssuer":{"id":"i%d"}}`)
		},
		"a tenant overfills its audit trail":    func() { s.overfill(hostile) },
		"an operator overfills its audit trail": func() { s.overfill(operator) },
		"move reserves, and seal late":          s.sealLate,
	}
}

var longPrefix = "/" + strings.Repeat("p", 8000)

func longLimits() string {
	return joined(0, policy.MaxPlanLimits, `{"name":"l%d","limit":1,"windowSeconds":60,"pathPrefix":"`+longPrefix+`"}`)
}

// joined formats each number in [from, to), with commas between.
func joined(from, to int, format string) string {
	var all []string
	for i := from; i < to; i++ {
		all = append(all, fmt.Sprintf(format, i))
	}
	return strings.Join(all, ",")
}

type planLimit struct{ name, units int }

func (s *search) newLimits(n int) (limits []planLimit) {
	for range n {
		s.names++
		limits = append(limits, planLimit{s.names, 1000})
	}
	return limits
}

func (s *search) limitsOf(plan int) (limits []planLimit) {
	s.view(func(v *View) {
		for _, l := range v.Plan(fmt.Sprint("p", plan)).GetLimits() {
			limit := planLimit{units: int(l.Limit)}
			fmt.Sscanf(l.Name, "l%d", &limit.name)
			limits = append(limits, limit)
		}
	})
	return limits
}

func planChange(plan int, limits []planLimit) *nodev1.Command {
	windows := []string{`"windowSeconds":1`, `"windowSeconds":60`, `"windowSeconds":60,"burst":1000`, `"calendarMonth":true`}
	var all []string
	for _, l := range limits {
		all = append(all, fmt.Sprintf(`{"name":"l%d","limit":%d,%s}`, l.name, l.units, windows[l.name%len(windows)]))
	}
	return edit("", `{"putPlan":{"id":"p%d","limits":[%s]}}`, plan, strings.Join(all, ","))
}

// putPlan does as package admin does, and as an operator does who is told to wait. A single plan must always go through in the end.
func (s *search) putPlan(plan int, limits []planLimit) {
	for c := planChange(plan, limits); ; {
		r, sent := s.send(operator, c)
		if sent && r.Refusal == nil {
			return
		} else if !sent || r.Refusal.Kind != Unstaged {
			s.test.Fatalf("%s: a plan cannot be put: its estimate is %v, and the refusal %v", s.doing, s.estimate(c), r.Refusal)
		}
		for r.Left = 1; r.Left > 0; {
			if r, sent = s.send(operator, stage(c)); !sent || r.Refusal != nil {
				s.wait(time.Minute)
				r.Left = 1
			}
		}
	}
}

func (s *search) move(from, to int, plan string) {
	s.inParts(operator, from, to, `{"putTenant":{"id":"t%d","plan":`+plan+`}}`)
}

// inParts makes a change for each number in [from, to), in parts that are within a tenth of the largest that is accepted.
func (s *search) inParts(author *nodev1.Author, from, to int, change string) {
	for n := policy.MaxChanges; from < to; {
		n = min(n, to-from, policy.MaxChangeBytes/len(change))
		if r, sent := s.send(author, edit("", "%s", joined(from, from+n, change))); sent && r.Refusal == nil {
			from, n = from+n, n+n/10+1
		} else if n = n * 9 / 10; n == 0 {
			s.test.Fatalf("%s: one change cannot be made: %v", s.doing, r.Refusal)
		}
	}
}

// fetchKeys gives the first issuers as many new keys as they may have.
func (s *search) fetchKeys(issuers int) {
	var keys []jwttest.Key
	for i := range jwt.MaxKeys {
		keys = append(keys, jwttest.NewKey("ES256", fmt.Sprint(i)))
	}
	for i := range issuers {
		if r, sent := s.send(operator, s.fetched(fmt.Sprint("i", i), jwttest.Set(keys...))); !sent || r.Refusal != nil {
			s.test.Fatalf("%s: keys cannot be saved: %v", s.doing, r.Refusal)
		}
	}
}

func (s *search) undoLast() {
	_, version := s.Tail().Latest()
	if c, refusal := s.undo(version); refusal == nil {
		s.send(operator, c)
	}
}

// overfill gives an author a full trail that begins with small records, and then makes records that are as large as can be.
func (s *search) overfill(author *nodev1.Author) {
	rules := min(s.tenants/2, 800)
	text := "// " + strings.Repeat("x", 16_000) + `\npermit (principal, action, resource);`
	report, err := compiler.Check(strings.ReplaceAll(text, `\n`, "\n"))
	must(s.t, err)
	author = &nodev1.Author{Actor: fmt.Sprint(author.Actor, s.index), Tenant: author.Tenant}
	s.addRecords(author, min(25*s.tenants, 200_000))
	s.gate.catchUp()
	s.inParts(author, 0, rules, fmt.Sprintf(`{"putRule":{"tenant":"t0","id":"r%%d","cedar":"%s","weight":%d}}`, text, report.Weight))
	s.fillTrail(author)
	s.inParts(author, 0, rules, `{"deleteRule":{"tenant":"t0","id":"r%d"}}`)
	for range 100 {
		s.send(author, edit("", ""))
	}
}

// sealLate has a bank draw on many accounts, in entries of the size that a keeper makes, and then seals all that the search has edited.
func (s *search) sealLate() {
	for _, c := range dealing() {
		s.send(nil, c)
	}
	b := s.book.Book()
	for from := uint32(1); from < min(b.Size(), 200_000); from += 1000 {
		c := &nodev1.BankCommand{Region: "a"}
		for id := from; id < min(from+1000, b.Size()); id++ {
			end := b.Account(id).Period.At(book.Time(s.time)).End
			c.Moves = append(c.Moves, &nodev1.Move{Account: id, WindowEnd: int64(end), Line: 1, Drawn: 1, Deposited: 1})
		}
		s.send(nil, bankCommand(c))
	}
	s.send(nil, s.sealing())
}

// wait lets time pass, and then gives the work that time drives some entries.
func (s *search) wait(d time.Duration) {
	s.time += d.Milliseconds()
	for range min(d/tidyEvery, time.Duration(s.tenants/100)) {
		s.time += tidyEvery.Milliseconds()
		s.send(nil, new(nodev1.Command))
	}
}

func (r *rig) estimate(c *nodev1.Command) (cost time.Duration) {
	r.view(func(v *View) { cost = Cost(c) + v.StateCost(c, maxCost) })
	return cost
}

// send applies a command and judges its entry, unless a keeper would refuse it for its estimate.
func (s *search) send(author *nodev1.Author, c *nodev1.Command) (r Result, sent bool) {
	f := finding{estimate: s.estimate(by(author, c))}
	if f.estimate > maxCost || author.GetTenant() != "" && f.estimate > fair.TenantBurst {
		return r, false
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	entry, dropped := s.entry(c), s.auditAccount(author).Dropped
	f.keeper = procs.TimeOf(func() { r, _ = s.apply(entry)[0].(Result) })
	f.rows = int(s.auditAccount(author).Dropped - dropped)
	feed, _, _, err := s.Tail().Since(history, s.gate.at)
	if err != nil {
		s.test.Fatalf("%s: an entry with an estimate of %v made an update that gates cannot be sent", s.doing, f.estimate)
	}
	for _, m := range feed {
		f.bytes, f.rows = f.bytes+len(m), f.rows+len(s.gate.read(m).GetBook().GetAccounts())
	}
	f.gate = procs.TimeOf(func() { s.gate.catchUp() })

	// Moves and the work that time drives are not estimated, and have bounds of their own.
	unestimated := 2 * stageAccounts
	if times(f.rows-unestimated, rowCost) > f.estimate || f.bytes > link.MaxMessage*3/4 || *searchTenants > 0 && f.keeper+f.gate > time.Second {
		s.test.Errorf("%s: %+v", s.doing, f)
	}
	if slowest := s.slowest[s.doing]; f.keeper+f.gate >= slowest.keeper+slowest.gate {
		s.slowest[s.doing] = f
	}
	if f.bytes > s.largest[s.doing].bytes {
		s.largest[s.doing] = f
	}
	return r, true
}
