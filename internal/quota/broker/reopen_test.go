package broker_test

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// wantHeader fails unless a gate allows a call, and names this limit and this remainder.
func (g *process) wantHeader(limit, remaining int64) {
	if bill := g.ask(0); bill.Outcome != grant.Paid || bill.Lines[0].Limit != limit || bill.Lines[0].Remaining != remaining {
		g.w.Fatalf("%s answered with outcome %d and %+v, and not with a limit of %d and %d left\n%s", g.name, bill.Outcome, bill.Lines, limit, remaining, g.w.describe(0))
	}
}

// forge has a thief tell its region's keeper that a spender has spent so much of tenant 0's window, and has stopped.
func (w *world) forge(thief *process, spender uint32, spent int64) {
	request := &nodev1.MarkRequest{
		Epoch: w.epoch, Tenure: w.Ledger.Long().Region(0).Tenure, Spender: spender, Sequence: 1, Final: true, Complete: true, Time: int64(w.now()),
		Marks: []*nodev1.Mark{{Account: 1, End: int64(w.period.At(w.now()).End), Spent: spent}},
	}
	thief.Send(w.named("east/keeper").Process, request)
}

// putBack begins an epoch at an earlier time, as `tollgate time confirm --put-back` does after a leap from there.
func (w *world) putBack(leaptTo, to account.Time) {
	w.epoch, w.closed = w.epoch+1, []int64{0, int64(to), int64(leaptTo), int64(w.now())}
	w.origin += to - w.now()
	w.noteRestored()
	w.run(3 * time.Second)
}

func TestAReopeningIsAGrantThatRaisesOneWindow(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"a power loss":    func(w *world) { w.killRegion("west") },
		"a silent region": func(w *world) { w.named("west/keeper").kill(); w.named("west/gate-0").kill() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, day, 5, 1)
			w.put(0, terms{limit: 100})
			w.run(time.Second)
			w.named("west/gate-0").allows(8)
			fault(w)
			w.run(5 * time.Second)
			w.reopen(0)
			w.reopen(0) // there is nothing more to grant
			w.reload()
			w.run(time.Second)
			east := w.named("east/gate-0")
			east.wantHeader(120, 99)
			east.spends(99)
			if bill := east.ask(0); bill.Lines[0].Limit != 120 {
				t.Errorf("a refusal names a limit of %d", bill.Lines[0].Limit)
			}
			w.leap(w.now().Add(24 * time.Hour))
			w.run(2 * time.Second)
			east.wantHeader(100, 99)
		})
	}
}

func TestAGrantShrinksWithALoweredLimit(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 1000})
	w.run(time.Second)
	w.killRegion("west")
	w.reopen(0)
	w.put(0, terms{limit: 100})
	w.run(6 * time.Second)
	east := w.named("east/gate-0")
	east.wantHeader(150, 99)
	east.spends(99)
}

func TestAReopeningAfterAPutBackKeepsWhatWasSpentOfTheTrueDay(t *testing.T) {
	for _, days := range []time.Duration{1, 2, 30} {
		w := newWorld(t, 1, day, 2, 1)
		w.put(0, terms{limit: 100})
		w.run(time.Second)
		w.gates[0].allows(30)
		w.gates[1].allows(30)
		w.run(10 * time.Second)
		left := w.now()
		w.leap(left.Add(days * 24 * time.Hour))
		leaptTo := w.now()
		w.run(3 * time.Second)
		w.reload()
		for _, g := range w.gates {
			g.allows(3)
			w.run(6 * time.Second)
		}
		w.putBack(leaptTo, left.Add(time.Minute))
		w.reload()
		w.reopen(0)
		w.run(time.Second)
		w.gates[0].spends(40)
	}
}

func TestADayThatTheLogPassedThroughCanBeGrantedBeforeItComes(t *testing.T) {
	for _, reopened := range []bool{false, true} {
		w := newWorld(t, 1, day, 2, 1)
		w.put(0, terms{limit: 100})
		left := w.now()
		w.leap(left.Add(24 * time.Hour))
		leaptTo := w.now()
		w.run(3 * time.Second)
		w.putBack(leaptTo, left.Add(time.Minute))
		if reopened {
			w.operate(*w.policy(), quotasim.Applying(&nodev1.QuotaCommand{ReopenNew: true}))
		}
		w.reload()
		if from, _, closed := w.Ledger.Deal().NextClosed(w.now()); closed == reopened || closed && from != leaptTo {
			t.Errorf("reopened: %t, and the next closed span is shown from %d", reopened, from)
		}
		w.leap(leaptTo.Add(-time.Hour))
		g := w.startGate("east/gate-1") // it has only a snapshot
		w.compact()
		w.run(3 * time.Second)
		if reopened {
			g.wantHeader(200, 99)
			g.spends(99)
		} else if !g.Table.Deal().Closed(day.At(w.now())) {
			t.Errorf("a day that may have been spent is open, and nobody has reopened it")
		}
	}
}

func TestAWindowThatAThiefHasSpentCanBeReopenedFromZero(t *testing.T) {
	w := newWorld(t, 1, day, 2, 2)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	thief := w.named("east/gate-1")
	w.forge(thief, thief.Spender().Number(), 1<<60)
	w.run(5 * time.Second)
	thief.kill()
	w.record(0, day.At(w.now())).lost = 100 // so that the judge accepts limit_reached
	for _, g := range w.gates {
		g.spends(0)
	}
	slow := w.named("west/keeper")
	slow.deafUntil = w.mono + 2*time.Second // it goes on saying that the window is spent
	w.restart(0)
	w.run(1500 * time.Millisecond)
	w.named("west/gate-0").ask(0)
	w.run(5 * time.Second)
	w.named("west/gate-0").wantHeader(200, 99)
	w.named("west/gate-0").spends(99)
}

// A restored cluster cannot tell a tenant that is new from one that the lost history had, and that had spent its month.
func TestATenantThatSignsUpAfterARestoreHasItsMonth(t *testing.T) {
	if knownbug.Shows(t, "K12", "allowed 0 more calls, and not 100") {
		return
	}
	w := newWorld(t, 1, account.Month, 2, 1)
	w.backUp()()
	w.run(2 * time.Second)
	w.put(0, terms{limit: 100})
	w.run(2 * time.Second)
	w.gates[0].spends(100)
}

func TestAWindowThatBeginsWithNoLeaderAllowsCalls(t *testing.T) {
	if knownbug.Shows(t, "K13", "the first call of the day was refused") {
		return
	}
	w := newWorld(t, 1, day, 5, 2)
	w.put(0, terms{limit: 100})
	w.leap(day.At(w.now()).End.Add(-10 * time.Second))
	w.run(time.Second)
	w.stalledUntil = w.mono + 30*time.Second
	w.run(12 * time.Second)
	if w.gates[0].allows(1) != 1 {
		t.Errorf("the first call of the day was refused")
	}
}

func TestForfeitedLimitsAreCountedAFewThousandAtATime(t *testing.T) {
	const accounts = 5000
	l := ledger.New()
	l.Begin(ledger.Entry{Index: 1, Time: firstDay, Epoch: 1, Closed: []int64{0, int64(firstDay)}})
	for id := range uint32(accounts) {
		l.Create(id+1, account.Terms{Period: day, Limit: 100})
	}
	l.End()
	turns := 0
	got := long.CountForfeited(func(count func(*long.Record)) {
		turns++
		count(l.Long())
	})
	if got != accounts || turns < 3 {
		t.Errorf("%d closed limits of %d were counted, in %d turns", got, accounts, turns)
	}
}

func TestAForgedTimeStopsABrokerOnlyUntilItsSpenderIsClosed(t *testing.T) {
	w := newWorld(t, 1, day, 1, 2)
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	honest, thief := w.gates[0], w.gates[1]
	forged := &nodev1.MarkRequest{Epoch: w.epoch, Tenure: w.Ledger.Long().Region(0).Tenure, Spender: thief.Spender().Number(), Sequence: 1 << 40, Time: 1 << 60}
	thief.Send(w.keepers[0].Process, forged)
	thief.kill()
	w.run(10 * time.Second)
	honest.spends(100)
}

// No call was made while the log was ahead, but nothing records that.
func TestADayThatTheLogPassedThroughWithNoCallIsWhole(t *testing.T) {
	if knownbug.Shows(t, "R3", "limit_reached, with 0 of 100 units spent") {
		return
	}
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 100})
	left := w.now()
	w.leap(left.Add(24 * time.Hour))
	leaptTo := w.now()
	w.run(3 * time.Second)
	w.putBack(leaptTo, left.Add(time.Minute))
	w.leap(leaptTo.Add(-time.Hour))
	g := w.startGate("east/gate-1")
	w.run(3 * time.Second)
	g.spends(100)
}

// The log has no record of these calls when its time is put back, so a record of use cannot say which days are whole (R3).
func TestADayThatWasSpentJustBeforeAPutBackIsNotDealtAgain(t *testing.T) {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 100})
	left := w.now()
	w.leap(left.Add(24 * time.Hour))
	leaptTo := w.now()
	w.run(3 * time.Second)
	if got := w.gates[0].allows(5); got != 5 {
		t.Fatalf("%d of 5 calls were allowed while the log was ahead", got)
	}
	w.putBack(leaptTo, left.Add(time.Minute))
	w.leap(leaptTo.Add(-time.Hour))
	g := w.startGate("east/gate-1")
	w.run(3 * time.Second)
	w.record(0, day.At(leaptTo)).lost = 95 // so that the judge accepts limit_reached
	g.spendAll(0)
}

// A machine with a keeper and a gate freezes, so its region's share is in doubt. It thaws after a reopening.
func TestAGrantEndsWithTheDoubtThatItWasFor(t *testing.T) {
	for _, gate := range []string{"west/gate-0", "west/gate-1", "east/gate-0"} {
		w := newWorld(t, 1, day, 5, 2)
		w.put(0, terms{limit: 1000})
		w.run(time.Second)
		for _, p := range []*process{w.named("west/keeper"), w.named("west/gate-0")} {
			p.pausedUntil, p.harm = w.mono+13*time.Second, silenced
		}
		w.run(12 * time.Second)
		w.reopen(0)
		r := w.record(0, day.At(w.now()))
		for range 300 {
			w.named(gate).calls(0, 5)
			w.run(10 * time.Millisecond)
		}
		if w.named(gate).spendAll(0); r.granted != 200 || r.allowed != 1000 {
			t.Errorf("after a grant of %d, %s took a window of 1,000 to %d\n%s", r.granted, gate, r.allowed, w.describe(0))
		}
	}
}
