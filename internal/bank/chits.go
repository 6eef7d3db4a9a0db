package bank

import (
	"slices"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// This file answers for subjects at a gate, with no hop. It pays by the bank's allowances (allowances.go), and refuses
// a subject that the bank keeps refusing.

// An allowance lets gates pay for any subject of an account that is not closed.
type allowance struct {
	account            uint32
	period             book.Period
	bucket             bool
	limit, most, slack int64 // most is the burst or the limit
	from, until        book.Time
}

func (a *allowance) code(c *coder) {
	number(c, &a.account)
	number(c, &a.period)
	c.flags(&a.bucket)
	for _, n := range [...]*int64{&a.limit, &a.most, &a.slack, (*int64)(&a.from), (*int64)(&a.until)} {
		number(c, n)
	}
}

// A permit lets one gate use the allowances.
type permit struct {
	at, until book.Time // at is the bank's time
	serial    uint32    // of the last chits that the backups have
}

func (p *permit) code(c *coder) {
	number(c, &p.at)
	number(c, &p.until)
	number(c, &p.serial)
}

func codeClosure(c *coder, slot *uint32, until *book.Time) {
	number(c, slot)
	number(c, until)
}

// A chit is what a call has cost a subject.
type chit struct {
	subjectKey
	cost int64
	at   book.Time
}

type chits struct {
	serial  uint32
	givenUp book.Time // the gate makes no more under a permit that ends by then
	list    []chit
}

// chitsTogether make about half of a full message.
const chitsTogether = 256

func (all *chits) code(c *coder) {
	number(c, &all.serial)
	number(c, &all.givenUp)
	length(c, &all.list, chitsTogether)
	for i := range all.list {
		chit := &all.list[i]
		chit.subjectKey.code(c)
		number(c, &chit.cost)
		number(c, &chit.at)
	}
}

// Subjects share so many slots, at a gate and at its bank. Those that share one hop sooner than they need to.
const slotBits, slots = 16, 1 << 16

func slotOf(k subjectKey) uint32 { return uint32(k.hash() >> (64 - slotBits)) }

func (k subjectKey) hash() uint64 {
	return (k.subject ^ uint64(k.account)<<32 ^ uint64(k.account)) * 0x9e3779b97f4a7c15
}

// permitted is a purse's part. It is emptied when a session ends.
type permitted struct {
	allowances sparse[allowance]
	slots      []slot // nil until it is needed
	permit     permit
	ways       int
	chits      chits // its serial is that of the last that were sent
}

type slot struct {
	unbacked
	closedUntil book.Time
}

func (p *permitted) slot(i uint32) *slot {
	if p.slots == nil {
		p.slots = make([]slot, slots)
	}
	return &p.slots[i%slots]
}

// fetchSlots starts to bring what covers will read into the cache.
func (p *purse) fetchSlots(charges []*Charge) {
	if p.permit.until <= p.chits.givenUp {
		return
	}
	p.fetches = p.fetches[:0]
	for _, ch := range charges {
		for i := range ch.Items {
			if item := &ch.Items[i]; item.PerSubject {
				p.fetches = append(p.fetches, prefetch.At(p.slot(slotOf(subjectKey{item.Account, item.Subject}))), prefetch.At(p.allowances.find(item.Account)))
			}
		}
	}
	prefetch.EachToWrite(p.fetches, 1)
}

// covers reports whether an allowance can pay for a subject's item, and describes it if so. The units are kept for it even if it is not paid.
func (p *purse) covers(item *Item, t book.Time) bool {
	const mostLag = allowanceLasts / 4 // of the gate's clock behind its bank's
	a, now := p.allowances.find(item.Account), max(p.latest, p.permit.at)
	if a == nil || p.permit.until <= p.chits.givenUp || item.Hold != 0 || item.Limit != a.limit {
		return false
	} else if t < max(a.from, p.permit.at-mostLag) || max(t, now) > min(a.until, p.permit.until) {
		return false
	}
	if item.Window, item.Period, item.RefillIn = a.period.At(t), 0, 0; a.bucket {
		item.Window, item.Period, item.RefillIn = book.Period(1).At(t), a.period, 1
	} else if item.Window.Start > p.permit.at { // the bank may not have opened it
		return false
	}
	s, part := p.slot(slotOf(subjectKey{item.Account, item.Subject})), float32(item.Cost)/(float32(a.slack/int64(max(p.ways, 1)))+0.5)
	if t < s.closedUntil || s.since(p.permit.serial, p.chits.serial+1)+part > 1 {
		return false
	}
	s.newer, item.Remaining = s.newer+part, a.most-item.Cost
	return true
}

// tendChits gives up a permit that has ended, or that a gate which is stopping has no use for. It reports whether the bank should be told of anything.
func (t *teller) tendChits(now book.Time) (isNews bool) {
	if isNews = t.permit.until > t.chits.givenUp && (now > t.permit.until || t.departure != staying); isNews {
		t.chits.givenUp = t.permit.until
	}
	return isNews || len(t.chits.list) > 0
}

// sendChits comes before each ack, so that the bank has every chit from before that.
func (t *teller) sendChits() {
	if t.permit.until == 0 {
		return
	}
	for some := range slices.Chunk(t.chits.list, chitsTogether) {
		(&chits{serial: t.chits.serial, list: some}).code(t.out.add(chitsKind))
	}
	t.chits.serial, t.chits.list = t.chits.serial+1, t.chits.list[:0]
	t.chits.code(t.out.add(chitsKind))
}

// takePermission reads any of the records that this file has from a bank.
func (t *teller) takePermission(k kind, c *coder) {
	switch k {
	case allowanceKind:
		var a allowance
		if a.code(c); t.book.Account(a.account) != nil && a.period != 0 {
			*t.allowances.at(a.account) = a
		}
	case closureKind:
		var slot uint32
		var until book.Time
		codeClosure(c, &slot, &until)
		t.slot(slot).closedUntil = max(t.slot(slot).closedUntil, until)
	case waysKind:
		number(c, &t.ways)
	case permitKind:
		t.permit.code(c)
	}
}

// A rebuff is the bank's last word on a subject that has reached its limit. A gate repeats it to a flood, and to no other caller.
type rebuff struct {
	subjectKey
	limit, cost int64
	answer      receiptItem
	at          book.Time
	times       int // in a row, each soon after the last
}

const (
	rebuffs, rebuffLasts = 1 << 10, book.Time(50)
	floodAfter           = 4
)

func (p *purse) noteRebuff(item *Item, answer receiptItem, now book.Time) {
	if !answer.isSpent || item.Shadow || item.Hold != 0 {
		return
	}
	key := subjectKey{item.Account, item.Subject}
	r := p.rebuffs.at(slotOf(key) % rebuffs)
	if r.subjectKey != key || now-r.at > 2*rebuffLasts {
		r.times = 0
	}
	*r = rebuff{key, item.Limit, item.Cost, answer, now, r.times + 1}
}

// isRebuffed refuses an item, if the bank has just refused many like it.
func (p *purse) isRebuffed(item *Item, t book.Time) bool {
	key := subjectKey{item.Account, item.Subject}
	r := p.rebuffs.find(slotOf(key) % rebuffs)
	if r == nil || r.subjectKey != key || r.times < floodAfter || item.Shadow || item.Limit != r.limit || item.Cost != r.cost {
		return false
	}
	age := t - r.at
	if age < 0 || age >= min(rebuffLasts, r.answer.refillIn-2*p.tolerance) {
		return false
	}
	p.describeSubject(item, r.answer)
	item.RefillIn -= age
	return true
}
