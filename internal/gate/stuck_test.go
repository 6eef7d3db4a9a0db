package gate

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/holder"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// hangQuota keeps the holder busy until the function that it returns is called.
func (b bench) hangQuota() (release func()) {
	hung, released := make(chan struct{}), make(chan struct{})
	go b.quota.WithHolder(func(*holder.Holder) {
		close(hung)
		<-released
	})
	<-hung
	return func() { close(released) }
}

// applyLedger returns when the holder has an update.
func (b bench) applyLedger(u *nodev1.LedgerUpdate) {
	b.quota.Apply(u, true)
	b.awaitHolder()
}

// awaitHolder returns when the holder has all that is queued.
func (b bench) awaitHolder() {
	applied := make(chan struct{})
	b.quota.InTurn(func() { close(applied) })
	<-applied
}

func eventually(t testing.TB, what string, holds func() bool) {
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited a minute for %s", what)
		}
	}
}

// This runs in real time, since virtual time stands still while a goroutine waits for a mutex.
func TestAHolderThatHangsCostsOnlyLimitedCalls(t *testing.T) {
	b := newBench(t, config.Gate{})
	b.load(1, 10)
	newHotPath(b)
	b.applyLedger(new(nodev1.LedgerUpdate)) // so that the holder hears of the accounts that were put in its table
	check := func(uri string) (reason batch.Reason, version uint64) {
		c, a := callWith(0, -1), new(Answer)
		c.URI = []byte(uri)
		b.prove(1, b.mirror.version(), -time.Hour) // a lease that no pause of a busy machine outlasts
		b.Decide(c, a)
		return publicReasons[a.Reason], a.Version
	}

	release, fed := b.hangQuota(), make(chan error, 1)
	go func() {
		var err error
		for version := uint64(12); version <= 20 && err == nil; version++ {
			row := &nodev1.AccountRow{Id: 1, Epoch: 1, Seconds: 1800, Limit: int64(version), Cost: 1, Grain: 1}
			err = b.take(&nodev1.Feed{
				Kind: &nodev1.Feed_Update{Update: &nodev1.Update{Version: version}}, Ledger: &nodev1.LedgerUpdate{Accounts: []*nodev1.AccountRow{row}},
			})
		}
		fed <- err
	}()
	eventually(t, "the feed", func() bool { return len(fed) > 0 })
	b.must(<-fed)

	horizon := b.quota.Table().Horizon()
	if reason, version := check("/free"); reason != batch.Allowed || version != 20 {
		t.Errorf("a call with no limit got %v at version %d", reason, version)
	}
	if reason, _ := check("/ample"); reason != batch.QuotaUnavailable {
		t.Errorf("a call whose limit has been edited meanwhile got %v", reason)
	}
	if b.quota.Table().Horizon() != horizon {
		t.Error("the horizon moved while updates were queued")
	}

	release()
	eventually(t, "quota to catch up", b.quota.CaughtUp)
	now, table := b.Now(), b.quota.Table()
	table.Receive(1, table.Account(1).Period.At(account.TimeOf(now.Wall)), 1, 0, now)
	if reason, _ := check("/ample"); reason == batch.QuotaUnavailable || b.quota.Table().Terms(1).Limit != 20 {
		t.Errorf("after catching up a call got %v, and the limit is %d", reason, b.quota.Table().Terms(1).Limit)
	}
}

func TestAGateWhoseFeedIsStuckSaysSo(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		b.load(1, 10)
		if time.Sleep(2 * stuckAfter); b.Stuck() != "" {
			b.Error("a gate that only hears from no keeper says that it is stuck")
		}
		released := make(chan struct{})
		b.mirror.reached = func(uint64) { <-released }
		go b.update(&nodev1.Update{Version: 11})
		if time.Sleep(stuckAfter + time.Second); b.Stuck() != "feed" {
			b.Errorf("the stuck part is %q", b.Stuck())
		}
		close(released)
		if synctest.Wait(); b.Stuck() != "" {
			b.Error("the gate says that it is stuck after its feed has gone on")
		}
	})
}

func TestAHolderThatHangsShowsInTheQuotaLoop(t *testing.T) {
	b := newBench(t, config.Gate{})
	release := b.hangQuota()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go b.quota.Run(ctx)
	overdue := func() bool { return b.quota.Busy(b.Now().Mono+2*stuckAfter) > stuckAfter }
	eventually(t, "the loop to be seen waiting", overdue)
	release()
	eventually(t, "the loop to go on", func() bool { return !overdue() })
}

// A cold start brings hundreds of updates a second that only move units, just when the holder is busiest.
func TestTheFeedDoesNotWaitForUpdatesThatOnlyMoveUnits(t *testing.T) {
	b := newBench(t, config.Gate{})
	b.load(1, 10)
	newHotPath(b)
	b.applyLedger(new(nodev1.LedgerUpdate))
	b.prove(1, 10, -time.Hour)
	eventually(t, "that proof's horizon to pass through the queue", b.quota.CaughtUp)
	horizon := b.quota.Table().Horizon()

	release, fed := b.hangQuota(), make(chan error, 1)
	go func() {
		var err error
		for index := uint64(12); index < 1000 && err == nil; index++ {
			award := &nodev1.Draw{Account: 1, Gate: b.quota.Table().Incarnation() + 2, Units: 1}
			err = b.take(&nodev1.Feed{Index: index, Ledger: &nodev1.LedgerUpdate{Awards: []*nodev1.Draw{award}}})
		}
		fed <- err
	}()
	eventually(t, "the feed", func() bool { return len(fed) > 0 })
	b.must(<-fed)

	c, a := callWith(0, -1), new(Answer)
	c.URI = []byte("/ample")
	if b.Decide(c, a); publicReasons[a.Reason] != batch.Allowed {
		t.Errorf("a call that had its units got %v", publicReasons[a.Reason])
	}
	if b.prove(1, 10, -2*time.Hour); b.quota.Table().Horizon() != horizon {
		t.Error("the horizon moved while updates were queued")
	}
	release()
	eventually(t, "the horizon to move", func() bool { return b.quota.Table().Horizon() != horizon })
}

func TestAHolderThatHangsHoldsUpNoHeartbeat(t *testing.T) {
	var heard atomic.Int32
	conn := dialFake(t, link.Quota, func(_ context.Context, conn *link.Conn) {
		for conn.Recv(new(nodev1.QuotaBatch)) == nil {
			heard.Add(1)
		}
	})
	b := newBench(t, config.Gate{})
	b.load(1, 10)
	b.prove(1, 10, -time.Hour)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { b.quota.Run(t.Context()) })
	running.Go(func() { b.quotaLane(t.Context(), new(keeper), conn) })
	eventually(t, "a heartbeat", func() bool { return heard.Load() > 0 })

	defer b.hangQuota()()
	before := heard.Load()
	eventually(t, "heartbeats while the holder hangs", func() bool { return heard.Load() >= before+5 })
}
