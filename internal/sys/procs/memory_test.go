package procs

import (
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheMemoryLimitLeavesRoomAboveWhatIsLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const least = 128 << 20
		go LimitMemory(t.Context(), least)
		limit := func() int64 {
			runtime.GC()
			time.Sleep(time.Second)
			return debug.SetMemoryLimit(-1)
		}
		accounts := make([]byte, 2*least)
		if got := limit(); got < 3*least {
			t.Errorf("%d bytes are live, and the limit is %d", len(accounts), got)
		}
		runtime.KeepAlive(accounts)
		if got := limit(); got != least {
			t.Errorf("little is live, and the limit is %d", got)
		}
	})
}
