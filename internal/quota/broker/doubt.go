package broker

import (
	"cmp"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file keeps a change of broker from costing more than the crash did. A broker tells the log what it assumes of
// the spenders that it lacks, and one that has been replaced closes those that only it knows. See ledger/doubt.go.

// doubts is the part of a Broker that tells the log of missing spenders.
type doubts struct {
	// doubted holds the spenders that the next command names as doubted, in order of number.
	doubted []*spenderState
	// queuedAll is set once a sweep has begun to queue every window's doubt, until the doubted spenders change.
	queuedAll bool
}

// chooseDoubted decides which spenders the next command doubts, and reports whether the log has others.
func (b *Broker) chooseDoubted() (differs bool) {
	if b.long.InFormat7() {
		return false
	}
	before := len(b.doubted)
	b.doubted = b.doubted[:0]
	for _, listed := range b.row().Spenders {
		s := b.spenders[listed.Number]
		if s.missing && !s.doubted && (b.silenceOf(s) >= gatesArriveWithin || !s.inRoster() && s.sequence == 0) {
			s.doubted, b.queuedAll = true, false
		}
		if s.doubted {
			b.doubted = append(b.doubted, s)
		}
		differs = differs || s.doubted != (s.Doubted != 0) || s.Witness != nil && s.sequence != 0
	}
	b.queuedAll = b.queuedAll && len(b.doubted) == before
	awaited := slices.ContainsFunc(b.missing, func(s *spenderState) bool { return !s.doubted }) // their marks will lower the doubt
	if len(b.doubted) > 0 && !b.queuedAll && !awaited {
		b.queuedAll = true
		b.sweepAgain()
	}
	return differs
}

// nameDoubted completes a command that is about to be sent.
func (b *Broker) nameDoubted(c *nodev1.BrokerCommand) {
	for _, s := range b.doubted {
		s.doubtedIn = c.Sequence
		c.Doubted = append(c.Doubted, s.Number)
		if s.sequence == 0 {
			c.Unheard = append(c.Unheard, s.Number)
		}
	}
}

// isFrozen reports whether the log has, or may come to have, a bound on a spender's marks. They must not rise then.
func (b *Broker) isFrozen(s *spenderState) bool {
	return s.doubted || s.Doubted != 0 || s.doubtedIn > b.row().Applied
}

// queueDoubts queues those of an account's windows whose doubt the log lacks.
func (b *Broker) queueDoubts(a *ledger.LongAccount, now clock.Instant) {
	if !b.queuedAll || !slices.ContainsFunc(b.doubted, func(s *spenderState) bool { return s.missing && !s.closing }) {
		return
	}
	for w := range b.long.Windows(a) {
		if ws := b.window(a, w); b.newDoubt(a, w, ws) != nil {
			b.enqueue(routine, a, ws, now)
		}
	}
}

// newDoubt returns the most that the doubted spenders may have spent of a window, or nil if the log knows as much.
func (b *Broker) newDoubt(a *ledger.LongAccount, w ledger.Window, ws *windowState) *nodev1.Doubt {
	if !slices.ContainsFunc(b.doubted, func(s *spenderState) bool { return s.missing && b.lacksMarkOf(s, a, w, ws) }) {
		return nil
	}
	d := new(nodev1.Doubt)
	d.Mark, d.Spent, d.Ceiling = b.unreportedUse(a, w, ws, b.doubted)
	for _, p := range ws.positions {
		if b.spenders[p.spender].doubted {
			d.Mark += p.mark
			d.Spent += p.spent
		}
	}
	logged := a.Share(w, b.region).Doubt
	covered := !slices.ContainsFunc(b.doubted, func(s *spenderState) bool { return !ledger.Covers(logged, s.SpenderRow) })
	if covered && logged.Mark <= d.Mark {
		return nil
	}
	return d
}

// A witness is a broker whose tenure is over. It grants nothing, so the marks that it has are final
// for any spender that no later broker has heard from.
type witness struct {
	*Broker
	endedAt     time.Duration
	testifiedAt time.Duration
	// The log has been heard without a break from steadySince until heardLogAt, both by the monotonic clock.
	steadySince, heardLogAt time.Duration
}

// longestLogSilence is longer than the log is silent about long windows, while it has a leader.
const longestLogSilence = 2 * time.Second

// isWitnessOf reports whether the log would let this broker close a spender, and it has all of that one's marks.
func (b *Broker) isWitnessOf(s *spenderState) bool {
	return !s.missing && s.Witness.GetIndex() == b.tenure
}

// follow takes in a change to the record, and reports whether the witness may still be of use.
func (w *witness) follow(now clock.Instant) bool {
	if w.long.Deal.Epoch != w.epoch || w.row() == nil {
		return false
	}
	if now.Mono-w.heardLogAt > longestLogSilence {
		w.steadySince = now.Mono
	}
	w.heardLogAt = now.Mono
	w.followSpenders()
	return w.row().Earlier.GetIndex() == w.tenure && now.Mono-w.endedAt < missingFor || w.isNeeded()
}

func (w *witness) isNeeded() bool {
	for _, s := range w.spenders {
		if w.isWitnessOf(s) {
			return true
		}
	}
	return false
}

// hear notes that a gate which has not heard of the next broker is alive.
func (w *witness) hear(request *nodev1.MarkRequest, gate string) {
	if s := w.spenders[request.Spender]; s != nil && s.Name == gate && request.Epoch == w.epoch && request.Tenure == w.tenure {
		s.heardAt = w.running
	}
}

// nextTestimony returns a command that closes the dead spenders which the witness knows, if one is due.
func (w *witness) nextTestimony(now clock.Instant) *nodev1.BrokerCommand {
	w.updateRunningTime(now)
	// A gate that lives reports to the next broker, and only the log can tell the witness of that.
	informed := w.heardLogAt-w.steadySince >= deadAfter && now.Mono-w.heardLogAt <= longestLogSilence || w.long.Empty()
	if now.Mono-w.testifiedAt < 2*Heartbeat || !informed {
		return nil
	}
	w.testifiedAt, w.closing = now.Mono, nil
	for _, s := range w.spenders {
		s.closing = w.isWitnessOf(s) && !s.inRoster() && (s.handedOver || w.silenceOf(s) >= deadAfter)
		if s.closing {
			w.closing = append(w.closing, s)
		}
	}
	if len(w.closing) == 0 {
		return nil
	}
	slices.SortFunc(w.closing, func(x, y *spenderState) int { return cmp.Compare(x.Number, y.Number) })
	return &nodev1.BrokerCommand{Tenure: w.tenure, Testimony: true, Time: int64(w.long.Time), Closing: w.nextClosing()}
}
