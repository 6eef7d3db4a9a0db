package safety

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// A history is a list of seeds. The first sets the scene, and each of the others makes one move.
// So when rapid drops seeds to shrink a failure, the moves that remain stay much as they were.
const movesInHistory = 400

func TestNoHistoryOverspends(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		// rapid favours short lists and small numbers, so it draws runs of moves and the scene is mixed into each seed.
		scene := rapid.Uint64().Draw(t, "scene")
		runs := rapid.SliceOfN(rapid.SliceOfN(rapid.Uint64(), movesInHistory/10, movesInHistory/10), 5, 20).Draw(t, "moves")
		play(t, scene, slices.Concat(runs...))
	})
}

// An adversary chooses what is delivered and when, how far the log and each gate lag, what the clocks
// say, who dies and what is edited. It may write any command that a keeper would take from a gate, but for a false deposit.
type adversary struct {
	*cluster
	*rand.Rand
	names       []int // the limits that this history uses
	wrongClocks bool  // gates' clocks may be wrong; otherwise the voters' may
	backup      backup
}

func play(t quotasim.Tester, scene uint64, seeds []uint64, more ...func(*adversary)) {
	playFrom(t, 9, scene, seeds, more...)
}

// playFrom is play for a cluster that begins in some format.
func playFrom(t quotasim.Tester, format int, scene uint64, seeds []uint64, more ...func(*adversary)) {
	a := &adversary{Rand: rand.New(rand.NewPCG(scene, 0))}
	var gates []string
	for range 2 + a.IntN(6) {
		gates = append(gates, a.gateName())
	}
	a.cluster, a.wrongClocks = newClusterIn(t, format, gates...), a.IntN(2) == 0
	if !a.wrongClocks && a.IntN(2) == 0 {
		a.votersAhead = a.upTo(3 * time.Second)
	}
	a.names, a.backup = a.Perm(names)[:1+a.IntN(2)], a.backUp()
	a.edit()

	// Each history has only some kinds of fault. With all at once, so many units are lost that a surplus would not show.
	moves := []func(){a.tick, a.tick, a.tick, a.calls, a.calls, a.drainOne, a.drainOne, a.feed, a.feed, a.send, a.send, a.settle, a.edit}
	for _, fault := range []func(){
		a.sleep, a.lagLog, a.stepClock, a.announce, a.sealSome, a.stand, a.draw, a.replace, a.join, a.misdeliver, a.edit, a.deleteOne,
		a.restartKeeper, a.reload, a.lend, a.split, a.split, a.undercut, a.rarely(a.rarely(a.flap)), a.rarely(a.newEpoch), a.rarely(a.hibernate),
	} {
		if a.IntN(5) < 2 {
			moves = append(moves, fault)
		}
	}
	for _, move := range more {
		moves = append(moves, func() { move(a) })
	}
	for i, seed := range seeds {
		a.Rand = rand.New(rand.NewPCG(scene, seed))
		if seed < 1<<16 { // one of rapid's favourites, which would make the same move again and again
			a.Rand = rand.New(rand.NewPCG(scene+uint64(i), seed))
		}
		one(a, moves)()
	}
}

func one[T any](r interface{ IntN(int) int }, of []T) T { return of[r.IntN(len(of))] }

func (a *adversary) upTo(d time.Duration) time.Duration { return time.Duration(a.Int64N(int64(d))) }

func (a *adversary) rarely(move func()) func() {
	return func() {
		if a.IntN(8) == 0 {
			move()
		}
	}
}

func (a *adversary) gateName() string { return fmt.Sprintf("r%d/gate-%d", a.IntN(3), a.IntN(4)) }

// tick lets a little time pass, and often stops close to the edge of a second.
func (a *adversary) tick() {
	if a.pass(a.upTo(300 * time.Millisecond)); a.IntN(4) == 0 {
		a.now = max(a.now, account.Period(1).At(a.now).End.Add(a.upTo(2*tolerance)-tolerance))
	}
}

// sleep goes to about the end of some window.
func (a *adversary) sleep() {
	a.now = max(a.now, one(a, periods[:perHalfHour]).At(a.now).End.Add(a.upTo(5*time.Second)-4*time.Second))
}

// hibernate lets enough time pass for accounts to retire and rosters to be dropped.
func (a *adversary) hibernate() {
	a.pass(one(a, []time.Duration{3 * time.Minute, 10 * time.Minute, 24 * time.Hour}))
}

func (a *adversary) lagLog() { a.lag = a.upTo(one(a, []time.Duration{time.Second, 10 * time.Second})) }

func (a *adversary) stepClock() {
	g := one(a, a.gates)
	if g.skew = a.upTo(2*tolerance-2*time.Millisecond) - tolerance + time.Millisecond; a.IntN(2) == 0 {
		return
	}
	if most := one(a, []time.Duration{2 * time.Second, 8 * time.Second, 15 * time.Minute}); a.wrongClocks {
		g.skew = a.upTo(2*most) - most
	} else {
		a.votersAhead = max(a.votersAhead, a.upTo(3*time.Second))
	}
}

func (a *adversary) calls() { one(a, a.gates).call(one(a, a.names), one(a, []int{1, 3, 20, plenty})) }

func (a *adversary) drainOne() { a.drain(one(a, a.names)) }

func (a *adversary) feed() {
	g := one(a, a.gates)
	if a.IntN(3) > 0 {
		g.prove()
	}
	g.follow(max(g.index, a.last()-min(a.last(), one(a, []uint64{0, 0, 1, 3}))))
}

func (a *adversary) reload() { one(a, a.gates).takeSnapshot() }

// send has a gate work, and then delivers some messages, in any order.
func (a *adversary) send() {
	one(a, a.gates).work()
	for range min(a.IntN(8), len(a.frames)) {
		i := a.IntN(len(a.frames))
		p := a.frames[i]
		a.frames = slices.Delete(a.frames, i, i+1)
		a.deliver(p)
	}
	if len(a.commands) > 0 {
		a.command(a.commands[0])
		a.commands = a.commands[1:]
	}
}

// lend moves units between two gates, as a holder that was tuned in any way at all might.
func (a *adversary) lend() { a.lendBetween(one(a, a.gates), one(a, a.gates), one(a, a.names)) }

func (a *adversary) lendBetween(from, to *gate, name int) {
	id := from.log[from.index].limits[name].account
	if id == 0 {
		id = a.accounts[name]
	}
	theirs, ours := from.Table.Terms(id), to.Table.Terms(id)
	if theirs == nil || ours == nil || theirs.Created != ours.Created || from.Table.Deal().Epoch != to.Table.Deal().Epoch {
		return
	}
	for ahead := range uint32(3) {
		w := theirs.Period.Window(theirs.Period.Number(a.now) + ahead)
		to.Table.Receive(id, w, from.Table.Withdraw(id, w, one(a, []int64{1, plenty})), 0, to.Now())
	}
}

// split makes a change that only some gates hear of, and floods them all while the others' leases run out.
func (a *adversary) split() {
	a.sleep()
	a.settle()
	if a.IntN(2) == 0 { // the log stalls, and proofs go on
		stall := a.upTo(3 * time.Second)
		a.pass(stall)
		a.lag += stall
		defer func() { a.lag -= stall }()
		for _, g := range a.gates {
			g.prove()
		}
	}
	one(a, []func(){a.announce, a.stand, a.edit})()
	informed := a.gates[:a.IntN(len(a.gates))]
	for range 5 {
		if a.IntN(4) == 0 {
			a.seal(a.last())
		}
		for _, g := range informed {
			g.catchUp()
		}
		a.pass(a.upTo(800 * time.Millisecond))
		a.drainOne()
	}
}

// undercut moves units of the coming windows, and then puts another limit in their way.
func (a *adversary) undercut() {
	if a.IntN(2) == 0 {
		a.deleteOne()
	}
	a.sleep()
	a.settle()
	a.draw()
	a.settle()
	a.lend()
	a.edit()
	for range 4 {
		a.pass(time.Second)
		a.settle()
		a.drainOne()
	}
}

// misdeliver delivers every frame and keeps it to deliver again, or loses one.
func (a *adversary) misdeliver() {
	if len(a.frames) > 0 && a.IntN(4) == 0 {
		a.frames = a.frames[1:]
		return
	}
	for _, p := range slices.Clone(a.frames) {
		a.deliver(p)
	}
}

// announce has the keeper hear only some of the gates.
func (a *adversary) announce() {
	a.command(presence(slices.DeleteFunc(slices.Clone(a.gates), func(*gate) bool { return a.IntN(3) == 0 })...))
}

// flap makes so many rosters that the old ones are dropped.
func (a *adversary) flap() {
	for i := range 130 {
		a.command(presence(a.gates[i%2:]...))
		a.seal(a.last())
	}
}

func (a *adversary) sealSome() { a.seal(a.last() - min(a.last(), a.Uint64N(3))) }

func (a *adversary) stand() {
	weights := []byte{byte(a.IntN(4)), byte(a.IntN(256)), byte(a.IntN(256))}
	a.Shuffle(len(weights), func(i, j int) { weights[i], weights[j] = weights[j], weights[i] })
	bursts := uint32(weights[0] % 2) // so half of all standings deal their windows whole
	a.command(&nodev1.QuotaCommand{Standings: []*nodev1.StandingRequest{{Account: a.accounts[one(a, a.names)], Weights: weights, Bursts: bursts}}})
}

func (a *adversary) draw() {
	name := one(a, a.names)
	end := periods[name].At(a.now.Add(time.Duration(one(a, []int{0, 0, 0, 1, 1, 2, -1, -2})) * periods[name].Duration())).End
	d := &nodev1.Draw{Gate: one(a, a.gates).Table.Incarnation(), Account: a.accounts[name], End: int64(end), Units: one(a, []int64{-5, 1, 300, plenty})}
	a.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{d}})
}

// replace kills or stops a gate, and starts another of the same name.
func (a *adversary) replace() {
	g := one(a, a.gates)
	one(a, []func(){g.kill, g.stop, g.stop})()
	a.start(g.name)
}

// deploy restarts some gates cleanly, with edits and calls in between. A gate that has handed over lives on for
// a moment, in which it may hear of an edit and be asked for units.
func (a *adversary) deploy() {
	name := one(a, a.names)
	edit := func() {
		if a.IntN(2) == 0 {
			a.put(name, limit{units: one(a, []int64{7, 100, 100, 1100, 4000})})
		}
		for _, g := range a.gates {
			if a.IntN(4) > 0 {
				g.catchUp()
			}
		}
	}
	for range 1 + a.IntN(4) {
		g := one(a, a.gates)
		if a.IntN(2) == 0 {
			end := int64(periods[name].At(a.now).End)
			a.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: g.Table.Incarnation(), Account: a.accounts[name], End: end, Units: 1000}}})
			g.catchUp()
		}
		g.call(name, one(a, []int{0, 3, plenty}))
		edit()
		a.start(g.name)
		g.leaving = true
		a.settle()
		g.TendLinks()
		g.HandOver()
		edit()
		a.lendBetween(g, one(a, a.gates), name)
		g.kill()
		a.settle()
	}
	edit()
	a.drain(name)
}

// seesaw lowers and raises a limit, by itself or by its plan, about the start of a window. Meanwhile gates fall
// silent and return, hear of the edits late, collect debts and draw all that there is.
func (a *adversary) seesaw() {
	name := one(a, a.names)
	if a.IntN(2) == 0 && periods[name] <= 60 {
		a.now = max(a.now, periods[name].At(a.now).End.Add(-a.upTo(2*time.Second)))
	}
	a.settle()
	for range 2 + a.IntN(5) {
		if units := one(a, []int64{7, 100, 400, 1100, 4000}); a.IntN(2) == 0 {
			a.put(name, limit{units: units})
		} else {
			a.putInPlan(name, units)
		}
		for range a.IntN(4) {
			one(a, []func(){a.announce, a.announce, a.lend, a.feed, a.draw, a.send, a.misdeliver, a.restartKeeper, a.reload, a.drainOne, a.drainOne})()
			a.pass(a.upTo(700 * time.Millisecond))
		}
	}
	a.settle()
	end := int64(periods[name].At(a.now).End)
	a.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: one(a, a.gates).Table.Incarnation(), Account: a.accounts[name], End: end, Units: plenty}}})
	a.settle()
	a.drain(name)
}

// stutter has a gate ask for units while frames are lost, so that they are sent again, and every frame comes once more afterwards.
func (a *adversary) stutter() {
	name, g := one(a, a.names), one(a, a.gates)
	var seen []custody.Parcel
	a.loses = func(p custody.Parcel) bool {
		seen = append(seen, p)
		return a.IntN(3) == 0
	}
	for range 6 {
		g.call(name, 30)
		a.settle()
		a.pass(600 * time.Millisecond)
	}
	a.loses = nil
	for _, p := range seen {
		a.deliver(p)
	}
	a.drain(name)
}

// desert stops gates while frames are lost, or only their acknowledgements. Frames and deposits then come late, in any order, and again.
func (a *adversary) desert() {
	name := one(a, a.names)
	var frames []custody.Parcel
	var commands []*nodev1.QuotaCommand
	deaf := one(a, a.gates).name
	a.loses = func(p custody.Parcel) bool {
		frames = append(frames, p)
		return p.To.Name == deaf || a.IntN(3) == 0
	}
	for range 2 + a.IntN(4) {
		for range 2 {
			one(a, a.gates).call(name, one(a, []int{30, plenty}))
			a.settle()
			a.pass(a.upTo(time.Second))
		}
		g := one(a, a.gates)
		for range a.IntN(3) { // it may or may not hear of a draw
			end := int64(periods[name].At(a.now).End)
			a.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: g.Table.Incarnation(), Account: a.accounts[name], End: end, Units: 300}}})
			if a.IntN(2) == 0 {
				g.catchUp()
			}
		}
		g.stop()
		if a.IntN(2) == 0 {
			g.catchUp()
			a.lendBetween(g, one(a, a.gates), name)
		}
		for _, p := range frames { // it has closed, and is still running
			if p.To.Incarnation == g.Table.Incarnation() {
				g.Receive(nil, p.Frame)
			}
		}
		g.SendFrames()
		if commands = append(commands, a.commands...); a.IntN(2) == 0 {
			a.commands = nil
		}
		a.start(g.name)
	}
	a.loses = nil
	for range 2 {
		for _, i := range a.Perm(len(commands)) {
			if deposits := commands[i].Deposits; len(deposits) > 0 && deposits[0].Serial != 0 && deposits[len(deposits)-1].Serial != 0 {
				a.command(commands[i])
			}
			one(a, []func(){a.restartKeeper, a.feed, a.settle, a.tick})()
		}
		for _, p := range frames {
			a.deliver(p)
		}
		a.pass(2 * time.Second)
		a.settle()
	}
	a.drain(name)
}

// slip stops gates that are out of touch as a window begins, or as a limit is made. They may hear again before they exit, and their heirs may stop too.
func (a *adversary) slip() {
	name := one(a, a.names)
	a.settle()
	a.now = max(a.now, periods[name].At(a.now).End.Add(-a.upTo(5*time.Second)))
	var left []*gate
	for range 2 + a.IntN(4) {
		for range a.IntN(5) {
			one(a, []func(){a.feed, a.feed, a.announce, a.sealSome, a.edit, a.drainOne, a.drainOne, a.send, a.settle, a.stepClock})()
			a.pass(a.upTo(1500 * time.Millisecond))
		}
		g := one(a, a.gates)
		g.stop()
		left = append(left, g)
		a.start(g.name)
		a.run(a.upTo(4 * time.Second))
	}
	for _, g := range left {
		g.catchUp()
		g.work()
		a.lendBetween(g, one(a, a.gates), name)
	}
	a.run(3 * time.Second)
	a.drain(name)
}

func (a *adversary) skip() { a.skipVersions(a.Rand) }

// haunt has another keeper's old list name gates that have gone, or that have only just started.
func (a *adversary) haunt() {
	named := slices.DeleteFunc(slices.Clone(a.everStarted), func(*gate) bool { return a.IntN(2) == 0 })
	a.commitBy("late", quotasim.Applying(presence(named...)))
	for range a.IntN(4) {
		one(a, []func(){a.feed, a.sealSome, a.settle, a.tick, a.drainOne})()
	}
	a.commitBy("late", quotasim.Applying(presence()))
}

// straggle gives a gate draws and deposits. It hears of them from the feed, from one snapshot after another, or not at all, and may stop at any stage.
func (a *adversary) straggle() {
	name, g := one(a, a.names), one(a, a.gates)
	a.settle()
	draw := func() {
		end := int64(periods[name].At(a.now.Add(a.upTo(time.Second))).End)
		a.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: g.Table.Incarnation(), Account: a.accounts[name], End: end, Units: 100}}})
	}
	leaveDeposit := func() {
		if other := one(a, a.gates); other != g {
			other.stop()
			a.start(other.name)
			for _, c := range a.commands {
				a.command(c)
			}
			a.commands = nil
			a.pass(2 * time.Second)
			a.command(presence(a.gates...))
		}
	}
	for range 3 + a.IntN(10) {
		one(a, []func(){
			draw, draw, draw, leaveDeposit, g.takeSnapshot, g.takeSnapshot, g.catchUp, func() { g.follow(g.index + min(a.last()-g.index, 1)) },
			g.work, a.edit, a.announce, a.restartKeeper, a.tick, a.rarely(a.newEpoch), a.rarely(a.reuse),
		})()
	}
	if a.IntN(2) == 0 {
		g.TendLinks()
		g.HandOver()
		one(a, []func(){draw, g.takeSnapshot, g.catchUp})()
		one(a, []func(){draw, g.takeSnapshot, g.catchUp})()
		a.disks[g.name] = g.Close()
		g.kill()
		g.takeSnapshot()
		g.prove()
		a.lendBetween(g, a.start(g.name), name)
	}
	a.run(3 * time.Second)
	a.drawAll(name)
}

// drawAll empties the reserve and then the gates, so that any unit too many shows.
func (a *adversary) drawAll(name int) {
	end := int64(periods[name].At(a.now).End)
	a.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: one(a, a.gates).Table.Incarnation(), Account: a.accounts[name], End: end, Units: plenty}}})
	a.settle()
	a.drain(name)
}

// reuse deletes a limit, and puts one once its account may have retired.
func (a *adversary) reuse() {
	a.deleteOne()
	a.pass(one(a, []time.Duration{3 * time.Minute, 10 * time.Minute}))
	a.edit()
}

// revive deletes a limit before a window, stops gates in that window, and puts the limit back. Some gates open the window before they
// hear of the deletion, some hear of the limit again before they exit, and some deposits come only after the account has been made anew.
func (a *adversary) revive() {
	name := one(a, a.names)
	put := func() { a.put(name, limit{units: one(a, []int64{7, 100, 1100, 4000})}) }
	put()
	a.run(time.Second)
	edge := periods[name].At(a.now.Add(5 * time.Minute)).End
	a.now = edge.Add(-one(a, []time.Duration{time.Second, time.Second, 2 * time.Minute, 4 * time.Minute}) - a.upTo(time.Second))
	lag := a.lag
	a.lag = one(a, []time.Duration{0, 5 * time.Second, 5 * time.Second})
	a.settle()
	a.delete(name)
	a.lag, a.now = lag, max(a.now, edge.Add(a.upTo(time.Second)-700*time.Millisecond))
	if a.IntN(2) == 0 {
		a.now = max(a.now, edge.Add(tolerance))
		a.drain(name)
	}
	var late []*nodev1.QuotaCommand
	var left []*gate
	for range 4 + a.IntN(12) {
		one(a, []func(){a.feed, a.lend, a.draw, a.tick, a.drainOne, a.settle, a.settle, a.announce, a.rarely(put), func() {
			g := one(a, a.gates)
			left = append(left, g)
			g.restart()
		}, func() {
			g := one(a, a.gates)
			if g.stop(); a.IntN(2) == 0 {
				late, a.commands = append(late, a.commands...), nil
			}
			a.start(g.name)
		}})()
	}
	a.pass(one(a, []time.Duration{0, 0, 4*time.Minute + 10*time.Second}))
	for range 2 {
		put()
		a.run(2 * time.Second)
		a.commands, late = append(a.commands, late...), nil
		for _, g := range left {
			g.catchUp()
			a.lendBetween(g, one(a, a.gates), name)
		}
		a.run(2 * time.Second)
		a.drawAll(name)
	}
}

// blink starts a gate and stops it at once. It may or may not have loaded the ledger, been listed, or heard of that.
func (a *adversary) blink() {
	name, old := one(a, a.names), one(a, a.gates)
	if a.IntN(2) == 0 {
		old.stop()
	}
	g := a.start(old.name)
	list := func() { a.command(presence(a.gates...)) }
	for range a.IntN(6) {
		one(a, []func(){g.catchUp, list, list, a.send, a.sealSome, a.tick, a.sleep, a.edit, a.haunt, func() { g.call(name, plenty) }})()
	}
	g.TendLinks()
	g.HandOver()
	one(a, []func(){g.catchUp, list, a.tick})()
	a.disks[g.name] = g.Close()
	g.kill()
	a.start(g.name)
	one(a, []func(){a.haunt, a.settle, a.rarely(a.flap)})()
	g.catchUp()
	a.lendBetween(g, one(a, a.gates), name)
	a.run(4 * time.Second)
	if a.drawAll(name); len(a.gates) > 8 {
		one(a, a.gates).kill()
	}
}

// waver stops gates, and then their heirs, while changes that bear on the next window wait for their seals. Those may move them past it.
func (a *adversary) waver() {
	name := one(a, a.names)
	a.now = max(a.now, periods[name].At(a.now).End.Add(-account.Lead-a.upTo(time.Second)))
	a.settle()
	lag := a.lag
	a.lag = one(a, []time.Duration{0, 3 * time.Second})
	if a.IntN(2) == 0 {
		one(a, []func(){a.announce, a.stand})()
	}
	a.pass(time.Second)
	for _, g := range a.gates {
		g.catchUp()
	}
	for range 4 + a.IntN(12) {
		one(a, []func(){a.announce, a.stand, a.feed, a.feed, a.lend, a.lend, a.send, a.deliverAll, a.tick, a.drainOne, a.rarely(a.sealSome), a.rarely(a.edit), a.join, func() {
			g := one(a, a.gates)
			g.leaving = true
			g.stop()
			a.deliverAll()
			a.start(g.name).catchUp()
		}})()
	}
	a.lag = lag
	a.run(5 * time.Second)
	if a.drawAll(name); a.IntN(2) == 0 {
		a.edit()
		a.run(time.Second)
		a.drawAll(name)
	}
}

// abandon stops regions cleanly, for so long that others are given their deposits. Then their gates may start again.
func (a *adversary) abandon() {
	a.settle()
	staying, _, _ := strings.Cut(one(a, a.gates).name, "/")
	var stopped []string
	for _, g := range slices.Clone(a.gates) {
		if !strings.HasPrefix(g.name, staying+"/") {
			stopped = append(stopped, g.name)
			g.stop()
			a.deliverAll()
		}
	}
	a.settle()
	a.pass(time.Minute)
	for range 2 {
		one(a, []func(){a.settle, a.settle, a.edit, a.drainOne})()
		a.settle()
	}
	for _, name := range stopped {
		a.start(name)
	}
}

// crowd starts so many gates that the later ones have no place, and their seats are far ones. They are dealt the next windows.
func (a *adversary) crowd() {
	for len(a.gates) < 56 {
		a.start(fmt.Sprintf("r%d/gate-%d", a.IntN(4)/3, len(a.gates)))
	}
	a.settle()
	a.pass(one(a, []time.Duration{0, time.Minute}))
	a.settle()
}

// raiseFormat takes effect with the next entry. One time in two it comes in the middle of edits, and of a gate's silence.
func (a *adversary) raiseFormat() {
	if a.inFormat8 && a.IntN(2) == 0 {
		a.edit()
		a.announce()
	}
	a.inFormat8 = false
}

func (a *adversary) join() {
	if len(a.gates) < 10 {
		a.start(a.gateName())
	}
}

func (a *adversary) edit() {
	name, units := one(a, a.names), one(a, []int64{0, 1, 7, 20, 21, 100})
	if periods[name] > account.ShortPeriod && a.IntN(4) > 0 {
		units = one(a, []int64{1100, 2500, 4000}) // enough to have a reserve
	}
	a.put(name, limit{units: units, cost: one(a, []int64{1, 1, 1, 2, 3}), shadow: a.IntN(12) == 0})
}

func (a *adversary) deleteOne() { a.delete(one(a, a.names)) }

func (a *adversary) restartKeeper() { a.Ledger = a.Rows.Load(a.slotTerms()) }

func (a *adversary) newEpoch() {
	one(a, []func(){a.beginEpoch, func() { a.restore(a.backup) }, func() { a.backup = a.backUp() }})()
}
