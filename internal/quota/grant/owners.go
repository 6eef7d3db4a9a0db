package grant

import (
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// OwnedRegion returns the roster in force and the gate's region, if that is owned. Otherwise the roster is nil.
// It may be called from any goroutine, as may IsForOwner.
func (t *Table) OwnedRegion(now account.Time) (r *ledger.Roster, region int) {
	deal := t.deal.Load()
	if !deal.HasOwners() {
		return nil, 0
	}
	if r, me := deal.InForce(now), deal.Known(t.incarnation); me != nil && r.Owned(me.Region) {
		return r, me.Region
	}
	return nil, 0
}

// IsForOwner reports whether an account is a reason to charge a call at its shard's owner. A shadow limit never is,
// since it refuses nothing, and so may be far smaller than its tenant's traffic.
func (t *Table) IsForOwner(id uint32, r *ledger.Roster, region int) bool {
	a := t.book(id)
	if a == nil {
		return false
	}
	a.mu.Lock()
	limit, cost, period, shadow := a.limit, a.cost, a.period, a.shadow
	if a.isBucket {
		limit = a.terms.Limit // its refill, and not its burst
	}
	a.mu.Unlock()
	return period != 0 && !shadow && r.IsSmall(region, uint64(limit), uint64(cost), uint32(period))
}
