package escrow

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/clock"
)

// A bench is one holder with many limits, whose log the test writes by hand.
type bench struct {
	*Holder
	t    *testing.T
	ids  []ID
	now  clock.Instant
	rows map[string][]byte
	gate *Gate
}

const benchLimit = 10

func newBench(t *testing.T, limits int) *bench {
	b := &bench{Holder: NewHolder(NewLedger()), t: t, now: fuzzNow, rows: map[string][]byte{}}
	b.pass(0)
	for n := range limits {
		b.put(n)
		b.ids = append(b.ids, NewID(fmt.Sprint(n), "api", 60))
	}
	b.gate = b.Connect(true)
	return b
}

func (b *bench) put(tenant int) {
	l := &tollgatev1.Limit{Tenant: fmt.Sprint(tenant), Name: "api", Limit: benchLimit, WindowSeconds: 60}
	b.Edit([]*tollgatev1.Change{{Kind: &tollgatev1.Change_PutLimit{PutLimit: l}}})
}

// pass begins an entry of the holder's own run, some time later.
func (b *bench) pass(d time.Duration) {
	b.now.Mono, b.now.Wall = b.now.Mono+d, b.now.Wall+int64(d)
	b.Hear(Entry{History: 1, Member: "a/k", Run: 1, Time: b.now.Wall / 1e6, Mine: true})
}

// borrow asks for some units of every limit's current window, and returns how many came in all.
func (b *bench) borrow(need int64) (units int64) {
	for ids := range slices.Chunk(b.ids, MaxWants) {
		m := &nodev1.Wants{Seq: b.gate.seq + 1}
		for _, id := range ids {
			m.Wants = append(m.Wants, &nodev1.Want{Account: string(id), Start: b.now.Wall / 1e9 / 60 * 60, Limit: benchLimit, More: need > 0, Need: need})
		}
		for _, n := range b.Serve(b.gate, m, b.now).GetUnits() {
			units += n
		}
	}
	return units
}

func (b *bench) save() {
	err := b.Save(func(key, value []byte) {
		if b.rows[string(key)] = value; value == nil {
			delete(b.rows, string(key))
		}
	})
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *bench) snapshot() *Ledger {
	b.save()
	l := NewLedger()
	for _, key := range slices.Sorted(maps.Keys(b.rows)) {
		if err := l.Load(b.rows[key]); err != nil {
			b.t.Fatal(err)
		}
	}
	if err := l.Loaded(); err != nil {
		b.t.Fatal(err)
	}
	return l
}

// A holder that gains a seat or an estate goes through all its books, and lets go of the lock as it
// does. A book that is swept meanwhile must stay gone: loans written in it would be forgotten.
func TestLoansAreRememberedThoughTicksInterruptTheLog(t *testing.T) {
	for range 5 {
		b := newBench(t, 10_000)
		b.borrow(0)
		for len(b.soon) > 0 {
			b.Tick(b.now)
		}
		b.pass(time.Minute) // every book is now idle
		b.Hear(Entry{History: 1, Member: "a/standby", Run: 2, Time: b.now.Wall / 1e6})
		b.Apply(2, &nodev1.Moves{Seq: 1, Gates: 1})

		var applying sync.WaitGroup
		applying.Go(func() { b.Apply(1, &nodev1.Moves{Seq: 1, Gates: 2}) })
		for seated := false; !seated; runtime.Gosched() {
			if b.mu.TryLock() { // a Tick that waited for the lock would seldom get in so soon
				if _, seated = b.ledger.roster().home(1); seated {
					b.sweep(b.now)
				}
				b.mu.Unlock()
			}
		}
		applying.Wait()

		if b.borrow(benchLimit) == 0 {
			t.Fatal("nothing was lent")
		}
		b.Install(b.snapshot())
		if again := b.borrow(benchLimit); again > 0 {
			t.Fatalf("%d units were lent a second time", again)
		}
	}
}

func TestAHolderWithAnHeirLendsThoughItsClockIsBehind(t *testing.T) {
	b := newBench(t, 1)
	b.Hear(Entry{History: 1, Member: "a/standby", Run: 2, Time: b.now.Wall / 1e6})
	b.Apply(1, &nodev1.Moves{Seq: 1, Gates: 1})
	behind := clock.Instant{Mono: b.now.Mono, Wall: b.now.Wall - int64(time.Hour)}
	b.Consent(&nodev1.Consent{Will: b.Will(behind), Heir: 2}, behind)
	if !b.bound() || b.borrow(1) == 0 {
		t.Errorf("bound: %v, and nothing was lent", b.bound())
	}
}

// Consent is never taken back, so one moment of a wrong clock must not put off every later bequest.
func TestAWillDoesNotFollowAClockThatIsAhead(t *testing.T) {
	b := newBench(t, 1)
	ahead := clock.Instant{Mono: b.now.Mono, Wall: b.now.Wall + int64(time.Hour)}
	if past := b.Will(ahead).GetHorizon() - b.now.Wall/1e6; past > lead {
		t.Errorf("the horizon is %d ms away", past)
	}
}

// Idle accounts are recorded again and again, each time with new company.
func TestPagesStaySmallAndLoseNoIdleAccount(t *testing.T) {
	const limits, busy, most = 5000, 500, 100
	b, r := newBench(t, 0), rand.New(rand.NewPCG(1, 1))
	for n := range limits {
		if b.put(n); n%most == 0 {
			b.pass(0)
		}
	}
	for range 6000 {
		for range 1 + r.IntN(most) {
			b.put(r.IntN(busy))
		}
		b.save()
		if l := b.ledger; len(l.kept[len(l.kept)-1].accounts) > 8*most || l.records > 4*limits {
			t.Fatalf("%d records, and %d on the last page", l.records, len(l.kept[len(l.kept)-1].accounts))
		}
	}
	if n := len(b.snapshot().accounts); n != limits {
		t.Errorf("%d of %d accounts were loaded", n, limits)
	}
}

// restarts has one of five keepers start again and again, and returns a quiet tenant's day as it then stands.
func restarts(t *testing.T, times uint64, cleanly bool) (*account, *window) {
	b := newBench(t, 0)
	b.pass(24*time.Hour - time.Duration(b.now.Wall)%(24*time.Hour))
	hear := func(member string, run uint64) {
		b.Hear(Entry{History: 1, Member: member, Run: run, Time: b.now.Wall / 1e6})
	}
	for n, member := range []string{"b/k", "c/k", "d/k", "e/k"} {
		hear(member, uint64(2+n))
	}
	a := b.ledger.put(NewID("quiet", "api", 86400), 70_000, 1)
	for run := uint64(5); run < 5+times; run++ {
		if cleanly {
			b.Apply(run, &nodev1.Moves{Seq: 1, Leave: true})
		}
		hear("e/k", run+1)
	}
	return a, b.ledger.view(a, b.now.Wall/1e9, new(window))
}

func TestAKeeperThatKeepsCrashingLeavesTheOthersTheirReserve(t *testing.T) {
	if a, w := restarts(t, 100, false); w.reserve < a.limit/2 {
		t.Errorf("with no call made, %d of %d units are left in the reserve", w.reserve, a.limit)
	}
}

// Every keeper derives a window at each look, under the lock that its gates wait for.
func TestEndlessRestartsDoNotGrowAWindow(t *testing.T) {
	_, some := restarts(t, 1000, true)
	if _, more := restarts(t, 4000, true); len(more.shares) > len(some.shares) {
		t.Errorf("%d shares after 1,000 restarts, and %d after 4,000", len(some.shares), len(more.shares))
	}
}

func TestAFewRestartsEachGetAFloor(t *testing.T) {
	for times, cleanly := range map[uint64]bool{10: false, 50: true} {
		if a, w := restarts(t, times, cleanly); w.shareOf(5+times).holds() != a.floor(5) {
			t.Errorf("after %d restarts, clean or not (%v), the new run has %+v", times, cleanly, w.shareOf(5+times))
		}
	}
}

// A window that is in use keeps a share for every run that has had one, so accounts can be large.
func TestADayOfRestartsLeavesPagesSmall(t *testing.T) {
	const limits, largest = 600, 2 << 20
	b := newBench(t, 0)
	b.pass(24*time.Hour - time.Duration(b.now.Wall)%(24*time.Hour))
	m := &nodev1.Moves{Seq: 1, Leave: true}
	for n := range limits {
		a := b.ledger.put(NewID(fmt.Sprint(n), "api", 86400), 1e9, 1)
		m.Moves = append(m.Moves, &nodev1.Move{Account: string(a.id), Start: b.now.Wall / 1e9, Spent: 1})
	}
	for run := range uint64(200) {
		run += 1 << 50 // as after a restore
		b.ledger.hear(Entry{Member: "b/k", Run: run, Time: b.now.Wall / 1e6})
		b.Apply(run, m)
	}
	loaded := b.snapshot()
	for _, row := range b.rows {
		if len(row) > largest {
			t.Errorf("a row has %d bytes", len(row))
		}
	}
	for id, a := range b.ledger.accounts {
		if got := loaded.accounts[id]; got == nil || got.page != a.page || !slices.Equal(got.windows[0].shares, a.windows[0].shares) {
			t.Fatalf("%s was loaded as %v", id, got)
		}
	}
}

// Deleted accounts stay for up to a day and no cap counts them, while every lease waits behind an edit.
func TestAnEditDoesNotGoThroughDeletedLimits(t *testing.T) {
	churn := func(tenants int) time.Duration {
		var puts, deletions []*tollgatev1.Change
		for n := range 8000 {
			l := &tollgatev1.Limit{Tenant: fmt.Sprint(n % tenants), Name: fmt.Sprintf("%04d", n), Limit: 1, WindowSeconds: 86400}
			puts = append(puts, &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: l}})
			deletions = append(deletions, &tollgatev1.Change{Kind: &tollgatev1.Change_DeleteLimit{DeleteLimit: &tollgatev1.LimitRef{Tenant: l.Tenant, Name: l.Name}}})
		}
		b, start := newBench(t, 0), time.Now()
		b.Edit(append(puts, deletions...))
		return time.Since(start)
	}
	if spread, one := churn(8000), churn(1); one > 20*spread+500*time.Millisecond {
		t.Errorf("the edit took %v on one tenant, and %v spread over many", one, spread)
	}
}
