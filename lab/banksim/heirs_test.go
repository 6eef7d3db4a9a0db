package main

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
)

// The bank wakes once every lease has ended, so its pool has the whole of the next second. The keeper has renewed those leases.
func TestABankThatWakesSellsNothingOfTheFloatsThatItsKeeperHasLeased(t *testing.T) {
	const limit = 100
	for phase := time.Duration(0); phase < time.Second; phase += 50 * time.Millisecond {
		r := story([]int{3}, window(limit, time.Second))
		r.runFor(phase)
		old := r.bankOf(0)
		for _, backup := range r.log.post(0).Backups {
			if !backup.Keeper {
				r.find(backup.ID).kill(false)
			}
		}
		for len(r.log.post(0).Backups) > 1 {
			r.runFor(time.Millisecond)
		}
		others := r.where(func(p *process) bool { return p != old })
		for _, p := range others {
			old.separate(p, time.Minute, true)
		}
		old.unfedUntil = r.now + time.Minute
		old.pause(1700*time.Millisecond, true)
		r.runFor(1750 * time.Millisecond)
		second, paid := r.wall()/1000, 0
		for _, p := range r.where((*process).takesCalls) {
			for r.call(p, 0, 1) == bank.Paid && r.wall()/1000 == second {
				paid++
			}
		}
		if paid > limit {
			t.Errorf("at phase %v, %d of %d were paid", phase, paid, limit)
		}
	}
}
