package limiter

import (
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// OwnerOf returns the gate that should charge a call, or nil if this one should. Call it once for each call
// from a client, and not for a charge from another gate, since it also notes where clients send each shard.
func (q *Limiter) OwnerOf(v *policy.Verdict, now clock.Instant) (owner *ledger.Gate, shard uint16) {
	roster, region := q.table.OwnedRegion(account.TimeOf(now.Wall))
	if roster == nil || len(v.Limits) == 0 {
		return nil, 0
	}
	shard = account.ShardOf(v.Tenant)
	q.holder.NoteCall(shard, v.Limits[0].Account)
	if owner = roster.Holder(region, shard); owner.Incarnation != q.table.Incarnation() {
		for i := range v.Limits {
			if q.table.IsForOwner(v.Limits[i].Account, roster, region) {
				return owner, shard
			}
		}
	}
	return nil, shard
}
