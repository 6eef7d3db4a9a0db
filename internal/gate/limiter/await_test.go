package limiter

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// The gate knows none of the accounts, so the spender wakes each call as soon as it hears of it.
func TestCallsQueueForABusySpenderWithoutWaitingForItsLock(t *testing.T) {
	q, expired := newBench(t, config.Gate{}).quota, make(chan time.Time)
	close(expired) // so that a call which did wait for the lock would give up
	var queued []<-chan struct{}
	const tooMany = 100_000
	q.long.Read(func(*broker.Node) {
		for id := range uint32(tooMany) {
			if woken := q.Await(id, account.Month.Window(700), 1, expired); woken != nil {
				queued = append(queued, woken)
			}
		}
	})
	if len(queued) < 10_000 || len(queued) == tooMany {
		t.Errorf("%d of %d calls were queued", len(queued), tooMany)
	}
	for _, woken := range queued {
		<-woken
	}
	if q.Await(1, account.Month.Window(700), 1, expired) == nil {
		t.Error("a call was turned away after the queue had emptied")
	}
}

// BenchmarkFirstCalls has 5,000 calls ask the spender at once, as in a cold start. A broker's answer comes after half of them.
func BenchmarkFirstCalls(b *testing.B) {
	const calls = 5000
	q := newBench(b, config.Gate{}).quota
	var answerWaits []time.Duration
	for b.Loop() {
		var asked atomic.Uint32
		var all sync.WaitGroup
		half := make(chan struct{})
		q.long.Read(func(*broker.Node) { // the spender is busy as they come
			for range calls {
				all.Go(func() {
					id := asked.Add(1)
					if id == calls/2 {
						close(half)
					}
					<-q.Await(id, account.Month.Window(700), 1, nil)
				})
			}
			<-half
		})
		came := time.Now()
		q.long.Do(func(*broker.Node, clock.Instant) { answerWaits = append(answerWaits, time.Since(came)) })
		all.Wait()
	}
	slices.Sort(answerWaits)
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*calls), "ns/call")
	b.ReportMetric(float64(answerWaits[len(answerWaits)*9/10]), "p90-ns/answer")
}
