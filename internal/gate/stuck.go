package gate

import (
	"context"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// stuckAfter is how long one step of the feed or of quota may take before the gate asks to be restarted.
// The longest steps take about a second, and a restart at full size can take over a minute, so it is generous.
const stuckAfter = 30 * time.Second

// Stuck names a part of the gate that has stopped making progress, so that only a restart will help.
// It is empty if there is none. A gate that is waiting for a keeper is not stuck.
func (g *Gate) Stuck() (part string) {
	switch now := g.Now().Mono; {
	case g.feedStep.Elapsed(now) > stuckAfter:
		return "feed"
	case g.bankStep.Elapsed(now) > stuckAfter:
		return "quota loop"
	}
	return ""
}

// watchBank takes the locks of the gate's node every second, until ctx ends. Any step of quota that never ends holds one of them.
func (g *Gate) watchBank(ctx context.Context) {
	for clock.Sleep(ctx, time.Second) {
		g.bankStep.Start(g.Now().Mono)
		g.bank.Node.Stats()
		g.bankStep.Stop()
	}
}

// bankHangs reports whether those locks have been held for far longer than any step of quota takes.
func (g *Gate) bankHangs() bool { return g.bankStep.Elapsed(g.Now().Mono) > time.Second }
