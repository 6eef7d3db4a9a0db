package clock

import (
	"testing"
	"time"
)

func TestBelieve(t *testing.T) {
	const ms, hour = int64(time.Millisecond), int64(time.Hour)
	// A clock that is off by so much, read across a round trip of 100 ms.
	far := func(off int64) Sample { return Sample{Received: 100 * time.Millisecond, Wall: off + 50*ms} }
	own := func(off int64) Sample { return Sample{Wall: off} }

	for _, c := range []struct {
		name                   string
		believed, system, want int64
		samples                []Sample
	}{
		{"all agree", 3 * ms, 3 * ms, 3 * ms, []Sample{own(3 * ms), far(0), far(0)}},
		{"ours steps", 0, hour, 0, []Sample{own(hour), far(0), far(0)}},
		{"ours steps by less than the network hides", 0, 40 * ms, 0, []Sample{own(40 * ms), far(0), far(0)}},
		{"ours started wrong", hour, hour, 0, []Sample{own(hour), far(0), far(0), far(0), far(0)}},
		{"ours is put right", 20 * ms, ms, ms, []Sample{own(0)}},
		{"a minority is wrong", 0, 0, 0, []Sample{own(0), far(hour), far(hour), far(0), far(0)}},
		{"an even split refutes nobody", 0, 0, 0, []Sample{own(0), far(0), far(hour), far(hour)}},
		{"everyone steps", 0, hour, hour, []Sample{own(hour), far(hour), far(hour)}},
	} {
		if got := believe(c.believed, c.system, c.samples, 25*ms); got != c.want {
			t.Errorf("%s: believes %v, want %v", c.name, time.Duration(got), time.Duration(c.want))
		}
	}
}

func TestTimeThatTheMonotonicClockMissed(t *testing.T) {
	for _, c := range []struct {
		name                    string
		step, sleep, mono, wall time.Duration
	}{
		{name: "a suspend", step: time.Hour, sleep: time.Hour, mono: time.Hour, wall: time.Hour},
		{name: "a step forward, or a frozen machine", step: time.Hour, mono: time.Hour},
		{name: "a step back", step: -time.Hour},
	} {
		clock := NewWary(25 * time.Millisecond)
		before := clock.Now()
		clock.step(c.step)
		clock.asleep -= c.sleep

		now := clock.Now()
		mono, wall := (now.Mono - before.Mono).Round(time.Minute), time.Duration(now.Wall-before.Wall).Round(time.Minute)
		if mono != c.mono || wall != c.wall {
			t.Errorf("%s: Mono moved by %v and Wall by %v, want %v and %v", c.name, mono, wall, c.mono, c.wall)
		}
	}
}

// A keeper once counted a step as time for which it had held the ask, and so set its gates back by half of it.
func TestAStepOfTheKeepersClockMovesNoGate(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		gate, keeper := NewWary(time.Second), New(time.Second)
		sent, arrived := gate.Now(), keeper.Now()
		keeper.step(step)
		answered := keeper.Now()
		held := answered.Mono - arrived.Mono
		gate.Compare(Sample{Sent: sent.Mono, Received: gate.Now().Mono, Held: held, Wall: answered.Wall})
		if held.Round(time.Minute) != 0 || gate.Stray().Round(time.Minute) != 0 {
			t.Errorf("a step of %v counted as %v, and moved the gate by %v", step, held, -gate.Stray())
		}
	}
}

func TestJoiningAcrossLongPaths(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name                            string
		ours, neighbour, lopsided, want time.Duration // errors, the time added to every way out, and Stray
	}{
		{name: "only the neighbour can refute ours", ours: 100 * ms, want: 100 * ms},
		{name: "the neighbour is the wrong one", neighbour: 100 * ms},
		{name: "lopsided paths move no honest clock", lopsided: 500 * ms},
	} {
		clock := New(25 * ms)
		now := clock.Now()
		samples := []Sample{clock.System()}
		for i, trip := range []time.Duration{120 * ms, 210 * ms, 260 * ms, 300 * ms} {
			s := Sample{Sent: now.Mono - trip - c.lopsided, Received: now.Mono, Wall: now.Wall - int64(c.ours+trip/2)}
			if i == 0 {
				s.Wall += int64(c.neighbour)
			}
			samples = append(samples, s)
		}
		clock.Join(samples...)
		clock.Compare(samples...)
		if got := clock.Stray().Round(10 * ms); got != c.want {
			t.Errorf("%s: the system clock is held to be %v ahead, want %v", c.name, got, c.want)
		}
	}
}

// step makes it seem that the system clock has just been stepped.
func (c *Clock) step(by time.Duration) {
	s := *c.setting.Load()
	s.system -= int64(by)
	c.setting.Store(&s)
}

// If it did, a lease from before would last for centuries.
func TestStepsOfDecadesNeverTakeTheMonotonicTimeBack(t *testing.T) {
	const decades = 57 * 365 * 24 * time.Hour
	clock := NewWary(25 * time.Millisecond)
	first := clock.Now()
	for last, steps := first, 1; steps <= 20; steps++ {
		clock.step(-decades)
		clock.Now()
		clock.step(decades)
		now := clock.Now()
		if now.Mono < last.Mono+time.Minute || time.Duration(now.Wall-first.Wall).Abs() > time.Minute {
			t.Fatalf("step %d took the clock from %v to %v", steps, last, now)
		}
		last = now
	}
}
