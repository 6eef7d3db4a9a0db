package holder

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// These are rules for limit_reached that the weather of package safety hardly ever needs.

// A spentGate is the first gate, in format 8, once it has spent its part of a half hour. Gate 2 is its neighbour.
type spentGate struct {
	*Holder
	w        ledger.Window
	sequence uint64
}

const halfHourly = 3 // the account

func newSpentGate() *spentGate {
	g := &spentGate{Holder: firstGate(), w: testPeriods[2].At(noon)}
	g.Apply(&nodev1.LedgerUpdate{Long: &nodev1.LongUpdate{Format: 8}}, at(0))
	allowed(g.Holder, halfHourly, at(500*time.Millisecond))
	return g
}

func (g *spentGate) view() (*shareView, int) {
	s := g.shareOf(g.table.Terms(halfHourly))
	place, _ := g.placeOf(s, g.w)
	s.gates[self].windows[place].has = g.table.Holding(halfHourly, g.w).Units
	return s, place
}

// hear takes a message. Unless that says that the sender has units, it carries the gate's own stamp.
func (g *spentGate) hear(from uint32, m message, after time.Duration) {
	if m.account, m.end = halfHourly, g.w.End; m.has == 0 {
		m.stamp = g.stamp(g.table.Terms(halfHourly), g.w)
	}
	g.sequence++
	g.Receive(frame(from, g.sequence, m), at(after))
}

func TestAGateIsNotTakenForDryByAReportThatCrossedAnOrder(t *testing.T) {
	for _, released := range []int64{0, 5} {
		g := newSpentGate()
		g.hear(2, message{kind: report, flags: unsettled}, time.Second)
		s, place := g.view()
		g.order(s, 1, g.w, place, message{flags: dry}, 0)
		g.hear(2, message{kind: report, has: released}, time.Second+time.Millisecond)
		if dry := g.regionDry(s, g.w, place); dry != (released == 0) {
			t.Errorf("the neighbour has released %d units, and the region is taken for dry: %v", released, dry)
		}
	}
}

// The region may have passed those units on, to one that had already answered for the second time.
func TestARegionThatHadUnitsBetweenTwoWordsThatItIsDryMustSaySoAgain(t *testing.T) {
	for _, gains := range []int64{0, 1} {
		g, spent := newSpentGate(), false
		for round, after := range []time.Duration{time.Second, 2 * time.Second} {
			g.hear(2, message{kind: report}, after)
			for _, other := range g.roster.Gates[2:] {
				g.hear(other.Number, message{kind: reply, flags: dry, serial: gains * int64(round)}, after)
			}
			s, place := g.view()
			spent = g.spentEverywhere(s, g.w, place)
		}
		if spent != (gains == 0) {
			t.Errorf("the other regions gained units %d times, and the window is called spent: %v", gains, spent)
		}
	}
}

// With the fractions of other gates, it may make one more unit.
func TestAGateWithAFractionOfADrawIsNotDry(t *testing.T) {
	for _, c := range []struct {
		drawn    int64
		fraction bool
	}{{100, false}, {300, true}} {
		g, shard := newSpentGate(), uint16(0)
		for g.roster.Holder(0, shard) == g.me { // the holder of this region gathers the fractions
			shard++
		}
		terms := func(limit int64) []*nodev1.AccountRow {
			return []*nodev1.AccountRow{{
				Id: halfHourly, Epoch: 1, Created: 1, Seconds: 1800, Limit: limit, Shard: uint32(shard),
				Drawn: []*nodev1.Draw{{End: int64(g.w.End), Units: c.drawn}, {End: int64(g.w.End), Units: c.drawn}},
			}}
		}
		g.Apply(&nodev1.LedgerUpdate{Accounts: terms(4000), Awards: []*nodev1.Draw{{Gate: 1, Account: halfHourly, End: int64(g.w.End), Units: 100}}}, at(time.Second))
		g.table.Holding(halfHourly, g.w)
		g.Apply(&nodev1.LedgerUpdate{Accounts: terms(1100)}, at(time.Second))
		for allowed(g.Holder, halfHourly, at(time.Second)) > 0 {
		}
		g.hear(2, message{kind: report}, time.Second)
		if s, place := g.view(); g.regionDry(s, g.w, place) == c.fraction {
			t.Errorf("the gate has a fraction: %v, and is taken for dry: %v", c.fraction, c.fraction)
		}
	}
}
