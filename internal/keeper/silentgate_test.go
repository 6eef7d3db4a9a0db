package keeper

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/lab/saved"
	"github.com/tollgate/tollgate/lab/virtual"
)

// aloneInFormat9 returns a keeper whose upgrade has not been finished.
func aloneInFormat9(t *testing.T) *node {
	old := get(saved.Unpack("9", t.TempDir()))(t)
	time.Sleep(time.Until(old.Stopped.Add(time.Hour)))
	n := plan(t, "a/keeper")[0]
	get(Restore(n.cfg, bytes.NewReader(get(os.ReadFile(old.Backup()))(t))))(t)
	return up(n)[0]
}

func TestASilentGateOfAnOlderReleaseKeepsTheFormatBack(t *testing.T) {
	play := func(t *testing.T, keeperRestarts bool) {
		n := aloneInFormat9(t)
		conn := n.dial("a/old-gate", link.Proof)
		for range 20 {
			must(t, conn.Send(&nodev1.Ask{Asked: 1, Start: 1, LeaseNanos: int64(time.Second), Release: "0.2.0", Format: 9}))
			must(t, conn.Recv(new(nodev1.Proof)))
			time.Sleep(100 * time.Millisecond)
		}
		if time.Sleep(20 * time.Second); keeperRestarts {
			n.stop()
			up(n)
		}
		time.Sleep(10 * time.Second)
		err := n.call(root, "RaiseFormat", fmt.Sprintf(`{"format":%d}`, release.Format), nil)
		if err == nil {
			t.Fatal("the format was raised past a gate that has been silent for 30 s")
		}
		expect(t, err, "failed_precondition", "a/old-gate")
	}
	t.Run("the keeper runs on", func(t *testing.T) { virtual.Test(t, func(t *testing.T) { play(t, false) }) })
	t.Run("the keeper restarts", func(t *testing.T) {
		virtual.Test(t, func(t *testing.T) { play(t, true) })
	})
}
