package holder

import (
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// A listener is the holder as package custody sees it. custody.Holder describes its methods.
type listener struct{ *Holder }

func (h listener) BeforeUpdate(u *nodev1.LedgerUpdate) {
	for _, row := range u.Accounts {
		terms := h.table.Terms(row.Id)
		if terms == nil {
			continue
		}
		if terms.Limit != row.Limit || terms.Shadow != row.Shadow || u.Epoch != nil {
			h.tellAgain(terms)
		}
		h.accounts[row.Id].rest.hasUsual = false // the weights may be new
		switch s := h.accounts[row.Id].share; {
		case s == nil:
		case terms.Created != row.Created:
			h.memory.drop(h.accounts[row.Id])
		case terms.Limit != row.Limit || terms.Cost != max(row.Cost, 1):
			s.ends = [viewedWindows]account.Time{} // what it knew of others' balances no longer holds
		case s.proposedAt != 0 && h.Now().Mono-s.proposedAt < tuning.ReviewEvery && tuning.Extended(terms.Period):
			// New weights change its resting part of the open window too, and of one that starts before they are in force.
			h.schedule(followUpTimer, row.Id)
			h.schedule(reviewTimer, row.Id)
		}
	}
}

func (h listener) AfterUpdate(u *nodev1.LedgerUpdate) {
	h.accounts = custody.Grow(h.accounts, h.table.Len())
	if epoch := h.table.Deal().Epoch; epoch != h.epoch {
		h.enterEpoch(epoch)
	}
	if h.Roster().Number != h.rosterNumber || u.Epoch != nil {
		h.adoptRoster(h.Roster())
	}
	if len(u.Rosters) > 0 {
		h.rosterNews, h.rosterNewsAt = h.rosterNews+1, h.Now().Mono
	}
	for _, row := range u.Accounts {
		if row.Home != 0 {
			h.furnishHome(row.Id)
		}
	}
}

func (h listener) Awarded(id uint32) {
	if s := h.accounts[id].share; s != nil {
		s.drawUntil = 0
		h.attend(id)
	}
}

func (h listener) BeforeDelivery(d *nodev1.Deposit) { h.forgetSpendingOfAbsent(d) }

func (h listener) AfterSnapshot() {
	for i := range h.accounts { // it may have missed a delivery
		h.forgetAbsent(h.accounts[i].share, 0)
	}
}

func (h listener) AfterSlotEdit(id uint32) {
	h.tellAgain(h.table.Terms(id))
	if s := h.accounts[id].share; s != nil {
		s.ends = [viewedWindows]account.Time{} // what it knew of others' balances no longer holds
	}
}

func (h listener) HeardFrom(gate uint32) {
	h.budget.Refill(h.params, h.moment(), len(h.Roster().Gates))
	for _, n := range h.neighbours {
		if n.gate.Number == gate {
			n.awaited, n.avoidUntil = 0, 0
		}
	}
}

func (h listener) Prefetch(accounts []uint32, next int) { h.fetchAhead(accounts, next) }

func (h listener) Take(from *ledger.Gate, terms *account.Account, w account.Window, m *custody.Message) {
	n := h.asNeighbour(from)
	h.reportStrayUnits(n, terms, w, m)
	h.notePart(terms, m)
	switch inRegion := m.Kind == custody.Report || m.Kind == custody.Order; {
	case m.Kind == custody.Report && n != nil:
		h.takeReport(n, terms, w, m)
	case m.Kind == custody.Order && n != nil:
		h.takeOrder(n, terms, w, m)
	case !inRegion && from != nil && from.Region != h.Me().Region:
		h.takeFromOtherRegion(from, terms, w, m)
		if m.Units > 0 && !h.neighbours[self].listed { // it asked for them while it was still the holder
			h.announceUnits(terms, w)
		}
	}
}

// asNeighbour returns nil if a gate is not a neighbour, or is nil.
func (h *Holder) asNeighbour(g *ledger.Gate) *neighbour {
	if g == nil {
		return nil
	}
	return h.neighbour(g.Incarnation)
}

func (h listener) Sent(to *ledger.Gate, size int, beginsFrame, optional bool) {
	if beginsFrame {
		size += int(h.params.FrameBytes)
	}
	if to.Region == h.Me().Region {
		h.stats.RegionRecords++
		h.stats.RegionSize += uint64(size)
		return
	}
	h.stats.WorldRecords++
	h.stats.WorldSize += uint64(size)
	if optional {
		h.budget.Spend(size)
	}
}

func (h listener) Gained(id uint32) { h.accounts[id].share.noteGain() }

func (h listener) Changed(terms *account.Account, w account.Window) { h.announceUnits(terms, w) }

func (h listener) Inherited(from *ledger.Gate, terms *account.Account, w account.Window) {
	h.takeHandover(h.asNeighbour(from), terms, w)
}

func (h listener) Successor(terms *account.Account) *ledger.Gate {
	if holder := h.holderOf(terms); holder != h.neighbours[self] {
		return holder.gate
	}
	return nil
}

func (h listener) NeighbourNumbered(number uint32) *ledger.Gate {
	for _, n := range h.neighbours {
		if n.gate.Number == number {
			return n.gate
		}
	}
	return nil
}

func (h listener) IsNeighbour(incarnation uint64) bool { return h.neighbour(incarnation) != nil }

var choreTimers = [...]timerKind{custody.Settling: settleTimer, custody.Spilling: spillTimer}

func (h listener) Schedule(chore custody.Chore, id uint32) { h.schedule(choreTimers[chore], id) }

func (h listener) Scheduled(chore custody.Chore, id uint32) bool {
	return h.accounts[id].timed[choreTimers[chore]]
}
