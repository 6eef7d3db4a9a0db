package broker_test

import (
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// TestNoHistoryOfBrokersThatLiveLosesADeadGatesMarks kills one gate, and then pauses or cuts off each broker in turn.
// The broker that had its marks never dies, so the tenant must get all but what the gate had in hand.
func TestNoHistoryOfBrokersThatLiveLosesADeadGatesMarks(t *testing.T) {
	playHistories(t, max(*histories/3, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
		a := &adversary{world: newWorld(t, seed, day, 2+int(seed%2), 3+int(seed/2%2)), tell: tell, down: map[string]bool{}}
		a.piecemeal = seed/4%2 == 1
		a.put(0, terms{limit: 1000})
		a.run(time.Second)
		dying := a.named("east/gate-0")
		dying.allows(a.IntN(15))
		a.run(20 * time.Second) // so that it has nothing in hand
		a.kill(dying)
		a.changeBrokers(func(p *process, lasts time.Duration) {
			if p.harm = silenced; a.IntN(2) == 0 {
				p.pausedUntil = a.mono + lasts
			} else {
				p.unlinkedUntil = a.mono + lasts
			}
		})
		a.calm()
		a.gate().spendAll(0)
		if got := a.record(0, day.At(a.now())).allowed; got != 1000 {
			a.Fatalf("stranded: the tenant got %d of 1,000\n%s", got, a.describe(0))
		}
	})
}

// TestNoHistoryOfWitnessesOverspends has gates spend and die between changes of broker, so that each broker knows other marks.
func TestNoHistoryOfWitnessesOverspends(t *testing.T) {
	playHistories(t, max(*histories/3, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
		a := &adversary{world: newWorld(t, seed, day, 2, 3+int(seed%3)), tell: tell, down: map[string]bool{}}
		a.piecemeal = seed/3%2 == 1
		a.put(0, terms{limit: 1000})
		a.put(1, terms{limit: 1000})
		a.run(time.Second)
		a.changeBrokers(func(p *process, lasts time.Duration) {
			for _, g := range slices.Clone(a.gates) {
				g.harm = max(g.harm, silenced)
				g.calls(a.IntN(2), a.IntN(30))
				if a.run(a.upTo(10 * time.Millisecond)); g.region == "east" && a.IntN(6) == 0 {
					a.kill(g)
				}
			}
			until := []*time.Duration{&p.pausedUntil, &p.pausedUntil, &p.unlinkedUntil, &p.cutUntil, &p.deafUntil}
			*one(a, until...) = a.mono + lasts
			one(a, a.startOne, a.startOne, a.compact, a.stallLog, a.spoilNetwork, a.killKeeper)()
		})
		a.calm()
		a.spendEverything()
	})
}

// changeBrokers upsets the east's broker a few times, each soon after it is appointed.
func (a *adversary) changeBrokers(upset func(*process, time.Duration)) {
	for range 1 + a.IntN(6) {
		a.run(a.upTo(one(a, 20*time.Millisecond, 400*time.Millisecond, 2*time.Second)))
		row := a.Ledger.Long().Region(0)
		p, lasts := a.processes[row.Broker.Incarnation], time.Second+a.upTo(5*time.Second)
		a.say("%s is upset for %v", p.name, lasts)
		upset(p, lasts)
		a.runUntil(lasts, func() bool { return a.Ledger.Long().Region(0).Tenure != row.Tenure })
	}
}

// The second broker is replaced before it has told the log that it lacks the dead gate's marks, so the log takes it for the witness.
func TestAWitnessThatNeverHeardAGateSaysSo(t *testing.T) {
	for _, firstDies := range []bool{false, true} {
		w := newWorld(t, 1, day, 2, 4)
		w.put(0, terms{limit: 100})
		w.run(time.Second)
		w.named("east/gate-3").allows(3)
		w.run(15 * time.Second)
		w.named("east/gate-3").kill()
		for turn := range 2 {
			row := w.Ledger.Long().Region(0)
			p := w.processes[row.Broker.Incarnation]
			if p.pausedUntil, p.harm = w.mono+5*time.Second, silenced; turn == 0 && firstDies {
				p.kill()
			}
			w.runUntil(5*time.Second, func() bool { return w.Ledger.Long().Region(0).Tenure != row.Tenure })
			w.run(50 * time.Millisecond)
		}
		w.startGate("east/gate-3")
		want := 97
		if firstDies {
			w.startKeeper("east/keeper")
			want = 50
		}
		w.run(15 * time.Second)
		w.named("west/gate-0").spends(want)
	}
}

// A broker may grant a gate units before it has all of its marks, so those of the broker before may be out of date.
func TestAWitnessThatHeardPartOfAGatesMarksNamesNoEarlierOne(t *testing.T) {
	w := newWorld(t, 1, day, 2, 4)
	w.piecemeal = true
	for tenant := range tenants {
		w.put(tenant, terms{limit: 100})
	}
	w.run(time.Second)
	dying := w.named("east/gate-3")
	for tenant := range tenants {
		dying.ask(tenant)
	}
	w.run(15 * time.Second)
	first := w.Ledger.Long().Region(0).Tenure
	w.named("east/keeper").pausedUntil, dying.unlinkedUntil = w.mono+8*time.Second, w.mono+time.Hour
	w.runUntil(5*time.Second, func() bool { return w.Ledger.Long().Region(0).Tenure != first })
	w.run(100 * time.Millisecond)
	row := w.Ledger.Long().Region(0)
	second := w.processes[row.Broker.Incarnation]
	second.Serve(&nodev1.MarkRequest{Epoch: w.epoch, Tenure: row.Tenure, Spender: dying.Spender().Number(), Sequence: 1}, dying.name, second.Now())
	dying.kill()
	second.pausedUntil, second.harm = w.mono+4*time.Second, silenced
	w.run(20 * time.Second)
	if s := long.Spender(w.Ledger.Long().Region(0), dying.Spender().Number()); s == nil || s.Witness != nil {
		t.Errorf("the dead gate was closed by a broker that may not know its marks, or still has a witness: %v", s)
	}
}

// The thief is a witness in the east. It names the west's keeper as the broker before it, and that has never had such a spender.
func TestAForgedExcuseDoesNotCrashAWitnessOfAnotherRegion(t *testing.T) {
	w := newWorld(t, 1, day, 3, 3)
	w.put(0, terms{limit: 100})
	dying := w.startGate("east/gate-3")
	w.run(2 * time.Second)
	dying.kill()
	west := w.Ledger.Long().Region(1)
	w.named("west/keeper").pausedUntil = w.mono + 2*time.Second
	var thief *process
	for range 2 {
		row := w.Ledger.Long().Region(0)
		thief = w.processes[row.Broker.Incarnation]
		thief.pausedUntil, thief.harm = w.mono+time.Minute, silenced
		w.runUntil(5*time.Second, func() bool { return w.Ledger.Long().Region(0).Tenure != row.Tenure })
		w.run(50 * time.Millisecond)
	}
	numbers := []uint32{dying.Spender().Number()}
	witness := func() *nodev1.Tenure { return long.Spender(w.Ledger.Long().Region(0), numbers[0]).GetWitness() }
	if !w.runUntil(5*time.Second, func() bool { return witness().GetBroker().GetName() == thief.name }) {
		t.Fatalf("the witness is %v", witness())
	}
	thief.Submit(&nodev1.QuotaCommand{Broker: &nodev1.BrokerCommand{
		Tenure: witness().Index, Testimony: true, Doubted: numbers, Unheard: numbers, Earlier: &nodev1.Tenure{Index: west.Tenure, Broker: west.Broker},
	}})
	w.run(3 * time.Second)
	if w.named("west/gate-0").allows(1) != 1 {
		t.Error("the west refused a call")
	}
}

// The keeper has no feed, so the gate that lives votes against it again and again, and it is appointed each time.
func TestAKeeperThatWasAppointedManyTimesSoonClosesAGateThatItFirstKnew(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	dying, keeper := w.named("east/gate-0"), w.named("east/keeper")
	dying.allows(3)
	w.run(15 * time.Second)
	keeper.deafUntil = w.mono + time.Hour
	dying.kill()
	w.startGate(dying.name)
	w.run(time.Minute)
	keeper.deafUntil = 0
	w.run(10 * time.Second)
	if s := long.Spender(w.Ledger.Long().Region(0), dying.Spender().Number()); s != nil {
		t.Fatalf("the dead gate is still open: %v", s)
	}
	w.named("west/gate-0").spends(97)
}

// The paused gate wakes at about the time when the old broker closes it, and tells the new one of its latest calls.
func TestAGateThatReturnsAsItsWitnessClosesItIsCountedOnce(t *testing.T) {
	withEachFormat(t, func(t *testing.T, newWorld worldMaker) {
		for pause := 4 * time.Second; pause < 7*time.Second; pause += commitDelay / 2 {
			w := newWorld(t, 1, day, 2, 3)
			w.put(0, terms{limit: 1000})
			w.run(time.Second)
			g := w.named("east/gate-2")
			g.allows(60)
			g.pausedUntil, g.harm = w.mono+pause, silenced
			w.named("east/keeper").pausedUntil = w.mono + 2*time.Second
			w.run(pause + 3*nearDelay)
			w.named("east/gate-0").calls(0, 500) // so that the new broker writes to the log at once
			w.run(20 * time.Second)
			window := day.At(w.now())
			if got, want := w.Ledger.Long().Account(1).Spent(window), w.record(0, window).allowed; got != want {
				t.Errorf("after a pause of %v the log has counted %d calls, and not %d", pause, got, want)
			}
		}
	})
}
