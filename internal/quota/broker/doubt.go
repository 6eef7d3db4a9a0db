package broker

import (
	"cmp"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file keeps a change of broker from costing more than the crash did. A broker tells the log what it assumes of
// the spenders that it lacks, and one that has been replaced closes those that only it knows. See long/doubt.go.

// doubts is the part of a Broker that tells the log of missing spenders.
type doubts struct {
	// doubted holds the spenders that the next command names as doubted, in order of number.
	doubted []*spenderState
	// queuedAll is set once a sweep has begun to queue every window's doubt, until the doubted spenders change.
	queuedAll bool
}

// chooseDoubted decides which spenders the next command doubts, and reports whether the log has others.
func (b *Broker) chooseDoubted() (differs bool) {
	before := len(b.doubted)
	b.doubted = b.doubted[:0]
	for _, listed := range b.row().Spenders {
		s := b.spenders[listed.Number]
		unexpected := b.silenceOf(s) >= gatesArriveWithin || !s.inRoster() && s.sequence == 0
		if s.missing && !s.doubted && unexpected {
			s.doubted, b.queuedAll = true, false
		}
		if s.doubted {
			b.doubted = append(b.doubted, s)
		}
		staleWitness := s.Witness != nil && s.sequence != 0
		differs = differs || s.doubted != long.IsDoubted(s.SpenderRow) || staleWitness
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
			s.unheardIn = c.Sequence
			c.Unheard = append(c.Unheard, s.Number)
		}
	}
}

// isFrozen reports whether the log has, or may come to have, a bound on a spender's marks. They must not rise then.
func (b *Broker) isFrozen(s *spenderState) bool {
	return s.doubted || long.IsDoubted(s.SpenderRow) || s.doubtedIn > b.row().Applied
}

// racesWitness reports whether a witness may yet close a spender that has told this broker of its calls in a window.
// The log must not hear of those calls meanwhile, or the spender's return would add them again.
func (b *Broker) racesWitness(ws *windowState) bool {
	return slices.ContainsFunc(ws.positions, func(p position) bool {
		s := b.spenders[p.spender]
		return p.spent > 0 && (s.Witness != nil || !long.IsDoubted(s.SpenderRow) && s.unheardIn > b.row().Applied)
	})
}

// queueDoubts queues those of an account's windows whose doubt the log lacks.
func (b *Broker) queueDoubts(a *long.Account, now clock.Instant) {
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
func (b *Broker) newDoubt(a *long.Account, w account.Window, ws *windowState) *nodev1.Doubt {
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
	covered := !slices.ContainsFunc(b.doubted, func(s *spenderState) bool { return !long.Covers(logged, s.SpenderRow) })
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
	// latestTenure is the region's present one, which the witness first heard of at latestTenureAt.
	latestTenure   uint64
	latestTenureAt account.Time
}

// longestLogSilence is longer than the log is silent about long windows, while it has a leader.
const longestLogSilence = 2 * time.Second

// isWitnessOf reports whether the log would let this broker close a spender, and it has all of that one's marks.
func (b *Broker) isWitnessOf(s *spenderState) bool {
	return !s.missing && s.Witness.GetIndex() == b.tenure
}

// follow takes in a change to the record, and reports whether the witness may still be of use.
func (w *witness) follow(now clock.Instant) bool {
	if w.long.Deal.Epoch() != w.epoch || w.row() == nil {
		return false
	}
	if now.Mono-w.heardLogAt > longestLogSilence {
		w.steadySince = now.Mono
	}
	w.heardLogAt = now.Mono
	w.followSpenders()
	return now.Mono-w.endedAt < missingFor && w.mayBeNamed() || w.isNeeded()
}

// mayBeNamed reports whether the log may yet make this broker a spender's witness. It can until a later one has had all of that spender's marks,
// which the log does not show. So a few tenures are kept while any of their spenders is missed, or the present broker is too new to have said.
func (w *witness) mayBeNamed() bool {
	r := w.row()
	if r.Tenure != w.latestTenure {
		w.latestTenure, w.latestTenureAt = r.Tenure, w.long.Time
	}
	const saidWithin = 30 * time.Second
	return r.Earlier.GetIndex() == w.tenure || w.long.Time.Sub(w.latestTenureAt) < saidWithin ||
		slices.ContainsFunc(r.Spenders, func(s *nodev1.SpenderRow) bool { return s.Witness.GetIndex() > w.tenure })
}

func (w *witness) isNeeded() bool {
	for _, s := range w.spenders {
		if s.Witness.GetIndex() == w.tenure {
			return true
		}
	}
	return false
}

// keptWitnesses is how many of its past tenures a process remembers, while none of the region's gates is missed.
const keptWitnesses = 4

func (w *witness) missesAGate() bool {
	return slices.ContainsFunc(w.row().Spenders, func(s *nodev1.SpenderRow) bool { return !long.IsLive(s) || long.IsDoubted(s) })
}

// nextExcuse returns a command that says which spenders' marks this process lacks, though the log takes it for their witness.
// Otherwise the present broker would wait for those for missingFor, and the units could be neither spent nor written off.
func (n *Node) nextExcuse(now clock.Instant) (c *nodev1.BrokerCommand) {
	if now.Mono-n.excusedAt < 2*Heartbeat {
		return nil
	}
	n.excusedAt = now.Mono
	for region := range account.MaxRegions {
		for _, listed := range n.long.Region(region).GetSpenders() {
			tenure := listed.Witness.GetIndex()
			if listed.Witness.GetBroker().GetIncarnation() != n.self.Incarnation || c != nil && c.Tenure != tenure {
				continue
			}
			i := slices.IndexFunc(n.witnesses, func(w *witness) bool { return w.tenure == tenure })
			// Only a forged excuse can name a tenure of another region.
			if i >= 0 && (n.witnesses[i].region != region || !n.witnesses[i].spenders[listed.Number].missing) {
				continue
			}
			c = cmp.Or(c, &nodev1.BrokerCommand{Tenure: tenure, Testimony: true})
			c.Doubted = append(c.Doubted, listed.Number)
			if i >= 0 && n.witnesses[i].spenders[listed.Number].sequence == 0 {
				c.Unheard, c.Earlier = append(c.Unheard, listed.Number), n.witnesses[i].earlier
			}
		}
	}
	// A process that was appointed again and again answers for all of those tenures at once, and not in a command for each.
	for _, w := range slices.Backward(n.witnesses) {
		if w.tenure == c.GetEarlier().GetIndex() && !slices.ContainsFunc(c.Unheard, w.mayHaveGranted) {
			c.Earlier = w.earlier
		}
	}
	return c
}

func (w *witness) mayHaveGranted(spender uint32) bool {
	s := w.spenders[spender]
	return s == nil || !s.missing || s.sequence != 0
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
	w.testifiedAt = now.Mono
	w.setClosing(func(s *spenderState) bool { return w.isWitnessOf(s) && w.hasEnded(s) })
	if len(w.closing) == 0 {
		return nil
	}
	return &nodev1.BrokerCommand{Tenure: w.tenure, Testimony: true, Time: int64(w.long.Time), Closing: w.nextClosing()}
}
