package bank

import (
	"math"
	"slices"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// A region that is short asks others, and each gives what tuning says. mail.go carries both.

// A newAsk waits for the bank's next slice of work.
type newAsk struct {
	ask
	from   int
	cameAt book.Time
}

// A waitingAsk waits for the gates to give up what the bank means to pass on.
type waitingAsk struct {
	newAsk
	offer      tuning.Offer
	isRecalled bool // so the offer must be made again, from what the gates turn out to have had
	round      uint64
	ends       book.Time
}

// askWait is how long an ask waits for a slow gate, before it is given what the pool has.
const askWait book.Time = 100

// news is what the other regions have said of their spending in one window.
type news struct {
	lot        book.Time
	last       [book.MaxRegions]spending
	heardAt    [book.MaxRegions]book.Time
	logged     logged
	stillSince book.Time // nothing has been heard to change since
	gauges     gauges    // in place of all those, for a bucket (levels.go)
}

// logged is what the log has said of a window that can make the other regions' word out of date.
type logged struct {
	lines [book.MaxRegions]book.Line
	drawn int64
}

// stillFor outlasts a gift's journey.
const stillFor book.Time = 500

func (b *bank) spending(e entry, p *pile) spending {
	if b.isUnbacked(e) {
		return spending{account: e.id, lot: p.asOf}
	}
	gaveAt := max(e.gaveAt, p.dealtAt) // a share counts in a window only if it was lent before that was dealt
	isDelivered := b.time-gaveAt > stillFor && !slices.ContainsFunc(b.peers[:], func(p peer) bool { return len(p.unacked) > 0 && p.unacked[0].madeAt <= gaveAt })
	isDrawing := b.time-e.drewAt < 2*depositEvery
	open, _ := b.pending(e, p)
	return spending{e.id, p.asOf, b.spentHere(e, p), p.gates == holdNone && p.unconfirmed+open == 0 && isDelivered && !isDrawing, p.left + float64(p.deposited), e.gaveAt}
}

// leftEverywhere returns all that a window has left, if every line has said twice that nothing of it is moving. Adding up what has
// been spent would not do after a fault, since nobody speaks for what was lost with a line.
func (b *bank) leftEverywhere(e entry, p *pile, n *news) (left float64, ok bool) {
	own, w := b.spending(e, p), b.window(e, p)
	// Each line's figure includes its deposits, so that one counts once whether or not this book has it yet.
	_, deposited := b.book.Granted(e.id, w, b.line)
	left, ok = own.left-float64(deposited), own.settled && !b.book.AwaitsDeposits(b.time)
	now, heardAt := logged{}, book.Never
	for region, peer := range b.peers {
		if peer.line == 0 {
			continue
		}
		// A line that is away owes the log all that it has, once an operator has granted units in its place. One that is dealt may have had more since.
		if owed := b.book.Replaced(e.id, w, peer.line); owed == 0 || b.book.DealAt(b.time).Lines[region] == peer.line {
			drawn, deposited := b.book.Granted(e.id, w, peer.line)
			now.lines[region], now.drawn = peer.line, now.drawn+drawn
			has := n.last[region].left - float64(deposited)
			left, ok, heardAt = left+has-min(float64(owed), max(has, 0)), ok && n.last[region].settled, min(heardAt, n.heardAt[region])
		}
	}
	if own != n.last[b.region] || now != n.logged {
		n.last[b.region], n.logged, n.stillSince = own, now, b.time
	}
	// A lowering below what a lost line had leaves the reserve negative for good.
	return max(left+float64(b.book.Reserve(e.id, w, book.Never)), 0), ok && heardAt > n.stillSince+stillFor
}

// spentHere returns units of a window that this region will never spend again. Once the gates have none, that includes what dead ones had.
func (b *bank) spentHere(e entry, p *pile) float64 {
	if p.gates == holdNone && !e.Period.Fleeting() {
		return b.final(e, p, max(p.had-p.left, p.used)-p.unconfirmed)
	}
	return b.final(e, p, p.used-p.unconfirmed)
}

// spent returns how much of a window is gone in all regions, at least.
func (b *bank) spent(e entry, p *pile) float64 {
	spent, logged := b.spentHere(e, p)+b.goneEarlier(e, p), 0.0
	if e.IsBalance() { // other lines may have spent far more of it, over the years, than is left
		logged = spent + float64(b.book.SpentByOthers(e.id, b.line))
	}
	n := b.news.find(e.news)
	if n == nil || n.lot != p.asOf {
		if p.gates != holdNone || e.Period.Fleeting() {
			return max(spent, logged)
		}
		n = new(news) // there may be no other line to hear from
	}
	for region, last := range n.last {
		if region != b.region {
			spent += last.spent
		}
	}
	if r, ok := b.book.RegimeAt(e.id, b.time); ok && !e.Period.Fleeting() && r.Until == book.Never {
		if left, ok := b.leftEverywhere(e, p, n); ok {
			spent = max(spent, float64(r.Limit+b.book.UsableRaise(e.id, b.window(e, p)))-left)
		}
	}
	return max(spent, logged)
}

func (b *bank) takeSpending(from int, s *spending) {
	e, ok := b.entry(s.account)
	if !ok || e.pile(s.lot) == nil {
		return
	}
	if e.news == 0 {
		b.madeNews++
		e.news = b.madeNews
	}
	n := b.news.at(e.news)
	if n.lot < s.lot {
		*n = news{lot: s.lot}
	}
	if n.lot == s.lot {
		if s.spent = max(s.spent, n.last[from].spent); *s != n.last[from] {
			n.stillSince = b.time
		}
		n.last[from], n.heardAt[from] = *s, b.time
	}
}

func (b *bank) ask(e entry, wish tuning.Ask, whom tuning.Regions) {
	dry := wish.Cost > 0
	a := ask{spending: spending{account: e.id}, Ask: wish, dry: dry}
	if p := b.present(e); !e.Bucket && dry {
		a.spending = b.spending(e, p)
	} else if !e.Bucket {
		a.lot = p.asOf
	}
	for region := range b.routes {
		if whom>>region&1 != 0 && b.peers[region].line != 0 {
			a.code(b.routes[region].loose.about(e.Account, askKind))
		}
	}
}

func (b *bank) takeAsk(from int, a *ask) {
	if a.dry && a.lot != 0 {
		b.takeSpending(from, &a.spending)
	}
	asks := &b.newAsks
	if a.IsUrgent() {
		asks = &b.urgentAsks
	}
	if asks.len() < mostNewAsks && !(a.IsHunch && b.isStrained()) {
		asks.push(newAsk{*a, from, b.time})
	}
}

const (
	mostNewAsks = 1 << 17
	// An ask that a busy bank has kept for so long is dropped. If it still matters, it has been made again.
	askLasts = 2 * tuning.AskEvery
)

// retryAsks answers the asks whose gates have given their units up, or have been waited for long enough.
func (b *bank) retryAsks() {
	for b.waitingAsks.len() > 0 {
		w := b.waitingAsks.front()
		isAwaited := w.round > b.lastNotice || b.rounds.len() > 0 && b.rounds.front().number <= w.round
		if isAwaited && b.time < w.ends {
			return
		}
		var v tuning.View
		if e, ok := b.entry(w.account); ok && b.mayGive(w.from) && b.present(e) != nil && (!w.isRecalled || b.offer(e, &v, w)) {
			b.answerAsk(e, w)
		}
		b.waitingAsks.pop()
	}
}

// offer fills in what tuning would give for an ask.
func (b *bank) offer(e entry, v *tuning.View, w *waitingAsk) bool {
	if !b.view(e, v) {
		return false
	}
	w.offer = e.demand.Give(v, w.from, &w.Ask)
	w.offer.Share, w.offer.Units = within(w.offer.Share, v.Held), upTo(w.offer.Units, mostUnits)
	return true
}

// weighAsk gives what can be spared, or has the ask wait for a round of notices.
func (b *bank) weighAsk(a *newAsk) {
	var v tuning.View
	w := waitingAsk{newAsk: *a, ends: b.time + askWait}
	if !b.mayGive(a.from) {
		return
	}
	e, ok := b.entry(a.account)
	if !ok || !b.offer(e, &v, &w) {
		return
	}
	offer, p := &w.offer, b.present(e)
	if !e.Bucket && p.asOf != a.lot {
		offer.Units = 0
	}
	if b.waitingAsks.len() < mostWaiting {
		if offer.Share != (book.Share{}) {
			kept := less(v.Held, offer.Share)
			fits := e.float.from != 0 && less(v.Float, kept) == book.Share{}
			if !fits && b.setFloat(e, smaller(offer.Float, kept)) || e.isFloating() {
				w.round = e.notice
			}
		}
		if !e.Bucket && p.gates != holdNone && (offer.Units > p.left || a.dry && p.left < a.Cost) {
			if w.round, w.isRecalled = b.lastNotice+1, true; p.gates == recalled {
				w.round = max(p.recall, e.notice)
			} else if a.dry && (p.left+v.AtGates-offer.Units < a.Cost*float64(v.Seats+1) || p.left < a.Cost && !v.Fleeting) {
				// Reports cannot show that the gates have none, since a dead gate's units look like theirs.
				b.recall(e, 0)
			} else {
				b.recall(e, max(p.left+v.AtGates-offer.Units, 0)/float64(v.Seats+1))
			}
		}
	}
	if w.round != 0 {
		b.waitingAsks.push(w)
	} else {
		b.answerAsk(e, &w)
	}
}

func (b *bank) answerAsk(e entry, w *waitingAsk) {
	p := b.present(e)
	if !e.Bucket && p.asOf != w.lot {
		w.offer.Units = 0
	}
	if b.give(w.from, e, w.offer); w.offer.Again {
		b.reviewLater(e)
	}
	if w.dry && !e.Bucket && p.asOf == w.lot {
		s := b.spending(e, p)
		s.code(b.routes[w.from].loose.about(e.Account, spentKind))
	} else if w.dry {
		b.sendGauge(w.from, e)
	}
}

// give passes as much of an offer as the pool has to another region.
func (b *bank) give(to int, e entry, offer tuning.Offer) {
	var d division
	at := b.changesFrom(e)
	if p := b.present(e); !e.Bucket {
		if units := math.Floor(min(offer.Units, p.left)); units > 0 {
			p.left, p.had = p.left-units, p.had-units
			b.send(to, e, &gift{at: b.time, lot: p.asOf, units: units})
		}
		offer.Units = 0
	}
	if offer.Share == (book.Share{}) || !b.divideAt(e, at, &d) || !b.mayLend(e, at, &d, to) {
		return
	}
	l := &e.loans
	l.follow(d.Deal, b.region)
	wanted := smaller(offer.Share, less(d.held, e.float.at(at, e.Account, &d.Regime, d.bases[b.region])))
	// The asker's own base goes home first, and then this region's. Any other's must go by way of its owner.
	owners := [book.MaxRegions + 2]int{to, b.region}
	for i := range book.MaxRegions {
		owners[i+2] = i
	}
	for i, owner := range owners {
		if i >= 2 && (owner == to || owner == b.region || !b.mayGive(owner)) || wanted == (book.Share{}) {
			continue
		}
		g, receiver, base := gift{at: at}, to, d.bases[owner]
		if owner == b.region {
			lent := l.by[to].lent
			g.lent = partsFor(sum(lent.of(base, e.Bucket), wanted), base, lent.plus(l.unlent()))
			g.lent = parts{max(g.lent.flow, lent.flow), max(g.lent.room, lent.room)}.minus(lent)
			if base.Flow == 0 || wanted.Flow == 0 {
				g.lent.flow = 0
			}
			if base.Room == 0 || wanted.Room == 0 {
				g.lent.room = 0
			}
		} else {
			had := l.by[owner].borrowed
			g.repaid, receiver = had.minus(partsFor(less(had.of(base, e.Bucket), wanted), base, had)), owner
			if wanted.Flow == 0 {
				g.repaid.flow = 0
			}
			if owner != to {
				g.onward = uint8(to + 1)
			}
		}
		moved := b.lend(receiver, e, &d, &g, offer.Units)
		wanted, offer.Units = less(wanted, moved), offer.Units-g.units
		if dust := d.Whole; wanted.Flow < dust.Flow/wholeBase && wanted.Room <= dust.Room/wholeBase {
			return
		}
	}
}

// mayLend reports whether a share can pass to another region from a time on (rule 5).
func (b *bank) mayLend(e entry, at book.Time, d *division, to int) bool {
	isDealt := d.Deal.Lines[b.region] == b.line && d.Deal.Lines[to] != 0 && d.Deal.Lines[to] == b.peers[to].line
	return isDealt && e.float.from != 0 && !e.isFloating() && !b.isBlank(e, at) // the usual float assumes that nothing is lent
}

// lend sends a gift's parts, with up to so many of a bucket's units, unless the float needs them. It returns the share that has gone.
func (b *bank) lend(to int, e entry, d *division, g *gift, units float64) (moved book.Share) {
	l := &e.loans
	if g.lent == (parts{}) && g.repaid == (parts{}) || !b.mayLend(e, g.at, d, to) || !l.unlent().covers(g.lent) {
		return moved
	}
	was, held := l.by[to], d.held
	l.set(to, loan{was.borrowed.minus(g.repaid), was.lent.plus(g.lent)})
	if b.countHeld(e, d); less(e.float.at(g.at, e.Account, &d.Regime, d.bases[b.region]), d.held) != (book.Share{}) {
		l.set(to, was)
		d.held = held
		return moved
	}
	if moved = less(held, d.held); e.Bucket {
		p, room := &e.latest, b.pooled(e, g.at, d).Room
		g.units = max(min(max(units, p.left-room), p.left, moved.Room), 0)
		p.left = min(p.left-g.units, room)
	}
	g.deal = d.Deal.Number
	e.earlier.shifted, e.latest.shifted = e.earlier.shifted|1<<to, e.latest.shifted|1<<to
	e.given.add(g.units, b.time)
	b.send(to, e, g)
	return moved
}

func (b *bank) send(to int, e entry, g *gift) {
	if g.account = e.id; g.lot != 0 {
		e.gaveAt = b.time
	}
	if b.routes[to].gifts.empty() {
		b.routes[to].begunAt = b.time
	}
	g.code(b.routes[to].gifts.carries(b.book, e.id).add(giftsKind))
	b.touchFor(e, g)
	b.wantsFlush, b.isHurried = true, b.isHurried || b.slices == 0
}

func (b *bank) touchFor(e entry, g *gift) {
	if g.lot != 0 {
		b.touch(e)
	} else {
		b.touchShares(e)
	}
}

// mostAhead is how far ahead of the bank's clock a gift may be dated. One that is further waits to be repeated.
const mostAhead book.Time = 200

// prepare brings a gift's row up to its time. It fails if the gift must wait, and returns no row if the gift is of no use.
func (b *bank) prepare(g *gift) (e entry, d division, ok bool) {
	if a := b.book.Account(g.account); a == nil || a.PerSubject || g.at < a.Born-mostAhead {
		return e, d, true
	}
	if e, ok = b.entry(g.account); !ok || g.at > b.reach()+mostAhead {
		return e, d, false
	}
	ok = e.Bucket && b.fill(e, g.at) || !e.Bucket && b.open(e, g.at-1)
	isUnitsOnly := g.lent == parts{} && g.repaid == parts{} // which need not wait for a seal
	return e, d, ok && !b.awaitsRaise(e, g) && (isUnitsOnly || b.divideAt(e, max(b.changesFrom(e), g.at), &d))
}

func (b *bank) canTake(g *gift) bool {
	_, _, ok := b.prepare(g)
	return ok
}

func (b *bank) takeGift(from int, g *gift) {
	e, d, _ := b.prepare(g)
	if e.row == nil {
		return
	}
	b.touchFor(e, g)
	b.stirred.add(e.id)
	mayBeSold := b.isBlank(e, g.at) // by an earlier bank that took this gift
	if p := e.pile(g.lot); p != nil && !mayBeSold {
		b.credit(e, p, g.units)
	} else if e.Bucket && g.lot == towardsDebt {
		b.repayBucket(e, g.units)
	}
	if e.hasTab {
		b.collect(e)
	}
	if (g.lent != parts{} || g.repaid != parts{}) && d.Deal.Lines[b.region] == b.line && stands(d.Deal, g.deal, b.region, from) {
		b.takeShare(from, e, &d, g, mayBeSold)
	}
	e.demand.Received()
	b.review(e)
}

func (b *bank) takeShare(from int, e entry, d *division, g *gift, mayBeSold bool) {
	l := &e.loans
	if l.follow(d.Deal, b.region); !l.by[from].lent.covers(g.repaid) || !(parts{wholeBase, wholeBase}).minus(l.by[from].borrowed).covers(g.lent) {
		return // no honest bank sends that
	}
	held := d.held
	l.set(from, loan{l.by[from].borrowed.plus(g.lent), l.by[from].lent.minus(g.repaid)})
	b.countHeld(e, d)
	gained, at := less(d.held, held), max(b.changesFrom(e), g.at)
	units := 0.0
	if e.Bucket && !mayBeSold && d.Since <= g.at { // under terms that have since come and gone, there may have been no room for them
		units = min(g.units, gained.Room)
		e.latest.left += units
	}
	// What the two sides gain by gifts that come late adds up to what they left out of a window, even if those cross.
	// Once a loan has changed in another way, that cannot be told, and each gift is rounded down by itself.
	least := g.lent.of(d.bases[from], false).Flow + g.repaid.of(d.bases[b.region], false).Flow
	for _, p := range e.piles() {
		if e.Bucket || p.dealtAt < max(g.at, d.Since) || p.isBlank {
			p.shifted |= 1 << from
			continue
		}
		late := gained.Flow
		if p.shifted>>from&1 != 0 {
			late = least
		}
		if r, _, ok := b.book.OpeningOutlook(e.id, b.window(e, p)); ok && !r.HasRivals() && r.Whole.Flow > 0 { // the giver opened it without this share
			p.left, p.had = p.left+late, p.had+late
		}
	}
	if to := int(g.onward) - 1; to >= 0 && to < book.MaxRegions && to != b.region && b.mayGive(to) {
		b.lend(to, e, d, &gift{at: at, lent: g.repaid}, units)
	}
}
