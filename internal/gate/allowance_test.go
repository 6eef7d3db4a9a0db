package gate

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/policy"
)

func TestATenantCannotHoardLongSessions(t *testing.T) {
	al, now, started := newAllowance(1, 1_000_000), time.Duration(0), 0
	for ; now < 5*time.Hour; now += time.Second {
		if al.take("greedy", policy.MaxSessionTTL, now) == nil {
			started++
		}
	}
	if started != 3600 {
		t.Errorf("at one a second it holds %d sessions of a month", started)
	}
	if al.take("greedy", time.Hour, now) != nil || al.take("modest", policy.MaxSessionTTL, now) != nil {
		t.Error("a short session, or another tenant's, was refused")
	}
	if err := al.take("greedy", policy.MaxSessionTTL, now+policy.MaxSessionTTL+time.Hour); err != nil || len(al.held) != 1 || len(al.due) != 1 {
		t.Errorf("after all have expired: %v, and it remembers %v", err, al.held)
	}
}

func TestAFloodOfSessionsSlowsItselfAndLeavesOthersRoom(t *testing.T) {
	const most = 100_000
	al := newAllowance(1000, most)
	var ending [3600]uint64 // by the second of the hour
	for second := range 2 * len(ending) {
		now, due := time.Duration(second)*time.Second, &ending[second%len(ending)]
		al.live.Add(-*due)
		for *due = 0; al.take("greedy", time.Hour, now) == nil; {
			*due++
		}
		if live := al.live.Add(*due); live > most {
			t.Fatalf("after %v the cluster holds %d sessions", now, live)
		}
		if second%60 == 0 && al.take("modest", time.Minute, now) != nil {
			t.Fatalf("after %v, with %d sessions, another tenant was refused its one", now, al.live.Load())
		}
	}
}
