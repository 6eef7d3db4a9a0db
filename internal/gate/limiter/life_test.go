package limiter

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
)

func TestWhatAGateTellsItsKeepersThroughItsLife(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		q := b.quota
		q.neighbours.opened = true
		time.Sleep(time.Second)
		for _, step := range []struct {
			name    string
			do      func()
			want    stance
			joining bool
		}{
			{"begins", func() { q.BeginJoining().Stop() }, stance{}, true},
			{"expects a lease", func() { q.ExpectLease(true) }, stance{starting: true}, true},
			{"has one", func() { b.lease(time.Minute) }, stance{serving: true}, true},
			{"waits in vain for units", func() { time.Sleep(dealtWithin + 1) }, stance{serving: true}, false},
			{"loses its lease", func() { b.lease(0) }, stance{serving: true}, false},
			{"stays without", func() { time.Sleep(servesWithoutLease) }, stance{}, false},
			{"has one again", func() { b.lease(time.Minute) }, stance{serving: true}, false},
			{"is told to stop", func() { q.AnnounceStop(account.Lead + time.Second) }, stance{serving: true, stopping: true}, false},
			{"nears its last call", func() { time.Sleep(time.Second) }, stance{stopping: true}, false},
			{"hands over", q.HandOver, stance{stopping: true, leaving: true}, false},
		} {
			step.do()
			if q.do(q.greet); q.told != step.want || q.Joining() != step.joining {
				t.Errorf("once it %s, it says %+v, and is joining: %v", step.name, q.told, q.Joining())
			}
		}
	})
}
