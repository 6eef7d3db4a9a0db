package gate

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/policy"
)

// These tests' gate enters chapter 100 at version 11, and follows it to 20. Chapter 200 is the keepers' after a loss.
var (
	shared = lease.Past(nil).With(&nodev1.Chapter{Id: 100, After: 10})
	forked = shared.With(&nodev1.Chapter{Id: 200, After: 15})
	goesOn = shared.With(&nodev1.Chapter{Id: 300, After: 20})
)

func inAChapter(t *testing.T, name string, test func(bench)) {
	t.Run(name, func(t *testing.T) {
		inVirtualTime(t, func(b bench) {
			b.must(b.entry(11, shared[1]))
			b.must(b.entry(20, nil))
			time.Sleep(lease.Length)
			b.want(callWith(0, 0), batch.Stale, 0)
			test(b)
		})
	})
}

func (b bench) entry(version uint64, begun *nodev1.Chapter) error {
	return b.take(&nodev1.Feed{Chapter: begun, Kind: &nodev1.Feed_Update{Update: &nodev1.Update{Version: version}}})
}

func (b bench) proveIn(past lease.Past, version, index uint64) {
	b.mirror.prove(&nodev1.Proof{History: 1, Chapter: past.Chapter(), Version: version, FeedIndex: index, Asked: b.mirror.ask(b.clock).Asked})
}

func (b bench) wantDisowned(disowned bool) {
	b.Helper()
	if b.mirror.isDisowned() != disowned {
		b.Errorf("the gate has given up its past: %v, want %v", !disowned, disowned)
	}
}

func TestAProofOfAnotherPastGivesNoLease(t *testing.T) {
	for name, c := range map[string]struct {
		past           lease.Past
		version, index uint64
		shows          bool
	}{
		"a shorter log":                {forked, 17, 17, true},
		"a level log":                  {forked, 20, 20, true},
		"a longer log":                 {forked, 30, 30, false},
		"a longer log, of old changes": {forked, 12, 30, false},
	} {
		inAChapter(t, name, func(b bench) {
			b.proveIn(c.past, c.version, c.index)
			b.want(callWith(0, 0), batch.Stale, 0)
			b.must(b.entry(40, nil)) // more of the lost past was on its way
			b.want(callWith(0, 0), batch.Stale, 0)
			b.wantDisowned(c.shows)
		})
	}
}

func TestAGateThatHasGivenUpItsPastNeverDecidesAgain(t *testing.T) {
	inAChapter(t, "at once", func(b bench) {
		b.proveIn(shared, 20, 20)
		b.want(callWith(0, 0), batch.Allowed, 20)
		b.proveIn(forked, 17, 17)
		b.want(callWith(0, 0), batch.Stale, 0)
		b.proveIn(shared, 20, 20)
		b.want(callWith(0, 0), batch.Stale, 0)
	})
}

func TestAProofWaitsForItsChapter(t *testing.T) {
	inAChapter(t, "by the feed", func(b bench) {
		if b.proveIn(goesOn, 20, 21); !b.mirror.condition(b.Now().Mono).owed {
			b.Error("the feed is not said to owe the chapter")
		}
		b.must(b.take(&nodev1.Feed{Index: 21, Chapter: goesOn[2]}))
		b.want(callWith(0, 0), batch.Allowed, 20)
	})
	inAChapter(t, "while its lane reads the next", func(b bench) {
		p := &nodev1.Proof{History: 1, Chapter: goesOn.Chapter(), Version: 20, FeedIndex: 21, Asked: b.mirror.ask(b.clock).Asked}
		b.mirror.prove(p)
		p.Reset()
		b.must(b.take(&nodev1.Feed{Index: 21, Chapter: goesOn[2]}))
		b.want(callWith(0, 0), batch.Allowed, 20)
	})
	inAChapter(t, "that has ended since", func(b bench) {
		b.must(b.entry(21, goesOn[2]))
		b.proveIn(shared, 20, 25) // from a keeper that has entries which were lost
		b.want(callWith(0, 0), batch.Stale, 0)
		b.proveIn(shared, 20, 20)
		b.want(callWith(0, 0), batch.Allowed, 21)
	})
}

func TestASnapshotShowsWhetherTheGatesPastWasLost(t *testing.T) {
	for name, c := range map[string]struct {
		past    lease.Past
		version uint64
		lost    bool
	}{"shorter": {forked, 17, true}, "level": {forked, 20, true}, "longer": {forked, 9000, true}, "the same past": {goesOn, 9000, false}} {
		for _, dropped := range []bool{false, true} {
			inAChapter(t, name, func(b bench) {
				defer b.abandon()
				if dropped {
					b.mirror.drop()
				}
				if err := b.begin(&nodev1.SnapshotStart{History: 1, Version: c.version, Chapters: c.past}, 0); errors.Is(err, errPastLost) != c.lost {
					b.Errorf("got %v", err)
				}
				b.wantDisowned(c.lost)
			})
		}
	}
}

func TestTwoFeedsOfTwoPastsAreNotMixed(t *testing.T) {
	inAChapter(t, "the lost one first", func(b bench) {
		other := bench{b.TB, &follower{Gate: b.Gate}}
		other.request()
		b.must(b.entry(25, nil))
		if err := other.entry(22, goesOn[2]); !errors.Is(err, errPastLost) {
			b.Errorf("got %v", err)
		}
	})
	inAChapter(t, "the lost one last", func(b bench) {
		other := bench{b.TB, &follower{Gate: b.Gate}}
		other.request()
		b.must(other.entry(22, goesOn[2]))
		if err := b.entry(25, nil); err == nil || b.mirror.version() != 22 {
			b.Errorf("the gate went on to version %d, with error %v", b.mirror.version(), err)
		}
		b.wantDisowned(false)
	})
}

func TestARunningGateRefusesTheVersionsThatARecoverySkipped(t *testing.T) {
	inAChapter(t, "twice", func(b bench) {
		past := shared
		for i, lost := range []*nodev1.VersionRange{{After: 20, Before: 1000}, {After: 1000, Before: 2000}} {
			gaps := []*nodev1.VersionRange{{After: uint64(10 - 5*i), Before: uint64(12 - 5*i)}}
			past = past.With(&nodev1.Chapter{Id: 300 + uint64(i), After: lost.After, Lost: lost, Gaps: gaps})
			b.must(b.entry(lost.Before, past[len(past)-1]))
		}
		b.proveIn(past, 2000, 2000)
		for token, want := range map[uint64]batch.Reason{
			0: batch.Allowed, 20: batch.Allowed, 21: batch.VersionLost, 999: batch.VersionLost, 1000: batch.Allowed, 1001: batch.VersionLost, 2000: batch.Allowed,
			6: batch.VersionLost, 10: batch.Allowed, 11: batch.VersionLost, 12: batch.Allowed,
		} {
			b.want(callWith(token, 0), want, 2000)
		}
		if ask := b.mirror.ask(b.clock); ask.History == 0 || ask.FeedIndex != 2000 {
			b.Errorf("a keeper could not tell from %v whether the gate's past was lost", ask)
		}
	})
}

// The call has taken its view, whose lease outlasts a quick recovery, and the policy then moves past its token.
func TestACallThatARecoveryOvertakesIsRefusedItsLostVersion(t *testing.T) {
	inAChapter(t, "before the policy is read", func(b bench) {
		b.proveIn(shared, 20, 20)
		recovers := sync.OnceFunc(func() {
			b.must(b.entry(1000, &nodev1.Chapter{Id: 300, After: 20, Lost: &nodev1.VersionRange{After: 20, Before: 1000}}))
		})
		a := new(Answer)
		b.Identify(func(p *policy.Policy, c *policy.Call, wall int64, v *policy.Verdict) {
			recovers()
			p.Decide(c, wall, v)
		}, callWith(21, 0), a)
		b.wantAnswer(a, batch.VersionLost, 1000)
	})
}
