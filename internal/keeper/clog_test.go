package keeper

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/virtual"
)

// Over the outage, the callers give up on more changes than an outbox holds.
func TestRetriesDoNotPileUpBeforeALogThatIsStuck(t *testing.T) {
	if virtual.Runs(t, TestRetriesDoNotPileUpBeforeALogThatIsStuck) {
		return
	}
	const callers, tries = 100, 45
	nodes := up(plan(t, "a/keeper", "b/keeper", "c/keeper")...)
	n := nodes[0]
	nodes[1].stop()
	nodes[2].stop()
	var clients sync.WaitGroup
	for i := range callers {
		clients.Go(func() {
			for range tries {
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				if n.callUntil(ctx, root, "Apply", fmt.Sprintf(`{"id":"r%d","changes":[{"revokeKey":{"id":%q}}]}`, i, hexID(i)), nil) == nil {
					t.Error("a change was saved without a majority")
				}
				<-ctx.Done()
				cancel()
			}
		})
	}
	clients.Wait()
	// It is still taken, and not told that too many changes are waiting.
	expect(t, n.call(root, "Apply", changes(`{"revokeKey":{"id":%q}}`, hexID(0)), nil), "the outcome is unknown")
	up(nodes[1:]...)
	n.apply(`{"putTenant":{"id":"a"}}`)
}

func TestTheRepeatOfASavedChangeNeedsNoPlaceInTheLog(t *testing.T) {
	if virtual.Runs(t, TestTheRepeatOfASavedChangeNeedsNoPlaceInTheLog) {
		return
	}
	const change = `{"id":"once","changes":[{"putTenant":{"id":"a"}}]}`
	nodes := up(plan(t, "a/keeper", "b/keeper", "c/keeper")...)
	n, first := nodes[0], new(v1.ApplyResponse)
	must(t, n.call(root, "Apply", change, first))
	var clients sync.WaitGroup
	for range 200 {
		clients.Go(func() {
			again := new(v1.ApplyResponse)
			if err := n.call(root, "Apply", change, again); err != nil || again.Version != first.Version {
				t.Errorf("a change that was saved at version %d is said to be of version %d: %v", first.Version, again.Version, err)
			}
		})
	}
	clients.Wait()
	if entries := n.apply(`{"putTenant":{"id":"b"}}`) - first.Version; entries >= 200 {
		t.Errorf("the repeats took %d entries", entries)
	}
	expect(t, n.call(root, "Apply", `{"id":"once","changes":[{"putTenant":{"id":"c"}}]}`, nil), "was used for other changes")

	// A keeper that is cut off acknowledges nothing, from the first moment.
	nodes[1].stop()
	nodes[2].stop()
	expect(t, n.call(root, "Apply", change, nil), "the outcome is unknown")
}
