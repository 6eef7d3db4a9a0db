package bank

import (
	"slices"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// A gate that stops has a part of every window that was dealt while it had a seat, even of accounts that it has never heard of.
// It gives back the windows that it has opened, one by one, and then its seat. The bank asks it for those that only the bank has opened.
// Any window that the bank opens later has the seat's part in its pool, so an idle account needs no message and no row.

// A departure is how far a gate has come in stopping.
type departure uint8

const (
	staying     departure = iota
	endingLease           // windows that are yet to be dealt may still have a part for it
	givingBack            // from here on it pays for no call
	gaveSeat
	saidGoodbye
	departed
)

// A vacancy is a time for which a gate had a seat. It has spent nothing of the windows that were dealt then and end after some time,
// unless the bank had opened those before it took the vacancy.
type vacancy struct {
	from, until, after book.Time
	number             uint32 // rises with each gate
}

func (v *vacancy) code(c *coder) {
	number(c, &v.from)
	number(c, &v.until)
	number(c, &v.after)
	number(c, &v.number)
}

// covers reports whether a pool was opened with whatever part of it the gate had.
func (v *vacancy) covers(p *pile) bool {
	return v.number != 0 && v.number <= p.vacancies && p.asOf > v.after
}

// mostVacancies bounds a line's memory of them. The parts of older ones are lost.
const mostVacancies = 4096

func codeVacancies(c *coder, all *[]vacancy) {
	length(c, all, mostVacancies)
	for i := range *all {
		(*all)[i].code(c)
	}
}

// leave begins a gate's stop.
func (t *teller) leave() {
	if t.departure == staying {
		if t.departure = endingLease; t.session == welcomed {
			t.out.add(leavingKind)
		}
	}
}

// depart gives back the purse, once no more can be dealt to the gate. It reports whether there is more to do at once.
func (t *teller) depart(now book.Time) (more bool) {
	if t.departure == endingLease && now > t.leaseEnds {
		t.departure, t.isShut = givingBack, true
		t.forgetAll()
	}
	if t.departure != givingBack {
		return false
	} else if t.sweep(now, false) {
		return true
	}
	var seat []vacancy
	for _, s := range t.spans {
		if last := len(seat) - 1; last >= 0 && seat[last].until+1 == s.from {
			seat[last].until = s.until
		} else {
			seat = append(seat, vacancy{from: s.from, until: s.until, after: t.latest + t.tolerance})
		}
	}
	t.departure = gaveSeat
	codeVacancies(t.out.add(vacateKind), &seat)
	return false
}

// sweep gives back the units of the next accounts that the gate has used, or of all, and reports whether there are more.
// It names even a window that has none left, since the bank must not take that for untouched.
func (t *teller) sweep(now book.Time, all bool) (more bool) {
	const idleCosts = 32 // times less
	for work := 0; work < idleCosts*sweepStep && t.swept < t.book.Size(); t.swept++ {
		work++
		if c := t.cells.find(t.swept); (c == nil || c.latest.asOf == 0) && (!all || len(t.spans) == 0) {
			continue
		}
		if c, a := t.cell(t.swept); c != nil && !a.Bucket {
			work += idleCosts
			t.report(t.swept, false, now)
			t.open(t.swept, c, a, now+t.tolerance)
			for _, l := range [...]*lot{&c.earlier, &c.latest} {
				if l.asOf > now-t.tolerance {
					t.sendRefund(a, refund{account: t.swept, lot: l.asOf, units: max(l.left, 0)})
					l.left = 0
				}
			}
		}
	}
	return t.swept < t.book.Size()
}

// vacating is how far the bank has come in taking back a guest's seat.
type vacating struct {
	missed       book.Time // the end of the latest window that the guest has given back, and that the bank could not open
	isVacating   bool
	nextToRecall uint32
}

func (b *bank) holder(id book.NodeID) *holder {
	if i := slices.IndexFunc(b.holders, func(h holder) bool { return h.gate == id }); i >= 0 {
		return &b.holders[i]
	}
	return nil
}

// takeSeat takes a gate's vacancies, once. The rows of all that it has opened reach the backups no later than they do.
func (b *bank) takeSeat(g *guest, seat []vacancy) {
	g.isVacating, g.nextToRecall = true, 0
	h := b.holder(g.ID)
	if h == nil || h.vacated.number != 0 || len(seat) == 0 {
		return
	}
	h.vacated = vacancy{after: max(seat[0].after, g.missed), number: b.lastVacancy().number + 1}
	for _, v := range seat {
		b.vacancies = append(b.vacancies, vacancy{v.from, min(v.until, b.reach()), h.vacated.after, h.vacated.number})
	}
	b.vacancies, b.reseated = b.vacancies[max(len(b.vacancies)-mostVacancies, 0):], true
	b.noteVacancies()
}

func (v *vault) lastVacancy() vacancy {
	if len(v.vacancies) == 0 {
		return vacancy{}
	}
	return v.vacancies[len(v.vacancies)-1]
}

func (v *vault) noteVacancies() {
	for _, vacancy := range v.vacancies {
		v.vacantUntil = max(v.vacantUntil, vacancy.until)
	}
}

// addVacancies puts the parts of vacant seats in a pool that has just been opened.
func (b *bank) addVacancies(p *pile) {
	if p.dealtAt > b.vacantUntil || p.isBlank {
		return
	}
	vacant := 0
	for i := range b.vacancies {
		if v := &b.vacancies[i]; v.from <= p.dealtAt && p.dealtAt <= v.until && v.covers(p) {
			vacant++
		}
	}
	seats, _ := b.seatsAt(p.dealtAt)
	if isForgotten := len(b.seatings) == mostSeatings && p.dealtAt < b.seatings[1].from; vacant == 0 || seats == 0 || isForgotten {
		return
	}
	if p.left += (p.had - p.left) / float64(seats) * float64(min(vacant, seats)); vacant >= seats {
		p.gates = holdNone
	}
}

// hasVacated reports whether a pool already has a gate's part.
func (b *bank) hasVacated(gate book.NodeID, p *pile) bool {
	if p.vacancies == 0 {
		return false
	}
	h := b.holder(gate)
	return h != nil && h.vacated.covers(p)
}

// tendVacating asks the gates that have given up their seats for the next windows that lack their parts. It reports whether there are more.
func (b *bank) tendVacating() (more bool) {
	for _, g := range b.guests {
		if g.isVacating && !b.isQuiet {
			if g.isVacating = b.recallNext(g); !g.isVacating {
				g.out.add(vacatedKind)
			}
			more = more || g.isVacating
		}
	}
	return more
}

func (b *bank) recallNext(g *guest) (more bool) {
	h := b.holder(g.ID)
	if h == nil || h.vacated.number == 0 {
		return false
	}
	lacks := func(p *pile) bool { return p.asOf > b.time-b.tolerance && p.gates != holdNone && !h.vacated.covers(p) }
	for end := min(g.nextToRecall+16*sweepStep, b.book.Size()); g.nextToRecall < end && !g.out.full(); g.nextToRecall++ {
		a, r := b.book.Account(g.nextToRecall), b.rows.find(g.nextToRecall)
		if a == nil || a.Bucket || a.PerSubject {
			continue
		}
		if r != nil && (lacks(&r.latest) || lacks(&r.earlier)) || isLasting(a) && a.Period.At(b.time).End <= h.vacated.after {
			(&notice{account: g.nextToRecall, recall: b.time}).code(g.out.about(a, noticeKind))
		}
	}
	return g.nextToRecall < b.book.Size()
}
