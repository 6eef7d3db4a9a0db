package ledger

import (
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

const noon = account.Time(1_800_014_400_000)

// A testLog applies commands to a ledger, a tenth of a second apart, and keeps its rows.
type testLog struct {
	*Ledger
	index uint64
	rows  map[string][]byte
}

func (l *testLog) commit(t testing.TB, apply func(Entry)) *nodev1.LedgerUpdate {
	l.index++
	e := Entry{Index: l.index, Time: noon + account.Time(100*l.index), Keeper: "a/keeper", Incarnation: 1, Epoch: 1}
	l.Begin(e)
	apply(e)
	u := l.End()
	err := l.Save(func(key, value []byte) {
		if l.rows[string(key)] = value; value == nil {
			delete(l.rows, string(key))
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return u
}

func (l *testLog) command(t testing.TB, c *nodev1.QuotaCommand) *nodev1.LedgerUpdate {
	return l.commit(t, func(e Entry) { l.Apply(e, c) })
}

func (l *testLog) sortedRows() (rows [][]byte) {
	for _, key := range slices.Sorted(maps.Keys(l.rows)) {
		rows = append(rows, l.rows[key])
	}
	return rows
}

// everything has one of each kind of record.
func everything() *nodev1.QuotaCommand {
	return &nodev1.QuotaCommand{
		Presence:  &nodev1.Presence{Gates: []*nodev1.GateRow{{Incarnation: 1, Name: "a/gate"}, {Incarnation: 3, Name: "c/gate"}}},
		Seal:      &nodev1.Seal{Epoch: 1, Through: 9, Horizon: int64(noon + 3000)},
		Standings: []*nodev1.StandingRequest{{Account: 1, Weights: []byte{1, 200}}},
		Draws:     []*nodev1.Draw{{Gate: 1, Account: 2, End: int64(account.Period(86400).At(noon).End), Units: 500}},
		Deposits:  []*nodev1.Deposit{{Epoch: 1, Region: "b", Messages: []byte{1}}},
	}
}

// inUse returns a ledger with two gates and two accounts.
func inUse(t testing.TB) *testLog {
	l := &testLog{Ledger: New(), rows: map[string][]byte{}}
	gates := []*nodev1.GateRow{{Incarnation: 1, Name: "a/gate"}, {Incarnation: 2, Name: "b/gate"}}
	l.command(t, &nodev1.QuotaCommand{Presence: &nodev1.Presence{Gates: gates}})
	l.commit(t, func(Entry) {
		l.Create(1, account.Terms{Tenant: "t", Period: 1, Limit: 100})
		l.Create(2, account.Terms{Tenant: "t", Period: 86400, Limit: 100_000, Cost: 3})
	})
	return l
}

// given returns all that a ledger has given out of a window, or could yet give.
func given(l *Ledger, a *account.Account, w account.Window) int64 {
	units, _ := a.Drawn(w)
	seen := map[uint64]bool{}
	for _, r := range l.deal.rosters {
		for _, g := range r.Gates {
			if opening, _ := l.deal.Opening(a, w, g.Incarnation); !seen[g.Incarnation] {
				units, seen[g.Incarnation] = units+opening, true
			}
		}
	}
	return units + l.deal.Drawable(a, w)
}

// FuzzCommands applies any two commands. No window may give out more than its limit, and a keeper that restarts between them must agree.
func FuzzCommands(f *testing.F) {
	seed, _ := proto.Marshal(everything())
	f.Add(seed, seed)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		a, b := new(nodev1.QuotaCommand), new(nodev1.QuotaCommand)
		if proto.Unmarshal(first, a) != nil || proto.Unmarshal(second, b) != nil {
			return
		}
		l := inUse(t)
		l.command(t, a)
		restarted := &testLog{New(), l.index, maps.Clone(l.rows)}
		for _, row := range l.sortedRows() {
			if err := restarted.Load(row); err != nil {
				t.Fatal(err)
			}
		}
		if u, other := l.command(t, b), restarted.command(t, b); !proto.Equal(u, other) {
			t.Fatalf("one keeper makes %v, and one that restarted makes %v", u, other)
		}
		for id := range uint32(2) {
			for second := range account.Time(6) {
				terms := l.Account(id + 1)
				if units := given(l.Ledger, terms, terms.Period.At(noon+second*1000)); units > terms.Limit {
					t.Fatalf("account %d gives out %d of %d", terms.ID, units, terms.Limit)
				}
			}
		}
	})
}

// FuzzRows puts anything in the place of one row. The ledger must refuse to load, or else go on without a panic.
func FuzzRows(f *testing.F) {
	sound := inUse(f)
	sound.command(f, everything())
	for i, row := range sound.sortedRows() {
		f.Add(uint8(i), row)
	}
	f.Fuzz(func(t *testing.T, place uint8, damaged []byte) {
		l, rows := &testLog{New(), sound.index, map[string][]byte{}}, sound.sortedRows()
		rows[int(place)%len(rows)] = damaged
		snapshot := new(nodev1.LedgerUpdate)
		for _, row := range rows {
			if l.Load(row) != nil || AddToSnapshot(snapshot, row) != nil {
				return
			}
		}
		l.command(t, everything())
		l.Summary()
		deal := new(Deal).Update(snapshot)
		for _, row := range snapshot.Accounts {
			a := account.FromRow(row, deal.Epoch)
			deal.Opening(&a, a.Period.At(noon+5000), 1)
		}
	})
}
