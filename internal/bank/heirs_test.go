package bank

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// Seeds of lab/banksim found these. Each test puts a bank in the state that its seed reached.

func TestAnHeirKeepsNoRefundThroughALoweringWhileTheLastBankMaySell(t *testing.T) {
	d, a, _ := newDesk(t, book.Spec{Period: 1, Limit: 10, Burst: 300})
	a.bank.blank = a.bank.time + 10_000
	e, _ := a.bank.entry(1)
	e.latest.left = 40 // from its gates
	d.commit(func() { d.ledger.Edit(1, book.Spec{Period: 1, Limit: 10, Burst: 30}) })
	d.run(3 * time.Second)
	if e, _ = a.bank.entry(1); e.latest.left+e.spilt.units > 0 {
		t.Errorf("its pool has %v units, and %v have spilt", e.latest.left, e.spilt.units)
	}
}

func TestAnHeirKeepsNoSpillOfWhatTheLastBankMayHaveSold(t *testing.T) {
	_, a, _ := newDesk(t, book.Spec{Period: 1, Limit: 1, Burst: 2})
	e, _ := a.bank.entry(1)
	e.spilt, a.bank.blank = spill{units: 1, room: 1}, a.bank.time
	if e, _ = a.bank.entry(1); e.latest.left+e.spilt.units > 0 {
		t.Errorf("its pool has %v units, and %v have spilt", e.latest.left, e.spilt.units)
	}
}

func TestAReportLeavesOutSalesThatMayBeUndone(t *testing.T) {
	_, a, _ := newDesk(t, book.Spec{Limit: 1000})
	e, p := a.bank.longPool(1)
	p.used, p.unconfirmed = 80, 50
	if spent := a.bank.report(e, p).Spent; spent != 30 {
		t.Errorf("%d units are reported, and 30 are confirmed", spent)
	}
}
