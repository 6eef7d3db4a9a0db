package admin

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/virtual"
)

func TestAKeeperThatIsNotCurrentWorksOnFewEditsAndLosesNone(t *testing.T) {
	if virtual.Runs(t, TestAKeeperThatIsNotCurrentWorksOnFewEditsAndLosesNone) {
		return
	}
	const edits = 100
	s, run := withIdleLog(t)
	var submitted atomic.Int64
	s.Log.Check = func([]byte) error {
		submitted.Add(1)
		return nil
	}
	ctx := context.WithValue(t.Context(), callerKey{}, caller{actor: "oidc:ann", role: roleAdmin, doneReading: func() {}})
	var callers sync.WaitGroup
	for n := range edits {
		callers.Go(func() {
			revoke := &v1.Change{Kind: &v1.Change_RevokeKey{RevokeKey: &v1.KeyRef{Id: fmt.Sprintf("%032x", n+1)}}}
			if _, err := s.save(ctx, &nodev1.Edit{Id: fmt.Sprint(n), Changes: []*v1.Change{revoke}}); err != nil {
				t.Errorf("edit %d: %v", n, err)
			}
		})
		time.Sleep(time.Millisecond)
	}
	if n := submitted.Load(); n != crowdOfEdits {
		t.Errorf("with no proof, %d edits were taken to the log; want %d", n, crowdOfEdits)
	}
	run()
	callers.Wait()
	if n := submitted.Load(); n != edits || s.editing.Load() != 0 {
		t.Errorf("%d of %d edits were taken to the log in the end, and %d are still counted", n, edits, s.editing.Load())
	}
}
