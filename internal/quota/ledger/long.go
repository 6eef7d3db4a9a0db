package ledger

import (
	"cmp"
	"iter"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// NewLong returns a gate's copy of the record of long windows, as it is for an empty log.
func NewLong() *long.Record { return long.NewRecord(longDeal{new(Deal)}) }

// Long returns the record of long windows. It is good until the ledger next changes.
func (l *Ledger) Long() *long.Record { return l.long.Record }

// CarrySpent opens a long window of which an earlier format had spent so many units. See long.Writer.CarrySpent.
func (l *Ledger) CarrySpent(id uint32, w account.Window, units int64) {
	l.long.CarrySpent(id, w, units)
}

func (l *Ledger) longEntry(e Entry) long.Entry {
	return long.Entry{Index: e.Index, Time: l.time, Keeper: e.Keeper, Incarnation: e.Incarnation}
}

// updateDeal replaces the deal.
func (l *Ledger) updateDeal(u *nodev1.LedgerUpdate) {
	l.deal = l.deal.Update(u)
	l.long.SetDeal(longDeal{l.deal})
}

// longDeal is a Deal as package long sees it.
type longDeal struct{ *Deal }

func (d longDeal) Update(u *nodev1.LedgerUpdate) long.Deal { return longDeal{d.Deal.Update(u)} }
func (d longDeal) Epoch() uint64                           { return d.Deal.Epoch }
func (d longDeal) Size() int                               { return len(d.Latest().Gates) }

func (d longDeal) Gates() iter.Seq[long.Gate] {
	return func(yield func(long.Gate) bool) {
		for _, g := range d.Latest().Gates {
			if !yield(g.long()) {
				return
			}
		}
	}
}

func (d longDeal) Find(incarnation uint64) (long.Gate, bool) {
	if g := d.Latest().Find(incarnation); g != nil {
		return g.long(), true
	}
	return long.Gate{}, false
}

func (d longDeal) IsDead(incarnation uint64) bool { return d.Latest().FateOf(incarnation) == Dead }
func (d longDeal) IsGone(incarnation uint64) bool { return d.Latest().FateOf(incarnation) == Gone }

func (g *Gate) long() long.Gate {
	return long.Gate{Incarnation: g.Incarnation, Region: g.Region, Name: g.Name, Address: g.Address}
}

// reopenFuture reopens what no list of accounts can name: the accounts that are yet to be made, and the windows
// that are yet to begin. Those are closed if the log passed through them before its time was put back.
func (l *Ledger) reopenFuture() {
	l.reopenNew = true
	if l.deal.Reopened() {
		return
	}
	l.update.ReopenedAfter = int64(l.time.Add(closedMargin))
	l.updateDeal(&nodev1.LedgerUpdate{ReopenedAfter: l.update.ReopenedAfter})
	l.long.Update()
}

// noteLeap is called at the start of each entry, before the ledger takes its time.
func (l *Ledger) noteLeap(e Entry) {
	const leap = 30 * time.Minute // a shorter one cannot reach the window after next
	if e.Time.Sub(l.time) > leap {
		l.long.LeaptFrom = min(l.time, cmp.Or(e.Settled, l.time))
	}
}
