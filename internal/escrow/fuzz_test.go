package escrow

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/clock"
	"github.com/tollgate/tollgate/internal/policy"
)

const (
	fuzzStart = 1_800_000_000 // of the window
	fuzzLimit = 1000
)

var (
	fuzzAccount = string(NewID("acme", "api", 60))
	fuzzNow     = clock.Instant{Mono: time.Second, Wall: (fuzzStart + 10) * 1e9}
)

func wire(m proto.Message) []byte { data, _ := proto.Marshal(m); return data }

// twoRuns returns the holder of run 1, in a ledger with one limit and with run 2 beside it.
func twoRuns() *Holder {
	h := NewHolder(NewLedger())
	h.Hear(Entry{History: 1, Member: "a/k", Run: 1, Time: fuzzNow.Wall / 1e6, Mine: true})
	h.Hear(Entry{History: 1, Member: "b/k", Run: 2, Time: fuzzNow.Wall / 1e6})
	h.Edit([]*tollgatev1.Change{{Kind: &tollgatev1.Change_PutLimit{PutLimit: &tollgatev1.Limit{Tenant: "acme", Name: "api", Limit: fuzzLimit, WindowSeconds: 60}}}})
	return h
}

// FuzzWantsAndMoves sends a holder what a broken gate might, and the log what a broken keeper might.
// Its own moves follow from both, and the ledger must still add up.
func FuzzWantsAndMoves(f *testing.F) {
	for _, n := range []int64{5, -5, 1<<63 - 1} {
		f.Add(
			wire(&nodev1.Wants{Wants: []*nodev1.Want{{Account: fuzzAccount, Start: fuzzStart, Limit: fuzzLimit, More: true, Need: n, Has: n, Refused: n, Rate: float32(n)}}}),
			wire(&nodev1.Moves{
				Moves:   []*nodev1.Move{{Account: fuzzAccount, Start: fuzzStart, Target: n, Returned: n, Spent: n, Sliced: n, Refusing: true}},
				Demands: []*nodev1.Demand{{Account: fuzzAccount, Units: n}}, Census: []string{"acme"},
			}))
	}
	f.Fuzz(func(t *testing.T, fromGate, fromKeeper []byte) {
		wants, moves := new(nodev1.Wants), new(nodev1.Moves)
		if proto.Unmarshal(fromGate, wants) != nil || proto.Unmarshal(fromKeeper, moves) != nil {
			return
		}
		h := twoRuns()
		g, out := h.Connect(true), map[int64]int64{}
		for seq := range uint64(4) {
			wants.Seq, moves.Seq = seq+1, seq+1
			for i, units := range h.Serve(g, wants, fuzzNow).GetUnits() {
				want := wants.Wants[i]
				if want.Account == fuzzAccount {
					out[want.Start] += units - min(max(want.Back, 0), out[want.Start])
				}
				if units < 0 || out[want.Start] > fuzzLimit {
					t.Fatalf("granted %d, and %d in all", units, out[want.Start])
				}
			}
			h.Apply(2, moves)
			for _, m := range h.Tick(fuzzNow) {
				h.Apply(1, m)
			}
			if err := h.Save(func(_, _ []byte) {}); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// FuzzGrants answers a gate as a broken keeper might. It may spend only what it was given.
func FuzzGrants(f *testing.F) {
	f.Add(wire(&nodev1.Grants{Seq: 1, Units: []int64{2, -1}, Elsewhere: []int64{9, 9}, Supply: []nodev1.Supply{0, 9}}))
	f.Add(wire(&nodev1.Grants{Seq: 9, Recalls: []*nodev1.Recall{{Account: fuzzAccount, Start: -1}, {Account: fuzzAccount, Start: fuzzStart, All: true}}}))
	limits := []*policy.Limit{{Tenant: "acme", Name: "api", Units: fuzzLimit, WindowSeconds: 60, Cost: 1}}
	f.Fuzz(func(t *testing.T, data []byte) {
		s, grants, bill := NewSlices(0), new(nodev1.Grants), new(Bill)
		if proto.Unmarshal(data, grants) != nil {
			return
		}
		s.Connect(Near)
		s.Charge(limits, fuzzNow, true, bill)
		for spent := range int64(4) {
			s.Wants(fuzzNow)
			grants.Seq = min(grants.Seq, 1)
			s.Receive(grants, fuzzNow)
			if s.Charge(limits, fuzzNow, false, bill); bill.Reason == policy.Allowed && (len(grants.Units) == 0 || grants.Units[0] <= spent) {
				t.Fatalf("call %d was allowed on %v", spent+1, grants)
			}
		}
	})
}

// FuzzRows replaces one of a ledger's saved rows. It must be refused, or leave a ledger that works.
func FuzzRows(f *testing.F) {
	h := twoRuns()
	h.Apply(2, &nodev1.Moves{Seq: 1, Moves: []*nodev1.Move{{Account: fuzzAccount, Start: fuzzStart, Target: 500}}})
	var rows [][]byte
	h.Save(func(_, value []byte) {
		if value != nil {
			f.Add(uint8(len(rows)), value)
			rows = append(rows, value)
		}
	})
	f.Fuzz(func(t *testing.T, n uint8, damaged []byte) {
		l := NewLedger()
		for i, row := range rows {
			if i == int(n) {
				row = damaged
			}
			if l.Load(row) != nil {
				return
			}
		}
		if l.Loaded() != nil {
			return
		}
		h := NewHolder(l)
		h.Hear(Entry{History: 1, Member: "a/k", Run: 3, Time: fuzzNow.Wall / 1e6, Mine: true})
		h.Serve(h.Connect(true), &nodev1.Wants{Seq: 1, Wants: []*nodev1.Want{{Account: fuzzAccount, Start: fuzzStart, Limit: fuzzLimit, More: true, Need: 1}}}, fuzzNow)
		h.Tick(fuzzNow)
	})
}
