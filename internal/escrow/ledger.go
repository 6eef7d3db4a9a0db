package escrow

import (
	"cmp"
	"fmt"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// Times in the ledger are log time, in milliseconds.
const (
	// lead is how long before its start a window's opening shares are frozen. It carries gates
	// through an election, and it is how long a dead region goes on being dealt shares.
	lead = 6000
	// grace keeps a window open for the gates that still charge it at its edge.
	grace = 250
	// strictAfter is how soon after a lowering a window must start for the new limit to be promised.
	strictAfter = 1900
)

// Ledger is the tier in the log: every window's reserve, and the share of each run of a keeper.
//
// With 120,000 tenants, opening windows one by one would be a stampede at every minute. So a window
// is not stored until something moves in it. Until then it is derived, by whoever needs it, from its
// account and from the rosters, which say who held a region's seat at each time. For that to be
// safe, everyone must derive the same window whenever they look, so:
//
//   - nobody looks before log time has frozen the window;
//   - a roster counts only for the opening of windows frozen after it was made; and
//   - an account is changed only after its frozen windows have been stored.
//
// A Ledger is deterministic. It is not safe for concurrent use: its Holder guards it.
type Ledger struct {
	roll
	pages
	history  uint64
	accounts map[ID]*account
	tenants  map[string][]*account // those that are not deleted, by name
	deleted  map[ID]*account
	tidied   int64 // when deleted accounts were last forgotten

	// After a restore, nobody knows what was spent of the windows that start before voidUntil.
	// It follows log time until ticks reach voiding, since the first times are the backup's.
	voidUntil, voiding int64
	used               func(from, to int64) bool // see Avoid
}

// An account is one limit. Its windows that have not ended all have its present limit.
type account struct {
	id          ID
	seconds     int64
	limit, cost int64
	born        uint64 // the roster when it was made: no window of it opens by an older one
	deleted     int64  // when, or zero
	standing    []claim
	windows     []window // those that have been stored
	page        uint64   // that last recorded it; zero once it is forgotten
	book        *book    // the holder's, if that still points back here
}

// NewLedger returns the ledger of an empty log.
func NewLedger() *Ledger {
	return &Ledger{
		roll:     roll{rosters: []roster{{}}},
		accounts: map[ID]*account{}, tenants: map[string][]*account{}, deleted: map[ID]*account{},
	}
}

// An Entry is what the ledger needs to know of every entry of the log, whatever it holds.
type Entry struct {
	History uint64
	Member  string // "region/name"
	Run     uint64
	Time    int64
	Mine    bool                      // of this process's run
	Used    func(from, to int64) bool // see Avoid
}

// Avoid voids the windows in which an earlier era of the log's time may have spent.
func (l *Ledger) Avoid(used func(from, to int64) bool) { l.used = used }

// advance takes the time, the writer and the history of an entry.
func (l *Ledger) advance(e Entry) {
	if l.history != e.History && l.history != 0 {
		l.voiding = l.ticks + silence
	}
	l.history, l.used = e.History, e.Used
	if e.Time < l.time { // it has been put back
		l.time, l.voidUntil = e.Time, 0
		for i := range l.rosters {
			l.rosters[i].since = min(l.rosters[i].since, l.time)
		}
		l.savedTo = min(l.savedTo, max(l.rosters[0].number, 1)-1)
	}
	restoring := l.ticks < l.voiding
	l.hear(e)
	if restoring {
		l.voidUntil = l.time + lead + 1000
	}
	if l.time/60_000 != l.tidied/60_000 {
		l.tidied = l.time
		l.forget()
	}
}

// forget drops the deleted accounts whose last window has ended.
func (l *Ledger) forget() {
	for id, a := range l.deleted {
		if l.tidied >= a.deleted+lead+a.seconds*1000+grace {
			delete(l.accounts, id)
			delete(l.deleted, id)
			a.page = 0
		}
	}
}

func (l *Ledger) add(id ID) *account {
	_, _, seconds := id.parts()
	l.accounts[id] = &account{id: id, seconds: seconds}
	return l.accounts[id]
}

// named finds the place of a name among a tenant's accounts.
func (l *Ledger) named(tenant, name string) (i int, found bool) {
	return slices.BinarySearchFunc(l.tenants[tenant], name, func(a *account, name string) int {
		_, its, _ := a.id.parts()
		return cmp.Compare(its, name)
	})
}

// enrol lists an account among its tenant's. Any other of its name must have been removed.
func (l *Ledger) enrol(a *account) {
	tenant, name, _ := a.id.parts()
	if i, found := l.named(tenant, name); !found {
		l.tenants[tenant] = slices.Insert(l.tenants[tenant], i, a)
	}
}

// put sets a limit. An edit moves the difference into or out of the reserve of every open window,
// which may leave it in debt. It never touches a share, so it cannot refund what was spent.
func (l *Ledger) put(id ID, limit, cost int64) *account {
	a := l.accounts[id]
	if a == nil {
		a = l.add(id)
		a.limit, a.cost, a.born = limit, cost, l.roster().number
	} else if a.limit != limit || a.cost != cost {
		l.storeAll(a)
		change := limit - a.limit
		replaced := cmp.Or(a.deleted, l.time) // a deletion has replaced the old limit already
		a.limit, a.cost = limit, cost
		for i := range a.windows {
			w := &a.windows[i]
			w.reserve += change
			if change < 0 && w.start*1000 >= replaced+strictAfter {
				w.strict = true
			}
			l.fill(a, w)
		}
	}
	a.deleted = 0
	delete(l.deleted, id)
	l.enrol(a)
	l.touch(a)
	return a
}

// remove marks a limit's account as deleted, unless it is the one to keep.
func (l *Ledger) remove(tenant, name string, keep ID) {
	i, found := l.named(tenant, name)
	if !found || l.tenants[tenant][i].id == keep {
		return
	}
	a := l.tenants[tenant][i]
	a.deleted, l.deleted[a.id] = max(l.time, 1), a
	l.touch(a)
	if l.tenants[tenant] = slices.Delete(l.tenants[tenant], i, i+1); len(l.tenants[tenant]) == 0 {
		delete(l.tenants, tenant)
	}
}

// move restates a run's share. It returns nil if the window is not open.
func (l *Ledger) move(run uint64, a *account, m *nodev1.Move) *window {
	if a == nil || !l.open(a, m.GetStart()) {
		return nil
	}
	w := l.store(a, m.GetStart())
	s := w.shareOf(run)
	back := max(0, min(m.GetReturned(), s.granted)-s.returned)
	s.returned += back
	w.reserve += back
	s.target, s.refusing = min(m.GetTarget(), s.granted+a.limit), m.GetRefusing()
	s.spent = max(0, min(m.GetSpent(), s.holds()))
	s.sliced = max(0, min(m.GetSliced(), s.holds()-s.spent))
	s.refused = m.GetRefused()
	l.fill(a, w)
	return w
}

// stand sets a seat's standing share of the windows that are not yet frozen.
func (l *Ledger) stand(run uint64, d *nodev1.Demand) {
	a, r := l.accounts[ID(d.GetAccount())], l.roster()
	home, seated := r.home(run)
	if a == nil || !seated {
		return
	}
	l.storeAll(a)
	a.standing = slices.DeleteFunc(a.standing, func(c claim) bool {
		return c.home == home || !slices.ContainsFunc(r.seats, func(s seat) bool { return s.home == c.home })
	})
	if d.GetUnits() > 0 {
		a.standing = append(a.standing, claim{home, min(d.GetUnits(), maxUnits)})
	}
}

// span returns the starts of the first and the last window that are frozen and not ended.
func (l *Ledger) span(a *account) (first, last int64) {
	length := a.seconds * 1000
	return max(0, l.time-grace) / length * a.seconds, (l.time + lead) / length * a.seconds
}

// open reports whether units may move in a window. None opens after a deletion, so that an account
// that has been forgotten can be made again.
func (l *Ledger) open(a *account, start int64) bool {
	first, last := l.span(a)
	return first <= start && start <= last && start%a.seconds == 0 && !l.void(a, start) &&
		(a.deleted == 0 || start*1000 <= a.deleted+lead)
}

func (l *Ledger) void(a *account, start int64) bool {
	return start*1000 < l.voidUntil || a != nil && l.used != nil && l.used(start*1000-lead-1000, (start+a.seconds)*1000+grace)
}

// view writes an open window as it now stands into w, and stores nothing.
func (l *Ledger) view(a *account, start int64, w *window) *window {
	if i := a.find(start); i >= 0 {
		shares := append(w.shares[:0], a.windows[i].shares...)
		*w = a.windows[i]
		w.shares = shares
	} else {
		r := l.rosterAt(start*1000 - lead)
		if r.number < a.born {
			r = l.rostersAfter(a.born - 1)[0]
		}
		w.deal(a, start, r)
	}
	w.catchUp(a, l.rostersAfter(w.roster))
	return w
}

// store returns an open window, for the caller to change.
func (l *Ledger) store(a *account, start int64) *window {
	l.touch(a)
	first, _ := l.span(a)
	a.windows = slices.DeleteFunc(a.windows, func(w window) bool { return w.start < first })
	i := a.find(start)
	if i < 0 {
		i, a.windows = len(a.windows), append(a.windows, *l.view(a, start, new(window)))
	}
	w := &a.windows[i]
	w.catchUp(a, l.rostersAfter(w.roster))
	return w
}

// storeAll fixes the frozen windows, before a change to what they are derived from.
func (l *Ledger) storeAll(a *account) {
	first, last := l.span(a)
	for start := first; start <= last; start += a.seconds {
		l.store(a, start)
	}
}

func (a *account) find(start int64) int {
	return slices.IndexFunc(a.windows, func(w window) bool { return w.start == start })
}

// audit checks that every unit of every stored window is in exactly one place.
func (a *account) audit() error {
	for _, w := range a.windows {
		sum := w.reserve
		for _, s := range w.shares {
			if s.returned < 0 || s.holds() < 0 {
				return fmt.Errorf("quota ledger: run %d returned %d of the %d units it was granted of %q at %d", s.run, s.returned, s.granted, a.id, w.start)
			}
			sum += s.holds()
		}
		if sum != a.limit {
			return fmt.Errorf("quota ledger: the units of %q at %d add up to %d, and its limit is %d", a.id, w.start, sum, a.limit)
		}
	}
	return nil
}
