package procs

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// LimitMemory has the collector keep Go's memory under so many bytes, until ctx ends. The limit rises with what is live.
// A fixed one would have the collector run without a pause, once there were so many tenants that their accounts filled it.
func LimitMemory(ctx context.Context, least int64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(least))
	for limit := least; clock.Sleep(ctx, clock.UntilBeat(250*time.Millisecond)); {
		metrics.Read(live)
		const besideHeap = 64 << 20 // stacks, and the collector's own records
		if want := max(least, int64(live[0].Value.Uint64())*3/2+besideHeap); want != limit {
			limit = want
			debug.SetMemoryLimit(limit)
		}
	}
}
