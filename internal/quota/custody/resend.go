package custody

import (
	"maps"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// A link that breaks, or a keeper that has no route, loses frames. Units that are worth keeping must outlast that. So a gate keeps a frame
// that carries any, and sends it again under the same number until it is acknowledged. It never takes the units back, and
// the receiver admits each number once. A repeat has only the units, since the rest of the frame is out of date by then.

const (
	// resendEvery is longer than a round trip between regions.
	resendEvery = time.Second
	// overdueAfter is how long a gate may owe an acknowledgement, and still be given units. It may be dead.
	overdueAfter = 3 * resendEvery / 2
	// resentAtOnce bounds the frames that are sent again to one gate in a round.
	resentAtOnce = 256
	// rememberKeptFor is how long an inbox must remember kept frames. It is well beyond keepFor.
	rememberKeptFor = 3 * time.Hour
	// maxRemembered bounds the kept frames that an inbox remembers. A hand-over of a million accounts takes an eighth of it.
	maxRemembered = 1 << 16
)

// keepFor returns how long a frame with units of a window is kept. It is zero if those are not worth it.
// They always are between regions that may call the window spent by asking each other, since neither counts units that are on their way.
func (c *Custody) keepFor(to *ledger.Gate, terms *account.Account, w account.Window) time.Duration {
	switch {
	case terms == nil:
		return 0
	case FillsSlowly(terms):
		return min(terms.FillTime(), time.Hour)
	case terms.Period > account.ShortPeriod, tuning.Extended(terms.Period) && c.me != nil && to.Region != c.me.Region:
		return min(max(w.End.Sub(c.time()), 0), terms.Period.Duration()+account.Lead)
	}
	return 0
}

// A keptFrame is the units of a frame that has yet to be acknowledged.
type keptFrame struct {
	encoder
	accounts []uint32 // one for each message that is no crumb, which is counted in its accountState.kept
	from     uint32   // the gate's number when it was first sent, by which the receiver knows a repeat
	sequence uint64
	sentAt   time.Duration // first
	until    time.Duration
}

// keep adds the units of a message, if they are worth it, to what is kept of the frame that is being filled.
func (c *Custody) keep(out *outbox, m *Message, w account.Window) {
	if m.Units <= 0 && m.Kind != handover {
		return
	}
	keepFor := c.keepFor(out.gate, c.table.Terms(m.Account), w)
	if keepFor == 0 {
		return
	}
	if out.keeping == nil {
		out.keeping = &keptFrame{sentAt: c.now.Mono}
	}
	k := out.keeping
	if m.Kind == handover || m.Kind == gift {
		k.add(m)
	} else {
		k.add(&Message{Note: Note{Kind: gift, Account: m.Account}, End: m.End, Units: m.Units, limit: m.limit, paid: m.paid})
	}
	if k.until = max(k.until, c.now.Mono+keepFor); !IsCrumb(c.table.Terms(m.Account), m) {
		k.accounts = append(k.accounts, m.Account)
		c.accounts[m.Account].kept++
		c.keptInAll++
	}
	if c.resendAt == 0 {
		c.resendAt = c.now.Mono + resendEvery
	}
}

// forgetKept drops the kept frames of an outbox that pass a test.
func (c *Custody) forgetKept(out *outbox, done func(*keptFrame) bool) {
	out.kept = slices.DeleteFunc(out.kept, func(k *keptFrame) bool {
		if !done(k) {
			return false
		}
		for _, id := range k.accounts {
			c.accounts[id].kept--
			c.keptInAll--
			if c.isSlow(k) { // it may have only just arrived
				c.accounts[id].movedAt = c.moment()
			}
		}
		return true
	})
}

// resend has the next flush repeat the frames that have waited too long.
func (c *Custody) resend() {
	if c.resendAt == 0 || c.now.Mono < c.resendAt {
		return
	}
	c.resendAt = 0
	for _, number := range slices.Sorted(maps.Keys(c.outboxes)) { // in order, so that a simulation repeats
		out := c.outboxes[number]
		c.forgetKept(out, func(k *keptFrame) bool { return k.until < c.now.Mono })
		if len(out.kept) > 0 && c.me != nil && c.table.Deal().Latest().HasStopped(out.gate.Incarnation) {
			c.depositKept(out)
		}
		if len(out.kept) > 0 || out.queued {
			c.resendAt = c.now.Mono + resendEvery/2
		}
		reachable := c.table.Deal().Gate(number) != nil || c.holder.IsNeighbour(out.gate.Incarnation)
		if len(out.kept) > 0 && reachable && c.now.Mono >= max(out.kept[0].sentAt, out.resentAt)+resendEvery {
			out.again, out.resentAt = true, c.now.Mono
			c.queueOutbox(out)
		}
	}
}

// Overdue reports whether a gate has long owed an acknowledgement.
func (c *Custody) Overdue(g *ledger.Gate) bool {
	out := c.outboxes[g.Number]
	return out != nil && len(out.kept) > 0 && c.now.Mono-out.kept[0].sentAt > overdueAfter
}

// Unacknowledged reports whether any units may still be on their way to a gate of the roster.
func (c *Custody) Unacknowledged() bool {
	return c.awaitsAck(false, func(*keptFrame) bool { return true })
}

func (c *Custody) awaitsAck(orStopped bool, match func(*keptFrame) bool) bool {
	for _, out := range c.outboxes {
		if slices.ContainsFunc(out.kept, match) || out.keeping != nil && match(out.keeping) {
			if to := out.gate.Incarnation; c.roster.Find(to) != nil || orStopped && c.table.Deal().Latest().HasStopped(to) {
				return true
			}
		}
	}
	return false
}

// sending reports whether units of an account may still be on their way to a gate of the roster, to the log, or from a stopped gate to this one.
func (c *Custody) sending(id uint32) bool {
	return c.sendingIn(id, func(*keptFrame) bool { return true })
}

// sendingIn is sending, for the frames that pass a test.
func (c *Custody) sendingIn(id uint32, match func(*keptFrame) bool) bool {
	isKept := c.keptInAll > 0 && c.accounts[id].kept > 0
	return len(c.untaken)+len(c.unopened) > 0 || isKept && c.awaitsAck(true, func(k *keptFrame) bool { return match(k) && slices.Contains(k.accounts, id) })
}

func (c *Custody) isSlow(k *keptFrame) bool { return c.now.Mono-k.sentAt > slowFrame }

// takeAcks forgets the frames that another gate has had.
func (c *Custody) takeAcks(f *nodev1.Frame) {
	if out := c.outboxes[f.From]; out != nil && len(f.Acks) > 0 && len(out.kept) > 0 {
		acks := slices.Sorted(slices.Values(f.Acks[:min(len(f.Acks), maxRemembered)]))
		c.forgetKept(out, func(k *keptFrame) bool {
			_, acked := slices.BinarySearch(acks, k.sequence)
			return acked
		})
	}
}

// admitKept acknowledges a kept frame, and reports whether it is new. If the gate cannot take the units yet, it waits for a repeat.
func (c *Custody) admitKept(f *nodev1.Frame) bool {
	if c.closed {
		return false
	}
	in := c.inbox(f.From)
	if f.OldestKept > in.oldestKept {
		in.oldestKept = f.OldestKept
		first, _ := slices.BinarySearch(in.kept, in.oldestKept)
		in.kept = in.kept[first:]
	}
	if len(in.kept) >= maxRemembered || c.me == nil || !c.canTake(f.Messages) {
		return false
	}
	if from := c.sender(f); from != nil {
		out := c.outboxTo(from)
		out.acks = append(out.acks, f.Sequence)
		c.queueOutbox(out)
	}
	return in.admitKept(f.Sequence)
}

func (in *inbox) admitKept(sequence uint64) bool {
	i, found := slices.BinarySearch(in.kept, sequence)
	if found || sequence < in.oldestKept {
		return false
	}
	in.kept = slices.Insert(in.kept, i, sequence)
	return true
}

// canTake reports whether the gate has heard enough of the ledger to take the units of a frame.
func (c *Custody) canTake(messages []byte) bool {
	left := MaxFrameMessages
	for m := range Decode(messages) {
		if left--; left < 0 {
			break
		}
		if m.Units == 0 && m.Kind != handover {
			continue
		}
		terms := c.table.Terms(m.Account)
		if terms == nil && c.table.Account(m.Account).Period == 0 {
			return false
		}
		if terms != nil && FillsSlowly(terms) && c.keepsBooks(terms) {
			if _, _, ok := c.table.Surplus(m.Account); !ok {
				return false
			}
		}
	}
	return true
}

// Repeat has the next flush send again the frames and the deposits that have gone unanswered for too long.
func (c *Custody) Repeat() {
	c.resend()
	c.redeposit()
}

// NextChore returns when Repeat or TendFences is next due, or zero if nothing awaits an answer.
func (c *Custody) NextChore() (at time.Duration) {
	for _, due := range [...]time.Duration{c.resendAt, c.redepositAt, c.reviewAt} {
		if due != 0 && (at == 0 || due < at) {
			at = due
		}
	}
	return at
}
