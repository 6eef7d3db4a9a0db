package keeper

import (
	"os"
	"path/filepath"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/wire/link"
)

func TestAKeeperWhoseDiskWasRolledBackKnowsAGateOfTheLostPast(t *testing.T) {
	n := alone(t)
	n.stop()
	old := filepath.Join(t.TempDir(), "old")
	must(t, os.CopyFS(old, os.DirFS(n.cfg.Data)))
	up(n)
	n.apply(`{"putTenant":{"id":"lost"}}`)
	lost := prove(t, n.dial("a/gate", link.Proof), 0)
	n.stop()
	n.cfg.Data = old
	up(n)
	version := n.apply(``)

	conn, feed := n.dial("a/gate", link.Proof), n.dial("a/gate", link.Feed)
	must(t, feed.Send(&nodev1.Follow{History: lost.History, After: lost.FeedIndex, Chapter: &lost.Chapter}))
	for n.apply(``) <= lost.FeedIndex {
	}
	var first nodev1.Feed
	if must(t, feed.Recv(&first)); first.GetSnapshotStart() == nil {
		t.Errorf("a gate of the lost past was sent %v", &first)
	}

	var proof nodev1.Proof
	must(t, conn.Send(&nodev1.Ask{Asked: 1, Version: version + 1000, Chapter: &lost.Chapter}))
	if must(t, conn.Recv(&proof)); proof.Chapter == lost.Chapter {
		t.Error("the two pasts have the same chapter")
	}
	if r, applied := n.enforce(version); applied["a/gate"] {
		t.Errorf("a gate of the lost past is said to have applied a change: %v", r)
	}
	must(t, conn.Send(&nodev1.Ask{Asked: 2, Version: proof.Version, Chapter: &proof.Chapter}))
	must(t, conn.Recv(&proof))
	if r, applied := n.enforce(version); !applied["a/gate"] {
		t.Errorf("a gate of the keeper's own past is not said to have applied a change: %v", r)
	}
}
