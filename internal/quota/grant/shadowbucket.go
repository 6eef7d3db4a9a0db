package grant

import (
	"time"

	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// debtsArePaidWithin is how long it takes to fetch a bucket's units, if there are any.
const debtsArePaidWithin = time.Second

// isOverShadow reports whether a call that a shadow bucket's balance does not cover is over the limit. Such a call never waits, so it puts the
// gate in debt, and units are fetched as for a refusal. Once a debt has gone unpaid, the bucket is empty.
func (t *Table) isOverShadow(d *debit, now clock.Instant) bool {
	if !d.isBucket {
		return false
	}
	b := d.current
	if b.units >= 0 {
		d.inDebtSince = now.Mono
	}
	owed := min(d.cost-b.units, d.limit)
	d.backlog, d.backlogSince, d.refusedAt = (owed-1)/d.book.cost+1, tuning.MomentOf(now.Mono), now.Mono
	t.enqueue(d, true)
	return now.Mono-d.inDebtSince > debtsArePaidWithin || d.cost-b.units > d.limit
}
