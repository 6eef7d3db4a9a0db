package store

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/wire/snapcodec"
)

// A follower is a gate's policy and book.
type follower struct {
	*rig
	policy *policy.Policy
	book   *book.Book
	at     uint64
}

// follower starts a gate from a snapshot.
func (r *rig) follower() *follower {
	f := &follower{rig: r, policy: policy.New(policy.Sizes{}), book: book.New()}
	r.t.Cleanup(f.policy.Close)
	r.view(func(v *View) {
		f.at = v.FeedIndex()
		must(r.t, v.Feed(func(data []byte) error { f.take(data); return nil }))
	})
	return f
}

func (f *follower) take(data []byte) {
	m := f.read(data)
	if f.book.Apply(m.Book); m.GetPart() != nil {
		u, err := snapcodec.Unpack(m.GetPart())
		must(f.t, err)
		must(f.t, f.policy.Load(u))
	} else if m.GetUpdate() != nil {
		must(f.t, f.policy.Apply(m.GetUpdate()))
	}
}

func (f *follower) account(id uint32) account { return accountIn(f.book, id) }

func (f *follower) read(data []byte) *nodev1.Feed {
	m := new(nodev1.Feed)
	must(f.t, proto.Unmarshal(data, m))
	return m
}

// A feeding is what it took a gate to catch up.
type feeding struct {
	bytes        int
	longestEntry time.Duration
}

func (f *follower) catchUp() (took feeding) {
	for {
		feed, at, _, err := f.Tail().Since(history, f.at)
		if must(f.t, err); len(feed) == 0 {
			return took
		}
		for _, data := range feed {
			began := time.Now()
			f.take(data)
			took.bytes, took.longestEntry = took.bytes+len(data), max(took.longestEntry, time.Since(began))
		}
		f.at = at
	}
}

// charged returns the accounts that a GET with a key is charged to, by the names of their limits.
func (f *follower) charged(key int) map[string]account {
	accounts := map[string]account{}
	var names []string
	for _, l := range decide(f.policy, id(key), nil, f.time).Limits {
		names, accounts[string(l.Name)] = append(names, string(l.Name)), f.account(l.Account)
	}
	if !slices.IsSorted(names) || len(names) != len(accounts) {
		f.t.Fatalf("a call is charged to %q, which are not in order", names)
	}
	return accounts
}

// putOnPlan makes some tenants, each with the key of its number.
func (r *rig) putOnPlan(plan string, from, to int) {
	for ; from < to; from += 1000 {
		var changes []string
		for n := from; n < min(from+1000, to); n++ {
			changes = append(changes, fmt.Sprintf(`{"putTenant":{"id":"t%[1]d","allowByDefault":true,"plan":%[2]q}}, {"putKey":{"id":%[3]q,"tenant":"t%[1]d"}}`, n, plan, hexID(n)))
		}
		r.saves(edit("", "%s", strings.Join(changes, ",")))
	}
}

func stage(c *nodev1.Command) *nodev1.Command {
	return &nodev1.Command{Kind: &nodev1.Command_StagePlan{StagePlan: c.GetEdit().Changes[0].GetPutPlan()}}
}

func drawLimit(t *rapid.T, name string) string {
	window := rapid.SampledFrom([]string{`"windowSeconds":1`, `"windowSeconds":1`, `"calendarMonth":true`, `"windowSeconds":1,"burst":50`}).Draw(t, "window")
	method := rapid.SampledFrom([]string{"", "", "", "POST"}).Draw(t, "method")
	return fmt.Sprintf(`"name":%q,"limit":%d,"cost":%d,"method":%q,%s`, name, rapid.IntRange(1, 9).Draw(t, "limit"), rapid.IntRange(1, 2).Draw(t, "cost"), method, window)
}

func drawPlanChange(t *rapid.T, kind int) string {
	tenant, plan := fmt.Sprint("t", rapid.IntRange(0, 2).Draw(t, "tenant")), rapid.SampledFrom([]string{"p", "q"}).Draw(t, "plan")
	names := rapid.SliceOfNDistinct(rapid.SampledFrom([]string{"a", "b", "c"}), 1, 3, rapid.ID).Draw(t, "names")
	switch kind {
	case 0, 1, 2:
		var limits []string
		for _, name := range names[1:] {
			limits = append(limits, "{"+drawLimit(t, name)+"}")
		}
		return fmt.Sprintf(`{"putPlan":{"id":%q,"limits":[%s]}}`, plan, strings.Join(limits, ","))
	case 3, 4:
		return fmt.Sprintf(`{"putTenant":{"id":%q,"allowByDefault":true,"plan":%q}}`, tenant, rapid.SampledFrom([]string{plan, plan, ""}).Draw(t, "or none"))
	case 5:
		return fmt.Sprintf(`{"putTenant":{"id":%q,"allowByDefault":true}}`, tenant)
	case 6:
		return fmt.Sprintf(`{"putLimit":{"tenant":%q,%s}}`, tenant, drawLimit(t, names[0]))
	case 7:
		return fmt.Sprintf(`{"deleteLimit":{"tenant":%q,"name":%q}}`, tenant, names[0])
	}
	return fmt.Sprintf(`{"deletePlan":{"id":%q}}`, plan)
}

// A planModel is what plans mean, with none of their mechanism.
type planModel struct {
	plans map[string]*tollgatev1.Plan
	on    map[string]string
	own   map[[2]string]*tollgatev1.Limit
}

// after returns the model after some changes, and whether they are valid.
func (m planModel) after(changes []*tollgatev1.Change) (planModel, bool) {
	m = planModel{maps.Clone(m.plans), maps.Clone(m.on), maps.Clone(m.own)}
	for _, c := range changes {
		switch tenant, _ := Subject(c); {
		case c.GetPutPlan() != nil:
			m.plans[c.GetPutPlan().Id] = c.GetPutPlan()
		case c.GetDeletePlan() != nil:
			delete(m.plans, c.GetDeletePlan().Id)
		case c.GetPutLimit() != nil:
			m.own[[2]string{tenant, c.GetPutLimit().Name}] = c.GetPutLimit()
		case c.GetDeleteLimit() != nil:
			delete(m.own, [2]string{tenant, c.GetDeleteLimit().Name})
		case c.GetPutTenant().Plan != nil:
			m.on[tenant] = c.GetPutTenant().GetPlan()
		}
	}
	return m, !slices.ContainsFunc(slices.Collect(maps.Values(m.on)), func(plan string) bool { return plan != "" && m.plans[plan] == nil })
}

func (m planModel) limits(tenant string) map[string]*tollgatev1.Limit {
	limits := map[string]*tollgatev1.Limit{}
	for _, l := range m.plans[m.on[tenant]].GetLimits() {
		limits[l.Name] = l
	}
	for key, l := range m.own {
		if key[0] == tenant {
			limits[l.Name] = l
		}
	}
	return limits
}

// Whatever is done to plans, each tenant is charged as the model says, by gates that began at any time. It
// keeps one account for each name and window, and a keeper that restarts after every entry has the same state.
func TestPlansGiveEachTenantItsLimitsAndKeepItsAccounts(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		r, restarted := open(t, vfs.NewMem()), open(t, vfs.NewMem())
		do := func(c *nodev1.Command) Result {
			e := r.entry(c)
			restarted.apply(e)
			restarted.view(func(v *View) { restarted.book = v.loadBook() })
			result, _ := r.apply(e)[0].(Result)
			return result
		}
		for _, c := range dealing() {
			do(c)
		}
		for n := range 3 {
			do(edit("", `{"putTenant":{"id":"t%[1]d","allowByDefault":true}}, {"putKey":{"id":%[2]q,"tenant":"t%[1]d"}}`, n, hexID(n)))
		}
		model, early := planModel{map[string]*tollgatev1.Plan{}, map[string]string{}, map[[2]string]*tollgatev1.Limit{}}, r.follower()
		seen := map[string]account{} // by the account's name, since time last passed
		for range rapid.IntRange(1, 30).Draw(t, "steps") {
			switch kind := rapid.IntRange(0, 9).Draw(t, "step"); kind {
			case 0:
				do(stage(edit("", "%s", drawPlanChange(t, 0))))
			case 1:
				r.time += (40 * 24 * time.Hour).Milliseconds()
				clear(seen)
			default:
				r.time += rapid.Int64Range(0, 400).Draw(t, "gap")
				var changes []string
				for _, kind := range rapid.SliceOfN(rapid.IntRange(0, 8), 1, 4).Draw(t, "kinds") {
					changes = append(changes, drawPlanChange(t, kind))
				}
				c := edit("", "%s", strings.Join(changes, ","))
				next, valid := model.after(c.GetEdit().Changes)
				if refusal := do(c).Refusal; valid != (refusal == nil) {
					t.Fatalf("%s: valid is %v, and the refusal is %v", changes, valid, refusal)
				} else if valid {
					model = next
				}
			}
			do(r.sealing())
			early.catchUp()
			for _, f := range []*follower{early, r.follower()} {
				for n := range 3 {
					tenant, charged := fmt.Sprint("t", n), f.charged(n)
					limits := model.limits(tenant)
					if listed := r.accounts(tenant); len(listed) != len(limits) {
						t.Fatalf("%s has the accounts %v for the limits %v", tenant, listed, limits)
					}
					maps.DeleteFunc(limits, func(_ string, l *tollgatev1.Limit) bool { return l.Method == "POST" })
					if len(charged) != len(limits) {
						t.Fatalf("%s is charged to %v, and has the limits %v", tenant, charged, limits)
					}
					for name, l := range limits {
						a, want, key := charged[name], book.SpecOf(l), string(accountName(tenant, l))
						kept, regime := accountIn(r.book.Book(), a.ID), r.regimeIn(f.book, a.ID)
						got := book.Spec{Period: a.Period, Limit: regime.Limit, Burst: regime.Burst, Cost: regime.Cost}
						if want.Cost = max(want.Cost, 1); got != want || !a.InUse() || !sameAccount(a, kept) || a.Limit != kept.Limit {
							t.Fatalf("%s has the limit %v. A gate has the account %+v, and the keeper %+v", tenant, l, a, kept)
						}
						if before, ok := seen[key]; ok && !sameAccount(before, a) {
							t.Fatalf("%s had the account %+v for %v, and now has %+v", tenant, before, l, a)
						}
						seen[key] = a
					}
				}
			}
		}
		for range 8 { // until all is tidied
			r.time += abandonAfter.Milliseconds()
			do(nil)
		}
		inUse := 0
		for n := range 3 {
			inUse += len(model.limits(fmt.Sprint("t", n)))
		}
		for id := uint32(1); id < r.book.NextID(); id++ {
			if r.book.Book().Account(id).InUse() {
				inUse--
			}
		}
		if inUse != 0 || !bytes.Equal(r.dump(), restarted.dump()) {
			t.Fatalf("%d accounts were never retired, or the keepers differ:\n%s\n%s", -inUse, r.rows(), restarted.rows())
		}
	})
}

const (
	planOfOne = `{"putPlan":{"id":"pro","limits":[{"name":"api","limit":%d,"windowSeconds":1}]}}`
	planOfTwo = `{"putPlan":{"id":"pro","limits":[{"name":"api","limit":%d,"windowSeconds":1},{"name":"month","limit":%d,"calendarMonth":true}]}}`
)

func TestALargePlansNewLimitIsStagedAndThenHoldsForAllAtOnce(t *testing.T) {
	t.Parallel()
	const tenants = 3500
	r := open(t, vfs.NewMem())
	r.saves(edit("", planOfOne, 10))
	r.putOnPlan("pro", 10, tenants)
	gate, put := r.follower(), edit("", planOfTwo, 20, 1000)
	expect := func(when string, api int64, limits int) {
		t.Helper()
		gate.catchUp()
		for n := range tenants {
			if got := gate.charged(n); len(got) != limits || got["api"].Limit != api {
				t.Fatalf("%s, t%d is charged to %+v", when, n, got)
			}
		}
	}

	steps := 0
	for ; r.do(put).Refusal != nil; steps++ {
		if refusal := r.do(put).Refusal; refusal.Kind != Unstaged || steps > tenants/stageAccounts+1 {
			t.Fatalf("after %d steps: %v", steps, refusal)
		}
		if r.saves(stage(put)); steps == 0 {
			r.putOnPlan("pro", 0, 10) // the sweep has passed some of these
		}
		expect("during staging", 10, 1)
	}
	if expect("after the edit", 20, 2); steps < tenants/stageAccounts {
		t.Errorf("it took only %d steps", steps)
	}

	for _, c := range []*nodev1.Command{edit("", planOfTwo, 5, 500), edit("", planOfOne, 5)} {
		r.saves(c)
		if fed := gate.catchUp().bytes; fed > 1000 {
			t.Errorf("gates were sent %d bytes for %v", fed, c)
		}
	}
	expect("after the removal", 5, 1)
}

// BenchmarkPlan times each kind of edit of a large plan. Its figures are for the longest single entry.
func BenchmarkPlan(b *testing.B) {
	for _, tenants := range []int{40_000, 120_000} {
		r := open(b, vfs.NewMem())
		r.saves(edit("", planOfOne, 10))
		r.putOnPlan("pro", 0, tenants)
		gate := r.follower()
		measure := func(what string, c *nodev1.Command) {
			var keeper time.Duration
			entries := 0
			for more := true; more; entries++ {
				began := time.Now()
				more, keeper = r.saves(c).Left > 0, max(keeper, time.Since(began))
			}
			fed := gate.catchUp()
			b.Logf("%d tenants, %s: %d entries, %d bytes fed; longest at a keeper %v, at a gate %v",
				tenants, what, entries, fed.bytes, keeper, fed.longestEntry)
		}
		measure("a raise", edit("", planOfOne, 20))
		measure("staging a limit", stage(edit("", planOfTwo, 20, 1000)))
		measure("putting it in force", edit("", planOfTwo, 20, 1000))
		measure("lowering both", edit("", planOfTwo, 5, 500))
		measure("removing one", edit("", planOfOne, 5))
	}
}
