package check

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/policy"
)

func TestAPauseWhileThePolicyIsReadIsSeen(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		id, paused := policy.HashKey([]byte(testKey)), false
		var a Answer
		b.decide(func(p *policy.Policy, c *policy.Call, wall int64, v *policy.Verdict) {
			if p.Decide(c, wall, v); !paused {
				paused = true
				time.Sleep(3 * time.Second)
				b.must(b.update(&nodev1.Update{Version: 11, Revoked: id[:]}))
				b.lease(lease.Length) // a lease, but not for what was read
			}
		}, callWith(0, 0), b.Now(), &a)
		if a.Reason != policy.KeyRevoked {
			b.Errorf("got %q at version %d", a.Reason, a.Version)
		}
	})
}

func TestACallWaitsForItsVersionAndNoLonger(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		took := func(c *Call, reason batch.Reason, version uint64, want time.Duration) {
			start := time.Now()
			if b.want(c, reason, version); time.Since(start) != want {
				b.Errorf("took %v, want %v", time.Since(start), want)
			}
		}
		took(callWith(11, -1), batch.VersionAhead, 0, 0)
		took(callWith(11, 0), batch.VersionAhead, 0, DefaultWait)
		var all sync.WaitGroup
		all.Go(func() { took(callWith(12, time.Hour), batch.Allowed, 12, time.Second) })
		all.Go(func() { took(callWith(math.MaxUint64, time.Hour), batch.VersionAhead, 0, LongestWait) })
		for version := range uint64(2) {
			time.Sleep(time.Second / 2)
			b.must(b.update(&nodev1.Update{Version: 11 + version}))
			b.lease(lease.Length)
		}
		all.Wait()
		if b.versions.Len() != 0 || b.waiting.Load() != 0 || b.places.free != gatePlaces || len(b.places.tenant) != 0 {
			b.Error("a wait that is over still holds something")
		}
	})
}

func TestWaitersAreBounded(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		var a Answer
		waiting := 0
		for range gatePlaces {
			if !b.Check(callWith(99, time.Second), b.Now(), &a) {
				waiting++
			}
		}
		if waiting != (gatePlaces-b.places.kept)/2 || a.Reason != policy.VersionAhead {
			b.Errorf("%d wait, and the last got %q", waiting, a.Reason)
		}
		b.want(callWith(0, 0), batch.Allowed, 10)
	})
}

// Each wait keeps one of a proxy's connections, so callers with no key could otherwise fill them all.
func TestACallWithNoValidKeyWaitsOnlyIfItAsksTo(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		for maxWait, wantWait := range map[time.Duration]bool{0: false, time.Second: true} {
			c, a := callWith(99, maxWait), new(Answer)
			c.Key = []byte("invented")
			if waits := !b.Check(c, b.Now(), a); waits != wantWait || a.Reason != policy.VersionAhead {
				b.Errorf("with a MaxWait of %v it got %q, and waits is %v", maxWait, a.Reason, waits)
			}
		}
	})
}

func TestAFloodFillsOnlyItsOwnPlaces(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		waits := func(key string) bool {
			c := callWith(99, time.Second)
			c.Key = []byte(key)
			return !b.Check(c, b.Now(), new(Answer))
		}
		for n := 0; waits(fmt.Sprint("invented ", n)); n++ {
		}
		if !waits(testKey) {
			b.Error("unknown keys have taken a tenant's places")
		}
		for waits(testKey) {
		}
		for tenant := range 100 {
			for ok := true; ok; {
				_, ok = b.places.Take(fmt.Sprint("tenant ", tenant))
			}
			if _, ok := b.places.Take(fmt.Sprint("modest ", tenant)); !ok {
				b.Errorf("no place is left beside %d floods", tenant+3)
			}
		}
		for tenant := range gatePlaces {
			b.places.Take(fmt.Sprint(tenant))
		}
		if b.places.free != 0 {
			b.Errorf("with more tenants than places, %d are free", b.places.free)
		}
	})
}

func TestEveryReasonHasItsPublicTwin(t *testing.T) {
	for r := range policy.Reason(policy.Reasons) {
		if p := publicReasons[r]; p.String() != r.String() || p.Status() != r.Status() || p.Decision() != r.Decision() {
			t.Errorf("%q is %q in public", r, p)
		}
	}
}

func TestTheDecisionLogDropsAndCountsAndKeepsSecrets(t *testing.T) {
	path := filepath.Join(t.TempDir(), "decisions")
	b := newBench(t, config.Gate{DecisionLog: &config.DecisionLog{Path: path, Sample: 1}}, time.Hour)
	for range logBacklog + 7 {
		b.want(callWith(0, 0), batch.Allowed, 10)
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	b.decisions.write(stopped, b.log)
	lines, err := os.ReadFile(path)
	b.must(err)
	if n := bytes.Count(lines, []byte(`"tenant":"acme"`)); n != logBacklog || b.decisions.dropped.Load() != 7 {
		t.Errorf("wrote %d and dropped %d", n, b.decisions.dropped.Load())
	}
	if bytes.Contains(lines, []byte(testKey)) || bytes.Contains(lines, []byte("secret")) {
		t.Error("logged a secret")
	}
}

func TestLatencyCountsEveryCheckWithItsWait(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		before := b.Totals().Latency
		b.Decide(callWith(0, 0), new(Answer))
		b.Decide(callWith(99, 40*time.Millisecond), new(Answer)) // for a version that never comes
		queued := Batch{Checks: []*Check{{Call: *callWith(0, 0)}, {Call: *callWith(0, 0)}}, Queued: 3 * time.Millisecond}
		b.CheckAll(&queued, b.Now())
		h := b.Totals().Latency
		for i := range h {
			h[i] -= before[i]
		}
		if h.Calls() != 4 || h.Quantile(.25) != 10*time.Microsecond || h.Quantile(.75) != 5*time.Millisecond || h.Quantile(1) != 50*time.Millisecond {
			t.Error(h)
		}
	})
}
