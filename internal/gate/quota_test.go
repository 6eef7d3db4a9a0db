package gate

import (
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// The test takes the place of a call that is slow at the holder. If it fails, it never returns.
func TestCallsThatQueueForUnitsAreBoundedAndDoNotHoldUpTheFeed(t *testing.T) {
	const surplus = 100
	q, asked := newBench(t, config.Gate{}).quota, make(chan bool)
	q.callsTurn.Lock()
	for range maxQueuedCalls + surplus {
		go func() { asked <- q.await(1, ledger.Window{}) != nil }()
	}
	for range surplus {
		if <-asked {
			t.Fatal("a call reached the holder out of turn")
		}
	}
	q.apply(&nodev1.LedgerUpdate{Epoch: &nodev1.EpochRow{Epoch: 1}}, true)
	q.callsTurn.Unlock()
	for range maxQueuedCalls {
		if !<-asked {
			t.Error("a call was turned away though the queue had room")
		}
	}
}
