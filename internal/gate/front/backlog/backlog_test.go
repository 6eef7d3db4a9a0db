package backlog

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/internal/policy"
)

// What a model listener spends on a call.
const (
	reading  = 10 * time.Microsecond
	deciding = 10 * time.Microsecond
	writing  = 30 * time.Microsecond
	capacity = float64(time.Second / (reading + deciding + writing))
)

type call struct {
	tenant string
	sent   time.Time
}

// A tally is what one tenant got.
type tally struct {
	decisions []time.Duration
	refusals  int
}

func (t *tally) p99() time.Duration {
	slices.Sort(t.decisions)
	return t.decisions[len(t.decisions)*99/100]
}

// serve has each tenant's connections ask again as soon as they are answered. It tallies the second of two seconds,
// and returns how long the listener then takes to answer all that has been asked.
func serve(connections map[string]int) (got map[string]*tally, recovery time.Duration) {
	b, due := New(1), make(chan call, 1<<16)
	var queue []call // a call of no tenant is the marker
	got = map[string]*tally{}
	for tenant, n := range connections {
		queue, got[tenant] = append(queue, slices.Repeat([]call{{tenant, time.Now()}}, n)...), new(tally)
	}
	open, from, to := len(queue), time.Now().Add(time.Second), time.Now().Add(2*time.Second)
	answer := func(c call) *tally {
		if time.Sleep(writing); time.Now().After(to) {
			open--
		} else if queue = append(queue, call{c.tenant, time.Now()}); time.Now().After(from) {
			return got[c.tenant]
		}
		return new(tally)
	}
	for open > 0 {
		if len(due) > 0 || len(queue) == 0 {
			answer(<-due).refusals++
			continue
		}
		if len(queue) < 32 {
			b.Clear()
		} else if b.Mark() {
			queue = append(queue, call{})
		}
		c := queue[0]
		if queue = queue[1:]; c.tenant == "" {
			b.Arrived()
			continue
		}
		time.Sleep(reading)
		pressed := b.Pressed()
		if pressed && b.Sheds([]byte(c.tenant), false) {
			b.Defer(func() { due <- c })
			continue
		}
		if time.Sleep(deciding); pressed {
			v := policy.Verdict{Reason: policy.Allowed}
			v.Tenant = c.tenant
			b.Decided([]byte(c.tenant), &v)
		}
		t := answer(c)
		t.decisions = append(t.decisions, time.Since(c.sent))
	}
	return got, time.Since(to)
}

func TestAFloodCostsLittleAndOnlyItsOwnCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		got, recovery := serve(map[string]int{"flood": 3000, "quiet": 5})
		flood, quiet := got["flood"], got["quiet"]
		if kept := float64(len(flood.decisions)+len(quiet.decisions)) / capacity; kept < 0.8 || recovery > time.Second {
			t.Errorf("the listener kept %.2f of its rate, and recovered in %v", kept, recovery)
		}
		if p99 := max(flood.p99(), quiet.p99()); p99 > 50*time.Millisecond || quiet.refusals > 0 || flood.refusals == 0 {
			t.Errorf("p99 is %v, with %d refusals of the flood and %d of another tenant", p99, flood.refusals, quiet.refusals)
		}
	})
}

// A pool of connections bounds the queue by itself, and to shed from it would only leave fewer calls decided.
func TestAQueueIsShedOnlyIfItIsVeryLong(t *testing.T) {
	for _, c := range []struct {
		tenants, each int
		sheds         bool
	}{{1, 1500, false}, {1500, 1, false}, {100, 80, true}} {
		synctest.Test(t, func(t *testing.T) {
			connections, refusals := map[string]int{}, 0
			for i := range c.tenants {
				connections[fmt.Sprint(i)] = c.each
			}
			got, _ := serve(connections)
			for _, tally := range got {
				refusals += tally.refusals
			}
			if refusals > 0 != c.sheds {
				t.Errorf("%+v had %d refusals", c, refusals)
			}
		})
	}
}

func TestBurstsOfThousandsAreNotShedHoweverSlowTheListener(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(2)
		for burst := range 3 {
			b.Mark()
			for i := range 8000 {
				v := policy.Verdict{Reason: policy.Allowed}
				if v.Tenant = "merchant"; i%20 == 0 {
					v.Tenant = "another"
				}
				if time.Sleep(100 * time.Microsecond); !b.Pressed() {
					continue
				} else if b.Sheds([]byte(v.Tenant), false) {
					t.Fatalf("call %d of burst %d was shed", i, burst)
				}
				b.Decided([]byte(v.Tenant), &v)
			}
			b.Arrived()
			b.Clear()
			time.Sleep(time.Second)
		}
	})
}

func TestAStallIsNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(1)
		sheds := func() bool { return b.Pressed() && b.Sheds(nil, true) }
		b.Mark()
		if time.Sleep(500 * time.Millisecond); sheds() {
			t.Error("a call was shed after a stall")
		}
		b.Arrived()
		if b.Clear(); sheds() {
			t.Error("a call was shed with no queue")
		}
		b.Mark()
		began := time.Now()
		for !sheds() && time.Since(began) < time.Second {
			time.Sleep(time.Millisecond)
		}
		if stood := time.Since(began); stood < 100*time.Millisecond || stood > 200*time.Millisecond {
			t.Errorf("a queue stood for %v before a call was shed", stood)
		}
		b.Arrived()
		if b.Clear(); sheds() {
			t.Error("a call was shed after the queue had gone")
		}
	})
}

func TestATenantThatIsAloneWaitsAsLongAsAnybody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, v := New(1), policy.Verdict{Reason: policy.Allowed}
		v.Tenant = "acme"
		for wait := time.Millisecond; wait < 30*time.Millisecond; wait += 100 * time.Microsecond {
			b.Mark()
			time.Sleep(wait)
			b.Arrived()
			for range 100 {
				if b.Pressed() && b.Sheds(nil, true) {
					t.Fatalf("a call was shed after %v", wait)
				}
				b.Decided(nil, &v)
			}
		}
	})
}

func TestAProbeThatWaitsForItsTurnPressesTheBacklog(t *testing.T) {
	b, turn := New(1), make(chan struct{})
	p, err := b.NewProbe(func() { <-turn })
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	defer close(turn)
	for range 1024 { // enough calls to send a marker
		p.Count()
	}
	if time.Sleep(100 * time.Millisecond); !b.Pressed() {
		t.Errorf("the marker has waited only %v", b.Waited())
	}
}
