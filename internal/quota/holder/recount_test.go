package holder

import (
	"testing"
	"time"
)

// Released units may be at a gate that its holder takes for dry. A later count then finds their room again.
func TestARecountDoesNotReleaseTheSameRoomTwice(t *testing.T) {
	const gathered, room = 100, 10
	g, now := newSpentGate(), time.Second
	terms := g.table.Terms(halfHourly)
	if g.gatherer(terms) != nil {
		t.Fatal("another gate gathers")
	}
	g.table.Receive(halfHourly, g.w, gathered, 0, g.now)
	g.withholdForRecount(terms, g.w, gathered)
	s, _ := g.view()
	spentByNeighbour := g.roomIn(s, g.w) - room
	count := func() (released int64) {
		for step := range uint32(4) {
			now += time.Second
			g.hear(2, message{kind: report, serial: s.gates[1].serial, spent: spentByNeighbour}, now)
			for _, other := range g.roster.Gates[2:] {
				g.hear(other.Number, message{kind: reply, flags: dry}, now)
			}
			g.recount(terms, g.w, step+1)
			g.send(g.roster.Gates[2], message{kind: reply, account: halfHourly}, g.w, g.table.Holding(halfHourly, g.w).Units)
			g.acknowledgeAll(now)
		}
		return gathered - g.table.Holding(halfHourly, g.w).Withheld
	}
	if released := count(); released != room {
		t.Fatalf("the count released %d units, with room for %d", released, room)
	}
	if released := count(); released != room {
		t.Errorf("the counts released %d units, with room for %d", released, room)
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
