package archive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/usage"
)

// These tests are about a part that is lost while the log's time is behind the keeper's clock. No bill may go ahead without it.

// The keeper is lost once the log has taken one command, and the gate is lost with its disk.
func TestOneCommandNotesAnOwedPartHoweverFarTheLogIsBehindTheClock(t *testing.T) {
	for _, behind := range []time.Duration{0, 30 * time.Second, 10 * time.Minute} {
		t.Run(behind.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				r.runs(1)
				time.Sleep(2*time.Second + behind)
				r.GateAsked("a/gate", 1, 1, 1)
				propose := r.Propose
				r.Propose = func(ctx context.Context, payload []byte) (replog.Outcome, error) {
					r.Propose = func(context.Context, []byte) (replog.Outcome, error) { return replog.Outcome{}, replog.ErrUnknown }
					return propose(ctx, payload)
				}
				r.writer.noteUrgent(t.Context())
				r.Propose = propose
				r.restart()
				r.pass(time.Minute)
				r.runs(2)
				r.stops(2)
				r.expectAwaited("with the part lost", 1)
			})
		})
	}
}

// dropsAndStops has a gate name counts that it has dropped for want of room, and make its final claim 2 s later. The keeper's copy
// of the log is behind, and moves so far in those 2 s. It then catches up, and takes the part's name before the claim.
func dropsAndStops(t *testing.T, behind, moves time.Duration, last bool) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.runs(1)
		r.pass(time.Minute)
		time.Sleep(time.Until(time.UnixMilli(r.position.Time)) + behind)
		r.GateAsked("a/gate", 1, 1, 1)
		time.Sleep(2 * time.Second)
		r.pass(moves)
		r.claim("a/gate", &nodev1.UsageClaim{Start: 1, Last: last})
		r.pass(time.Since(time.UnixMilli(r.position.Time)))
		r.writer.noteUrgent(t.Context())
		r.turn()
		r.pass(time.Hour)
		r.expectWait()
		r.runs(2)
		r.stops(2)
		r.expectWait()
		r.writeOff(time.Unix(0, 0), time.Now().AddDate(0, 0, 1))
		r.expectAwaited("after a write-off")
	})
}

// The gate has heard that its other parts are entered, so it makes a last claim.
func TestABillWaitsForAGateThatDropsCountsAndStopsWhileTheLogIsBehind(t *testing.T) {
	for _, behind := range []time.Duration{0, 10 * time.Second, 10 * time.Minute} {
		t.Run(behind.String(), func(t *testing.T) { dropsAndStops(t, behind, 2*time.Second, true) })
	}
}

// Nothing is entered, so the gate does not call its claim a last one.
func TestABillWaitsForAGateThatDropsCountsAndStopsWhileTheLogStandsStill(t *testing.T) {
	dropsAndStops(t, 10*time.Second, 0, false)
}

// The gate first drops counts while its keeper is out of touch, and starts again before that ends. Its disk has only the other parts,
// as when it had no room for the one that tells of the drop.
func TestABillWaitsForCountsThatAGateDroppedInACutBeforeItStartedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.runs(1)
		r.pass(time.Minute)
		r.GateAsked("a/gate", 1, 1, 1)
		r.turn()
		proven := r.Proven
		r.Proven = func() time.Duration { return 0 }
		r.GateAsked("a/gate", 1, usage.DroppedStream(1), 1)
		r.Proven = proven
		r.pass(time.Minute)
		r.dies(1)
		r.enter(false, &nodev1.UsagePart{Stream: 1, Number: 1})
		r.runs(2)
		r.stops(2)
		r.pass(time.Hour)
		r.expectWait()
	})
}
