package overload

import (
	"slices"
	"testing"
	"time"
)

// The queues take turns at one core, and each is emptied in its turn if 2 ms are enough. A decision takes a microsecond.
func TestWaitsStayShortFromTheStartOfAnOverloadHoweverManyQueuesShareIt(t *testing.T) {
	const decision, refusal, length = time.Microsecond, time.Microsecond / 25, 5 * time.Second
	for _, n := range []int{1, 25} {
		for _, times := range []int{2, 5} {
			queues := slices.Repeat([]Shedder{{Tenants: NewTenants(), RefusalsPerDecision: 25}}, n)
			gap, next := decision*time.Duration(n)/time.Duration(times), make([]time.Duration, n)
			var now time.Duration
			var all, decided, late int
			for i := 0; now < length; i = (i + 1) % n {
				now = max(now, next[i])
				for until := now; next[i] <= until && now-until < 2*time.Millisecond; {
					pressed := queues[i].Begin(now-next[i], now)
					for batch := 0; batch < 256 && next[i] <= until; batch++ {
						if all++; now-next[i] > 50*time.Millisecond {
							late++
						}
						if next[i] += gap; pressed && queues[i].Sheds(nil) {
							now += refusal
						} else {
							now, decided = now+decision, decided+1
						}
					}
				}
			}
			if kept := time.Duration(decided) * decision; kept < length*8/10 || late > all/100 {
				t.Errorf("%d queues at %d times the capacity spent %v of %v on decisions, and %d calls of %d waited over 50 ms", n, times, kept, length, late, all)
			}
		}
	}
}

func TestAQueueThatShrinksAfterAStallIsNotSwamped(t *testing.T) {
	s := Shedder{Tenants: NewTenants(), RefusalsPerDecision: 25}
	const stall = 70 * time.Millisecond
	for worked := time.Duration(0); worked < 2*stall; worked += time.Microsecond { // calls keep coming at half of the capacity
		if s.Begin(stall-worked/2, time.Second+worked) && s.Sheds(nil) {
			t.Fatalf("a call was shed %v after the stall", worked)
		}
	}
}

func TestBurstsAfterAnOverloadDoNotKeepItGoing(t *testing.T) {
	q, bursts := newQueue(25), crowd(100*capacity)
	q.play(time.Second, crowd(3*capacity))
	for i := range 20 {
		if q.arrived += 60 * time.Millisecond; i == 2 {
			bursts.shed = 0
		}
		q.play(150*time.Microsecond, bursts) // which is 15 ms of work
	}
	if bursts.shed > 0 {
		t.Errorf("%d calls were shed at a quarter of the capacity", bursts.shed)
	}
}
