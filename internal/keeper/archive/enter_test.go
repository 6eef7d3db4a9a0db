package archive

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// A rig is the archive of a cluster's only keeper, with a real store and a log whose time the test moves. The test takes the writer's turns.
type rig struct {
	*Archive
	t        *testing.T
	position nodev1.Position
}

func newRig(t *testing.T) *rig {
	ca, err := pki.NewAuthority()
	check(t, err)
	r := &rig{Archive: openAt(t, t.TempDir(), time.Now()), t: t}
	r.position.History, r.position.Time = 7, time.Now().UnixMilli()
	r.Credentials, err = ca.Issue(pki.Identity{Name: "a/keeper", Role: pki.Keeper})
	check(t, err)
	r.Store, err = store.Open(vfs.NewMem(), "state", slog.New(slog.DiscardHandler))
	check(t, err)
	t.Cleanup(func() { r.Store.Close() })
	r.Members = func() []*nodev1.Member { return []*nodev1.Member{{Name: "a/keeper", Voter: true}} }
	r.Current, r.Leased = func() bool { return true }, func() []string { return nil }
	r.Proven = func() time.Duration { return r.Clock.Now().Mono + time.Second }
	r.Propose = func(_ context.Context, payload []byte) (replog.Outcome, error) {
		return replog.Outcome{Value: r.apply(payload)}, nil
	}
	r.history.checked.Store(true)
	r.writer.inTouch = time.Now().Add(-time.Hour)
	r.intake.enter("a/gate", "a/gates")
	r.pass(0)
	return r
}

func (r *rig) apply(payload []byte) any {
	p := &r.position
	p.Index++
	entry := replog.Entry{Index: p.Index, Member: "a/keeper", Time: p.Time, Settled: p.Time, Payload: payload}
	results, err := r.Store.Apply([]replog.Entry{entry}, &nodev1.Position{History: p.History, Index: p.Index, Time: p.Time})
	check(r.t, err)
	return results[0]
}

func (r *rig) pass(d time.Duration) {
	r.position.Time += d.Milliseconds()
	r.apply(nil)
}

func (r *rig) turn() { r.writer.enter(r.t.Context(), true) }

func (r *rig) claim(gate string, c *nodev1.UsageClaim) {
	r.inbox.take(gate, "a/gates", &nodev1.UsageReport{Claim: c})
}

// waitsFor returns the gates that a bill for all time waits for.
func (r *rig) waitsFor() (names []string) {
	r.view(func(v *store.View) {
		_, gates := r.awaited(v, Query{From: time.Unix(0, 0), To: time.Now().AddDate(1, 0, 0)}, nil)
		for _, gate := range gates {
			names = append(names, gate.Name)
		}
	})
	return names
}

func TestABillWaitsForASilentGateUnlessItHasCrashed(t *testing.T) {
	r := newRig(t)
	for _, gate := range []string{"a/behind", "a/crashed", "a/moved", "a/paused", "a/returned"} {
		r.claim(gate, new(nodev1.UsageClaim))
	}
	r.turn()
	r.pass(10 * time.Second)
	for _, gate := range []string{"a/crashed", "a/moved", "a/returned"} {
		r.GateHungUp(gate)
	}
	r.GateCame("a/returned") // and is then paused
	r.pass(30 * time.Second)
	r.GateHungUp("a/behind") // with counts on its disk that no keeper took
	r.claim("a/moved", new(nodev1.UsageClaim))
	r.turn()
	r.pass(store.GateGoneAfter + time.Second)
	r.turn()
	if got := r.waitsFor(); !slices.Equal(got, []string{"a/behind", "a/moved", "a/paused", "a/returned"}) {
		t.Errorf("bills wait for %v", got)
	}

	r.position.History++
	r.pass(0)
	if r.turn(); len(r.waitsFor()) > 0 {
		t.Errorf("a restored cluster's bills wait for %v, which only its backup knew", r.waitsFor())
	}
}

// A firewall resets a live gate's connections, and lets it reach no keeper. All that a keeper sees is what it sees of a crash.
func TestABillWaitsForALiveGateWhoseConnectionsWereReset(t *testing.T) {
	if knownbug.Shows(t, "U28", "bills wait for no gate") {
		return
	}
	r := newRig(t)
	r.claim("a/gate", new(nodev1.UsageClaim))
	r.turn()
	r.GateHungUp("a/gate")
	r.pass(store.GateGoneAfter + time.Second)
	if r.turn(); len(r.waitsFor()) == 0 {
		t.Error("bills wait for no gate, and so lack this one's last seconds")
	}
}

func TestABillWaitsForAGateThatIsPausedBeforeItsFirstClaim(t *testing.T) {
	r := newRig(t)
	r.GateCame("a/gate")
	r.pass(10 * time.Second)
	r.turn()
	if r.pass(time.Minute); len(r.waitsFor()) != 1 {
		t.Errorf("bills wait for %v", r.waitsFor())
	}
}

func TestSilentGatesTakeFewRowsAndAreStillWaitedFor(t *testing.T) {
	r := newRig(t)
	began := time.UnixMilli(r.position.Time)
	for i := range 4 * maxSilentGates {
		if r.claim(fmt.Sprint("a/gate-", i), new(nodev1.UsageClaim)); i%100 == 0 {
			r.turn()
			r.pass(24 * time.Hour)
		}
	}
	r.turn()
	r.pass(time.Hour)
	r.turn()
	if rows := len(r.waitsFor()); rows > maxSilentGates+1 {
		t.Errorf("silent gates have %d rows", rows)
	}
	r.view(func(v *store.View) {
		if _, gates := r.awaited(v, Query{From: began, To: began.Add(time.Second)}, nil); len(gates) == 0 {
			t.Error("the bill for the first day waits for no gate")
		}
	})
}

// Each claim's time is the log's as the keeper had it, less an age, so the later of two may have the earlier time.
func TestACleanStopJustAfterAClaimHoldsUpNoBill(t *testing.T) {
	r := newRig(t)
	r.claim("a/gate", new(nodev1.UsageClaim))
	r.turn()
	r.claim("a/gate", &nodev1.UsageClaim{AgeNanos: int64(100 * time.Millisecond), Last: true})
	r.turn()
	if r.pass(90 * time.Second); len(r.waitsFor()) > 0 {
		t.Errorf("bills wait for %v", r.waitsFor())
	}
}

func TestAGateThatStopsWithEveryKeeperHoldsUpNoBill(t *testing.T) {
	r := newRig(t)
	r.claim("a/gate", new(nodev1.UsageClaim))
	r.turn()
	r.pass(5 * time.Second)
	r.claim("a/gate", &nodev1.UsageClaim{Last: true})
	check(t, r.inbox.save())
	r.inbox = openInbox(r.Archive)
	r.pass(time.Hour)
	if r.turn(); len(r.waitsFor()) > 0 {
		t.Errorf("bills wait for %v", r.waitsFor())
	}
}

// The thief always has a part waiting, of an hour for which each turn begins new files.
func TestEveryFileThatALatePartMakesIsCharged(t *testing.T) {
	r, number := newRig(t), uint64(0)
	send := func() {
		number++
		part := &nodev1.UsagePart{Stream: 1, Number: number, Follows: number - 1, Hour: 24 * (dayOf(time.Now()) + 100)}
		part.Rows = usage.AppendRow(nil, "acme", usage.Counts{Allowed: 1})
		r.inbox.take("a/gate", "a/gates", &nodev1.UsageReport{Parts: []*nodev1.UsagePart{part}, Streams: []*nodev1.UsageMark{{Stream: 1, Number: number}}})
	}
	propose := r.Propose
	r.Propose = func(ctx context.Context, payload []byte) (replog.Outcome, error) {
		send()
		return propose(ctx, payload)
	}
	const allowed = 3
	allowance := r.intake.allowance("a/gates")
	allowance.SetLimit(1)
	allowance.AllowN(time.Now(), untimelyBytesPerDay-allowed*leastUntimelyBytes-1000)
	send()
	for range 10 {
		r.turn()
	}
	files, _ := r.folder.since(0)
	if days := strings.Count(fmt.Sprint(files), "day."); days != allowed {
		t.Errorf("an allowance for %d days' files has made %d", allowed, days)
	}
}
