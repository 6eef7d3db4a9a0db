package bank

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// This file is the bank's part in settlement. A settlement changes its accounts and leaves a stub (stubs.go) in the same flush,
// and is answered once the backups have that. So an heir has both or neither, and each ticket takes effect once.

type settlements struct {
	settling    [MaxSettling]Settlement // room to work in, like the next two
	subjectKeys []subjectKey
	entries     []entry // of the holds of one settlement

	settled      []uint32 // the accounts that the settlements being read have touched
	adjusted     []uint32 // since the last flush (adjustments.go)
	crowd        crowd
	subjectHolds []subjectHolds
	collecting   // tabs.go
}

// A crowd spares flushes, each of which wakes three processes: while settlements come in numbers, they wait crowdWaits for others.
// But if none follows in that time, their callers are waiting for these answers, as a pool of connections does.
// Only the beat ends such a wait, so the next is put off, and for longer each time that it goes the same way.
type crowd struct {
	size, lastSize  int // since the last flush, and in that one
	grewAt          time.Duration
	resumes, putOff time.Duration
}

const crowded, crowdWaits, leastPutOff, mostPutOff = 8, 5 * time.Millisecond, 250 * time.Millisecond, 30 * time.Second

func (c *crowd) flushed(awake time.Duration) {
	if c.size > 0 && awake-c.grewAt >= crowdWaits && awake >= c.resumes {
		if awake-c.resumes > leastPutOff {
			c.putOff = 0
		}
		c.putOff = min(max(4*c.putOff, leastPutOff), mostPutOff)
		c.resumes = awake + c.putOff
	}
	c.size, c.lastSize = 0, c.size
}

// flushTickets comes before the rows of a flush.
func (b *bank) flushTickets(m *draft) {
	b.crowd.flushed(b.awake)
	b.flushAdjustments(m)
	b.stubs.flush(m)
	b.openCalls.flush(m)
}

// takeSettling reads and answers a Settling.
func (b *bank) takeSettling(g *guest, c *coder) {
	var head settlingHead
	var records []byte
	head.code(c, &records)
	all, ok := b.readSettlements(records)
	if !ok || c.failed {
		c.fail()
		return
	}
	var outcomes Outcomes
	now := max(b.time, min(head.at, b.time+TicketLasts))
	b.crowd.size, b.crowd.grewAt = b.crowd.size+len(all), b.awake
	for i := range all {
		switch s, bit := &all[i], uint64(1)<<i; {
		case s.Epoch != uint32(b.book.Epoch()) || s.Line < b.line:
			outcomes.Old |= bit
		case b.time == 0 || s.Line > b.line || s.Tenure > b.tenure || s.At > b.reach()+mostAhead: // this bank has been replaced, or a clock is wrong
			outcomes.Failed |= bit
		case now-s.At > TicketLasts:
			outcomes.Old |= bit
		case b.stubs.has(s.ID, s.At):
		case b.canSettle(s) && b.stubs.add(s.ID, s.At):
			outcomes.First |= bit
			b.settleHolds(s, now)
		default:
			outcomes.Failed |= bit
		}
	}
	outcomes.First = b.stubs.noteFirsts(g.ID, &head, outcomes.First, b.time)
	outcomes.Old, outcomes.Failed = outcomes.Old&^outcomes.First, outcomes.Failed&^outcomes.First
	b.tellSettled(g)
	number(g.later.add(settledKind), &head.serial)
	outcomes.code(&g.later.coder)
	b.isHurried = b.isHurried || b.crowd.lastSize < crowded || b.awake < b.crowd.resumes || b.awake-b.flushedAt >= crowdWaits
}

// readSettlements starts to fetch what they will touch. The result is good until it is next called.
func (b *bank) readSettlements(records []byte) (all []Settlement, ok bool) {
	c, n := reader(records), 0
	b.accounts, b.subjectKeys = b.accounts[:0], b.subjectKeys[:0]
	for ; len(c.b) > 0 && n < MaxSettling; n++ {
		s := &b.settling[n]
		s.code(&c)
		for i := range s.Holds {
			if h := &s.Holds[i]; h.PerSubject {
				b.subjectKeys = append(b.subjectKeys, subjectKey{h.Account, h.Subject})
			} else {
				b.accounts = append(b.accounts, h.Account)
			}
		}
	}
	b.fetchSubjects(b.subjectKeys)
	b.fetch(b.accounts)
	b.fetches = b.fetches[:0]
	for _, id := range b.accounts {
		b.fetches = append(b.fetches, prefetch.At(b.tabs.find(id)))
	}
	prefetch.EachToWrite(b.fetches, lines[tab]())
	return b.settling[:n], !c.failed && len(c.b) == 0
}

// forgetTickets drops the stubs and the places that have ended by some time.
func (v *vault) forgetTickets(t book.Time) {
	v.stubs.forget(t)
	v.openCalls.expire(t)
}

// accountOf returns nil if a hold's account has gone since.
func (b *bank) accountOf(h *Hold) *book.Account {
	if a := b.book.Account(h.Account); a != nil && a.Created == h.Created && a.PerSubject == h.PerSubject {
		return a
	}
	return nil
}

// canSettle reports whether the bank can change all of a settlement's accounts now, and notes their entries.
func (b *bank) canSettle(s *Settlement) bool {
	b.entries = slices.Grow(b.entries[:0], len(s.Holds))[:len(s.Holds)]
	for i := range s.Holds {
		h, ok := &s.Holds[i], true
		switch a := b.accountOf(h); {
		case a == nil:
			ok = h.Created <= b.book.Latest() // or else the book has yet to hear of it
		case a.Period == book.Open:
		case a.PerSubject:
			_, ok = b.countOf(h)
		default:
			b.entries[i], ok = b.entry(h.Account)
		}
		if !ok {
			return false
		}
	}
	return true
}

func (b *bank) settleHolds(s *Settlement, now book.Time) {
	for i := range s.Holds {
		h := &s.Holds[i]
		h.Units, h.Cost = min(h.Units, mostUnits), min(h.Cost, mostUnits)
		isTimely := now <= holdEnds(s.At, h.Seconds)
		switch a := b.accountOf(h); {
		case a == nil:
		case a.Period == book.Open:
			b.openCalls.add(openPlace(h.Account, h.Subject, s.At, h.Seconds), -1)
		case a.PerSubject:
			b.settleSubject(h, isTimely)
		default:
			b.settleTab(b.entries[i], h, s.At, isTimely)
		}
	}
}

func holdEnds(at book.Time, seconds uint16) book.Time { return at + 1000*book.Time(seconds) }

func (b *bank) countOf(h *Hold) (count, bool) {
	return b.priceSubject(&hopItem{account: h.Account, perSubject: true, subject: h.Subject, limit: math.MaxInt64})
}

// settleSubject changes a subject's debt. An excess counts in the present window, whichever one has paid the estimate.
func (b *bank) settleSubject(h *Hold, isTimely bool) {
	c, _ := b.countOf(h)
	isTimely = isTimely && (c.account.Bucket || c.account.Period.At(b.time).End == h.Lot)
	if holds := b.holdsOf(h.Account, h.Subject); isTimely && holds.open > 0 {
		holds.open--
	}
	switch {
	case c.account.Global:
		if c.stake.stake != nil {
			b.settleStake(&c.stake, h, isTimely)
		}
		return
	case h.Cost > h.Units:
		place, hasRoom := c.debts.MakeRoom(c.place, h.Subject, false)
		if !hasRoom {
			return // a subject that has no row is refused anyway
		}
		c.debt = min(c.debt+product(h.Cost-h.Units, fine(c.account)), mostDebt)
		c.debts.Set(place, h.Subject, c.debt)
	case h.Cost < h.Units && isTimely:
		c.debt = c.debts.Lower(h.Subject, product(h.Units-h.Cost, fine(c.account)))
	default:
		return
	}
	b.touchSubject(c.subjects, h.Subject, c.debt)
}

// subjectHolds are those of the subjects that share a hash. They only keep a subject from being told that its limit is reached.
type subjectHolds struct {
	open  int
	until book.Time
}

const subjectHoldsBits = 17

func (b *bank) holdsOf(account uint32, subject uint64) *subjectHolds {
	if b.subjectHolds == nil {
		b.subjectHolds = make([]subjectHolds, 1<<subjectHoldsBits)
	}
	holds := &b.subjectHolds[(subject^uint64(account)<<32^uint64(account))*0x9e3779b97f4a7c15>>(64-subjectHoldsBits)]
	if holds.until < b.time {
		holds.open = 0
	}
	return holds
}

// noteSubjectHold is called for a subject's item that has a hold, with its answer.
func (b *bank) noteSubjectHold(h *hop, item *hopItem, isPaid bool, answer *receiptItem) {
	holds := b.holdsOf(item.account, item.subject)
	if isPaid {
		holds.open, holds.until = holds.open+1, max(holds.until, holdEnds(h.at, item.hold))
	}
	answer.isSpent = answer.isSpent && b.isFinal(subjectKey{item.account, item.subject}, item.hold)
}

// isFinal reports whether nothing that a subject has paid here can come back.
// Backups do not have the holds, so an heir cannot tell until the last bank's have ended.
func (b *bank) isFinal(who subjectKey, hold uint16) bool {
	isOpen := b.subjectHolds != nil && b.holdsOf(who.account, who.subject).open > 0
	return !isOpen && (hold == 0 || b.time > holdEnds(b.tookOver, hold))
}
