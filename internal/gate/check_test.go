package gate

import (
	"cmp"
	"log/slog"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

const testKey = "a key of acme's"

// A bench is a gate without lanes. The test says what arrives, and when.
type bench struct {
	testing.TB
	*follower
}

func newBench(t testing.TB, cfg config.Gate) bench {
	dir := t.TempDir()
	cfg.Name = cmp.Or(cfg.Name, "home/gate")
	cfg.TLS = config.TLS{CA: filepath.Join(dir, "ca"), Cert: filepath.Join(dir, "cert"), Key: filepath.Join(dir, "key")}
	b := bench{TB: t}
	ca, err := pki.NewAuthority()
	b.must(err)
	creds, err := ca.Issue(pki.Identity{Name: cfg.Name, Role: pki.Gate, Front: cfg.Front})
	b.must(err)
	b.must(creds.Save(cfg.TLS.CA, cfg.TLS.Cert, cfg.TLS.Key))
	g, err := New(cfg, slog.New(slog.DiscardHandler))
	b.must(err)
	t.Cleanup(g.mirror.drop)
	b.follower = &follower{Gate: g}
	return b
}

func (b bench) must(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func (b bench) update(u *nodev1.Update) error {
	return b.take(&nodev1.Feed{Kind: &nodev1.Feed_Update{Update: u}})
}

// start sends a snapshot that holds testKey, all but its end.
func (b bench) start(history, version uint64, lost ...*nodev1.VersionRange) {
	id := policy.HashKey([]byte(testKey))
	b.must(b.begin(&nodev1.SnapshotStart{History: history, Version: version, Lost: lost}, 0))
	b.must(b.update(&nodev1.Update{
		Version:  version,
		Changes:  []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutTenant{PutTenant: &tollgatev1.Tenant{Id: "acme", AllowByDefault: true}}}},
		Profiles: []*nodev1.Profile{{Number: 1, Tenant: "acme"}},
		Keys:     &nodev1.Keys{Ids: id[:], Profiles: []uint32{1}, Expiries: []uint32{0}},
	}))
}

func (b bench) load(history, version uint64, lost ...*nodev1.VersionRange) {
	b.start(history, version, lost...)
	b.must(b.install())
}

func (b bench) prove(history, version uint64, askedAgo time.Duration) {
	b.mirror.prove(&nodev1.Proof{History: history, Version: version, Asked: int64(b.Now().Mono - askedAgo)})
}

func callWith(token uint64, wait time.Duration) *Call {
	return &Call{MaxWait: wait, Call: policy.Call{
		Key: []byte(testKey), Method: []byte("GET"), URI: []byte("/a?secret"), IP: []byte("192.0.2.1"), MinVersion: token,
	}}
}

// want checks a call alone and, if that took no waiting, in a batch.
func (b bench) want(c *Call, reason batch.Reason, version uint64) {
	b.Helper()
	began, a := time.Now(), new(Answer)
	done := b.Check(c, b.Now(), a)
	if !done {
		b.Wait(c, a)
	}
	if b.wantAnswer(a, reason, version); time.Since(began) == 0 {
		both := Batch{Checks: []*Check{{Call: *c}, {Call: *c}}}
		b.CheckAll(&both, b.Now())
		for _, check := range both.Checks {
			if check.Done != done {
				b.Errorf("done at once: %v in a batch, and %v alone", check.Done, done)
			}
			if !check.Done {
				b.Wait(&check.Call, &check.Answer)
			}
			b.wantAnswer(&check.Answer, reason, version)
		}
	}
}

func (b bench) wantAnswer(a *Answer, reason batch.Reason, version uint64) {
	b.Helper()
	var got batch.Answer
	if a.Public(&got); got.Reason != reason || got.Version != version || (got.RetryAfter > 0) != (reason.Status() == 503) {
		b.Errorf("got %q at version %d, retry after %d; want %q at %d", got.Reason, got.Version, got.RetryAfter, reason, version)
	}
}

// inVirtualTime runs a test on a gate that has version 10 of history 1, and a fresh lease.
func inVirtualTime(t *testing.T, test func(bench)) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, config.Gate{})
		b.want(callWith(0, 0), batch.Stale, 0)
		b.want(new(Call), batch.BadRequest, 0)
		b.load(1, 10)
		b.want(callWith(0, 0), batch.Stale, 0)
		b.prove(1, 10, 0)
		test(b)
	})
}

func TestTheLeaseRunsFromTheAskAndWaitsForItsVersion(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		time.Sleep(lease.Length - time.Nanosecond)
		b.want(callWith(0, 0), batch.Allowed, 10)
		time.Sleep(time.Nanosecond)
		b.want(callWith(99, time.Second), batch.Stale, 0)
		b.prove(1, 11, time.Second)
		b.prove(2, 10, 0) // another history's
		b.want(callWith(0, 0), batch.Stale, 0)
		b.must(b.update(&nodev1.Update{Version: 11}))
		b.want(callWith(0, 0), batch.Allowed, 11)
		time.Sleep(lease.Length - time.Second)
		b.want(callWith(0, 0), batch.Stale, 0)
	})
}

func TestTheVersionOnlyRises(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		if b.update(&nodev1.Update{Version: 10}) == nil || b.begin(&nodev1.SnapshotStart{History: 2, Version: 9}, 0) == nil {
			b.Error("went back")
		}
		b.want(callWith(0, 0), batch.Allowed, 10)
		b.mirror.drop()
		if b.begin(&nodev1.SnapshotStart{History: 1, Version: 9}, 0) == nil {
			b.Error("went back after dropping the policy")
		}
	})
}

func TestAReloadRefusesOnlyOnceTheLeaseIsOver(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		b.start(1, 20)
		b.want(callWith(0, 0), batch.Allowed, 10)
		b.must(b.install())
		b.want(callWith(0, 0), batch.Allowed, 20)

		b.start(1, 30)
		time.Sleep(lease.Length)
		b.must(b.update(&nodev1.Update{Version: 30}))
		if keys := b.mirror.view.Load().Policy.Stats().Keys; keys != 0 {
			b.Error("holds a policy that it can no longer use")
		}
		b.abandon()
		if b.prove(1, 20, 0); b.Ready() || b.mirror.follow().History != 0 || b.update(&nodev1.Update{Version: 21}) == nil {
			b.Error("carries on from a policy that it has dropped")
		}
	})
}

func TestARestoreEndsTheLeaseAndTheTokensThatItLost(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		b.load(2, 1000, &nodev1.VersionRange{After: 5, Before: 1000})
		b.want(callWith(0, 0), batch.Stale, 0)
		b.prove(2, 1000, 0)
		b.want(callWith(5, 0), batch.Allowed, 1000)
		b.want(callWith(6, 0), batch.VersionLost, 1000)
		b.want(callWith(1000, 0), batch.Allowed, 1000)
		c := callWith(1000, 0)
		c.Session = []byte(policy.NewSessionSecret().Token(7))
		b.want(c, batch.VersionLost, 1000)
	})
}

type sessionsTo chan *SessionChange

func (to sessionsTo) ReceiveSessions(changes []*SessionChange) {
	for _, s := range changes {
		to <- s
	}
}

func TestSessionsWithNoKeeperAreBoundedAndUnknown(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		answers, goroutines := make(sessionsTo, 1200), runtime.NumGoroutine()
		for range cap(answers) {
			if s := (&SessionChange{TTL: time.Minute}); !b.ChangeSession(callWith(0, 0), s, answers) {
				answers <- s
			}
		}
		if more := runtime.NumGoroutine() - goroutines; more > 100 {
			b.Errorf("the sessions that wait have %d goroutines", more)
		}
		faults := map[error]int{}
		for range cap(answers) {
			s := <-answers
			if faults[s.Answer.Fault]++; s.Answer.Reason == policy.Allowed {
				b.Error("gave out a session that was not saved")
			}
		}
		if faults[errUnknown] != 1000 || faults[errAllowance] != 200 || b.sessions.saving.Load() != 0 {
			b.Errorf("got %v", faults)
		}
	})
}

// checker returns a function that makes one allowed check, as a front would.
func (b bench) checker() func() {
	c, a, public := callWith(10, 0), &Answer{At: b.Now()}, new(batch.Answer)
	return func() {
		b.Check(c, a.At, a)
		if a.Public(public); public.Reason != batch.Allowed {
			b.Errorf("got %q", public.Reason)
		}
	}
}

func BenchmarkCheck(t *testing.B) {
	b := newBench(t, config.Gate{})
	b.load(1, 10)
	b.prove(1, 10, -time.Hour)
	t.ResetTimer()
	t.RunParallel(func(pb *testing.PB) {
		for check := b.checker(); pb.Next(); {
			check()
		}
	})
}

func TestOneTenantsSessionsLeaveRoomForAnothers(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		answers := make(sessionsTo, maxSaving)
		ends := func(tenant string) bool {
			s := &SessionChange{End: true}
			s.Answer.Tenant = tenant
			return b.sessions.add(s, answers)
		}
		for ends("flood") {
		}
		if !ends("modest") {
			b.Error("one tenant has taken every place among the sessions that wait")
		}
		time.Sleep(2 * link.SessionTimeout)
		if !ends("flood") {
			b.Error("places were not given back")
		}
		time.Sleep(2 * link.SessionTimeout)
	})
}
