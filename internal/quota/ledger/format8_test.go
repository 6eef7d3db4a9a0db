package ledger

import (
	"crypto/sha256"
	"fmt"
	hashing "hash"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// Nodes of two releases follow one log during an upgrade. So in format 8 this ledger must make the very updates and rows that the
// release with that format makes, and a gate must derive the same units from them.
//
// The digests are what this file gives at commit c367350c, as lab/saved/digests.sh shows. Never change them, or the history.
// If one differs, make the new behaviour wait for the next format.
func TestFormat8IsAppliedAsItWasReleased(t *testing.T) {
	t.Parallel()
	wantDigests(t, 8, map[string]string{
		"updates":                   "493f0e3371e32f55",
		"rows":                      "4f648afcbecfdd3a",
		"openings of short windows": "fbb6531865298e82",
		"reserves of short windows": "f21f0c867f75f6c3",
		"hand-overs and lowerings":  "fbb15c590fa56e52",
		"buckets":                   "5a996157fd4005ee",
		"shares of long windows":    "c0f77dd3ce9c073d",
		"exposures of long windows": "140fce66d8435c94",
		"units of missing gates":    "713dad06af5702e1",
	})
}

func wantDigests(t *testing.T, format uint64, want map[string]string) {
	got := map[string]hashing.Hash{}
	for name := range want {
		got[name] = sha256.New()
	}
	for seed := range uint64(6) {
		h := newFrozenHistory(t, format, seed, got)
		for range 2500 {
			h.step()
		}
	}
	for _, name := range slices.Sorted(maps.Keys(want)) {
		if sum := fmt.Sprintf("%x", got[name].Sum(nil)[:8]); sum != want[name] {
			t.Errorf("%q has the digest %q, and not %q: this build would disagree with the release", name, sum, want[name])
		}
	}
}

// frozenLimits has a limit of each kind of window. An account's ID is its place here, plus one. So is the number of its plan's slot.
var frozenLimits = []struct {
	seconds, burst uint32
	month          bool
}{
	{seconds: 1}, {seconds: 10}, {seconds: 60}, {seconds: 60}, {seconds: 900},
	{seconds: 1, burst: 300}, {seconds: 3600, burst: 20},
	{seconds: 3600}, {seconds: 3600}, {seconds: 86400}, {month: true},
}

var frozenRegions = []string{"a", "b", "c"}

// A frozenHistory is a random log of all that operators, keepers, gates and brokers can say, and one gate that follows it.
type frozenHistory struct {
	*rand.Rand
	t       *testing.T
	format  uint64
	digests map[string]hashing.Hash

	keeper *Ledger
	entry  Entry
	rows   map[string][]byte
	slots  map[uint32]*nodev1.Slot

	gates   []*nodev1.GateRow // every gate that has started, oldest first
	up      map[uint64]bool   // by incarnation
	serials map[uint64]uint64 // of each gate's last deposit

	gate     *long.Record
	accounts map[uint32]*account.Account // the gate's
}

func newFrozenHistory(t *testing.T, format, seed uint64, digests map[string]hashing.Hash) *frozenHistory {
	h := &frozenHistory{
		Rand: rand.New(rand.NewPCG(seed, format)), t: t, format: format, digests: digests, keeper: New(), gate: NewLong(),
		rows: map[string][]byte{}, slots: map[uint32]*nodev1.Slot{}, up: map[uint64]bool{}, serials: map[uint64]uint64{}, accounts: map[uint32]*account.Account{},
	}
	h.entry = Entry{Time: 1_801_435_000_000, Keeper: "a/keeper", Incarnation: 1, Epoch: 1} // near the end of a month
	h.entry.InFormat8 = format == 8
	h.entry.BeforeFormat10 = true
	for range 5 {
		h.startGate()
	}
	for i := range frozenLimits {
		id := uint32(i + 1)
		h.commit(func() { h.keeper.Create(id, h.terms(id)) })
		h.editSlot(id)
	}
	return h
}

func (h *frozenHistory) note(digest string, values ...any) {
	fmt.Fprintln(h.digests[digest], values...)
}

func pick[T any](h *frozenHistory, choices []T) (choice T) {
	if len(choices) > 0 {
		choice = choices[h.IntN(len(choices))]
	}
	return choice
}

func (h *frozenHistory) oneIn(n int) bool { return h.IntN(n) == 0 }
func (h *frozenHistory) account() uint32  { return 1 + h.Uint32N(uint32(len(frozenLimits))) }
func (h *frozenHistory) units() int64     { return h.Int64N(pick(h, []int64{4, 60, 60, 3000})) }

func (h *frozenHistory) limit(id uint32) *tollgatev1.Limit {
	kind := frozenLimits[id-1]
	l := &tollgatev1.Limit{Tenant: fmt.Sprint("t", id), WindowSeconds: kind.seconds, CalendarMonth: kind.month, Shadow: h.oneIn(10)}
	l.Limit, l.Cost = 3+h.Uint64N(pick(h, []uint64{20, 1000, 1000, 100_000})), pick(h, []uint32{0, 1, 1, 3})
	if kind.burst > 0 {
		l.Burst = 3 + h.Uint64N(uint64(kind.burst))
	}
	return l
}

func (h *frozenHistory) terms(id uint32) account.Terms {
	terms := account.TermsOf(h.limit(id))
	if h.format >= 9 {
		h.addFormat9ToTerms(id, &terms)
	}
	return terms
}

// end returns the end of a window that is open, or nearly.
func (h *frozenHistory) end(id uint32) int64 {
	return int64(h.keeper.Account(id).Period.At(h.entry.Time.Add(time.Duration(h.IntN(3000)-1500) * time.Millisecond)).End)
}

func (h *frozenHistory) step() {
	h.entry.Time = h.entry.Time.Add(time.Duration(h.IntN(700)) * time.Millisecond)
	h.entry.Keeper = pick(h, frozenRegions) + "/keeper"
	switch n := h.IntN(200); {
	case n < 3:
		h.leap()
	case n < 4 && h.oneIn(4):
		h.restore()
	case n < 6:
		h.restartKeeper()
	case n < 22:
		h.changeGates()
	case n < 52:
		h.command(&nodev1.QuotaCommand{Seal: &nodev1.Seal{Epoch: h.entry.Epoch, Through: h.entry.Index, Horizon: int64(h.entry.Time) + h.Int64N(3000)}})
	case n < 57 && h.format >= 9:
		h.operateInFormat9()
	case n < 80:
		h.operate()
	case n < 130:
		h.command(h.fromGate())
	default:
		h.command(h.fromBroker())
	}
}

func (h *frozenHistory) leap() {
	h.entry.Time = pick(h, []account.Period{60, 60, 900, 3600}).At(h.entry.Time).End.Add(-time.Duration(h.IntN(12)) * time.Second)
	h.commit(func() {})
}

func (h *frozenHistory) restore() {
	h.entry.Epoch++
	h.entry.Closed, h.entry.OpensNew = []int64{0, int64(h.entry.Time)}, h.oneIn(2)
	h.sayWhoIsUp()
}

func (h *frozenHistory) restartKeeper() {
	h.keeper = New()
	for _, key := range slices.Sorted(maps.Keys(h.rows)) {
		if err := h.keeper.Load(h.rows[key]); err != nil {
			h.t.Fatal(err)
		}
	}
	h.keeper.ResolveSlots(account.SlotsOf(slices.Collect(maps.Values(h.slots)), h.keeper.Deal().Epoch))
	h.entry.Incarnation += uint64(h.IntN(2))
	h.sayWhoIsUp()
}

func (h *frozenHistory) startGate() {
	n := uint64(len(h.gates) + 1)
	h.gates = append(h.gates, &nodev1.GateRow{Incarnation: n, Name: fmt.Sprintf("%s/gate-%d", pick(h, frozenRegions), h.IntN(4))})
	h.up[n] = true
	h.sayWhoIsUp()
}

// recentGate may be up, or may lately have gone.
func (h *frozenHistory) recentGate() *nodev1.GateRow {
	return pick(h, h.gates[max(len(h.gates)-9, 0):])
}

func (h *frozenHistory) changeGates() {
	g := h.recentGate()
	switch n := h.IntN(8); {
	case n < 3 && len(h.up) < 8:
		h.startGate()
		return
	case n < 4:
		h.up[g.Incarnation] = true
	case n < 5:
		h.command(&nodev1.QuotaCommand{Deaths: []uint64{g.Incarnation}})
	case len(h.up) > 0:
		gone := slices.Min(slices.Collect(maps.Keys(h.up)))
		if delete(h.up, gone); h.oneIn(2) {
			h.command(&nodev1.QuotaCommand{Farewells: []uint64{gone}})
		}
	}
	h.sayWhoIsUp()
}

func (h *frozenHistory) sayWhoIsUp() {
	for _, region := range frozenRegions {
		heard := new(nodev1.Presence)
		for _, g := range h.gates {
			if h.up[g.Incarnation] && g.Name[:1] == region {
				heard.Gates = append(heard.Gates, &nodev1.GateRow{Incarnation: g.Incarnation, Name: g.Name, Loading: h.oneIn(8)})
			}
		}
		h.entry.Keeper = region + "/keeper"
		h.command(&nodev1.QuotaCommand{Presence: heard})
	}
}

func (h *frozenHistory) editSlot(number uint32) {
	slot := &nodev1.Slot{Number: number, Limit: h.limit(number), Epoch: h.entry.Epoch, Edits: h.slots[number].GetEdits()}
	if h.oneIn(8) {
		slot.Closes = pick(h, []int64{1, int64(h.entry.Time.Add(account.Lead))}) // staged, or deleted
		slot.Aside = h.format >= 9 && h.oneIn(2)
	}
	h.slots[number] = slot
	h.commit(func() { h.keeper.EditSlots([]*nodev1.Slot{slot}) })
}

func (h *frozenHistory) operate() {
	id := h.account()
	switch n := h.IntN(20); {
	case n < 8:
		h.commit(func() { h.keeper.Edit(id, h.terms(id)) })
	case n < 11:
		terms := account.SlotTerms(h.slots[id], h.entry.Epoch)
		h.commit(func() { h.keeper.Edit(id, terms) })
	case n < 15:
		h.editSlot(id)
	case n < 16:
		h.commit(func() { h.note("updates", int64(h.keeper.Delete(id))) })
	case n < 17 && h.oneIn(3):
		h.commit(func() { h.keeper.Create(id, h.terms(id)) })
	case n < 19:
		h.command(&nodev1.QuotaCommand{Reopen: []uint32{id}, ReopenNew: h.oneIn(6)})
	default:
		h.command(&nodev1.QuotaCommand{Restart: []uint32{id}})
	}
}

func (h *frozenHistory) fromGate() *nodev1.QuotaCommand {
	g, id, c := h.recentGate(), h.account(), new(nodev1.QuotaCommand)
	switch n := h.IntN(20); {
	case n < 3:
		c.Standings = []*nodev1.StandingRequest{{Account: id, Weights: []byte{byte(h.Uint32()), byte(h.IntN(3)), byte(h.Uint32())}}}
	case n < 4:
		c.Scatters = []*nodev1.ScatterRequest{{Account: id, Region: h.Uint32N(3), Scattered: h.oneIn(2)}}
	case n < 5:
		c.Owners = []*nodev1.GateRow{{Incarnation: g.Incarnation, Shards: slices.Repeat([]byte{byte(h.Uint32())}, 32)}}
	case n < 11:
		c.Draws = []*nodev1.Draw{{Gate: g.Incarnation, Account: id, End: h.end(id), Units: h.units()}}
	case n < 15:
		c.Deposits = []*nodev1.Deposit{h.deposit(g)}
	default:
		r := h.keeper.Long().Region(h.IntN(len(frozenRegions)))
		nominee := pick(h, []*nodev1.Broker{{Incarnation: g.Incarnation, Name: g.Name}, {Incarnation: 1000, Name: h.entry.Keeper, Keeper: true}})
		for _, s := range r.GetSpenders() {
			if r.Tenure == 0 || h.oneIn(3) {
				c.Votes = append(c.Votes, &nodev1.BrokerVote{Voter: s.Incarnation, Nominee: nominee, Tenure: r.Tenure})
			}
		}
	}
	return c
}

func (h *frozenHistory) deposit(g *nodev1.GateRow) *nodev1.Deposit {
	d := &nodev1.Deposit{Epoch: h.entry.Epoch, Region: g.Name[:1], Messages: []byte{byte(h.Uint32())}, Gate: g.Incarnation}
	if h.oneIn(8) {
		return d
	}
	h.serials[g.Incarnation]++
	d.Serial = h.serials[g.Incarnation] + uint64(h.IntN(8)/7)
	if listed := h.keeper.Deal().Known(g.Incarnation); listed != nil {
		d.GateNumber = listed.Number
	}
	switch n := h.IntN(10); {
	case n < 5:
		d.Receiver, d.Frame = h.recentGate().Incarnation, &nodev1.Frame{From: d.GateNumber, Sequence: d.Serial, OldestKept: 1}
	case n < 7:
		d.Name, d.Roster = g.Name, h.keeper.Deal().Latest().Number-h.Uint64N(2)
		d.Receipts = &nodev1.Receipts{Given: h.entry.Index - h.Uint64N(20), Senders: []*nodev1.FrameReceipt{{From: d.GateNumber - 1, OldestKept: h.Uint64N(3)}}}
	}
	return d
}

func (h *frozenHistory) fromBroker() *nodev1.QuotaCommand {
	r := h.keeper.Long().Region(h.IntN(len(frozenRegions)))
	c := &nodev1.BrokerCommand{Tenure: r.GetTenure(), Sender: r.GetBroker().GetIncarnation(), Sequence: r.GetApplied() + 1, Time: int64(h.entry.Time)}
	id, spender := uint32(len(frozenLimits)-h.IntN(4)), pick(h, r.GetSpenders()) // the long limits come last
	for _, s := range r.GetSpenders() {
		if s.Doubted != 0 && !h.oneIn(6) || h.oneIn(12) {
			c.Doubted, c.Unheard = append(c.Doubted, s.Number), append(c.Unheard, s.Number)
		}
	}
	limit := h.keeper.Account(id).Limit
	switch n := h.IntN(20); {
	case n < 11:
		change := &nodev1.ShareChange{Account: id, End: h.end(id), Spent: h.units(), Urgent: h.oneIn(2), Usual: h.oneIn(6), LendsUnder: limit * h.Int64N(2)}
		*pick(h, []*int64{&change.Give, &change.Want, &change.Want}) = h.units()
		if h.oneIn(6) {
			change.Doubt = &nodev1.Doubt{Mark: h.units(), Spent: h.units(), Ceiling: limit}
		}
		c.Changes = []*nodev1.ShareChange{change}
	case n < 17:
		use := &nodev1.FinalUse{Account: id, End: h.end(id), Spent: h.units(), Lost: h.units() * h.Int64N(2), Ceiling: limit * (1 + h.Int64N(2))}
		use.InHand, use.Held, use.HeldUnder = min(h.units(), use.Lost), h.Int64N(5), limit*h.Int64N(3)
		c.Closing = &nodev1.Closing{Spenders: []uint32{spender.GetNumber()}, Recorded: []uint32{spender.GetRecorded()}, Uses: []*nodev1.FinalUse{use}}
		if h.oneIn(2) {
			c.Closing.Absentees, use.Holdings = c.Closing.Spenders, []*nodev1.Holding{{Spender: spender.GetNumber(), Spent: use.Spent, Units: use.InHand}}
		}
		if w := spender.GetWitness(); w != nil {
			c.Testimony, c.Tenure, c.Sender = true, w.Index, w.Broker.GetIncarnation()
			c.Closing = pick(h, []*nodev1.Closing{c.Closing, nil})
		}
	case n < 19:
		g, marks := h.recentGate(), []*nodev1.Mark{{Account: id, End: h.end(id), Spent: h.units(), Units: h.units()}}
		c.Unlisted = &nodev1.UnlistedUse{Sender: g.Name, Incarnation: g.Incarnation, Epoch: h.entry.Epoch, Time: c.Time, Marks: marks}
		if a := pick(h, r.GetAbsentees()); a != nil {
			c.Unlisted.Sender, c.Unlisted.Incarnation, c.Unlisted.Absentee = a.Name, a.Incarnation, a.Number
		}
	default:
		c.Successor = &nodev1.Broker{Incarnation: h.recentGate().Incarnation}
	}
	return &nodev1.QuotaCommand{Broker: c}
}

func (h *frozenHistory) command(c *nodev1.QuotaCommand) {
	if h.format >= 9 {
		h.addFormat9ToCommand(c)
	}
	h.commit(func() { h.note("updates", h.keeper.Apply(h.entry, c)) })
}

func (h *frozenHistory) commit(apply func()) {
	h.entry.Index++
	h.entry.Settled = h.entry.Time
	h.keeper.Begin(h.entry)
	apply()
	sent, _ := proto.MarshalOptions{Deterministic: true}.Marshal(h.keeper.End())
	h.digests["updates"].Write(sent)

	saved := map[string]string{}
	err := h.keeper.Save(func(key, value []byte) {
		if saved[string(key)], h.rows[string(key)] = string(value), value; value == nil {
			delete(h.rows, string(key))
		}
	})
	u := new(nodev1.LedgerUpdate)
	if err != nil || proto.Unmarshal(sent, u) != nil {
		h.t.Fatal("an entry cannot be saved or sent: ", err)
	}
	h.note("rows", saved) // which sorts the keys
	h.follow(u)
}

// follow gives the gate an update, and notes what it then derives for one account.
func (h *frozenHistory) follow(u *nodev1.LedgerUpdate) {
	h.gate.Apply(u)
	slots := account.SlotsOf(u.Slots, h.gate.Deal.(longDeal).Deal.Epoch)
	for _, a := range h.accounts {
		if u.Epoch != nil {
			a.EnterEpoch()
		}
		if terms, ok := slots[a.Slot]; ok {
			a.Take(terms)
		}
	}
	for _, row := range u.Accounts {
		h.accounts[row.Id] = new(account.FromRow(row, h.gate.Deal.(longDeal).Deal.Epoch))
	}
	if a := h.accounts[h.account()]; a != nil && a.Period.Long() {
		h.deriveLong(h.gate.Account(a.ID))
	} else if a != nil {
		open := a.Period.At(h.entry.Time)
		h.deriveShort(a, open)
		h.deriveShort(a, a.Period.At(open.End))
	}
}

func (h *frozenHistory) deriveShort(a *account.Account, w account.Window) {
	d := h.gate.Deal.(longDeal).Deal
	_, shares := d.Expected(a, w)
	h.note("openings of short windows", shares, d.Closed(w), a.ClosedFor(w), a.Predates(w), a.Most())
	h.note("reserves of short windows", d.Reserve(a, w), d.Drawable(a, w))
	for _, g := range h.gates[max(len(h.gates)-9, 0):] {
		opening, final := d.Opening(a, w, g.Incarnation)
		seats, place := d.Seats(a, w, g.Incarnation), d.Place(a, w, g.Incarnation)
		inSeats, _ := d.InSeats(a, w, seats)
		inPlace, _ := d.Parts(a, w, place)
		h.note("openings of short windows", opening, final, inSeats)
		h.note("hand-overs and lowerings", uint32(place), inPlace, seats.Near, seats.Far, seats.Gates)
	}
	h.note("hand-overs and lowerings", d.Shrink(a, w, 2*a.Limit+1, 500), uint32(d.Stamp(a, w)))
	missing, mayReturn := d.Missing(a, w)
	owed, known := d.MostOwed(a, w, 0)
	h.note("units of missing gates", missing, mayReturn, owed, known, d.MayHideUnits(a, w))
	if toll := a.Toll(); a.Bucket.Burst != 0 {
		h.note("buckets", a.Limit, a.Cost, a.Bucket.Burst, a.Bucket.Unit(), a.Pooled, toll.Units, toll.Slowing, toll.Shrink)
	}
}

func (h *frozenHistory) deriveLong(a *long.Account) {
	for w := range h.gate.Windows(a) {
		d := h.gate.Divide(a, w)
		h.note("shares of long windows", d.Shares, d.Reserve, d.Lost, d.Granted, h.gate.Closed(a, w), a.Spent(w), a.GrainIn(w))
		for region := range frozenRegions {
			units, ceiling := h.gate.Exposure(a, w, region)
			h.note("exposures of long windows", units, ceiling, h.gate.InDoubt(a, w, region), h.gate.CostOfLosing(a, w, region, 100, ceiling))
		}
	}
}
