package reporter

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// The gate is otherwise idle, so no count of its changes.
func TestAKeyThatOnlyStartsASessionIsReportedAsUsed(t *testing.T) {
	for _, last := range []bool{false, true} {
		inVirtualTime(t, func(b bench) {
			time.Sleep(24 * time.Hour) // since the key has been used today
			r := b.newReporter("")
			round := func(last bool) {
				time.Sleep(shortestReportPause)
				r.round(b.Context(), last)
			}
			for round(false); r.walks > 0; round(false) {
				r.queue = nil
			}
			r.queue = nil
			b.identify()
			if round(last); len(r.queue) != 1 || len(r.queue[0].KeyUses) != usage.KeyUseSize {
				t.Errorf("the gate (which is stopping: %v) has %v to report", last, r.queue)
			}
		})
	}
}

// No keeper is in reach for an hour. A copy of the folder at any moment is what a crash would leave.
func TestACrashLosesOnlyTheLastSecondsOfAGateThatIsCutOff(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		dir := b.TempDir()
		b.reporter = b.newReporter(dir)
		ctx, stop := context.WithCancel(b.Context())
		var running sync.WaitGroup
		running.Go(func() { b.reporter.Run(ctx) })
		for calls := uint64(1); calls <= 12; calls++ {
			b.decide()
			time.Sleep(15 * time.Second)
			synctest.Wait()
			if left := callsIn(b, dir); left != calls {
				t.Errorf("the disk has %d calls of %d", left, calls)
			}
			time.Sleep(5 * time.Minute)
		}
		stop()
		running.Wait()
		time.Sleep(lastRoundTime)
	})
}

// callsIn returns the allowed calls that a gate would send if it started from a folder.
func callsIn(b bench, dir string) (allowed uint64) {
	left := newBacklog(dir, b.log)
	left.load()
	report, _ := left.next("home/keeper")
	for _, p := range report.Parts {
		b.must(usage.ReadRows(p.Rows, func(_ []byte, c usage.Counts) { allowed += c.Allowed }))
	}
	return allowed
}

func TestAGateKeepsAPartUntilItIsEntered(t *testing.T) {
	b, dir := newBench(t, config.Gate{}), t.TempDir()
	parts := newBacklog(dir, b.log)
	for _, calls := range []uint64{1, 10, 100} {
		parts.add([]*nodev1.UsagePart{{Rows: usage.AppendRow(nil, "acme", usage.Counts{Allowed: calls})}})
	}
	upTo := func(n uint64) []*nodev1.UsageMark { return []*nodev1.UsageMark{{Stream: parts.stream, Number: n}} }
	b.must(parts.write())
	parts.hear("near", &nodev1.UsageReceipt{Entered: upTo(1), Held: upTo(2)})
	if b.must(parts.write()); callsIn(b, dir) != 110 {
		t.Errorf("the disk has %d calls", callsIn(b, dir))
	}
	near, _ := parts.next("near")
	far, _ := parts.next("far")
	if len(near.Parts) != 1 || near.Parts[0].Follows != 2 || len(far.Parts) != 2 || far.Parts[0].Follows != 0 {
		t.Errorf("the keeper that holds a part is sent %v, and another %v", near, far)
	}
}

// The gate goes on deciding while no keeper can enter its parts, as when three regions' disks are full.
func TestACrashLosesOnlyTheLastSecondsOfAGateWhoseBacklogIsFull(t *testing.T) {
	b, dir := newBench(t, config.Gate{}), t.TempDir()
	r := b.newReporter(dir)
	for rows := make([]byte, reportBytes); !r.backlog.isFull(); {
		r.backlog.add([]*nodev1.UsagePart{{Rows: rows}})
	}
	for _, p := range r.backlog.list() { // to spare the test 64 MiB of writes
		r.backlog.onDisk[partName(p)] = p
	}
	filled, want := r.backlog.made, uint64(0)
	call := func(tenant string, hour usage.Hour, calls uint64) {
		c := r.unreported[tenantHour{tenant, hour}]
		c.Allowed, want = c.Allowed+calls, want+calls
		r.unreported[tenantHour{tenant, hour}] = c
		r.sealRows(false)
		if b.must(r.backlog.write()); callsIn(b, dir) != want {
			t.Errorf("the disk has %d calls of %d", callsIn(b, dir), want)
		}
	}
	call("acme", 5, 1)
	call("acme", 5, 10)
	call("other", 5, 100)
	call("acme", 4, 1000)
	if sent := r.backlog.list(); sent[len(sent)-1].Number != filled {
		t.Error("a part that may yet change can be sent")
	}

	entered := []*nodev1.UsageMark{{Stream: r.backlog.stream, Number: filled}}
	r.backlog.hear("home/keeper", &nodev1.UsageReceipt{Entered: entered, Held: entered})
	call("acme", 5, 10_000)
	call("acme", 5, 100_000)
	if report, whole := r.backlog.next("home/keeper"); !whole || len(report.Parts) != 3 || len(r.unreported) > 0 {
		t.Errorf("once there is room the gate sends %v, and keeps %v", report, r.unreported)
	}
}

// The copy is taken while the backlog is full, and its parts are entered first. A keeper takes only a part that is beyond its stream's last.
func TestACopyOfTheFolderTakesNothingFromAGateWhoseBacklogIsFull(t *testing.T) {
	b, dir := newBench(t, config.Gate{}), t.TempDir()
	r := b.newReporter(dir)
	entered, billed := map[uint64]uint64{}, map[[2]uint64]uint64{}
	enter := func(from *backlog) {
		report, _ := from.next("home/keeper")
		for _, p := range report.Parts {
			if p.Number <= entered[p.Stream] {
				continue
			}
			at := [2]uint64{p.Stream, p.Number}
			if entered[p.Stream] = p.Number; p.Cumulative {
				at[1] = 0
			}
			billed[at] = 0
			b.must(usage.ReadRows(p.Rows, func(_ []byte, c usage.Counts) { billed[at] += c.Allowed }))
		}
	}
	r.unreported[tenantHour{"acme", 5}] = usage.Counts{Allowed: 1}
	r.backlog.keepSums(r.unreported)
	b.must(r.backlog.write())
	copied := newBacklog(dir, b.log)
	copied.load()
	enter(copied)

	r.unreported[tenantHour{"acme", 5}] = usage.Counts{Allowed: 11}
	r.unreported[tenantHour{"other", 5}] = usage.Counts{Allowed: 100}
	r.sealRows(false)
	enter(r.backlog)
	total := uint64(0)
	for _, calls := range billed {
		total += calls
	}
	if total != 111 {
		t.Errorf("the bill has %d calls of 111", total)
	}
}

func TestAGateSaysHowOldItsPartsAre(t *testing.T) {
	b, dir, now := newBench(t, config.Gate{}), t.TempDir(), time.Duration(0)
	var r *Reporter
	call := func(after time.Duration) {
		now += after
		r.unreported[tenantHour{"acme", 5}] = usage.Counts{Allowed: 1}
		r.sealRows(false)
		b.must(r.backlog.write())
	}
	for range 2 {
		r = b.newReporter(dir)
		r.backlog.now = func() time.Duration { return now }
		r.backlog.load()
		call(0)
	}
	call(10 * time.Second)
	if report, _ := r.backlog.next("home/keeper"); report.Parts[0].AgeNanos != 0 || report.Parts[1].AgeNanos != int64(10*time.Second) {
		t.Errorf("only a part of this start has an age, and the gate sends %v", report)
	}
	if owed := r.backlog.owes(); owed != nil {
		t.Errorf("the gate owes %v, which a crash may lose", owed)
	}
	// The second part may have calls from just after the first was made.
	if now += usage.CrashLoss - 11*time.Second; r.backlog.owes().GetNumber() != 2 {
		t.Errorf("a second before a crash could lose too much, the gate owes %v", r.backlog.owes())
	}
	call(10 * time.Second)
	r.backlog.hear("home/keeper", &nodev1.UsageReceipt{Entered: []*nodev1.UsageMark{{Stream: r.backlog.stream, Number: 3}}})
	if call(time.Minute); r.backlog.owes() != nil {
		t.Errorf("the gate owes %v, which is entered", r.backlog.owes())
	}
}

// A keeper notes a gate that asks for proofs, which may be before the gate's first claim.
func TestAGateThatStopsAtOnceStillOffersALastClaim(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		r := b.newReporter("")
		r.awaited.Store(true)
		if r.round(b.Context(), true); !r.due {
			t.Error("the gate looks for no keeper, so bills would wait for it")
		}
	})
}

// The gate's region is cut off. Its own keeper holds what it is sent but cannot enter it, so each round goes on to the others,
// and waits for their handshakes. The stop comes as the first of those begins.
func TestAGateThatStopsInACutLeavesItsLastClaimWithItsOwnKeeper(t *testing.T) {
	b := newBench(t, config.Gate{})
	creds, err := b.ca.Issue(pki.Identity{Name: "home/keeper", Role: pki.Keeper})
	b.must(err)
	var peers []config.Peer
	var listeners []net.Listener
	for _, region := range []string{"home", "b", "c", "d", "e"} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		b.must(err)
		defer l.Close()
		peers, listeners = append(peers, config.Peer{Name: region + "/keeper", Address: l.Addr().String()}), append(listeners, l)
	}
	b.keepers = peers

	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var claimed atomic.Bool
	lanes := link.NewServer(creds)
	lanes.Handle(link.Usage, pki.Gate, func(_ context.Context, conn *link.Conn) {
		if report := new(nodev1.UsageReport); conn.Send(&nodev1.UsageTicket{Format: release.Format}) == nil && conn.Recv(report) == nil {
			claimed.CompareAndSwap(false, report.Claim.GetLast())
			conn.Send(&nodev1.UsageReceipt{Refused: !claimed.Load()})
			conn.Drain()
		}
	})
	running.Go(func() { lanes.Serve(t.Context(), listeners[0]) })
	alive, stop := context.WithCancel(t.Context())
	defer stop()
	running.Go(func() {
		if conn, err := listeners[1].Accept(); err == nil {
			stop()
			io.Copy(io.Discard, conn)
			conn.Close()
		}
	})
	if b.reporter.Run(alive); !claimed.Load() {
		t.Error("the keeper has no last claim, so bills would wait for the gate")
	}
}

// The keeper's log has stalled, so it enters nothing.
func TestAGateThatHasDroppedCountsDoesNotEndTheWaitForThemWhenItStops(t *testing.T) {
	for _, dropped := range []*nodev1.UsageMark{nil, {Stream: 1, Number: 1}} {
		b := newBench(t, config.Gate{})
		creds, err := b.ca.Issue(pki.Identity{Name: "home/keeper", Role: pki.Keeper})
		b.must(err)
		l, err := net.Listen("tcp", "127.0.0.1:0")
		b.must(err)

		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		var claim atomic.Pointer[nodev1.UsageClaim]
		lanes := link.NewServer(creds)
		lanes.Handle(link.Usage, pki.Gate, func(_ context.Context, conn *link.Conn) {
			if report := new(nodev1.UsageReport); conn.Send(&nodev1.UsageTicket{Format: release.Format}) == nil && conn.Recv(report) == nil {
				claim.Store(report.Claim)
				conn.Send(&nodev1.UsageReceipt{Refused: true})
				conn.Drain()
			}
		})
		running.Go(func() { lanes.Serve(t.Context(), l) })
		conn, err := link.Dial(t.Context(), b.creds, "home/keeper", l.Addr().String(), link.Usage)
		b.must(err)
		b.reporter.backlog.dropped = dropped
		b.reporter.offer(t.Context(), visitOn(conn, true))
		conn.Close()
		if c := claim.Load(); c == nil || c.Last != (dropped == nil) {
			t.Errorf("the gate has dropped %v, and claims %v", dropped, c)
		}
	}
}

// The keeper takes the use, and then its lane for proofs ends, as in a crash.
func TestAKeysUseIsReportedAgainIfItsKeeperMayHaveCrashed(t *testing.T) {
	if left := time.Until(time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)); left < 20*time.Second {
		time.Sleep(left + time.Second) // a gate repeats only today's uses
	}
	b := newBench(t, config.Gate{})
	creds, err := b.ca.Issue(pki.Identity{Name: "home/keeper", Role: pki.Keeper})
	b.must(err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	b.must(err)
	b.keepers = []config.Peer{{Name: "home/keeper", Address: l.Addr().String()}}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var uses atomic.Int64
	lanes := link.NewServer(creds)
	lanes.Handle(link.Usage, pki.Gate, func(_ context.Context, conn *link.Conn) {
		for report := new(nodev1.UsageReport); conn.Send(new(nodev1.UsageTicket)) == nil && conn.Recv(report) == nil; conn.Send(new(nodev1.UsageReceipt)) {
			uses.Add(int64(len(report.KeyUses) / usage.KeyUseSize))
		}
	})
	running.Go(func() { lanes.Serve(t.Context(), l) })
	b.load(10)
	b.decide()
	reported := func() int64 { // until the gate has nothing more to say
		for r := b.reporter; ; {
			if r.round(t.Context(), false); r.walks == 0 && len(r.queue) == 0 {
				return uses.Swap(0)
			}
		}
	}
	if first, then := reported(), reported(); first == 0 || then != 0 {
		t.Fatalf("the use is reported %d times, and then %d", first, then)
	}
	b.reporter.LoseSightOf("home/keeper")
	if again, then := reported(), reported(); again == 0 || then != 0 {
		t.Errorf("after the crash it is reported %d times, and then %d", again, then)
	}
}

// A keeper gives a sample with the receipt for a part, and an older one with a receipt for nothing.
func TestAGateShowsItsSampleAfterARestart(t *testing.T) {
	b, dir := newBench(t, config.Gate{}), t.TempDir()
	r := b.newReporter(dir)
	r.unreported[tenantHour{"acme", 5}] = usage.Counts{Allowed: 1}
	r.sealRows(false)
	r.backlog.hear("home/keeper", &nodev1.UsageReceipt{Entered: []*nodev1.UsageMark{{Stream: r.backlog.stream, Number: 1}}, Sample: &nodev1.SheetName{Version: 2}})
	r.backlog.hear("far/keeper", &nodev1.UsageReceipt{Sample: &nodev1.SheetName{Version: 1}})
	b.must(r.backlog.write())

	creds, err := b.ca.Issue(pki.Identity{Name: "home/keeper", Role: pki.Keeper})
	b.must(err)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	b.must(err)
	b.keepers = []config.Peer{{Name: "home/keeper", Address: l.Addr().String()}}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	var shown atomic.Uint64
	lanes := link.NewServer(creds)
	lanes.Handle(link.Usage, pki.Gate, func(_ context.Context, conn *link.Conn) {
		for report := new(nodev1.UsageReport); conn.Send(&nodev1.UsageTicket{Format: release.Format}) == nil && conn.Recv(report) == nil; conn.Send(new(nodev1.UsageReceipt)) {
			shown.Store(report.Claim.GetSample().GetVersion())
		}
	})
	running.Go(func() { lanes.Serve(t.Context(), l) })
	r = b.newReporter(dir)
	for r.backlog.load(); r.claimedAt == 0; {
		r.round(t.Context(), false)
	}
	if shown.Load() != 2 {
		t.Errorf("the gate shows the sample %d", shown.Load())
	}
}

func TestNoCountsGoToAClusterThatTheGateRefuses(t *testing.T) {
	for _, isOther := range []bool{false, true} {
		b := newBench(t, config.Gate{})
		creds, err := b.ca.Issue(pki.Identity{Name: "home/keeper", Role: pki.Keeper})
		b.must(err)
		var reported atomic.Bool
		lanes := link.NewServer(creds)
		lanes.Handle(link.Usage, pki.Gate, func(_ context.Context, conn *link.Conn) {
			if conn.Send(&nodev1.UsageTicket{Format: release.Format, History: otherHistory, FoundedEmpty: isOther}) == nil && conn.Recv(new(nodev1.UsageReport)) == nil {
				reported.Store(true)
			}
		})
		l, err := net.Listen("tcp", "127.0.0.1:0")
		b.must(err)
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { lanes.Serve(t.Context(), l) })

		for what, send := range map[string]func(*link.Conn){
			"counts":    func(conn *link.Conn) { b.reporter.offer(t.Context(), visitOn(conn, false)) },
			"last uses": func(conn *link.Conn) { b.reporter.exchange(visitOn(conn, false), new(nodev1.UsageReport)) },
		} {
			conn, err := link.Dial(t.Context(), b.creds, "home/keeper", l.Addr().String(), link.Usage)
			b.must(err)
			send(conn)
			if conn.Close(); reported.Swap(false) == isOther {
				t.Errorf("that the keeper is of another cluster is %v, and that it got %s is too", isOther, what)
			}
		}
	}
}

// visitOn returns a visit that only its context ends.
func visitOn(conn *link.Conn, last bool) *visit {
	return &visit{conn: conn, last: last, end: func() {}}
}
