package broker_test

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// A judge holds every call to the promises of docs/limits.md. A message that begins "overspent" is about the bound,
// and one that begins "stranded" is about units that a tenant should have had.
type judge struct {
	windows map[tenantWindow]*windowRecord
	// afterLowering has a cap for each lowering whose window may still be open.
	afterLowering []*allowance
	// The windows that start by restoredAt, or soon after, were closed in the entry restoredIn.
	restoredAt account.Time
	restoredIn int
	// faultless is set if no node is lost, cut off or slow. A lowering must then hold exactly in format 8 too.
	faultless bool
	// editedInFormat8 is set once an edit has been made in that format, in which no region settles them.
	editedInFormat8 bool
	// lossless is set if no gate ends. No loss then excuses limit_reached, since every gate comes back.
	lossless bool
	// judgesGrants is set if no window is opened afresh. A lowering must then hold in a window with grants too, but for those.
	judgesGrants bool
	// closingIn is the region whose spenders the entry being applied closes.
	closingIn int
	// brokerless lists the entries after which each region was abandoned, and so had no broker.
	brokerless [account.MaxRegions][]int
}

type tenantWindow struct {
	tenant int
	account.Window
}

type tenantHome struct {
	tenant int
	region string
}

type windowRecord struct {
	// abandoned is the most that retired regions have had in doubt, and abandonedIn the last entry in which they had any.
	abandoned   int64
	abandonedIn int
	// stillAbandoned says that they had some when the log last showed the window. A gate with a slow clock stays in it for longer.
	stillAbandoned bool

	// allowed is the cost of the calls that were allowed in this window's name. charged also has those
	// of a shadow limit, and those that came so near an edge that they were charged to both sides.
	allowed, charged int64
	shadowedAt       map[*process]int64
	chargedAt        map[*process]int64
	firstCall        account.Time
	// shadowedUnder is the cost of the calls that a shadow allowed, by the policy that decided them.
	shadowedUnder map[*policy]int64
	// lost is what the log has written off, for a reason that the judge accepted.
	lost int64
	// lostBlindly is the part of lost that is for gates whose marks nobody had. received is the most that
	// transfers have added to a share, other than since the log bounded the doubt about those gates. Both are by region.
	lostBlindly, received [account.MaxRegions]int64
	// lostUnder is the highest limit since the last lowering that a region had settled, when it lost those units. Format 9 goes by that.
	lostUnder [account.MaxRegions]int64
	// booked is by how much the log has raised each region's Moved and Lost alike, to spread a loss. That is no transfer.
	// shownLost is each region's Lost after the last entry.
	booked, shownLost [account.MaxRegions]int64
	// beganAfresh is set once a reopening has given the whole window again, which no lowering takes back.
	beganAfresh bool
	// reopenedIn is the entry in which an operator last reopened it. givenBack is what had been lost when it last began afresh.
	reopenedIn int
	givenBack  int64
	// grants are what operators have since added to the regions' shares.
	grants [account.MaxRegions]*nodev1.Grant
	// madeUpFor is the part of lost that the last reopening had to replace, less what gates have given back since.
	madeUpFor int64
	// granted is the most by which the log has shown the window as raised in this epoch, and grantedEarlier the sum for earlier ones.
	granted, grantedEarlier int64
}

// An allowance is how much more a window may allow from some time on.
type allowance struct {
	tenantWindow
	from        account.Time
	most, spent int64
	exact       bool // no call may take the window above most
}

// A harm is what has befallen a gate, and so what its region may lose by it.
type harm int

const (
	unharmed harm = iota
	// silenced is a gate that could not speak to its broker for a while. What it had in hand may be lost.
	silenced
	// vanished is a gate whose marks are gone. If its broker's are too, all that the region held may be lost.
	vanished
)

func (w *world) record(tenant int, window account.Window) *windowRecord {
	k := tenantWindow{tenant, window}
	if w.windows[k] == nil {
		w.windows[k] = &windowRecord{firstCall: window.Start, chargedAt: map[*process]int64{}, shadowedAt: map[*process]int64{}, shadowedUnder: map[*policy]int64{}}
	}
	return w.windows[k]
}

// charge charges a call at a gate, and judges the answer.
func (w *world) charge(g *process, c *call, id uint32) {
	at := w.now().Add(g.skew)
	window, l := w.period.At(at), g.policy().limits[c.tenant]
	before := g.Table.Position(id, window).Spent
	g.Table.Charge([]uint32{id}, g.Now(), w.mono < c.deadline, &c.bill)

	switch r := w.record(c.tenant, window); {
	case c.bill.Outcome == grant.Paid && l.shadow:
		spent := g.Table.Position(id, window).Spent - before
		r.charged += spent
		r.shadowedAt[g] += spent
		r.shadowedUnder[g.policy()] += l.cost
	case c.bill.Outcome == grant.Paid:
		for _, charged := range slices.Compact([]account.Window{w.period.At(at.Add(-tolerance)), w.period.At(at.Add(tolerance))}) {
			w.record(c.tenant, charged).charged += l.cost
		}
		r.chargedAt[g] += l.cost
		w.checkBound(tenantWindow{c.tenant, window}, r, l.cost)
		w.checkEnforced(g, tenantWindow{c.tenant, window}, r)
	case c.bill.Outcome == grant.Reached:
		w.checkReached(g, tenantWindow{c.tenant, window}, r)
	}
}

func (w *world) checkBound(k tenantWindow, r *windowRecord, cost int64) {
	r.allowed, r.firstCall = r.allowed+cost, min(r.firstCall, w.now())
	if most := w.highest(k.tenant, r.firstCall.Add(-2*time.Second)) + r.granted + r.grantedEarlier; r.allowed > most {
		w.Fatalf("overspent: tenant %d was allowed %d units of a window whose limit was never over %d", k.tenant, r.allowed, most)
	}
	grantsOnlyReplace := w.judgesGrants || w.restoredIn == 0 && !r.beganAfresh
	for _, a := range w.afterLowering {
		if a.tenantWindow == k && w.now() >= a.from && r.granted+r.grantedEarlier > 0 && grantsOnlyReplace {
			if a.spent += cost; a.spent > a.most+w.grantedUnder(k, a.most) {
				w.Fatalf("overspent: tenant %d was allowed %d more units, from 5 s after its limit was lowered to %d, with a grant of %d", k.tenant, a.spent, a.most, w.grantedUnder(k, a.most))
			}
		} else if a.tenantWindow == k && w.now() >= a.from && r.granted+r.grantedEarlier == 0 {
			if a.exact && r.allowed > a.most {
				w.Fatalf("overspent: a call took tenant %d to %d units, over 5 s after its limit was lowered to %d\n%s", k.tenant, r.allowed, a.most, w.describe(k.tenant))
			}
			if a.spent += cost; a.spent > a.most {
				w.Fatalf("overspent: tenant %d was allowed %d more units, from 5 s after its limit was lowered to %d", k.tenant, a.spent, a.most)
			}
		}
	}
}

// grantedUnder returns what the log shows a window's grants to be worth under some limit.
func (w *world) grantedUnder(k tenantWindow, limit int64) int64 {
	l := w.policy().limits[k.tenant]
	known := w.Ledger.Long().Account(max(l.account, l.deleted)) // a gate may not yet have heard of a deletion
	if known == nil {
		// A restore has undone the limit, so all that is known is what was granted.
		r := w.record(k.tenant, k.Window)
		return r.granted + r.grantedEarlier
	}
	a := *known
	a.Limit = limit
	return w.Ledger.Long().Divide(&a, k.Window).Granted
}

// highest returns the highest limit that a tenant has had since the given time.
func (w *world) highest(tenant int, since account.Time) (limit int64) {
	for _, p := range slices.Backward(w.policies) {
		if limit = max(limit, p.limits[tenant].limit); p.since <= since {
			break
		}
	}
	return limit
}

func (w *world) noteEdit(old, next *policy) {
	w.editedInFormat8 = w.editedInFormat8 || w.inFormat8
	w.afterLowering = slices.DeleteFunc(w.afterLowering, func(a *allowance) bool { return a.End.Add(time.Minute) < w.now() })
	for _, a := range w.afterLowering {
		a.most = max(a.most, next.limits[a.tenant].limit)
	}
	for tenant, l := range next.limits {
		if l.account != 0 && (l.limit < old.limits[tenant].limit || old.limits[tenant].account == 0) {
			w.afterLowering = append(w.afterLowering, &allowance{tenantWindow{tenant, w.period.At(w.now())}, w.now().Add(5 * time.Second), l.limit, 0, w.faultless || !w.inFormat8})
		}
	}
}

// watchReopening returns a function to call after a reopening. The bound takes the ledger's word for the size of a grant,
// so that function fails if the grant has given back what was known to be spent, or has left more than the limit less that.
func (w *world) watchReopening(tenant int) (check func()) {
	long, window, l := w.Ledger.Long(), w.period.At(w.now()), w.policy().limits[tenant]
	a := long.Account(l.account)
	withinReach := func() int64 {
		d := long.Divide(a, window)
		units := d.Reserve
		for region, share := range d.Shares {
			units += share - long.InDoubt(a, window, region)
		}
		return units
	}
	spent, before := a.Spent(window), withinReach()
	return func() {
		if a.Spent(window) < spent || withinReach() > max(before, l.limit) {
			w.Fatalf("overspent: a reopening took tenant %d from %d spent of %d to %d of %d, under a limit of %d\n%s",
				tenant, spent, before, a.Spent(window), withinReach(), l.limit, w.describe(tenant))
		}
	}
}

// noteReopened fails unless a reopening has made up for every loss. afresh says that the whole window was opened again.
func (w *world) noteReopened(tenant int, afresh bool) {
	long, window := w.Ledger.Long(), w.period.At(w.now())
	a, r := long.Account(w.policy().limits[tenant].account), w.record(tenant, window)
	r.reopenedIn = len(w.entries) - 1
	if afresh {
		r.beganAfresh = true
		r.givenBack = r.lost
		clear(r.lostBlindly[:])
	}
	r.madeUpFor = r.lost - r.givenBack
	d := long.Divide(a, window)
	for region := range r.grants {
		r.grants[region] = a.Share(window, region).Grant
		d.Lost += long.InDoubt(a, window, region)
	}
	if d.Lost > d.Granted {
		w.Fatalf("stranded: tenant %d was granted %d units, in place of %d\n%s", tenant, d.Granted, d.Lost, w.describe(tenant))
	}
}

// replaced returns the least that a window's grants must be worth under some limit. From format 10, a grant replaces only
// units that were lost before it, and have not come back.
func (w *world) replaced(r *windowRecord, limit, abandoned int64) (units int64) {
	for _, g := range r.grants {
		units += g.GetUnits() * min(limit, g.GetUnder()) / max(g.GetUnder(), 1)
	}
	return byFormat(w, units, min(units, max(r.madeUpFor, 0)+abandoned))
}

func (w *world) noteRestored() {
	w.restoredAt, w.restoredIn = w.now(), len(w.entries)
	for _, r := range w.windows {
		r.grantedEarlier, r.granted = r.grantedEarlier+r.granted, 0
	}
}

// checkReached fails if a gate has said limit_reached of a window that has room for a call. The gate may go by
// the limit that it knows, or by any later one, since its broker may be ahead of it.
func (w *world) checkReached(g *process, k tenantWindow, r *windowRecord) {
	lost, knowsOfReopening := r.lost, r.reopenedIn != 0 && g.applied > r.reopenedIn
	if knowsOfReopening {
		lost -= r.givenBack
	}
	if w.lossless {
		lost = 0
	}
	abandoned := int64(0)
	if r.stillAbandoned || g.applied <= r.abandonedIn+1 {
		abandoned = r.abandoned
	}
	lost += abandoned
	// Format 8 remembers one reopening of an account, so that of the next window closes this one again for its last seconds.
	open := knowsOfReopening && r.reopenedIn >= w.restoredIn && (!w.editedInFormat8 || w.record(k.tenant, w.period.At(k.End)).reopenedIn == 0)
	if w.restoredIn != 0 && k.Start <= w.restoredAt.Add(5*time.Second) && !open {
		return
	}
	for _, p := range w.policies[slices.Index(w.policies, g.policy()):] {
		l, replaced := p.limits[k.tenant], int64(0)
		if knowsOfReopening {
			replaced = w.replaced(r, l.limit, abandoned)
		}
		if r.charged+max(lost-w.beyondShares(k, l.limit)-replaced, 0)+l.cost > l.limit {
			return
		}
	}
	l := g.policy().limits[k.tenant]
	lost -= w.beyondShares(k, l.limit)
	w.Fatalf("stranded: %s told tenant %d limit_reached, with %d of %d units spent and %d lost, at a cost of %d\n%s",
		g.name, k.tenant, r.charged, l.limit, lost, l.cost, w.describe(k.tenant))
}

// beyondShares returns how much more was written off for the regions that lost power than they could hold under some limit.
// The tenant must not lose that part.
func (w *world) beyondShares(k tenantWindow, limit int64) (units int64) {
	r, l := w.record(k.tenant, k.Window), w.policy().limits[k.tenant]
	a := w.Ledger.Long().Account(max(l.account, l.deleted))
	if a == nil {
		return 0
	}
	// Openings are whole grains, and the usual region can get the part of a grain that each of the others is short of.
	regions := int64(w.Ledger.Long().Divide(a, k.Window).Regions)
	grain := a.GrainIn(k.Window)
	for region, lost := range r.lostBlindly {
		limit := byFormat(w, limit, max(limit, r.lostUnder[region]))
		opening := limit/regions + grain
		if len(w.heaviest) > 0 {
			opening = w.mostByWeight(w.Ledger.Long().Region(region).GetName(), limit, regions) + regions*grain
		}
		if a.UsualRegion() >= 0 {
			opening = max(opening, limit*58/100+(regions-1)*grain)
		}
		if slices.Contains(w.homes, tenantHome{k.tenant, w.Ledger.Long().Region(region).GetName()}) { // that is the price of declaring one
			outright := min(limit*85/100, 100_000*grain)
			opening = max(opening, outright+(limit-outright)/regions+(regions+1)*grain)
		}
		units += max(lost-opening-r.received[region]-r.grants[region].GetUnits(), 0)
	}
	return units
}

// noteShares is told of every entry.
func (w *world) noteShares() {
	record := w.Ledger.Long()
	for region, abandoned := 0, record.AbandonedRegions(); abandoned>>region != 0; region++ {
		if abandoned>>region&1 == 1 {
			w.brokerless[region] = append(w.brokerless[region], len(w.entries))
		}
	}
	for tenant, l := range w.policy().limits {
		a := record.Account(max(l.account, l.deleted))
		if a == nil {
			continue
		}
		for window := range record.Windows(a) {
			r := w.record(tenant, window)
			if a.InUse(window) || a.ReopenedSince(window, 0) || a.RestartedSince(window.Start.Add(-long.NearEdge)) {
				r.granted = max(r.granted, record.Divide(a, window).Granted)
			}
			units := record.Abandoned(a, window)
			if r.stillAbandoned = units > 0; r.stillAbandoned {
				r.abandoned, r.abandonedIn = max(r.abandoned, units), len(w.entries)
			}
			r.noteSpreading(a, window, w.closingIn)
			for region, s := range a.Shares(window) {
				if !boundsDoubt(s.Doubt, record.Region(region)) {
					r.received[region] = max(r.received[region], s.Moved-r.booked[region])
				}
			}
		}
	}
}

// noteSpreading takes any new loss of a region other than home for a part of home's.
func (r *windowRecord) noteSpreading(a *long.Account, window account.Window, home int) {
	if a.Lost(window) == 0 { // the window may have begun afresh
		clear(r.booked[:])
		clear(r.shownLost[:])
	}
	for region, s := range a.Shares(window) {
		if units := s.Lost - r.shownLost[region]; region != home {
			r.booked[region] += units
			r.booked[home] -= units
		}
		r.shownLost[region] = s.Lost
	}
}

// boundsDoubt reports whether a region has doubted spenders, and a record covers them all.
func boundsDoubt(d *nodev1.Doubt, region *nodev1.RegionRow) (bounded bool) {
	for _, s := range region.GetSpenders() {
		if s.Doubted != 0 && !long.Covers(d, s) {
			return false
		}
		bounded = bounded || s.Doubted != 0
	}
	return bounded
}

// watchClosing returns a function to call after a command has been applied. That fails if the log has
// written off units with no fault to excuse it, or more than the fault does.
func (w *world) watchClosing(c *nodev1.BrokerCommand, blind bool) (check func()) {
	record, sender := w.Ledger.Long(), w.processes[c.GetSender()]
	if c.GetUnlisted().GetAbsentee() != 0 {
		return w.watchReturn(sender)
	}
	var gates []*process
	var home int
	for region := range account.MaxRegions {
		for _, number := range c.GetClosing().GetSpenders() {
			if row := record.Region(region); row.GetName() == sender.region && long.Spender(row, number) != nil {
				gates, home = append(gates, w.processes[long.Spender(row, number).Incarnation]), region
			}
		}
	}
	if len(gates) == 0 {
		return func() {}
	}
	w.closingIn = home
	before, settledAt := w.losses(), w.settledAt(home)
	return func() {
		for k, lost := range w.losses() {
			if lost -= before[k]; lost > 0 {
				w.checkLoss(k, lost, gates, home, blind)
				if r := w.record(k.tenant, k.Window); blind {
					r.lostUnder[home] = max(r.lostUnder[home], w.highest(k.tenant, max(settledAt, k.Start.Add(-long.NearEdge))))
				}
			}
		}
	}
}

// settledAt returns the time of the last edit that a region has settled.
func (w *world) settledAt(region int) (at account.Time) {
	for _, p := range w.policies {
		if p.index <= w.Ledger.Long().Region(region).GetSettled() {
			at = p.since
		}
	}
	return at
}

// watchReturn is like watchClosing, for a gate that gives back what was written off. Those units then excuse nothing.
func (w *world) watchReturn(sender *process) (check func()) {
	for region := range account.MaxRegions {
		if w.Ledger.Long().Region(region).GetName() == sender.region {
			w.closingIn = region
		}
	}
	before := w.losses()
	return func() {
		for k, lost := range w.losses() {
			r, returned := w.record(k.tenant, k.Window), before[k]-lost
			r.lost, r.madeUpFor = r.lost-returned, r.madeUpFor-returned
		}
	}
}

func (w *world) losses() map[tenantWindow]int64 {
	long, losses := w.Ledger.Long(), map[tenantWindow]int64{}
	for tenant, l := range w.policy().limits {
		if a := long.Account(max(l.account, l.deleted)); a != nil {
			for _, at := range []account.Time{w.now().Add(-time.Minute), w.now().Add(time.Minute)} {
				losses[tenantWindow{tenant, w.period.At(at)}] = a.Lost(w.period.At(at))
			}
		}
	}
	return losses
}

func (w *world) checkLoss(k tenantWindow, lost int64, gates []*process, region int, blind bool) {
	r, excused := w.record(k.tenant, k.Window), int64(0)
	if blind {
		r.lostBlindly[region] += lost
	}
	for _, g := range gates {
		knowsNoBroker := g.isCut() && slices.Contains(w.brokerless[region], g.applied-1) // so it is silenced, though it has its links
		switch {
		case blind && g.harm == vanished:
			excused = lost // checkReached sees to it that the tenant loses no more than the region's share
		case !blind && (g.harm != unharmed || knowsNoBroker):
			// A seat, and a little over what it has lately spent. Calls that were waiting for their answers add a burst.
			recent := r.chargedAt[g] + w.record(k.tenant, w.period.At(k.Start-1)).chargedAt[g]
			excused += w.highest(k.tenant, k.Start.Add(-time.Minute))/2000 + 2*recent + largestBurst*largestCost
		}
	}
	if r.lost += lost; lost > excused {
		w.Fatalf("stranded: the log wrote off %d units of tenant %d for %s, where the faults excuse %d (the broker lacked the marks: %t)",
			lost, k.tenant, gates[0].name, excused, blind)
	}
}

// spendAll is a client that calls one gate until it is told limit_reached, and obeys Retry-After. It returns how many of its calls
// were allowed. checkReached sees to it that nothing is left by then, so this fails only if the client is put off for too long.
func (g *process) spendAll(tenant int) (allowed int) {
	const mostRefusalsInARow = 15
	w := g.w
	for refusals := 0; ; {
		switch bill := g.ask(tenant); {
		case bill.Outcome == grant.Reached:
			return allowed
		case bill.Outcome == grant.Paid:
			if allowed, refusals = allowed+1, 0; allowed%20 == 0 {
				w.run(time.Millisecond)
			}
		case refusals == mostRefusalsInARow:
			l, r := w.policy().limits[tenant], w.record(tenant, w.period.At(w.now()))
			w.Fatalf("stranded: %s has put tenant %d off for %d s (outcome %d), with %d of %d units spent and %d lost, at a cost of %d\n%s",
				g.name, tenant, refusals, bill.Outcome, r.charged, l.limit, r.lost-r.givenBack, l.cost, w.describe(tenant))
		default:
			refusals++
			w.run(time.Second)
		}
	}
}

// checkRemaining fails if any gate's RateLimit header leaves out a call that was made before a long quiet.
// The calls that died with a gate, or that a restore forgot, cannot be counted.
func (w *world) checkRemaining() {
	for tenant, l := range w.policy().limits {
		if l.account == 0 || l.shadow || w.restoredIn != 0 {
			continue
		}
		r := w.record(tenant, w.period.At(w.now()))
		most := l.limit - r.charged + r.lost - l.cost // after the call that asks
		for g, spent := range r.shadowedAt {
			if g.harm != unharmed {
				most += spent // a shadow limit has no marks, so the log does not know that these were lost
			}
		}
		for _, g := range w.gates {
			if bill := g.ask(tenant); bill.Outcome == grant.Paid && bill.Lines[0].Remaining > max(most, 0) && r.reopenedIn == 0 {
				w.Fatalf("%s says that tenant %d has %d units left, where at most %d were 3 minutes ago", g.name, tenant, bill.Lines[0].Remaining, most)
			}
		}
	}
}
