package main

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
)

// stutter stalls a process for 50 ms in every 250.
func (r *run) stutter(p *process) {
	r.every(250*time.Millisecond, func() { p.pause(50*time.Millisecond, false) })
}

func TestASlowGateEndsUpNeitherBankNorBackup(t *testing.T) {
	for name, slow := range map[string][2]bool{"the bank": {true, false}, "its backup": {false, true}, "both": {true, true}} {
		r := newRun(1, []int{4}, []tenant{{limits: []limit{bucket(25, time.Second, 75), window(1000, month)}, rate: 10, atHome: 1, seed: 1, weight: 1}})
		before := r.log.post(0)
		victims := r.where(func(p *process) bool {
			return slow[0] && p.self.ID == before.Bank.ID || slow[1] && p.role == gate && before.Lists(p.self.ID)
		})
		for _, p := range victims {
			r.stutter(p)
		}
		r.onAnswer = func(a arrival, c *bank.Charge, _ bool) {
			if c.Outcome != bank.Paid {
				t.Errorf("%s: a call at %v got outcome %d", name, a.at, c.Outcome)
			}
		}
		r.play(r.draw(30 * time.Second))
		after := r.log.post(0)
		for _, p := range victims {
			if after.Bank.ID == p.self.ID || after.Lists(p.self.ID) {
				t.Errorf("%s: %v is still in the post %+v", name, p, after)
			}
		}
		if len(victims) == 0 || after.Line != before.Line || len(after.Backups) != 2 || after.Tenure > before.Tenure+1 {
			t.Errorf("%s: with %v slow, the post %+v became %+v", name, victims, before, after)
		}
	}
}

func TestNoBankMovesForOneStallOrIfAllAreSlow(t *testing.T) {
	r := story([]int{3}, window(1000, time.Second))
	before := r.log.post(0)
	r.bankOf(0).pause(250*time.Millisecond, false)
	r.runFor(10 * time.Second)
	for _, p := range r.running(0, gate) {
		r.stutter(p)
	}
	r.runFor(time.Minute)
	if after := r.log.post(0); after.Number != before.Number {
		t.Errorf("the post %+v became %+v", before, after)
	}
}
