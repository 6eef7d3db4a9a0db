package ledger

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// The ledger dates a lowering, a deletion or an edit of a bucket by the log's time, and takes every gate to have heard of it within HeardBy. It then pins
// later windows at the lower limit, or gives the limit a new account. But an entry keeps its time however late it is committed,
// and gates go on opening windows while the log stands still. So such an edit waits for a seal, like a Change.
// That shows how far a gate that lacked it can have opened windows, and the ledger relies on no date that was further out than HeardBy.

// dating is the part of a Ledger that checks the dates of edits. It is empty in format 8.
type dating struct {
	// datedEdits wait for a seal. Each stands for the edits from its From on, up to the entry that is its Unsealed.
	datedEdits []account.Change
	// An edit that is dated lateFrom or after was missed by gates that may have opened windows up to lateUntil.
	lateFrom, lateUntil account.Time
}

// dateEdit is called when this entry makes an edit whose date the ledger will rely on.
func (l *Ledger) dateEdit() {
	const together, most = time.Second, 16 // to merge edits only makes the later ones seem older
	switch n := len(l.datedEdits); {
	case l.deal.InFormat8():
	case n > 0 && (n == most || l.time.Sub(l.datedEdits[n-1].From) < together):
		l.datedEdits[n-1].Unsealed = l.index
	default:
		l.datedEdits = append(l.datedEdits, account.Change{From: l.time, Unsealed: l.index})
	}
}

func (l *Ledger) sealEdits(through uint64, horizon account.Time) {
	l.datedEdits = slices.DeleteFunc(l.datedEdits, func(e account.Change) (sealed bool) {
		if sealed = e.Unsealed <= through; sealed && horizon.Sub(e.From) > account.HeardBy {
			if !l.awaitsLateWindows(e.From) {
				l.lateFrom = e.From
			}
			l.lateUntil = max(l.lateUntil, horizon)
		}
		return sealed
	})
}

// awaitsLateWindows reports whether a window that was opened without a late edit may still be in use.
func (l *Ledger) awaitsLateWindows(now account.Time) bool {
	return l.lateUntil != 0 && now <= l.lateUntil.Add(time.Hour+account.HeardBy)
}

// remembersEditsOf reports whether Edits show every limit by which a gate may have dealt a window.
func (l *Ledger) remembersEditsOf(w account.Window) bool {
	since := w.Start.Add(-account.HeardBy)
	kept := l.editsFrom == 0 || l.editsFrom < since
	mayBeLate := len(l.datedEdits) > 0 && l.datedEdits[0].From < since
	return kept && !mayBeLate && w.Start > l.lateUntil
}

// UneditedFrom is Account.UneditedFrom for a bucket in a snapshot, whose last edit may have been committed late.
func UneditedFrom(a *account.Account, snapshot *nodev1.LedgerUpdate, now account.Time) account.Time {
	const takesEffectIn = 3 * time.Second
	from := a.UneditedFrom(account.Time(snapshot.EditsFrom))
	if from == 0 {
		return 0
	}
	missedUntil := account.Time(snapshot.LateUntil)
	if unsealed := account.Time(snapshot.UnsealedEditsFrom); unsealed != 0 && unsealed.Add(account.HeardBy) <= from {
		missedUntil = max(missedUntil, now)
	}
	return max(from, missedUntil.Add(takesEffectIn))
}

// Trusted returns the time by which accounts lapse and retire. That is now, unless a deletion may have reached gates late.
func (l *Ledger) Trusted(now account.Time) account.Time {
	if l.awaitsLateWindows(now) {
		return min(now, l.lateFrom)
	}
	if len(l.datedEdits) > 0 {
		return min(now, l.datedEdits[0].From)
	}
	return now
}
