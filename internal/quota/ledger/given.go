package ledger

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A gate that is cut off may stop before it hears of an award or a delivery. So the ledger keeps a record of each for a
// while, under a number that the update carries. A gate's receipts name the last that it had, and any later one is given to another gate.

const (
	// heardWithin is how long a record is kept if its gate is in the roster. One that is so far behind has no lease, and is not listed.
	heardWithin = 10 * time.Second
	// Beyond these the oldest records are dropped, which can only lose units.
	maxGiven      = 4096
	maxGivenBytes = 32 << 20
)

// giveAgain drops the records that are of no more use, and passes on what a gate has stopped without.
func (l *Ledger) giveAgain() {
	if len(l.given) == 0 {
		return
	}
	latest := l.deal.Latest()
	l.given = slices.DeleteFunc(l.given, func(d *nodev1.Deposit) (done bool) {
		age, receipts := l.time.Sub(Time(d.Time)), l.depositors[d.Gate].GetReceipts()
		switch {
		case age > keepFramesFor:
			done = true
		case receipts == nil:
			done = age > heardWithin && latest.Find(d.Gate) != nil
		case d.Number <= receipts.Given:
			done = true
		case len(d.Awards) > 0:
			done = l.awardAgain(d.Awards)
		default:
			done = l.holdDeposit(&nodev1.Deposit{Epoch: l.deal.Epoch, Region: d.Region, Messages: d.Messages})
		}
		if done {
			l.dirty[rowKey{depositRow, d.Number}] = true
		}
		return done
	})
}

// awardAgain gives some awards to a gate that is running, if there is one. They count as drawn already.
func (l *Ledger) awardAgain(awards []*nodev1.Draw) (done bool) {
	latest, loaded := l.deal.Latest(), l.loadedGates()
	i := slices.IndexFunc(latest.Gates, func(g *Gate) bool { return loaded[g.Incarnation] && l.depositors[g.Incarnation].GetLast() == 0 })
	if i < 0 || len(l.update.Awards) > maxGiven {
		return false
	}
	for _, d := range awards {
		if Time(d.End) > l.time {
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
		d := &nodev1.Deposit{Given: true, Gate: gate, Number: l.lastDeposit, Time: int64(l.time)}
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
			d.Region, d.Messages = regionName(g.Name), delivery.Messages
		}
	}
	first, size := len(l.given), 0
	for ; first > 0 && len(l.given)-first < maxGiven && size < maxGivenBytes; first-- {
		const awardBytes = 100
		size += len(l.given[first-1].Messages) + awardBytes*len(l.given[first-1].Awards)
	}
	for _, d := range l.given[:first] {
		l.dirty[rowKey{depositRow, d.Number}] = true
	}
	l.given = slices.Delete(l.given, 0, first)
}
