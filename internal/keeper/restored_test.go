package keeper

import (
	"bytes"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/apikey"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/virtual"
)

func TestTheSessionsOfAnOlderBackupAreEndedOnlyOnce(t *testing.T) {
	if virtual.Runs(t, TestTheSessionsOfAnOlderBackupAreEndedOnlyOnce) {
		return
	}
	n := aloneInFormat9(t)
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
	ends(2) // the saved cluster has one too
	start(2)
	ends(0)
	must(t, n.call(root, "RaiseFormat", `{"format":10,"ignoreSilent":true}`, nil))
	ends(0)
	var list v1.ListSessionsResponse
	if must(t, n.call(root, "ListSessions", `{}`, &list)); len(list.Sessions) != 1 {
		t.Errorf("want only the new session: %v", &list)
	}
}

func TestAFalseRevocationCanBeVoidedDuringAnUpgrade(t *testing.T) {
	if knownbug.Shows(t, "TM5", "not safe during an upgrade") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		n, key := aloneInFormat9(t), apikey.ID("the key")
		n.apply(`{"putTenant":{"id":"acme"}}, {"putTenant":{"id":"liar"}}`)
		liar := n.token(`{"name":"liar","role":"ROLE_TENANT","tenant":"liar","provesKeys":true}`)
		must(t, n.call(liar, "Apply", changes(`{"putKey":{"id":%q,"tenant":"liar","sha256":%q}}, {"revokeKey":{"id":%[1]q}}`, key, key+strings.Repeat("0", 32)), nil))
		n.apply(`{"putKey":{"id":%q,"tenant":"acme","sha256":%q}}`, key, apikey.SHA256("the key"))
	})
}
