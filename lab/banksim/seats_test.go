package main

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
)

// An heir that waited for the dead bank's gate would go on renewing the other leases, and no seat can change hands before those end.
func TestADeadBanksSeatIsBackWithinTwoSeconds(t *testing.T) {
	r := story([]int{2}, window(1000, time.Second))
	heir := r.otherGate(0)
	r.runUntil(r.start + 10*time.Second)
	r.bankOf(0).kill(true)
	r.runUntil(r.start + 12*time.Second + 100*time.Millisecond)
	if got := r.call(heir, 0, 1000); got != bank.Paid {
		t.Errorf("a call for the whole window got outcome %d", got)
	}
}

// A dead gate's units look like a live one's. A bank that counted on them would draw from the reserve only once it had refused calls.
func TestDeadGatesDoNotMakeABankDrawLate(t *testing.T) {
	r := story([]int{2, 1, 1, 1, 1}, window(100_000, 24*time.Hour))
	refusals := func(gate *process, lasting time.Duration) (refused int) {
		for end := r.now + lasting; r.now < end; r.runFor(10 * time.Millisecond) {
			if r.call(gate, 0, 1) != bank.Paid {
				refused++
			}
		}
		return refused
	}
	gate := r.otherGate(0)
	for range 5 {
		refusals(gate, 10*time.Second)
		gate.kill(false)
		gate = gate.restart()
		r.runFor(5 * time.Second)
	}
	if refused := refusals(gate, 2*time.Minute); refused > 0 {
		t.Errorf("%d calls were refused, with most of the limit left", refused)
	}
}
