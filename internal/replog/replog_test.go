package replog

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/replica"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/virtual"
)

func TestSavedChangesOutliveRestartsAndALostDisk(t *testing.T) {
	if virtual.Runs(t, TestSavedChangesOutliveRestartsAndALostDisk) {
		return
	}
	c := newCluster(t, 3)
	c.awaitCurrent(c.keepers...)
	for _, k := range c.keepers {
		c.save(k, 40)
		c.holds(c.keepers...)
	}
	founder := c.keepers[0]
	c.await(founder, "compacted its log", func(s Status) bool { return s.First > 2 })

	c.halt(c.keepers...)
	c.wipe(founder)
	c.start(c.keepers...)
	c.holds(c.keepers...)
	c.save(founder, 1)
	if c.halt(founder); founder.tape.installs == 0 {
		t.Error("the founder caught up without a snapshot")
	}
}

func TestRecentStatusKeepsUpAndWaitsForNoLock(t *testing.T) {
	if virtual.Runs(t, TestRecentStatusKeepsUpAndWaitsForNoLock) {
		return
	}
	c := newCluster(t, 3)
	c.awaitCurrent(c.keepers...)
	k := c.keepers[0]
	c.save(k, 3)
	applied := k.Status().Applied
	time.Sleep(2 * replica.TickEvery)
	k.do(func(*replica.Replica) {
		if s := k.RecentStatus(); s.Applied < applied || len(s.Members) != 3 {
			t.Errorf("two ticks after %d was applied, it says %+v", applied, s)
		}
	})
}

func TestAMinorityDoesNothingAndAMajorityWaitsToBeVouchedFor(t *testing.T) {
	if virtual.Runs(t, TestAMinorityDoesNothingAndAMajorityWaitsToBeVouchedFor) {
		return
	}
	c := newCluster(t, 3)
	c.awaitCurrent(c.keepers...)
	c.save(c.keepers[0], 3)
	c.halt(c.keepers[1:]...)

	alone := c.keepers[0]
	brief, cancel := context.WithTimeout(c.ctx, 500*time.Millisecond)
	defer cancel()
	doomed := must(alone.Submit(nil))
	if alone.Prove(brief) == nil {
		t.Error("one keeper of three proved itself current")
	}
	c.halt(alone)
	if _, err := doomed.Wait(c.ctx); !errors.Is(err, ErrUnknown) {
		t.Errorf("a proposal that was cut short ended in %v", err)
	}

	up := c.keepers[:2]
	c.start(up...)
	for _, k := range up {
		c.await(k, "asked for the operator", func(s Status) bool {
			return strings.HasPrefix(s.WaitingFor, "r2/keeper;") && strings.Contains(s.WaitingFor, "vouch")
		})
	}
	for _, k := range up {
		k.Vouch()
	}
	c.holds(up...)
	c.save(up[1], 1)
}

func TestAKeeperIsReplaced(t *testing.T) {
	if virtual.Runs(t, TestAKeeperIsReplaced) {
		return
	}
	c := newCluster(t, 3)
	c.awaitCurrent(c.keepers...)
	old, via := c.keepers[0], c.keepers[1]
	c.save(via, 3)
	next := c.prepare("r0/next", true)
	c.check(via.Add(c.ctx, next.peer.Name, next.peer.Address, nil))
	for _, err := range []error{via.Promote(c.ctx, next.peer.Name, nil), via.Remove(c.ctx, old.Name, nil)} {
		if !errors.Is(err, ErrRefused) {
			t.Errorf("before the new keeper was up: %v", err)
		}
	}

	member := func(name string, is func(replica.MemberStatus) bool) func(Status) bool {
		return func(s Status) bool {
			return slices.ContainsFunc(s.Members, func(m replica.MemberStatus) bool { return m.Name == name && is(m) })
		}
	}
	c.start(next)
	c.await(via, "saw it catch up", member(next.Name, func(m replica.MemberStatus) bool {
		return m.InTouch && m.Standing == nodev1.Standing_STANDING_CURRENT
	}))
	c.check(via.Promote(c.ctx, next.Name, nil))
	c.await(via, "moved the vote", member(old.Name, func(m replica.MemberStatus) bool { return !m.Voter }))
	c.check(via.Remove(c.ctx, old.Name, nil))

	_ = old.stop() // it may have learnt that it was removed
	c.halt(c.keepers[2])
	c.save(next, 3)
	c.holds(via, next)
}

func TestARestoreBeginsANewHistory(t *testing.T) {
	if virtual.Runs(t, TestARestoreBeginsANewHistory) {
		return
	}
	c := newCluster(t, 3)
	c.awaitCurrent(c.keepers...)
	restored, forgotten := c.keepers[1], c.keepers[2]
	c.save(restored, 3)
	backup := restored.tape.read()
	c.save(restored, 3)
	c.halt(c.keepers...)

	c.wipe(c.keepers[0])
	c.wipe(restored)
	restored.tape.synced, c.saved = reel{Refound(NewHistory(), backup.at, 0, c.peers), backup.text}, backup.text
	c.start(restored, forgotten)
	c.await(restored, "named the keeper with old data", func(s Status) bool { return strings.HasPrefix(s.WaitingFor, forgotten.Name+", which") })

	c.halt(forgotten)
	c.wipe(forgotten)
	c.start(c.keepers[0], forgotten)
	c.holds(c.keepers...)
	c.save(forgotten, 1)
}

// idle returns a log that is open, and does not run.
func idle(t *testing.T, keepers ...Peer) *Log {
	l := must(Open(Config{Name: keepers[0].Name, Dir: t.TempDir(), Keepers: keepers, Clock: clock.New(25 * time.Millisecond), Logger: quiet}, new(tape)))
	t.Cleanup(l.disk.close)
	return l
}

func TestOnlyVotersOutvoteAClock(t *testing.T) {
	if virtual.Runs(t, TestOnlyVotersOutvoteAClock) {
		return
	}
	keepers := []Peer{{Name: "a/k"}, {Name: "b/k"}, {Name: "c/k"}}
	for _, name := range []string{"c/1", "c/2", "c/3"} {
		keepers = append(keepers, Peer{Name: name, Standby: true})
	}
	for fast, want := range map[string]time.Duration{"c/k c/1 c/2 c/3": 0, "b/k c/k": -time.Hour} {
		l := idle(t, keepers...)
		for name := range strings.FieldsSeq(fast) {
			sample := l.Clock.System()
			sample.Wall += int64(time.Hour)
			l.peers[name] = &peer{clock: sample}
		}
		if l.compareClocks(); (l.Clock.Stray() - want).Abs() > time.Minute {
			t.Errorf("with %s an hour fast, our clock is taken to be %v off", fast, l.Clock.Stray())
		}
	}
}

func TestOneSnapshotWillDoHoweverMuchIsSavedMeanwhile(t *testing.T) {
	if virtual.Runs(t, TestOneSnapshotWillDoHoweverMuchIsSavedMeanwhile) {
		return
	}
	c := newCluster(t, 5)
	via, joiner := c.keepers[0], c.keepers[4]
	c.awaitCurrent(c.keepers...)
	c.halt(joiner)
	c.wipe(joiner)
	for via.Status().First < 100 {
		c.save(via, 50)
	}

	pulling, pulled := make(chan struct{}), make(chan struct{})
	joiner.tape.staging = sync.OnceFunc(func() { close(pulling); <-pulled })
	c.start(joiner)
	<-pulling
	time.Sleep(4 * replica.TickEvery) // for its reports to say so
	for range 10 {                    // each is more than the log retains
		c.save(via, 50)
	}
	awaited, last := via.Status().AwaitsJoiner, via.Status().Applied
	close(pulled)
	c.awaitCurrent(joiner)
	c.holds(joiner)
	if c.halt(joiner); joiner.tape.installs != 1 || !awaited {
		t.Errorf("it took %d snapshots; the others waited for it: %v", joiner.tape.installs, awaited)
	}
	c.await(via, "let go of the log", func(s Status) bool { return !s.AwaitsJoiner && s.First > last-100 })
}

func TestASlowLaneHoldsLittle(t *testing.T) {
	p := &peer{entries: lane{queue: make(chan *nodev1.PeerMessage, laneDepth)}}
	p.entries.up.Store(true)
	m := &nodev1.PeerMessage{Kind: &nodev1.PeerMessage_Forward{Forward: &nodev1.Forward{Proposal: make([]byte, MaxPayload)}}}
	for range laneDepth {
		p.send(replica.Send{Message: m, Bulk: true})
	}
	if held := len(p.entries.queue) * MaxPayload; held == 0 || held > 64<<20 {
		t.Errorf("it holds %d MiB", held>>20)
	}
}

func TestProposalsThatAreNeverConfirmedDoNotPileUp(t *testing.T) {
	if virtual.Runs(t, TestProposalsThatAreNeverConfirmedDoNotPileUp) {
		return
	}
	l := idle(t, Peer{Name: "a/k"})
	l.proposals.queue = make([]*Pending, maxPending)
	if _, err := l.Submit(nil); !errors.Is(err, ErrBusy) {
		t.Errorf("got %v", err)
	}
}

func TestAPullFromAHungKeeperEnds(t *testing.T) {
	if virtual.Runs(t, TestAPullFromAHungKeeperEnds) {
		return
	}
	c := &cluster{authority: must(pki.NewAuthority())}
	server, listener := link.NewServer(c.credentials("a/k")), must(socket.Listen("127.0.0.1:0"))
	server.Handle(snapshotLane, pki.Keeper, func(_ context.Context, conn *link.Conn) { conn.Drain() })
	go server.Serve(t.Context(), listener)

	conn := must(link.Dial(t.Context(), c.credentials("b/k"), "a/k", listener.Addr().String(), snapshotLane))
	defer conn.Close()
	if _, err := io.ReadAll(&chunkReader{conn: conn, timeout: 100 * time.Millisecond}); err == nil {
		t.Error("a snapshot that never came was taken as whole")
	}
}

// resumed returns a restored position at the version to which its first leader would skip now.
func resumed(backup *nodev1.Position, above uint64, keepers []Peer) *nodev1.Position {
	at := Refound(NewHistory(), backup, above, keepers)
	at.Index = replica.VersionAfter(at, time.Now().UnixMilli())
	return at
}

// The second and third restores are of a backup that was itself taken after a restore.
func TestEachRestoreGoesOnAboveAllBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keepers := []Peer{{Name: "a/k"}}
		old := &nodev1.Position{Index: 1000, Time: time.Now().UnixMilli()}
		newer := resumed(old, 0, keepers)
		newer.Index += 1000
		reached := newer.Index
		for n, backup := range []*nodev1.Position{newer, newer, old} {
			time.Sleep(time.Minute)
			at := resumed(backup, 0, keepers)
			if at.Index <= reached {
				t.Errorf("restore %d goes on from %d, and the cluster had reached %d", n+2, at.Index, reached)
			}
			reached = max(reached, at.Index+1000)
		}
	})
}

func TestARestoreOutrunsItsBackupThoughTheClockIsBehind(t *testing.T) {
	if virtual.Runs(t, TestARestoreOutrunsItsBackupThoughTheClockIsBehind) {
		return
	}
	now := time.Now()
	for _, backup := range []*nodev1.Position{
		{Index: uint64(now.Unix()+60) << 20, Time: now.UnixMilli()},
		{Index: uint64(now.Unix()-60) << 20, Time: now.Add(time.Hour).UnixMilli()},
	} {
		if at := resumed(backup, 0, []Peer{{Name: "a/k"}}); at.Index < backup.Index+1<<32 {
			t.Errorf("a backup at %d goes on from %d", backup.Index, at.Index)
		}
	}
}

// Most keepers' clocks are behind the backup's time at the first restore, and right at the second.
// journal/bugs/r8-two-restores.md says why a restore cannot know better by itself.
func TestASecondRestoreBeginsAboveTheFirstWhateverTheClock(t *testing.T) {
	if knownbug.Shows(t, "R8", "the second restore goes on from below the first") {
		return
	}
	restoreTwice(t, func(uint64) uint64 { return 0 })
}

func TestASecondRestoreBeginsAboveTheVersionThatItIsGiven(t *testing.T) {
	restoreTwice(t, func(first uint64) uint64 { return first })
}

func restoreTwice(t *testing.T, above func(first uint64) uint64) {
	synctest.Test(t, func(t *testing.T) {
		now, keepers := time.Now(), []Peer{{Name: "a/k"}}
		backup := &nodev1.Position{Index: uint64(now.Add(-time.Minute).Unix()) << 20, Time: now.Add(10 * time.Minute).UnixMilli(), Term: 1, SkippedTerm: 1}
		first := resumed(backup, 0, keepers)
		time.Sleep(20 * time.Minute)
		if second := resumed(backup, above(first.Index), keepers); second.Index <= first.Index {
			t.Errorf("the second restore goes on from below the first: %d after %d", second.Index, first.Index)
		}
	})
}

func TestTwoRestoresOfOneBackupShareNoVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, restoredAgo := range []time.Duration{10 * time.Minute, -10 * time.Minute} {
			now, keepers := time.Now(), []Peer{{Name: "a/k"}}
			backup := &nodev1.Position{Index: uint64(now.Add(-restoredAgo).Unix())<<20 + 5000, Time: now.Add(time.Hour).UnixMilli()}
			first := resumed(backup, 0, keepers)
			time.Sleep(500 * time.Millisecond)
			if second := resumed(backup, 0, keepers); second.Index < first.Index+100_000 {
				t.Errorf("the first restore goes on from version %d, and the second from %d", first.Index, second.Index)
			}
		}
	})
}

// A keeper that has not been migrated is of the same history, and sends no hello.
func TestAKeeperOfAFormatThatIsTooOldIsNotHeard(t *testing.T) {
	if virtual.Runs(t, TestAKeeperOfAFormatThatIsTooOldIsNotHeard) {
		return
	}
	c := newCluster(t, 3)
	c.awaitCurrent(c.keepers...)
	k, old := c.keepers[0], c.keepers[2]
	c.halt(old)
	tell := func(commit uint64, hello ...proto.Message) {
		conn := must(link.Dial(c.ctx, old.Credentials, k.peer.Name, k.peer.Address, controlLane))
		go conn.Drain()
		report := &nodev1.PeerMessage{Kind: &nodev1.PeerMessage_Report{Report: &nodev1.Report{Nonce: commit, Commit: commit}}}
		c.check(conn.Send(append(hello, report, report)...))
		conn.Finish()
		conn.Close()
	}
	heard := func(commit uint64) func(Status) bool {
		return func(s Status) bool {
			return slices.ContainsFunc(s.Members, func(m replica.MemberStatus) bool { return m.Name == old.peer.Name && m.Committed == commit })
		}
	}
	tell(1000, &nodev1.PeerMessage{Format: release.OldestFormat})
	c.await(k, "heard a keeper that is not too old", heard(1000))
	if tell(2000); heard(2000)(k.Status()) {
		t.Error("a keeper that sent no hello was heard")
	}
}
