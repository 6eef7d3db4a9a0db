package holder

import (
	"math"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A gate that stops first leaves the roster, and goes on lending its units to its neighbours until the
// windows that it was dealt have begun. Then it hands over what is left of those that are still open.

const (
	// accountsAtOnce is how many accounts one call of HandOver gives away.
	accountsAtOnce = 4096
	// maxDepositMessages is what one deposit can hold: two windows of each of those accounts.
	maxDepositMessages = 2 * accountsAtOnce
	// maxDepositBytes is half of what a keeper takes, and so leaves room for one more message.
	maxDepositBytes = 128 << 10
)

// HasSuccessor reports whether a neighbour is staying, and can be sent this gate's units.
func (h *Holder) HasSuccessor() bool {
	return len(h.neighbours) > 0 && slices.ContainsFunc(h.neighbours[1:], func(n *neighbour) bool { return n.listed && n.linked })
}

// DealtOut reports whether this gate has left the roster, and the last window of a second that it was dealt has ended.
func (h *Holder) DealtOut(now clock.Instant) bool {
	return !h.dealtIn(h.table.Incarnation(), h.earliestSecond(now), false) && h.roster.Find(h.table.Incarnation()) == nil
}

// Linked reports whether this gate has a link to all of its neighbours, whether or not they have loaded the ledger.
func (h *Holder) Linked(hasLink func(incarnation uint64) bool) bool {
	return len(h.neighbours) == 0 || !slices.ContainsFunc(h.neighbours[1:], func(n *neighbour) bool { return n.listed && !hasLink(n.gate.Incarnation) })
}

// Dealt reports whether this gate is dealt a part of the windows that begin now.
func (h *Holder) Dealt(now clock.Instant) bool {
	return h.dealtIn(h.table.Incarnation(), h.earliestSecond(now), true)
}

// CanBorrow reports whether this gate is in the roster, and a neighbour is dealt a part of every second until it is itself.
// A neighbour that is leaving counts, since it stays to lend for as long as it has a successor.
func (h *Holder) CanBorrow(now clock.Instant) bool {
	const longestWait = 10 * time.Second
	first := h.earliestSecond(now)
	if len(h.neighbours) < 2 || !h.neighbours[self].listed || h.roster.From.Sub(first) > longestWait {
		return false
	}
	for t := first; t == first || t < h.roster.From.Add(time.Second); t = t.Add(time.Second) {
		rosters := h.table.Deal().RostersAt(t)
		if len(rosters) == 0 || slices.ContainsFunc(rosters, func(r *ledger.Roster) bool {
			return !slices.ContainsFunc(h.neighbours, func(n *neighbour) bool { return n.linked && r.Find(n.gate.Incarnation) != nil })
		}) {
			return false
		}
	}
	return true
}

// earliestSecond returns the start of the earliest second in which the true time may lie.
func (h *Holder) earliestSecond(now clock.Instant) account.Time {
	return account.Period(1).At(account.TimeOf(now.Wall).Add(-h.table.Tolerance())).Start
}

// dealtIn reports whether a gate is in any of the rosters that may be in force at t, or else in all of them.
func (h *Holder) dealtIn(incarnation uint64, t account.Time, all bool) bool {
	rosters, found := h.table.Deal().RostersAt(t), 0
	for _, r := range rosters {
		if r.Find(incarnation) != nil {
			found++
		}
	}
	return found > 0 && (!all || found == len(rosters))
}

// Edges returns the times from now until some other at which windows begin that HandOver would give away.
func (h *Holder) Edges(now clock.Instant, until account.Time) (edges []account.Time) {
	seen := map[account.Period]bool{1: true}
	for id := uint32(1); id < h.table.Len(); id++ {
		if terms := h.table.Terms(id); terms != nil && !terms.Period.Long() && !seen[terms.Period] {
			seen[terms.Period] = true
			for t := terms.Period.At(account.TimeOf(now.Wall)).End; t <= until; t = terms.Period.At(t).End {
				edges = append(edges, t)
			}
		}
	}
	slices.Sort(edges)
	return slices.Compact(edges)
}

// KnowsItsPartAt reports whether this gate is dealt nothing of a window that begins at t, or can open all that it is dealt.
func (h *Holder) KnowsItsPartAt(t account.Time) bool {
	horizon := h.table.Horizon()
	return !h.dealtIn(h.table.Incarnation(), t, false) || t <= min(horizon.Deal, horizon.Lease) && len(h.table.Deal().RostersAt(t)) == 1
}

// HandOver gives away the gate's units of some accounts, beginning at from. They go to each account's
// holder, or into a deposit if no neighbour is staying. It returns the account to go on from, or zero
// after the last. Call it only once, after the gate's last charge.
func (h *Holder) HandOver(from uint32, now clock.Instant) (next uint32) {
	h.now = now
	if h.me == nil {
		h.leaveUnlisted()
		return 0
	}
	var deposit encoder
	if h.handedOver == 0 {
		h.leaveUnopened(&deposit)
	}
	for next = from; next < min(from+accountsAtOnce, h.table.Len()); next++ {
		terms := h.table.Terms(next)
		if terms != nil && fillsSlowly(terms) {
			h.handOverBucket(terms, &deposit)
		}
		if terms == nil || terms.Period == 1 {
			continue
		}
		open := terms.Period.At(h.time())
		for _, w := range []account.Window{open, terms.Period.At(open.End)} {
			handoff := h.table.Resign(next, w)
			if holding := h.table.Holding(next, w); holding.Units > 0 || holding.Withheld > 0 || holding.Spent != 0 || handoff != (grant.Handoff{}) {
				h.leaveToSuccessor(terms, w, handoverOf(next, w, holding.Spent, handoff), &deposit)
			}
			for _, inherited := range h.table.ResignUnopened(next, w) {
				h.leaveToSuccessor(terms, w, handoverOf(next, w, 0, inherited), &deposit)
			}
		}
	}
	h.handedOver = next
	h.deposit(&deposit)
	return next % max(h.table.Len(), 1)
}

// leaveToSuccessor sends a hand-over with all the gate's units of a window, or adds it to a deposit if no neighbour is staying.
func (h *Holder) leaveToSuccessor(terms *account.Account, w account.Window, m message, deposit *encoder) {
	if holder := h.holderOf(terms); holder != h.neighbours[self] {
		h.send(holder.gate, m, w, math.MaxInt64)
	} else {
		h.load(&m, w, math.MaxInt64)
		h.addToDeposit(&m, deposit)
	}
}

func (h *Holder) addToDeposit(m *message, deposit *encoder) {
	if deposit.add(m); len(deposit.bytes) > maxDepositBytes || deposit.added >= maxDepositMessages {
		h.deposit(deposit)
		*deposit = encoder{}
	}
}

// passOn hands over the units of a message that has come after the gate's hand-over.
func (h *Holder) passOn(terms *account.Account, w account.Window, m *message, deposit *encoder) {
	if fillsSlowly(terms) {
		h.handOverBucket(terms, deposit)
	} else if terms.Period > account.ShortPeriod {
		next := handoverOf(terms.ID, w, 0, grant.Handoff{})
		if m.kind == handover {
			next = handoverOf(terms.ID, w, m.spent, m.handoff())
		}
		h.leaveToSuccessor(terms, w, next, deposit)
	}
}

// takeHandover brings the holder's view up to date with units that it has been left. from is nil unless a neighbour is stopping.
func (h *Holder) takeHandover(from *neighbour, terms *account.Account, w account.Window) {
	if h.tellLater(terms); from != nil {
		h.inheritingUntil = h.now.Mono + followUp
	}
	if holder := h.holderOf(terms); holder != h.neighbours[self] {
		h.report(holder, terms, w, 0)
	} else if s := h.accounts[terms.ID].share; s != nil && from != nil {
		if place, ok := h.placeOf(h.shareOf(terms), w); ok {
			s.gates[slices.Index(h.neighbours, from)].windows[place] = gateWindow{heardAt: h.moment(), stamp: h.stamp(terms, w)}
		}
	}
	h.wake(terms.ID, w)
}

// forgetSpendingOfLeavers forgets what the gates that are stopping have spent. Their successors may report it at any moment, and it would count twice.
func (h *Holder) forgetSpendingOfLeavers(s *shareView, place int) {
	for i, n := range h.neighbours {
		if n.left || i == self && h.hidesSpending(s.terms) {
			s.gates[i].windows[place].spent = 0
		}
	}
}

// hidesSpending reports whether what this gate has spent may be counted as another's too: its successor's, or that of a region which it is heir to.
func (h *Holder) hidesSpending(terms *account.Account) bool {
	return terms.ID < h.handedOver || h.now.Mono < h.heirUntil
}

// forgetSpendingOfAbsent is called with every deposit that is delivered, to whichever gate. A deposit says what its gate had
// spent, and the heir reports that as its own. If the heir is in another region, the last word of the absent one would count it again.
func (h *Holder) forgetSpendingOfAbsent(d *nodev1.Deposit) {
	if d.LeftBy != 0 && d.Gate == h.table.Incarnation() {
		h.heirUntil = h.now.Mono + lease.Length
	}
	for m := range decode(d.Messages) {
		if int64(m.account) < int64(len(h.accounts)) {
			h.forgetAbsent(h.accounts[m.account].share, int(d.LeftBy))
		}
	}
}

// forgetAbsent forgets what the regions that have no gates had spent, and the one that a delivery was left by. s may be nil.
func (h *Holder) forgetAbsent(s *shareView, leftBy int) {
	for region := 0; s != nil && region < len(s.regions); region++ {
		if len(h.roster.Regions[region]) == 0 || region+1 == leftBy {
			s.regions[region].windows = [viewedWindows]regionWindow{}
		}
	}
}
