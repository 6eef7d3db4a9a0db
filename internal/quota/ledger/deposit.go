package ledger

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// A gate that stops gives its units to its neighbours. If it has none, it leaves them in the log for
// the next gate of its region. The ledger does not read a deposit. It only sees that one gate gets it, once.

const (
	// depositWait is how long a deposit waits for its region, before a gate of another may have it.
	depositWait = time.Minute
	// depositSettles is how long it waits for a gate that was there before it, which may have been stopping too.
	depositSettles = 2 * time.Second
	// debtsLast is how long after an edit a gate that stops or falls silent may not have collected its debts. It allows for the log to notice that.
	debtsLast = 15 * time.Second
	// maxDeposited bounds the bytes that wait for one region. That is about half a million accounts.
	maxDeposited = 8 << 20
	// crowdedAbove is how many of those may wait for their own region, while a gate of another could take them.
	crowdedAbove = maxDeposited * 3 / 4
	// depositOverhead is what each deposit counts for beside its messages, so that their number is bounded too.
	depositOverhead = 4 << 10
)

func (l *Ledger) deposit(d *nodev1.Deposit) {
	if d.Serial != 0 {
		l.depositOnce(d)
	} else {
		l.holdDeposit(d)
	}
}

// holdDeposit reports false if it has no room for a deposit, or no use for it.
func (l *Ledger) holdDeposit(d *nodev1.Deposit) bool {
	size := len(d.Messages)
	for _, held := range l.deposits {
		if held.Region == d.Region {
			size += len(held.Messages) + depositOverhead
		}
	}
	if d.Epoch != l.deal.Epoch || size > maxDeposited || !slices.Contains(l.regionNames, d.Region) {
		return false
	}
	l.lastDeposit++
	held := &nodev1.Deposit{Region: d.Region, Messages: d.Messages, Number: l.lastDeposit, Time: int64(l.time), Gate: d.Gate, LastGate: l.lastGate}
	l.deposits = append(l.deposits, held)
	l.dirty[rowKey{depositRow, l.lastDeposit}] = true
	return true
}

// loadedGates returns the gates that can be given a delivery. Only this entry's writer is known to be running.
// After a stop of the whole cluster, other keepers' lists name gates that are gone.
func (l *Ledger) loadedGates() map[uint64]bool {
	loaded := map[uint64]bool{}
	if i, found := l.findKeeper(l.writer); found {
		for _, g := range l.keepers[i].gates {
			loaded[g.Incarnation] = !g.Loading
		}
	}
	return loaded
}

// noteDebts is called when this entry's edit may leave gates in debt.
func (l *Ledger) noteDebts() {
	if !l.deal.InFormat8() {
		l.indebtedAt = l.time
	}
}

// deliverToHeirs gives each deposit to a gate of its region or, once it has waited long enough, to any gate. That gate must
// have loaded the ledger, or the units would wait for it. A deposit that may hold a debt does not wait, since only an heir can collect that.
func (l *Ledger) deliverToHeirs() {
	if len(l.deposits) == 0 {
		return
	}
	latest, loaded := l.deal.Latest(), l.loadedGates()
	for _, d := range slices.Clone(l.deposits) {
		region, age := slices.Index(l.regionNames, d.Region), l.time.Sub(account.Time(d.Time))
		urgent := l.indebtedAt != 0 && account.Time(d.Time).Sub(l.indebtedAt) < debtsLast
		if l.settings.Retires(d.Region) {
			age = depositWait // no gate of its own will come
		}
		isHeir := func(g *Gate) bool {
			stays := !l.hasStopped(g.Incarnation, g.Name) && !l.retires(g.Region)
			if !loaded[g.Incarnation] || g.Incarnation == d.Gate || !stays {
				return false
			}
			if g.Region == region {
				return g.Number > d.LastGate || age >= depositSettles
			}
			return urgent || age >= depositWait
		}
		var heirs []*Gate
		if region >= 0 && !l.retires(region) {
			heirs = latest.Regions[region]
		}
		abroad := len(heirs) == 0 && age >= depositWait
		if abroad || urgent {
			heirs = slices.Concat(heirs, latest.Gates)
		}
		if i := slices.IndexFunc(heirs, isHeir); i >= 0 {
			l.deliverDeposits(heirs[i].Incarnation, func(other *nodev1.Deposit) bool { return other == d })
			if abroad && !urgent {
				return // one is enough for an entry, since nobody waits for it
			}
		}
	}
}

// makeRoom gives a region's oldest deposits to a gate of another, if they have nearly filled its room. A gate with no disk would lose the rest.
func (l *Ledger) makeRoom() {
	if len(l.deposits) == 0 {
		return
	}
	waiting := map[string]int{}
	for _, d := range slices.Backward(slices.Clone(l.deposits)) {
		if waiting[d.Region] += len(d.Messages) + depositOverhead; waiting[d.Region] <= crowdedAbove {
			continue
		}
		gates, loaded := l.deal.Latest().Gates, l.loadedGates()
		i := slices.IndexFunc(gates, func(g *Gate) bool {
			return loaded[g.Incarnation] && long.RegionName(g.Name) != d.Region && !l.hasStopped(g.Incarnation, g.Name)
		})
		if i >= 0 {
			l.deliverDeposits(gates[i].Incarnation, func(other *nodev1.Deposit) bool { return other == d })
		}
	}
}

// showDeposits has the latest roster say whether any deposit waits, since no gate may call a window spent whose units could be in one.
// A delivery revises the roster too, and so changes every Stamp.
func (l *Ledger) showDeposits() {
	var newest account.Time
	if n := len(l.deposits); n > 0 {
		newest = account.Period(1).At(account.Time(l.deposits[n-1].Time)).End
	}
	for _, d := range l.frames { // one may hold a debt, for which its receiver has yet to answer
		if !d.Delivered && !l.deal.BeforeFormat10() && l.deal.Latest().Find(d.Receiver) != nil {
			newest = max(newest, account.Period(1).At(account.Time(d.Time)).End)
		}
	}
	if latest := l.deal.Latest(); latest.deposited != newest || len(l.update.Deliveries) > 0 {
		row := latest.row()
		row.Deposited = int64(newest)
		l.reviseRoster(row)
	}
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
		delivery := &nodev1.Deposit{Gate: gate, Messages: d.Messages}
		if region := slices.Index(l.regionNames, d.Region); region != l.deal.Known(gate).Region && !l.deal.InFormat8() {
			delivery.LeftBy = uint32(region + 1)
		}
		l.update.Deliveries = append(l.update.Deliveries, delivery)
		l.dirty[rowKey{depositRow, d.Number}] = true
		return true
	})
}
