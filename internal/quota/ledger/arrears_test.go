package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

const noticeTime account.Time = 1_800_000_000_000

func (l *Ledger) applyNotice(n *nodev1.ArrearsRow) *nodev1.LedgerUpdate {
	e := Entry{Index: l.index + 1, Time: noticeTime, Epoch: 1}
	l.Begin(e)
	l.Apply(e, &nodev1.QuotaCommand{Arrears: []*nodev1.ArrearsRow{n}})
	return l.End()
}

// A front falls into arrears, pays, and does so again. Its notices reach the log by several keepers.
func TestNoticesOfArrearsMayComeInAnyOrder(t *testing.T) {
	for seed := range uint64(200) {
		l, sent := New(), 1+int(seed%6)
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(2 * sent) {
			l.applyNotice(&nodev1.ArrearsRow{Incarnation: 1, Name: "a/front", Until: int64(noticeTime) + int64(i%sent/2), Paid: i%sent%2 == 1})
		}
		if owes := sent%2 == 1; l.deal.HasArrears() != owes {
			t.Fatalf("seed %d: after %d notices, the log has %v", seed, sent, l.deal.arrears)
		}
	}
}

func TestArrearsAreBoundedAndNoOtherGateEndsThem(t *testing.T) {
	for _, names := range []uint64{1, 2000} {
		l := New()
		fed := new(Deal).Update(l.applyNotice(&nodev1.ArrearsRow{Incarnation: 5000, Name: "a/front", Until: int64(noticeTime)}))
		l.applyNotice(&nodev1.ArrearsRow{Incarnation: 5000, Name: "a/other", Until: int64(noticeTime), Paid: true})
		for i := range uint64(2000) {
			fed = fed.Update(l.applyNotice(&nodev1.ArrearsRow{Incarnation: i + 1, Name: fmt.Sprint("b/", i%names), Until: int64(noticeTime.Add(time.Second))}))
		}
		if len(fed.arrears) > mostArrears+1 || len(fed.arrears) != len(l.deal.arrears) || !fed.AwaitsArrears(1, 2, noticeTime-1, "a") {
			t.Errorf("among %d names, a gate has %d rows of %d, or has lost the first", names, len(fed.arrears), len(l.deal.arrears))
		}
	}
}

// The notice that the first arrears were paid is lost, and gates have yet to give their counts afresh.
func TestArrearsHoldUpOnlyTheAccountsThatANoticeHasNamed(t *testing.T) {
	l := New()
	for id := range uint32(2) {
		l.applyNotice(&nodev1.ArrearsRow{Incarnation: 1, Name: "a/front", Until: int64(noticeTime) + int64(id), Accounts: []uint32{id}})
	}
	for id := range uint32(3) {
		if awaits := l.deal.AwaitsArrears(id, 9, 0, ""); awaits != (id < 2) {
			t.Errorf("whether account %d waits is %v", id, awaits)
		}
	}
}
