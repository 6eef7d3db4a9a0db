package holder

import (
	"math"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A hand-over in format 7 passes on a gate's units, but not its seats or its draws. No gate derives those again, so no edit reaches them,
// and the debts of a lowering add up to too little. Nothing records how much is missing.
//
// So such a window is recounted when it is lowered, and at each edit after that. Every gate withholds all that it has, and sends it to the gate
// that gathers. That one asks the regions what they have spent, as it would before it called the window spent. It then releases
// only what the limit has room for. Like the rest of a lowering, this only moves units or holds them back.

const (
	// finishMargin is how long after the format was raised a window may be dealt, and yet have been handed over in format 7.
	finishMargin = 10 * time.Second
	// stillFor is how long after the edit the gates leave the reserve alone, since a recount needs a moment in which no gate has units.
	stillFor = 3 * time.Second
	// anyLimit is what the units of a recount are withheld under, so that no raise releases them.
	anyLimit = maxField
)

// recounts is what a gate knows of the windows that were open when the cluster was raised to format 8.
type recounts struct {
	finished  ledger.Time // about when that was; zero if it was not in this epoch
	raised    ledger.Time // the same by the log's time, which stays true when a gate replays its copy
	recounted map[windowKey]recount
	lastEnd   ledger.Time // of those windows
}

type recount struct {
	stillUntil time.Duration
	due        bool  // this gate may have to count, even if it withholds nothing
	unreleased int64 // of the room that its last count found
}

// noteFinish is called with an update that the table has yet to take.
func (h *Holder) noteFinish(u *nodev1.LedgerUpdate) {
	if u.Epoch != nil {
		h.finished, h.raised = ledger.Time(u.EditsFrom), ledger.Time(u.EditsFrom)
	} else if h.table.Deal().InFormat7() && u.Long.GetFormat() >= 8 && h.table.Account(1).Period != 0 {
		h.finished, h.raised = h.time(), ledger.Time(u.Long.Time)
	}
}

// mayLackSources reports whether a window may have seats or draws that no gate derives.
func (h *Holder) mayLackSources(terms *ledger.Account, w ledger.Window) bool {
	return h.finished != 0 && terms.DealtAt(w) <= h.finished.Add(finishMargin) && terms.Bucket.Burst == 0 &&
		terms.Period > ledger.ShortPeriod && !terms.Period.Long() && h.table.Deal().HasLostGate(terms, w)
}

func (h *Holder) isRecounted(terms *ledger.Account, w ledger.Window) bool {
	_, ok := h.recounted[windowKey{terms.ID, w.End}]
	return ok
}

func (h *Holder) needsRecount(terms *ledger.Account, w ledger.Window) bool {
	return h.isRecounted(terms, w) || terms.LoweredIn(w) && !terms.Shadow && h.mayLackSources(terms, w)
}

// isStill reports whether a window's recount has only just begun.
func (h *Holder) isStill(terms *ledger.Account, w ledger.Window) bool {
	return h.now.Mono < h.recounted[windowKey{terms.ID, w.End}].stillUntil
}

// recountIsDue reports whether the gate has yet to finish its part in a recount of a window that is in use.
func (h *Holder) recountIsDue(terms *ledger.Account) bool {
	open := terms.Period.At(h.time())
	return h.recounted[windowKey{terms.ID, open.End}].due || h.recounted[windowKey{terms.ID, terms.Period.At(open.End).End}].due
}

func (h *Holder) editRecount(terms *ledger.Account, w ledger.Window, edit func(*recount)) {
	if h.recounted == nil {
		h.recounted = map[windowKey]recount{}
	}
	r := h.recounted[windowKey{terms.ID, w.End}]
	edit(&r)
	h.recounted[windowKey{terms.ID, w.End}], h.lastEnd = r, max(h.lastEnd, w.End)
}

// recountAfterEdit is called when the table has taken an account's new limit.
func (h *Holder) recountAfterEdit(id uint32) {
	terms := h.table.Terms(id)
	if terms == nil {
		return
	}
	open := terms.Period.At(h.time())
	for _, w := range []ledger.Window{open, terms.Period.At(open.End)} {
		if h.needsRecount(terms, w) {
			h.editRecount(terms, w, func(r *recount) { r.stillUntil = h.now.Mono + stillFor })
			h.withholdForRecount(terms, w, math.MaxInt64)
		}
	}
}

func (h *Holder) withholdForRecount(terms *ledger.Account, w ledger.Window, most int64) {
	h.editRecount(terms, w, func(r *recount) { r.due = true })
	if h.table.Withhold(terms.ID, w, most, anyLimit) || !h.accounts[terms.ID].timed[settleTimer] { // a debtor that began again would ask only for parts
		h.beginSettling(terms.ID)
	}
}

// recountReceived is called when a message's units are in the table. It withholds those that no recount has released, and reports whether it has dealt with them.
func (h *Holder) recountReceived(terms *ledger.Account, w ledger.Window, m *message) bool {
	crossedAnEdit := m.units > 0 && m.limit != terms.Limit
	// A hand-over can add to what it carries: its opening may grow here, and its draws may make a whole unit with this gate's.
	mayGrow := m.kind == handover && (m.units <= m.withheld || h.isStill(terms, w))
	switch {
	case m.units <= 0 && m.kind != handover:
		return false
	case (crossedAnEdit || mayGrow) && h.needsRecount(terms, w):
		h.withholdForRecount(terms, w, math.MaxInt64)
	case m.withheld > 0 && (m.withheldUnder == anyLimit && h.finished != 0 || h.needsRecount(terms, w)):
		h.withholdForRecount(terms, w, min(m.withheld, m.units))
	default:
		return false
	}
	return true
}

// recountAward is called when the log has granted this gate a draw.
func (h *Holder) recountAward(d *nodev1.Draw) {
	terms := h.table.Terms(d.Account)
	if terms == nil {
		return
	}
	w, ok := terms.Period.Ending(ledger.Time(d.End))
	if !ok || !h.isRecounted(terms, w) {
		return
	}
	if h.isStill(terms, w) {
		h.withholdForRecount(terms, w, d.Units)
	} else if h.me != nil && h.gatherer(terms) == nil {
		if room := h.roomIn(h.shareOf(terms), w); room < 0 {
			h.withholdForRecount(terms, w, -room)
		}
	}
}

// roomIn returns what a window's limit has beyond the reserve, this gate's units and all that is known to be spent.
func (h *Holder) roomIn(s *shareView, w ledger.Window) int64 {
	place, ok := h.placeOf(s, w)
	if !ok {
		return 0
	}
	own := h.table.Holding(s.terms.ID, w)
	s.gates[self].windows[place].spent = own.Spent
	h.forgetSpendingOfLeavers(s, place)
	_, spent := h.regionHolding(s, w, place)
	return s.terms.Limit - spent - s.spentAbroad(place) - h.reserve(s.terms, w) - max(own.Units, 0)
}

// isCounting reports whether this gate gathers a window's units, and has yet to learn whether it may release some.
func (h *Holder) isCounting(terms *ledger.Account, w ledger.Window) bool {
	r, ok := h.recounted[windowKey{terms.ID, w.End}]
	return ok && h.gatherer(terms) == nil && (r.due || h.spareOf(terms, w, h.table.Holding(terms.ID, w).Withheld) > 0)
}

// recount takes the place of release, at each step of settle.
func (h *Holder) recount(terms *ledger.Account, w ledger.Window, step uint32) {
	if to := h.gatherer(terms); to != nil {
		if withheld := h.table.Holding(terms.ID, w).Withheld; withheld > 0 && !h.overdue(to) {
			h.send(to, message{kind: gift, account: terms.ID}, w, withheld)
		} else if withheld == 0 && h.isStill(terms, w) {
			h.announceUnits(terms, w) // or its holder would ask again only after a second
		}
		h.editRecount(terms, w, func(r *recount) { r.due = h.isStill(terms, w) }) // the roster may yet make this one the gatherer
		return
	}
	s := h.shareOf(terms)
	place, ok := h.placeOf(s, w)
	if !ok || !h.isCounting(terms, w) {
		return
	}
	room, due := h.roomIn(s, w), h.recounted[windowKey{terms.ID, w.End}].due
	if over := min(-room, h.drawable(terms, w)); over > 0 && h.now.Mono >= s.drawUntil {
		c := h.logCommand()
		c.Draws = append(c.Draws, &nodev1.Draw{Account: terms.ID, End: int64(w.End), Units: over})
		s.drawUntil = h.now.Mono + drawTimeout
	}
	if h.dryEverywhere(s, w, place, h.sending(terms.ID) || h.table.AwaitsOpening(terms.ID, w)) && h.neighboursAreDry(s, w, place) {
		overdrawn := room < 0 && h.reserve(terms, w) > 0
		for _, region := range h.regions { // each may have a part of a call
			if region != h.me.Region {
				room -= s.regions[region].windows[place].has
			}
		}
		free := room
		if !due { // a holder may not yet know where released units are, so their room must not be found twice
			free = min(room, h.recounted[windowKey{terms.ID, w.End}].unreleased)
		}
		spare := max(min(free, h.spareOf(terms, w, h.table.Holding(terms.ID, w).Withheld)), 0)
		h.editRecount(terms, w, func(r *recount) {
			if due {
				r.unreleased = room
			}
			r.due, r.unreleased = overdrawn, r.unreleased-spare
		})
		if spare > 0 {
			h.table.Release(terms.ID, w, spare)
			s.noteGain()
			h.announceUnits(terms, w)
			return
		}
	}
	urgent := (due || room > 0) && (step <= settleSteps || h.isRefusingAnywhere(s))
	if !urgent && step&(step-1) != 0 {
		return
	}
	h.manageWindow(s, w)
	has, spent := h.regionHolding(s, w, place)
	for _, region := range h.regions {
		if region != h.me.Region && !h.awaitingReply(&s.regions[region].windows[place]) {
			h.request(s, region, w, place, message{has: has, spent: spent, demand: h.regionDemand(s)})
			h.collects++
		}
	}
}

// isRefusingAnywhere reports whether any region has lately been heard to refuse calls.
func (h *Holder) isRefusingAnywhere(s *shareView) bool {
	const lately = 3 // seconds
	return h.regionDemand(s).Backlog > 0 || slices.ContainsFunc(s.regions, func(r regionView) bool {
		return r.demand.Backlog > 0 && h.moment().Since(r.heardAt) < lately
	})
}

// mayHaveLostARaise reports whether a window that no gate has units of may still be short of its limit, though no gate is known to have died.
// A raise does not reach the seats and draws that no gate derives, and it would not be safe to issue those again.
func (h *Holder) mayHaveLostARaise(s *shareView, w ledger.Window) bool {
	if !h.mayLackSources(s.terms, w) {
		return false
	}
	missing, _ := h.table.Deal().Missing(s.terms, w)
	return !missing && h.roomIn(s, w) >= s.terms.Cost
}

// mayHaveLostUnits reports whether a window that was open at a finish still has room, by all that is known to be spent. Format 7 loses units
// with a frame, though no gate stops, and keeps no record of it. Nor does a gate that has gone missing since account for all that such a window lacks.
func (h *Holder) mayHaveLostUnits(s *shareView, w ledger.Window) bool {
	if h.raised == 0 || s.terms.DealtAt(w) > h.raised || s.terms.Period.Long() {
		return false
	}
	// The start of an epoch looks like a finish, but an earlier epoch has then used some time just before it, or after it.
	restored := h.table.Deal().UsedEarlier(ledger.Window{Start: h.raised.Add(-time.Hour), End: math.MaxInt64 / 2})
	return !restored && h.roomIn(s, w) >= s.terms.Cost
}
