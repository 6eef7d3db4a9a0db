package book

import (
	"fmt"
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

func TestOnlyAnHeirWithTheRowsContinuesALine(t *testing.T) {
	r := newRig("a")
	appoint := func(a *nodev1.Appointment) *Post {
		r.command(&nodev1.BankCommand{Region: "a", Appointment: a})
		return r.b.Post(0)
	}
	list := func(sender uint64, l *nodev1.Listing) {
		r.command(&nodev1.BankCommand{Region: "a", Sender: sender, Listing: l})
	}
	backup, stranger := &nodev1.BankNode{Id: 7}, &nodev1.BankNode{Id: 8}
	list(8, &nodev1.Listing{Post: 1, Backup: stranger})
	list(1, &nodev1.Listing{Post: 1, Backup: backup})
	list(1, &nodev1.Listing{Post: 1, Backup: stranger})
	equal(t, "only the bank lists, and only in the present post", r.b.Post(0).Lists(7) && !r.b.Post(0).Lists(8), true)
	equal(t, "tenure after a stranger asks", appoint(&nodev1.Appointment{Post: 2, Heir: stranger}).Tenure, 1)
	equal(t, "tenure after a late request", appoint(&nodev1.Appointment{Post: 1, Heir: backup}).Tenure, 1)

	p := appoint(&nodev1.Appointment{Post: 2, Heir: backup, NewLine: true})
	equal(t, "a backup goes on with the line, and has no backups", p.Continues && p.Line == 1 && len(p.Backups) == 0, true)
	equal(t, "tenure after an old file", appoint(&nodev1.Appointment{Post: 3, Heir: stranger, FileTenure: 1}).Tenure, 2)
	equal(t, "the latest file continues", appoint(&nodev1.Appointment{Post: 3, Heir: stranger, FileTenure: 2}).Continues, true)
	equal(t, "deals so far", r.b.DealAt(Never).Number, 1)
	equal(t, "a stranger's line", appoint(&nodev1.Appointment{Post: 4, Heir: backup, NewLine: true}).Line, 2)
	equal(t, "the line that is to be dealt", r.b.DealAt(Never).Lines[0], 2)
}

func TestANewLineOpensLateFromReservesThatHaveIt(t *testing.T) {
	r, w := newRig("a", "b"), Month.At(start)
	const idle, small, drained, lowered = 1, 2, 3, 4
	r.entry(func() {
		for id, limit := range []int64{idle: 100_000, small: 1000, drained: 100_000, lowered: 100_000}[1:] {
			r.Create(uint32(id+1), Spec{Period: Month, Limit: limit})
		}
	})
	r.entry(func() { r.Edit(lowered, Spec{Period: Month, Limit: 4000}) })
	r.totals("a", drained, w, 96_000, 0)
	r.wait(time.Second)
	r.found("b")
	for id, want := range map[uint32]int64{idle: 1750, small: 0, drained: 0, lowered: 0} {
		drawn, _ := r.b.Granted(id, w, 3)
		equal(t, fmt.Sprint("late opening of account ", id), drawn, want)
	}
	r.totals("a", drained, w, 96_000, 50_000)
	drawn, _ := r.b.Granted(drained, w, 3)
	equal(t, "late opening after a later deposit", drawn, 0)
	equal(t, "the idle reserve", r.b.Reserve(idle, w, Never), 100_000-3500-1750)
}

func TestAnAccountThatIsEditedEverySecondKeepsASmallRow(t *testing.T) {
	for _, s := range []Spec{{Period: Month}, {Period: 86400, Burst: 1_000_000}} {
		r := newRig("a")
		s.Limit = 100
		r.entry(func() { r.Create(1, s) })
		for range 1000 {
			s.Limit++
			r.entry(func() { r.Edit(1, s) })
			r.sealAll()
			r.wait(time.Second)
		}
		if steps := len(r.b.past(1).steps); steps > 30 {
			t.Errorf("%+v has %d steps", s, steps)
		}
		if opening, _, _ := r.b.Opening(1, Month.At(start)); s.Burst == 0 && opening.Limit != 100 {
			t.Errorf("the month opened with %d", opening.Limit)
		}
	}
}

func TestANewEpochClosesTheWindowsThatTheLastMayHaveUsed(t *testing.T) {
	r := newRig("a")
	r.entry(func() { r.Create(1, Spec{Period: 60, Limit: 10_000}) })
	r.Epoch, r.Closed = 2, []int64{int64(start), int64(start)}
	r.wait(0)
	r.found("a")
	r.deal(1)
	r.sealAll()
	for _, want := range [][2]int64{{0, 0}, {10_000, 0}} {
		r.wait(40 * time.Second)
		w := Period(60).At(r.Time)
		opening, _, ok := r.b.Opening(1, w)
		equal(t, "it opens", ok, true)
		equal(t, "dealt and reserve", [2]int64{int64(opening.Whole.Flow), r.b.Reserve(1, w, Never)}, want)
	}
}

// Holders whose clocks differ count Skew more refill than there was, and must still pass no more than the burst and the true refill.
func TestABucketLeavesRoomForSkew(t *testing.T) {
	for _, p := range []Period{1, 60, 86400} {
		for _, b := range []terms{{1, 1, 1}, {1, 5, 1}, {100, 300, 1}, {10, 50, 50}, {3, 100, 7}, {100_000, 200_000, 1}} {
			whole, rate := b.wholeBucket(p), float64(b.limit)/float64(p*1000)
			equal(t, fmt.Sprint(b, " has room for a call"), whole.Room >= float64(b.cost), true)
			for calls := b.burst / b.cost; calls < b.burst/b.cost+5; calls++ {
				units := float64(calls * b.cost)
				if takes := max((units-whole.Room)/whole.Flow-Skew, 0); units > (float64(b.burst)+rate*takes)*(1+1e-9) {
					t.Errorf("%v in %d s passes %d calls in %v ms", b, p, calls, takes)
				}
			}
		}
	}
}

func TestMonthsAreThoseOfTheCalendar(t *testing.T) {
	for first := time.Date(1970, 1, 1, 0, 0, 0, 0, time.UTC); first.Year() < 2160; first = first.AddDate(0, 1, 0) {
		w := Window{Time(first.UnixMilli()), Time(first.AddDate(0, 1, 0).UnixMilli())}
		equal(t, first.String(), [2]Window{Month.At(w.Start), Month.At(w.End - 1)}, [2]Window{w, w})
	}
}

func BenchmarkReading(b *testing.B) {
	const accounts = 240_000
	r := newRig("a", "b", "c", "d", "e")
	r.entry(func() {
		r.PutSlot(1, Spec{Period: Month, Limit: 100_000})
		for id := range uint32(accounts) {
			r.Create(id, Spec{Period: Month, Slot: 1})
		}
	})
	w, id := Month.At(start), uint32(0)
	var bases [MaxRegions]Share
	for name, read := range map[string]func(){
		"RegimeAt": func() { r.b.RegimeAt(id, start) },
		"Opening":  func() { r.b.Opening(id, w) },
		"Bases":    func() { regime, _, _ := r.b.Opening(id, w); regime.Bases(&bases) },
		"Reserve":  func() { r.b.Reserve(id, w, start) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				id = (id + 100_003) % accounts
				read()
			}
		})
	}
}

func TestOnlyTheLastTermsOfAnEntryCanBeSpent(t *testing.T) {
	month := func(limit int64) Spec { return Spec{Period: Month, Limit: limit} }
	follows := Spec{Period: Month, Slot: 1}
	for name, entries := range map[string][]func(*Ledger){
		"a new account": {func(l *Ledger) { l.Create(1, month(2500)); l.Edit(1, month(400)) }},
		"a new slot":    {func(l *Ledger) { l.PutSlot(1, month(2500)); l.Create(1, follows); l.PutSlot(1, month(400)) }},
		"a new account that moves to a slot": {
			func(l *Ledger) { l.PutSlot(1, month(400)) },
			func(l *Ledger) { l.Create(1, month(2500)); l.Edit(1, follows) }},
		"an old account": {
			func(l *Ledger) { l.Create(1, month(400)) },
			func(l *Ledger) { l.Edit(1, month(2500)); l.Edit(1, month(400)) }},
		"an old slot": {
			func(l *Ledger) { l.PutSlot(1, month(400)); l.Create(1, follows) },
			func(l *Ledger) { l.PutSlot(1, month(2500)); l.PutSlot(1, month(400)) }},
	} {
		r := newRig("a", "b")
		for _, edit := range entries {
			r.entry(func() { edit(r.Ledger) })
		}
		b := r.Ledger.Book()
		equal(t, "the ceiling of "+name, b.Ceiling(1, Month.At(b.time)), 400)
	}
}
