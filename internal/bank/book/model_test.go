package book

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A world makes a random log. It asks three books all that they will answer after each entry: one that follows every update,
// one that has just read a snapshot, and the ledger's own. At the end, when everything is sealed, it checks each answer against
// a model that has forgotten nothing. So any two nodes agree, at whatever entries they are.
type world struct {
	*rig
	t   *testing.T
	rng *rand.Rand

	twin *Ledger // applies the same entries, and is loaded from its rows before each
	rows map[string]*nodev1.BookUpdate

	// The model, which begins again with each epoch.
	accounts map[uint32]*modelAccount
	slots    map[uint32][]*edit
	deals    map[uint32]*Deal
	horizons map[uint64]Time // the highest that was given to a book which lacked each entry
	answers  []answer
	granted  map[lot][2]int64
	reserves map[lot]int64 // as of the last entry, if that left the terms alone

	seen map[string]int
}

type edit struct {
	Spec
	from     Time
	unsealed uint64
}

type modelAccount struct {
	born  Time
	edits []*edit
}

type lot struct {
	account uint32
	w       Window
	line    Line
}

type answer struct {
	account uint32
	at      Time
	w       Window // zero unless the answer is an opening
	r       Regime
}

var (
	regionNames = []string{"a", "b", "c"}
	kinds       = []Spec{{Period: 1}, {Period: 60}, {Period: 3600}, {Period: Month}, {Period: 1, Burst: 1}}
)

const accountsInWorld, slotsInWorld = 10, 10 // the kind of each is its number, modulo len(kinds)

func (w *world) spec(n uint32) Spec {
	s := kinds[int(n)%len(kinds)]
	s.Limit, s.Cost = []int64{5, 1000, 3000, 100_000}[w.rng.IntN(4)], 1+2*w.rng.Int64N(2)
	s.Burst *= 3 * s.Limit
	return s
}

// entry applies a change to both ledgers.
func (w *world) entry(change func(*Ledger)) {
	w.horizons[w.Index+1] = w.b.Horizon()
	w.Index++
	var updates []*nodev1.BookUpdate
	w.twin = NewLedger()
	w.load(w.twin.Load)
	for _, l := range []*Ledger{w.Ledger, w.twin} {
		l.Begin(w.Entry)
		change(l)
		updates = append(updates, l.End())
	}
	if !proto.Equal(updates[0], updates[1]) {
		w.t.Fatalf("a ledger that restarts makes another update:\n%v\n%v", updates[0], updates[1])
	}
	w.b.Apply(updates[0])
	w.twin.Save(func(key []byte, row *nodev1.BookUpdate) {
		if w.rows[string(key)] = row; row == nil {
			delete(w.rows, string(key))
		}
	})
	for _, d := range w.book.deals {
		w.deals[d.Number] = d
	}
}

func (w *world) load(apply func(*nodev1.BookUpdate)) {
	for _, key := range slices.Sorted(maps.Keys(w.rows)) {
		apply(w.rows[key])
	}
}

func (w *world) command(c *nodev1.BankCommand) {
	c.Epoch = w.Epoch
	w.entry(func(l *Ledger) { l.Apply(c) })
}

func (w *world) announce(edits []*edit, s Spec) []*edit {
	if len(edits) == 0 {
		return []*edit{{Spec: s}}
	} else if s == edits[len(edits)-1].Spec {
		return edits
	}
	return append(edits, &edit{s, max(w.Time.Add(Lead), edits[len(edits)-1].from), w.Index})
}

func (w *world) seal(through uint64) {
	horizon := w.horizons[through] + Time(w.rng.IntN(2)*w.rng.IntN(3000))
	w.command(&nodev1.BankCommand{Seal: &nodev1.BookSeal{Through: through, Horizon: int64(horizon)}})
	timelines := slices.Collect(maps.Values(w.slots))
	for _, a := range w.accounts {
		timelines = append(timelines, a.edits)
	}
	for _, edits := range timelines {
		for i, e := range edits[1:] {
			if e.from = max(e.from, edits[i].from); e.unsealed != 0 && e.unsealed <= through {
				e.from, e.unsealed = max(e.from, horizon+1), 0
			}
		}
	}
}

// step makes one random entry.
func (w *world) step() {
	name, id := regionNames[w.rng.IntN(len(regionNames))], 1+w.rng.Uint32N(accountsInWorld)
	region, _ := w.b.Region(name)
	switch n := w.rng.IntN(100); {
	case n < 12:
		s := w.spec(id)
		w.entry(func(l *Ledger) { l.PutSlot(id, s) })
		w.slots[id] = w.announce(w.slots[id], s)
		clear(w.reserves)
	case n < 30:
		s := w.spec(id)
		if slot := 1 + (id-1+5*w.rng.Uint32N(2))%slotsInWorld; w.slots[slot] != nil && w.rng.IntN(3) > 0 {
			s.Slot, s.Limit, s.Cost, s.Burst = slot, 0, 0, min(s.Burst, 1)
		}
		if w.rng.IntN(4) == 0 {
			s.Home = name
		}
		if w.accounts[id] == nil {
			w.entry(func(l *Ledger) { l.Create(id, s) })
			w.accounts[id] = &modelAccount{born: w.Time}
		} else {
			w.entry(func(l *Ledger) { l.Edit(id, s) })
		}
		w.accounts[id].edits = w.announce(w.accounts[id].edits, s)
		clear(w.reserves)
	case n < 55:
		w.seal(w.Index - w.rng.Uint64N(min(w.Index, 2)))
		clear(w.reserves)
	case n < 60:
		a := &nodev1.Appointment{Post: w.b.Post(region).Number, Heir: &nodev1.BankNode{Id: w.Index}, NewLine: true}
		w.command(&nodev1.BankCommand{Region: name, Appointment: a})
	case n < 68:
		dealt := slices.DeleteFunc([]uint32{0, 1, 2}, func(uint32) bool { return w.rng.IntN(3) == 0 })
		w.command(&nodev1.BankCommand{Presence: &nodev1.BankPresence{Regions: dealt}})
	case n < 70:
		weight := uint8(w.rng.IntN(4))
		w.entry(func(l *Ledger) { l.SetWeight(name, weight) })
	default:
		window, line := kinds[int(id)%len(kinds)].Period.At(w.Time+Time(w.rng.IntN(3000)-1500)), w.b.Post(region).Line
		drawn, deposited := w.b.Granted(id, window, line)
		m := &nodev1.Move{Account: id, WindowEnd: int64(window.End), Line: uint32(line), Drawn: drawn, Deposited: deposited}
		*[]*int64{&m.Drawn, &m.Deposited}[w.rng.IntN(2)] += w.rng.Int64N(1 << w.rng.IntN(18))
		w.command(&nodev1.BankCommand{Region: name, Moves: []*nodev1.Move{m}})
	}
}

// pass lets time go by with no entry, and questions the books.
func (w *world) pass() {
	gaps := []time.Duration{10 * time.Millisecond, time.Second, time.Second, 3 * time.Second, time.Minute, time.Hour, 10 * 24 * time.Hour}
	w.Time += Time(w.rng.Int64N(gaps[w.rng.IntN(1+w.rng.IntN(len(gaps)))].Milliseconds()))
	loaded := New()
	w.load(func(u *nodev1.BookUpdate) { loaded.Apply(u) })
	reserves := map[lot]int64{}
	for _, b := range []*Book{w.b, loaded, w.book} {
		b.SetHorizon(w.Epoch, w.Time.Add(Lead))
		for id := uint32(1); id <= accountsInWorld; id++ {
			if w.accounts[id] == nil {
				continue
			}
			at := w.Time + Time(w.rng.IntN(5000)-2500)
			for _, at := range []Time{at, at - Time(w.rng.Int64N(1<<w.rng.IntN(32)))} {
				if r, ok := b.RegimeAt(id, at); ok {
					w.answers = append(w.answers, answer{account: id, at: max(at, r.Since), r: r})
					w.seen["a forgotten regime"] += oneIf(r.Since > max(at, w.accounts[id].born))
				}
			}
			window := b.Account(id).Period.At(at)
			if r, dealtAt, ok := b.Opening(id, window); ok && !b.isForgotten(b.Account(id), window) && !b.IsClosed(id, window) {
				w.answers = append(w.answers, answer{id, dealtAt, window, r})
				w.seen["a window that waited for a line"] += oneIf(dealtAt > max(window.Start, w.accounts[id].born))
				reserves[lot{id, window, 0}] = w.checkReserve(b, id, window, &r)
			}
		}
	}
	w.reserves = reserves
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// checkReserve returns what may be drawn from a window, having checked it against the lines' totals.
func (w *world) checkReserve(b *Book, id uint32, window Window, r *Regime) int64 {
	if r.Burst > 0 {
		return 0
	}
	var bases [MaxRegions]Share
	r.Bases(&bases)
	var dealt, out int64
	for _, base := range bases {
		dealt += int64(base.Flow)
	}
	equal(w.t, "the sum of the bases", dealt, int64(r.Whole.Flow))
	for line := Line(1); line <= w.lastLine; line++ {
		drawn, deposited := b.Granted(id, window, line)
		if before := w.granted[lot{id, window, line}]; drawn < before[0] || deposited < before[1] {
			w.t.Fatalf("line %d had %v of account %d, and now has %d and %d", line, before, id, drawn, deposited)
		}
		w.granted[lot{id, window, line}], out = [2]int64{drawn, deposited}, out+drawn-deposited
		w.seen["a late opening"] += oneIf(drawn > 0 && len(b.moves(id)) == 0)
	}
	reserve := b.Reserve(id, window, Never)
	if before, known := w.reserves[lot{id, window, 0}]; known && reserve < min(before, 0) {
		w.t.Fatalf("with no edit, the reserve of account %d fell from %d to %d", id, before, reserve)
	}
	if b.Reserve(id, window, w.Time) < reserve {
		w.t.Fatalf("account %d may draw more than its reserve has", id)
	}
	if latest := w.termsAt(id, Never); window.End.Add(-lastOrders) > latest.from {
		equal(w.t, "all of a window's units", dealt+out+reserve, latest.Limit)
		w.seen["a negative reserve"] += oneIf(reserve < 0)
	}
	return reserve
}

// termsAt returns an account's terms by the model, with the time since which it has had them.
func (w *world) termsAt(id uint32, t Time) edit {
	at := func(edits []*edit) (found edit) {
		for _, e := range edits {
			if e.from <= t {
				found = *e
			}
		}
		return found
	}
	own := at(w.accounts[id].edits)
	if own.Slot != 0 {
		slot := at(w.slots[own.Slot])
		own.Limit, own.Burst, own.Cost, own.from = slot.Limit, slot.Burst, slot.Cost, max(own.from, slot.from)
	}
	return own
}

// judge seals all that is left, and checks every answer.
func (w *world) judge() {
	w.seal(w.Index)
	for _, a := range w.answers {
		born, at := w.accounts[a.account].born, a.at
		if a.w != (Window{}) {
			at = max(a.w.Start, born)
		}
		var deal *Deal
		for n := uint32(1); w.deals[n] != nil; n++ {
			if d := w.deals[n]; d.From <= at || a.w != (Window{}) && deal.Empty() {
				deal, at = d, max(at, d.From)
			}
		}
		terms := w.termsAt(a.account, at)
		home, _ := w.b.Region(terms.Home)
		gotHome, _ := a.r.Home()
		got := fmt.Sprint(a.at, a.r.Since, a.r.Limit, a.r.Burst, a.r.Cost, gotHome, *a.r.Deal)
		if want := fmt.Sprint(at, max(born, terms.from, deal.From), terms.Limit, terms.Burst, terms.Cost, home, *deal); got != want {
			w.t.Fatalf("account %d, window %v:\na book said %s\nthe model has %s", a.account, a.w, got, want)
		}
	}
	w.seen["an answer"] += len(w.answers)
}

// beginEpoch puts the time back, as a restore may.
func (w *world) beginEpoch() {
	w.Epoch, w.Time = w.Epoch+1, w.Time.Add(-time.Hour)
	w.Closed = []int64{int64(w.Time), int64(w.Time.Add(time.Minute))}
	timeless := func(edits []*edit) []*edit { return []*edit{{Spec: edits[len(edits)-1].Spec}} }
	for _, a := range w.accounts {
		a.born, a.edits = 0, timeless(a.edits)
	}
	for n, edits := range w.slots {
		w.slots[n] = timeless(edits)
	}
	w.deals, w.granted, w.answers, w.reserves = map[uint32]*Deal{}, map[lot][2]int64{}, nil, nil
	w.b.horizon = 0
	w.entry(func(*Ledger) {})
}

func TestBooksAgreeWithAModelThatForgetsNothing(t *testing.T) {
	seen := map[string]int{}
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := &world{
				rig: &rig{NewLedger(), Entry{Time: start, Epoch: 1}, New()}, t: t, rng: rand.New(rand.NewPCG(seed, 0)), seen: seen,
				rows: map[string]*nodev1.BookUpdate{}, accounts: map[uint32]*modelAccount{}, slots: map[uint32][]*edit{},
				deals: map[uint32]*Deal{}, horizons: map[uint64]Time{}, granted: map[lot][2]int64{},
			}
			w.entry(func(*Ledger) {})
			for range 2 {
				for range 300 {
					w.pass()
					w.step()
				}
				w.judge()
				w.beginEpoch()
			}
		})
	}
	t.Log(seen)
	for what, times := range seen {
		if times == 0 {
			t.Errorf("no history had %s", what)
		}
	}
}
