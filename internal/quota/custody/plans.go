package custody

import (
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// EditSlots gives new terms to some of the accounts that follow the slots of an update, beginning at from. It returns
// the account to go on from, or zero after the last. Apply leaves the slots to this, so that calls can
// reach the holder between its steps. It must have ended before the next update is applied.
func (c *Custody) EditSlots(slots account.Slots, from uint32, now clock.Instant) (next uint32) {
	const accountsAtOnce = 1024
	c.now, next = now, min(from+accountsAtOnce, c.table.Len())
	for id, terms := range c.table.Followers().Of(slots, from, next) {
		c.table.PrefetchWhole(id + account.FetchAhead)
		var before edit
		if old := c.table.Terms(id); old != nil {
			before = editOf(old)
		}
		c.table.FollowSlot(id, *terms)
		c.fenceIfTightened(id, before, false)
		c.followEdit(before)
		c.beginSettling(id)
		c.holder.AfterSlotEdit(id)
	}
	if next %= max(c.table.Len(), 1); next == 0 {
		c.finishEdits()
	}
	return next
}
