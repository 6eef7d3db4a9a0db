package main

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// These are open. journal/decisions/banks-in-trouble.md says why.

// refusedDuring plays a tenant that keeps well within a limit, and returns how many of its calls were not paid. The fault strikes after 10 s of 40.
func refusedDuring(l limit, fault func(*run)) (refused int) {
	r := newRun(1, []int{2}, []tenant{{limits: []limit{l}, rate: 100, atHome: 1, seed: 1}})
	r.at(r.start+10*time.Second, func() { fault(r) })
	r.onAnswer = func(_ arrival, c *bank.Charge, _ bool) {
		if c.Outcome != bank.Paid {
			refused++
		}
	}
	r.play(r.draw(40 * time.Second))
	return refused
}

func TestALoweredMinuteGoesOnWhileTheLogIsSlow(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, isSlow bool) {
		if isSlow && knownbug.Shows(t, "lowering-awaits-the-log", "calls were refused") {
			return
		}
		refused := refusedDuring(window(18_000, time.Minute), func(r *run) {
			if lower := func() { r.log.ledger.Edit(1, window(12_000, time.Minute).spec()) }; isSlow {
				r.slowly(6*time.Second, lower)
			} else {
				r.log.submit(lower)
			}
		})
		if refused > 0 {
			t.Errorf("%d calls were refused", refused)
		}
	})
}

func TestAMinuteOutlastsADeadKeeperAndNoLeader(t *testing.T) {
	if knownbug.Shows(t, "pools-await-a-dead-keeper", "calls were refused") {
		return
	}
	refused := refusedDuring(window(18_000, time.Minute), func(r *run) {
		r.running(0, keeper)[0].kill(true)
		r.log.leaderlessUntil = r.now + time.Minute
	})
	if refused > 0 {
		t.Errorf("%d calls were refused", refused)
	}
}
