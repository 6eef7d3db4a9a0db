package reporter

import (
	"context"
	"log/slog"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper/archive"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// These tests are about counts that a gate has no room for. No keeper hears its asks, as in a cut.

// A biller is a real archive and store, which a gate reaches over a real link. The test moves its log's time.
type biller struct {
	*archive.Archive
	b bench

	mu       sync.Mutex // guards position
	position nodev1.Position
}

// newBiller makes one the gate's only keeper.
func newBiller(b bench) *biller {
	creds, err := b.ca.Issue(pki.Identity{Name: "home/keeper", Role: pki.Keeper})
	b.must(err)
	l, err := socket.Listen("127.0.0.1:0")
	b.must(err)
	b.keepers = []config.Peer{{Name: "home/keeper", Address: l.Addr().String()}}
	quiet := slog.New(slog.DiscardHandler)
	state, err := store.Open(vfs.NewMem(), "state", quiet)
	b.must(err)
	b.Cleanup(func() { state.Close() })
	k := &biller{b: b}
	k.position.History, k.position.Time = 7, time.Now().UnixMilli()
	k.Archive, err = archive.Open(archive.Config{
		Dir: b.TempDir(), Credentials: creds, Clock: b.clock, Logger: quiet, Store: state, Settled: time.Now,
		Members:    func() []*nodev1.Member { return []*nodev1.Member{{Name: "home/keeper", Voter: true}} },
		IsTenant:   func([]byte) bool { return true },
		CatchingUp: func() bool { return false },
		Current:    func() bool { return true },
		Proven:     func() time.Duration { return b.clock.Now().Mono },
		Propose:    func(_ context.Context, payload []byte) (replog.Outcome, error) { return k.apply(0, payload) },
	})
	b.must(err)
	k.pass(2 * time.Hour) // so that the hour of the calls is over
	lanes := link.NewServer(creds)
	k.Register(lanes)
	var running sync.WaitGroup
	b.Cleanup(running.Wait)
	running.Go(func() { lanes.Serve(b.Context(), l) })
	running.Go(func() { k.Run(b.Context()) })
	for !k.HasHistory() {
		time.Sleep(time.Millisecond)
	}
	return k
}

func (k *biller) apply(after time.Duration, payload []byte) (replog.Outcome, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	p := &k.position
	p.Index, p.Time = p.Index+1, p.Time+after.Milliseconds()
	results, err := k.Store.Apply([]replog.Entry{{Index: p.Index, Member: "home/keeper", Time: p.Time, Settled: p.Time, Payload: payload}}, proto.CloneOf(p))
	if err != nil {
		return replog.Outcome{}, err
	}
	return replog.Outcome{Value: results[0]}, nil
}

func (k *biller) pass(d time.Duration) {
	_, err := k.apply(d, nil)
	k.b.must(err)
}

// hearsOut has a gate stop, and returns once the log has all of its parts and its claim.
func (k *biller) hearsOut(r *Reporter) {
	for r.round(k.b.Context(), true); r.due; {
		r.round(k.b.Context(), true)
	}
	for claimed := false; !claimed; time.Sleep(time.Millisecond) {
		k.b.must(k.Store.View(func(v *store.View) error {
			claimed = v.UsageGate("home/gate", r.backlog.stream).GetClaimed() != 0
			return nil
		}))
	}
}

// expectDoubt checks what the bill for the days of the calls waits for, which is nothing if want is empty.
func (k *biller) expectDoubt(when, want string) {
	k.b.Helper()
	k.pass(48 * time.Hour)
	k.b.must(k.Store.View(func(v *store.View) error {
		doubt := k.Doubt(v, archive.Query{From: time.Now().Add(-time.Hour), To: time.Now()})
		if (doubt == nil) != (want == "") || doubt != nil && !strings.Contains(doubt.Why, want) {
			k.b.Errorf("%s, the bill's doubt is %v", when, doubt)
		}
		return nil
	}))
}

func (k *biller) writeOff() {
	var c *nodev1.UsageCommand
	k.b.must(k.Store.View(func(v *store.View) (err error) {
		c, _, err = k.WriteOff(v, time.Now().Add(-time.Hour), time.Now())
		return err
	}))
	payload, err := proto.Marshal(&nodev1.Command{Kind: &nodev1.Command_Usage{Usage: c}})
	k.b.must(err)
	_, err = k.apply(0, payload)
	k.b.must(err)
}

// startFrom returns the reporter of a start.
func startFrom(b bench, dir string) *Reporter {
	r := b.newReporter(dir)
	r.backlog.load()
	r.takenAt = b.clock.Now().Mono
	r.awaited.Store(true)
	r.backlog.starts.leased.Store(true)
	return r
}

// fill makes the backlog full. To spare the test 64 MiB of writes, those parts never reach the disk.
func fill(r *Reporter) {
	for rows := make([]byte, reportBytes); !r.backlog.isFull(); {
		r.backlog.add([]*nodev1.UsagePart{{Rows: rows}})
	}
	for _, p := range r.backlog.list() {
		r.backlog.onDisk[partName(p)] = p
	}
}

// noRoom is as many rows as may wait. Tests only read it.
var noRoom = sync.OnceValue(func() map[tenantHour]usage.Counts {
	rows := make(map[tenantHour]usage.Counts, maxUnreported)
	for hour := range usage.Hour(maxUnreported) {
		rows[tenantHour{"", hour}] = usage.Counts{}
	}
	return rows
})

// dropCall has the gate decide a call while those rows wait, and then takes them away again.
func dropCall(b bench, r *Reporter) {
	b.decide()
	waiting := r.unreported
	r.unreported = noRoom()
	r.takeCounts(b.clock.Now())
	r.unreported = waiting
}

func newLoadedBench(t *testing.T) bench {
	b := newBench(t, config.Gate{})
	b.load(10)
	return b
}

const awaitsDrops = "it awaits the counts of (gates that dropped some)"

func TestABillWaitsForDroppedCountsThatOnlyAGatesNextStartTellsOf(t *testing.T) {
	for _, ending := range []string{"crash", "stop", "crash with no drop"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			b, dir, old, want := newLoadedBench(t), t.TempDir(), t.TempDir(), ""
			r := startFrom(b, dir)
			fill(r)
			b.decide()
			r.takeCounts(b.clock.Now())
			if ending != "crash with no drop" {
				dropCall(b, r)
				want = awaitsDrops
			}
			r.sealRows(ending == "stop")
			b.must(r.backlog.write())
			b.must(os.CopyFS(old, os.DirFS(dir)))

			k := newBiller(b)
			r = startFrom(b, dir)
			k.hearsOut(r)
			k.expectDoubt("after the next start", want)
			rows, _, err := k.Usage(t.Context(), archive.Query{Tenant: "acme", To: time.Now().Add(time.Hour)}, archive.Cursor{})
			if b.must(err); len(rows) != 1 || rows[0].Allowed != 1 {
				t.Errorf("one call was kept, and the keeper has %v", rows)
			}
			if b.must(r.backlog.write()); len(startFrom(b, dir).backlog.list()) > 0 {
				t.Error("the gate's disk keeps parts that are entered")
			}
			k.writeOff()
			k.expectDoubt("after a write-off", "")
			k.hearsOut(startFrom(b, old))
			k.expectDoubt("after a start from an old copy of the disk", "")
		})
	}
}

// The gate has no disk, and its keeper enters its backlog and its last claim without ever noting an ask.
func TestABillWaitsForDroppedCountsThatNoAskHasNamed(t *testing.T) {
	b := newLoadedBench(t)
	k, r := newBiller(b), startFrom(b, "")
	dropCall(b, r)
	r.backlog.dropped = nil // as hear leaves it once there is room
	k.hearsOut(r)
	k.expectDoubt("after the gate's stop", awaitsDrops)
}

func TestAnOutageMakesOnePartForAnHoursDropsAndLaterDropsMakeAnother(t *testing.T) {
	b, dir := newBench(t, config.Gate{}), t.TempDir()
	r := startFrom(b, dir)
	drops := func(of *backlog) (parts []*nodev1.UsagePart) {
		for _, p := range append(of.list(), of.oldDrops...) {
			if p.Dropped {
				parts = append(parts, p)
			}
		}
		return parts
	}
	drop := func(last bool) (onDisk []*nodev1.UsagePart) {
		r.droppedIn[5] = true
		r.sealRows(last)
		b.must(r.backlog.write())
		return drops(startFrom(b, dir).backlog)
	}
	fill(r)
	first, second := drop(false), drop(false)
	if len(first) != 1 || len(second) != 1 || second[0].Number <= first[0].Number || len(drops(r.backlog)) > 0 {
		t.Errorf("the disk has %v and then %v, and the gate may send %v", first, second, drops(r.backlog))
	}
	drop(true)
	if later := drop(false); len(later) != 2 || len(drops(r.backlog)) != 1 {
		t.Errorf("once one may have been sent, the disk has %v, and the gate may send %v", later, drops(r.backlog))
	}
}

// The gate drops counts between making its parts and offering them.
func TestAGateMakesNoClaimBeforeItsDropsAreParts(t *testing.T) {
	b := newLoadedBench(t)
	k, r := newBiller(b), b.newReporter("")
	dropCall(b, r)
	r.backlog.dropped = nil // so that a claim would be a last one, and be entered at once
	conn, err := link.Dial(t.Context(), b.creds, "home/keeper", b.keepers[0].Address, link.Usage)
	b.must(err)
	r.offer(t.Context(), visitOn(conn, true))
	conn.Close()
	k.Finish(t.Context())
	b.must(k.Store.View(func(v *store.View) error {
		if rows := v.UsageStarts("home/gate"); len(rows) > 0 {
			t.Errorf("the gate has claimed %v", rows)
		}
		return nil
	}))
}
