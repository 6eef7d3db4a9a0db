package bank

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// A hop costs several times as much as a call. So a bank that counts many subjects lets its gates pay for those that are far from
// their limits, and say so once a beat (chits.go). All gates together may have one slack of a subject that the backups do not know of.
//
//   - An allowance opens an account's subjects for 2 s. A permit renews a gate's part, once the backups have its last chits.
//   - A subject that has used half of its limit is closed, by its hash, before any gate is renewed. Its calls then hop, and its last
//     slack is sold only once every gate has answered that notice. So its whole limit still passes at once.
//   - A gate that is lost with a permit counts as a crash, after which every subject owes one slack.

type allowing struct {
	allowAbove  int // subjects in a heartbeat
	counted     int
	countedFrom time.Duration
	beat        book.Time
	isBusy      bool

	closures  []closure // by slotOf; nil until one is needed
	offers    draft     // allowances, which wait for the beat
	ways      int       // among how many gates a slack is divided
	waysRound uint64
	lostAt    book.Time
	chitsFrom book.Time // the bank has every chit from before this

	chits chits // room to work in
	keys  []subjectKey
}

type closure struct {
	until book.Time
	round uint64
}

// An offer is what a table has let gates do. Its amounts are in fine units.
type offer struct {
	most, rate        int64     // the terms by which its subjects are closed; zero if they are not
	since             book.Time // when that began
	segment, segments int       // the next to be looked through for those that were past half by then
	slack             int64
	until, renewAt    book.Time
}

// permitting is a guest's part.
type permitting struct {
	isJoined bool      // it has been sent the closures
	round    uint64    // that makes room for it
	until    book.Time // of its last permit
	sentAt   time.Duration
	serial   uint32 // of its last chits, like givenUp
	givenUp  book.Time
}

const (
	// defaultAllowAbove is 30,000 subjects a second. Below that, hops cost little, and every answer is exact.
	defaultAllowAbove = 3000
	// A permit ends within what the backups take a bank to have sold, and outlasts the dropping of one of those.
	permitLasts              = sellsAhead - 200
	allowanceLasts book.Time = 2000
	// A gate whose clock is far behind may keep its last permit for longer than this, and is then taken to be lost.
	permitReturnsIn = 2 * time.Second
)

func (g *guest) mayHaveChits() bool { return g.permit.until > g.permit.givenUp }

// guard closes a subject that a count would take past half, and reports whether it must wait for the gates.
func (b *bank) guard(c *count) (waits bool) {
	debt := c.debt + c.cost
	if c.offer.most == 0 || debt <= c.offer.most/2 && debt+c.owed+c.offer.slack <= c.most {
		return false
	}
	closed := b.closeSubject(c.subjects, c.account, c.subject, debt)
	return debt+c.owed+c.offer.slack > c.most && b.chitsFrom <= c.offer.until && !b.hasHeard(closed.round)
}

// closeSubject has a subject hop until its window ends, or until its bucket is half full again.
func (b *bank) closeSubject(s *subjects, a *book.Account, subject uint64, debt int64) *closure {
	if !a.Bucket {
		end := a.Period.At(book.Time(s.asOf / 1000)).End
		return b.closeSlot(subjectKey{s.id, subject}, end, end)
	}
	refills := book.Time(min(max(debt+s.owed-s.offer.most/2, 0)/max(s.offer.rate, 1)/1000, int64(longestRetry))) + 2*b.tolerance + 1
	return b.closeSlot(subjectKey{s.id, subject}, b.time+refills, b.time+2*refills+1000)
}

// closeSlot closes a subject's slot for a while, unless that lasts for as long as is needed.
func (b *bank) closeSlot(key subjectKey, needed, until book.Time) *closure {
	if b.closures == nil {
		b.closures = make([]closure, slots)
	}
	slot := slotOf(key)
	c := &b.closures[slot]
	if c.until < needed {
		if *c = (closure{until: until}); b.ways > 0 {
			c.round, b.next.accounts = b.lastNotice+1, append(b.next.accounts, key.account)
			codeClosure(b.written.add(closureKind), &slot, &until)
		}
	}
	return c
}

// allow is called for each subject that is charged. It takes a step towards the account's next allowance.
func (b *bank) allow(c *count) {
	o := &c.offer
	if b.counted++; b.ways == 0 || b.time < o.renewAt {
		return
	}
	r, ok := b.subjectTerms(c.id, b.time)
	most, slack := product(either(c.account.Bucket, r.Burst, r.Limit), fine(c.account)), product(c.slack, fine(c.account))
	until := min(b.time+allowanceLasts, b.book.Horizon(), r.Until-1)
	isOrdinary := c.account.Bucket || !b.book.IsClosed(c.id, c.account.Period.At(until)) && !b.book.IsClosed(c.id, c.account.Period.At(b.time+allowanceLasts/2))
	if !ok || r.HasRivals() || !isOrdinary || c.isUnknown || c.slack < int64(b.ways) || c.owed+slack > most/2 {
		o.renewAt = b.time + allowanceLasts/8
		return
	}
	if o.most != most || o.rate != r.Limit {
		if b.chitsFrom <= o.until {
			return // gates may have chits by the old terms
		}
		*o = offer{most: most, rate: r.Limit, since: b.time, slack: slack}
	}
	if segments := c.debts.Segments(); o.segments != segments && (o.segments == 0 || o.segment < o.segments) {
		o.segment, o.segments = 0, segments
	}
	if o.segment < o.segments && c.debts.Highest() > most/2 {
		c.debts.Each(o.segment, func(subject uint64, debt int64) {
			if debt > most/2 {
				b.closeSubject(c.subjects, c.account, subject, debt)
			}
		})
		o.segment++
		return
	}
	o.segment, o.until, o.renewAt = o.segments, until, b.time+(until-b.time)/2+1
	a := allowance{account: c.id, limit: r.Limit, most: most / fine(c.account), slack: c.slack, from: o.since, until: until, period: c.account.Period, bucket: c.account.Bucket}
	a.code(b.offers.about(c.account, allowanceKind))
}

// takeChits counts the calls that a gate has paid for by allowances.
func (b *bank) takeChits(g *guest, all *chits) {
	if g.permit.serial, g.permit.givenUp = all.serial, all.givenUp; !g.noticed {
		return
	}
	b.keys = b.keys[:0]
	for _, chit := range all.list {
		b.keys = append(b.keys, chit.subjectKey)
	}
	b.fetchSubjects(b.keys)
	for _, chit := range all.list {
		c, ok := b.findSubject(&hopItem{account: chit.account, subject: chit.subject, cost: float64(chit.cost), limit: mostDebt})
		switch {
		case !ok:
			b.loseChits(g)
		case !c.account.Bucket && micros(chit.at)*1000 < c.asOf: // its window is over, but not by the gate's clock
			end := c.account.Period.At(chit.at).End
			b.closeSlot(chit.subjectKey, end, end)
		default:
			b.guard(&c)
			place, hasRoom := c.debts.MakeRoom(c.place, c.subject, false)
			if !hasRoom {
				place, _ = c.debts.MakeRoom(c.place, c.subject, true)
				c.offer.renewAt = b.time + 5*allowanceLasts
			}
			c.place = place
			b.chargeSubject(&c, true)
		}
	}
}

// loseChits is for a gate whose chits may never be counted.
func (b *bank) loseChits(g *guest) {
	if g.mayHaveChits() {
		b.noteCrash(max(g.permit.until+2*b.tolerance, b.lastCrash()+1))
		g.permit, b.lostAt, b.wantsFlush = permitting{serial: g.permit.serial}, b.time, true
	}
}

func (v *vault) noteCrash(until book.Time) {
	v.crashes = append(v.crashes[max(len(v.crashes)+1-mostCrashes, 0):], until)
}

// isPermitsDue reports whether a beat has begun, or the bank has just become busy. It does not wait for a tick, which a flood of hops makes late.
func (b *bank) isPermitsDue() bool {
	wasBusy, beat, isWeighed := b.isBusy, b.time/tuning.MailEvery, b.awake-b.countedFrom >= heartbeat
	if b.isBusy = b.counted >= b.allowAbove || b.isBusy && (!isWeighed || b.counted > b.allowAbove/4); isWeighed {
		b.counted, b.countedFrom = 0, b.awake
	}
	isDue := b.isBusy != wasBusy || beat != b.beat || isWeighed
	b.beat = beat
	return isDue && b.time != 0
}

// tendPermits lets gates come and go only once the allowances from before the last loss have ended, so that no more than a slack can be lost under one.
func (b *bank) tendPermits() {
	if !b.isPermitsDue() {
		return
	}
	wants := func(g *guest) bool { return b.isBusy && !b.isQuiet && b.wantsSeat(g) && b.seatOf(g.ID) != nil }
	ways := 0
	b.chitsFrom = b.time
	for _, g := range b.guests {
		if b.awake-g.heardAt >= unseatAfter || b.awake-g.permit.sentAt > permitReturnsIn {
			b.loseChits(g)
		}
		if g.mayHaveChits() {
			b.chitsFrom = min(b.chitsFrom, g.acked.at)
		} else if !wants(g) {
			g.permit.isJoined = false
			continue
		}
		ways++
	}
	isCalm := b.time > b.lostAt+allowanceLasts
	if ways != b.ways && isCalm {
		if b.ways, b.waysRound = ways, 0; b.hasPermits { // which are yet to shrink
			b.waysRound = b.lastNotice + 1
		}
		number(b.written.add(waysKind), &ways)
	}
	b.written.join(&b.offers)
	b.offers.reset()
	if b.ways > 0 {
		b.sendNotices() // closures come before the permits
	}
	for _, g := range b.guests {
		if p := &g.permit; wants(g) && !p.isJoined && isCalm {
			p.isJoined, p.round = true, b.waysRound
			b.repeatClosures(g)
		}
		if p := &g.permit; wants(g) && p.isJoined && b.hasHeard(p.round) {
			p.until, p.sentAt = min(b.time+permitLasts, b.book.Horizon()), b.awake
			(&permit{b.time, p.until, p.serial}).code(g.later.add(permitKind))
			b.isHurried = true
		}
	}
	b.hasPermits = slices.ContainsFunc(b.guests, (*guest).mayHaveChits)
}

func (b *bank) repeatClosures(g *guest) {
	number(g.later.add(waysKind), &b.ways)
	for slot := range uint32(len(b.closures)) {
		if until := b.closures[slot].until; until > b.time-allowanceLasts {
			if codeClosure(g.later.add(closureKind), &slot, &until); g.later.full() {
				b.hold(g)
			}
		}
	}
}
