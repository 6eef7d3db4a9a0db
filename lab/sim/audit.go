package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// An audit judges the bound from the edits that the log took and the answers that gates gave.
//
// A broken rule seldom overspends a window, since a storm also loses many units. So the audit checks two
// causes as well: that all keepers have the same ledger, and that no horizon reaches a change which its gate lacks.
type audit struct {
	calling []int            // the tenants that are sending calls
	busy    [regions]float64 // the part of the full rate of calls that each region gets

	edits        [len(accounts)][]edit
	ids          [len(accounts)]uint32
	named        map[window]spending // by the window that an allow names
	timed        map[window]uint64   // by the true time, at gates whose clocks are right
	newestShadow map[window]uint64   // the index of the latest edit under which a shadow allowed a call

	// As the first keeper to get to each index had them.
	ledgers map[uint64]map[string][]byte
	updates map[uint64]*nodev1.LedgerUpdate

	horizons  map[uint64]account.Time // the highest of any gate that had applied up to each index
	announced map[change]uint64       // the index of each change that waits for its seal
	sealed    []sealedChange
}

type edit struct {
	index uint64
	limit *limit // nil for a deletion
}

type limit struct {
	account     int
	units, cost uint64
	shadow      bool
}

type window struct {
	account int
	start   time.Duration
}

// spending counts enforced allows, those of them at gates whose clocks are right, and the allows of a shadow.
type spending struct{ all, onTime, inShadow uint64 }

// A change is a roster, by its number, or the latest standing of an account.
type change struct {
	roster  uint64
	account uint32
}

type sealedChange struct {
	announced uint64
	from      account.Time
}

func newAudit() *audit {
	return &audit{
		calling: []int{0, 1}, busy: [regions]float64{1, 1, 1, 1, 1}, named: map[window]spending{}, timed: map[window]uint64{},
		ledgers: map[uint64]map[string][]byte{}, updates: map[uint64]*nodev1.LedgerUpdate{},
		newestShadow: map[window]uint64{}, horizons: map[uint64]account.Time{}, announced: map[change]uint64{},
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
		e.limit = &limit{account, put.Limit, uint64(put.Cost), put.Shadow}
		if put.Limit < a.highest(account, index) {
			w.tally["lowering"]++
		}
		if a.ids[account] == 0 {
			a.ids[account] = nextID
		} else if len(edits) == 0 { // the ID was another account's, whose last change will never be sealed
			delete(a.announced, change{account: a.ids[account]})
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

// highest returns the highest limit that an account has had at a version or since.
func (a *audit) highest(account int, version uint64) (units uint64) {
	for _, e := range a.edits[account] {
		if e.index <= version {
			units = 0
		}
		if e.limit != nil {
			units = max(units, e.limit.units)
		}
	}
	return units
}

// allowed holds each window to the highest limit that had not been replaced 2 s before it began.
// A gate whose clock is wrong cannot know when that is, and is held to the highest that there ever was.
func (w *world) allowed(g *gate, limits []*limit, lines []grant.Line) {
	w.tally["allow"]++
	enforced := len(limits)
	for _, l := range limits {
		if l.shadow {
			enforced--
			w.allowedInShadow(g, l)
		}
	}
	if len(lines) != enforced {
		w.fail("bounded: %s allowed a call that pays %d limits, and charged %d", g.name, enforced, len(lines))
	}
	a := w.quota
	for _, line := range lines {
		l := limits[line.Index]
		bound := func(of window) uint64 { return a.highest(l.account, w.savedBefore(of.start-2*time.Second).index) }
		named := window{l.account, time.Duration(int64(line.Window.Start)*int64(time.Millisecond) - epoch)}
		timed := window{l.account, w.now.Truncate(time.Duration(accounts[l.account].seconds) * time.Second)}
		spent := a.named[named]
		if spent.all += l.cost; g.skew.Abs() < tolerance {
			spent.onTime += l.cost
			a.timed[timed] += l.cost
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

func (w *world) allowedInShadow(g *gate, l *limit) {
	a, in := w.quota, window{l.account, (w.now + g.skew).Truncate(time.Duration(accounts[l.account].seconds) * time.Second)}
	spent := a.named[in]
	spent.inShadow += l.cost
	a.named[in], a.newestShadow[in] = spent, max(a.newestShadow[in], a.indexOf(l))
}

func (a *audit) indexOf(l *limit) uint64 {
	edits := a.edits[l.account]
	return edits[slices.IndexFunc(edits, func(e edit) bool { return e.limit == l })].index
}

// checkFit holds all of a window's allows, a shadow's included, to the enforced limit under which the last one was allowed.
// A lowering has loweringGrace to take hold, and the enforcing of a shadow has no time at all.
func (w *world) checkFit(g *gate, l *limit, in window) {
	a := w.quota
	spent, units := a.named[in].all, l.units
	if a.newestShadow[in] < a.indexOf(l) { // or else the limit has become a shadow since, which the gate need not know yet
		spent += a.named[in].inShadow
		w.tally["an allow follows a shadow's"] += int(min(a.named[in].inShadow, 1))
	}
	due := w.savedBefore(w.now - loweringGrace).index
	for _, e := range slices.Backward(a.edits[l.account]) {
		if e.limit != nil && !e.limit.shadow {
			units = max(units, e.limit.units)
		}
		if e.index <= due {
			break
		}
	}
	if spent > units {
		w.fail("bounded: %s took account %d to %d in the window at %v, whose limit was then %d: %+v", g.name, l.account, spent, in.start, units, a.named[in])
	}
}

func (w *world) ledgerAt(k *keeper, index uint64) {
	if first, ok := w.quota.ledgers[index]; !ok {
		w.quota.ledgers[index] = k.state.ledger
	} else if !maps.EqualFunc(first, k.state.ledger, bytes.Equal) {
		w.fail("bounded: %s has another ledger at %d than the first to get there", k.name, index)
	}
}

// published takes in what a keeper would tell gates of an entry, which may be nothing.
func (w *world) published(k *keeper, index uint64, u *nodev1.LedgerUpdate) {
	if first, ok := w.quota.updates[index]; ok {
		if !proto.Equal(first, u) {
			w.fail("bounded: %s tells gates something else of entry %d than the first to apply it", k.name, index)
		}
		return
	}
	w.quota.updates[index] = u
	for _, r := range u.GetRosters() {
		w.changed("roster", change{roster: r.Number}, r.Unsealed, r.From)
	}
	for _, a := range u.GetAccounts() {
		latest := a.Standings[len(a.Standings)-1]
		w.changed("standing", change{account: a.Id}, latest.Unsealed, latest.From)
	}
	w.tally["award"] += len(u.GetAwards())
	w.tally["a deposit is delivered"] += len(u.GetDeliveries())
}

func (w *world) changed(what string, c change, unsealed uint64, from int64) {
	a := w.quota
	announced := a.announced[c]
	if a.announced[c] = unsealed; unsealed != 0 || announced == 0 {
		return
	}
	w.note("sealed "+what, c, "from", time.Duration(from*int64(time.Millisecond)-epoch))
	s := sealedChange{announced, account.Time(from)}
	a.sealed = append(a.sealed, s)
	for index := range announced {
		w.staysShortOf(s, index, a.horizons[index])
	}
}

// mayOpen takes in a gate's horizon.
func (w *world) mayOpen(g *gate, h grant.Horizon) {
	a := w.quota
	if h.Deal <= a.horizons[g.version] {
		return
	}
	a.horizons[g.version] = h.Deal
	for _, s := range a.sealed {
		w.staysShortOf(s, g.version, h.Deal)
	}
}

func (w *world) staysShortOf(s sealedChange, applied uint64, horizon account.Time) {
	if applied < s.announced && horizon >= s.from {
		w.fail("bounded: a gate at entry %d has a horizon %v past the start of the change in entry %d", applied, horizon.Sub(s.from), s.announced)
	}
}
