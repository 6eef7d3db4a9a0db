package archive

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// These tests show bills that are short of counts of which the log has no sign.

func (r *rig) expectWait() {
	r.t.Helper()
	if r.turn(); len(r.waitsFor()) == 0 {
		r.t.Error("bills wait for no gate")
	}
}

// For 18 s the gate's parts go to another keeper, which is lost with it before its next turn. The gate returns with an empty disk.
func TestABillWaitsForAGateThatIsLostWithItsDiskAndItsKeeper(t *testing.T) {
	if knownbug.Shows(t, "U29", "bills wait for no gate") {
		return
	}
	r := newRig(t)
	r.claim("a/gate", &nodev1.UsageClaim{Start: 1})
	r.turn()
	r.Leased = func() []string { return []string{"a/gate"} }
	r.pass(18 * time.Second)
	r.GateOwes("a/gate", 1, 1)
	r.turn()
	r.pass(time.Minute)
	r.claim("a/gate", &nodev1.UsageClaim{Start: 2})
	r.turn()
	r.claim("a/gate", &nodev1.UsageClaim{Start: 2, Last: true})
	r.expectWait()
}

// The first is cut off with its last counts, and the second stops cleanly.
func TestABillWaitsForEachOfTwoGatesUnderOneName(t *testing.T) {
	if knownbug.Shows(t, "U30", "bills wait for no gate") {
		return
	}
	r := newRig(t)
	for _, c := range []*nodev1.UsageClaim{{Start: 1}, {Start: 2}, {Start: 1}, {Start: 2, Last: true}} {
		r.pass(5 * time.Second)
		r.claim("a/gate", c)
		r.turn()
	}
	r.pass(time.Hour)
	r.expectWait()
}

// The second rig has the state as it was before the gate began, and all of the first one's files.
func TestABillWaitsForASilentGateThatBeganAfterTheBackup(t *testing.T) {
	if knownbug.Shows(t, "U31", "bills wait for no gate") {
		return
	}
	lost, restored := newRig(t), newRig(t)
	lost.claim("a/gate", &nodev1.UsageClaim{Start: 1})
	lost.turn()
	if lost.pass(time.Hour); len(lost.waitsFor()) != 1 {
		t.Fatal("the gate had no row to lose")
	}
	restored.position.History++
	restored.pass(time.Hour)
	restored.copyFrom(lost)
	restored.expectWait()
}
