package bank

import (
	"math"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// A region that is running out of a subject's limit asks all the others, and each gives what tuning says. Gifts travel as a tenant's do (mail.go).

// A stakeAsk may be lost.
type stakeAsk struct {
	subjectKey
	tuning.StakeAsk
	gone float64
	hold uint16
}

func (k *subjectKey) code(c *coder) {
	number(c, &k.account)
	c.word(&k.subject)
}

func (a *stakeAsk) code(c *coder) {
	a.subjectKey.code(c)
	number(c, &a.Need)
	c.units(&a.Cost)
	c.estimate(&a.Has)
	c.estimate(&a.Use)
	c.units(&a.gone)
	number(c, &a.hold)
}

// A stakeGift passes a share for the rest of its term, with the units that it has left.
type stakeGift struct {
	subjectKey
	term, asOf                book.Time // as in the giver's stake, like whole and gone
	share, units, whole, gone float64
	spent                     float64 // that the receiver now answers for
}

func (g *stakeGift) code(c *coder) {
	g.subjectKey.code(c)
	number(c, &g.term)
	number(c, &g.asOf)
	for _, units := range [...]*float64{&g.share, &g.units, &g.whole, &g.gone, &g.spent} {
		c.units(units)
	}
}

// mostLoose bounds the bytes of asks in one letter. Those that do not fit are made again, if their subjects call again.
const mostLoose = 256 << 10

// has returns what regions divide when one asks.
func (e *stakeEntry) has() float64 {
	if e.lasts() {
		return max(e.left, 0)
	}
	return e.held()
}

// tendStake is called once a call has its answer, and asks for more if the next may lack it.
func (b *bank) tendStake(c *count, answer receiptItem, again bool) {
	e := &c.stake
	if e.stake == nil || c.isUnknown || c.cost == 0 || c.cost > c.most {
		return
	} else if !again {
		e.Observe(b.time, float64(c.cost))
	}
	s := tuning.Stake{
		Now: b.time, Cost: float64(c.cost) + c.withheld() + max(-e.left, 0), Base: e.base, Held: e.held(), Left: e.left, Spent: e.spent, EndsIn: e.asOf - b.time,
		IsRefused: answer.refused, IsReached: answer.isSpent && e.lasts(),
	}
	if e.Bucket {
		s.Spent, s.Flow, s.EndsIn = e.Use(b.time), e.flow*s.Held/max(e.whole, crumb), book.Never
	}
	hasAll := s.Held+crumb >= e.whole
	if e.lasts() {
		hasAll = !s.IsRefused && e.left+max(e.gone, e.spent) >= e.whole
	}
	if hasAll {
		return
	}
	if need := e.Ask(&s); need != tuning.NoNeed {
		b.askForStake(e, need, s.Cost)
	}
}

func (b *bank) askForStake(e *stakeEntry, need tuning.Urgency, cost float64) {
	ask := stakeAsk{e.subjectKey, tuning.StakeAsk{Need: need, Cost: cost, Has: e.has(), Use: e.Use(b.time)}, max(e.gone, e.spent), e.hold}
	for region := range b.routes {
		if loose := &b.routes[region].loose; b.peers[region].line != 0 && len(loose.b) < mostLoose {
			ask.code(loose.about(e.Account, stakeAskKind))
		}
	}
}

func (b *bank) takeStakeAsk(from int, a *stakeAsk) {
	if !b.mayGive(from) {
		return
	}
	e, ok := b.stakeOf(a.subjectKey, b.time, false)
	if !ok || e.stake == nil || e.inDoubt {
		return
	}
	e.hold = a.hold
	isFinal, spare := b.isFinal(e.subjectKey, e.hold), upTo(e.has()-e.Keeps(b.time, e.has(), &a.StakeAsk), e.has())
	g := stakeGift{share: min(spare, e.held()), units: spare}
	if !e.Bucket {
		g.share, g.units = math.Floor(g.share), math.Floor(g.units)
	}
	if !e.lasts() {
		g.units = max(e.left-(e.held()-g.share), 0)
	}
	// If two regions that refuse calls each passed what they have spent to the other, neither would ever have the sum.
	if a.Need == tuning.Dry && !e.Bucket && isFinal && (from < b.region || !e.IsAsking(b.time)) {
		g.spent = max(e.spent, 0)
	}
	if g.share+g.units+g.spent > 0 || e.lasts() && isFinal && max(e.gone, e.spent) > a.gone {
		b.giveStake(from, &e, g)
	}
}

// giveStake sends a gift whose amounts are set.
func (b *bank) giveStake(to int, e *stakeEntry, g stakeGift) {
	e.gone = max(e.gone, e.spent)
	g.subjectKey, g.term, g.asOf, g.whole = e.subjectKey, e.term, e.asOf, e.whole
	if b.isFinal(e.subjectKey, e.hold) { // the receiver would never hear of a refund
		g.gone = e.gone
	}
	e.traded, e.left, e.spent = e.traded-g.share, e.left-g.units, e.spent-g.spent
	r := &b.routes[to]
	if r.gifts.empty() {
		r.begunAt = b.time
	}
	g.code(r.gifts.about(e.Account, stakeGiftKind))
	b.touchStake(e)
	b.wantsFlush = true
}

// prepareStake is prepare for a subject.
func (b *bank) prepareStake(g *stakeGift) (e stakeEntry, ok bool) {
	a, at := b.book.Account(g.account), b.time
	if a == nil || !a.Global {
		return e, true
	} else if a.Bucket && g.asOf > b.reach()+mostAhead {
		return e, false
	} else if a.Bucket {
		at = max(at, g.asOf) // or else both regions would fill the share for the time between their clocks
	}
	if e, ok = b.stakeOf(g.subjectKey, at, true); ok && g.term < e.term {
		return stakeEntry{}, true
	}
	return e, ok && g.term == e.term && g.asOf <= e.asOf
}

func (b *bank) takeStakeGift(g *stakeGift) {
	e, _ := b.prepareStake(g)
	if e.stake == nil {
		return
	}
	if !e.Bucket && g.whole > e.whole { // the giver's book has a raise that this one lacks
		r, _ := b.book.SubjectOpening(e.account, e.Period.At(e.asOf-1))
		b.raiseStake(&e, &r, g.whole)
	}
	share := max(min(g.share, e.whole-e.held()), 0)
	switch e.traded += share; {
	case e.Bucket:
		e.left += min(g.units, share)
	case g.asOf < e.asOf: // the giver has opened this window without the share
		e.left += share
	default:
		e.left, e.spent = min(e.left+g.units, e.whole), e.spent+g.spent
		e.gone = min(max(e.gone, g.gone, e.spent), e.whole-e.left) // a refund may have made it too high
	}
	if b.touchStake(&e); g.share+g.units > 0 {
		e.Received()
	}
}

// passOn sends what a stake has beyond its base to the next region that is dealt. So it goes round until it finds those that have given it.
func (b *bank) passOn(e *stakeEntry) {
	deal := b.book.DealAt(b.time)
	for i := 1; i < book.MaxRegions; i++ {
		if to := (b.region + i) % book.MaxRegions; deal.Lines[to] != 0 {
			if b.mayGive(to) {
				b.giveStake(to, e, stakeGift{share: e.traded, units: min(e.traded, e.left)})
			}
			return
		}
	}
}
