package holder

import (
	"unsafe"

	"github.com/tollgate/tollgate/internal/policy/offheap"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// This file is where views lie in memory, and how they are fetched from it. Nothing in it changes a result.
//
// Looking at an account reads about thirty cache lines, and with 120,000 accounts most of them are
// misses. So the holder fetches those of the next few accounts while it works on one.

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

// fetchAhead is called before the holder looks at the ith of some accounts. It works as a grant.Fetcher does.
func (h *Holder) fetchAhead(ids []uint32, i int) {
	if i == 0 {
		h.table.PrefetchHeads(ids)
		h.fetchStates(ids)
		h.fetchShares(ids)
	}
	for _, id := range within(ids, i, 1) {
		if int64(id) < int64(len(h.accounts)) {
			h.table.PrefetchTerms(id, true)
			h.table.PrefetchBalance(id, h.Now())
			h.fetchViews(h.accounts[id].share)
		}
	}
}

// fetchAheadForReview is fetchAhead, for accounts of which most are at rest.
func (h *Holder) fetchAheadForReview(ids []uint32, i int) {
	const ahead = 3
	if i == 0 {
		h.table.PrefetchHeads(ids)
		h.fetchStates(ids)
	}
	for _, id := range within(ids, i, ahead) {
		prefetch.Value(h.accounts[id])
		h.table.PrefetchTerms(id, false)
	}
}

// fetchStates fetches the first line of each account's state. A message may name an account that has none.
func (h *Holder) fetchStates(ids []uint32) {
	h.lines = h.lines[:0]
	for _, id := range ids {
		if int64(id) < int64(len(h.accounts)) {
			h.lines = append(h.lines, prefetch.At(h.accounts[id]))
		}
	}
	prefetch.EachToWrite(h.lines, 1)
}

// fetchShares fetches the first line of each part of each account's view.
func (h *Holder) fetchShares(ids []uint32) {
	h.lines = h.lines[:0]
	for _, id := range ids {
		if int64(id) >= int64(len(h.accounts)) || h.accounts[id].share == nil {
			continue
		}
		s := h.accounts[id].share
		h.lines = append(h.lines, prefetch.At(unsafe.SliceData(s.gates)), prefetch.At(unsafe.SliceData(s.regions)))
	}
	prefetch.EachToWrite(h.lines, 1)
}

// within returns the IDs that have just come within a distance of the ith.
func within(ids []uint32, i, distance int) []uint32 {
	end := min(i+distance+1, len(ids))
	if i == 0 {
		return ids[:end]
	}
	return ids[min(i+distance, end):end]
}

func (h *Holder) fetchViews(s *shareView) {
	if s == nil || s.terms.Period == 0 {
		return
	}
	prefetch.Value(s)
	place := s.terms.Period.Number(h.time()) % viewedWindows
	for i := range min(len(s.gates), fewGates) {
		prefetch.Bytes(unsafe.Pointer(&s.gates[i]), unsafe.Offsetof(s.gates[i].windows))
		prefetch.Value(&s.gates[i].windows[place])
	}
	for i := range s.regions {
		prefetch.Bytes(unsafe.Pointer(&s.regions[i]), unsafe.Offsetof(s.regions[i].burst))
		prefetch.Value(&s.regions[i].windows[place])
	}
}
