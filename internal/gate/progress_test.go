package gate

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/gate/diskcopy"
	"github.com/tollgate/tollgate/lab/virtual"
)

// A supply plays keepers that all give proofs, while the log grows by an entry at each review.
type supply struct {
	*watch
	rates     map[string]float64 // entries that each keeper's feed carries in a review; ample if it is not listed
	at        float64            // where the chosen keeper's feed is
	moves     int
	behindFor time.Duration // for how long the feed has been a lease's worth behind
}

func newSupply(t *testing.T, rates map[string]float64) *supply {
	s := &supply{watch: newWatch(t), rates: rates}
	s.condition.holds = true
	return s
}

func (s *supply) run(d time.Duration) {
	for end := s.now + d; s.now < end; {
		k, rate := s.chosen, 1000.0
		if r, ok := s.rates[k.Name]; ok {
			rate = r
		}
		s.condition.proven++
		s.at = min(s.at+rate, float64(s.condition.proven))
		lag := time.Duration(float64(s.condition.proven)-s.at) * reviewEvery
		s.condition.owed, s.condition.leased = lag > 0, lag < 1500*time.Millisecond
		if !s.condition.leased {
			s.behindFor += reviewEvery
		}
		k.updateSigns(func(signs *signs) { signs.waiting, signs.fed, signs.at = true, s.now, uint64(s.at) })
		if s.pass(reviewEvery, "a/k", "b/k", "c/k"); s.chosen != k {
			k.updateSigns(func(signs *signs) { signs.waiting = false })
			s.moves++
		}
	}
}

func TestAFeedThatIsTooSlowIsLeftAndSeldomTriedAgain(t *testing.T) {
	s := newSupply(t, map[string]float64{"a/k": 0.5})
	s.run(3 * time.Second)
	if s.chosen.Name != "b/k" {
		t.Errorf("the gate follows %s", s.chosen.Name)
	}
	if s.run(5 * time.Minute); s.moves > 16 || s.behindFor > 5*time.Second {
		t.Errorf("the gate changed keeper %d times, and had no lease for %v", s.moves, s.behindFor)
	}
	delete(s.rates, "a/k")
	if s.run(2 * time.Minute); s.chosen.Name != "a/k" {
		t.Errorf("its own keeper is well again, and the gate follows %s", s.chosen.Name)
	}
}

func TestAFeedThatIsCatchingUpIsNotLeft(t *testing.T) {
	s := newSupply(t, map[string]float64{"a/k": 40})
	s.condition.proven = 6000
	if s.run(10 * time.Second); s.moves != 0 || !s.condition.leased {
		t.Errorf("the gate changed keeper %d times, and has a lease: %v", s.moves, s.condition.leased)
	}
}

func TestWhenEveryFeedIsSlowEachIsGivenLonger(t *testing.T) {
	s := newSupply(t, map[string]float64{"a/k": 0.5, "b/k": 0.5, "c/k": 0.5})
	s.run(time.Minute)
	before := s.moves
	if s.run(2 * time.Minute); s.moves-before > 5 {
		t.Errorf("the gate changed keeper %d times in two minutes", s.moves-before)
	}
}

func TestASnapshotIsNotAbandonedForAKeeperThatHasFailedToSendOne(t *testing.T) {
	for name, fail := range map[string]func(*watch){
		"it broke off": func(w *watch) {
			w.all[0].updateSigns(func(s *signs) { s.brokenOff++ })
			w.pass(2*reviewEvery, "a/k", "b/k", "c/k")
		},
		"it fell silent": func(w *watch) {
			w.all[0].updateSigns(func(s *signs) { s.waiting, s.fed = true, w.now })
			w.pass(maxSnapshotQuiet+4*reviewEvery, "b/k", "c/k")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWatch(t)
			w.condition = condition{loading: true}
			fail(w)
			for range 60 {
				if w.chosen.Name != "b/k" {
					t.Fatalf("the gate follows %s", w.chosen.Name)
				}
				w.chosen.updateSigns(func(s *signs) { s.waiting, s.fed = true, w.now })
				w.pass(time.Second/2, "a/k", "b/k", "c/k")
			}
			w.condition = condition{holds: true, leased: true}
			if w.pass(2*reviewEvery, "a/k", "b/k", "c/k"); w.chosen.Name != "a/k" {
				t.Errorf("the gate has its policy, and still follows %s", w.chosen.Name)
			}
		})
	}
}

// The distant keeper sends a hundredth of its snapshot in each step. The gate's own could send 45 million rows in 9 s at best.
func TestADistantSnapshotIsKeptOnlyIfItIsNearlyLoaded(t *testing.T) {
	const step, fullSize, never = 600 * time.Millisecond, 45_000_000, 200
	for name, c := range map[string]struct {
		rows               uint64
		homeFrom, slowFrom int // steps; from the second, each brings only one row
		leftIn             int // the step in which the gate goes home with no lease
	}{
		"nearly loaded":    {fullSize, 90, never, never},
		"half loaded":      {fullSize, 50, never, 50},
		"quick to reload":  {1000, 90, never, 90},
		"slows to a crawl": {fullSize, 90, 91, 109},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(b bench) {
				w, proving := newWatch(t), []string{"b/k", "c/k"}
				pass := func(d time.Duration) {
					for w.pass(d, proving...); b.clock.Awake() < w.now; {
						time.Sleep(reviewEvery)
					}
				}
				pass(time.Second)
				distant, f := w.chosen, &follower{Gate: b.Gate}
				f.next, f.began = &diskcopy.Contents{Start: &nodev1.SnapshotStart{Keys: c.rows}}, time.Now()
				w.condition = condition{loading: true}
				part, n := &nodev1.Keys{Profiles: make([]uint32, c.rows/100)}, 0
				for f.rows < c.rows && w.chosen == distant && n < never {
					if n++; n == c.homeFrom {
						proving = append(proving, "a/k")
					} else if n == c.slowFrom {
						part.Profiles = part.Profiles[:1]
					}
					pass(step)
					f.trackProgress(&nodev1.Update{Keys: part})
					f.awaitMore(distant)
				}
				w.condition = condition{holds: true, owed: true} // it has yet to get the updates since the snapshot
				if pass(step); w.chosen == distant {
					n = never
				}
				w.condition = condition{holds: true, leased: true}
				if pass(steadyAfter); n != c.leftIn || !w.chosen.home {
					b.Errorf("the gate left in step %d, and not %d, and with a lease it follows %s", n, c.leftIn, w.chosen.Name)
				}
			})
		})
	}
}

func TestSessionsGoToAKeeperThatSavesThemAndTheFeedStays(t *testing.T) {
	if virtual.Runs(t, TestSessionsGoToAKeeperThatSavesThemAndTheFeedStays) {
		return
	}
	for _, fault := range []func(*signs){func(s *signs) { s.sessionsDown = true }, func(s *signs) { s.unsaving = true }} {
		w := newWatch(t)
		want := func(saver string) {
			t.Helper()
			if w.pass(reviewEvery, "a/k", "b/k", "c/k"); w.saver.Name != saver || w.chosen.Name != "a/k" {
				t.Errorf("the gate follows %s and sends sessions to %s; want a/k and %s", w.chosen.Name, w.saver.Name, saver)
			}
		}
		want("a/k")
		w.all[0].updateSigns(fault)
		want("b/k")
		w.all[1].updateSigns(fault)
		w.all[2].updateSigns(fault)
		want("a/k")
	}
}

// A long shun is a preference among keepers. It must not keep a gate with one that has stopped serving it.
func TestAKeeperThatIsShunnedIsBetterThanOneThatIsSilent(t *testing.T) {
	for name, fail := range map[string]func(*watch){
		"it gives no proofs": func(w *watch) { w.pass(maxQuiet+2*reviewEvery, "b/k", "c/k") },
		"its feed is silent": func(w *watch) {
			w.all[0].updateSigns(func(s *signs) { s.waiting, s.fed = true, w.now })
			w.condition.owed = true
			w.pass(maxQuiet+2*reviewEvery, "a/k", "b/k", "c/k")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWatch(t)
			for range mostDoublings { // as after a spell in which every feed was slow
				for _, k := range w.all {
					k.shun(w.now)
				}
			}
			w.pass(2*shunFor, "a/k", "b/k", "c/k")
			if w.chosen.Name != "a/k" {
				t.Fatalf("the gate has left a keeper that serves it, for %s", w.chosen.Name)
			}
			if fail(w); w.chosen.Name != "b/k" {
				t.Errorf("the gate follows %s", w.chosen.Name)
			}
		})
	}
}

// When all keepers are short of time, each in turn is behind the others. A gate that held that against them would end up far from home.
func TestAKeeperThatIsBehindTheOthersNowAndThenIsNotShunnedForLonger(t *testing.T) {
	w := newWatch(t)
	for round := range uint64(6) {
		version := 10 * (round + 1)
		w.all[0].updateSigns(func(s *signs) { s.waiting, s.fed, s.at, s.named = true, w.now, version, version })
		w.condition = condition{holds: true, leased: true, owed: true, proven: version + 1}
		w.pass(maxQuiet+2*reviewEvery, "a/k", "b/k", "c/k")
		w.want("b/k", "a/k b/k c/k d/k")
		w.all[0].updateSigns(func(s *signs) { s.waiting = false })
		w.condition = condition{holds: true, leased: true}
		w.pass(shunFor+steadyAfter+2*reviewEvery, "a/k", "b/k", "c/k")
		w.want("a/k", "a/k b/k c/k")
	}
}
