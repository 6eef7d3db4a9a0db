package keeper

import (
	"bytes"
	"os"
	"testing"
	"time"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/lab/virtual"
)

func TestTheSessionsOfABackupAreEndedOnlyOnce(t *testing.T) {
	if virtual.Runs(t, TestTheSessionsOfABackupAreEndedOnlyOnce) {
		return
	}
	n := alone(t)
	start := func(session int) {
		if !saves(t, n.dial("a/gate", link.Session), copies(1, session, time.Now().Add(time.Hour))) {
			t.Fatal("the session was not saved")
		}
	}
	ends := func(want uint64) {
		t.Helper()
		var r v1.EndRestoredSessionsResponse
		if must(t, n.call(root, "EndRestoredSessions", `{}`, &r)); r.Ended != want {
			t.Errorf("%d sessions were ended, want %d", r.Ended, want)
		}
	}
	start(1)
	backup := n.backupBytes()
	n.stop()
	must(t, os.RemoveAll(n.cfg.Data))
	get(Restore(n.cfg, bytes.NewReader(backup)))(t)
	up(n)
	ends(1)
	start(2)
	ends(0)
	var list v1.ListSessionsResponse
	if must(t, n.call(root, "ListSessions", `{}`, &list)); len(list.Sessions) != 1 {
		t.Errorf("want only the new session: %v", &list)
	}
}
