package holder

import (
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// Looking at an account reads about thirty cache lines, and with 120,000 accounts most of them are
// misses. So the holder fetches those of a whole batch before it begins, and the misses overlap.

// prefetch fetches the accounts that some messages are about.
func (h *Holder) prefetch(messages []custody.Message) {
	ids := h.work[:0]
	for i := range messages {
		ids = append(ids, messages[i].Account)
	}
	h.work = ids
	h.prefetchAccounts(ids)
}

func (h *Holder) prefetchAccounts(ids []uint32) {
	known := func(id uint32) bool { return int64(id) < int64(len(h.accounts)) }
	for _, id := range ids {
		if known(id) {
			prefetch.Value(h.accounts[id])
			h.table.PrefetchWhole(id)
		}
	}
	for _, id := range ids {
		if known(id) && h.accounts[id].share != nil {
			prefetch.Value(h.accounts[id].share)
		}
	}
	for _, id := range ids {
		if !known(id) || h.accounts[id].share == nil {
			continue
		}
		s := h.accounts[id].share
		for i := range s.regions {
			prefetch.Value(&s.regions[i])
		}
		for i := range min(len(s.gates), 4) {
			prefetch.Value(&s.gates[i])
		}
	}
}

// prefetchMeters fetches only what a review needs of an account that rests.
func (h *Holder) prefetchMeters(ids []uint32) {
	for _, id := range ids {
		prefetch.Value(h.accounts[id])
		h.table.PrefetchDemand(id)
	}
}
