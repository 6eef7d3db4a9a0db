package grant

import (
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// An edit of a limit changes each gate's opening. So a gate that stops passes on, with its units, the right to derive
// its opening again. The successor adds the opening to what it is due, and what had been issued of it to what it has
// issued itself. The two cancel out until the limit is edited. Four rules keep the bound:
//
//  1. The gate that resigns derives nothing more of that window.
//  2. The places, the seats, the draws and what was issued for them travel in one message, so that both are lost or neither is.
//  3. A debt from a lowering counts as issued. It was spent, and a later raise would otherwise issue it again.
//  4. A message is received at most once, as for units.

// A Handoff is the right to derive some gates' openings of one window. The zero value passes nothing.
type Handoff struct {
	Places ledger.Places
	Seats  ledger.Seats
	Issued int64
	// Drawn is the gate's draws from the reserve, which a lowering shrinks and a raise brings back.
	Drawn int64
	// Unplaced is the part of Issued that is not for the places. A successor that cannot take those still takes this.
	Unplaced int64
}

// Resign gives up the gate's own place in a window, and those that it has from others. The caller must put the result
// in one message, or lose it. Call it after the gate's last charge, and for an account's windows in rising order.
func (t *Table) Resign(id uint32, w account.Window) (h Handoff) {
	t.withBalance(id, w, func(a *book, b *balance) {
		deal := t.dealFor(a, w)
		if deal == nil || b.number <= a.resigned || a.period <= account.ShortPeriod {
			return
		}
		t.open(a, b) // a change may have been announced since, and no more must have been issued than the sums below find
		var own Handoff
		switch seats, undecided := deal.Undecided(&a.terms, w, t.incarnation); {
		case t.hasRenounced(a, w): // another gate adopts it
		case undecided:
			own.Seats = seats
		default:
			own = Handoff{Places: deal.Place(&a.terms, w, t.incarnation), Seats: deal.Seats(&a.terms, w, t.incarnation)}
		}
		// If the places of others cannot be joined to its own, they go as seats. Whatever is not final goes with what open has issued of it.
		held := a.awardOf(b.number)
		places, joined := own.Places.Join(held.places)
		issued, _ := deal.Parts(&a.terms, w, places)
		debt := max(-b.units, 0)
		h.Seats = own.Seats.With(t.seatsOf(a, b.number))
		if !joined {
			others, _ := deal.AsSeats(&a.terms, w, held.places)
			h.Seats = h.Seats.With(others)
		}
		inSeats, _ := deal.InSeats(&a.terms, w, h.Seats)
		h.Drawn, h.Unplaced = held.units, inSeats+a.awarded(deal, w, held)+debt
		h.Places, h.Issued = places, issued+h.Unplaced
		if a.terms.ClosedFor(w) { // less may have been issued than is due, and nothing says for which part
			h.Issued, h.Unplaced = b.issued+debt, b.issued+debt
		}
		if h != (Handoff{}) {
			a.resigned = b.number
			b.units += debt // or units that are still on their way would pay it a second time
		}
	})
	return h
}

// ResignUnopened follows Resign. It gives up what the gate has inherited and could not count, because its horizon never
// reached the window. The caller must put each handoff in one message, or lose it.
func (t *Table) ResignUnopened(id uint32, w account.Window) (all []Handoff) {
	t.withBalance(id, w, func(a *book, b *balance) {
		for _, s := range t.farOf(a, b.number).strays {
			all = append(all, Handoff{Places: s.places, Issued: s.issued})
			t.editFar(a, b.number).strays = nil
		}
		h := t.horizon.Load() // the furthest that it has had, since Renounce
		neverOpened := h.Epoch == t.Deal().Epoch && w.Start > min(h.Deal, h.Lease) && t.hasRenounced(a, w)
		if !neverOpened || b.number <= a.resigned {
			return
		}
		held, debt := a.awardOf(b.number), max(-b.units, 0)
		inherited := Handoff{Places: held.places, Seats: t.seatsOf(a, b.number), Drawn: held.units, Issued: b.issued + debt, Unplaced: b.issued + debt}
		if inherited != (Handoff{}) {
			all, a.resigned = append(all, inherited), b.number
			b.units += debt
		}
	})
	return all
}

// Succeed takes what another gate has resigned. Call it after Receive has taken the same message's units.
// It is always safe to drop a handoff: later edits then miss those places.
func (t *Table) Succeed(id uint32, w account.Window, h Handoff) {
	a := t.book(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	number := a.period.Number(w.Start)
	b := &a.balances[number%keptWindows]
	if h == (Handoff{}) || a.period <= account.ShortPeriod || b.number != number || number <= a.resigned {
		return
	}
	held := a.editAward(number)
	if held == nil {
		return
	}
	if places, ok := held.places.Join(h.Places); ok && !h.Places.Empty() {
		held.places = places
	} else if seats, ok := t.asSeats(a, w, h.Places); ok {
		h.Seats = h.Seats.With(seats)
	} else {
		t.keepStray(a, number, stray{h.Places, h.Issued - h.Unplaced})
		h.Issued = h.Unplaced
	}
	t.addSeats(a, held, h.Seats)
	held.units = min(held.units+h.Drawn, mostUnits)
	b.issued = min(b.issued+h.Issued, 4*mostUnits)
	b.opened = false
}

func (t *Table) asSeats(a *book, w account.Window, places ledger.Places) (s ledger.Seats, ok bool) {
	if deal := t.dealFor(a, w); deal != nil && !places.Empty() {
		return deal.AsSeats(&a.terms, w, places)
	}
	return s, false
}

// A stray is the places of a second region, with what was issued for them. They can be held only as seats, and so wait
// until the gate can open their window. A deposit may come before the proof that lets it, as it does when the gate catches up.
type stray struct {
	places ledger.Places
	issued int64
}

// keepStray keeps one stray for each region.
func (t *Table) keepStray(a *book, number uint32, s stray) {
	if s.places.Empty() {
		return
	}
	far := t.editFar(a, number)
	for i, kept := range far.strays {
		if places, ok := kept.places.Join(s.places); ok {
			far.strays[i] = stray{places, min(kept.issued+s.issued, 4*mostUnits)}
			return
		}
	}
	if len(far.strays) < account.MaxRegions {
		far.strays = append(far.strays, s)
	}
}

// seatStrays takes the strays of a balance as seats. It reports whether none is left waiting.
func (t *Table) seatStrays(a *book, b *balance, deal *ledger.Deal, w account.Window) bool {
	for _, s := range t.farOf(a, b.number).strays {
		seats, ok := deal.AsSeats(&a.terms, w, s.places)
		if !ok {
			return false
		}
		far := t.editFar(a, b.number)
		far.strays = far.strays[1:]
		t.addSeats(a, a.editAward(b.number), seats)
		b.issued = min(b.issued+s.issued, 4*mostUnits)
	}
	return true
}

// A farAward is the parts of an award that few accounts have.
type farAward struct {
	number uint32 // of the window
	seats  string
	gates  string
	strays []stray
}

// farSeats has an entry beside each of an account's awards.
type farSeats [keptAwards]farAward

// farOf returns the far parts of a window's award, which are zero if there are none.
func (t *Table) farOf(a *book, number uint32) farAward {
	if a.hasFarSeats && a.awards[number%keptAwards].number == number {
		all, _ := t.farSeats.Load(a)
		if far := all.(*farSeats)[number%keptAwards]; far.number == number {
			return far
		}
	}
	return farAward{}
}

// editFar is editAward for the far parts. That must have succeeded for the window.
func (t *Table) editFar(a *book, number uint32) *farAward {
	if !a.hasFarSeats {
		a.hasFarSeats = true
		t.farSeats.Store(a, new(farSeats))
	}
	all, _ := t.farSeats.Load(a)
	far := &all.(*farSeats)[number%keptAwards]
	if far.number != number {
		*far = farAward{number: number}
	}
	return far
}

// seatsOf returns the seats that the gate has taken over in a window.
func (t *Table) seatsOf(a *book, number uint32) ledger.Seats {
	far := t.farOf(a, number)
	return ledger.Seats{Near: a.awardOf(number).seats, Far: far.seats, Gates: far.gates}
}

func (t *Table) addSeats(a *book, held *award, more ledger.Seats) {
	s := t.seatsOf(a, held.number).With(more)
	if held.seats = s.Near; s.Far != "" || s.Gates != "" {
		far := t.editFar(a, held.number)
		far.seats, far.gates = s.Far, s.Gates
	}
}
