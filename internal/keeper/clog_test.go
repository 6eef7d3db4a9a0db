package keeper

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/tollgate/tollgate/lab/virtual"
)

// A write that times out keeps its place in the log's order, and is sent to every new leader. So clients that
// send their edits again and again must not add to those without end. No revocation or suspension is held back for that.
func TestRetriesDoNotPileUpBeforeALogThatIsStuck(t *testing.T) {
	if virtual.Runs(t, TestRetriesDoNotPileUpBeforeALogThatIsStuck) {
		return
	}
	nodes := up(plan(t, "a/keeper", "b/keeper", "c/keeper")...)
	n := nodes[0]
	edit := func(i int) error {
		return n.call(root, "Apply", fmt.Sprintf(`{"id":"e%d","changes":[{"putTenant":{"id":"t%d"}}]}`, i, i), nil)
	}
	says := func(err error, want string) error {
		if !strings.Contains(fmt.Sprint(err), want) {
			return fmt.Errorf("got %v, want %q in it", err, want)
		}
		return nil
	}
	nodes[1].stop()
	nodes[2].stop()
	n.eventually(func() error {
		var clients sync.WaitGroup
		errs := make([]error, 100)
		for i := range errs {
			clients.Go(func() { errs[i] = says(edit(i), "too many changes waiting") })
		}
		clients.Wait()
		return cmp.Or(errs...)
	})
	revoke := fmt.Sprintf(`{"revokeKey":{"id":%q}}`, hexID(1))
	urgent := [][2]string{
		{"Apply", changes("%s", revoke)},
		{"Apply", changes(`{"putKey":{"id":%q,"tenant":"t0"}},%s`, hexID(2), revoke)},
		{"Apply", changes(`{"suspendTenant":{"id":"t0"}}`)},
		{"RevokeToken", `{"name":"thief"}`},
	}
	n.eventually(func() error {
		var clients sync.WaitGroup
		errs := make([]error, len(urgent))
		for i, u := range urgent {
			clients.Go(func() {
				if err := says(n.call(root, u[0], u[1], nil), "the outcome is unknown"); err != nil {
					errs[i] = fmt.Errorf("%s was held back: %w", u, err)
				}
			})
		}
		clients.Wait()
		return errors.Join(errs...)
	})
	nodes[1].start()
	nodes[2].start()
	n.eventually(func() error { return edit(0) })
}
