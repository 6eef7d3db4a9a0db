package keeper

import (
	"fmt"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/lab/virtual"
)

func TestASilentGateOfAnOlderReleaseKeepsTheFormatBack(t *testing.T) {
	play := func(t *testing.T, keeperRestarts bool, asks int) {
		n := alone(t)
		conn := n.dial("a/old-gate", link.Proof)
		for i := range asks {
			if i%100 == 99 {
				n.send("a/old-gate", &nodev1.UsageClaim{Start: 1})
			}
			must(t, conn.Send(&nodev1.Ask{Asked: 1, Start: 1, LeaseNanos: int64(time.Second), Release: "old", Format: release.Format}))
			must(t, conn.Recv(new(nodev1.Proof)))
			time.Sleep(100 * time.Millisecond)
		}
		if time.Sleep(20 * time.Second); keeperRestarts {
			n.stop()
			up(n)
		}
		time.Sleep(10 * time.Second)
		err := n.call(root, "RaiseFormat", fmt.Sprintf(`{"format":%d}`, release.Format+1), nil)
		if err == nil {
			t.Fatal("the format was raised past a gate that has been silent for 30 s")
		}
		expect(t, err, "failed_precondition", "a/old-gate")
	}
	t.Run("the keeper runs on", func(t *testing.T) { virtual.Test(t, func(t *testing.T) { play(t, false, 20) }) })
	t.Run("the keeper restarts", func(t *testing.T) {
		virtual.Test(t, func(t *testing.T) { play(t, true, 20) })
	})
	t.Run("after a quarter of an hour of reports", func(t *testing.T) {
		virtual.Test(t, func(t *testing.T) { play(t, true, 9000) })
	})
}
