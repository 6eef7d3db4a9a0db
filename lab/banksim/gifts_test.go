package main

import (
	"testing"
	"time"
)

// The backups fall silent as another region asks for units, and then the bank dies. Its heir has all that they last heard of.
func TestAGiftThatTheBackupsHaveMissedIsNotSpentTwice(t *testing.T) {
	const limit, length = 200, 2 * time.Minute
	for lag := time.Duration(0); lag < 200*time.Millisecond; lag += 25 * time.Millisecond {
		r := story([]int{2, 1}, window(limit, length))
		r.runFor(length - time.Duration(r.wall())*time.Millisecond%length + time.Second)
		giver, asker := r.bankOf(0), r.bankOf(1)
		paid := r.burst(asker, 0, limit)
		r.runFor(lag)
		r.log.leaderlessUntil = r.now + time.Second
		for _, backup := range r.log.post(0).Backups {
			giver.separate(r.find(backup.ID), time.Minute, false)
		}
		r.runFor(600 * time.Millisecond)
		giver.kill(true)
		paid += r.burst(asker, 0, limit)
		asker.kill(true) // or the heir would give it the same units, under the same number
		r.runFor(10 * time.Second)
		if more, _ := r.spend(r.bankOf(0), 0); paid+int(more) > limit {
			t.Errorf("overspent: with a lag of %v, %d were paid and then %d, of %d", lag, paid, more, limit)
		}
	}
}
