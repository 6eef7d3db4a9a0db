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
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/pki"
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
	r.Current = func() bool { return true }
	r.Proven = func() time.Duration { return r.Clock.Now().Mono + time.Second }
	r.Propose = func(_ context.Context, payload []byte) (replog.Outcome, error) {
		return replog.Outcome{Value: r.apply(payload)}, nil
	}
	r.history.checked.Store(true)
	r.intake.enter("a/gate", "a/gates")
	r.pass(0)
	return r
}

func (r *rig) apply(payload []byte) any {
	check(r.t, r.Store.Check(payload))
	p := &r.position
	p.Index++
	entry := replog.Entry{Index: p.Index, Member: "a/keeper", Time: p.Time, Settled: p.Time, Payload: payload}
	results, err := r.Store.Apply([]replog.Entry{entry}, &nodev1.Position{History: p.History, Index: p.Index, Time: p.Time, Resumed: p.Resumed})
	check(r.t, err)
	return results[0]
}

func (r *rig) pass(d time.Duration) {
	r.position.Time += d.Milliseconds()
	r.apply(nil)
}

func (r *rig) turn() {
	if r.writer.recallGates(r.t.Context()) {
		r.writer.enter(r.t.Context(), true)
		check(r.t, r.writer.saveRoster())
	}
}

func (r *rig) came(gate string, start uint64) { r.GateAsked(gate, start, 0, 0) }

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

// No lifeline has shown any of these gates to be dead. One is lost with its machine, and a firewall resets the connections of another.
func TestABillWaitsForASilentGateUntilItReturnsOrIsWrittenOff(t *testing.T) {
	r := newRig(t)
	for _, gate := range []string{"a/lost", "a/reset", "a/returned", "a/stopped"} {
		r.claim(gate, new(nodev1.UsageClaim))
	}
	r.turn()
	r.pass(10 * time.Second)
	r.claim("a/stopped", &nodev1.UsageClaim{Last: true})
	r.turn()
	awaits := func(when string, want ...string) {
		t.Helper()
		if r.turn(); !slices.Equal(r.waitsFor(), want) {
			t.Errorf("%s, bills wait for %v", when, r.waitsFor())
		}
	}
	r.pass(time.Hour)
	awaits("after an hour", "a/lost", "a/reset", "a/returned")
	r.claim("a/returned", &nodev1.UsageClaim{Last: true})
	awaits("once one is back", "a/lost", "a/reset")

	// The gates may have gone on for days after the backup.
	r.position.History++
	r.pass(72 * time.Hour)
	awaits("after a restore", "a/lost", "a/reset")
	now := time.UnixMilli(r.position.Time)
	r.writeOff(now.Add(-time.Hour), now)
	awaits("after a write-off of the last hour", "a/lost", "a/reset")
	r.writeOff(now.Add(-74*time.Hour), now)
	awaits("after a write-off")
}

func (r *rig) writeOff(from, to time.Time) {
	var c *nodev1.UsageCommand
	var err error
	r.view(func(v *store.View) { c, _, err = r.WriteOff(v, from, to) })
	check(r.t, err)
	check(r.t, r.writer.propose(r.t.Context(), c))
}

// The gate holds leases for ten minutes in which none of its reports arrives, and then crashes. It returns with all of its parts,
// with an old or full disk, or with an empty one.
func TestABillWaitsForAWriteOffIfAGateHasLostItsBacklog(t *testing.T) {
	const made = 30
	for _, kept := range []uint64{made, 10, 0} {
		r := newRig(t)
		r.claim("a/gate", new(nodev1.UsageClaim))
		r.turn()
		var parts []*nodev1.UsagePart
		for n := uint64(1); n <= made; n++ {
			r.pass(noteEvery)
			r.GateAsked("a/gate", 0, 1, n)
			r.turn()
			parts = append(parts, &nodev1.UsagePart{Stream: 1, Number: n})
		}
		r.pass(time.Minute)
		r.enter(false, parts[:kept]...)
		r.claim("a/gate", new(nodev1.UsageClaim))
		if r.turn(); (len(r.waitsFor()) > 0) != (kept < made) {
			t.Errorf("the gate has kept %d parts, and bills wait for %v", kept, r.waitsFor())
		}
		r.writeOff(time.Unix(0, 0), time.Now().AddDate(0, 0, 1))
		r.pass(10 * time.Second)
		r.claim("a/gate", new(nodev1.UsageClaim))
		if r.turn(); len(r.waitsFor()) > 0 {
			t.Errorf("the gate has kept %d parts, and after a write-off bills wait for %v", kept, r.waitsFor())
		}
	}
}

func TestABillWaitsForAGateThatIsPausedBeforeItsFirstClaim(t *testing.T) {
	r := newRig(t)
	r.came("a/gate", 1)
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

// It decides calls for a second, and is cut off before its first claim.
func TestABillWaitsForAGateThatStartsAgainAtOnce(t *testing.T) {
	for _, turnBetween := range []bool{true, false} {
		r := newRig(t)
		r.came("a/again", 1)
		r.came("a/stopped", 1)
		r.claim("a/again", &nodev1.UsageClaim{Last: true, Start: 1})
		r.claim("a/stopped", &nodev1.UsageClaim{Last: true, Start: 1})
		if turnBetween {
			r.turn()
		}
		r.pass(time.Second / 2)
		r.came("a/again", 2)
		r.turn()
		r.pass(time.Hour)
		if r.turn(); !slices.Equal(r.waitsFor(), []string{"a/again"}) {
			t.Errorf("bills wait for %v", r.waitsFor())
		}
	}
}

func TestTheBillForAnHourWaitsForAGateThatCameInItsLastSecond(t *testing.T) {
	r := newRig(t)
	end := time.UnixMilli(r.position.Time).Truncate(time.Hour).Add(2 * time.Hour)
	isWhole := func() (whole bool) {
		r.view(func(v *store.View) {
			whole = r.Doubt(v, Query{Period: v1.UsagePeriod_USAGE_PERIOD_HOUR, From: end.Add(-time.Hour), To: end}) == nil
		})
		return whole
	}
	r.pass(end.Sub(time.UnixMilli(r.position.Time)) - 2*time.Second)
	r.turn()
	r.pass(time.Second)
	r.came("a/gate", 1)
	if r.pass(2 * time.Second); isWhole() {
		t.Error("the bill succeeds before the gate has a row")
	}
	if r.turn(); isWhole() {
		t.Error("the bill succeeds before the gate has reported")
	}
	r.claim("a/gate", &nodev1.UsageClaim{Start: 1})
	if r.turn(); !isWhole() {
		t.Error("the bill is refused after that")
	}
}

// Its keeper takes no turn during the cut, or takes many in which the parts cannot be entered.
func TestACleanStopIsRecordedHoweverLongItsKeeperCannotEnterIt(t *testing.T) {
	for _, failedTurns := range []int{0, 2} {
		r := newRig(t)
		r.claim("a/gate", &nodev1.UsageClaim{Start: 1})
		r.turn()
		r.pass(10 * time.Second)
		r.inbox.take("a/gate", "a/gates", &nodev1.UsageReport{
			Parts: []*nodev1.UsagePart{{Stream: 1, Number: 1}}, Streams: []*nodev1.UsageMark{{Stream: 1, Number: 1}}, Claim: &nodev1.UsageClaim{Last: true, Start: 1},
		})
		propose := r.Propose
		r.Propose = func(context.Context, []byte) (replog.Outcome, error) { return replog.Outcome{}, replog.ErrBusy }
		for range failedTurns {
			r.turn()
		}
		r.Propose, r.inbox.claims["a/gate"][1].came = propose, time.Now().Add(-time.Hour)
		r.pass(time.Hour)
		if r.turn(); len(r.waitsFor()) > 0 {
			t.Errorf("after %d failed turns, bills wait for %v", failedTurns, r.waitsFor())
		}
	}
}

// A keeper that is out of touch dates a claim by the last time that it heard of. So a last claim may seem older than
// one that another keeper took before it, and the two may reach the log in either order.
func TestACleanStopIsRecordedByAKeeperWhoseTimeIsBehind(t *testing.T) {
	for _, lastIsFirst := range []bool{true, false} {
		r := newRig(t)
		r.claim("a/gate", &nodev1.UsageClaim{Start: 1})
		r.turn()
		r.pass(time.Minute)
		claims := []*nodev1.UsageClaim{{Start: 1}, {Start: 1, Last: true, AgeNanos: int64(30 * time.Second)}}
		if lastIsFirst {
			slices.Reverse(claims)
		}
		for _, c := range claims {
			r.claim("a/gate", c)
			r.turn()
		}
		r.pass(10 * time.Second)
		r.came("a/gate", 1)
		r.turn()
		if r.pass(time.Hour); len(r.waitsFor()) > 0 {
			t.Errorf("bills wait for %v (the last claim came first: %v)", r.waitsFor(), lastIsFirst)
		}
	}
}

// A gate offers its last claim to every keeper until one can enter it, and the others enter theirs when they can.
func TestASecondCopyOfALastClaimDoesNotAnswerForTheNextStart(t *testing.T) {
	r := newRig(t)
	r.claim("a/gate", &nodev1.UsageClaim{Start: 1, Last: true})
	r.turn()
	r.came("a/gate", 2)
	r.turn()
	r.pass(time.Hour)
	r.claim("a/gate", &nodev1.UsageClaim{Start: 1, Last: true, AgeNanos: int64(time.Hour)})
	if r.turn(); len(r.waitsFor()) != 1 {
		t.Errorf("bills wait for %v", r.waitsFor())
	}
}

func TestBillsStopWaitingForADeadGateOnlyIfItHadLittleLeft(t *testing.T) {
	r := newRig(t)
	names := []string{"a/behind", "a/dead", "a/earlier", "a/held", "a/replaced", "a/replaced-at-once", "a/replaced-elsewhere"}
	for _, gate := range names {
		r.claim(gate, &nodev1.UsageClaim{Start: 1})
	}
	r.turn()
	r.pass(time.Minute)
	for _, gate := range []string{"a/dead", "a/replaced", "a/replaced-at-once", "a/replaced-elsewhere"} {
		r.claim(gate, &nodev1.UsageClaim{Start: 1})
	}
	r.claim("a/earlier", &nodev1.UsageClaim{Start: 2}) // the lifeline that ends is of the start before
	r.came("a/new", 1)
	r.turn()
	r.pass(10 * time.Second)
	r.came("a/replaced-at-once", 2)
	for _, gate := range append(names, "a/new") {
		r.gateDied(gate, 1)
	}
	r.came("a/replaced", 2)
	history := r.position.History
	check(t, r.writer.propose(t.Context(), &nodev1.UsageCommand{Reporters: []*nodev1.UsageReporter{{Name: "a/held", Through: r.position.Time - 2000, Start: 1, History: history}}}))
	r.turn()
	check(t, r.writer.propose(t.Context(), &nodev1.UsageCommand{Reporters: []*nodev1.UsageReporter{{Name: "a/replaced-elsewhere", Leased: r.position.Time + 1, Start: 2, History: history}}}))
	r.turn()
	clear(r.writer.lanes.died) // their times do not move with the log's here
	r.pass(time.Hour)
	if r.turn(); !slices.Equal(r.waitsFor(), []string{"a/behind", "a/earlier", "a/replaced", "a/replaced-at-once", "a/replaced-elsewhere"}) {
		t.Errorf("bills wait for %v", r.waitsFor())
	}
}

// While most voters' disks stall, proofs go on and so gates decide, but the log's time stands still.
func TestBillsWaitForAGateThatDiesLongAfterTheLogHasStalled(t *testing.T) {
	r := newRig(t)
	r.pass(-25 * time.Second)
	r.claim("a/gate", &nodev1.UsageClaim{Start: 1})
	r.turn()
	r.gateDied("a/gate", 1)
	r.turn()
	clear(r.writer.lanes.died) // its time does not move with the log's here
	r.pass(time.Hour)
	if r.turn(); len(r.waitsFor()) == 0 {
		t.Error("bills do not wait for a gate that died with 25 s of calls unentered")
	}
}

// A job asks for the last hour as soon as its own clock says that it is over. The log's time is a moment behind, or has stalled.
func TestTheBillForAnHourIsRefusedWhileOnlyTheLogHasYetToSeeItEnd(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		r := newRig(t)
		end, behind := time.Now().Truncate(time.Hour).Add(2*time.Hour), time.Second
		if isStalled {
			end, behind = end.Add(-3*time.Hour), time.Minute
		}
		r.pass(end.Add(-behind).Sub(time.UnixMilli(r.position.Time)))
		isWhole := func(to time.Time) (whole bool) {
			r.claim("a/gate", new(nodev1.UsageClaim))
			r.turn()
			r.view(func(v *store.View) {
				whole = r.Doubt(v, Query{Period: v1.UsagePeriod_USAGE_PERIOD_HOUR, From: end.Add(-time.Hour), To: to}) == nil
			})
			return whole
		}
		if isWhole(end) {
			t.Errorf("%v before its end by the log, the hour's bill succeeds", behind)
		}
		if isWhole(end.AddDate(0, 0, 1)) {
			t.Errorf("%v before the hour's end by the log, a bill that has the hour and goes on succeeds", behind)
		}
		if r.pass(2 * behind); !isWhole(end) {
			t.Error("the bill is refused once the gate has reported")
		}
	}
}
