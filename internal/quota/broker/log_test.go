package broker_test

import (
	"maps"
	"slices"
	"strings"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// Each tenant has one limit: its own, or that of one of the plans.
const tenants, plans = 3, 2

type terms struct {
	limit, cost int64
	shadow      bool
}

// A policy is what operators have set, as of one entry. It never changes.
type policy struct {
	since  account.Time
	index  uint64           // no higher than its entry's
	plans  [plans + 1]terms // by slot; the first is not used
	limits [tenants]tenantLimit
	nextID uint32
}

type tenantLimit struct {
	terms
	slot    uint32
	account uint32 // zero while the limit is deleted
	// A deleted limit's account is kept until it retires.
	deleted uint32
	retires account.Time
}

type entry struct {
	update *nodev1.LedgerUpdate
	policy *policy
}

// A replicatedLog is package quotasim's log, with the entries that it has had and the store's part in them.
type replicatedLog struct {
	quotasim.Log
	period   account.Period
	entries  []entry
	policies []*policy // all that there have been
	// A process that has had no more than compacted entries needs a snapshot.
	compacted int
	// stalledUntil is when the log will have a leader again. Leases are renewed meanwhile.
	stalledUntil time.Duration
	// lag is by how much entries are dated early.
	lag time.Duration

	epoch  uint64
	closed []int64
	// skipped is by how much recoveries have put versions ahead of the number of entries.
	skipped uint64
	// skipsEvery is how many entries come between two recoveries, or zero if there are none.
	skipsEvery int
	// inFormat8 is the format of the entries to come (upgrade_test.go).
	inFormat8 bool
	// home is declared for the accounts that are made from now on (home_test.go). homes has all that each tenant has had.
	home  string
	homes []tenantHome
	// heaviest has the highest weight that each region has been given (regions_test.go).
	heaviest map[string]uint32

	// After a reload, the ledger that was not reloaded is kept as the twin until there are twinUntil entries.
	twinUntil int
}

func newLog(period account.Period) replicatedLog {
	first := &policy{nextID: 1}
	return replicatedLog{Log: quotasim.NewLog(), period: period, entries: []entry{{policy: first}}, policies: []*policy{first}, epoch: 1, compacted: -1, heaviest: map[string]uint32{}}
}

func regionOf(name string) string {
	region, _, _ := strings.Cut(name, "/")
	return region
}

func (w *world) policy() *policy { return w.policies[len(w.policies)-1] }

// commit applies one entry that a keeper wrote, and reports whether the log had a leader to take it.
func (w *world) commit(k *process, apply func(*ledger.Ledger, ledger.Entry)) bool {
	if w.mono < w.stalledUntil {
		return false
	}
	if w.skipsEvery > 0 && len(w.entries)%w.skipsEvery == 0 {
		w.skipVersions()
	}
	e := ledger.Entry{Index: uint64(len(w.entries)) + w.skipped, Time: w.now().Add(-w.lag), Keeper: k.name, Incarnation: k.Self().Incarnation, Epoch: w.epoch, Closed: w.closed}
	e.InFormat8 = w.inFormat8
	if len(w.entries) >= w.twinUntil {
		w.Twin = nil
	}
	u, err := w.Commit(e, apply)
	if err != nil {
		w.Fatalf("%v", err)
	}
	w.checkFormat(u)
	w.noteShares()
	if w.entries = append(w.entries, entry{u, w.policy()}); u != nil {
		w.after(10*time.Millisecond, func() {
			for _, p := range slices.Concat(w.keepers, w.gates) {
				if p.running() && p.applied < len(w.entries) {
					p.do(p.follow)
				}
			}
		})
	}
	return true
}

// commitCommand commits what a gate or a broker sent. blind is set if it closes spenders whose marks the broker never had.
func (w *world) commitCommand(k *process, sender string, c *nodev1.QuotaCommand, blind bool) {
	if w.trace != nil {
		w.trace(sender, "log", c)
	}
	w.checkFormat(c)
	check := w.watchClosing(c.Broker, blind)
	w.commit(k, quotasim.Applying(c))
	check()
}

// sendPresence has a keeper write its regular entry, with the gates that it hears if those have changed.
func (w *world) sendPresence(k *process) {
	if k.isCut() || k.region == w.unheard {
		return
	}
	var heard []*nodev1.GateRow
	for _, g := range w.gates {
		if g.stopping {
			k.newcomers.Stopped(g.name, g.Self().Incarnation)
		}
		if g.helloAt != 0 && w.mono-g.helloAt < helloLasts && !g.isCut() && (g.region == k.region || g.relay() == k) {
			heard = append(heard, g.Row())
		}
	}
	summary, c := w.Ledger.Summary(), new(nodev1.QuotaCommand)
	heard = k.newcomers.Presence(summary, k.name, heard)
	if !slices.EqualFunc(heard, summary.Heard[k.name], func(a, b *nodev1.GateRow) bool { return a.Incarnation == b.Incarnation }) {
		c.Presence = &nodev1.Presence{Gates: heard}
	}
	c.Deaths = k.lifelines.Deaths(summary.Deal, w.mono)
	if summary.LastUnsealed != 0 {
		c.Seal = &nodev1.Seal{Epoch: w.epoch, Through: summary.LastUnsealed, Horizon: int64(w.now().Add(account.Lead))}
	}
	w.commit(k, quotasim.Applying(c))
}

// operate commits an operator's change through any keeper that can, and reports whether one could.
func (w *world) operate(next policy, apply func(*ledger.Ledger, ledger.Entry)) bool {
	i := slices.IndexFunc(w.keepers, func(k *process) bool { return k.running() && !k.isCut() && k.region != w.unheard })
	if i < 0 || w.mono < w.stalledUntil {
		return false
	}
	w.adopt(next)
	return w.commit(w.keepers[i], apply)
}

func (w *world) adopt(next policy) {
	next.since, next.index = w.now(), uint64(len(w.entries))+w.skipped
	w.noteEdit(w.policy(), &next)
	w.policies = append(w.policies, &next)
}

func (w *world) slot(p *policy, number uint32) *nodev1.Slot {
	t := p.plans[number]
	limit := &tollgatev1.Limit{Limit: uint64(t.limit), Cost: uint32(t.cost), Shadow: t.shadow, WindowSeconds: uint32(w.period), CalendarMonth: w.period == account.Month}
	return &nodev1.Slot{Number: number, Limit: limit}
}

func (w *world) slots(p *policy) account.Slots {
	return account.SlotsOf([]*nodev1.Slot{w.slot(p, 1), w.slot(p, 2)}, w.epoch)
}

// put gives a tenant a limit of its own.
func (w *world) put(tenant int, t terms) { w.putAccount(tenant, t, 0) }

// join puts a tenant on a plan.
func (w *world) join(tenant int, plan uint32) { w.putAccount(tenant, w.policy().plans[plan], plan) }

// putAccount chooses the account as package store does.
func (w *world) putAccount(tenant int, t terms, slot uint32) {
	next := *w.policy()
	t.cost = max(t.cost, 1)
	old := next.limits[tenant]
	id, create := max(old.account, old.deleted), old.account == 0 && old.retires < w.now()
	if id == 0 {
		id, next.nextID = next.nextID, next.nextID+1
	}
	next.limits[tenant] = tenantLimit{terms: t, slot: slot, account: id}
	w.homes = append(w.homes, tenantHome{tenant, w.home})
	w.operate(next, func(l *ledger.Ledger, _ ledger.Entry) {
		if t := (account.Terms{Period: w.period, Limit: t.limit, Cost: t.cost, Shadow: t.shadow, Slot: slot, Home: w.home}); create {
			l.Create(id, t)
		} else {
			l.Edit(id, t)
		}
	})
}

func (w *world) putPlan(plan uint32, t terms) {
	next := *w.policy()
	t.cost = max(t.cost, 1)
	next.plans[plan] = t
	for i := range next.limits {
		if next.limits[i].slot == plan {
			next.limits[i].terms = t
		}
	}
	w.operate(next, func(l *ledger.Ledger, _ ledger.Entry) { l.EditSlots([]*nodev1.Slot{w.slot(&next, plan)}) })
}

func (w *world) delete(tenant int) {
	next := *w.policy()
	if id := next.limits[tenant].account; id != 0 {
		next.limits[tenant] = tenantLimit{deleted: id}
		w.operate(next, func(l *ledger.Ledger, _ ledger.Entry) { w.policy().limits[tenant].retires = l.Delete(id) })
	}
}

func (w *world) reopen(tenant int) {
	id := w.policy().limits[tenant].account
	if id == 0 {
		return
	}
	closed := w.Ledger.Long().Closed(w.Ledger.Long().Account(id), w.period.At(w.now()))
	check := w.watchReopening(tenant)
	if w.operate(*w.policy(), quotasim.Applying(&nodev1.QuotaCommand{Reopen: []uint32{id}})) {
		check()
		w.noteReopened(tenant, closed)
	}
}

// restart reopens a tenant's window from zero.
func (w *world) restart(tenant int) {
	id := w.policy().limits[tenant].account
	if id != 0 && w.operate(*w.policy(), quotasim.Applying(&nodev1.QuotaCommand{Restart: []uint32{id}})) {
		w.noteReopened(tenant, true)
	}
}

func (w *world) snapshot() *nodev1.LedgerUpdate {
	return w.Save().Snapshot(w.slots(w.entries[len(w.entries)-1].policy))
}

// skipVersions does as a recovery does, after which versions have 16 digits. Their lower 32 bits then start again from zero.
func (w *world) skipVersions() {
	w.skipped = (max(w.skipped, uint64(w.now())<<20/1000)>>32+2)<<32 - uint64(len(w.entries))
}

// compact has every process that is behind skip the entries that it lacks.
func (w *world) compact() { w.compacted = len(w.entries) - 1 }

// reload goes on with a ledger that was read from the disk.
func (w *world) reload() {
	w.Twin, w.twinUntil = w.Ledger, len(w.entries)+100
	w.Ledger = w.Save().Load(w.slots(w.policy()))
}

// backUp returns a function that restores the cluster to this moment. That restarts the keepers, and the gates run on.
func (w *world) backUp() (restore func()) {
	rows, p, inFormat8 := maps.Clone(w.Save()), *w.policy(), w.inFormat8
	return func() {
		w.inFormat8 = inFormat8
		keepers := slices.Clone(w.keepers)
		for _, k := range keepers {
			k.kill()
		}
		w.Log = quotasim.Log{Ledger: rows.Load(w.slots(&p)), Rows: maps.Clone(rows)}
		w.twinUntil, w.stalledUntil = 0, 0
		w.epoch, w.closed = w.epoch+1, []int64{0, int64(w.now())}
		for i := range p.limits {
			p.limits[i].retires += w.now() - p.since // a restored cluster does not retire an account sooner
		}
		w.adopt(p)
		w.noteRestored()
		for _, k := range keepers {
			w.startKeeper(k.name)
		}
		w.commit(&process{name: "restore", Process: quotasim.NewKeeper(nil, "", 1)}, func(*ledger.Ledger, ledger.Entry) {})
		w.compact()
	}
}
