package bank

import (
	"fmt"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// A row is brought up to date only when it is used, so an idle account costs nothing. That is exact because whatever
// changes a row's loans or its float first brings it up to the time from which the change counts.

// An entry is an account with its row, which is up to date.
type entry struct {
	id uint32
	*book.Account
	*row
}

// entry returns an account's row as of now. It fails if there is no such account, or if the book cannot say that much.
func (b *bank) entry(id uint32) (e entry, ok bool) {
	a := b.book.Account(id)
	if a == nil || a.PerSubject || b.time == 0 {
		return e, false
	}
	e = entry{id, a, b.rows.at(id)}
	if e.created != a.Created {
		b.reuse(e)
	}
	if e.blank != b.blank {
		b.wipe(e)
	}
	if ok = a.Bucket && b.fill(e, b.time) || !a.Bucket && b.open(e, b.reach()); ok && e.hasTab {
		b.collect(e)
	}
	return e, ok
}

// reach is the latest time that a gate with a good clock can be using.
func (b *bank) reach() book.Time { return b.time + 3*b.tolerance }

// reuse empties the row of an earlier account.
func (b *bank) reuse(e entry) {
	*e.row = row{created: e.Created, news: e.news, isDirty: e.isDirty, isOverdrawn: e.isOverdrawn}
	if e.news != 0 {
		*b.news.at(e.news) = news{}
	}
}

// wipe takes away what an earlier bank may have sold unknown to its backups (rule 8).
func (b *bank) wipe(e entry) {
	mayBeSold := e.Period.Fleeting() && e.Born <= b.blank
	if mayBeSold && e.Bucket {
		b.emptyBucket(e)
	}
	if e.blank, e.generation = b.blank, 0; !mayBeSold || e.Bucket {
		return
	}
	for _, p := range e.piles() {
		if p.asOf != 0 && p.dealtAt <= b.blank {
			p.left, p.isBlank = 0, true
		}
	}
}

func (r *row) piles() [2]*pile { return [2]*pile{&r.earlier, &r.latest} }

// pile returns the pool of the window that ends at a time, or nil.
func (e entry) pile(end book.Time) *pile {
	for _, p := range e.piles() {
		if p.asOf == end && end != 0 && !e.Bucket {
			return p
		}
	}
	return nil
}

// present returns the pool that calls are paid from now, or nil.
func (b *bank) present(e entry) *pile {
	if e.Bucket {
		return &e.latest
	}
	return e.pile(e.Period.At(b.time).End)
}

// changesFrom returns the earliest time from which a row's loans or float can change.
func (b *bank) changesFrom(e entry) book.Time {
	if e.Bucket {
		return max(e.latest.asOf, b.time)
	}
	from := max(b.reach()+1, e.latest.dealtAt+1, e.float.from) // an earlier bank's clock may have been ahead
	if d := b.book.Deal(e.loans.deal); d != nil {              // and so may a giver's, whose gift has ended the loans of earlier deals
		from = max(from, d.From)
	}
	return from
}

// A division is how an account is divided under one regime.
type division struct {
	book.Regime
	bases [book.MaxRegions]book.Share
	held  book.Share // by this region
}

func (b *bank) divide(e entry, d *division) {
	if last := &b.lastDivided; d.Regime == last.Regime {
		d.bases = last.bases
	} else {
		d.Bases(&d.bases)
		last.Regime, last.bases = d.Regime, d.bases
	}
	b.countHeld(e, d)
}

func (b *bank) countHeld(e entry, d *division) {
	if d.Deal.Lines[b.region] != b.line {
		d.bases[b.region], d.held = book.Share{}, book.Share{}
	} else {
		d.held = e.loans.held(d.Deal, &d.bases, b.region, e.Bucket)
	}
}

// divideAt fails if the row's loans and float may not change from a time on, since that or the latest window's regime is in doubt.
func (b *bank) divideAt(e entry, t book.Time, d *division) (ok bool) {
	return b.foresee(e, t, d) && !d.InDoubt && e.advance.lot == 0
}

// floated returns what so many seats have together of a float.
func (b *bank) floated(e entry, f *float, t book.Time, d *division, seats int) book.Share {
	if d.Deal.Lines[b.region] != b.line {
		return book.Share{}
	}
	return times(seatPart(f.at(t, e.Account, &d.Regime, d.bases[b.region]), seats, e.Account, &d.Regime), seats)
}

// pooled returns the pool's share: what the region holds, less the most that its gates can have (rule 4).
func (b *bank) pooled(e entry, t book.Time, d *division) tap {
	seats, until := b.seatsAt(t)
	now := b.floated(e, &e.float, t, d, seats)
	out := now
	if e.isFloating() {
		out = larger(now, b.floated(e, &e.was, t, d, seats))
	}
	if over := less(out, d.held); over.Flow > crumb*(1+d.held.Flow) || over.Room > crumb*(1+d.held.Room) {
		b.broken(fmt.Errorf("the gates have %v of account %d, and the region only %v", out, e.id, d.held))
	}
	return tap{less(d.held, out), less(d.held, now).Room, until}
}

// isFloating reports whether a notice of a new float is on its way.
func (r *row) isFloating() bool { return r.float != r.was }

func (b *bank) fill(e entry, t book.Time) bool {
	if l := &e.latest.level; e.generation == b.generation && e.spilt.units == 0 && max(t, l.asOf) < min(e.tap.until, b.book.Horizon()) {
		l.left = min(l.left, e.tap.most)
		l.pour(e.tap.Share, max(t, l.asOf))
		return true
	}
	now, r, ok := e.latest.fill(b.book, e.id, t, &e.spilt, func(r book.Regime, t book.Time) tap {
		d := division{Regime: r}
		b.divide(e, &d)
		pool := b.pooled(e, t, &d)
		if r.HasRivals() {
			pool, _ = b.leastPool(e, t, pool, d.held)
		}
		if e.Period.Fleeting() && t < e.blank && e.Born <= e.blank {
			if pool.Flow, pool.until = 0, min(pool.until, e.blank); t == r.Since || r.HasRivals() {
				pool.most = 0 // an earlier bank may still have a pool, and the new terms may have room for only one
			}
		}
		return pool.allowFor(b.tolerance, &r)
	})
	if e.tap, e.generation = now, 0; ok && !r.InDoubt && e.latest.asOf != 0 {
		e.generation = b.generation
	}
	return ok
}

// open makes the window of a time the row's latest, unless that or a later one is.
func (b *bank) open(e entry, t book.Time) bool {
	if e.advance.lot != 0 {
		b.completeAdvance(e)
	}
	if t >= e.latest.asOf {
		w := e.Period.At(t)
		opened, inDoubt, ok := b.opening(e, w)
		if !ok {
			return false
		}
		if e.earlier = e.latest; e.earlier.asOf != w.Start {
			if e.earlier = (pile{}); b.time-w.Start <= edgeReach*b.tolerance {
				e.earlier, _, _ = b.opening(e, e.Period.At(w.Start-1))
				b.addVacancies(&e.earlier)
			}
		}
		b.addVacancies(&opened)
		e.flush = max(e.flush, e.sharesFlush)
		if e.latest, e.generation, e.advance = opened, 0, (advance{}); inDoubt {
			e.advance = advance{w.End, opened.had, opened.left}
		}
	}
	if e.generation != b.generation {
		b.followReserve(e)
	} else if e.isOverdrawn {
		b.repay(e, &e.earlier)
		b.repay(e, &e.latest)
	}
	return true
}

func (b *bank) opening(e entry, w book.Window) (p pile, inDoubt, ok bool) {
	var d division
	if d.Regime, p.dealtAt, ok = b.book.OpeningOutlook(e.id, w); !ok || isEarly(e.Account, w, p.dealtAt, b.reach()+mostAhead) {
		return pile{}, false, false
	}
	b.divide(e, &d)
	pool := b.pooled(e, p.dealtAt, &d)
	if d.HasRivals() {
		pool, d.held = b.leastPool(e, p.dealtAt, pool, d.held)
	} else {
		p.vacancies = b.lastVacancy().number
	}
	p.asOf, p.had, p.left = w.End, d.held.Flow, pool.Flow
	if p.left == p.had && !d.HasRivals() {
		p.gates = holdNone
	}
	if e.Period.Fleeting() && p.dealtAt <= b.blank {
		p.left, p.isBlank = 0, true
	}
	return p, d.InDoubt, true
}

// touch has a row sent to the backups. Whatever changes a bucket's loans or float must do that before it is next filled.
func (b *bank) touch(e entry) {
	if e.Bucket {
		e.generation = 0
	}
	b.touchRow(e.id, e.row)
}

// touchShares is touch for a change of loans or of the float. That takes nothing from the windows that are open.
func (b *bank) touchShares(e entry) {
	flush := e.flush
	b.touch(e)
	e.flush, e.sharesFlush = flush, e.flush
}

func (b *bank) touchRow(id uint32, r *row) {
	if r.flush = b.flushed + 1; !r.isDirty {
		r.isDirty, b.dirty = true, append(b.dirty, id)
	}
}

// audit empties a pool that holds less than nothing, or more of a window than the line has had. No honest peer can cause either.
func (b *bank) audit(e entry, p *pile) {
	knowsHad := !e.Bucket && !e.Period.Fleeting() && p == &e.latest && e.advance.lot == 0 // or else gates may know of more than it does
	if !(p.left >= -2*crumb) || knowsHad && p.left > p.had {
		b.broken(fmt.Errorf("the pool of account %d has %v units, of the %v that the region has had", e.id, p.left, p.had))
		p.left = 0
	}
}

// isUnbacked reports whether an heir might find more in a window than the bank has. The bank must not yet say that it is spent.
func (b *bank) isUnbacked(e entry) bool {
	return !e.Bucket && e.flush > b.backed
}

// changed notes a change of a pool's units, and reports whether what is sold from it must wait for the backups (rule 8).
func (b *bank) changed(e entry, p *pile) (waits bool) {
	b.audit(e, p)
	usedAt := p.dealtAt
	if e.Bucket {
		usedAt = p.asOf
	}
	if waits = !e.Period.Fleeting() || b.closing != open || usedAt > b.toGates.until-poolsStop || b.isSeatingUnbacked(usedAt); waits {
		b.touch(e)
	}
	return waits
}

// view shows package tuning an account as it is now.
func (b *bank) view(e entry, v *tuning.View) bool {
	var d division
	p, from := b.present(e), b.changesFrom(e)
	if p == nil || !b.foresee(e, from, &d) {
		return false
	}
	seats, _ := b.seatsAt(from)
	*v = tuning.View{
		Now: b.time, Bucket: e.Bucket, Fleeting: e.Period.Fleeting(), Cost: float64(max(d.Cost, 1)),
		Whole: d.Whole, Base: d.bases[b.region], Held: d.held, Pool: p.left, Seats: seats,
		IsStrained: b.isStrained(), Region: b.region,
		Float: e.float.at(from, e.Account, &d.Regime, d.bases[b.region]), Usual: usualFloat(e.Account, &d.Regime, d.held),
	}
	if home, ok := d.Home(); ok && d.Deal.Lines[home] != 0 {
		v.HasHome, v.IsHome = true, home == b.region
	}
	v.Floated = times(seatPart(v.Float, seats, e.Account, &d.Regime), seats)
	for _, line := range d.Deal.Lines {
		if line != 0 {
			v.Regions++
		}
	}
	if e.IsBalance() {
		b.book.AsWindow(e.id, &d.Regime)
		v.Whole, v.Base = d.Whole, baseOf(&d.Regime, b.region, b.line)
		v.Held = v.Base
	}
	if !e.Bucket {
		v.Window, v.AtGates = e.Period.At(b.time), b.atGates(p)
	}
	isWhollyDealt := v.Fleeting && d.Since <= v.Window.Start && d.Until == book.Never && !d.HasRivals()
	if !e.Bucket && !isWhollyDealt {
		v.Reserve = float64(b.book.Reserve(e.id, v.Window, book.Never))
	}
	return true
}

// atGates returns the most of a window that the gates can have left.
func (b *bank) atGates(p *pile) float64 {
	if p.gates == holdNone || p.isBlank {
		return 0
	}
	return max(p.had-p.left-p.used, 0)
}

// review acts on what tuning makes of an account.
func (b *bank) review(e entry) {
	var v tuning.View
	if b.view(e, &v) {
		b.reviewAs(e, &v)
	}
}

func (b *bank) reviewAs(e entry, v *tuning.View) {
	plan := e.demand.Review(v)
	if b.withdrawsFloat(e) {
		b.setFloat(e, book.Share{})
	} else if plan.ChangesFloat && !b.owes(e) {
		b.wishes.push(wish{e.id, plan.Float})
	}
	if plan.Draw > 0 {
		b.draw(e, plan.Draw)
	}
	if plan.Asks != 0 {
		b.ask(e, plan.Ask, plan.Asks)
	}
	if plan.Again {
		b.reviewLater(e)
	}
}

func (b *bank) reviewLater(e entry) {
	if !e.isDue {
		e.isDue = true
		b.due.push(dueReview{e.id, b.time + tuning.AskEvery})
	}
}
