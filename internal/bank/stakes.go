package bank

import (
	"math"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// A subject of a global limit is a small account of its own, with no floats and no reserve. Each region has a stake in it: a share that
// the book deals by formula, plus what the region has been given, less what it has given (staketrade.go). Every call hops, and
// waits for the backups. So the stakes of all lines never add up to more than the limit, and a takeover loses nothing.
//
// Shares go back to the formula when their term ends, with no message. So a dead region's are lost only until then.
//
// Nobody can recall a million subjects' units after a lowering. So a window stays dealt by its highest limit, and a region may spend only
// what it has beyond the difference. Whichever region allows a call, at least that much is then unspent.

// A stake is a line's part of one subject.
type stake struct {
	subjectKey
	created uint64    // as in the account; zero if the row is free
	term    book.Time // the Since of the regime that has dealt it
	// A window's asOf is its end. Its left is negative if a call has cost more than its estimate.
	level
	whole  float64 // that is dealt over all regions; it never falls within a term
	traded float64 // the share is the base and this
	// spent adds up over all regions to what the window has paid. It passes to a region that is refusing calls, which thus learns the sum.
	spent float64

	// Backups do not have these.
	gone    float64 // all regions together are known to lack so much; of units that may come back, it has only this region's
	isDirty bool
	tuning.Interest
}

// A stakeEntry is a stake that is up to date, with its terms.
type stakeEntry struct {
	*stake
	*book.Account
	row     uint32
	hold    uint16 // of the call that it is for, if any
	inDoubt bool   // so no share may leave
	base    float64
	flow    float64 // of the whole bucket
}

func (e *stakeEntry) held() float64 { return e.base + e.traded }

// lasts reports whether the units of one window are worth more than a share of the next.
func (e *stakeEntry) lasts() bool { return isLasting(e.Account) }

// stakeOf returns a subject's stake as of a time. It fails if the book cannot say that much, and returns no stake if there is no room for one, unless it is to insist.
func (b *bank) stakeOf(key subjectKey, t book.Time, insist bool) (e stakeEntry, ok bool) {
	if e.Account = b.book.Account(key.account); e.Account == nil || !e.Global {
		return e, false
	}
	if e.row, e.stake = b.openStake(key, e.Created, insist); e.stake == nil {
		return e, true
	}
	return e, b.updateStake(&e, t)
}

func (b *bank) updateStake(e *stakeEntry, t book.Time) bool {
	if t < max(b.notBefore, 1) { // an earlier bank may have dropped rows that were needed until then
		return false
	} else if e.Bucket {
		return b.fillStake(e, t)
	}
	w := e.Period.At(max(t, e.asOf-1)) // an earlier bank's clock may have been ahead
	r, ok := b.book.SubjectOpening(e.account, w)
	if !ok || r.Since < e.term {
		return false
	} else if r.Since > e.term {
		e.term, e.asOf, e.whole, e.traded = r.Since, 0, 0, 0
	}
	b.raiseStake(e, &r, max(r.Whole.Flow, e.whole))
	if e.asOf != w.End {
		e.level, e.spent, e.gone = level{w.End, e.held()}, 0, 0
	}
	return true
}

// raiseStake deals a window's stake by a whole that is no lower than it was.
func (b *bank) raiseStake(e *stakeEntry, r *book.Regime, whole float64) {
	if e.base = r.SubjectBase(b.region, b.line, e.subject, whole); whole > e.whole {
		e.left, e.whole = e.left+e.base-r.SubjectBase(b.region, b.line, e.subject, e.whole), whole
	}
}

// wholeRoom rounds a bucket's room down, so that shares of it add up exactly.
func wholeRoom(r *book.Regime) float64 { return math.Floor(r.Whole.Room*1024) / 1024 }

// fillStake gives a bucket's stake the same part of the flow as it has of the room.
func (b *bank) fillStake(e *stakeEntry, t book.Time) bool {
	shareOf := func(r *book.Regime) book.Share {
		room := r.SubjectBase(b.region, b.line, e.subject, wholeRoom(r))
		if r.Since == e.term {
			room += e.traded
		}
		return book.Share{Flow: r.Whole.Flow * room / max(r.Whole.Room, crumb), Room: room}
	}
	now, r, ok := e.fill(b.book, e.account, t, nil, func(r book.Regime, t book.Time) tap {
		if r.Since != e.term {
			e.term, e.traded = r.Since, 0
		}
		share := shareOf(&r)
		if r.HasRivals() {
			for rival := range b.book.Prospects(e.account, t) {
				share = smaller(share, shareOf(&rival))
			}
		}
		return tap{share, share.Room, book.Never}.allowFor(b.tolerance, &r)
	})
	if ok {
		e.base, e.whole, e.flow, e.inDoubt = r.SubjectBase(b.region, b.line, e.subject, wholeRoom(&r)), wholeRoom(&r), r.Whole.Flow, r.HasRivals()
		e.gone = max(now.Room-e.left, 0)
	}
	return ok && t <= b.book.Horizon()
}

// priceStake is priceSubject for a global limit. The count's debt is all of the limit that the region cannot spend.
func (b *bank) priceStake(item *hopItem) (c count, ok bool) {
	e, ok := b.stakeOf(subjectKey{item.account, item.subject}, b.time, false)
	e.hold = item.hold
	c = count{stake: e, account: e.Account, subject: item.subject, cost: int64(item.cost), most: min(item.limit, mostUnits), isFull: e.stake == nil}
	if !ok || c.isFull {
		return c, ok
	}
	if e.Bucket {
		c.most = int64(e.whole + crumb)
	} else {
		c.isUnknown = b.book.IsClosed(e.account, e.Period.At(e.asOf-1))
	}
	c.debt = c.most - int64(math.Floor(e.left-c.withheld()+crumb))
	return c, true
}

// withheld returns how much a region must leave unspent, since the window has had a higher limit than the call's.
func (c *count) withheld() float64 {
	if c.account.Bucket {
		return 0
	}
	return max(c.stake.whole-float64(c.most), 0)
}

// spend takes units from a stake. If they are negative it gives them back.
func (b *bank) spend(e *stakeEntry, units float64) {
	e.left, e.gone = e.left-units, max(e.gone+units, 0)
	if !e.Bucket {
		e.spent += units
	}
	b.touchStake(e)
}

// answerStake is count.answer for a global limit. What remains may be too high, as it may for a tenant.
func (c *count) answerStake(now book.Time, refused bool) receiptItem {
	item := receiptItem{perSubject: true, refused: refused, at: now}
	e := &c.stake
	if c.isFull || c.isUnknown {
		return item
	}
	left, cost := float64(c.most)-max(e.gone, e.spent), float64(c.cost)
	if e.Bucket {
		left = e.whole - e.gone + crumb
	}
	item.left, item.isSpent = int64(max(left, 0)), refused && left < cost
	switch {
	case !e.Bucket:
		if item.at = max(now, e.Period.At(e.asOf-1).Start); refused {
			item.refillIn = e.asOf - now
		}
	case c.cost > c.most:
		item.refillIn = 60 * 60 * 1000
	case e.gone > crumb && e.flow > 0:
		item.refillIn = book.Time(min(max(cost-left, float64(item.left)+1-left)/e.flow+1, float64(longestRetry)))
	}
	return item
}

// settleStake is settleSubject for a global limit. The region collects an excess that it cannot pay from the others.
func (b *bank) settleStake(e *stakeEntry, h *Hold, isTimely bool) {
	switch more := float64(h.Cost - h.Units); {
	case more > 0:
		if b.spend(e, more); e.left < 0 {
			e.hold = h.Seconds
			b.askForStake(e, tuning.Owed, -e.left)
		}
	case isTimely && e.Bucket:
		b.spend(e, max(more, -e.gone))
	case isTimely:
		b.spend(e, more)
	}
}

// refundStake gives back units that a subject was charged at some time, by the bank's clock. A bucket gets only what it cannot have refilled since.
func (b *bank) refundStake(key subjectKey, at book.Time, units float64) {
	e, ok := b.stakeOf(key, b.time, false)
	switch {
	case !ok || e.stake == nil || at < e.term:
	case e.Bucket:
		b.spend(&e, -max(min(units-e.flow*float64(e.asOf-at+4*b.tolerance), e.gone), 0))
	case e.Period.At(at).End == e.asOf:
		b.spend(&e, -units)
	}
}
