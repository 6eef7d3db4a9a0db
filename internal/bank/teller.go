package bank

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// A teller is a node's end of its session with the bank. It sends hops and reports, and puts what comes back in the purse.
// Both the node's lock and the purse's are held for every method.
type teller struct {
	*purse
	front  bool
	gained func(account uint32) // or nil (held.go)

	session    sessionState
	number     uint32 // of the session
	out        draft
	spokeAt    time.Duration
	lastNotice uint64
	stocked    bool
	isQuiet    bool // the bank is about to hand over (quiet.go)

	lastHop  uint64
	lastRead uint64         // the bank has read the hops up to this one, since a receipt has come for it
	lost     uint64         // hops that have been given up
	sent     queue[*Charge] // by id; nil for those that have been answered
	awaited  int            // how many of those are not nil
	unsent   []*Charge      // that wait for a session, or for room
	done     []*Charge      // whose Done is yet to be called
	// confirmation has the last through that was sent, and the hops that have been given up since.
	confirmation confirmation
	gateTransit
	settlings settlings // settling.go

	stalls  stalls // stalls.go
	stalled uint16 // as of the last tick

	// It has so many milliseconds' worth of reports on lasting windows to send, as of creditedAt.
	lastingCredit float64
	creditedAt    time.Duration

	departure departure
	swept     uint32  // in givingBack: the accounts below this have been
	legacy    *legacy // what the last start could not give back
	carried   carriedFile

	hop     hop // room to work in
	receipt receipt
}

type sessionState uint8

const (
	unlinked sessionState = iota
	greeting
	welcomed
)

const (
	// heartbeat is how often a node that has nothing else to say speaks to its bank, and a bank to its backups and gates.
	heartbeat = 100 * time.Millisecond
	// helloEvery is short, since an heir may hear that it is the bank only after its gates do.
	helloEvery = 15 * time.Millisecond
	// topUpWithin is how long a gate waits for a top-up before it asks for another. Of two for the same room of a bucket, one is lost,
	// and one for each hop of a burst would empty a window's pool.
	topUpWithin book.Time = 10
	// sweepStep is how many accounts are visited at once, in work that covers them all.
	sweepStep = 1024
)

// endSession gives up the hops that were sent, and returns their charges. The bank may have paid for them.
func (t *teller) endSession(linked bool) (unanswered []*Charge) {
	for t.sent.len() > 0 {
		if ch := t.sent.pop(); ch != nil {
			unanswered = append(unanswered, ch)
			t.disown(ch)
		}
	}
	t.out.reset()
	t.permitted = permitted{}
	t.lastRead, t.awaited, t.confirmation.through = t.lastHop, 0, 0
	t.number++
	t.spokeAt, t.session = 0, unlinked
	if linked {
		t.session = greeting
	}
	if t.isShut && t.departure != departed {
		t.departure, t.swept = givingBack, 0
	}
	return unanswered
}

// endForGood is endSession if no later one can pay for its hops.
func (t *teller) endForGood() {
	for _, ch := range t.endSession(false) {
		t.fail(ch)
	}
	t.dropSettlings()
}

// tick reports whether there is more to do at once.
func (t *teller) tick(now Instant) (more bool) {
	t.reach(now.Wall)
	t.stalled = t.stalls.thousandths(now.Awake)
	t.expire(now)
	t.expireSettlings(now.Awake)
	t.greet(now)
	if t.session != welcomed {
		return false
	}
	t.sendUnsent(now)
	t.lastingCredit = min(t.lastingCredit+(now.Awake-t.creditedAt).Seconds()*1000, float64(2*tuning.Beat.Milliseconds()))
	t.creditedAt = now.Awake
	t.fetchAll(t.low)
	for _, id := range t.low {
		if c := t.cells.at(id); c.isLow { // unless a hop has said so since
			t.report(id, true, now.Wall)
		}
	}
	for t.low = t.low[:0]; t.dueReports(now.Wall) != nil && !t.out.full(); {
		due := make([]uint32, 0, sliceSize)
		for t.dueReports(now.Wall) != nil && len(due) < cap(due) {
			q := t.dueReports(now.Wall)
			if due = append(due, q.pop().account); q == &t.lasting {
				t.lastingCredit -= tuning.LastingReportsApart(t.seats())
			}
		}
		t.fetchAll(due)
		for _, id := range due {
			t.cells.at(id).isUsed = false
			t.report(id, false, now.Wall)
		}
	}
	more = !t.isQuiet && (t.sendLegacy() || t.sendCarried() || t.depart(now.Wall)) || t.out.full()
	if t.tendChits(now.Wall) || !t.out.empty() || now.Awake-t.spokeAt >= heartbeat {
		t.ack()
		t.spokeAt = now.Awake
	}
	return more
}

// dueReports returns a queue whose first report is due, or nil.
func (t *teller) dueReports(now book.Time) *queue[use] {
	isDue := func(q *queue[use], after book.Time) bool {
		return q.len() > 0 && book.Time(uint32(now)-q.front().since) >= after
	}
	switch {
	case isDue(&t.used, tuning.ReportAfter):
		return &t.used
	case isDue(&t.seldom, tuning.ReportSeldomAfter):
		return &t.seldom
	case isDue(&t.lasting, tuning.ReportAfter) && t.lastingCredit > 0:
		return &t.lasting
	}
	return nil
}

func (t *teller) greet(now Instant) {
	if t.session == greeting && (t.spokeAt == 0 || now.Awake-t.spokeAt >= helloEvery) {
		// One that has given back its units may exit before its next goodbye, so an heir must not take it for a holder.
		h := hello{session: t.number, front: t.front || t.departure == departed, stocked: t.stocked, line: t.line, lastNotice: t.lastNotice, leaseEnds: t.leaseEnds, lastParcel: t.lastParcel}
		if h.leaving = t.departure != staying; t.legacy != nil && t.legacy.line == t.book.Post(t.region).Line {
			h.heirOf = t.legacy.gate
		}
		h.code(t.out.add(helloKind))
		t.spokeAt = now.Awake
	}
}

func (t *teller) ack() {
	t.sendChits()
	(&ack{t.lastNotice, t.latest, t.lastTopUp, t.stalled}).code(t.out.add(ackKind))
}

// report tells the bank what a cell has seen, if that is anything or if it is low.
func (t *teller) report(id uint32, low bool, now book.Time) {
	c, a := t.cell(id)
	if c == nil {
		return
	}
	c.isLow = c.isLow && !low
	if !low && c.used+c.refused == 0 {
		return
	}
	r := report{account: id, low: low && !t.front && t.departure == staying, mark: c.taken, hold: t.reportHolds(id, c)}
	r.Used, r.Refused, r.Left = float64(c.used), float64(c.refused), c.latest.left
	if c.used+c.refused > 0 {
		r.Span = max(book.Time(int32(uint32(now)-c.since)), 0)
	}
	if !c.bucket {
		r.lot, r.inLot, r.Space = c.latest.asOf, float64(c.inLot), mostUnits
	} else if r.Space = max(c.tap.Room-c.latest.left, 0); !low {
		c.low = tuning.LowLevel(c.tap.Room, t.seats())
	}
	if aside := t.asides.at(id); low && now-aside.spaceAt < topUpWithin {
		r.Space = 0
	} else if low {
		aside.spaceAt = now
	}
	r.code(t.out.about(a, reportKind))
	c.used, c.refused, c.inLot, c.since = 0, 0, 0, uint32(now)
}

// send asks the bank to pay for a charge, unless the purse can now answer it. A hop that is atOnce is for the node's own bank.
func (t *teller) send(ch *Charge, now Instant, atOnce bool) {
	if ch.isPrepaid { // its session has ended, and its shadows go uncounted
		t.fail(ch)
		return
	}
	if t.chargeAgain(ch, now); ch.Outcome != Hops {
		t.done = append(t.done, ch)
		return
	}
	if t.session != welcomed || !atOnce && !t.hasRoom() {
		if !t.payWithoutShadows(ch) {
			t.unsent = append(t.unsent, ch)
		}
		return
	}
	if !atOnce && ch.lacksOnlyShadows() {
		t.prepay(ch)
	}
	t.confirm()
	t.lastHop++
	ch.id = t.lastHop
	t.hop = hop{ch.id, ch.At, ch.Again, atOnce, t.hop.items[:0]}
	for i := range ch.Items {
		item := &ch.Items[i]
		cost := float64(item.Cost)
		if item.brought, item.stays = 0, false; !item.isCounted() {
			continue
		} else if item.PerSubject {
			if a := t.book.Account(item.Account); a != nil {
				t.out.needs = max(t.out.needs, a.Created)
			}
			t.hop.items = append(t.hop.items, hopItem{account: item.Account, shadow: item.Shadow, hold: item.Hold, cost: cost, perSubject: true, subject: item.Subject, limit: item.Limit})
			continue
		} else if item.stays = !atOnce && item.mayStay(); item.stays {
			continue
		}
		low := false
		if item.brought = cost; item.lacks() {
			if low = t.sayLow(item, ch.At); item.cell.bucket {
				item.brought = 0 // it would lose them if the call were refused
			} else {
				item.brought = item.has
			}
		}
		if t.isQuiet && !item.cell.period.Fleeting() {
			item.brought = 0
		}
		t.take(item, item.brought)
		item.mark = item.cell.taken
		t.out.needs = max(t.out.needs, t.asides.at(item.Account).created)
		t.hop.items = append(t.hop.items, hopItem{account: item.Account, shadow: item.Shadow, low: low, hold: item.Hold, cost: cost, brought: item.brought})
	}
	t.hop.code(t.out.add(hopKind))
	t.sent.push(ch)
	t.awaited++
}

// sayLow reports on an item that lacks units, unless it has just done so. It returns true if the hop can say all that there is to say.
// In a large region that is most hops, since a small bucket has no float there.
func (t *teller) sayLow(item *Item, now book.Time) (inHop bool) {
	c, aside := item.cell, t.asides.at(item.Account)
	switch isSilent := c.used+c.refused == 0; {
	case isSilent && now-aside.spaceAt < topUpWithin:
	case isSilent && c.bucket && c.tap.Room == 0:
		aside.spaceAt = now
		return true
	default:
		t.report(item.Account, true, now)
	}
	return false
}

// chargeAgain tries the purse again for a charge that lacked units. now may have been read before the call came.
func (t *teller) chargeAgain(ch *Charge, now Instant) { t.charge(ch, max(now.Wall, ch.At)) }

// hasRoom reports whether another hop may be sent. If hops queued at the bank without bound, it would answer only those that had been
// given up, and be late with leases too. One that has been given up still counts, since it is still in the lane.
// Some of those never get a receipt, so a gate that awaits none may send one.
func (t *teller) hasRoom() bool {
	const mostOfRegion, least, most = 4096, 64, 1024
	room := min(max(mostOfRegion/max(t.seats(), 1), least), most)
	return t.lastHop-t.lastRead < uint64(room) || t.awaited == 0
}

// sendUnsent sends the hops that have waited for room. The newest go first, since they have time to be answered.
func (t *teller) sendUnsent(now Instant) {
	for last := len(t.unsent) - 1; last >= 0 && t.session == welcomed && t.hasRoom(); last-- {
		ch := t.unsent[last]
		t.unsent[last], t.unsent = nil, t.unsent[:last]
		t.send(ch, now, false)
	}
}

// payWithoutShadows pays for a charge that lacks only units of shadows, which then go uncounted.
func (t *teller) payWithoutShadows(ch *Charge) bool {
	if !ch.lacksOnlyShadows() {
		return false
	}
	for i := range ch.Items {
		if item := &ch.Items[i]; item.lacks() {
			item.cell = nil
		}
	}
	ch.Outcome = Paid
	t.finish(ch, ch.At)
	t.done = append(t.done, ch)
	return true
}

// prepay pays a charge's enforced limits from the purse, and leaves them out of its hop. So it passes, and pays once, whatever comes of that.
func (t *teller) prepay(ch *Charge) {
	ch.isPrepaid = true
	for i := range ch.Items {
		if item := &ch.Items[i]; !item.Shadow {
			t.take(item, float64(item.Cost))
			t.count(item, ch.At)
			if item.describe(ch.At); item.Hold != 0 {
				t.noteHold(ch, item, item.lots[0].asOf)
			}
			item.cell = nil
		}
	}
}

// expire gives up the hops that would be too late by the next tick.
func (t *teller) expire(now Instant) {
	isLate := func(ch *Charge) bool { return now.Awake+tuning.Beat >= ch.ends }
	for i, ch := range t.sent.all() {
		if ch != nil && isLate(ch) {
			t.sent.all()[i], t.awaited = nil, t.awaited-1
			t.giveUp(ch)
		}
	}
	t.trimSent()
	t.confirm()
	t.unsent = slices.DeleteFunc(t.unsent, func(ch *Charge) bool {
		if !isLate(ch) {
			return false
		}
		if t.chargeAgain(ch, now); ch.Outcome != Hops {
			t.done = append(t.done, ch)
		} else if !t.payWithoutShadows(ch) {
			t.fail(ch)
		}
		return true
	})
}

func (t *teller) trimSent() {
	for t.sent.len() > 0 && *t.sent.front() == nil {
		t.sent.pop()
	}
}

// giveUp ends a hop that has no receipt.
func (t *teller) giveUp(ch *Charge) {
	t.disown(ch)
	t.fail(ch)
}

// disown has the bank undo whatever it has done for a hop.
func (t *teller) disown(ch *Charge) {
	t.confirmation.givenUp = append(t.confirmation.givenUp, ch.id)
	t.refundBrought(ch)
}

// fail ends a charge whose hop has been given up. A shadow refuses nothing, so a call that hopped only for those passes.
func (t *teller) fail(ch *Charge) {
	t.lost++
	if ch.Outcome = Paid; !ch.isPrepaid {
		ch.Outcome, ch.IsLost = Unavailable, true
	}
	t.done = append(t.done, ch)
}

// receive takes a message from the bank of a line.
func (t *teller) receive(records []byte, line book.Line, now Instant) error {
	t.reach(now.Wall)
	c := reader(records)
	for k := c.next(); k != 0; k = c.next() {
		if k == welcomeKind {
			var w welcome
			if w.code(&c); w.session == t.number && t.session == greeting {
				t.welcome(line, w.stranger, now)
			}
		}
		if t.session != welcomed {
			return c.err() // it is of an earlier session
		}
		switch k {
		case welcomeKind:
		case leaseKind:
			var s span
			s.code(&c)
			t.addSpan(s)
		case noticeKind:
			var n notice
			n.code(&c)
			t.noteGain(n.account)
			t.takeNotice(&n, now.Wall)
		case noticedKind:
			number(&c, &t.lastNotice)
			t.ack()
		case topUpKind:
			var u topUp
			if u.code(&c); !c.failed && t.isNew(&u) {
				t.noteGain(u.account)
				t.takeTopUp(&u, now.Wall)
			}
		case takenKind:
			var through uint64
			number(&c, &through)
			t.forgetParcels(through)
		case receiptKind:
			if t.receipt.code(&c); !c.failed {
				t.takeReceipt(&t.receipt, now.Wall)
			}
		case settledKind:
			t.takeSettled(&c)
		case standingKind:
			var s standing
			s.code(&c)
			t.takeStanding(&s)
		case wantsCarriedKind:
			t.beginCarried()
		case quietKind:
			c.flags(&t.isQuiet)
		case allowanceKind, closureKind, waysKind, permitKind:
			t.takePermission(k, &c)
		case stockedKind:
			t.stocked = true
		case shortenKind:
			t.shorten()
		case vacatedKind:
			t.departure, t.spans = saidGoodbye, nil // so no later recall opens a window with the seat's part
			t.out.add(goodbyeKind)
		case farewellKind:
			t.departure = departed
		default:
			c.fail()
		}
	}
	return c.err()
}

func (t *teller) welcome(line book.Line, stranger bool, now Instant) {
	if t.session = welcomed; stranger {
		t.empty()
		t.stocked, t.lastNotice = false, 0
	}
	t.line = line
	t.repeatParcels()
	t.repeatSettlings()
	if t.departure != staying { // perhaps only since its hello
		t.out.add(leavingKind)
	}
	if t.departure == departed {
		t.out.add(goodbyeKind)
	}
	unsent := t.unsent
	t.unsent = nil
	for _, ch := range unsent {
		t.send(ch, now, false)
	}
}

// takeNotice uses the old float up to the new one's time, and gives back what the bank asks for.
func (t *teller) takeNotice(n *notice, now book.Time) {
	c, a := t.cell(n.account)
	if c == nil {
		return
	}
	aside := t.asides.at(n.account)
	if from := n.float.from; from != 0 && c.bucket {
		t.changeRoom(n, c, a, now)
	} else if from != 0 {
		t.open(n.account, c, a, from-1) // if that fails, those windows open with nothing
		aside.float, c.generation, c.hasAdvance = n.float, 0, false
	}
	if n.recall != 0 && !c.bucket {
		t.report(n.account, false, now)
		t.open(n.account, c, a, n.recall)
		t.giveBack(n.account, c, a, now, n.keep)
	}
}

func (t *teller) changeRoom(n *notice, c *cell, a *book.Account, now book.Time) {
	at := max(now, n.float.from, c.latest.asOf)
	t.reach(at)
	if t.review(n.account, at) == nil {
		c.latest.level = level{asOf: at}
	}
	had, aside := c.latest.left, t.asides.at(n.account)
	aside.float = n.float
	if t.review(n.account, at) == nil {
		return
	}
	if extra := had - c.latest.left; extra > 0 {
		(&refund{account: n.account, notice: n.number, units: extra}).code(t.out.about(a, refundKind))
	} else if seats, until := t.seatsAt(n.float.from); seats > 0 && until > at {
		c.latest.left = min(had+n.units, c.tap.Room) // nobody has been filling that room
	}
}

// giveBack refunds what a cell has of its windows beyond some units.
func (t *teller) giveBack(id uint32, c *cell, a *book.Account, now book.Time, keep float64) {
	t.open(id, c, a, now+t.tolerance)
	for _, l := range [...]*lot{&c.earlier, &c.latest} {
		if l.left > keep && l.asOf > now-t.tolerance {
			t.sendRefund(a, refund{account: id, lot: l.asOf, units: l.left - keep})
			l.left = keep
		}
	}
	c.low = min(c.low, tuning.LowWater(keep))
}

func (t *teller) takeTopUp(u *topUp, now book.Time) {
	c, a := t.cell(u.account)
	if c == nil {
		return
	}
	c.dry = false
	if c.bucket {
		if u.units > 0 && t.review(u.account, now) != nil {
			c.latest.credit(u.units, c.tap.Room, max(c.taken-u.mark, 0))
			c.low = tuning.LowLevel(c.latest.left, t.seats())
		}
		return
	}
	if t.open(u.account, c, a, now+t.tolerance); u.lot > c.latest.asOf && u.lot <= a.Period.At(now+edgeReach*t.tolerance).End {
		t.open(u.account, c, a, u.lot-1) // the bank's clock is ahead
	}
	if l := c.lot(u.lot); l != nil {
		l.left, l.spent = l.left+u.units, max(l.spent, u.spent)
		if u.units > 0 {
			c.low = tuning.LowWater(c.latest.left)
		}
	}
	if t.departure >= givingBack {
		t.giveBack(u.account, c, a, now, 0)
	}
}

func (t *teller) takeReceipt(r *receipt, now book.Time) {
	t.lastRead = max(t.lastRead, min(r.id, t.lastHop))
	back := t.lastHop - r.id
	if back >= uint64(t.sent.len()) {
		return
	}
	place := &t.sent.all()[t.sent.len()-1-int(back)]
	ch := *place
	if ch == nil {
		return
	}
	*place, t.awaited = nil, t.awaited-1
	t.trimSent()
	if r.outcome != Hops && !t.looksAgain(ch) {
		t.giveUp(ch)
		t.confirm()
		return
	}
	if r.outcome == Paid && !t.canPayWhatStayed(ch) { // so the bank undoes its sale, and the call hops with everything
		t.disown(ch)
		t.unsent = append(t.unsent, ch)
		return
	}
	t.done, ch.Outcome = append(t.done, ch), r.outcome
	answers := r.items
	for i := range ch.Items {
		item := &ch.Items[i]
		if !item.isCounted() {
			continue
		} else if item.stays {
			t.settleStayed(item, ch)
			continue
		}
		var answer receiptItem
		if len(answers) > 0 {
			answer, answers = answers[0], answers[1:]
		}
		if item.PerSubject {
			t.describeSubject(item, answer)
			t.noteRebuff(item, answer, now)
		} else {
			t.settle(item, ch, r, answer, now)
		}
		if item.Hold != 0 && r.outcome == Paid && item.isCounted() && !item.Refused {
			t.noteHold(ch, item, item.Window.End) // the bank's tolerance says whether a second window has paid
		}
	}
	if ch.isPrepaid {
		ch.Outcome = Paid
	} else if ch.Outcome == Empty {
		t.explain(ch, ch.At)
	}
}

// looksAgain fails if the cell of a charge's limit has moved on, so that it cannot say what was charged.
func (t *teller) looksAgain(ch *Charge) bool {
	for _, item := range ch.Items {
		if !item.PerSubject && !item.Shadow && !t.look(&item, ch.At) {
			return false
		}
	}
	return true
}

// canPayWhatStayed fails if other calls or a recall have taken the units of an item that was left out of its hop.
func (t *teller) canPayWhatStayed(ch *Charge) bool {
	return !slices.ContainsFunc(ch.Items, func(item Item) bool { return item.stays && (!t.look(&item, ch.At) || item.lacks()) })
}

func (t *teller) settleStayed(item *Item, ch *Charge) {
	if t.look(item, ch.At); ch.Outcome == Paid {
		t.take(item, float64(item.Cost))
		t.count(item, ch.At)
	}
	item.describe(ch.At)
}

// settle applies a receipt to one item.
func (t *teller) settle(item *Item, ch *Charge, r *receipt, answer receiptItem, now book.Time) {
	if item.Refused = answer.refused; !t.look(item, ch.At) {
		return
	}
	c, l := item.cell, item.lots[0]
	named := l
	if item.lots[1] != nil && ch.At < c.latest.asOf-c.length() {
		named = item.lots[1]
	}
	if named.spent = max(named.spent, answer.spent); r.outcome == Paid && !item.Refused {
		if item.Hold == 0 {
			named.spent += float64(item.Cost) // no receipt counts a sale before it is confirmed
		}
		if c.isRaised {
			t.noteGone(item)
		}
	} else if c.bucket && t.review(item.Account, now) != nil {
		l.credit(item.brought, c.tap.Room, c.taken-item.mark)
	} else if !c.bucket && !answer.kept {
		if l.left += item.brought; item.lots[1] != nil {
			item.lots[1].left += item.brought
		}
	}
	if item.Refused {
		aside := t.asides.at(item.Account)
		c.dry, aside.dryUntil, aside.dryCost = true, now+answer.dryFor, float64(item.Cost)
		if !c.bucket {
			aside.dryUntil = min(aside.dryUntil, c.period.At(ch.At-t.tolerance).End+t.tolerance)
		}
	}
	item.describe(ch.At)
}

func (p *purse) describeSubject(item *Item, answer receiptItem) {
	item.Refused, item.isSpent, item.Remaining, item.RefillIn, item.Period = answer.refused, answer.isSpent, answer.left, answer.refillIn, 0
	if a := p.book.Account(item.Account); a != nil && a.Bucket {
		item.Window, item.Period = book.Period(1).At(answer.at), a.Period
	} else if a != nil && a.Period == book.Open {
		item.Window = book.Period(1).At(answer.at)
	} else if a != nil {
		item.Window = a.Period.At(answer.at)
	}
}
