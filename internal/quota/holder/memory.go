package holder

import (
	"unsafe"

	"github.com/tollgate/tollgate/internal/policy/offheap"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// This file is where views lie in memory, and how they are fetched from it. Nothing in it changes a result.
//
// Looking at an account reads about thirty cache lines, and with 120,000 accounts most of them are
// misses. So the holder fetches those of a whole batch before it begins, and the misses overlap.

// fewGates is the most gates whose views are fetched, and are cut from a slab. A region that grew by one gate
// at a time would otherwise leave a slab behind for each size.
const fewGates = 4

// viewMemory is where a holder's views come from.
type viewMemory struct {
	shares  offheap.Slab[shareView]
	gates   offheap.Slab[gateView]
	regions offheap.Slab[regionView]
	dropped []*shareView
}

// newShare returns a view that has no gates and no regions yet.
func (m *viewMemory) newShare(terms *account.Account) (s *shareView) {
	if last := len(m.dropped) - 1; last >= 0 {
		s, m.dropped = m.dropped[last], m.dropped[:last]
	} else {
		s = &m.shares.Take(1)[0]
	}
	*s = shareView{terms: terms, generation: -1, gates: s.gates[:0], regions: s.regions[:0]}
	return s
}

// drop forgets an account's view, if it has one.
func (m *viewMemory) drop(state *accountState) {
	if state.share != nil {
		m.dropped, state.share = append(m.dropped, state.share), nil
		state.rest = rest{}
	}
}

// withRoom returns some views, with room for so many in all.
func withRoom[T any](views []T, n int, slab *offheap.Slab[T]) []T {
	if n <= cap(views) {
		return views
	}
	return append(slab.Take(n)[:0], views...)
}

// prefetch fetches the accounts that some messages are about.
func (h *Holder) prefetch(messages []custody.Message) {
	ids := h.work[:0]
	for i := range messages {
		if id := messages[i].Account; int64(id) < int64(len(h.accounts)) {
			ids = append(ids, id)
		}
	}
	h.work = ids
	h.prefetchAccounts(ids)
}

// prefetchAccounts fetches what it takes to look at the open windows of some accounts. Each pass reads what the last one fetched.
func (h *Holder) prefetchAccounts(ids []uint32) {
	if len(ids) == 0 {
		return
	}
	h.prefetchMeters(ids, true)
	for _, id := range ids {
		if s := h.accounts[id].share; s != nil {
			h.lines.Add(prefetch.At(s), unsafe.Sizeof(*s))
		}
	}
	h.lines.Fetch()
	h.table.Prefetch(ids, h.Now())
	for _, id := range ids {
		s := h.accounts[id].share
		if s == nil || s.terms.Period == 0 {
			continue
		}
		place := uintptr(s.terms.Period.Number(h.time()) % viewedWindows)
		for i := range s.regions {
			r := &s.regions[i]
			h.lines.Add(prefetch.At(r), unsafe.Offsetof(r.windows))
			h.lines.Add(prefetch.At(&s.regions[i].windows[place]), unsafe.Sizeof(r.windows[0]))
		}
		for i := range min(len(s.gates), fewGates) {
			g := &s.gates[i]
			h.lines.Add(prefetch.At(g), unsafe.Offsetof(g.windows))
			h.lines.Add(prefetch.At(&s.gates[i].windows[place]), unsafe.Sizeof(g.windows[0]))
		}
	}
	h.lines.Fetch()
}

// prefetchMeters fetches what a review needs of accounts that rest. dealing is as for grant.Table.PrefetchTerms.
func (h *Holder) prefetchMeters(ids []uint32, dealing bool) {
	for _, id := range ids {
		h.lines.Add(prefetch.At(h.accounts[id]), unsafe.Sizeof(accountState{}))
	}
	h.lines.Fetch()
	h.table.PrefetchTerms(ids, dealing)
}
