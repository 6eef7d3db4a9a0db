package broker

import (
	"cmp"
	"math"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file closes spenders: it moves their marks from the broker's memory to the log, a range of accounts at a time.

const (
	// deadAfter is how long a gate that has left the roster may be silent, before its marks are taken as final.
	// If it is alive after all, it goes on as a new spender, and gives back what it had in hand (absentee.go).
	deadAfter = 3 * time.Second
	// missingFor is how long a missing spender is waited for. Its gate may have stopped with its marks on its disk,
	// and giving up on it costs all that the region held. Meanwhile the region asks the others for units.
	missingFor = 10 * time.Minute
	// usesInClosing and accountsInClosing bound one entry of the log, and the work of making it.
	usesInClosing, accountsInClosing = 8192, 65536
)

// closings is the part of a Broker that closes spenders.
type closings struct {
	// running is for how long the broker had run at the monotonic time runningAsOf. A pause of its process
	// does not count, or it would take every gate for dead when it woke.
	running, runningAsOf time.Duration

	// closing holds the spenders that are being closed, in order of number. Any others wait until the log has closed all of these.
	closing []*spenderState
	// closingIn is the sequence number of the command that records the next range. The range after that
	// is counted only once the log has applied or passed over that command.
	closingIn uint64
	mostUses  int // usesInClosing, except in tests
}

// followSpenders brings the spenders into line with the log, and forgets the marks that it has recorded.
func (b *Broker) followSpenders() {
	row := b.row()
	for number, s := range b.spenders {
		listed := long.Spender(row, number)
		if listed == nil {
			b.forgetMarks(s, math.MaxUint32)
			s.missing, s.closing = false, false
			delete(b.spenders, number)
		} else if listed.Recorded > s.Recorded {
			b.forgetMarks(s, listed.Recorded)
		}
	}
	b.missing = slices.DeleteFunc(b.missing, func(s *spenderState) bool { return !s.missing })
	b.closing = slices.DeleteFunc(b.closing, func(s *spenderState) bool { return !s.closing })
	b.liveGates, b.latestLogTime = 0, 0 // the entry that closed a spender is later than any time that it can truly have known
	for _, listed := range row.Spenders {
		s := b.spenders[listed.Number]
		if s == nil {
			s = &spenderState{heardAt: b.running, missing: listed.Number <= b.earlierSpender, doubted: long.IsDoubted(listed)}
			b.spenders[listed.Number] = s
			if s.missing {
				b.missing = append(b.missing, s)
			}
		}
		s.SpenderRow = listed
		b.latestLogTime = max(b.latestLogTime, s.logTime)
		if s.inRoster() {
			b.liveGates++
		}
	}
}

// forgetMarks drops a spender's positions in the accounts below the given one.
func (b *Broker) forgetMarks(s *spenderState, below uint32) {
	for id := int64(s.Recorded); id < min(int64(below), int64(len(b.windows))); id++ {
		for _, ws := range b.windows[id] {
			if ws != nil {
				ws.positions = slices.DeleteFunc(ws.positions, func(p position) bool { return p.spender == s.Number })
			}
		}
	}
}

func (b *Broker) updateRunningTime(now clock.Instant) {
	b.running += min(now.Mono-b.runningAsOf, 2*Heartbeat)
	b.runningAsOf = now.Mono
}

// chooseClosing begins to close the spenders that have stopped, or have died.
func (b *Broker) chooseClosing() {
	if len(b.closing) > 0 {
		return
	}
	// Nobody knows how the unclaimed units are divided among the missing spenders, so those close all together or not at all.
	giveUp := !slices.ContainsFunc(b.missing, func(s *spenderState) bool { return !b.isHopeless(s) })
	b.setClosing(func(s *spenderState) bool {
		if s.missing {
			return giveUp
		}
		return b.hasEnded(s)
	})
}

// hasEnded reports whether a spender's gate has stopped, or is taken for dead.
func (b *Broker) hasEnded(s *spenderState) bool {
	return !s.inRoster() && (s.handedOver || b.silenceOf(s) >= deadAfter)
}

// setClosing replaces the spenders that are being closed.
func (b *Broker) setClosing(closes func(*spenderState) bool) {
	b.closing = nil
	for _, s := range b.spenders {
		if s.closing = closes(s); s.closing {
			b.closing = append(b.closing, s)
		}
	}
	slices.SortFunc(b.closing, func(x, y *spenderState) int { return cmp.Compare(x.Number, y.Number) })
}

// isHopeless reports whether a missing spender's marks are unlikely ever to come. That is so at once if a gate of the
// same name has started since, and has found nothing on its disk. Any such gate that has reported to this broker is the later one,
// whatever their numbers, since the log may hear of a gate's incarnations out of order.
func (b *Broker) isHopeless(missing *spenderState) bool {
	if missing.inRoster() {
		return false
	}
	witness := missing.Witness.GetBroker() // a broker that was only paused or cut off will send the marks itself
	noWitness := long.IsDoubted(missing.SpenderRow) && (witness == nil || b.hasReplaced(witness.Name, witness.Incarnation))
	return noWitness && b.hasReplaced(missing.Name, 0) || b.silenceOf(missing) >= missingFor
}

// hasReplaced reports whether a gate of some name, other than the given incarnation, has reported to this broker and is spending.
func (b *Broker) hasReplaced(name string, incarnation uint64) bool {
	for _, s := range b.spenders {
		spending := s.complete && !s.final && !s.inheriting
		if spending && s.Name == name && s.Incarnation != incarnation {
			return true
		}
	}
	return false
}

// nextClosing counts the closing spenders' use of the next range of accounts. Missing spenders all close
// together, and are charged with all that is in doubt.
func (b *Broker) nextClosing() *nodev1.Closing {
	c := new(nodev1.Closing)
	from, missing, unclean := uint32(math.MaxUint32), false, false
	for _, s := range b.closing {
		c.Spenders = append(c.Spenders, s.Number)
		c.Recorded = append(c.Recorded, s.Recorded)
		from = min(from, s.Recorded)
		missing = missing || s.missing
		unclean = unclean || !s.handedOver
		if !s.missing && !s.handedOver && b.long.MayReturn(s.SpenderRow) {
			c.Absentees = append(c.Absentees, s.Number)
		}
	}
	spread, holdings := 0, 0
	for a := range b.long.Accounts(from) {
		if max(len(c.Uses), holdings) >= b.mostUses || spread+2 > long.MostSpread || a.ID-from > accountsInClosing {
			c.Next = a.ID
			break
		}
		if unasked := unclean && b.long.MayLackCounts(a, b.region); !missing && !unasked && !b.hasWindowsOf(a) {
			continue // no spender has reported on this account
		}
		for w := range b.long.Windows(a) {
			use := b.finalUse(a, w, missing)
			use.Holdings = b.holdings(a, w, c.Absentees)
			if use.Spent+use.Lost > 0 || use.Uncounted > 0 || len(use.Holdings) > 0 {
				c.Uses, holdings = append(c.Uses, use), holdings+len(use.Holdings)
				if b.long.MaySpread(a, w, b.region, use) {
					spread++
				}
			}
		}
	}
	return c
}

// finalUse adds up what the closing spenders have spent of a window, and may have spent. missing says that some of them are missing.
func (b *Broker) finalUse(a *long.Account, w account.Window, missing bool) *nodev1.FinalUse {
	ws := b.window(a, w)
	use := &nodev1.FinalUse{Account: a.ID, End: int64(w.End)}
	if missing {
		mark, spent, ceiling := b.unreportedUse(a, w, ws, b.missing)
		use.Spent, use.Lost = spent, mark-spent
		if use.Lost > 0 {
			use.Ceiling = max(ceiling, 1) // a keeper that runs the release of format 8 passes over a loss that names none
		}
	}
	for _, p := range ws.positions {
		s := b.spenders[p.spender]
		if !s.closing {
			continue
		}
		use.Spent += p.spent
		if !s.handedOver {
			use.Lost += p.mark - p.spent
			use.InHand += p.mark - p.spent
		}
	}
	for _, s := range b.closing {
		if b.lacksCountOf(s, a, w) {
			use.Uncounted++
		}
	}
	b.nameHeld(use, a, ws)
	return use
}

// lacksCountOf reports whether a spender may have counted more for a shadow than the broker knows.
func (b *Broker) lacksCountOf(s *spenderState, a *long.Account, w account.Window) bool {
	return !s.handedOver && b.long.LacksCount(a, w, b.region, s.SpenderRow, s.countedThrough)
}

// holdings returns the parts of a window of which some absentees may know more than the broker. A shadow limit spends without asking.
func (b *Broker) holdings(a *long.Account, w account.Window, absentees []uint32) (all []*nodev1.Holding) {
	ws := b.window(a, w)
	for _, number := range absentees {
		var p position
		if i := ws.placeOf(number); i >= 0 {
			p = ws.positions[i]
		}
		uncounted := b.lacksCountOf(b.spenders[number], a, w)
		if p.mark > p.spent || uncounted || a.Shadow && a.ID >= b.spenders[number].Recorded {
			all = append(all, &nodev1.Holding{Spender: number, Spent: p.spent, Units: p.mark - p.spent, Uncounted: uncounted})
		}
	}
	return all
}

// hasSpenders reports whether any spender that this broker has heard from is still open.
func (b *Broker) hasSpenders() bool { return len(b.spenders) > len(b.missing) }

// canPassOn reports whether another broker could take over with no loss: every spender could send it its marks,
// other than those that this one lacks too.
func (b *Broker) canPassOn() bool {
	for _, s := range b.spenders {
		// One that is still in the roster so long after it fell silent is alive, and cannot reach this broker.
		outOfReach := s.inRoster() && b.silenceOf(s) >= 2*deadAfter
		mayBeDead := !s.missing && !b.isResponsive(s) && !outOfReach
		if s.closing || mayBeDead {
			return false
		}
	}
	return true
}

// anyGate returns a gate of the region that could take over as the broker, or nil.
func (b *Broker) anyGate(except uint64) *nodev1.Broker {
	for _, listed := range b.row().Spenders {
		g, up := b.long.Deal.Find(listed.Incarnation)
		if s := b.spenders[listed.Number]; up && g.Incarnation != except && s.complete && b.isResponsive(s) {
			return &nodev1.Broker{Incarnation: g.Incarnation, Name: g.Name, Address: g.Address}
		}
	}
	return nil
}
