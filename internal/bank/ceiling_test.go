package bank

import (
	"math"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

func TestAThiefsBankCannotMakeAnotherRegionPayMoreThanTheLimit(t *testing.T) {
	const limit = 2000
	for name, forge := range map[string]func(d *desk, thief *deskGate, round int64){
		"it gives what it never had": func(d *desk, thief *deskGate, _ int64) {
			e, _ := thief.bank.entry(1)
			p := thief.bank.present(e)
			p.left, p.had, p.used = limit, limit, 0
		},
		"it deposits what others have spent": func(d *desk, thief *deskGate, round int64) {
			m := &nodev1.Move{Account: 1, WindowEnd: int64(d.window().End), Line: uint32(d.holding("b").Line), Deposited: limit * round}
			d.command(&nodev1.BankCommand{Region: "b", Moves: []*nodev1.Move{m}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, honest, thief := newDesk(t, book.Spec{Limit: limit})
			total := 0
			for round := range int64(4) {
				paid, _ := honest.spend(limit / 2)
				forge(d, thief, round+1)
				d.run(2 * time.Second)
				total += paid
			}
			if paid, _ := honest.spend(math.MaxInt); total+paid != limit {
				t.Errorf("the honest region paid for %d calls, of a limit of %d", total+paid, limit)
			}
		})
	}
}

func TestAGiftThatComesBeforeTheRaiseBehindItIsNotLost(t *testing.T) {
	d, a, b := newDesk(t, book.Spec{Limit: 100})
	a.mustDrain(100)
	e, _ := b.bank.entry(1)
	b.bank.send(a.region, e, &gift{at: d.entry.Time, lot: d.window().End, units: 50})
	b.bank.present(e).drawn += 50 // as if it had seen the next two entries already
	d.run(time.Second)
	d.commit(func() { d.ledger.Edit(1, book.Spec{Period: book.Month, Limit: 150}) })
	draw := &nodev1.Move{Account: 1, WindowEnd: int64(d.window().End), Line: uint32(d.holding("b").Line), Drawn: 50}
	d.command(&nodev1.BankCommand{Region: "b", Moves: []*nodev1.Move{draw}})
	d.run(3 * time.Second)
	a.mustDrain(50)
}
