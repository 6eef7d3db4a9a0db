package holder

import (
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// EditSlots gives new terms to some of the accounts that follow the slots of an update, beginning at from. It returns
// the account to go on from, or zero after the last. Apply leaves the slots to this, so that calls can
// reach the holder between its steps. It must have ended before the next update is applied.
func (h *Holder) EditSlots(slots ledger.Slots, from uint32, now clock.Instant) (next uint32) {
	const accountsAtOnce = 1024
	h.now = now
	for next = from; next < min(from+accountsAtOnce, h.table.Len()); next++ {
		if !h.table.FollowSlot(next, slots) {
			continue
		}
		h.beginSettling(next)
		if h.accounts[next].share != nil {
			h.accounts[next].share.ends = [viewedWindows]ledger.Time{} // what it knew of others' balances no longer holds
		}
	}
	return next % max(h.table.Len(), 1)
}
