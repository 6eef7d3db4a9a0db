package archive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog"
)

// Most voters' disks stall, so the log's time stands still, and one keeper's copy of it is 300 ms behind another's.
// The gate claims at the one that is ahead, makes a part, and later names that part to the one that is behind. It loses nothing.
func TestBillsWaitForNothingAfterAStallInWhichNoPartWasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ahead, behind := newRig(t), newRig(t)
		for _, r := range []*rig{ahead, behind} {
			r.Propose = func(_ context.Context, payload []byte) (replog.Outcome, error) {
				behind.apply(payload)
				return replog.Outcome{Value: ahead.apply(payload)}, nil
			}
		}
		pass := func(d time.Duration, applying ...*rig) {
			time.Sleep(d)
			for _, r := range applying {
				r.pass(time.Duration(time.Now().UnixMilli()-r.position.Time) * time.Millisecond)
			}
		}
		ahead.claim("a/gate", &nodev1.UsageClaim{Start: 1, Made: proto.Uint64(0)})
		ahead.turn()
		pass(2*time.Second, ahead, behind)
		behind.came("a/gate", 1)
		pass(300*time.Millisecond, ahead)

		pass(time.Second)
		ahead.claim("a/gate", &nodev1.UsageClaim{Start: 1, Made: proto.Uint64(0)})
		pass(15 * time.Second)
		behind.GateAsked("a/gate", 1, 1, 1)

		pass(time.Second, ahead, behind)
		behind.writer.noteUrgent(t.Context())
		ahead.turn()
		pass(2*time.Second, ahead, behind)
		ahead.enter(false, &nodev1.UsagePart{Stream: 1, Number: 1})
		pass(time.Hour, ahead, behind)
		ahead.claim("a/gate", &nodev1.UsageClaim{Start: 1, Last: true, Made: proto.Uint64(1)})
		if ahead.turn(); len(ahead.waitsFor()) > 0 {
			t.Errorf("every part is entered, and bills wait for %v", ahead.waitsFor())
		}
	})
}

// A restore has lost a part that the gate has forgotten, since it was entered.
func TestABillWaitsIfAClaimComesWithoutAPartThatItsGateHadMade(t *testing.T) {
	r := newRig(t)
	r.runs(1)
	r.GateAsked("a/gate", 1, 1, 2)
	r.turn()
	r.claim("a/gate", &nodev1.UsageClaim{Start: 1, Last: true, Made: proto.Uint64(2)})
	r.turn()
	r.pass(time.Hour)
	r.expectWait()
}
