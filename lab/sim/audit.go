package sim

import (
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// An audit judges the bound from the edits that the log took and the answers that gates gave.
//
// A broken rule seldom overspends a window, since a storm also loses many units. So the audit checks two
// causes as well: that all keepers have the same ledger, and that no horizon reaches a change which its gate lacks.
type audit struct {
	calling []int            // the tenants that are sending calls
	busy    [regions]float64 // the part of the full rate of calls that each region gets

	edits [len(accounts)][]edit
	ids   [len(accounts)]uint32
	named map[window]spending // by the window that an allow names
	timed map[window]uint64   // by the true time, at gates whose clocks are right

	// As the first keeper to get to each index had them.
	ledgers map[uint64]rows
	updates map[uint64]*nodev1.BookUpdate

	horizons  map[uint64]book.Time // the highest of any gate that had applied up to each index
	announced []change             // those that wait for their seals, in order
	sealed    []change
}

type edit struct {
	index uint64
	limit *limit // nil for a deletion
}

type limit struct {
	account     int
	units, cost uint64
}

type window struct {
	account int
	start   time.Duration
}

// spending counts allows, and those of them at gates whose clocks are right.
type spending struct{ all, onTime uint64 }

// A change is an edit or a deal.
type change struct {
	announced uint64
	from      book.Time
}

func newAudit() *audit {
	return &audit{
		calling: []int{0, 1}, busy: [regions]float64{1, 1, 1, 1, 1}, named: map[window]spending{}, timed: map[window]uint64{},
		ledgers: map[uint64]rows{}, updates: map[uint64]*nodev1.BookUpdate{}, horizons: map[uint64]book.Time{},
	}
}

// edited records an edit, and returns the ID of its account. A new account gets nextID.
func (w *world) edited(index uint64, c *tollgatev1.Change, nextID uint32) uint32 {
	a, put := w.quota, c.GetPutLimit()
	account := int((put.GetName() + c.GetDeleteLimit().GetName())[0] - '0')
	edits, e := a.edits[account], edit{index: index}
	if len(edits) > 0 && edits[len(edits)-1].index >= index {
		return a.ids[account] // another keeper got here first
	}
	if put != nil {
		e.limit = &limit{account, put.Limit, uint64(put.Cost)}
		if put.Limit < a.highest(account, index) {
			w.tally["lowering"]++
		}
		if a.ids[account] == 0 {
			a.ids[account] = nextID
		}
	}
	a.edits[account] = append(edits, e)
	return a.ids[account]
}

// limitsAt returns a tenant's limits at a version, as a gate's policy has them.
func (a *audit) limitsAt(tenant int, version uint64) (limits []*limit) {
	for account, edits := range a.edits {
		var l *limit
		for _, e := range edits {
			if e.index <= version && accounts[account].tenant == tenant {
				l = e.limit
			}
		}
		if l != nil {
			limits = append(limits, l)
		}
	}
	return limits
}

// highest returns the highest limit that an account has had at a version or since. One that is put back after a deletion is an edit of the last.
func (a *audit) highest(account int, version uint64) (units uint64) {
	for _, e := range a.edits[account] {
		if e.limit == nil {
			continue
		} else if e.index <= version {
			units = 0
		}
		units = max(units, e.limit.units)
	}
	return units
}

// allowed holds each window to the highest limit that had not been replaced 2 s before it began.
// A gate whose clock is wrong cannot know when that is, and is held to the highest that there ever was.
func (w *world) allowed(g *gate, limits []*limit, items []bank.Item, sent time.Duration, onTime bool) {
	w.tally["allow"]++
	a := w.quota
	for i, l := range limits {
		bound := func(of window) uint64 { return a.highest(l.account, w.savedBefore(of.start-2*time.Second).index) }
		length := time.Duration(accounts[l.account].seconds) * time.Second
		named := window{l.account, time.Duration(int64(items[i].Window.Start)*int64(time.Millisecond) - epoch)}
		timed := window{l.account, w.now.Truncate(length)}
		spent := a.named[named]
		if spent.all += l.cost; onTime {
			if spent.onTime += l.cost; sent >= timed.start {
				a.timed[timed] += l.cost
			}
		}
		a.named[named] = spent
		w.checkFit(g, l, named)

		switch ever := a.highest(l.account, 0); {
		case spent.onTime > bound(named) || spent.all > ever:
			w.fail("bounded: account %d has spent %+v of %d (at most ever %d) in the window at %v", l.account, spent, bound(named), ever, named.start)
		case a.timed[timed] > bound(timed):
			w.fail("bounded: account %d has spent %d of %d in the true window at %v", l.account, a.timed[timed], bound(timed), timed.start)
		case spent.onTime == bound(named):
			w.tally["full window"]++
		}
	}
}

// checkFit holds a window's allows to the limit under which the last one was allowed. A lowering has loweringGrace to take hold.
func (w *world) checkFit(g *gate, l *limit, in window) {
	a := w.quota
	spent, units := a.named[in].all, max(l.units, a.highest(l.account, w.savedBefore(w.now-loweringGrace).index))
	if spent > units {
		w.fail("bounded: %s took account %d to %d in the window at %v, whose limit was then %d: %+v", g.name, l.account, spent, in.start, units, a.named[in])
	}
}

func (w *world) ledgerAt(k *keeper, index uint64) {
	if first, ok := w.quota.ledgers[index]; !ok {
		w.quota.ledgers[index] = k.state.ledger
	} else if !maps.EqualFunc(first, k.state.ledger, func(a, b *nodev1.BookUpdate) bool { return proto.Equal(a, b) }) {
		w.fail("bounded: %s has another ledger at %d than the first to get there", k.name, index)
	}
}

// published takes in what a keeper would tell gates of an entry, which may be nothing.
func (w *world) published(k *keeper, index uint64, u *nodev1.BookUpdate) {
	if first, ok := w.quota.updates[index]; ok {
		if !proto.Equal(first, u) {
			w.fail("bounded: %s tells gates something else of entry %d than the first to apply it", k.name, index)
		}
		return
	}
	w.quota.updates[index] = u
	a := w.quota
	for _, d := range u.GetDeals() {
		if d.Unsealed == index {
			w.tally["a deal"]++
			a.announced = append(a.announced, change{index, book.Time(d.From)})
		}
	}
	for _, account := range u.GetAccounts() {
		if s := account.Steps[len(account.Steps)-1]; s.Unsealed == index {
			a.announced = append(a.announced, change{index, book.Time(s.From)})
		}
	}
	for seal := u.GetSeal(); len(a.announced) > 0 && a.announced[0].announced <= seal.GetThrough(); a.announced = a.announced[1:] {
		c := a.announced[0]
		c.from = max(c.from, book.Time(seal.Horizon)+1)
		w.note("sealed", c.announced, "from", time.Duration(int64(c.from)*int64(time.Millisecond)-epoch))
		a.sealed = append(a.sealed, c)
		for index := range c.announced {
			w.staysShortOf(c, index, a.horizons[index])
		}
	}
}

// mayUse takes in a gate's horizon.
func (w *world) mayUse(g *gate, horizon book.Time) {
	a := w.quota
	if horizon <= a.horizons[g.version] {
		return
	}
	a.horizons[g.version] = horizon
	for _, c := range a.sealed {
		w.staysShortOf(c, g.version, horizon)
	}
}

func (w *world) staysShortOf(c change, applied uint64, horizon book.Time) {
	if applied < c.announced && horizon >= c.from {
		w.fail("bounded: a gate at entry %d has a horizon %v past the start of the change in entry %d", applied, horizon.Sub(c.from), c.announced)
	}
}
