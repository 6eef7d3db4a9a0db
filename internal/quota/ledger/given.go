package ledger

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// A gate that is cut off may stop, or need a snapshot, before it hears of an award or a delivery. So the ledger keeps a record of each for a
// while, under a number that the update carries. A gate takes from a snapshot the records after the last that it had.
// Its receipts name that one too, and any later one is given to another gate.

const (
	// heardWithin is how long a record is kept while its gate stays in the roster. One that is so far behind has no lease, and is not
	// listed for long. It is counted in ticks, since the log's time leaps after an outage.
	heardWithin = 10 * time.Second
	// Beyond these the oldest records are dropped, which can only lose units. The gates that are out of the roster
	// have as much room again, so that a busy cluster does not crowd out the records that are most likely needed.
	maxGiven      = 4096
	maxGivenBytes = 16 << 20
)

// giveAgain drops the records that are of no more use, and passes on what a gate has stopped without.
func (l *Ledger) giveAgain() {
	if len(l.given) == 0 {
		return
	}
	latest := l.deal.Latest()
	l.given = slices.DeleteFunc(l.given, func(d *nodev1.Deposit) (done bool) {
		age, receipts := l.time.Sub(account.Time(d.Time)), l.depositors[d.Gate].GetReceipts()
		switch {
		case age > keepFramesFor:
			done = true
		case receipts == nil:
			done = l.mustHaveHeard(d, latest.Find(d.Gate) != nil)
		case d.Number <= receipts.Given:
			done = true
		case len(d.Awards) > 0:
			done = l.awardAgain(d)
		default:
			done = l.holdDeposit(&nodev1.Deposit{Epoch: l.deal.Epoch, Region: d.Region, Messages: d.Messages})
		}
		if done {
			l.dirty[rowKey{depositRow, d.Number}] = true
		}
		return done
	})
}

// mustHaveHeard notes whether a record's gate is listed, and reports whether it has been for long enough.
func (l *Ledger) mustHaveHeard(d *nodev1.Deposit, listed bool) bool {
	if listed != (d.ListedSince != 0) {
		if d.ListedSince = 0; listed {
			d.ListedSince = int64(l.ticks)
		}
		l.dirty[rowKey{depositRow, d.Number}] = true
	}
	return listed && l.ticks.Sub(account.Time(d.ListedSince)) > heardWithin
}

// awardAgain gives a record's awards to a gate that is running, if there is one. They count as drawn already.
func (l *Ledger) awardAgain(record *nodev1.Deposit) (done bool) {
	latest, loaded := l.deal.Latest(), l.loadedGates()
	i := slices.IndexFunc(latest.Gates, func(g *Gate) bool { return loaded[g.Incarnation] && !l.hasStopped(g.Incarnation, g.Name) })
	if i < 0 || len(l.update.Awards) > maxGiven {
		return false
	}
	for _, d := range record.Awards {
		if l.Account(d.Account).Honours(d, record, l.time) {
			l.update.Awards = append(l.update.Awards, &nodev1.Draw{Gate: latest.Gates[i].Incarnation, Account: d.Account, End: d.End, Units: d.Units})
		}
	}
	l.reviseRoster(latest.row()) // which changes every Stamp
	return true
}

// recordGiven makes the records of this entry's awards and deliveries.
func (l *Ledger) recordGiven() {
	if len(l.update.Awards)+len(l.update.Deliveries) == 0 {
		return
	}
	record := func(gate uint64) *nodev1.Deposit {
		l.lastDeposit++
		d := &nodev1.Deposit{Given: true, Gate: gate, Number: l.lastDeposit, Time: int64(l.time), Index: l.index, ListedSince: int64(l.ticks)}
		l.given, l.update.Given, l.dirty[rowKey{depositRow, d.Number}] = append(l.given, d), d.Number, true
		return d
	}
	byGate := map[uint64]*nodev1.Deposit{}
	for _, award := range l.update.Awards {
		if byGate[award.Gate] == nil {
			byGate[award.Gate] = record(award.Gate)
		}
		byGate[award.Gate].Awards = append(byGate[award.Gate].Awards, award)
	}
	for _, delivery := range l.update.Deliveries {
		if g := l.deal.Known(delivery.Gate); g != nil && delivery.Frame == nil { // a frame is kept as it is
			d := record(delivery.Gate)
			d.Region, d.Messages = long.RegionName(g.Name), delivery.Messages
		}
	}
	l.trimGiven()
}

func (l *Ledger) trimGiven() {
	var listed, unlisted struct{ records, bytes int }
	for i, d := range slices.Backward(l.given) {
		kept := &listed
		if d.ListedSince == 0 {
			kept = &unlisted
		}
		if kept.records >= maxGiven || kept.bytes >= maxGivenBytes {
			l.given[i], l.dirty[rowKey{depositRow, d.Number}] = nil, true
		}
		const awardBytes = 100
		kept.records++
		kept.bytes += len(d.Messages) + awardBytes*len(d.Awards)
	}
	l.given = slices.DeleteFunc(l.given, func(d *nodev1.Deposit) bool { return d == nil })
}
