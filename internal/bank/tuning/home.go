package tuning

import "github.com/tollgate/tollgate/internal/bank/book"

// HomeSince returns the time of the burst that has made the region an account's home, or zero if none has.
func (d *Demand) HomeSince(now book.Time) book.Time {
	if d.burst > 0 && now-d.burstAt < homeLasts {
		return d.burstAt
	}
	return 0
}
