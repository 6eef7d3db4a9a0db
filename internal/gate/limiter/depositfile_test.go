package limiter

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/slowdisk"
	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/virtual"
)

func (b bench) untaken() (n int) {
	b.quota.do(func(clock.Instant) { n = len(b.quota.holder.Untaken()) })
	return n
}

// leaveDeposit stops a gate that has no keeper, at an index in chapter 100, and returns its data folder.
func leaveDeposit(t *testing.T, index uint64) (folder string) {
	folder = t.TempDir()
	b := newBench(t, config.Gate{Data: folder})
	b.reach(index, index)
	b.quota.do(func(now clock.Instant) {
		b.quota.holder.Inherit([]*nodev1.Deposit{{Gate: 7, Serial: 1, Messages: []byte{1}}}, now)
	})
	b.quota.closeHolder(false)
	return folder
}

func TestADepositThatNoKeeperTookIsSentByTheNextGate(t *testing.T) {
	if virtual.Runs(t, TestADepositThatNoKeeperTookIsSentByTheNextGate) {
		return
	}
	folder := leaveDeposit(t, 15)
	b := newBench(t, config.Gate{Data: folder})
	b.reach(20, 20)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { b.quota.inheritDeposits(ctx) })
	eventually(t, "the deposit to be read", func() bool { return b.untaken() == 1 })

	b.quota.Apply(&nodev1.LedgerUpdate{Taken: []*nodev1.Deposit{{Gate: 7, Serial: 1}}}, true)
	eventually(t, "the file to be removed", func() bool {
		_, err := os.Stat(filepath.Join(folder, depositFileName))
		return os.IsNotExist(err)
	})
}

func TestADepositOfALostPastIsNotSent(t *testing.T) {
	if virtual.Runs(t, TestADepositOfALostPastIsNotSent) {
		return
	}
	b := newBench(t, config.Gate{Data: leaveDeposit(t, 16)})
	b.reach(30, 15)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	defer func() { cancel(); <-done }()
	go func() { b.quota.inheritDeposits(ctx); close(done) }()
	eventually(t, "the file to be read", func() bool {
		if b.untaken() > 0 {
			t.Fatal("the gate sends a deposit from entries that the keepers have lost")
		}
		select {
		case <-done:
			return true
		default:
			return false
		}
	})
}

// The gate is stopped before it has a policy, and so before it could tell whether to send what it found.
func TestAGateThatStopsAsItStartsKeepsTheDepositsOfItsLastStop(t *testing.T) {
	folder := leaveDeposit(t, 15)
	brief := newBench(t, config.Gate{Data: folder})
	brief.quota.do(func(now clock.Instant) { brief.quota.holder.HandOver(1, now) })
	brief.quota.closeHolder(false)

	left, err := readChecked(folder, depositFileName)
	if err != nil || len(left.Deposits) != 2 || left.Index != 15 {
		t.Errorf("the file has %d deposits that rest on entry %d, and should have both gates' on entry 15; error: %v", len(left.Deposits), left.Index, err)
	}
}

// A gate that gave up would end before the file had its name, and its units would be lost though it had stopped cleanly.
func TestAStopWithNoKeeperWaitsForASlowDiskToTakeItsDeposits(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	b := newBench(t, config.Gate{Data: folder})
	b.quota.do(func(now clock.Instant) { b.quota.holder.Inherit([]*nodev1.Deposit{{Gate: 7, Serial: 1}}, now) })
	b.quota.depositFile.mu.Lock()
	began := time.Now()
	time.AfterFunc(slowdisk.Timeout+time.Second, b.quota.depositFile.mu.Unlock)
	if safe, waited := b.quota.closeHolder(false), time.Since(began); !safe && waited < slowdisk.SaveTimeout {
		t.Errorf("the gate gave its units up after %v", waited)
	}
	eventually(t, "the write to end", func() bool { _, err := os.Stat(filepath.Join(folder, depositFileName)); return err == nil })
}

// If it were killed now and taken for dead, limit_reached would be said, and taken back when it starts again.
func TestAGateThatLeavesDepositsOnItsDiskDropsItsLifelines(t *testing.T) {
	b := newBench(t, config.Gate{Data: t.TempDir()})
	if b.quota.closeHolder(false); b.quota.depositFile.mayOutlive.Err() != nil {
		t.Fatal("a gate that leaves nothing has dropped its lifelines, so bills would wait if it were killed")
	}
	b.quota.do(func(now clock.Instant) { b.quota.holder.Inherit([]*nodev1.Deposit{{Gate: 7, Serial: 1}}, now) })
	if b.quota.closeHolder(false); b.quota.depositFile.mayOutlive.Err() == nil {
		t.Error("the gate still holds its lifelines")
	}
}

// A gate of format 8 takes a closed port for a death, unless it has been told this.
func TestInFormat8AGateTellsItsNeighboursThatItLeftDeposits(t *testing.T) {
	if virtual.Runs(t, TestInFormat8AGateTellsItsNeighboursThatItLeftDeposits) {
		return
	}
	b := newBench(t, config.Gate{Data: t.TempDir()})
	b.quota.neighbours.region = "home"
	l, err := socket.Listen("127.0.0.1:0")
	b.must(err)
	var told atomic.Bool
	neighbour := link.NewServer(b.creds)
	neighbour.Handle(link.Neighbour, pki.Gate, func(_ context.Context, conn *link.Conn) {
		conn.Send(&nodev1.QuotaBatch{Hello: &nodev1.Hello{Incarnation: 2}})
		for got := new(nodev1.QuotaBatch); conn.Recv(got) == nil; {
			told.CompareAndSwap(false, got.Hello.GetLeaving() && got.Hello.GetLeftDeposits())
		}
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { neighbour.Serve(t.Context(), l) })
	conn, err := link.Dial(t.Context(), b.creds, "home/gate", l.Addr().String(), link.Neighbour)
	b.must(err)
	running.Go(func() { b.quota.serveNeighbour(t.Context(), conn, 0) })
	eventually(t, "the link", func() (linked bool) {
		b.quota.do(func(clock.Instant) { linked = b.quota.neighbours.linked(2) })
		return linked
	})

	b.quota.do(func(now clock.Instant) { b.quota.holder.Inherit([]*nodev1.Deposit{{Gate: 7, Serial: 1}}, now) })
	b.quota.closeHolder(false)
	eventually(t, "the gate's word", told.Load)
}
