package gate

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/config"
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

// This runs in real time, since virtual time stands still while a goroutine waits for a mutex.
func TestAGateWhoseQuotaHangsSaysSoAndCanBeScraped(t *testing.T) {
	b := newBench(t, config.Gate{})
	b.load(1, 10)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { b.watchBank(t.Context()) })
	wouldBeStuck := func() bool { return b.bankStep.Elapsed(b.Now().Mono+stuckAfter) > stuckAfter }
	b.bank.Node.ReadBook(func(*book.Book) {
		running.Go(func() { b.prove(1, 10, 0) }) // which waits with the mirror's lock
		eventually(t, "the hang to be seen", b.bankHangs)
		if !wouldBeStuck() || b.metric("gate_ready") != 0 {
			t.Error("the gate takes itself to be well")
		}
	})
	eventually(t, "the gate to go on", func() bool { return !wouldBeStuck() })
}
