package holder

import (
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// EditSlots gives new terms to some of the accounts that follow the slots of an update, beginning at from. It returns
// the account to go on from, or zero after the last. Apply leaves the slots to this, so that calls can
// reach the holder between its steps. It must have ended before the next update is applied.
func (h *Holder) EditSlots(slots account.Slots, from uint32, now clock.Instant) (next uint32) {
	const accountsAtOnce = 1024
	h.now, next = now, min(from+accountsAtOnce, h.table.Len())
	for id, terms := range h.table.Followers().Of(slots, from, next) {
		h.table.PrefetchWhole(id + account.FetchAhead)
		var before edit
		if old := h.table.Terms(id); old != nil {
			before = editOf(old)
		}
		h.table.FollowSlot(id, *terms)
		h.followEdit(before)
		h.beginSettling(id)
		h.tellAgain(h.table.Terms(id))
		if h.accounts[id].share != nil {
			h.accounts[id].share.ends = [viewedWindows]account.Time{} // what it knew of others' balances no longer holds
		}
	}
	return next % max(h.table.Len(), 1)
}
