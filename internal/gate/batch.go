package gate

import (
	"time"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// MaxBatch is the most calls that a Batch holds.
const MaxBatch = policy.MaxBatch

// A Batch is calls that are checked together, so that their cache misses overlap and they share a
// reading of the clock. Reuse one, and it locks and allocates only what Check would.
type Batch struct {
	Checks []*Check      // at most MaxBatch
	Queued time.Duration // how long the calls had waited for their turn, which counts as latency

	space    policy.Workspace
	calls    []*policy.Call
	verdicts []*policy.Verdict
}

// A Check is a call and its answer.
type Check struct {
	Call   Call
	Answer Answer
	Done   bool // as Gate.Check returns it: if not, the caller must go on to Wait
}

// CheckAll is Check for each call of a batch. It returns when they were decided.
func (g *Gate) CheckAll(b *Batch, now clock.Instant) clock.Instant {
	b.calls = b.calls[:0]
	b.verdicts = b.verdicts[:0]
	for _, c := range b.Checks {
		c.Answer.begin(&c.Call, now)
		b.calls = append(b.calls, &c.Call.Call)
		b.verdicts = append(b.verdicts, &c.Answer.Verdict)
	}
	arrived, done := now.Mono-b.Queued, 0
	view := g.mirror.view.Load() // in the order of judge
	view.policy.DecideAll(b.calls, now.Wall, b.verdicts, &b.space)
	now = g.clock.Now()
	for i := -2 * fetchAhead; i < 0; i++ {
		g.fetchAfter(b.verdicts, i, now)
	}
	for i, c := range b.Checks {
		g.fetchAfter(b.verdicts, i, now)
		if tally := g.tallies.of(&b.Checks[0].Answer); c.Answer.tally != tally {
			c.Answer.tally = tally
		}
		g.checkLease(view, (*policy.Policy).Decide, &c.Call, now, &c.Answer)
		c.Answer.arrived = arrived
		c.Done = g.chargeAndFinish(&c.Call, &c.Answer)
		if c.Done {
			done++
		}
	}
	if done > 0 {
		b.Checks[0].Answer.tally.observe(g.clock.Now().Mono-arrived, done)
	}
	return now
}

// fetchAhead is how many calls are charged in the time that a cache miss takes.
const fetchAhead = 3

// fetchAfter starts to fetch what charging and counting will touch, for the calls that come a little after the one at i.
func (g *Gate) fetchAfter(verdicts []*policy.Verdict, i int, now clock.Instant) {
	table := g.quota.Table()
	if far := i + 2*fetchAhead; far < len(verdicts) {
		v := verdicts[far]
		for l := range v.Limits {
			table.PrefetchHead(v.Limits[l].Account)
		}
		g.mirror.view.Load().meter.Prefetch(v, now.Wall)
	}
	if near := i + fetchAhead; 0 <= near && near < len(verdicts) {
		v := verdicts[near]
		for l := range v.Limits {
			table.PrefetchBalance(v.Limits[l].Account, now)
		}
	}
}
