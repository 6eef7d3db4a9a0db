package policy

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
	"weak"

	"github.com/prometheus/procfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/offheap"
)

func liveHeap() (bytes, objects uint64) {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return m.HeapAlloc, m.HeapObjects
}

// editedTenants have from one rule to many thousands, as tenants do.
type editedTenants struct {
	*Policy
	tenants, mostRules int
}

func (e editedTenants) rulesOf(tenant int) int { return 1 + e.mostRules/(1+tenant) }

func newEditedTenants(t testing.TB, tenants, mostRules int) editedTenants {
	e := editedTenants{New(Sizes{}), tenants, mostRules}
	t.Cleanup(e.Close)
	for tenant := range tenants {
		id := strconv.Itoa(tenant)
		all := changes{putLimit(&tollgatev1.Limit{Tenant: id, Name: "api", WindowSeconds: 1})}
		for n := range e.rulesOf(tenant) {
			all = append(all, putRule(id, strconv.Itoa(n), benchRule(n)))
		}
		advance(t, e.Policy, &nodev1.Update{Changes: all})
	}
	return e
}

// edit replaces or deletes a rule, or replaces a limit, most often of a large tenant.
func (e editedTenants) edit(t testing.TB, r *rand.Rand) {
	tenant := r.IntN(1 + r.IntN(1+r.IntN(e.tenants))>>r.IntN(8))
	id, n := strconv.Itoa(tenant), r.IntN(e.rulesOf(tenant))
	change := putRule(id, strconv.Itoa(n), benchRule(r.IntN(50_000)))
	switch r.IntN(10) {
	case 0:
		change = deleteRule(id, strconv.Itoa(n))
	case 1:
		change = putLimit(&tollgatev1.Limit{Tenant: id, Name: "api", Limit: r.Uint64N(1000), WindowSeconds: 1})
	}
	advance(t, e.Policy, &nodev1.Update{Changes: changes{change}})
}

// resident returns how much memory the process has, once the collector has freed all that it can.
func resident(t testing.TB) int {
	for range 3 { // cleanups run after a collection, on another goroutine
		debug.FreeOSMemory()
		time.Sleep(10 * time.Millisecond)
	}
	self, err := procfs.Self()
	if err != nil {
		t.Skip(err)
	}
	stat, err := self.Stat()
	if err != nil {
		t.Skip(err)
	}
	return stat.ResidentMemory()
}

func TestEditsLeaveNoMemoryBehind(t *testing.T) {
	e, r := newEditedTenants(t, 300, 1000), rand.New(rand.NewPCG(1, 2))
	var arenas []weak.Pointer[offheap.Arena]
	for range 10_000 { // some 30 MiB of records, for a policy of one
		e.edit(t, r)
		if current := weak.Make(e.view.Load().current); !slices.Contains(arenas, current) {
			arenas = append(arenas, current)
		}
		if size := e.Stats().TenantBytes; size > 6<<20 {
			t.Fatalf("the tenants take %d KiB", size>>10)
		}
	}
	runtime.GC()
	held := slices.DeleteFunc(slices.Clone(arenas), func(a weak.Pointer[offheap.Arena]) bool { return a.Value() == nil })
	if len(arenas) < 5 || len(held) > 2 {
		t.Errorf("%d of %d arenas are still held", len(held), len(arenas))
	}
}

// A record that was left behind in a move, or a reader that did not hold its view, would read memory that is unmapped.
func TestReadersOutliveMovesAndCollections(t *testing.T) {
	const tenants, rulesEach = 40, 300
	p := New(Sizes{})
	defer p.Close()
	permit := func(tenant, n int) *tollgatev1.Change {
		return putRule(strconv.Itoa(tenant), strconv.Itoa(n), rule("permit", fmt.Sprintf(`resource.path like "/%d/*"`, n)))
	}
	for tenant := range tenants {
		id := strconv.Itoa(tenant)
		u := &nodev1.Update{Profiles: []*nodev1.Profile{{Number: uint32(tenant + 1), Tenant: id}}, Keys: keys(uint32(tenant+1), id)}
		for n := range rulesEach {
			u.Changes = append(u.Changes, permit(tenant, n))
		}
		u.Changes = append(u.Changes, putLimit(&tollgatev1.Limit{Tenant: id, Name: "of " + id}))
		advance(t, p, u, &nodev1.Update{Changes: changes{permit(tenant, 0)}}) // which leaves a segment in two parts
	}
	var others sync.WaitGroup
	defer others.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	others.Go(func() {
		for ctx.Err() == nil {
			runtime.GC()
		}
	})
	for range 2 {
		others.Go(func() {
			for v := new(Verdict); ctx.Err() == nil; runtime.Gosched() {
				id, n := strconv.Itoa(rand.N(tenants)), strconv.Itoa(rand.N(rulesEach))
				p.Decide(call(id, "/"+n+"/x"), now, v)
				if v.Reason != Allowed || v.Tenant != id || string(v.Rule) != n || string(v.Limits[0].Name) != "of "+id {
					t.Errorf("tenant %s, rule %s: %+v", id, n, v)
					return
				}
			}
		})
	}
	for moves, last := 0, p.view.Load().current; moves < 10; {
		advance(t, p, &nodev1.Update{Changes: changes{permit(rand.N(tenants/2), rand.N(rulesEach))}}) // the other half only moves
		view := p.view.Load()
		if view.current != last {
			moves, last = moves+1, view.current
		}
		if !holdsItsTenants(view) {
			t.Fatalf("version %d has a tenant in an arena that it does not hold", view.version)
		}
	}
}

func holdsItsTenants(view *view) bool {
	holds := func(s string) bool { return s == "" || view.current.Holds(s) || view.previous.Holds(s) }
	for number := 1; number < len(view.tenants); number++ {
		t := view.tenant(uint32(number))
		if !holds(t.text(0, t.size())) || !holds(string(t.limits())) {
			return false
		}
		for _, segment := range t.olderRules() {
			if parts := segment.Parts(); !holds(*parts[0]) || !holds(*parts[1]) {
				return false
			}
		}
	}
	return true
}

func TestTenantsGiveTheCollectorLittleToMark(t *testing.T) {
	_, before := liveHeap()
	e := newEditedTenants(t, 5000, 3000)
	if _, after := liveHeap(); after > before+1000 {
		t.Errorf("5,000 tenants with 30,000 rules are %d objects", after-before)
	}
	runtime.KeepAlive(e)
}

// BenchmarkHoursOfEdits makes 50 edits a second for four hours, to 120,000 tenants with 300,000 rules.
func BenchmarkHoursOfEdits(b *testing.B) {
	e, r := newEditedTenants(b, 120_000, 18_000), rand.New(rand.NewPCG(1, 2))
	for hour, most := 0, 0; ; hour++ {
		bytes, objects := liveHeap()
		b.Logf("after %d hours: %d MiB resident; tenants %d MiB, and at most %d; heap %d MiB in %d objects",
			hour, resident(b)>>20, e.Stats().TenantBytes>>20, most>>20, bytes>>20, objects)
		if hour == 4 {
			return
		}
		for range 50 * 3600 {
			e.edit(b, r)
			most = max(most, e.Stats().TenantBytes)
		}
	}
}

func TestAnEditOfARuleDoesNotCopyItsTenantsLimits(t *testing.T) {
	p := New(Sizes{})
	defer p.Close()
	u := &nodev1.Update{Profiles: []*nodev1.Profile{{Number: 1, Tenant: "t"}}, Keys: keys(1, "key")}
	prefix := func(n int) string { return fmt.Sprintf("/%d/%s", n, strings.Repeat("p", 8000)) }
	for n := range 256 {
		u.Changes = append(u.Changes, putLimit(&tollgatev1.Limit{Tenant: "t", Name: strconv.Itoa(n), PathPrefix: prefix(n)}))
	}
	advance(t, p, u)
	first, before := p.view.Load().current, p.Stats().TenantBytes
	for range 100 {
		advance(t, p, &nodev1.Update{Changes: changes{putRule("t", "all", rule("permit", "true"))}})
	}
	if written := p.Stats().TenantBytes - before; p.view.Load().current != first || written > 100<<10 {
		t.Fatal("100 edits of a short rule took over 100 KiB")
	}
	for moves := 0; moves < 3; { // the limits must outlive the arena in which they began
		last := p.view.Load().current
		if advance(t, p, &nodev1.Update{Changes: changes{putLimit(&tollgatev1.Limit{Tenant: "other", Name: "l", PathPrefix: prefix(0)})}}); p.view.Load().current != last {
			moves++
		}
	}
	var v Verdict
	if p.Decide(call("key", prefix(7)), now, &v); !holdsItsTenants(p.view.Load()) || len(v.Limits) != 1 || string(v.Limits[0].Name) != "7" {
		t.Errorf("after the moves, a call has the limits %+v", v.Limits)
	}
}
