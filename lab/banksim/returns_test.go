package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// The gate has a seat as the limit is made, and its feed brings that only once it has given back all that it knows of.
func TestALimitThatIsAddedAsAGateStopsCanBeSpent(t *testing.T) {
	for after := time.Duration(0); after < 2*time.Second; after += 250 * time.Millisecond {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			const limit = 20_000
			r := story([]int{3}, window(limit, time.Hour))
			p := r.otherGate(0)
			p.lag = time.Second
			p.stop(10*time.Second, func(bool) {})
			r.runFor(after)
			r.accounts[0][0] = r.log.ledger.NextID()
			r.log.submit(func() { r.log.ledger.Create(r.accounts[0][0], book.Spec{Period: 3600, Limit: limit}) })
			r.runFor(10 * time.Second)
			if paid := r.spendAll(r.bankOf(0), 0); paid != limit {
				t.Errorf("%d of %d were paid", paid, limit)
			}
		})
	}
}

func TestAGateThatStopsSaysNothingOfIdleLimits(t *testing.T) {
	const limit, used, idle = 20_000, 0, 1
	r := story([]int{3}, window(limit, time.Hour), window(limit, time.Hour))
	r.runUntil(r.start + time.Hour + time.Minute)
	r.watch = func(_ *process, _ string, mail bool, msg []byte) {
		bank.Inspect(msg, mail, func(record bank.Record) {
			if record.Account == r.accounts[idle][0] {
				t.Errorf("the idle limit has a %s", record.Kind)
			}
		})
	}
	p := r.otherGate(0)
	r.call(p, used, 1)
	p.stop(10*time.Second, func(bool) {})
	r.runFor(5 * time.Second)
	r.watch = nil
	if a, b := r.spendAll(r.bankOf(0), used), r.spendAll(r.bankOf(0), idle); a != limit-1 || b != limit {
		t.Errorf("%d were left of the limit that was called once, and %d of the idle one", a, b)
	}
}

func TestARecallFindsNothingAtAGateThatHasGivenUpItsSeat(t *testing.T) {
	const limit = 20_000
	r := story([]int{3}, window(limit, time.Hour))
	r.runUntil(r.start + time.Hour + time.Minute)
	p := r.otherGate(0)
	p.node.Stop(p.instant()) // and its process lingers
	r.runFor(5 * time.Second)
	if paid := r.spendAll(r.bankOf(0), 0); paid != limit {
		t.Errorf("overspent or stranded: %d of %d were paid", paid, limit)
	}
}

func TestANewGateIsReadyBeforeALeaseIsOverAndCostsNoCall(t *testing.T) {
	r := newRun(1, []int{3}, []tenant{{limits: []limit{bucket(1000, time.Second, 3000), window(10_000_000, month)}, rate: 300, atHome: 1, seed: 1}})
	r.onAnswer = func(a arrival, c *bank.Charge, hopped bool) {
		if c.Outcome != bank.Paid || hopped {
			t.Errorf("the call at %v has outcome %d, and hopped: %v", a.at, c.Outcome, hopped)
		}
	}
	var joiner *process
	r.at(r.start+5*time.Second, func() { joiner = r.world.start(0, gate) })
	r.at(r.start+5*time.Second+900*time.Millisecond, func() {
		if !joiner.node.Ready() {
			t.Error("the new gate is not ready")
		}
	})
	r.play(r.draw(10 * time.Second))
}

func TestAGateIsStockedOnlyOnceItCanOpenWindows(t *testing.T) {
	const limit = 20_000
	r := story([]int{2}, window(limit, time.Hour))
	r.runFor(time.Millisecond) // so that the last beat has passed
	p := r.world.start(0, gate)
	r.log.feed(0)
	p.unfedUntil = r.now + 3*time.Second
	r.runFor(5 * time.Second)
	if paid := r.spendAll(r.bankOf(0), 0); paid != limit || !p.node.Ready() {
		t.Errorf("%d of %d were paid, and the gate is ready: %v", paid, limit, p.node.Ready())
	}
}
