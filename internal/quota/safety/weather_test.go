package safety

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/quotasim"
)

var (
	forecasts     = flag.Uint64("weathers", 100, "how many histories each test of ordinary faults plays")
	firstForecast = flag.Uint64("first-weather", 0, "the seed of the first of those")
)

// A weather is a cluster under ordinary faults, in which frames, commands and the feed all take time. The adversary
// looks only for an overspend. This also judges each limit_reached, and what could be spent in the end.
type weather struct {
	*cluster
	*rand.Rand
	flights      []flight
	cutUntil     map[string]account.Time // by region
	lives        map[*gate]*life
	inPlan       bool
	noDeaths     bool     // no gate is taken for dead before another starts under its name
	leftDeposits []uint64 // the incarnations that have stopped with some on their disks
	// edge is when the window that is judged begins, or zero if it is the one that the history begins in.
	edge account.Time
	// sealsAfter is how long a change waits for its seal.
	sealsAfter time.Duration

	edited       uint64 // the index of the last edit
	spent        int
	told         string // who first said limit_reached since that edit
	wrong, story string
	killedSome   bool
}

// A flight is a frame or a command on its way.
type flight struct {
	due     account.Time
	from    string // a region
	parcel  custody.Parcel
	command *nodev1.QuotaCommand
	keeper  string // that writes the command, unless it is the usual one
}

type life struct {
	lag                 time.Duration // of its feed
	heard               account.Time  // by the log
	pausedUntil         account.Time
	stopsAt, handedOver account.Time
	busy                bool
	deafUntil           account.Time // until then it is heard, and hears nothing of the log
	needsSnapshot       bool         // its keeper no longer has the entries that it lacks
}

const weatherStep = 50 * time.Millisecond

func regionOf(name string) string {
	region, _, _ := strings.Cut(name, "/")
	return region
}

func newWeather(t *testing.T, seed uint64) *weather {
	r := rand.New(rand.NewPCG(seed, 7))
	w := &weather{cluster: newCluster(t, drawGates(r)...), Rand: r, cutUntil: map[string]account.Time{}, lives: map[*gate]*life{}, inPlan: r.IntN(2) == 0}
	for _, g := range w.gates {
		w.bear(g)
	}
	w.put(perHalfHour, limit{units: w.someLimit()})
	w.settle()
	return w
}

func (w *weather) someLimit() int64 { return []int64{30, 100, 480, 600, 1070, 1534, 3000}[w.IntN(7)] }

func (w *weather) bear(g *gate) {
	w.lives[g] = &life{lag: time.Duration(w.IntN(400)) * time.Millisecond, heard: w.now, busy: w.IntN(2) == 0}
}

func (w *weather) isCut(region string) bool { return w.now < w.cutUntil[region] }

func (w *weather) after(most time.Duration) account.Time {
	return w.now.Add(time.Duration(w.Int64N(int64(most))))
}

// note adds to the story that a failure tells, with what each gate has, withholds and has spent.
func (w *weather) note(format string, args ...any) {
	if w.Ledger.Account(1) == nil {
		w.story += fmt.Sprintf("\n%v %s", w.now.Sub(midnight), fmt.Sprintf(format, args...))
		return
	}
	open := w.Ledger.Account(1).Period.At(w.now)
	w.story += fmt.Sprintf("\n%v %s; spent %d, reserve %d;", w.now.Sub(midnight), fmt.Sprintf(format, args...), w.spent, w.Ledger.Deal().Drawable(w.Ledger.Account(1), open))
	for _, g := range w.gates {
		if g.Table.Terms(1) != nil {
			h := g.Table.Holding(1, open)
			w.story += fmt.Sprintf(" %s %d+%d/%d", strings.Replace(g.name, "/gate-", ".", 1), h.Units, h.Withheld, h.Spent)
		}
	}
}

func (w *weather) edit(units int64) {
	w.note("the limit becomes %d", units)
	if w.inPlan {
		w.putInPlan(perHalfHour, units)
	} else {
		w.put(perHalfHour, limit{units: units})
	}
	w.edited, w.told = w.last(), ""
}

func (w *weather) editAtRandom() { w.edit(w.someLimit()) }

func (w *weather) raise() { w.edit(w.limits[perHalfHour].units + []int64{1, 20, 470}[w.IntN(3)]) }

func (w *weather) cut() {
	if !slices.ContainsFunc(w.gates, func(g *gate) bool { return w.isCut(regionOf(g.name)) }) {
		region := fmt.Sprint("r", w.IntN(3))
		w.cutUntil[region] = w.after(8 * time.Second)
		w.note("%s is cut off until %v", region, w.cutUntil[region].Sub(midnight))
	}
}

// cutWithOldList is a cut whose keeper has just proposed a list of gates. That reaches the log after the cut, and the keeper then withdraws it.
func (w *weather) cutWithOldList() {
	w.cut()
	for _, region := range []string{"r0", "r1", "r2"} {
		if w.isCut(region) {
			heard := slices.DeleteFunc(slices.Clone(w.gates), func(g *gate) bool { return regionOf(g.name) != region || g.paused || g.Leaving })
			due := w.cutUntil[region].Add(time.Duration(w.IntN(4000)) * time.Millisecond)
			w.note("the keeper of %s makes a list that arrives at %v", region, due.Sub(midnight))
			w.flights = append(w.flights,
				flight{due: due, keeper: region, command: presence(heard...)},
				flight{due: due.Add(time.Duration(w.IntN(1500)) * time.Millisecond), keeper: region, command: presence()})
		}
	}
}

// forgetEntries has some gates take a snapshot when they next hear from the log.
func (w *weather) forgetEntries() {
	for _, g := range w.gates {
		w.lives[g].needsSnapshot = w.IntN(4) > 0
	}
}

// cutAndForget and pauseAndForget outlast what keepers retain of the log. They may come just after a raise, when gates draw.
func (w *weather) cutAndForget() { w.forgetDuring(w.cut) }

func (w *weather) pauseAndForget() { w.forgetDuring(w.pause) }

func (w *weather) forgetDuring(fault func()) {
	if w.IntN(2) == 0 {
		w.raise()
		w.wait(time.Duration(w.IntN(1500)) * time.Millisecond)
	}
	fault()
	w.forgetEntries()
}

// cutAnother cuts a region off, though others may be already.
func (w *weather) cutAnother() {
	region := fmt.Sprint("r", w.IntN(3))
	w.cutUntil[region] = max(w.cutUntil[region], w.after(8*time.Second))
	w.note("%s is cut off until %v", region, w.cutUntil[region].Sub(midnight))
}

func (w *weather) deafen() {
	g := w.gates[w.IntN(len(w.gates))]
	w.lives[g].deafUntil = w.after(6 * time.Second)
	w.note("%s is deaf until %v", g.name, w.lives[g].deafUntil.Sub(midnight))
}

// stopNewest stops the gate that started last, with no time to leave the roster.
func (w *weather) stopNewest() {
	g := w.gates[len(w.gates)-1]
	for l := w.lives[g]; w.now <= l.pausedUntil; {
		w.step()
	}
	if w.wait(time.Duration(w.IntN(600)) * time.Millisecond); !g.leaving {
		g.leaving, w.lives[g].stopsAt = true, w.now
	}
}

// reweigh changes the regions' shares, as holders do.
func (w *weather) reweigh() {
	w.note("the weights change")
	w.command(&nodev1.QuotaCommand{Standings: []*nodev1.StandingRequest{{Account: 1, Weights: []byte{byte(w.IntN(256)), byte(w.IntN(256)), byte(w.IntN(256))}}}})
}

// recover has versions skip, as they do when the keepers recover with nothing lost.
func (w *weather) recover() { w.skipVersions(w.Rand) }

// beginNearEdge moves to shortly before the next window, so that it begins amid the faults.
func (w *weather) beginNearEdge() {
	w.edge = periods[perHalfHour].At(w.now).End
	w.now = w.edge.Add(-time.Duration(60+w.IntN(300)) * weatherStep)
	for _, l := range w.lives {
		l.heard = w.now
	}
	w.settle()
}

func (w *weather) pause() {
	if g := w.gates[w.IntN(len(w.gates))]; !g.leaving {
		w.lives[g].pausedUntil = w.after(6 * time.Second)
		w.note("%s is paused until %v", g.name, w.lives[g].pausedUntil.Sub(midnight))
	}
}

func (w *weather) crash() {
	if g := w.gates[w.IntN(len(w.gates))]; !g.leaving && !w.isCut(regionOf(g.name)) {
		g.kill()
		w.killedSome = true
		w.replace(g)
	}
}

func (w *weather) replace(g *gate) {
	w.note("%s has gone", g.name)
	next := w.start(g.name)
	w.bear(next)
	w.lives[next].heard, next.paused, w.lives[next].pausedUntil = 0, true, w.after(3*time.Second)
}

// stopOne stops a gate cleanly, or one time in three all of its region's.
func (w *weather) stopOne() {
	first, all := w.gates[w.IntN(len(w.gates))], w.IntN(3) == 0
	for _, g := range w.gates {
		if regionOf(g.name) == regionOf(first.name) && (all || g == first) && !g.paused && !g.leaving {
			g.leaving, w.lives[g].stopsAt = true, w.now.Add(3*time.Second)
		}
	}
}

// step lets a moment pass.
func (w *weather) step() {
	if w.pass(weatherStep); w.now == w.edge {
		w.spent, w.told = 0, ""
		w.note("the window begins")
	}
	w.tendLog()
	flights := w.flights
	w.flights = nil
	for _, f := range flights {
		if f.due > w.now {
			w.flights = append(w.flights, f)
		} else if f.command != nil {
			w.commitBy(cmp.Or(f.keeper, "keeper"), quotasim.Applying(f.command))
		} else if to := w.find(f.parcel.To.Incarnation); to != nil && !to.paused && (regionOf(to.name) == f.from || !w.isCut(f.from) && !w.isCut(regionOf(to.name))) {
			to.Receive(nil, f.parcel.Frame)
		}
	}
	for _, g := range slices.Clone(w.gates) {
		l := w.lives[g]
		if g.paused = w.now < l.pausedUntil; g.paused {
			continue
		}
		if !w.isCut(regionOf(g.name)) {
			if l.heard = w.now; w.now >= l.deafUntil {
				w.feed(g, l.lag)
			}
		}
		if l.busy && !g.Leaving && w.IntN(3) == 0 {
			w.callAt(g, 1+w.IntN(8))
		}
		g.work()
		w.goOnStopping(g, l)
		w.launch(g)
	}
}

// tendLog lists the gates that have been heard lately, and reports those that have died.
func (w *weather) tendLog() {
	if w.now/account.Time(weatherStep/time.Millisecond)%3 != 0 {
		return
	}
	c := presence(slices.DeleteFunc(slices.Clone(w.gates), func(g *gate) bool { return g.leaving || w.now.Sub(w.lives[g].heard) > time.Second })...)
	for _, region := range []string{"r0", "r1", "r2"} {
		for _, g := range w.Ledger.Deal().MayReturn(region) {
			if w.find(g.Incarnation) == nil && w.IntN(12) == 0 && w.maySeemDead(g.Incarnation) {
				w.note("%s is reported dead", g.Name)
				c.Deaths = append(c.Deaths, g.Incarnation)
			}
		}
	}
	w.command(c)
	through := w.last()
	for w.log[through].at.Add(w.sealsAfter) > w.now {
		through--
	}
	w.seal(through)
}

// maySeemDead reports whether a keeper could see a gate's lifeline end. One that leaves deposits on its disk lets go of that first.
func (w *weather) maySeemDead(incarnation uint64) bool {
	return !w.noDeaths && !slices.Contains(w.leftDeposits, incarnation)
}

func (w *weather) feed(g *gate, lag time.Duration) {
	if l := w.lives[g]; l.needsSnapshot {
		l.needsSnapshot = false
		g.takeSnapshot()
	}
	index := g.index
	for index < w.last() && w.log[index+1].at.Add(lag) <= w.now {
		index++
	}
	g.follow(index)
	g.prove()
}

// goOnStopping takes a gate through the steps of package gate's HandOver.
func (w *weather) goOnStopping(g *gate, l *life) {
	switch {
	case !g.leaving || w.now < l.stopsAt:
	case !g.Leaving:
		g.Leaving = true
	case l.handedOver == 0:
		l.handedOver = w.now
		w.note("%s hands over", g.name)
		for next := uint32(1); next != 0; g.SendFrames() {
			next = g.Holder.HandOver(next, g.Now())
		}
	case w.now.Sub(l.handedOver) > 3*time.Second || w.now.Sub(l.handedOver) > 400*time.Millisecond && !g.Holder.Unacknowledged():
		if w.disks[g.name] = g.Close(); len(w.disks[g.name]) > 0 {
			w.leftDeposits = append(w.leftDeposits, g.Table.Incarnation())
		}
		g.kill()
		w.replace(g)
	}
}

// launch sends what a gate has just made.
func (w *weather) launch(g *gate) {
	from := regionOf(g.name)
	for _, p := range w.frames {
		due := w.now
		if regionOf(p.To.Name) != from {
			due = w.after(150 * time.Millisecond)
		}
		w.flights = append(w.flights, flight{due: due, from: from, parcel: p})
	}
	for _, c := range w.commands {
		if !w.isCut(from) {
			w.flights = append(w.flights, flight{due: w.now.Add(150 * time.Millisecond), command: c})
		}
	}
	w.frames, w.commands = nil, nil
}

// callAt makes some calls, and judges the answers.
func (w *weather) callAt(g *gate, calls int) {
	if g.Now().Mono >= g.lease.Until() || w.now == w.edge { // a call at the edge is charged to both windows
		return
	}
	allowed := g.call(perHalfHour, calls)
	if allowed < calls {
		if outcome := g.callAfterWaiting(perHalfHour); outcome == grant.Paid {
			allowed++
		} else if outcome == grant.Reached && g.index >= w.edited && w.told == "" {
			w.spent, allowed = w.spent+allowed, 0
			w.told = fmt.Sprintf("%s said limit_reached at %d of %d, at %v", g.name, w.spent, w.limits[perHalfHour].units, w.now.Sub(midnight))
			w.note("%s says limit_reached", g.name)
		}
	}
	if allowed > 0 && w.told != "" && int64(w.spent) < w.limits[perHalfHour].units && w.wrong == "" {
		w.wrong = fmt.Sprintf("%s, and %s allowed a call at %v", w.told, g.name, w.now.Sub(midnight))
	}
	w.spent += allowed
}

func (w *weather) wait(d time.Duration) {
	for end := w.now.Add(d); w.now < end; {
		w.step()
	}
}

// play has some faults happen, lets them end, and then calls every gate until the tenant has been told limit_reached.
func (w *weather) play(faults ...func()) {
	for range 3 + w.IntN(10) {
		w.wait(time.Duration(w.IntN([]int{500, 3000, 8000}[w.IntN(3)])) * time.Millisecond)
		faults[w.IntN(len(faults))]()
		if l := w.lives[w.gates[w.IntN(len(w.gates))]]; w.IntN(2) == 0 {
			l.busy = !l.busy
		}
	}
	w.wait(max(w.edge.Sub(w.now), 12*time.Second))
	for _, l := range w.lives {
		l.busy = true
	}
	for idle, before := 0, -1; idle < 20 && (idle < 3 || w.told == ""); idle++ {
		if w.spent != before {
			idle, before = 0, w.spent
		}
		w.wait(time.Second)
	}
}

func eachWeather(t *testing.T, faults func(*weather) []func()) {
	t.Parallel()
	for seed := *firstForecast; seed < *firstForecast+*forecasts; seed++ {
		w := newWeather(t, seed)
		w.play(faults(w)...)
		w.note("the end")
		switch limit := w.limits[perHalfHour].units; {
		case w.wrong != "":
			t.Errorf("seed %d: %s%s", seed, w.wrong, w.story)
		case w.told == "":
			t.Errorf("seed %d: the tenant was not told limit_reached, at %d of %d%s", seed, w.spent, limit, w.story)
		case int64(w.spent) < limit && !w.killedSome:
			t.Errorf("seed %d: no gate was killed, and the window ended at %d of %d%s", seed, w.spent, limit, w.story)
		}
	}
}

func TestLimitReachedIsFinalThroughKillsCutsAndRaises(t *testing.T) {
	eachWeather(t, func(w *weather) []func() { return []func(){w.crash, w.cut, w.pause, w.raise, w.raise} })
}

func TestLimitReachedIsFinalThroughEveryFaultAndEdit(t *testing.T) {
	eachWeather(t, func(w *weather) []func() {
		return []func(){w.crash, w.cut, w.pause, w.stopOne, w.raise, w.editAtRandom}
	})
}

func TestEditsAndCleanStopsCostNoUnit(t *testing.T) {
	eachWeather(t, func(w *weather) []func() { return []func(){w.stopOne, w.stopOne, w.raise, w.editAtRandom} })
}

func TestCleanStopsDuringCutsAndPausesCostNoUnit(t *testing.T) {
	eachWeather(t, func(w *weather) []func() {
		return []func(){w.stopOne, w.stopOne, w.cut, w.cut, w.pause, w.raise, w.editAtRandom}
	})
}

func TestKeepersOldListsCostNoUnit(t *testing.T) {
	eachWeather(t, func(w *weather) []func() {
		if w.IntN(2) == 0 {
			w.beginNearEdge()
		}
		return []func(){w.stopOne, w.stopOne, w.cutWithOldList, w.cutWithOldList, w.recover, w.editAtRandom}
	})
}

func TestSnapshotsAtRunningGatesCostNoUnit(t *testing.T) {
	eachWeather(t, func(w *weather) []func() {
		if w.IntN(2) == 0 {
			w.beginNearEdge()
		}
		return []func(){w.stopOne, w.cutAndForget, w.cutAndForget, w.pauseAndForget, w.forgetEntries, w.cutWithOldList, w.recover, w.editAtRandom}
	})
}

func TestFaultsThatOverlapCostNoUnit(t *testing.T) {
	eachWeather(t, func(w *weather) []func() {
		w.beginNearEdge()
		w.sealsAfter = time.Duration(w.IntN(1500)) * time.Millisecond
		return []func(){w.stopOne, w.stopOne, w.stopNewest, w.stopNewest, w.cutAnother, w.cutAnother, w.deafen, w.reweigh, w.pause, w.editAtRandom}
	})
}

func (w *weather) lower() { w.edit(max(w.limits[perHalfHour].units*6/10, 5)) }

// In the next three, a gate that had stopped cleanly was once taken for dead (C23 and C18).

func TestLoweringsCostNoUnitThoughOldListsNameStoppedGates(t *testing.T) {
	eachWeather(t, func(w *weather) []func() {
		return []func(){w.stopOne, w.stopOne, w.cutWithOldList, w.cutWithOldList, w.lower}
	})
}

func TestLoweringsCostNoUnitThoughGatesStopAsTheyStart(t *testing.T) {
	eachWeather(t, func(w *weather) []func() { return []func(){w.stopOne, w.stopOne, w.stopNewest, w.cut, w.cut, w.lower} })
}

func TestRaisesCostNoUnitThoughGatesStopAsTheyStart(t *testing.T) {
	eachWeather(t, func(w *weather) []func() {
		return []func(){w.stopOne, w.stopOne, w.stopNewest, w.cut, w.cut, w.raise, w.raise}
	})
}
