package fair

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A cluster is five keepers' queues in virtual time, before a log that takes a round to commit.
type cluster struct {
	queues  [5]*Queue
	senders sync.WaitGroup
	running context.Context

	mu      sync.Mutex
	booked  time.Time     // until when
	applied time.Time     // when the nodes will have applied all that was submitted
	behind  time.Duration // the most that they have ever had to apply
}

const round = 200 * ms

func simulate(t *testing.T, test func(*testing.T, *cluster)) {
	// Go's race detector can crash when several processors run one bubble's timers (go.dev/issue/78156).
	// One processor tries fewer interleavings, so `make sim` runs these tests again without the detector.
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, func(t *testing.T) {
		running, stop := context.WithCancel(t.Context())
		c := &cluster{running: running}
		for i := range c.queues {
			c.queues[i] = NewQueue(func() int { return len(c.queues) })
		}
		test(t, c)
		stop()
		c.senders.Wait()
		time.Sleep(time.Minute) // for turns that nobody came for
		for _, q := range c.queues {
			for _, l := range q.lines {
				if l.mu.Lock(); l.admitted != 0 || l.backlog != 0 || len(l.waiting) > 0 || !l.room.TryAcquire(int64(l.inLog)) {
					t.Errorf("an idle line holds %v, and has %v waiting", l.admitted, l.backlog)
				}
				l.mu.Unlock()
			}
		}
	})
}

// extend adds to the time until which something is taken, and returns how far off its old end was.
func (c *cluster) extend(until *time.Time, by time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	wait := max(time.Until(*until), 0)
	*until = time.Now().Add(wait + by)
	c.behind = max(c.behind, time.Until(c.applied))
	return wait
}

func (c *cluster) write(ctx context.Context, keeper int, w Write) error {
	ticket, err := c.queues[keeper].Admit(ctx, w)
	if err != nil {
		return err
	}
	defer ticket.Done()
	err = ticket.AwaitTurn(ctx, func() (time.Duration, error) {
		wait := c.extend(&c.booked, 2*w.Cost)
		time.Sleep(round)
		return wait, nil
	})
	if err == nil {
		err = ticket.Enter(ctx)
	}
	if err == nil {
		time.Sleep(round + c.extend(&c.applied, w.Cost) + w.Cost)
	}
	return err
}

// flood sends a write again and again, hanging up on each after a while, and counts those that are saved.
func (c *cluster) flood(keeper, senders int, w Write, hangUp time.Duration) *atomic.Int64 {
	saved := new(atomic.Int64)
	for range senders {
		c.senders.Go(func() {
			for c.running.Err() == nil {
				ctx, cancel := context.WithTimeout(c.running, hangUp)
				if c.write(ctx, keeper, w) == nil {
					saved.Add(1)
				} else {
					clock.Sleep(c.running, 200*ms)
				}
				cancel()
			}
		})
	}
	return saved
}

// takesAtMost sends a write a number of times, and checks the slowest.
func (c *cluster) takesAtMost(t *testing.T, most time.Duration, w Write) {
	t.Helper()
	var slowest time.Duration
	for range 8 {
		time.Sleep(1300 * ms)
		began := time.Now()
		if err := c.write(c.running, 0, w); err != nil {
			t.Errorf("%+v: %v", w, err)
		}
		slowest = max(slowest, time.Since(began))
	}
	if t.Logf("%+v took at most %v", w, slowest); slowest > most {
		t.Errorf("it may take %v", most)
	}
}

func TestNoNumberOfTenantsHoldsUpAnybodyElse(t *testing.T) {
	for _, tenants := range []int{4, 80} {
		for _, hangUp := range []time.Duration{100 * ms, 16 * time.Second} {
			t.Run(fmt.Sprint(tenants, " tenants that hang up after ", hangUp), func(t *testing.T) {
				simulate(t, func(t *testing.T, c *cluster) {
					for i := range tenants {
						for keeper := range c.queues {
							c.flood(keeper, 1, Write{TenantEdit, fmt.Sprint("large", i), 140 * ms}, hangUp)
						}
						c.flood(0, 1, Write{TenantRevocation, fmt.Sprint("large", i), ms}, hangUp)
					}
					c.flood(0, 100, Write{TenantEdit, "u", 3 * ms}, hangUp)
					c.flood(0, 100, Write{TenantEdit, "v", 3 * ms}, hangUp)

					c.takesAtMost(t, 500*ms, Write{OperatorRevocation, "root", ms / 4})
					c.takesAtMost(t, 500*ms, Write{OperatorEdit, "root", ms / 4})
					c.takesAtMost(t, 500*ms, Write{TenantRevocation, "modest", ms / 4})
					c.takesAtMost(t, 500*ms, Write{TenantEdit, "modest", ms / 2})
					c.takesAtMost(t, 2500*ms, Write{OperatorEdit, "root", 400 * ms})
				})
			})
		}
	}
}

func TestAllKeepersTogetherLeaveTheNodesLittleToApply(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		for keeper := range c.queues {
			c.flood(keeper, 3, Write{OperatorEdit, "large", 500 * ms}, time.Minute)
			c.flood(keeper, 30, Write{OperatorEdit, "import", 34 * ms}, time.Minute)
			c.flood(keeper, 100, Write{OperatorEdit, "small", ms}, time.Minute)
			c.flood(keeper, 2, Write{TenantEdit, "tenant", 140 * ms}, time.Minute)
		}
		c.takesAtMost(t, time.Second, Write{OperatorRevocation, "root", ms / 4})
		time.Sleep(time.Minute)
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.behind > 750*ms {
			t.Errorf("the nodes were %v behind", c.behind)
		}
	})
}

func TestFlowsAreServedEquallyByCostHoweverManyRequestsTheySend(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		small := c.flood(0, 200, Write{OperatorEdit, "small", 20 * ms}, time.Minute)
		large := c.flood(0, 3, Write{OperatorEdit, "large", 400 * ms}, time.Minute)
		time.Sleep(2 * time.Minute)
		if a, b := small.Load()*20, large.Load()*400; a > b*5/4 || b > a*5/4 {
			t.Errorf("one had %d ms, and the other %d", a, b)
		}
	})
}

func TestATenantIsHeldToItsRate(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		saved := c.flood(0, 50, Write{TenantEdit, "a", 32 * ms}, time.Minute)
		time.Sleep(time.Minute)
		if n := saved.Load(); n < 115 || n > 125 {
			t.Errorf("%d writes were saved in a minute, and its rate is two a second", n)
		}
		if err := c.write(c.running, 0, Write{TenantEdit, "a", TenantBurst}); !errors.Is(err, ErrTooFast) {
			t.Error("one more got", err)
		}
	})
}

func TestAFullLineTurnsAwayTheFlowWithMostWaiting(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.flood(0, 500, Write{OperatorRevocation, "thief", 70 * ms}, time.Minute)
		c.takesAtMost(t, 1000*ms, Write{OperatorRevocation, "on-call", 70 * ms})
		if err := c.write(c.running, 0, Write{OperatorRevocation, "thief", 500 * ms}); !errors.Is(err, ErrFull) {
			t.Error("one more got", err)
		}
	})
}

func TestAPoolServesCallersInRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPool(2, 1, 1000)
		work := func(ctx context.Context, caller string) {
			if release, err := p.Acquire(ctx, caller); err == nil {
				time.Sleep(time.Second)
				release()
			}
		}
		ctx, hangUp := context.WithCancel(t.Context())
		var floods sync.WaitGroup
		for i := range 300 {
			floods.Go(func() { work(ctx, fmt.Sprint(i%3)) })
		}
		synctest.Wait()
		began := time.Now()
		if work(ctx, "modest"); time.Since(began) > 2*time.Second {
			t.Errorf("it took %v behind three callers", time.Since(began))
		}
		hangUp()
		if floods.Wait(); time.Since(began) > 3*time.Second || len(p.callers) > 0 {
			t.Errorf("work went on for %v, and %d callers are left", time.Since(began), len(p.callers))
		}
	})
}

// Each of these edits is small, and sets off the largest merge of its tenant's rules. That is 7 s of work for every gate.
func TestTenantsWhoseMergesComeTogetherLeaveTheNodesLittleToApply(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		var edits sync.WaitGroup
		for i := range 250 {
			edits.Go(func() {
				if err := c.write(c.running, i%len(c.queues), Write{TenantEdit, fmt.Sprint(i), 28 * ms}); err != nil {
					t.Error(err)
				}
			})
		}
		c.takesAtMost(t, 500*ms, Write{OperatorRevocation, "root", ms / 4})
		edits.Wait()
		if t.Logf("the nodes were at most %v behind", c.behind); c.behind > 250*ms {
			t.Fail()
		}
	})
}

func TestAWriteThatIsPutOffLeavesTheWindowAndKeepsItsPlaceInItsFlow(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		began, asked := time.Now(), make(chan string, 10)
		send := func(ctx context.Context, flow, name string, cost time.Duration, answers ...error) {
			c.senders.Go(func() {
				ticket, err := c.queues[0].AdmitPrepaid(ctx, Write{Class: TenantLargeRevocation, Flow: flow, Cost: cost})
				if err != nil {
					t.Error(err)
					return
				}
				defer ticket.Done()
				err = ticket.AwaitTurn(ctx, func() (_ time.Duration, err error) {
					asked <- fmt.Sprint(name, " ", time.Since(began).Truncate(round))
					time.Sleep(round)
					err, answers = answers[0], answers[1:]
					return 0, err
				})
				if !errors.Is(err, ctx.Err()) {
					t.Errorf("%s: %v", name, err)
				}
			})
			synctest.Wait()
		}
		impatient, cancel := context.WithTimeout(c.running, 20*round)
		defer cancel()
		send(c.running, "flood", "first", TenantBurst, PutOff(5*round), nil)
		send(impatient, "flood", "second", TenantBurst/2, PutOff(time.Minute))
		send(c.running, "honest", "honest", TenantBurst, nil)
		c.senders.Wait()
		close(asked)
		var got []string
		for line := range asked {
			got = append(got, line)
		}
		if want := []string{"first 0s", "honest 200ms", "first 1.2s", "second 1.4s"}; !slices.Equal(got, want) || time.Since(began) != 20*round {
			t.Errorf("they asked at %q, and ended after %v; want %q", got, time.Since(began), want)
		}
	})
}
