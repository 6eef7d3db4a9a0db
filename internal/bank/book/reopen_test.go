package book

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func (r *rig) send(region string, line Line, m *nodev1.Move) Changes {
	m.Account, m.WindowEnd, m.Line = 1, int64(Month.At(r.Time).End), uint32(line)
	return r.command(&nodev1.BankCommand{Region: region, Moves: []*nodev1.Move{m}})
}

// reopen sends a grant for account 1.
func (r *rig) reopen(g *nodev1.WindowGrant, fromZero bool, since uint64) (granted int64) {
	g.Account, g.Created, g.WindowEnd = 1, r.b.Account(1).Created, int64(Month.At(r.Time).End)
	r.entry(func() { granted = r.Grant(&nodev1.Grants{Grants: []*nodev1.WindowGrant{g}, FromZero: fromZero}, since) })
	return granted
}

// saved adds the ledger's latest rows to those of a disk, and returns the book that they make.
func (r *rig) saved(disk map[string]*nodev1.BookUpdate) *Book {
	r.Save(func(key []byte, row *nodev1.BookUpdate) { disk[string(key)] = row })
	l := NewLedger()
	for _, key := range slices.Sorted(maps.Keys(disk)) {
		if row := disk[key]; row != nil {
			l.Load(row)
		}
	}
	return l.Book()
}

func newMonth(limit int64) (*rig, Window) {
	r := newRig("a", "b")
	r.entry(func() { r.Create(1, Spec{Period: Month, Limit: limit}) })
	r.wait(time.Second)
	return r, Month.At(start)
}

func (r *rig) hasForfeited(w Window) bool {
	s := r.b.Statement(1, w)
	return s.HasForfeited()
}

func TestAReportIsARunningTotalAndMovesNoUnit(t *testing.T) {
	r, w := newMonth(100_000)
	r.send("a", 1, &nodev1.Move{Spent: 1500, Traded: new(int64(-7))})
	equal(t, "rows for a report that is repeated", len(r.send("a", 1, &nodev1.Move{Spent: 1000, Traded: new(int64(-7))}).Accounts), 0)
	r.send("a", 1, &nodev1.Move{Drawn: 10})
	r.send("b", 1, &nodev1.Move{Spent: 9000, Traded: new(int64(0))})
	equal(t, "after a draw, and another region's word", r.b.Reported(1, w, 1), Report{Spent: 1500, Traded: -7})
	equal(t, "reserve", r.b.Reserve(1, w, Never), 96_490)
}

func TestAGrantForALostLineIsMadeOnceAndItsDepositsPayItOff(t *testing.T) {
	r, w := newMonth(100)
	r.send("a", 1, &nodev1.Move{Spent: 10, Traded: new(int64(0))})
	equal(t, "forfeited while the line goes on", r.hasForfeited(w), false)
	r.found("a")
	equal(t, "forfeited once it has ended", r.hasForfeited(w), true)

	// The survey has found that it gave away 10 and never said so.
	grant := func() *nodev1.WindowGrant { return &nodev1.WindowGrant{Lines: []*nodev1.Move{{Line: 1, Replaced: 30}}} }
	equal(t, "granted", r.reopen(grant(), false, math.MaxUint64), 30)
	equal(t, "granted again", r.reopen(grant(), false, math.MaxUint64), 0)
	equal(t, "forfeited after that", r.hasForfeited(w), false)

	r.send("a", 1, &nodev1.Move{Drawn: 5})
	equal(t, "reserve, from which an ended line cannot draw", r.b.Reserve(1, w, Never), 30)
	r.send("a", 1, &nodev1.Move{Deposited: 26, Drawn: 5})
	equal(t, "raise and reserve after its deposit", [2]int64{r.b.Raise(1, w), r.b.Reserve(1, w, Never)}, [2]int64{4, 30})
	equal(t, "granted by a survey from before the deposit", r.reopen(grant(), false, math.MaxUint64), 0)
}

func TestWhatGatesHaveLostIsForfeitedUntilItIsGranted(t *testing.T) {
	r, w := newMonth(100)
	r.send("a", 1, &nodev1.Move{Lost: 3, Traded: new(int64(0))})
	equal(t, "forfeited by 3%", r.hasForfeited(w), false)
	r.send("b", 2, &nodev1.Move{Lost: 1, Traded: new(int64(0))})
	equal(t, "forfeited by 4%", r.hasForfeited(w), true)
	equal(t, "granted", r.reopen(&nodev1.WindowGrant{Lost: 4}, false, math.MaxUint64), 4)
	equal(t, "forfeited after that", r.hasForfeited(w), false)
}

func TestADepositThatPaysOffAGrantCannotBeDrawnAgain(t *testing.T) {
	r, w := newMonth(100)
	r.reopen(&nodev1.WindowGrant{Lines: []*nodev1.Move{{Line: 1, Replaced: 50}}}, false, math.MaxUint64)
	r.send("b", 2, &nodev1.Move{Drawn: 50})
	r.send("a", 1, &nodev1.Move{Deposited: 50, Drawn: 50})
	drawn, _ := r.b.Granted(1, w, 1)
	equal(t, "drawn, raise and reserve", [3]int64{drawn, r.b.Raise(1, w), r.b.Reserve(1, w, Never)}, [3]int64{})
}

func TestAReopeningFromZeroGrantsOnceForEachRequest(t *testing.T) {
	r, _ := newMonth(100)
	began := r.Index + 1
	equal(t, "granted", r.reopen(&nodev1.WindowGrant{Forgiven: 60}, true, began), 60)
	equal(t, "by the same request, after more calls", r.reopen(&nodev1.WindowGrant{Forgiven: 70}, true, began), 0)
	equal(t, "by one that is not from zero", r.reopen(&nodev1.WindowGrant{Forgiven: 70}, false, r.Index+1), 0)
	equal(t, "by another", r.reopen(&nodev1.WindowGrant{Forgiven: 70}, true, r.Index+1), 10)
}

func TestAClosedWindowReopensLessWhatWasKnownToBeSpent(t *testing.T) {
	for name, gatesFirst := range map[string]bool{"before any gate has started": false, "while gates are refusing": true} {
		t.Run(name, func(t *testing.T) {
			r, w := newMonth(100)
			disk := map[string]*nodev1.BookUpdate{}
			r.send("a", 1, &nodev1.Move{Spent: 30, Traded: new(int64(0))})
			r.send("b", 2, &nodev1.Move{Spent: 10, Traded: new(int64(0))})
			r.saved(disk)
			r.Epoch, r.Closed = 2, []int64{int64(start), int64(r.Time)}
			r.wait(time.Minute)
			startGates := func() {
				r.found("a")
				r.found("b")
				r.deal(2)
				r.sealAll()
				r.wait(5 * time.Second)
			}
			if gatesFirst {
				startGates()
			}
			equal(t, "forfeited", r.hasForfeited(w), true)
			equal(t, "known to a book that is loaded", r.saved(disk).Reopening(1, w).SpentEarlier, 40)
			equal(t, "granted", r.reopen(new(nodev1.WindowGrant), false, math.MaxUint64), 60)
			equal(t, "granted again", r.reopen(new(nodev1.WindowGrant), false, math.MaxUint64), 0)
			if !gatesFirst {
				startGates()
			}
			for _, b := range []*Book{r.b, r.saved(disk)} {
				s := b.Statement(1, w)
				equal(t, "what each line has, the reserve and the raise", [4]int64{s.Holdings[0].Left(), s.Holdings[1].Left(), s.Reserve, s.Raise}, [4]int64{30, 30, 0, 60})
			}
			opening, _, _ := r.b.Opening(1, w)
			equal(t, "it is dealt nothing, since nodes have opened it", opening.Whole.Flow == 0, gatesFirst)
		})
	}
}

func TestWhatWasSpentOutlastsALeapThatIsPutBack(t *testing.T) {
	r, w := newMonth(100)
	r.send("a", 1, &nodev1.Move{Spent: 30, Traded: new(int64(0))})
	const leap = 60 * 24 * time.Hour
	before := r.Time
	r.Leap = Time(leap.Milliseconds())
	r.wait(leap)
	m := &nodev1.Move{Account: 1, WindowEnd: int64(Month.At(r.Time).End), Line: 1, Spent: 5, Traded: new(int64(0))}
	r.command(&nodev1.BankCommand{Region: "a", Moves: []*nodev1.Move{m}})
	equal(t, "spent in the wrong month", r.b.Reported(1, Month.At(r.Time), 1).Spent, 5)

	r.Epoch, r.Closed, r.Time, r.Leap = 2, []int64{int64(start), int64(before)}, before, 0
	r.wait(time.Minute)
	equal(t, "known to be spent", r.b.Reopening(1, w).SpentEarlier, 30)
	equal(t, "granted", r.reopen(new(nodev1.WindowGrant), false, math.MaxUint64), 70)
}

func TestReopeningAllOpensOnlyLongWindowsOfLaterAccounts(t *testing.T) {
	r, w := newMonth(100)
	r.Epoch, r.Closed = 2, []int64{int64(start), int64(r.Time)}
	r.entry(func() { r.Create(2, Spec{Period: Month, Limit: 100}) })
	r.entry(func() { r.Grant(&nodev1.Grants{Later: true}, math.MaxUint64) })
	r.entry(func() {
		r.Create(3, Spec{Period: Month, Limit: 100})
		r.Create(4, Spec{Period: 60, Limit: 100})
	})
	closed := [4]bool{r.b.IsClosed(1, w), r.b.IsClosed(2, w), r.b.IsClosed(3, w), r.b.IsClosed(4, Period(60).At(r.Time))}
	equal(t, "closed", closed, [4]bool{true, true, false, true})
	r.Epoch++
	r.wait(time.Second)
	equal(t, "closed by another restore", r.b.IsClosed(3, w), true)
}

func TestARetiringRegionsLineEndsAndNoneBegins(t *testing.T) {
	r, _ := newMonth(100)
	end := func(sender uint64, e *nodev1.Ending) {
		r.command(&nodev1.BankCommand{Region: "a", Sender: sender, Ending: e})
	}
	end(1, &nodev1.Ending{Post: 1})
	r.entry(func() { r.SetRetiring("a", true) })
	end(2, &nodev1.Ending{Post: 1})
	equal(t, "line, until its own bank ends it while retiring", r.b.Post(0).Line, 1)
	end(1, &nodev1.Ending{Post: 1})
	equal(t, "line, while it is dealt", r.b.Post(0).Line, 1)
	r.command(&nodev1.BankCommand{Presence: &nodev1.BankPresence{Regions: []uint32{1}}})
	r.sealAll()
	r.wait(2 * Lead)
	end(1, &nodev1.Ending{Post: 1})
	r.found("a")
	line, _ := r.b.Post(0).EndedWith(1)
	equal(t, "the line, that which is dealt, and that which has ended", [3]Line{r.b.Post(0).Line, r.b.DealAt(Never).Lines[0], line}, [3]Line{0, 0, 1})
	equal(t, "it has units", r.b.Post(0).HasUnits(), true)
	end(1, &nodev1.Ending{Settled: 1})
	equal(t, "it has units once settled", r.b.Post(0).HasUnits(), false)

	r.entry(func() { r.SetRetiring("a", false) })
	r.found("a")
	equal(t, "line, once the name is used again", r.b.Post(0).Line, 3)
}

// A file names its line by a tenure, and so must fit no line of the index that its region has next.
func TestARegionThatReturnsAtAnotherIndexFindsNoLineOfItsFile(t *testing.T) {
	var names []string
	for i := range MaxRegions {
		names = append(names, string(rune('a'+i)))
	}
	r := newRig(names...)
	for range 3 {
		r.found("a") // its last file is of tenure 4
	}
	retire := func(name string) { r.entry(func() { r.SetRetiring(name, true); r.EndLine(name) }) }
	retire("a")
	r.found("new")
	retire("b")
	r.entry(func() { r.SetRetiring("a", false) })
	r.found("a")
	equal(t, "the first regions", [2]string(r.b.Regions()), [2]string{"new", "a"})
	for tenure := uint32(1); tenure <= 4; tenure++ {
		if _, ok := r.b.Post(1).EndedWith(tenure); ok || r.b.Post(1).Tenure == tenure {
			t.Errorf("a file of tenure %d fits %+v", tenure, r.b.Post(1))
		}
	}
}
