package keeper

import (
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/replog"
)

func TestTheFirstRegionToServeWaitsForTheOthers(t *testing.T) {
	d, nobody := &dealer{leadsSince: time.Second}, new(book.Deal)
	if _, changed := d.choose(nobody, []uint32{1}, false, time.Minute); changed {
		t.Error("it was dealt at once")
	}
	if regions, _ := d.choose(nobody, []uint32{0, 1}, true, time.Minute+time.Millisecond); len(regions) != 2 {
		t.Errorf("once all serve, %v are dealt", regions)
	}
	if regions, _ := d.choose(nobody, []uint32{1}, false, time.Minute+gatherFirstFor); len(regions) != 1 {
		t.Errorf("after waiting in vain, %v are dealt", regions)
	}
}

func TestARegionStaysDealtThroughATakeoverOrAnElection(t *testing.T) {
	const lastHello = time.Minute
	both := &book.Deal{Lines: [book.MaxRegions]book.Line{1, 2}}
	for _, c := range []struct {
		leadsSince, now time.Duration
		silent          bool
		want            []uint32
	}{
		{time.Second, lastHello + 1500*time.Millisecond, false, []uint32{0, 1}},
		{time.Second, lastHello + 2100*time.Millisecond, false, []uint32{0}},
		{lastHello + 2*time.Second, lastHello + 2100*time.Millisecond, false, []uint32{0, 1}},
		{time.Second, lastHello + 900*time.Millisecond, true, []uint32{0, 1}},
		{time.Second, lastHello + 1100*time.Millisecond, true, []uint32{0}},
	} {
		d := &dealer{leadsSince: c.leadsSince}
		d.heardAt[1], d.silent[1] = lastHello+heardFor, c.silent
		if regions, changed := d.choose(both, []uint32{0}, false, c.now); !slices.Equal(regions, c.want) || changed != (len(c.want) == 1) {
			t.Errorf("%+v: %v are dealt, and changed is %v", c, regions, changed)
		}
	}
}

func TestAFloodOfMovesIsBoundedAndHoldsUpNoAppointment(t *testing.T) {
	r := newRegionCommands()
	q := &bankCommands{regions: map[string]*regionCommands{"a": r}}
	for total := range int64(2) {
		for account := range uint32(2 * maxQueuedMoves) {
			r.addMoves(1, []*nodev1.Move{{Account: account, Drawn: 10 - total, Deposited: total}})
		}
	}
	first := q.take(time.Now())
	if m := first[0].Moves[0]; len(first) != movesInLog/maxMovesInEntry || len(r.moves) != maxQueuedMoves-movesInLog || m.Drawn != 10 || m.Deposited != 1 {
		t.Fatalf("%d entries are taken, beginning with %v, and %d moves are left", len(first), m, len(r.moves))
	}
	for range 3 {
		r.addChange(&nodev1.BankCommand{Appointment: &nodev1.Appointment{Post: 1}})
	}
	first[0].done()
	if next := q.take(time.Now()); len(next) != 2 || next[0].haste != replog.Urgent || len(next[1].Moves) != maxMovesInEntry {
		t.Fatalf("next come %d entries, and the first has %v", len(next), next[0].BankCommand)
	}
}
