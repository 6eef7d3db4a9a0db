package holder

import (
	"maps"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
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
func (h *Holder) keepFor(terms *account.Account, w account.Window) time.Duration {
	switch {
	case terms == nil:
		return 0
	case fillsSlowly(terms):
		return min(terms.FillTime(), time.Hour)
	case terms.Period > account.ShortPeriod:
		return min(max(w.End.Sub(h.time()), 0), terms.Period.Duration()+account.Lead)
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
func (h *Holder) keep(out *outbox, m *message, w account.Window) {
	if m.units <= 0 && m.kind != handover {
		return
	}
	keepFor := h.keepFor(h.table.Terms(m.account), w)
	if keepFor == 0 {
		return
	}
	if out.keeping == nil {
		out.keeping = &keptFrame{sentAt: h.now.Mono}
	}
	k := out.keeping
	if m.kind == handover || m.kind == gift {
		k.add(m)
	} else {
		k.add(&message{kind: gift, account: m.account, end: m.end, units: m.units, limit: m.limit, paid: m.paid})
	}
	if k.until = max(k.until, h.now.Mono+keepFor); !isCrumb(h.table.Terms(m.account), m) {
		k.accounts = append(k.accounts, m.account)
		h.accounts[m.account].kept++
	}
	if h.resendAt == 0 {
		h.resendAt = h.now.Mono + resendEvery
	}
}

// forgetKept drops the kept frames of an outbox that pass a test.
func (h *Holder) forgetKept(out *outbox, done func(*keptFrame) bool) {
	out.kept = slices.DeleteFunc(out.kept, func(k *keptFrame) bool {
		if !done(k) {
			return false
		}
		for _, id := range k.accounts {
			h.accounts[id].kept--
		}
		return true
	})
}

// resend has the next flush repeat the frames that have waited too long.
func (h *Holder) resend() {
	if h.resendAt == 0 || h.now.Mono < h.resendAt {
		return
	}
	h.resendAt = 0
	for _, number := range slices.Sorted(maps.Keys(h.outboxes)) { // in order, so that a simulation repeats
		out := h.outboxes[number]
		h.forgetKept(out, func(k *keptFrame) bool { return k.until < h.now.Mono })
		if len(out.kept) > 0 && h.me != nil && h.table.Deal().Latest().HasStopped(out.gate.Incarnation) {
			h.depositKept(out)
		}
		if len(out.kept) > 0 || out.queued {
			h.resendAt = h.now.Mono + resendEvery/2
		}
		reachable := h.table.Deal().Gate(number) != nil || h.neighbour(out.gate.Incarnation) != nil
		if len(out.kept) > 0 && reachable && h.now.Mono >= max(out.kept[0].sentAt, out.resentAt)+resendEvery {
			out.again, out.resentAt = true, h.now.Mono
			h.queueOutbox(out)
		}
	}
}

// overdue reports whether a gate has long owed an acknowledgement.
func (h *Holder) overdue(g *ledger.Gate) bool {
	out := h.outboxes[g.Number]
	return out != nil && len(out.kept) > 0 && h.now.Mono-out.kept[0].sentAt > overdueAfter
}

// Unacknowledged reports whether any units may still be on their way to a gate of the roster.
func (h *Holder) Unacknowledged() bool {
	return h.awaitsAck(false, func(*keptFrame) bool { return true })
}

func (h *Holder) awaitsAck(orStopped bool, match func(*keptFrame) bool) bool {
	for _, out := range h.outboxes {
		if slices.ContainsFunc(out.kept, match) || out.keeping != nil && match(out.keeping) {
			if to := out.gate.Incarnation; h.roster.Find(to) != nil || orStopped && h.table.Deal().Latest().HasStopped(to) {
				return true
			}
		}
	}
	return false
}

// sending reports whether units of an account may still be on their way to a gate of the roster, to the log, or from a stopped gate to this one.
func (h *Holder) sending(id uint32) bool {
	return len(h.untaken)+len(h.unopened) > 0 || h.accounts[id].kept > 0 && h.awaitsAck(true, func(k *keptFrame) bool { return slices.Contains(k.accounts, id) })
}

// takeAcks forgets the frames that another gate has had.
func (h *Holder) takeAcks(f *nodev1.Frame) {
	if out := h.outboxes[f.From]; out != nil && len(f.Acks) > 0 && len(out.kept) > 0 {
		acks := slices.Sorted(slices.Values(f.Acks[:min(len(f.Acks), maxRemembered)]))
		h.forgetKept(out, func(k *keptFrame) bool {
			_, acked := slices.BinarySearch(acks, k.sequence)
			return acked
		})
	}
}

// admitKept acknowledges a kept frame, and reports whether it is new. If the gate cannot take the units yet, it waits for a repeat.
func (h *Holder) admitKept(f *nodev1.Frame) bool {
	if h.closed {
		return false
	}
	in := h.inbox(f.From)
	if f.OldestKept > in.oldestKept {
		in.oldestKept = f.OldestKept
		first, _ := slices.BinarySearch(in.kept, in.oldestKept)
		in.kept = in.kept[first:]
	}
	if len(in.kept) >= maxRemembered || h.me == nil || !h.canTake(f.Messages) {
		return false
	}
	if from := h.sender(f); from != nil {
		out := h.outboxTo(from)
		out.acks = append(out.acks, f.Sequence)
		h.queueOutbox(out)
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
func (h *Holder) canTake(messages []byte) bool {
	left := maxFrameMessages
	for m := range decode(messages) {
		if left--; left < 0 {
			break
		}
		if m.units == 0 && m.kind != handover {
			continue
		}
		terms := h.table.Terms(m.account)
		if terms == nil && h.table.Account(m.account).Period == 0 {
			return false
		}
		if terms != nil && fillsSlowly(terms) && h.keepsBooks(terms) {
			if _, _, ok := h.table.Surplus(m.account); !ok {
				return false
			}
		}
	}
	return true
}
