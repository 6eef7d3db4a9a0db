package escrow_test

import (
	"container/heap"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/clock"
	"github.com/tollgate/tollgate/internal/escrow"
)

const (
	regions   = 5
	tolerance = 25 * time.Millisecond
	epoch     = 1_800_057_600 // the Unix second at which a world's traffic begins: the start of a day
	ms        = time.Millisecond
)

// A world is the three tiers in virtual time, over a log that has Raft's delays. One seed, one run.
type world struct {
	t      *testing.T
	rand   *rand.Rand
	now    time.Duration // since the epoch
	events events
	made   int

	keepers []*keeper
	gates   []*gate
	cut     [regions]bool
	sloppy  bool // messages are repeated, held up and overtaken
	eager   bool // gates fetch slices of a limit as soon as they learn of it

	log                 []entry
	history             uint64
	marks               [regions]int64
	electedAt           time.Duration // nothing commits before this
	numbers             map[escrow.ID]uint32
	moves, waits, wants int
	onMove              func(*nodev1.Move)
	onEdit              func(*tollgatev1.Change)
}

type entry struct {
	escrow.Entry
	at      time.Duration // when it was committed
	moves   *nodev1.Moves
	changes []*tollgatev1.Change
}

// toLeader is each region's one-way delay to the first, which leads; quorum is its round trip to a majority.
var toLeader, quorum = [regions]time.Duration{0, 30 * ms, 40 * ms, 65 * ms, 75 * ms}, 85 * ms

func newWorld(t *testing.T, seed uint64, keepers, gates int) *world {
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 0)), now: -20 * time.Second, electedAt: -time.Hour, history: 1, numbers: map[escrow.ID]uint32{}}
	for n := range keepers * regions {
		k := &keeper{world: w, region: n % regions, name: fmt.Sprintf("r%d/keeper-%d", n%regions, n/regions)}
		w.keepers = append(w.keepers, k)
		k.start()
		w.every(escrow.TickEvery, k.tick)
		w.every(250*ms, func() { k.propose(entry{}) })
		w.every(5*ms, k.catchUp)
	}
	for n := range gates * regions {
		g := &gate{world: w, region: n % regions}
		w.gates = append(w.gates, g)
		g.start()
		w.every(10*ms, g.tick)
	}
	w.runTo(-12 * time.Second)
	return w
}

type event struct {
	at time.Duration
	n  int
	do func()
}

type events []event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].n < e[j].n
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e *events) Pop() any     { x := (*e)[len(*e)-1]; *e = (*e)[:len(*e)-1]; return x }

func (w *world) at(t time.Duration, do func()) {
	w.made++
	heap.Push(&w.events, event{max(t, w.now), w.made, do})
}

func (w *world) after(d time.Duration, do func()) { w.at(w.now+d, do) }

func (w *world) every(d time.Duration, do func()) {
	var again func()
	again = func() { do(); w.after(d, again) }
	w.after(w.upTo(d), again)
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }

func (w *world) runTo(t time.Duration) {
	for w.events[0].at <= t {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = t
}

// send delivers a message once, or in a sloppy world sometimes late or twice.
func (w *world) send(delay time.Duration, deliver func()) {
	if w.sloppy && w.rand.IntN(20) == 0 {
		w.after(delay+w.upTo(2*time.Second), deliver)
		if w.rand.IntN(2) == 0 {
			return
		}
	}
	w.after(delay, deliver)
}

// A process can be down or paused, and has a clock of its own.
type process struct {
	up, paused bool
	skew       time.Duration
}

func (p *process) running() bool { return p.up && !p.paused }

func (w *world) clock(p *process) clock.Instant {
	return clock.Instant{Mono: w.now + time.Hour, Wall: epoch*1e9 + int64(w.now+p.skew)}
}

func (w *world) commit(e entry) {
	e.History, e.Time, e.at = w.history, slices.Sorted(slices.Values(w.marks[:]))[regions/2], w.now
	w.log = append(w.log, e)
	for _, c := range e.changes {
		if w.onEdit != nil {
			w.onEdit(c)
		}
	}
}

// edit commits changes as an operator would, through any keeper that is up.
func (w *world) edit(changes ...*tollgatev1.Change) {
	if i := slices.IndexFunc(w.keepers, func(k *keeper) bool { return k.running() && k.run != 0 && !w.cut[k.region] }); i >= 0 {
		w.keepers[i].propose(entry{changes: changes})
	}
}

func put(l *tollgatev1.Limit) *tollgatev1.Change {
	return &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: l}}
}

type keeper struct {
	*world
	process
	name   string
	region int
	deaf   bool // it serves gates, but applies no entry

	estranged bool // it cannot reach the region's other keeper

	holder  *escrow.Holder
	run     uint64
	applied int
	rows    map[string][]byte
	synced  disk // what a restart finds
}

type disk struct {
	applied int
	rows    map[string][]byte
}

func (k *keeper) disk() disk { k.save(); return disk{k.applied, maps.Clone(k.rows)} }

func (k *keeper) load(d disk) *escrow.Ledger {
	k.applied, k.rows = d.applied, map[string][]byte{}
	l := escrow.NewLedger()
	for _, key := range slices.Sorted(maps.Keys(d.rows)) {
		k.rows[key] = d.rows[key]
		if err := l.Load(d.rows[key]); err != nil {
			k.t.Fatal(err)
		}
	}
	if err := l.Loaded(); err != nil {
		k.t.Fatal(err)
	}
	return l
}

func (k *keeper) start() {
	holder := escrow.NewHolder(k.load(k.synced))
	k.up, k.paused, k.holder, k.run = true, false, holder, 0
	k.reachLeader(500*ms, func() {
		if k.holder == holder && k.up {
			k.run = uint64(len(k.log) + 1)
			k.commit(entry{Entry: escrow.Entry{Member: k.name, Run: k.run}})
		}
	})
}

// stop shuts the keeper down cleanly.
func (k *keeper) stop() {
	holder := k.holder
	holder.Leave()
	for _, g := range k.gates {
		if g.keeper == k {
			g.hangUp()
		}
	}
	k.after(time.Second, func() { k.up = k.up && k.holder != holder })
}

func (k *keeper) reachLeader(delay time.Duration, do func()) {
	var try func()
	try = func() {
		if k.now < k.electedAt && !k.sloppy { // in order, as the real log has it
			k.at(k.electedAt, try)
		} else if k.cut[k.region] || k.now < k.electedAt {
			k.after(100*ms+toLeader[k.region], try)
		} else {
			do()
		}
	}
	k.send(delay+toLeader[k.region]+quorum, try)
}

func (k *keeper) propose(e entry) {
	if !k.running() || k.run == 0 || k.cut[k.region] && e.moves == nil {
		return
	}
	e.Member, e.Run = k.name, k.run
	mark := k.clock(&k.process).Wall / 1e6
	k.reachLeader(0, func() {
		if k.run == e.Run { // entries of older runs are void
			if k == k.keepers[k.region] {
				k.marks[k.region] = max(k.marks[k.region], mark)
			}
			k.commit(e)
		}
	})
}

func (k *keeper) catchUp() {
	for k.running() && !k.deaf && !k.cut[k.region] && k.applied < len(k.log) && k.log[k.applied].at+toLeader[k.region] <= k.now {
		e := k.log[k.applied]
		k.applied++
		e.Mine = e.Run == k.run
		k.holder.Hear(e.Entry)
		k.holder.Edit(e.changes)
		if e.moves != nil {
			k.holder.Apply(e.Run, e.moves)
		}
		if k.applied%16 == 0 {
			k.save()
		}
	}
}

func (k *keeper) save() {
	err := k.holder.Save(func(key, value []byte) {
		if k.rows[string(key)] = value; value == nil {
			delete(k.rows, string(key))
		}
	})
	if err != nil {
		k.t.Fatal(err)
	}
}

func (k *keeper) tick() {
	if !k.running() {
		return
	}
	for _, m := range k.holder.Tick(k.clock(&k.process)) {
		k.note(m)
		k.propose(entry{moves: m})
	}
	k.recall()
	k.consult()
}

// consult asks the region's other keeper to be its heir.
func (k *keeper) consult() {
	holder, will := k.holder, k.holder.Will(k.clock(&k.process))
	for _, heir := range k.keepers {
		if will == nil || heir == k || heir.region != k.region || k.estranged {
			continue
		}
		k.send(ms, func() {
			if heir.running() {
				consent := heir.holder.Witness(will, k.clock(&heir.process))
				k.send(ms, func() { holder.Consent(consent, k.clock(&k.process)) })
			}
		})
	}
}
