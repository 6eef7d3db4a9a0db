package ledger

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A gate that stops gives its units to its neighbours. If it has none, it leaves them in the log for
// the next gate of its region. The ledger does not read a deposit. It only sees that one gate gets it, once.

const (
	// depositWait is how long a deposit waits for its region, before a gate of another may have it.
	depositWait = time.Minute
	// maxDeposited bounds the bytes that wait for one region. That is about half a million accounts.
	maxDeposited = 8 << 20
	// depositOverhead is what each deposit counts for beside its messages, so that their number is bounded too.
	depositOverhead = 4 << 10
)

func (l *Ledger) deposit(d *nodev1.Deposit) {
	size := len(d.Messages)
	for _, held := range l.deposits {
		if held.Region == d.Region {
			size += len(held.Messages) + depositOverhead
		}
	}
	if d.Epoch != l.deal.Epoch || size > maxDeposited || !slices.Contains(l.regionNames, d.Region) {
		return
	}
	l.lastDeposit++
	l.deposits = append(l.deposits, &nodev1.Deposit{Region: d.Region, Messages: d.Messages, Number: l.lastDeposit, Time: int64(l.time)})
	l.dirty[rowKey{depositRow, l.lastDeposit}] = true
}

// deliverOldDeposits gives the oldest deposit to any gate, if it has waited long enough.
func (l *Ledger) deliverOldDeposits() {
	gates := l.deal.Latest().Gates
	if len(l.deposits) == 0 || len(gates) == 0 || l.time.Sub(Time(l.deposits[0].Time)) < depositWait {
		return
	}
	oldest := l.deposits[0]
	l.deliverDeposits(gates[oldest.Number%uint64(len(gates))].Incarnation, func(d *nodev1.Deposit) bool { return d == oldest })
}

// deliverDeposits gives a gate the deposits that match, as far as they fit in this entry's update.
func (l *Ledger) deliverDeposits(gate uint64, match func(*nodev1.Deposit) bool) {
	size := 0
	for _, d := range l.update.Deliveries {
		size += len(d.Messages)
	}
	l.deposits = slices.DeleteFunc(l.deposits, func(d *nodev1.Deposit) bool {
		if !match(d) || size+len(d.Messages) > maxDeposited {
			return false
		}
		size += len(d.Messages)
		l.update.Deliveries = append(l.update.Deliveries, &nodev1.Deposit{Gate: gate, Messages: d.Messages})
		l.dirty[rowKey{depositRow, d.Number}] = true
		return true
	})
}
