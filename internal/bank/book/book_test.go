package book

import (
	"testing"
	"time"
	"unsafe"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// start is the middle of a month, and of nothing shorter than a day.
var start = Time(time.Date(2027, 1, 15, 0, 0, 0, 0, time.UTC).UnixMilli())

// A rig is a ledger, and a book that follows it with a horizon of Lead.
type rig struct {
	*Ledger
	Entry
	b *Book
}

// newRig returns one whose regions all have banks, and are dealt. Each bank's ID is its line.
func newRig(regions ...string) *rig {
	r := &rig{NewLedger(), Entry{Time: start, Epoch: 1}, New()}
	for _, name := range regions {
		r.found(name)
	}
	r.deal(len(regions))
	return r
}

func (r *rig) entry(edit func()) Changes {
	r.Index++
	r.Begin(r.Entry)
	edit()
	c := r.b.Apply(r.End())
	r.b.SetHorizon(r.Epoch, r.Time.Add(Lead))
	return c
}

func (r *rig) command(c *nodev1.BankCommand) Changes {
	c.Epoch = r.Epoch
	return r.entry(func() { r.Apply(c) })
}

func (r *rig) found(name string) {
	region, _ := r.b.Region(name)
	a := &nodev1.Appointment{Post: r.b.Post(region).Number, Heir: &nodev1.BankNode{Id: uint64(r.lastLine + 1)}, NewLine: true}
	r.command(&nodev1.BankCommand{Region: name, Appointment: a})
}

// deal says that the first so many regions serve.
func (r *rig) deal(regions int) {
	p := new(nodev1.BankPresence)
	for region := range regions {
		p.Regions = append(p.Regions, uint32(region))
	}
	r.command(&nodev1.BankCommand{Presence: p})
}

func (r *rig) sealAll() {
	r.command(&nodev1.BankCommand{Seal: &nodev1.BookSeal{Through: r.Index, Horizon: int64(r.b.Horizon())}})
}

func (r *rig) wait(d time.Duration) {
	r.Time = r.Time.Add(d)
	r.entry(func() {})
}

func (r *rig) totals(region string, id uint32, w Window, drawn, deposited int64) {
	index, _ := r.b.Region(region)
	m := &nodev1.Move{Account: id, WindowEnd: int64(w.End), Line: uint32(r.b.Post(index).Line), Drawn: drawn, Deposited: deposited}
	r.command(&nodev1.BankCommand{Region: region, Moves: []*nodev1.Move{m}})
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestAPlansLoweringHoldsFromItsSealAndTheReserveTakesTheDifference(t *testing.T) {
	r, w := newRig("a", "b"), Month.At(start)
	r.entry(func() {
		r.PutSlot(1, Spec{Period: Month, Limit: 100_000})
		r.Create(1, Spec{Period: Month, Slot: 1})
	})
	r.totals("a", 1, w, 200_000, 0)
	drawn, _ := r.b.Granted(1, w, 1)
	equal(t, "drawn", drawn, 96_500)

	c := r.entry(func() { r.PutSlot(1, Spec{Period: Month, Limit: 60_000}) })
	equal(t, "the edit lowers all, and names no account", c.All && c.Lowered && len(c.Accounts) == 0, true)
	_, ok := r.b.RegimeAt(1, r.Time.Add(Lead))
	equal(t, "the announced time is usable before the seal", ok, false)
	r.sealAll()
	equal(t, "reserve before the lowering", r.b.Reserve(1, w, r.Time), 0)

	r.wait(3 * time.Second)
	equal(t, "reserve after it", r.b.Reserve(1, w, r.Time), -40_000)
	r.totals("a", 1, w, 96_500, 40_000)
	equal(t, "reserve after a deposit", r.b.Reserve(1, w, r.Time), 0)
	now, _ := r.b.RegimeAt(1, r.Time)
	opening, _, _ := r.b.Opening(1, w)
	equal(t, "limits now and at the opening", [2]int64{now.Limit, opening.Limit}, [2]int64{60_000, 100_000})
}

func TestReadingAllocatesNothing(t *testing.T) {
	equal(t, "size of an account", unsafe.Sizeof(Account{}), 64)
	r := newRig("a", "b")
	r.entry(func() { r.Create(1, Spec{Period: Month, Limit: 100_000}) })
	var bases [MaxRegions]Share
	allocs := testing.AllocsPerRun(10, func() {
		regime, _ := r.b.RegimeAt(1, start)
		regime.Bases(&bases)
		r.b.Opening(1, Month.At(start))
		r.b.Reserve(1, Month.At(start), start)
		r.b.Granted(1, Month.At(start), 1)
	})
	equal(t, "allocations", allocs, 0)
	equal(t, "a base", bases[0].Flow, 1750)
}
