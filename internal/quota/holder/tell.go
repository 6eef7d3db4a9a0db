package holder

import (
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
)

// A gate hears what others have spent when units move. A tenant that is well within its limit moves none, so its RateLimit
// header would count only one gate's calls. On a window of some minutes, spending is therefore passed on for its own sake:
// from a gate to its holder, from there to the other regions' holders, and from each holder to its gates. It is only advice.

// tellEvery is how long each of those three steps waits, so that it speaks for many calls at once.
const tellEvery = 20 * time.Second

// heirsReportWithin is how soon after a change of the roster a hand-over from a disk has been delivered and reported.
const heirsReportWithin = 5 * time.Second

// tellLater is called when the gate knows of spending that others may not.
func (h *Holder) tellLater(terms *account.Account) {
	if terms.Period > account.MediumPeriod {
		h.schedule(tellTimer, terms.ID)
	}
}

// tellAgain is called when other gates may have forgotten what they were told, or may be new.
func (h *Holder) tellAgain(terms *account.Account) {
	if terms == nil || terms.Period <= account.MediumPeriod {
		return
	}
	if s := h.accounts[terms.ID].share; s != nil {
		s.toldAbroad, s.toldAtHome = 0, 0
		h.tellLater(terms)
	} else if h.table.HasSpent(terms.ID, terms.Period.At(h.time())) {
		h.tellLater(terms)
	}
}

func (h *Holder) tell(terms *account.Account) {
	w := terms.Period.At(h.time())
	if h.HandedOver(terms.ID) || !h.neighbours[self].listed { // a gate that returns sweeps
		return
	}
	if holder := h.holderOf(terms); holder != h.neighbours[self] {
		if h.table.HasSpent(terms.ID, w) {
			h.report(holder, terms, w, 0)
		}
		return
	}
	if h.budget.Low() { // trades come first
		h.tellLater(terms)
		return
	}
	s := h.shareOf(terms)
	h.manage(s)
	place, _ := h.placeOf(s, w)
	has, spent := h.regionHolding(s, w, place)
	for _, region := range h.Regions() {
		if region != h.Me().Region && spent > 0 && spent != s.toldAbroad {
			h.Send(h.Roster().Holder(region, terms.Shard), custody.Note{Kind: custody.Poll, Account: terms.ID, Has: has, Spent: spent, Demand: h.regionDemand(s)}, w, 0)
		}
	}
	s.toldAbroad = spent
	h.tellAtHome(s, w, place)
}

// tellInherited is called when the region's spending has grown by a hand-over, and not by calls. A gate that has restarted
// knows nothing of what its clients spent before that, so it is told at once.
func (h *Holder) tellInherited(terms *account.Account, w account.Window) {
	if terms.Period <= account.MediumPeriod || !h.table.HasSpent(terms.ID, w) || !h.neighbours[self].listed {
		return
	}
	s := h.shareOf(terms)
	if place, ok := h.placeOf(s, w); ok {
		h.manageWindow(s, w)
		h.tellAtHome(s, w, place)
	}
}

func (h *Holder) tellAtHome(s *shareView, w account.Window, place int) {
	_, spent := h.regionHolding(s, w, place)
	all := spent + s.spentAbroad(place)
	for i := 1; i < len(s.gates); i++ {
		// A gate that is told that the region is dry asks again by itself.
		if all != s.toldAtHome && h.neighbours[i].listed && h.responsive(h.neighbours[i]) && !s.gates[i].windows[place].dry {
			h.order(s, i, w, place, custody.Note{}, 0)
		}
	}
	s.toldAtHome = all
}
