package ledger

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// RestPerSeated is how many times larger the rest of a bucket's window is than all the seats that newcomers can have of it.
const RestPerSeated = (reserveSeats - maxNewcomers) / maxNewcomers

// SecondsWithoutGates counts a bucket's windows, between two times, of which gates can have had only seats, and of the next window too.
// Their roster lists no gate, and nothing was drawn from them. The caller's lease must reach the later time. In format 8 none counts.
func (d *Deal) SecondsWithoutGates(a *account.Account, from, to account.Time) (seconds int64) {
	if d.InFormat8() {
		return 0
	}
	const unheard = 3 * time.Second // in which there may be draws that the caller has yet to hear of
	from = max(from, a.Born.Add(time.Second), a.DrawnUntil())
	for _, r := range slices.Backward(d.rosters) {
		if r.Until == 0 { // an empty roster can be replaced at once, whatever the horizons are
			continue
		} else if r.Until <= from {
			break
		}
		if len(r.Gates) == 0 {
			seconds += int64(max(min(r.Until, to).Add(-unheard).Sub(max(r.From, from)), 0) / time.Second)
		}
	}
	return seconds
}

// Never is what NextChange returns if no change has been announced.
const Never account.Time = 1 << 62

// NextChange returns the first time after t from which an account's windows may be dealt differently.
func (d *Deal) NextChange(a *account.Account, t account.Time) account.Time {
	next := Never
	consider := func(at account.Time) {
		if at > t {
			next = min(next, at)
		}
	}
	for i := len(d.rosters) - 1; i >= 0; i-- {
		r := d.rosters[i]
		consider(r.From)
		consider(r.Until)
		if r.Sealed() && r.From <= t {
			break
		}
	}
	for _, s := range a.Standings() {
		consider(s.From)
	}
	for i := 0; i+1 < len(d.closed); i += 2 { // see Closed
		consider(account.Time(d.closed[i]).Add(-closedMargin - a.Period.Duration() + time.Millisecond))
		consider(account.Time(d.closed[i+1]).Add(closedMargin + time.Millisecond))
	}
	return next
}
