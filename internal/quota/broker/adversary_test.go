package broker_test

import (
	"flag"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/quotasim"
)

var (
	histories    = flag.Uint64("histories", 300, "how many histories TestNoHistoryOverspendsOrStrands plays")
	mostFailures = flag.Int("failures", 10, "how many of them may fail before it stops")
	from         = flag.Uint64("from", 0, "the seed of the first of them; with -histories 1 -v, it tells that one's story")
)

// Histories make much garbage and keep little.
func init() { debug.SetGCPercent(800) }

const (
	movesInHistory = 60
	largestBurst   = 300
	largestCost    = 7
)

// TestNoHistoryOverspendsOrStrands plays random histories, in which the judge watches every call. Each ends in a calm,
// and then a client at one gate must be able to spend all that is left. To look further:
//
//	go test ./internal/quota/broker -run TestNoHistory -from 1000 -histories 50000
func TestNoHistoryOverspendsOrStrands(t *testing.T) { playHistories(t, *histories, playHistory) }

// TestNoHistoryWithoutFaultsPassesALoweredLimit plays histories of nothing but calls and edits. From 5 s after a lowering,
// no call may take its window above the new limit.
func TestNoHistoryWithoutFaultsPassesALoweredLimit(t *testing.T) {
	withEachFormat(t, func(t *testing.T, newWorld worldMaker) { playHistories(t, *histories, newWorld.playLowerings) })
}

func (newWorld worldMaker) playLowerings(t quotasim.Tester, seed uint64, tell func(string)) {
	a := &adversary{world: newWorld(t, seed, day, []int{2, 3, 5, 5}[seed%4], 1+int(seed/4%2)), tell: tell}
	a.faultless = true
	limit, cost := one[int64](a, 300, 1000, 2500, 20000, 1_000_000), one[int64](a, 1, 1, largestCost)
	a.putPlan(1, terms{limit: limit, cost: cost})
	a.join(0, 1)
	a.run(time.Second)
	for range 1 + a.IntN(3) {
		gates := a.gates[a.IntN(len(a.gates)):]
		a.callAtRandom(gates[:1+a.IntN(len(gates))], a.upTo(one(a, time.Second, 12*time.Second)))
		for range one(a, 0, 0, 5, 20) { // a large limit's calls reach the log only after a minute
			gates[0].calls(0, largestBurst)
			a.run(200 * time.Millisecond)
		}
		a.run(a.upTo(one(a, 10*time.Millisecond, 10*time.Second)))
		spent := a.record(0, day.At(a.now())).allowed
		limit = min(limit, spent*(80+a.Int64N(one[int64](a, 40, 200)))/100+a.Int64N(one[int64](a, 10, 400, 4000)))
		a.say("lowered to %d, with %d spent", limit, spent)
		if lowered := (terms{limit: limit, cost: cost}); a.policy().limits[0].slot != 0 && a.IntN(3) > 0 {
			a.putPlan(1, lowered)
		} else {
			a.put(0, lowered)
		}
		a.callAtRandom(a.gates, a.upTo(one(a, time.Millisecond, 5*time.Second)))
		a.run(a.upTo(one(a, time.Millisecond, 6*time.Second)))
	}
	a.run(5 * time.Second)
	for range 50 {
		for _, g := range a.gates {
			g.calls(0, 1+a.IntN(40))
		}
		a.run(100 * time.Millisecond)
	}
	a.spendEverything()
}

func playHistories(t *testing.T, count uint64, play func(quotasim.Tester, uint64, func(string))) {
	failures := 0
	for seed := *from; seed < *from+count && failures < *mostFailures; seed++ {
		tell := func(string) {}
		if *histories == 1 {
			tell = func(move string) { t.Log(move) }
		}
		if failure := quotasim.FailureOf(func(t quotasim.Tester) { play(t, seed, tell) }); failure != "" {
			t.Errorf("history %d: %s", seed, failure)
			failures++
		}
	}
}

type adversary struct {
	*world
	tell    func(string)
	down    map[string]bool // the names of the processes that are to be started again
	restore func()
	// fromZero is set if every history has reopenings, and some of those are from zero.
	fromZero bool
}

func one[T any](a *adversary, of ...T) T { return of[a.IntN(len(of))] }

func (a *adversary) say(format string, args ...any) {
	a.tell(time.UnixMilli(int64(a.now())).UTC().Format("Jan 2 15:04:05.000 ") + fmt.Sprintf(format, args...))
}

func playHistory(t quotasim.Tester, seed uint64, tell func(string)) { playMoves(t, seed, tell, false) }

// TestNoHistoryThatReopensFromZeroOverspendsOrStrands plays the same kinds of history, with that move added.
func TestNoHistoryThatReopensFromZeroOverspendsOrStrands(t *testing.T) {
	playHistories(t, max(*histories/3, 1), func(t quotasim.Tester, seed uint64, tell func(string)) { playMoves(t, seed, tell, true) })
}

func playMoves(t quotasim.Tester, seed uint64, tell func(string), fromZero bool, more ...func(*adversary)) {
	period := []account.Period{3600, 86400, account.Month}[seed%3]
	a := &adversary{world: newWorld(t, seed, period, []int{2, 3, 3, 5}[seed/3%4], 1+int(seed/12%3)), tell: tell, down: map[string]bool{}}
	a.piecemeal = seed/36%2 == 1
	for _, move := range more {
		move(a)
	}
	for plan := range uint32(plans) {
		a.putPlan(plan+1, a.terms())
	}
	for tenant := range tenants {
		a.put(tenant, a.terms())
	}
	a.restore = a.backUp()

	// Each history has only some kinds of fault. So many have none that excuses a loss, and there every unit must be spent.
	moves := []func(){a.burst, a.burst, a.burst, a.flood, a.wait, a.wait, a.startOne}
	for _, kind := range [][]func(){
		{a.spoilNetwork}, {a.cutRegion}, {a.cutOne}, {a.stallLog}, {a.deafen, a.compact}, {a.reload},
		{a.stopGate, a.addGate}, {a.stopKeeper, a.addKeeper}, {a.killKeeper, a.pauseKeeper}, {a.stopAll}, {a.addRegion},
		{a.edit, a.edit}, {a.editPlan, a.joinPlan}, {a.deleteLimit, a.edit, a.outlastDeletion}, {a.goToEdge}, {a.skewClock},
		{a.killGate, a.pauseGate}, {a.unlink}, {a.killRegion, a.swapDisk}, {a.reopenOne, a.backUpOrRestore},
		{a.editAtEdge, a.killRegion}, {a.joinAmidEdits, a.killRegion},
	} {
		if a.IntN(3) == 0 {
			moves = append(moves, kind...)
		}
	}
	if a.fromZero = fromZero; fromZero {
		moves = append(moves, a.reopenOne)
	}
	for _, move := range slices.Repeat(more, 3) {
		moves = append(moves, func() { move(a) })
	}
	for range movesInHistory {
		one(a, moves...)()
		a.run(a.upTo(one(a, 5*time.Millisecond, 300*time.Millisecond)))
	}
	a.calm()
	if seed%7 == 0 {
		a.run(3 * time.Minute)
		a.checkRemaining()
	}
	a.spendEverything()
}

// calm ends every fault, and waits for the cluster to recover.
func (a *adversary) calm() {
	a.say("calm")
	a.loss, a.disorder, a.stalledUntil = 0, 0, 0
	clear(a.cut)
	for _, p := range slices.Concat(a.gates, a.keepers) {
		p.deafUntil, p.cutUntil, p.unlinkedUntil, p.skew = 0, 0, 0, 0
	}
	a.runUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(slices.Concat(a.gates, a.keepers), func(p *process) bool { return p.stopping || !p.running() })
	})
	for len(a.down) > 0 {
		a.startOne()
	}
	a.run(8 * time.Second)
	// Every process is back, so whoever could have a dead gate's marks can say so.
	if !a.runUntil(20*time.Second, func() bool { return !a.awaitsVanishedGate() }) {
		a.Fatalf("stranded: a broker still waits for a gate that has gone\n%s", a.describe(0))
	}
	if w := a.period.At(a.now()); w.End.Sub(a.now()) < 5*time.Minute {
		a.leap(w.End.Add(time.Second))
	}
}

func (a *adversary) awaitsVanishedGate() bool {
	return slices.ContainsFunc(slices.Concat(a.keepers, a.gates), func(p *process) bool {
		return slices.ContainsFunc(p.MissingGates(), func(incarnation uint64) bool { return a.processes[incarnation].harm == vanished })
	})
}

func (a *adversary) spendEverything() {
	for tenant, l := range a.policy().limits {
		if l.account != 0 && !l.shadow {
			g := a.gate()
			a.writeOffCounts(tenant)
			a.say("tenant %d spends all at %s", tenant, g.name)
			g.spendAll(tenant)
		}
	}
}

// describe says where the log has a tenant's units.
func (w *world) describe(tenant int) string {
	var text strings.Builder
	long := w.Ledger.Long()
	a := long.Account(w.policy().limits[tenant].account)
	if a == nil {
		return ""
	}
	window := a.Period.At(w.now())
	d := long.Divide(a, window)
	for region := range account.MaxRegions {
		if row, s := long.Region(region), a.Share(window, region); row != nil {
			fmt.Fprintf(&text, "%s: share %d, spent %d, recorded %d, lost %d; broker %s; spenders", row.Name, d.Shares[region], s.Spent, s.Used, s.Lost, row.Broker.GetName())
			for _, s := range row.Spenders {
				fmt.Fprint(&text, " ", s.Number)
			}
			text.WriteString("\n")
		}
	}
	if d.Reserve != 0 {
		fmt.Fprintf(&text, "reserve: %d\n", d.Reserve)
	}
	return text.String()
}

// gate returns any gate, and starts one if there is none. keeper is the same for keepers.
func (a *adversary) gate() *process {
	for len(a.gates) == 0 {
		a.startOne()
	}
	return one(a, a.gates...)
}

func (a *adversary) keeper() *process {
	for len(a.keepers) == 0 {
		a.startOne()
	}
	return one(a, a.keepers...)
}

func (a *adversary) anyone() *process { return one(a, a.gate, a.keeper)() }

func (a *adversary) tenant() int { return a.IntN(tenants) }

func (a *adversary) burst() {
	g, tenant, n := a.gate(), a.tenant(), one(a, 1, 1, 3, 12, 40, largestBurst)
	a.say("%d calls of tenant %d at %s", n, tenant, g.name)
	g.calls(tenant, n)
}

// flood has one tenant call every gate at once, a few times.
func (a *adversary) flood() {
	tenant, n := a.tenant(), one(a, 2, 12, 100)
	a.say("%d calls of tenant %d at every gate, three times", n, tenant)
	for range 3 {
		for _, g := range slices.Clone(a.gates) {
			g.calls(tenant, n)
		}
		a.run(a.upTo(300 * time.Millisecond))
	}
}

func (a *adversary) wait() { a.run(a.upTo(one(a, time.Second, 6*time.Second))) }

func (a *adversary) spoilNetwork() {
	a.loss, a.disorder = one(a, 0, 0.05, 0.3), one(a, 0, 0.05, 0.4)
	a.say("loss %v, disorder %v", a.loss, a.disorder)
}

func (a *adversary) cutRegion() {
	region, lasts := a.gate().region, a.upTo(10*time.Second)
	a.say("cut %s for %v", region, lasts)
	a.cut[region] = true
	a.after(lasts, func() { delete(a.cut, region) })
}

// cutOne cuts a process off from the log, and leaves it its links. A broker then goes on granting units.
func (a *adversary) cutOne() {
	p := a.anyone()
	p.cutUntil = a.mono + a.upTo(12*time.Second)
	a.say("cut %s alone for %v", p.name, p.cutUntil-a.mono)
}

func (a *adversary) stallLog() {
	a.stalledUntil = a.mono + a.upTo(6*time.Second)
	a.say("no leader for %v", a.stalledUntil-a.mono)
}

// deafen stops a process's feed, so that it acts on an old record. An old broker then lives on beside its successor.
func (a *adversary) deafen() {
	p := a.anyone()
	p.deafUntil = a.mono + a.upTo(one(a, 2*time.Second, 10*time.Second))
	a.say("no feed to %s for %v", p.name, p.deafUntil-a.mono)
}

func (a *adversary) unlink() {
	p := a.anyone()
	p.unlinkedUntil = a.mono + a.upTo(8*time.Second)
	a.say("no links to %s for %v", p.name, p.unlinkedUntil-a.mono)
	for _, g := range a.gates {
		if g.region == p.region {
			g.harm = max(g.harm, silenced)
		}
	}
}

func (a *adversary) skewClock() {
	p, most := a.anyone(), one(a, tolerance, 8*time.Second, 30*time.Second)
	p.skew = a.upTo(2*most) - most
	a.say("the clock of %s is off by %v", p.name, p.skew)
}

func (a *adversary) pause(p *process) {
	p.pausedUntil, p.harm = max(p.pausedUntil, a.mono+a.upTo(8*time.Second)), max(p.harm, silenced)
	a.say("pause %s for %v", p.name, p.pausedUntil-a.mono)
}

func (a *adversary) kill(p *process) {
	a.say("kill %s", p.name)
	a.down[p.name] = true
	if withItsMachine := p.Self().Incarnation%3 == 0; withItsMachine {
		p.vanish()
	} else {
		p.kill()
	}
}

func (a *adversary) stop(p *process) {
	a.say("stop %s", p.name)
	a.down[p.name] = true
	p.stop()
}

func (a *adversary) pauseGate()   { a.pause(a.gate()) }
func (a *adversary) pauseKeeper() { a.pause(a.keeper()) }
func (a *adversary) killGate()    { a.kill(a.gate()) }
func (a *adversary) killKeeper()  { a.kill(a.keeper()) }
func (a *adversary) stopGate()    { a.stop(a.gate()) }
func (a *adversary) stopKeeper()  { a.stop(a.keeper()) }

func (a *adversary) killRegion() {
	region := a.gate().region
	for _, p := range slices.Concat(a.gates, a.keepers) {
		if p.region == region {
			a.kill(p)
		}
	}
}

// stopAll sends SIGTERM to every process, in any order, and then starts them in any order.
func (a *adversary) stopAll() {
	if a.IntN(3) > 0 {
		return
	}
	all, gap := slices.Concat(a.gates, a.keepers), one(a, 2*time.Millisecond, time.Second)
	for _, i := range a.Perm(len(all)) {
		a.stop(all[i])
		a.run(a.upTo(gap))
	}
	a.runUntil(time.Minute, func() bool { return len(a.gates)+len(a.keepers) == 0 })
	for range len(a.down) {
		a.startOne()
		a.run(a.upTo(gap))
	}
}

// startOne starts a process that was stopped or killed, once it has ended.
func (a *adversary) startOne() {
	if len(a.down) == 0 {
		return
	}
	name := one(a, slices.Sorted(maps.Keys(a.down))...)
	if !a.runUntil(time.Second, func() bool { return a.named(name) == nil }) {
		return
	}
	delete(a.down, name)
	a.startNamed(name)
}

func (a *adversary) startNamed(name string) {
	if a.named(name) != nil || a.down[name] {
		return
	} else if a.say("start %s", name); strings.Contains(name, "/gate") {
		a.startGate(name)
	} else {
		a.startKeeper(name)
	}
}

func (a *adversary) addGate()   { a.startNamed(fmt.Sprintf("%s/gate-%d", a.gate().region, a.IntN(4))) }
func (a *adversary) addKeeper() { a.startNamed(a.gate().region + "/keeper-standby") }

// addRegion starts a gate in what may be a new region, with no keeper of its own.
func (a *adversary) addRegion() { a.startNamed(one(a, regionNames...) + "/gate-0") }

// swapDisk loses a gate's hand-over file, or gives it another gate's, of any age.
func (a *adversary) swapDisk() {
	to, from := a.gate().name, a.gate().name
	a.say("%s gets the disk of %s", to, from)
	for _, p := range a.processes {
		if p.name == to && (p.ended || p.stopping) {
			p.harm = vanished
		}
	}
	a.disks[to] = a.disks[from]
}

func (a *adversary) terms() terms {
	return terms{one[int64](a, 0, 3, 100, 100, 1000, 1000, 2500, 6000, 20000), one[int64](a, 1, 1, 1, 2, largestCost), a.IntN(15) == 0}
}

func (a *adversary) edit() {
	tenant, t := a.tenant(), a.terms()
	a.say("tenant %d: %+v", tenant, t)
	a.put(tenant, t)
}

func (a *adversary) editPlan() {
	plan, t := 1+a.Uint32N(plans), a.terms()
	a.say("plan %d: %+v", plan, t)
	a.putPlan(plan, t)
}

func (a *adversary) joinPlan() {
	tenant, plan := a.tenant(), 1+a.Uint32N(plans)
	a.say("tenant %d joins plan %d: %+v", tenant, plan, a.policy().plans[plan])
	a.join(tenant, plan)
}

// editAtEdge edits a limit or a plan within seconds of a window's start, on either side.
func (a *adversary) editAtEdge() {
	if a.IntN(3) == 0 {
		a.goToEdge()
		a.wait()
		one(a, a.edit, a.editPlan)()
	}
}

func (a *adversary) joinAmidEdits() {
	for range 5 {
		one(a, a.editPlan, a.editPlan, a.joinPlan)()
	}
}

func (a *adversary) deleteLimit() {
	tenant := a.tenant()
	a.say("tenant %d: deleted", tenant)
	a.delete(tenant)
}

// outlastDeletion crosses an edge, and waits until the accounts that were deleted before it can be used again.
func (a *adversary) outlastDeletion() {
	if a.IntN(3) == 0 {
		a.goToEdge()
		a.run(15 * time.Second)
		a.leap(a.now().Add(5 * time.Minute))
	}
}

func (a *adversary) goToEdge() {
	a.leap(a.period.At(a.now()).End.Add(-a.upTo(12 * time.Second)))
	a.say("an edge is near")
}

func (a *adversary) reopenOne() {
	tenant := a.tenant()
	if a.fromZero && a.IntN(4) == 0 {
		a.say("tenant %d: reopened from zero", tenant)
		a.restart(tenant)
		return
	}
	a.say("tenant %d: reopened", tenant)
	a.reopen(tenant)
}

func (a *adversary) backUpOrRestore() {
	if a.IntN(3) > 0 {
		a.restore = a.backUp()
		return
	}
	a.say("restore")
	for _, k := range a.keepers {
		delete(a.down, k.name)
	}
	a.restore()
}
