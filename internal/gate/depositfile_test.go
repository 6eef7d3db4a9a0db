package gate

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/outbox"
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
	b.load(1, 10)
	b.must(b.entry(index, shared[1]))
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
	b.load(1, 10)
	b.must(b.entry(20, shared[1]))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { b.quota.inheritDeposits(ctx) })
	eventually(t, "the deposit to be read", func() bool { return b.untaken() == 1 })

	b.quota.apply(&nodev1.LedgerUpdate{Taken: []*nodev1.Deposit{{Gate: 7, Serial: 1}}}, true)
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
	b.load(1, 10)
	b.must(b.entry(15, forked[1]))
	b.must(b.entry(30, forked[2]))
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

// Its port is closed as a killed gate's is. If it were taken for dead, limit_reached would be said, and taken back when it starts again.
func TestANeighbourThatLeftDepositsOnItsDiskIsNotReportedDead(t *testing.T) {
	if virtual.Runs(t, TestANeighbourThatLeftDepositsOnItsDiskIsNotReportedDead) {
		return
	}
	const killed = 9
	b, stopping := newBench(t, config.Gate{}), newBench(t, config.Gate{Data: t.TempDir()})
	name, stopped := b.creds.Identity().Name, stopping.quota.table.Incarnation()
	b.quota.neighbours.region, stopping.quota.neighbours.region = pki.Region(name), pki.Region(name)
	const closedPort = "127.0.0.1:1"
	b.quota.apply(&nodev1.LedgerUpdate{Epoch: &nodev1.EpochRow{Epoch: 1}, Long: &nodev1.LongUpdate{Format: 8}, Rosters: []*nodev1.RosterRow{
		{Number: 1, Gates: []*nodev1.GateRow{{Incarnation: stopped, Number: 1, Name: name, Address: closedPort}, {Incarnation: killed, Number: 2, Name: name, Address: closedPort}}},
		{Number: 2, Missing: []*nodev1.MissingRow{{Incarnation: stopped, Name: name}, {Incarnation: killed, Name: name}}},
	}}, true)
	eventually(t, "the rosters", func() bool { return b.quota.table.Deal().Known(stopped) != nil })

	listener, err := socket.Listen("127.0.0.1:0")
	b.must(err)
	server, ended := link.NewServer(b.creds), make(chan struct{})
	server.Handle(link.Neighbour, pki.Gate, func(ctx context.Context, conn *link.Conn) {
		defer close(ended)
		b.quota.serveNeighbour(ctx, conn, 0)
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { server.Serve(t.Context(), listener) })
	conn, err := link.Dial(t.Context(), b.creds, name, listener.Addr().String(), link.Neighbour)
	b.must(err)
	running.Go(func() { stopping.quota.serveNeighbour(t.Context(), conn, 0) })
	eventually(t, "the link", func() (linked bool) {
		stopping.quota.do(func(clock.Instant) { linked = len(stopping.quota.neighbours.all()) > 0 })
		return linked
	})
	stopping.quota.do(func(now clock.Instant) { stopping.quota.holder.Inherit([]*nodev1.Deposit{{Gate: 7, Serial: 1}}, now) })
	stopping.quota.closeHolder(false)
	eventually(t, "the gate's word", func() (heard bool) {
		b.quota.do(func(clock.Instant) {
			heard = slices.ContainsFunc(b.quota.neighbours.all(), func(l *neighbourLink) bool { return l.leaving })
		})
		return heard
	})
	conn.Close()
	<-ended

	heard := make(chan []uint64, 1)
	keeperListener, err := socket.Listen("127.0.0.1:0")
	b.must(err)
	relay := link.NewServer(b.creds)
	relay.Handle(link.Neighbour, pki.Gate, func(_ context.Context, conn *link.Conn) {
		got := new(nodev1.QuotaBatch)
		conn.Recv(got)
		heard <- got.Command.GetDeaths()
	})
	running.Go(func() { relay.Serve(t.Context(), keeperListener) })
	lane, err := link.Dial(t.Context(), b.creds, name, keeperListener.Addr().String(), link.Neighbour)
	b.must(err)
	defer lane.Close()
	k, out := new(keeper), outbox.New()
	running.Go(func() { out.Send(t.Context(), lane, 0) })
	b.quota.do(func(clock.Instant) { b.keepers.all, b.quota.keepers[k] = []*keeper{k}, out })
	for len(heard) == 0 { // a dial can time out on a busy machine
		b.quota.reportDeaths(t.Context())
		time.Sleep(10 * time.Millisecond)
	}
	if deaths := <-heard; !slices.Equal(deaths, []uint64{killed}) {
		t.Errorf("the gate reported the deaths of %v, and only %d was killed", deaths, killed)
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
	time.AfterFunc(diskTimeout+time.Second, b.quota.depositFile.mu.Unlock)
	if safe, waited := b.quota.closeHolder(false), time.Since(began); !safe && waited < saveTimeout {
		t.Errorf("the gate gave its units up after %v", waited)
	}
	eventually(t, "the write to end", func() bool { _, err := os.Stat(filepath.Join(folder, depositFileName)); return err == nil })
}
