package holder

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// Whatever a thief asks for, a gate gives no more than it has, and only of the open window of a second and those beside it.
func TestForgedLoansMakeNoUnits(t *testing.T) {
	r, now := rand.New(rand.NewPCG(1, 0)), at(500*time.Millisecond)
	number := func() int64 { return []int64{0, 1, -1, r.Int64N(20), math.MaxInt64, math.MinInt64}[r.IntN(6)] }
	for range 200 {
		h, given := firstGate(), map[windowKey]int64{}
		for range 50 {
			account := r.IntN(len(testPeriods))
			period := testPeriods[account]
			w := period.Window(period.Number(noon) + r.Uint32N(9) - 4)
			loan := &nodev1.Loan{Account: uint32(account + 1), End: int64(w.End), Units: number(), Likely: number()}
			if r.IntN(5) == 0 {
				loan.Account, loan.End = uint32(number()), number()
			}
			epoch := 1 + uint64(r.IntN(8)/7)
			h.table.Give(&nodev1.Loans{Epoch: epoch, Loans: []*nodev1.Loan{loan}}, now)
			if loan.Units < 0 || loan.Units > 0 && (loan.Account != 1 || epoch != 1) {
				t.Fatalf("in epoch %d it gave %v", epoch, loan)
			}
			given[windowKey{loan.Account, w.End}] += loan.Units
		}
		open := testPeriods[0].At(noon)
		had, has := firstGate().table.Holding(1, open).Units, h.table.Holding(1, open).Units
		if gave := given[windowKey{1, open.End}]; had == 0 || has < 0 || has+gave != had {
			t.Fatalf("it had %d units, gave %d and has %d", had, gave, has)
		}
	}
}

// A thief's answers can spoil quota, but one gate still allows no more than the limit, and longer windows are out of reach.
func TestForgedAnswersStayWithinTheLimit(t *testing.T) {
	h, now := firstGate(), at(500*time.Millisecond)
	for account, period := range testPeriods {
		id, w := uint32(account+1), period.At(noon)
		had := h.table.Holding(id, w).Units
		for range 10_000 {
			h.table.Take(&nodev1.Loans{Epoch: 1, Loans: []*nodev1.Loan{{Account: id, End: int64(w.End), Units: math.MaxInt64, Spent: math.MinInt64}}}, now)
		}
		if has := h.table.Holding(id, w).Units; period > 1 && has != had || has < had {
			t.Errorf("a window of %d s had %d units, and has %d", period, had, has)
		}
		if n := allowed(h, id, now); n > limit {
			t.Errorf("%d calls were allowed", n)
		}
	}
	mustEnd(t, func() {
		for h.Work(now, 64) {
		}
	})
}

// A new gate is ready some seconds before it is dealt units, so every limited call that it gets lacks them.
// The holder's queue is too short for that many.
func TestAGateThatIsNotYetDealtBorrowsFromALender(t *testing.T) {
	now, neighbour := at(500*time.Millisecond), &nodev1.GateRow{Incarnation: 1, Number: 1, Name: "a/old"}
	joins := int64(noon.Add(2 * time.Second))
	h := newTestGate(2, 25*time.Millisecond)
	h.Apply(&nodev1.LedgerUpdate{
		Epoch: &nodev1.EpochRow{Epoch: 1},
		Rosters: []*nodev1.RosterRow{
			{Number: 1, LastGate: 1, Until: joins, Gates: []*nodev1.GateRow{neighbour}},
			{Number: 2, LastGate: 2, From: joins, Gates: []*nodev1.GateRow{neighbour, {Incarnation: 2, Number: 2, Name: "a/new"}}},
		},
		Accounts: []*nodev1.AccountRow{{Id: 1, Epoch: 1, Created: 1, Seconds: 1, Limit: limit}},
	}, now)
	h.SetLink(1, true, false)
	h.table.SetHorizon(horizonAt(noon))

	bill := new(grant.Bill)
	if h.table.Charge([]uint32{1}, now, true, bill); bill.Outcome != grant.Borrow || bill.Needs[0].Lender != 1 {
		t.Fatalf("the outcome is %d, with needs %v", bill.Outcome, bill.Needs)
	}
	h.table.Take(&nodev1.Loans{Epoch: 1, Loans: []*nodev1.Loan{{Account: 1, End: int64(bill.Needs[0].End), Units: 3}}}, now)
	if n := allowed(h, 1, now); n != 3 {
		t.Errorf("it was lent 3 units, and allowed %d calls", n)
	}
}
