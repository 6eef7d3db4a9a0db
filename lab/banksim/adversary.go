package main

import (
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// A history is one seed's play: an adversary makes calls, edits and faults for a while, and then the world heals.
type history struct {
	judge
	harm   harm
	deck   []int // of moves
	plans  []*plan
	hot    []*account // those that most calls go to
	focus  int        // the region that most calls go to, or -1
	backup *backup
	// forfeits is set once something has happened that may lose units.
	forfeits bool
	retiring [regions]bool
	settles  bool // most of its limits have holds
}

// harm is how far a history's faults go. The milder ones are needed because losses hide a unit too many, or too few.
type harm int

const (
	harmless harm = iota // no unit may be lost
	lossy                // nodes die, and links end
	wild                 // and clocks are far from true
)

type move struct {
	name   string
	weight int
	least  harm
	play   func(h *history, region int)
}

// Each history leaves out about half of the moves but the first three.
var moves = []move{
	{"call", 600, harmless, (*history).callOnce},
	{"clump", 120, harmless, (*history).clump},
	{"sweep", 12, harmless, (*history).sweep},
	{"lull", 4, harmless, (*history).lull},
	{"shift", 8, harmless, (*history).shift},
	{"edit", 10, harmless, (*history).edit},
	{"edit a plan", 4, harmless, (*history).editPlan},
	{"change plan", 3, harmless, (*history).changePlan},
	{"delete", 2, harmless, (*history).deleteOne},
	{"enforce", 2, harmless, (*history).toggleShadow},
	{"reopen", 2, harmless, (*history).reopen},
	{"grant", 8, harmless, (*history).grant},
	{"cancel a grant", 2, harmless, (*history).cancelGrant},
	{"retire", 1, harmless, (*history).retire},
	{"declare", 4, harmless, (*history).declare},
	{"weigh", 2, harmless, (*history).weigh},
	{"create", 2, harmless, (*history).create},
	{"weather", 4, harmless, (*history).changeWeather},
	{"no leader", 2, harmless, func(h *history, _ int) { h.log.leaderlessUntil = h.now + h.spell() }},
	{"cut", 3, harmless, func(h *history, region int) { h.cutUntil[region] = h.now + h.spell() }},
	{"start", 3, harmless, (*history).startOne},
	{"stop", 4, harmless, (*history).stopOne},
	{"stop all", 1, lossy, (*history).stopAll},
	{"skew", 10, harmless, (*history).skewOne},
	{"lag", 4, lossy, func(h *history, region int) { h.victim(region).lag = h.spell() / 3 }},
	{"starve", 3, lossy, func(h *history, region int) { h.victim(region).unfedUntil = h.now + h.spell() }},
	{"pause", 5, lossy, func(h *history, region int) { h.victim(region).pause(h.spell(), h.chance(0.5)) }},
	{"kill", 4, lossy, (*history).killOne},
	{"kill all", 1, lossy, (*history).killAll},
	{"separate", 5, lossy, (*history).separateTwo},
	{"ambush", 6, lossy, (*history).ambush},
	{"isolate", 3, lossy, (*history).isolateOne},
	{"reset a link", 5, lossy, (*history).resetLink},
	{"depose", 4, lossy, (*history).depose},
	{"back up", 1, lossy, (*history).backUpOrRestore},
}

// The middle of a month, and the last half minute of one.
var origins = []book.Time{
	book.Time(time.Date(2027, 1, 15, 11, 59, 0, 0, time.UTC).UnixMilli()),
	book.Time(time.Date(2027, 2, 28, 23, 59, 35, 0, time.UTC).UnixMilli()),
}

// play plays a seed, and returns its history. A node's panic is a failure like any other.
func play(seed uint64, trace io.Writer) (h *history) {
	r := rand.New(rand.NewPCG(seed, 0))
	gates := make([]int, []int{1, 2, 2, 3, 3, 5}[r.IntN(6)])
	for i := range gates {
		gates[i] = []int{1, 2, 2, 3, 4}[r.IntN(5)]
	}
	h = &history{harm: []harm{harmless, harmless, lossy, lossy, lossy, wild}[r.IntN(6)], focus: -1, settles: seed%3 == 0}
	h.judge = judge{world: newWorld(seed, origins[r.IntN(4)/3], gates, trace), trueClocks: h.harm < wild, open: map[*call]bool{}}
	defer func() {
		if err := recover(); err != nil {
			h.failf("panic: %v", err)
			h.tracef("%s", debug.Stack())
		}
	}()
	h.log.onSeal = func(through uint64, horizon book.Time) {
		for _, a := range h.accounts {
			a.seal(through, horizon)
		}
	}
	if h.log.onCommand = h.noteCommand; trace != nil {
		h.watch = h.traceMessage
	}
	var names []string
	for i, m := range moves {
		if m.least <= h.harm && (i < 3 || h.chance(0.5)) {
			h.deck, names = append(h.deck, slices.Repeat([]int{i}, m.weight)...), append(names, m.name)
		}
	}
	h.tracef("gates %v, harm %d, moves %q", gates, h.harm, names)
	h.runFor(pick(h.world, 0, 6*time.Second, 6*time.Second))
	for range 1 + h.IntN(4) {
		h.create(0)
	}
	pace := pick(h.world, 10*time.Millisecond, 30*time.Millisecond, 60*time.Millisecond)
	for end := h.now + 10*time.Second + h.upTo(30*time.Second); h.now < end && len(h.failures) == 0; {
		h.runFor(time.Duration(h.ExpFloat64() * float64(pace)))
		m, region := moves[pick(h.world, h.deck...)], h.IntN(len(gates))
		if len(h.where(func(p *process) bool { return p.region == region })) == 0 {
			continue
		} else if m.weight < 100 {
			h.tracef("MOVE %s, in %s", m.name, regionName(region))
		}
		h.forfeits = h.forfeits || m.least > harmless
		m.play(h, region)
	}
	if len(h.failures) == 0 {
		h.heal()
	}
	h.finish()
	return h
}

// spell is how long a fault lasts.
func (h *history) spell() time.Duration {
	return h.upTo(pick(h.world, 200*time.Millisecond, time.Second, 3*time.Second, 8*time.Second))
}

// amount returns a number from 1 to most, of which each tenfold is as likely as the next.
func (h *history) amount(most int64) int64 {
	return int64(math.Pow(float64(max(most, 1))+0.99, h.Float64()))
}

func (h *history) shift(region int) {
	h.hot, h.focus = nil, pick(h.world, -1, region, region)
	if len(h.accounts) > 0 && h.chance(0.7) {
		h.hot = []*account{pick(h.world, h.accounts...)}
	}
}

// knows reports whether a gate's policy has an account.
func (h *history) knows(p *process, a *account) bool {
	return a.created <= p.applied && (a.deleted == 0 || a.deleted > p.applied) && p.epoch >= a.epoch && (p.epoch == a.epoch || slices.Contains(h.accounts, a))
}

// drawCall picks a gate and some limits that it knows.
func (h *history) drawCall(region int) (p *process, accounts []*account) {
	if h.focus >= 0 && h.chance(0.9) {
		region = h.focus
	}
	if p = h.some(func(p *process) bool { return p.region == region && p.takesCalls() }); p == nil || len(h.accounts) == 0 {
		return nil, nil
	}
	for range pick(h.world, 1, 1, 1, 2, 3) {
		a := pick(h.world, h.accounts...)
		if len(h.hot) > 0 && slices.Contains(h.accounts, h.hot[0]) && h.chance(0.8) {
			a = h.hot[0]
		}
		if h.knows(p, a) && !slices.Contains(accounts, a) {
			accounts = append(accounts, a)
		}
	}
	return p, accounts
}

func (h *history) drawCosts(accounts []*account) (costs []int64) {
	for _, a := range accounts {
		t := a.latest()
		costs = append(costs, pick(h.world, t.cost, t.cost, t.cost, t.cost, h.amount(max(t.limit, t.burst)/20), h.amount(max(t.limit, t.burst)/4)))
		if h.chance(0.01) {
			costs[len(costs)-1] = 1 + h.Int64N(max(t.limit, t.burst)+1)
		}
	}
	return costs
}

func (h *history) callOnce(region int) {
	if p, accounts := h.drawCall(region); len(accounts) > 0 {
		h.call(p, accounts, h.drawCosts(accounts), nil)
	}
}

func (h *history) clump(region int) {
	p, accounts := h.drawCall(region)
	if len(accounts) == 0 {
		return
	}
	costs, gap := h.drawCosts(accounts), pick(h.world, 0, time.Millisecond, clumpGap)
	for i := range h.amount(20) {
		h.after(time.Duration(i)*gap, func() {
			if p.takesCalls() && !slices.ContainsFunc(accounts, func(a *account) bool { return !h.knows(p, a) }) {
				h.call(p, accounts, costs, nil)
			}
		})
	}
}

// sweep takes all of one limit that every gate can find, so that one unit too many shows.
func (h *history) sweep(int) {
	if len(h.accounts) == 0 {
		return
	}
	a := pick(h.world, h.accounts...)
	if !a.bucket && a.period > 60 && h.chance(0.8) {
		return // it would have nothing left to lose
	}
	h.after(pick(h.world, 0, 0, time.Second-h.now%time.Second-30*time.Millisecond+h.upTo(60*time.Millisecond)), func() { h.sweepNow(a) })
}

// lull lets buckets fill, and then sweeps them.
func (h *history) lull(int) {
	h.runFor(h.spell())
	for _, a := range h.accounts {
		if a.bucket {
			h.sweepNow(a)
		}
	}
}

// ambush lets a fast bucket fill, and then holds up what a bank sends to a gate that has run low, until both have filled again.
func (h *history) ambush(region int) {
	const fills = 3 * time.Second
	i := slices.IndexFunc(h.accounts, func(a *account) bool { return a.bucket && a.latest().burst*int64(a.period) <= 3*a.latest().limit })
	if i < 0 {
		return
	}
	h.runFor(fills)
	p := h.some(func(p *process) bool {
		return p.region == region && p.takesCalls() && p.bank != p.self.ID && h.find(p.bank) != nil
	})
	if p == nil || i >= len(h.accounts) || !h.knows(p, h.accounts[i]) {
		return
	}
	a, held := h.accounts[i], fills/3+h.upTo(fills/8)
	h.find(p.bank).separate(p, held, false)
	for range 4 {
		h.call(p, []*account{a}, []int64{max(a.latest().burst/int64(12*len(h.gates)*h.gates[region]), 1)}, nil)
	}
	h.runFor(held + time.Millisecond)
	h.sweepNow(a)
}

// longestLinkDelay is that of a harmless history.
const longestLinkDelay = 10 * time.Millisecond

func (h *history) changeWeather(int) {
	h.weather = weather{
		loss: pick(h.world, 0, 0.02, 0.3), repeats: pick(h.world, 0, 0.05, 0.3), stragglers: pick(h.world, 0, 0.05, 0.3),
		logDelay: pick(h.world, 0, 0, 300*time.Millisecond, 3*time.Second), snapshots: pick(h.world, 0, 0.5),
		linkDelay: pick(h.world, 0, 0, 2*time.Millisecond, longestLinkDelay),
	}
	if h.harm > harmless && h.chance(0.2) {
		h.weather.linkDelay, h.weather.oldDisks, h.forfeits = pick(h.world, 0, 150*time.Millisecond), 0.5, true
	}
	h.tracef("the weather is %+v", h.weather)
}

// victim returns a node of a region, which is often its bank or a backup.
func (h *history) victim(region int) *process {
	post := h.log.post(region)
	if p := h.find(post.Bank.ID); p != nil && h.chance(0.4) {
		return p
	}
	return h.some(func(p *process) bool { return p.region == region })
}

func (w *world) running(region int, r role) []*process {
	return w.where(func(p *process) bool { return p.region == region && p.role == r && !p.stopping })
}

func (h *history) startOne(region int) {
	if r := pick(h.world, gate, gate, gate, front, keeper); len(h.running(region, r)) < []int{6, 1, 2}[r] {
		h.start(region, r)
	}
}

// stopOne stops a node cleanly, and usually starts it again.
func (h *history) stopOne(region int) {
	p := h.victim(region)
	h.stopCleanly(p, p.role == keeper || h.chance(0.7))
}

func (h *history) stopAll(region int) {
	for _, p := range h.where(func(p *process) bool { return p.region == region }) {
		h.after(h.upTo(pick(h.world, 0, time.Second)), func() { h.stopCleanly(p, true) })
	}
}

func (h *history) stopCleanly(p *process, restarts bool) {
	if p.stopping || p.dead {
		return
	}
	down := pick(h.world, 0, h.spell()/2)
	p.stop(20*time.Second, func(cleanly bool) {
		// A log that has only just come back may have been too slow. The node then leaves a file, and still may lose nothing.
		hadLog := h.now > max(h.log.leaderlessUntil, h.cutUntil[p.region])+10*time.Second && h.weather.logDelay < time.Second
		if !cleanly && !h.forfeits && hadLog {
			h.failf("stuck: %v could not stop", p)
		}
		if restarts || len(p.disk.files) > 0 {
			h.after(down, func() { p.restart() })
		}
	})
}

func (h *history) skewOne(region int) {
	p := h.victim(region)
	if p.skew = pick(h.world, -tolerance, tolerance, h.upTo(2*tolerance)-tolerance); h.harm == wild && h.chance(0.5) {
		p.skew, h.forfeits = pick(h.world, -1, time.Duration(1))*h.upTo(pick(h.world, 300*time.Millisecond, 3*time.Second, 40*time.Second)), true
	}
	h.tracef("%v is %v ahead", p, p.skew)
}

func (h *history) killOne(region int) {
	p := h.victim(region)
	p.kill(h.chance(0.3))
	h.after(pick(h.world, 0, h.spell(), h.spell()), func() { pick(h.world, p.restart, func() *process { return h.start(region, p.role) })() })
}

// killAll kills a region's gates, and perhaps its keepers.
func (h *history) killAll(region int) {
	keepersToo, silently := h.chance(0.5), h.chance(0.5)
	for _, p := range h.where(func(p *process) bool { return p.region == region && (keepersToo || p.role != keeper) }) {
		p.kill(silently)
		h.after(h.spell(), func() { p.restart() })
	}
}

func (h *history) separateTwo(region int) {
	if a, b := h.victim(region), h.victim(region); a != b {
		a.separate(b, h.spell(), h.chance(0.7))
	}
}

func (h *history) isolateOne(region int) {
	a, d := h.victim(region), h.spell()
	for _, b := range h.where(func(b *process) bool { return b.region == region && b != a }) {
		a.separate(b, d, true)
	}
}

// resetLink ends a link at once, and loses what is on its way.
func (h *history) resetLink(region int) {
	if p := h.victim(region); len(p.links) > 0 {
		e := p.links[pick(h.world, slices.Sorted(maps.Keys(p.links))...)]
		e.close(false)
		e.peer.close(false)
	}
}

// depose appoints a backup, or anybody, in place of a bank that need not be dead.
func (h *history) depose(region int) {
	post, heir := h.log.post(region), h.victim(region)
	if len(post.Backups) > 0 && h.chance(0.8) {
		heir = h.find(pick(h.world, post.Backups...).ID)
	}
	if heir != nil && heir.role != front && heir.self.ID != post.Bank.ID {
		appointment := &nodev1.Appointment{Post: post.Number, Heir: heir.self.Proto(), NewLine: !post.Lists(heir.self.ID)}
		h.log.propose(heir, &nodev1.BankCommand{Epoch: h.log.epoch, Appointment: appointment})
	}
}

// A backup is the log's rows at some time, and what the operator had then put.
type backup struct {
	rows     map[string]*nodev1.BookUpdate
	accounts []account
	plans    []plan
}

func (h *history) backUpOrRestore(int) {
	if h.backup == nil {
		h.backup = &backup{rows: maps.Clone(h.log.rows)}
		for _, a := range h.accounts {
			h.backup.accounts = append(h.backup.accounts, *a)
		}
		for _, p := range h.plans {
			h.backup.plans = append(h.backup.plans, *p)
		}
		h.after(h.spell(), h.restore)
	}
}

func (h *history) restore() {
	h.tracef("the log is restored")
	h.log.restore(h.backup.rows)
	h.forfeits = true
	h.accounts, h.plans = slices.Clone(h.accounts[:len(h.backup.accounts)]), h.plans[:len(h.backup.plans)]
	for i, p := range h.plans {
		*p = h.backup.plans[i]
	}
	for i, a := range h.accounts {
		a.slot, a.deleted = h.backup.accounts[i].slot, h.backup.accounts[i].deleted
		if a.bucket && slices.ContainsFunc(a.steps, func(s step) bool { return s.burst > h.backup.accounts[i].latest().burst }) {
			if h.trueClocks {
				h.checkSubjectsSpans(a)
			}
			clear(a.subjects) // a new epoch does not remember a higher burst that they may have spent
		}
		if a.isBalance() {
			a.restoreBalance(h.log, &h.backup.accounts[i])
			continue
		}
		for _, t := range a.windows {
			t.restored = t.named
		}
		a.announce(h.log, h.backup.accounts[i].latest())
		a.seal(h.log.index(), h.log.horizon)
	}
}

func (h *history) String() string {
	return fmt.Sprintf("%d regions, harm %d, outcomes %v", len(h.gates), h.harm, h.outcomes)
}
