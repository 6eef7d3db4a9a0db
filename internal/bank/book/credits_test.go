package book

import (
	"math"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

var forever = Forever.At(start)

func newBalance(units int64, notify Percents) *rig {
	r := newRig("a", "b")
	r.entry(func() {
		r.Create(1, Spec{Period: Forever, Notify: notify})
		r.Credit(1, units)
	})
	return r
}

func (r *rig) spend(region string, line Line, total int64) {
	m := &nodev1.Move{Account: 1, WindowEnd: int64(forever.End), Line: uint32(line), Spent: total, Traded: new(int64(0))}
	r.command(&nodev1.BankCommand{Region: region, Moves: []*nodev1.Move{m}})
}

// where returns what the two lines have drawn of the balance, and its reserve.
func (r *rig) where(b *Book, first, second Line) [3]int64 {
	a, _ := b.Granted(1, forever, first)
	other, _ := b.Granted(1, forever, second)
	return [3]int64{a, other, b.Reserve(1, forever, Never)}
}

func TestABalanceIsTheSameAfterItsDealIsForgotten(t *testing.T) {
	r := newBalance(100_000, "")
	want := [3]int64{1750, 1750, 96_500}
	equal(t, "after the grant", r.where(r.b, 1, 2), want)
	for _, name := range []string{"c", "d", "e"} {
		r.found(name)
		r.deal(len(r.b.Regions()))
		r.sealAll()
		r.wait(400 * 24 * time.Hour)
	}
	r.entry(func() { r.Edit(1, Spec{Period: Forever, Cost: 7}) })
	r.sealAll()
	equal(t, "the first deal", r.b.Deal(1), nil)
	equal(t, "years later", r.where(r.b, 1, 2), want)
	equal(t, "from the disk", r.where(r.saved(map[string]*nodev1.BookUpdate{}), 1, 2), want)
	r.entry(func() { equal(t, "it outlasts the century", r.Delete(1) > forever.End, true) })
}

func TestANewEpochWithholdsABalanceUntilItIsReopened(t *testing.T) {
	r, disk := newBalance(1000, ""), map[string]*nodev1.BookUpdate{}
	r.spend("a", 1, 300)
	for range 2 {
		r.Epoch, r.Closed = r.Epoch+1, []int64{int64(start), int64(r.Time)}
		r.wait(0)
		r.found("a")
		r.found("b")
		r.deal(2)
		r.sealAll()
		r.wait(time.Minute)
		equal(t, "credits", r.b.Credits(1).Withheld, 700)
		equal(t, "credits on the disk", r.saved(disk).Credits(1), r.b.Credits(1))
		equal(t, "units", r.where(r.b, r.lastLine-1, r.lastLine), [3]int64{})
	}
	r.entry(func() {
		r.CreditWithheld(1, 50)
		r.Credit(1, 10)
	})
	equal(t, "after a lost grant and a new one", r.where(r.b, 5, 6), [3]int64{5, 5, 0})
	equal(t, "forfeited", r.hasForfeited(forever), true)
	for _, want := range []int64{750, 0} {
		grant := &nodev1.WindowGrant{Account: 1, Created: r.b.Account(1).Created, WindowEnd: int64(forever.End), Forgiven: 300}
		r.entry(func() {
			equal(t, "reopened", r.Grant(&nodev1.Grants{Grants: []*nodev1.WindowGrant{grant}, FromZero: true}, math.MaxUint64), want)
		})
	}
	equal(t, "after that", r.where(r.b, 5, 6), [3]int64{380, 380, 0})
	equal(t, "forfeited after that", r.hasForfeited(forever), false)
}

func TestACancelledGrantIsOwedFromTheNext(t *testing.T) {
	r := newBalance(1000, "")
	equal(t, "a cancellation lowers", r.entry(func() { r.Cancel(1, 1000) }).Lowered, true)
	equal(t, "frozen", r.b.IsFrozen(1, forever, r.Time), true)
	r.totals("a", 1, forever, 500, 400)
	r.entry(func() { r.Credit(1, 700) })
	equal(t, "units", r.where(r.b, 1, 2), [3]int64{550, 550, 0})
}

func TestAGrantFirstPaysWhatCallsHaveCostBeyondTheBalance(t *testing.T) {
	r := newBalance(1000, "")
	r.spend("a", 1, 800)
	r.entry(func() { r.Credit(1, 400) })
	equal(t, "units", r.where(r.b, 1, 2), [3]int64{850, 550, 0})
}

func TestEachGrantBeginsThePercentagesAgain(t *testing.T) {
	r := newBalance(1000, Percents([]byte{80}))
	alerts := func() (units [2]int64) {
		for _, a := range r.TakeAlerts() {
			units = [2]int64{a.Units, a.Limit}
		}
		return units
	}
	r.spend("a", 1, 900)
	equal(t, "the first grant's", alerts(), [2]int64{900, 1000})
	r.entry(func() { r.Credit(1, 400) })
	r.spend("b", 2, 399)
	equal(t, "just short of the second's", alerts(), [2]int64{})
	r.spend("b", 2, 400)
	equal(t, "the second's", alerts(), [2]int64{400, 500})
}
