package check

import (
	"time"
	"unsafe"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
	"github.com/tollgate/tollgate/internal/wire/banklink"
)

// MaxBatch is the most calls that a Batch holds.
const MaxBatch = policy.MaxBatch

// A Batch is calls that are checked together, so that their cache misses overlap and they share a
// reading of the clock. Reuse one, and it locks and allocates only what Check would.
type Batch struct {
	Checks []*Check      // at most MaxBatch
	Queued time.Duration // how long the calls had waited for their turn, which counts as latency

	space    policy.Workspace
	calls    [MaxBatch]*policy.Call
	verdicts [MaxBatch]*policy.Verdict
	accounts []uint32
}

// A Check is a call and its answer.
type Check struct {
	Done   bool // as Checker.Check returns it: if not, the caller must go on to Wait
	Call   Call
	Answer Answer
}

// Fetch starts to bring what most calls touch of a check into the cache. A front that has slept should do so before it fills a batch.
// It usually wakes on another core, and would otherwise wait for those thirty lines one after the other.
func (c *Check) Fetch() {
	const cacheLine, usual = 64, unsafe.Offsetof(c.Answer) + unsafe.Offsetof(c.Answer.Verdict) + policy.UsualBytes
	prefetch.ToWrite(prefetch.At(c), usual/cacheLine+1)
}

// CheckAll is Check for each call of a batch. It returns when they were decided.
func (k *Checker) CheckAll(b *Batch, now clock.Instant) clock.Instant {
	calls, verdicts := b.calls[:len(b.Checks)], b.verdicts[:len(b.Checks)]
	for i, c := range b.Checks {
		c.Answer.begin(&c.Call, now)
		calls[i], verdicts[i] = &c.Call.Call, &c.Answer.Verdict
	}
	arrived := now.Mono - b.Queued
	view := k.view.Load() // in the order of decide
	view.Policy.DecideAll(calls, now.Wall, verdicts, &b.space)
	now = k.clock.Now()
	k.fetch(b, view, now)
	for _, c := range b.Checks {
		c.Answer.arrived = arrived
		k.checkLease(view, (*policy.Policy).Decide, &c.Call, now, &c.Answer)
	}
	k.chargeAll(b, now)
	var answered [policy.Reasons]uint8
	for _, c := range b.Checks {
		if c.Done = k.endFirstPass(&c.Call, &c.Answer); c.Done {
			answered[c.Answer.Reason]++
		}
	}
	if len(b.Checks) > 0 {
		k.tallies.of(&b.Checks[0].Answer).countAll(&answered, k.clock.Now().Mono-arrived)
	}
	return now
}

// chargeAll is charge for each call of a batch. Those whose lease was checked at one instant go to the purse together.
func (k *Checker) chargeAll(b *Batch, at clock.Instant) {
	var (
		payers  [MaxBatch]*Answer
		charges [MaxBatch]*bank.Charge
		n       int
	)
	for _, c := range b.Checks {
		if a := &c.Answer; a.owes() && a.At.Mono == at.Mono {
			payers[n], charges[n] = a, &a.charge
			n++
			a.itemize()
		} else {
			k.charge(a)
		}
	}
	if n > 0 {
		k.bank.Node.ChargeAll(charges[:n], banklink.Wall(at))
	}
	for _, a := range payers[:n] {
		k.takeOutcome(a)
	}
}

// fetch starts to fetch what charging and counting a batch will touch.
func (k *Checker) fetch(b *Batch, view *View, now clock.Instant) {
	verdicts, accounts := b.verdicts[:len(b.Checks)], b.accounts[:0]
	for _, v := range verdicts {
		for i := range v.Limits {
			accounts = append(accounts, v.Limits[i].Account)
		}
	}
	if b.accounts = accounts; len(accounts) > 0 {
		k.bank.Node.Fetch(accounts)
	}
	view.Meter.Prefetch(verdicts, now.Wall)
}
