package policy

import (
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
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

func TestEditsLeaveNoMemoryBehind(t *testing.T) {
	before, _ := liveHeap()
	e, r := newEditedTenants(t, 300, 1000), rand.New(rand.NewPCG(1, 2))
	loaded, _ := liveHeap()
	for range 30_000 { // each rule some four times over
		e.edit(t, r)
	}
	// A segment is rewritten when half of it is deleted.
	if edited, _ := liveHeap(); edited-before > 2*(loaded-before) {
		t.Errorf("the policy took %d KiB, and after the edits %d", (loaded-before)>>10, (edited-before)>>10)
	}
	runtime.KeepAlive(e)
}

func TestRulesGiveTheCollectorLittleToMark(t *testing.T) {
	_, before := liveHeap()
	e := newEditedTenants(t, 10, 10_000)
	if _, after := liveHeap(); after > before+1000 {
		t.Errorf("30,000 rules are %d objects", after-before)
	}
	runtime.KeepAlive(e)
}

// BenchmarkHoursOfEdits makes 50 edits a second for four hours, to 120,000 tenants with 300,000 rules.
func BenchmarkHoursOfEdits(b *testing.B) {
	e, r := newEditedTenants(b, 120_000, 18_000), rand.New(rand.NewPCG(1, 2))
	for hour := 0; ; hour++ {
		bytes, objects := liveHeap()
		b.Logf("after %d hours: %.1f MiB in %d objects", hour, float64(bytes)/(1<<20), objects)
		if hour == 4 {
			return
		}
		for range 50 * 3600 {
			e.edit(b, r)
		}
	}
}
