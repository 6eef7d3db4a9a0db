package ledger

import (
	"cmp"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// A gate or a front is in arrears while it has allowed calls that their shadow limits have yet to count. From format 10 the log
// notes that, with their accounts and the time until which it may go on. One that is enforced meanwhile allows nothing in the windows
// that begin by that time, until the arrears are paid. Those of a process that dies never are, so its death need not be noticed.

const (
	// mostArrears bounds the rows, and mostArrearsOfName those that one key can make. Further ones are merged, and never dropped.
	mostArrears, mostArrearsOfName = 1024, 16
	// mostNamed is how many accounts a notice names. One for more stands for all.
	mostNamed = 64
	// noticeLasts is how far a notice's time may be from the log's. A paid row is kept for as long, so that a late notice does not bring it back.
	noticeLasts = 10 * time.Minute
	// longestWindow is how long an unpaid row is kept.
	longestWindow = 32 * 24 * time.Hour
)

func findArrears(rows []*nodev1.ArrearsRow, incarnation uint64) (int, bool) {
	return slices.BinarySearchFunc(rows, incarnation, func(row *nodev1.ArrearsRow, of uint64) int { return cmp.Compare(row.Incarnation, of) })
}

// withArrears returns a list with some rows replaced. One with no time removes its incarnation's.
func withArrears(rows, changes []*nodev1.ArrearsRow) []*nodev1.ArrearsRow {
	rows = slices.Clone(rows)
	for _, row := range changes {
		if i, found := findArrears(rows, row.Incarnation); found {
			rows[i] = row
		} else {
			rows = slices.Insert(rows, i, row)
		}
	}
	return slices.DeleteFunc(rows, func(row *nodev1.ArrearsRow) bool { return row.Until == 0 })
}

// JoinAccounts returns the accounts of two notices together. No list stands for all accounts.
func JoinAccounts(a, b []uint32) []uint32 {
	both := slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
	if len(a) == 0 || len(b) == 0 || len(both) > mostNamed {
		return nil
	}
	return both
}

// NamesAccount reports whether such a list has an account.
func NamesAccount(accounts []uint32, id uint32) bool {
	return len(accounts) == 0 || slices.Contains(accounts, id)
}

// ArrearsOf returns what the log has noted of a gate's arrears, or nil.
func (d *Deal) ArrearsOf(incarnation uint64) *nodev1.ArrearsRow {
	if i, found := findArrears(d.arrears, incarnation); found {
		return d.arrears[i]
	}
	return nil
}

// HasArrears reports whether any are unpaid.
func (d *Deal) HasArrears() bool { return len(d.unpaid) > 0 }

// AwaitsArrears reports whether a shadow that some entry enforced may lack the counts of calls since some time, in one region or, if that is "", in any.
func (d *Deal) AwaitsArrears(id uint32, enforcedIn uint64, since account.Time, region string) bool {
	return slices.ContainsFunc(d.unpaid, func(row *nodev1.ArrearsRow) bool {
		isThere := region == "" || row.Name == "" || long.RegionName(row.Name) == region
		return row.NotedIn < enforcedIn && account.Time(row.Until) > since && isThere && NamesAccount(row.Accounts, id)
	})
}

// TakesNotice reports whether a gate's notice would change the log at the given time.
func (d *Deal) TakesNotice(n *nodev1.ArrearsRow, now account.Time) bool {
	row := d.ArrearsOf(n.Incarnation)
	isSane := n.Incarnation != 0 && n.Until > 0 && account.Time(n.Until) <= now.Add(noticeLasts)
	switch {
	case d.BeforeFormat10() || !isSane:
		return false
	case row == nil:
		return account.Time(n.Until).Add(noticeLasts) > now
	case row.Name != n.Name:
		return false
	}
	return n.Until > row.Until || n.Until == row.Until && n.Paid && !row.Paid
}

// noteArrears takes a gate's notice.
func (l *Ledger) noteArrears(n *nodev1.ArrearsRow) {
	if !l.deal.TakesNotice(n, l.time) {
		return
	}
	row := &nodev1.ArrearsRow{Incarnation: n.Incarnation, Name: n.Name, Until: n.Until, Paid: n.Paid, NotedIn: l.index}
	row.Accounts = JoinAccounts(n.Accounts, n.Accounts) // which bounds them
	if old := l.deal.ArrearsOf(n.Incarnation); old == nil {
		l.makeRoomForArrears(n.Name)
	} else if !old.Paid {
		if row.NotedIn, row.Accounts = old.NotedIn, JoinAccounts(old.Accounts, n.Accounts); row.Paid {
			l.long.CountAgain(row.NotedIn, func(id uint32) bool { return NamesAccount(row.Accounts, id) })
		}
	}
	l.putArrears(row)
}

func (l *Ledger) makeRoomForArrears(name string) {
	for _, row := range l.deal.arrears {
		if age := l.time.Sub(account.Time(row.Until)); age > longestWindow || row.Paid && age > noticeLasts {
			l.putArrears(&nodev1.ArrearsRow{Incarnation: row.Incarnation})
		}
	}
	crowd := slices.DeleteFunc(slices.Clone(l.deal.arrears), func(row *nodev1.ArrearsRow) bool { return row.Name != name })
	if len(crowd) < mostArrearsOfName {
		if len(l.deal.arrears) < mostArrears {
			return
		}
		crowd = l.deal.arrears[1:] // the first may be nobody's
	}
	oldest := slices.MinFunc(crowd, func(a, b *nodev1.ArrearsRow) int { return cmp.Compare(a.Until, b.Until) })
	if l.putArrears(&nodev1.ArrearsRow{Incarnation: oldest.Incarnation}); !oldest.Paid {
		l.loseCounts(oldest.NotedIn, account.Time(oldest.Until))
	}
}

// loseCounts notes arrears that nobody will pay.
func (l *Ledger) loseCounts(notedIn uint64, until account.Time) {
	old := l.deal.ArrearsOf(0)
	l.putArrears(&nodev1.ArrearsRow{Until: max(old.GetUntil(), int64(until)), NotedIn: min(cmp.Or(old.GetNotedIn(), notedIn), notedIn)})
}

// loseCountsOfOldFormats notes the shadows that there are as format 10 begins. Older gates dropped counts
// and left no trace, above all of the calls that were over a shadow. No arrears are noted before this.
func (l *Ledger) loseCountsOfOldFormats() {
	var shadows []uint32
	for _, a := range l.accounts {
		if a.Shadow {
			shadows = append(shadows, a.ID)
		}
	}
	if len(shadows) > 0 {
		l.putArrears(&nodev1.ArrearsRow{Until: int64(l.time), NotedIn: l.index - 1, Accounts: JoinAccounts(shadows, shadows)}) // this entry may enforce one
	}
}

// LostCountsKey returns the key of the row of the arrears that nobody will pay.
func LostCountsKey() []byte { return rowKey{kind: arrearsRow}.bytes() }

func (l *Ledger) putArrears(row *nodev1.ArrearsRow) {
	l.dirty[rowKey{arrearsRow, row.Incarnation}] = true
	l.long.Update().Arrears = append(l.long.Update().Arrears, row)
	l.updateDeal(&nodev1.LedgerUpdate{Long: &nodev1.LongUpdate{Arrears: []*nodev1.ArrearsRow{row}}})
}
