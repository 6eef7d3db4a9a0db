package holder

import (
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// Looking at an account reads about thirty cache lines, and with 120,000 accounts most of them are
// misses. So the holder fetches those of a whole batch before it begins, and the misses overlap.

// prefetch fetches the accounts that the first messages of a run are about.
func (h *Holder) prefetch(messages []byte) {
	const most = 64
	ids := h.work[:0]
	for m := range custody.Decode(messages) {
		ids = append(ids, m.Account)
		if len(ids) == most {
			break
		}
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
