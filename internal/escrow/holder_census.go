package escrow

import (
	"cmp"
	"slices"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

const maxCensus = 64 // tenants in one entry

// Census asks every holder to report what it has done with a tenant's shares, which otherwise it
// does only when it moves units. The reports take two trips through the log.
func (h *Holder) Census(tenant string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.census) < maxCensus && h.ledger.tenants[tenant] != nil && !slices.Contains(h.census, tenant) {
		h.census = append(h.census, tenant)
	}
}

// The answer to a census takes two reviews of a book, which counts down through these.
const (
	askGates = 2
	report   = 1
)

// count begins the answer to a census.
func (h *Holder) count(tenant string) {
	for _, a := range h.ledger.tenants[tenant] {
		if b := h.books[a.id]; b != nil {
			b.counting = askGates
			h.reviewSoon(b)
		}
	}
}

// unreported reports whether the ledger's figures for a share are out of date.
func (p position) unreported() bool {
	return p.spent() != p.share.spent || p.sliced() != p.share.sliced || p.refused != p.share.refused
}

// Windows says where the units of a tenant's limits are at a wall time, as the ledger has it.
func (h *Holder) Windows(tenant string, wall int64) []*tollgatev1.QuotaWindow {
	h.mu.Lock()
	defer h.mu.Unlock()
	var windows []*tollgatev1.QuotaWindow
	for _, a := range h.ledger.tenants[tenant] {
		first, last := h.ledger.span(a)
		windows = append(windows, h.ledger.describe(a, max(first, min(last, wall/1e9/a.seconds*a.seconds))))
	}
	return windows
}

func (l *Ledger) describe(a *account, start int64) *tollgatev1.QuotaWindow {
	_, name, _ := a.id.parts()
	q := &tollgatev1.QuotaWindow{Name: name, Limit: a.limit, WindowSeconds: uint32(a.seconds), Start: start}
	if l.void(a, start) {
		q.Forfeited = a.limit
		return q
	}
	w := l.view(a, start, new(window))
	q.Reserve = w.reserve
	for _, s := range w.shares {
		q.Spent, q.Refused = q.Spent+s.spent, q.Refused+s.refused
		if !l.alive(s.run) {
			q.Forfeited += s.holds() - s.spent
			continue
		}
		q.Shares = append(q.Shares, &tollgatev1.QuotaShare{
			Keeper: l.run(s.run).member, Share: s.holds() - s.spent - s.sliced, Slices: s.sliced, Spent: s.spent, Wanted: s.unmet(),
		})
	}
	slices.SortFunc(q.Shares, func(a, b *tollgatev1.QuotaShare) int { return cmp.Compare(a.Keeper, b.Keeper) })
	return q
}
