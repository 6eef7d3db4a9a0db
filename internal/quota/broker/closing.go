package broker

import (
	"cmp"
	"math"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file closes spenders: it moves their marks from the broker's memory to the log, a range of accounts at a time.

const (
	// deadAfter is how long a gate that has left the roster may be silent, before its marks are taken as final.
	// If it is alive after all, it loses what it had in hand and goes on as a new spender.
	deadAfter = 3 * time.Second
	// missingFor is how long a missing spender is waited for. Its gate may have stopped with its marks on its disk,
	// and giving up on it costs all that the region held. Meanwhile the region asks the others for units.
	missingFor = 10 * time.Minute
	// usesInClosing and accountsInClosing bound one entry of the log, and the work of making it.
	usesInClosing, accountsInClosing = 8192, 65536
)

type closings struct {
	// running is for how long the broker has run. A pause of its process does not count, or it would take every gate for dead.
	running, advancedAt time.Duration

	closing []*spenderState // they are closed together, and any others wait for the next turn
	// closingIn is the command that records the next range. The range after that is counted once the log has dealt with it.
	closingIn uint64
	mostUses  int // usesInClosing, except in tests
}

// followSpenders brings the spenders into line with the log, and forgets the marks that it has recorded.
func (b *Broker) followSpenders() {
	row := b.row()
	for number, s := range b.spenders {
		listed := ledger.Spender(row, number)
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
	b.gates = 0
	for _, listed := range row.Spenders {
		s := b.spenders[listed.Number]
		if s == nil {
			s = &spenderState{heardAt: b.running, missing: listed.Number <= row.EarlierSpender}
			if b.spenders[listed.Number] = s; s.missing {
				b.missing = append(b.missing, s)
			}
		}
		if s.SpenderRow = listed; listed.Horizon == 0 {
			b.gates++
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

func (b *Broker) advance(now clock.Instant) {
	b.running, b.advancedAt = b.running+min(now.Mono-b.advancedAt, 2*Heartbeat), now.Mono
}

// chooseClosing begins to close the spenders that have stopped, or have died.
func (b *Broker) chooseClosing() {
	if len(b.closing) > 0 {
		return
	}
	giveUp := !slices.ContainsFunc(b.missing, func(s *spenderState) bool { return !b.hopeless(s) })
	for _, s := range b.spenders {
		if s.missing && giveUp || !s.missing && s.Horizon != 0 && (s.handedOver || b.running-s.heardAt >= deadAfter) {
			s.closing, b.closing = true, append(b.closing, s)
		}
	}
	slices.SortFunc(b.closing, func(x, y *spenderState) int { return cmp.Compare(x.Number, y.Number) })
}

// hopeless reports whether a missing spender's marks are unlikely ever to come. That is so at once if a gate of the
// same name has started since, and has found nothing on its disk. Any such gate that has reported to this broker is the later one,
// whatever their numbers, since the log may hear of a gate's incarnations out of order.
func (b *Broker) hopeless(missing *spenderState) bool {
	if missing.Horizon == 0 {
		return false
	}
	for _, s := range b.spenders {
		if s.Name == missing.Name && s.complete && !s.final {
			return true
		}
	}
	return b.running-missing.heardAt >= missingFor
}

// nextClosing counts the closing spenders' use of the next range of accounts. Missing spenders all close
// together, and are charged with all that is in doubt.
func (b *Broker) nextClosing() *nodev1.Closing {
	c, from, missing := new(nodev1.Closing), uint32(math.MaxUint32), false
	for _, s := range b.closing {
		c.Spenders, c.Recorded = append(c.Spenders, s.Number), append(c.Recorded, s.Recorded)
		from, missing = min(from, s.Recorded), missing || s.missing
	}
	for a := range b.long.Accounts(from) {
		if len(c.Uses) >= b.mostUses || a.ID-from > accountsInClosing {
			c.Next = a.ID
			break
		}
		if !missing && (int(a.ID) >= len(b.windows) || b.windows[a.ID] == [2]*windowState{}) {
			continue
		}
		for w := range b.long.Windows(a) {
			if use := b.finalUse(a, w, missing); use.Spent+use.Lost > 0 {
				c.Uses = append(c.Uses, use)
			}
		}
	}
	return c
}

func (b *Broker) finalUse(a *ledger.LongAccount, w ledger.Window, missing bool) *nodev1.FinalUse {
	ws, use := b.window(a, w), &nodev1.FinalUse{Account: a.ID, End: int64(w.End)}
	if missing {
		mark, spent := b.doubt(a, w, ws)
		use.Spent, use.Lost = spent, mark-spent
		if use.Lost > 0 {
			use.Ceiling = ws.ceiling
		}
	}
	for _, p := range ws.positions {
		s := b.spenders[p.spender]
		if s.closing {
			use.Spent += p.spent
		}
		if s.closing && !s.handedOver {
			use.Lost, use.InHand = use.Lost+p.mark-p.spent, use.InHand+p.mark-p.spent
		}
	}
	return use
}

// hasSpenders reports whether any spender that this broker has heard from is still open.
func (b *Broker) hasSpenders() bool { return len(b.spenders) > len(b.missing) }

// hearsAll reports whether every spender could send its marks to a new broker, other than those that this one lacks too.
func (b *Broker) hearsAll() bool {
	for _, s := range b.spenders {
		// One that is still in the roster so long after it fell silent is alive, and cannot reach this broker.
		outOfReach := s.Horizon == 0 && b.running-s.heardAt >= 2*deadAfter
		if s.closing || !s.missing && !b.answers(s) && !outOfReach {
			return false
		}
	}
	return true
}

// anyGate returns a gate of the region that could take over as the broker, or nil.
func (b *Broker) anyGate(except uint64) *nodev1.Broker {
	for _, listed := range b.row().Spenders {
		g := b.long.Deal.Latest().Find(listed.Incarnation)
		if s := b.spenders[listed.Number]; g != nil && g.Incarnation != except && s.complete && b.answers(s) {
			return &nodev1.Broker{Incarnation: g.Incarnation, Name: g.Name, Address: g.Address}
		}
	}
	return nil
}
