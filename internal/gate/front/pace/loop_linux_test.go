package pace

import (
	"context"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/sys/procs"
)

// Whatever the loop starved would hang this test.
func TestTheLoopStarvesNothingAndRestsWithNoReader(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { procs.Fit(ctx) })
	var turns [3]atomic.Int64
	for i := range turns {
		running.Go(func() {
			for turn := make(chan struct{}, 1); ctx.Err() == nil; turns[i].Add(1) {
				theLoop().await(turn)
			}
		})
	}
	for began := time.Now(); !procs.StandingBy() && time.Since(began) < 10*time.Second; { // on a starved machine none ever does
		time.Sleep(time.Millisecond)
	}

	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	for round := range 50 {
		time.AfterFunc(time.Millisecond, func() { w.Write([]byte{1}) })
		if _, err := r.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		if round%10 == 0 {
			runtime.GC()
		}
		for i := range turns {
			for had := turns[i].Load(); turns[i].Load() == had; {
				time.Sleep(time.Millisecond)
			}
		}
	}

	stop()
	running.Wait()
	for l, turning := theLoop(), true; turning || procs.StandingBy(); time.Sleep(time.Millisecond) {
		l.mu.Lock()
		turning = l.turning
		l.mu.Unlock()
	}
}
