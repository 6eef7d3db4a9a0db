package main

import (
	"testing"
	"time"
)

// The bank waits for a dead backup until the log drops it. The other must go on hearing from the bank, or it races that with its own appointment.
func TestAKeepersDeathDeposesNoBank(t *testing.T) {
	for election := 500 * time.Millisecond; election < 1500*time.Millisecond; election += 100 * time.Millisecond {
		r := story([]int{2}, window(100_000, time.Hour))
		before := r.log.post(0)
		for _, p := range r.where(func(p *process) bool { return p.role == keeper }) {
			p.kill(true)
		}
		r.log.leaderlessUntil = r.now + election
		r.runFor(3 * time.Second)
		if after := r.log.post(0); len(before.Backups) != 2 || after.Tenure != before.Tenure || len(after.Backups) != 1 {
			t.Errorf("with no leader for %v, the post %+v became %+v", election, before, after)
		}
	}
}
