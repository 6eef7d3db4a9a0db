package holder

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// In a cold start every account is low at once. Calls need the cores, and no account may be forgotten.
func TestAFloodOfAlarmsIsSpreadOverTurns(t *testing.T) {
	const first, accounts, atOnce = 4, 5000, 32
	h, u := firstGate(), new(nodev1.LedgerUpdate)
	shard := uint16(0)
	for h.Roster().Holder(h.Me().Region, shard) == h.Me() {
		shard++
	}
	for id := range uint32(accounts) {
		u.Accounts = append(u.Accounts, &nodev1.AccountRow{Id: first + id, Epoch: 1, Created: 1, Seconds: 1, Limit: limit, Shard: uint32(shard)})
	}
	elapsed := 100 * time.Millisecond
	h.Apply(u, at(elapsed))
	for id := range uint32(accounts) {
		allowed(h, first+id, at(elapsed))
	}
	most, reported := int(tuning.Default.LooksPerSecond*tuning.BusyTickEvery.Seconds()), map[uint32]bool{}
	for len(reported) < accounts {
		now, before := at(elapsed), len(reported)
		if before > 0 && h.NextWork() > now.Mono {
			t.Fatalf("%d accounts wait, and the gate would sleep", accounts-before)
		}
		for h.Work(now, atOnce) {
		}
		out, rest := h.EndTurn(now)
		for _, p := range out.Near {
			for m := range custody.Decode(p.Frame.Messages) {
				reported[m.Account] = true
			}
		}
		if n := len(reported) - before; n == 0 || n > most {
			t.Fatalf("a turn attended to %d accounts, and may to %d", n, most)
		}
		elapsed += rest
	}
	if _, wait := h.EndTurn(at(time.Second + 3*time.Millisecond)); wait != tuning.BusyTickEvery-3*time.Millisecond {
		t.Errorf("3 ms after a beat, a busy gate waits %v for its turn", wait)
	}
	if _, wait := h.EndTurn(at(time.Second)); wait != tuning.NeighboursFirst {
		t.Errorf("on a beat, a busy gate waits %v for its neighbours' reports", wait)
	}
}

func TestCheckFindsWhatIsBroken(t *testing.T) {
	for name, spoil := range map[string]func(*spentGate){
		"a lost timer":            func(g *spentGate) { g.accounts[halfHourly].timed[soonTimer] = true },
		"a neighbour twice":       func(g *spentGate) { g.neighbours = append(g.neighbours, &neighbour{gate: g.neighbours[1].gate}) },
		"units owed to no asker":  func(g *spentGate) { s, place := g.view(); s.regions[1].windows[place].owed = 1 },
		"a leaver that is listed": func(g *spentGate) { g.neighbours[1].leaving = true },
	} {
		g := newSpentGate()
		if err := g.Check(halfHourly + 1); err != nil {
			t.Fatal(err)
		}
		if spoil(g); g.Check(halfHourly+1) == nil {
			t.Errorf("%s is not found", name)
		}
	}
}
