package gate

import (
	"testing"
	"testing/synctest"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func eventually(t testing.TB, what string, holds func() bool) {
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited a minute for %s", what)
		}
	}
}

func TestAGateWhoseFeedIsStuckSaysSo(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		b.load(1, 10)
		if time.Sleep(2 * stuckAfter); b.Stuck() != "" {
			b.Error("a gate that only hears from no keeper says that it is stuck")
		}
		released := make(chan struct{})
		b.mirror.reached = func(uint64) { <-released }
		go b.update(&nodev1.Update{Version: 11})
		if time.Sleep(stuckAfter + time.Second); b.Stuck() != "feed" {
			b.Errorf("the stuck part is %q", b.Stuck())
		}
		close(released)
		if synctest.Wait(); b.Stuck() != "" {
			b.Error("the gate says that it is stuck after its feed has gone on")
		}
	})
}
