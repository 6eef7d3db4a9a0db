package holder

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
)

// These are rules for limit_reached that the weather of package safety hardly ever needs.

// A spentGate is the first gate, in format 8, once it has spent its part of a half hour. Gate 2 is its neighbour.
type spentGate struct {
	*testGate
	w        account.Window
	sequence uint64
}

const halfHourly = 3 // the account

func newSpentGate() *spentGate {
	g := &spentGate{testGate: firstGate(), w: testPeriods[2].At(noon)}
	g.Apply(&nodev1.LedgerUpdate{Long: &nodev1.LongUpdate{Format: 8}}, at(0))
	allowed(g.testGate, halfHourly, at(500*time.Millisecond))
	return g
}

func (g *spentGate) view() (*shareView, int) {
	s := g.shareOf(g.table.Terms(halfHourly))
	place, _ := g.placeOf(s, g.w)
	s.gates[self].windows[place].has = g.table.Holding(halfHourly, g.w).Units
	return s, place
}

// hear takes a message. Unless that says that the sender has units, it carries the gate's own stamp.
func (g *spentGate) hear(from uint32, m custody.Message, after time.Duration) {
	if m.Account, m.End = halfHourly, g.w.End; m.Has == 0 {
		m.Stamp = g.stamp(g.table.Terms(halfHourly), g.w)
	}
	g.sequence++
	g.Receive(frame(from, g.sequence, m), at(after))
}

func TestAGateIsNotTakenForDryByAReportThatCrossedAnOrder(t *testing.T) {
	for _, released := range []int64{0, 5} {
		g := newSpentGate()
		g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report, Flags: custody.Unsettled}}, time.Second)
		s, place := g.view()
		g.order(s, 1, g.w, place, custody.Note{Flags: custody.Dry}, 0)
		g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report, Has: released}}, time.Second+time.Millisecond)
		if dry := g.regionDry(s, g.w, place); dry != (released == 0) {
			t.Errorf("the neighbour has released %d units, and the region is taken for dry: %v", released, dry)
		}
	}
}

func TestAGateIsNotTakenForDryByASlowReportFromBeforeItWasSentUnits(t *testing.T) {
	g := newSpentGate()
	g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report}}, time.Second)
	g.table.Receive(halfHourly, g.w, 5, 0, g.Now())
	s, place := g.view()
	before := s.gates[1].serial
	if given := g.order(s, 1, g.w, place, custody.Note{}, 5); given != 5 {
		t.Fatalf("the neighbour was sent %d units", given)
	}
	for range 2 {
		if g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report, Serial: before}}, time.Second+2*answerWithin); g.neighboursAreDry(s, g.w, place) {
			t.Fatal("the neighbour has been sent units since it said that it had none, and is taken for dry")
		}
	}
	if g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report, Serial: s.gates[1].serial}}, time.Second+4*answerWithin); !g.neighboursAreDry(s, g.w, place) {
		t.Error("the neighbour has spent those units, and is not taken for dry")
	}
}

// A gate reports its last units, and then that it has none. Both reports may be slow.
func TestASlowReportOfUnitsDoesNotVouchForTheNext(t *testing.T) {
	g, late := newSpentGate(), 2*time.Second
	g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report}}, time.Second)
	g.table.Receive(halfHourly, g.w, 5, 0, g.Now())
	s, place := g.view()
	before := s.gates[1].serial
	g.order(s, 1, g.w, place, custody.Note{}, 5)
	g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report, Serial: before, Has: 1}}, late)
	if g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report, Serial: before}}, late+2*answerWithin); g.neighboursAreDry(s, g.w, place) {
		t.Fatal("the neighbour has been sent units since it said that it had none, and is taken for dry")
	}
	if g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report, Serial: s.gates[1].serial}}, late+4*answerWithin); !g.neighboursAreDry(s, g.w, place) {
		t.Error("the neighbour has spent those units, and is not taken for dry")
	}
}

// If a slow report set the count of orders back, the answer to an earlier order would pass for the answer to the one with units.
func TestAnOrderWithUnitsDoesNotTakeTheSerialOfOneThatIsUnanswered(t *testing.T) {
	g, late := newSpentGate(), time.Second+2*answerWithin
	g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report}}, time.Second)
	s, place := g.view()
	before := s.gates[1].serial
	g.order(s, 1, g.w, place, custody.Note{Want: 1}, 0)
	asked := s.gates[1].serial
	g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report, Serial: before}}, late)
	g.table.Receive(halfHourly, g.w, 5, 0, g.Now())
	s, place = g.view()
	g.order(s, 1, g.w, place, custody.Note{}, 5)
	if g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report, Serial: asked}}, late+2*answerWithin); g.neighboursAreDry(s, g.w, place) {
		t.Error("the neighbour has been sent units since it said that it had none, and is taken for dry")
	}
}

// The units that are on their way will wake those calls. More would have to be recalled from another gate, whose calls then miss them.
func TestAGateIsNotSentUnitsAgainForASlowReportFromBeforeThem(t *testing.T) {
	g := newSpentGate()
	g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report}}, time.Second)
	g.table.Receive(halfHourly, g.w, 2, 0, g.Now())
	s, place := g.view()
	before := s.gates[1].serial
	g.order(s, 1, g.w, place, custody.Note{}, 1)
	g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report, Serial: before, Want: 1}}, time.Second+2*answerWithin)
	if left := g.table.Holding(halfHourly, g.w).Units; left != 1 {
		t.Errorf("the holder has %d units left", left)
	}
}

// The order may be lost, or the gate may since have had orders from another that stood in. One question must settle it.
func TestAGateThatNamesAnyOtherOrderIsAskedAgainAndThenTakenForDry(t *testing.T) {
	for named := range int64(serials + 1) {
		g, now := newSpentGate(), time.Second
		g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report}}, now)
		g.table.Receive(halfHourly, g.w, 5, 0, g.Now())
		s, place := g.view()
		g.order(s, 1, g.w, place, custody.Note{}, 5)
		g.acknowledgeAll(now)
		now += 2 * answerWithin
		g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report, Serial: named}}, now)
		now += 2 * followUp
		g.Await(halfHourly, g.w, 1, at(now))
		for _, p := range g.Flush().Near {
			for m := range custody.Decode(p.Frame.Messages) {
				if m.Kind == custody.Order && m.Want > 0 {
					g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report, Serial: m.Serial}}, now)
				}
			}
		}
		if !g.neighboursAreDry(s, g.w, place) {
			t.Errorf("the neighbour named order %d, and is never taken for dry", named)
		}
	}
}

// The gate may have asked for them while it stood in for the holder, which believes that it has none.
func TestAGateTellsItsHolderOfUnitsFromAnotherRegion(t *testing.T) {
	g, shard := newSpentGate(), uint16(0)
	for g.Roster().Holder(g.Me().Region, shard) == g.Me() {
		shard++
	}
	g.Apply(&nodev1.LedgerUpdate{Accounts: []*nodev1.AccountRow{{
		Id: halfHourly, Epoch: 1, Created: 1, Seconds: 1800, Limit: g.table.Terms(halfHourly).Limit, Shard: uint32(shard),
	}}}, at(time.Second))
	g.Flush()
	g.hear(g.Roster().Gates[2].Number, custody.Message{Note: custody.Note{Kind: custody.Reply}, Units: 5}, time.Second)
	for _, p := range g.Flush().Near {
		for m := range custody.Decode(p.Frame.Messages) {
			if m.Kind == custody.Report && m.Has >= 5 {
				return
			}
		}
	}
	t.Error("the holder was not told")
}

// The region may have passed those units on, to one that had already answered for the second time.
func TestARegionThatHadUnitsBetweenTwoWordsThatItIsDryMustSaySoAgain(t *testing.T) {
	for _, gains := range []int64{0, 1} {
		g, spent := newSpentGate(), false
		for round, after := range []time.Duration{time.Second, 2 * time.Second} {
			g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report}}, after)
			for _, other := range g.Roster().Gates[2:] {
				g.hear(other.Number, custody.Message{Note: custody.Note{Kind: custody.Reply, Flags: custody.Dry, Serial: gains * int64(round)}}, after)
			}
			s, place := g.view()
			spent = g.spentEverywhere(s, g.w, place)
		}
		if spent != (gains == 0) {
			t.Errorf("the other regions gained units %d times, and the window is called spent: %v", gains, spent)
		}
	}
}

// Two gates of a region both act as its holder. The other may have passed the unit on to a region that had already answered twice.
func TestRegionsAreAskedAgainAfterANeighbourHasPartedWithARecalledUnit(t *testing.T) {
	g := newSpentGate()
	g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report}}, time.Second)
	g.table.Receive(halfHourly, g.w, 1, 0, g.Now())
	g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Order, Want: 1, Serial: 1}}, time.Second)
	g.acknowledgeAll(time.Second)
	for _, after := range []time.Duration{2 * time.Second, 3 * time.Second} {
		for _, other := range g.Roster().Gates[2:] {
			g.hear(other.Number, custody.Message{Note: custody.Note{Kind: custody.Reply, Flags: custody.Dry}}, after)
		}
	}
	s, _ := g.view()
	g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report, Serial: s.gates[1].serial}}, 3*time.Second+answerWithin)
	if s, place := g.view(); g.spentEverywhere(s, g.w, place) {
		t.Error("no region has answered since the neighbour last had the unit, and the window is called spent")
	}
}

// With the fractions of other gates, it may make one more unit.
func TestAGateWithAFractionOfADrawIsNotDry(t *testing.T) {
	for _, c := range []struct {
		drawn    int64
		fraction bool
	}{{100, false}, {300, true}} {
		g, shard := newSpentGate(), uint16(0)
		for g.Roster().Holder(0, shard) == g.Me() { // the holder of this region gathers the fractions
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
		for allowed(g.testGate, halfHourly, at(time.Second)) > 0 {
		}
		g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report}}, time.Second)
		if s, place := g.view(); g.regionDry(s, g.w, place) == c.fraction {
			t.Errorf("the gate has a fraction: %v, and is taken for dry: %v", c.fraction, c.fraction)
		}
	}
}

// acknowledgeAll sends the gate's frames, and has it hear that they have come.
func (g *spentGate) acknowledgeAll(after time.Duration) {
	out := g.Flush()
	for _, p := range append(out.Near, out.Far...) {
		g.sequence++
		ack := frame(p.To.Number, g.sequence)
		ack.Acks = []uint64{p.Frame.Sequence}
		g.Receive(ack, at(after))
	}
}

// The last unit may be going to and fro between the holder and a third gate, and each may be dry just when it is asked.
func TestAGateThatStandsInDoesNotCallItsRegionDry(t *testing.T) {
	for _, standsIn := range []bool{false, true} {
		g, shard := newSpentGate(), uint16(0)
		for (g.Roster().Holder(g.Me().Region, shard) != g.Me()) != standsIn {
			shard++
		}
		g.Apply(&nodev1.LedgerUpdate{Accounts: []*nodev1.AccountRow{{
			Id: halfHourly, Epoch: 1, Created: 1, Seconds: 1800, Limit: g.table.Terms(halfHourly).Limit, Shard: uint32(shard),
		}}}, at(time.Second))
		g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report}}, time.Second)
		if s, place := g.view(); !g.regionDry(s, g.w, place) || g.mayCallDry(s, g.w, place) == standsIn {
			t.Errorf("the gate stands in: %v, and calls its region dry: %v", standsIn, g.mayCallDry(s, g.w, place))
		}
	}
}
