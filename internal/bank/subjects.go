package bank

import (
	"math"
	"math/bits"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/debts"
)

// A limit that each subject has for itself, in each region, is not divided: its calls hop (but see allowances.go), and the bank keeps each subject's debt.
// In a window that is what the subject has spent, and in a bucket what it lacks of being full.
//
// A charge need not wait for the backups while its subject has only a little, the slack, that they lack.
// So after a crash every subject owes one slack more, and nobody is shut out.

// micros are microseconds of wall time.
type micros int64

// subjects are the debts of one account's subjects. A bucket's are in units so fine that a microsecond refills a whole number of them.
type subjects struct {
	id      uint32
	created uint64
	debts   debts.Table
	tableState
	flushed tableState // as the backups have it
	isDirty bool
	offer   offer // allowances.go
}

// A tableState is what all the subjects of an account have in common.
type tableState struct {
	asOf micros
	paid uint64 // how much every debt has been lowered by, ever; it wraps round
	// Every subject owes this much beside its debt. None of it is refilled before owedUntil.
	owed      int64
	owedUntil book.Time
	crash     book.Time // the latest that is in owed
	reopened  book.Time // the latest reopening that has been acted on
}

type counting struct {
	micros        micros // the bank's time
	dirtySubjects []*subjects
	changes       []change // subjectcopies.go
	nextToTidy    uint32
	tookOver      book.Time  // zero if the line began with this bank
	unbacked      []unbacked // by a hash of the account and the subject; nil until it is needed
}

// unbacked is how much of their slack some subjects have used that the backups may lack.
type unbacked struct {
	older, newer           float32
	olderFlush, newerFlush uint32
}

const (
	unbackedBits = 17
	// mostCrashes is how many a line remembers. So many in one window would have taken all of it.
	mostCrashes = 64
	// mostDebt is above any burst in fine units, and a few of it can be added without overflow.
	mostDebt = 1 << 60
)

// slack returns how many units of a subject's the backups may lack: two seconds' worth, but from a 64th to a quarter of the limit.
func slack(a *book.Account, r *book.Regime) int64 {
	most := r.Limit
	if a.Bucket {
		most = r.Burst
	}
	return max(min(2*r.Limit/int64(a.Period), most/4), (most+mostCrashes-1)/mostCrashes-1)
}

// fine returns how many units of a debt make one of the operator's.
func fine(a *book.Account) int64 {
	if a.Bucket {
		return int64(a.Period) * 1e6
	}
	return 1
}

// product multiplies two numbers that are not negative, up to mostDebt.
func product(a, b int64) int64 {
	if high, low := bits.Mul64(uint64(a), uint64(b)); high == 0 && low < mostDebt {
		return int64(low)
	}
	return mostDebt
}

func (v *vault) subjectsOf(id uint32, created uint64) *subjects {
	s := v.subjects.at(id)
	if *s != nil && (*s).created != created {
		(*s).debts.Free()
		*s = nil
	}
	if *s == nil {
		*s = &subjects{id: id, created: created, debts: debts.New(v.memory), flushed: tableState{asOf: -1}}
	}
	return *s
}

func (s *subjects) forgive(units int64) {
	units = min(units, s.debts.Highest())
	s.debts.Forgive(units)
	s.paid += uint64(units)
}

// counts reports whether the line may count subjects now. Only one of a region's lines is dealt at any time.
func (b *bank) counts(r *book.Regime) bool {
	if r.Deal.Lines[b.region] != b.line {
		return false
	}
	if b.countsFrom == 0 {
		b.countsFrom = max(r.Deal.From, 1)
	}
	return true
}

// mayHaveBeenCounted reports whether an account's subjects may have been charged before the line began to count.
func (b *bank) mayHaveBeenCounted(a *book.Account) bool {
	return b.followsALine && a.Born < b.countsFrom || a.Born == 0 && b.book.FollowsAnEpoch()
}

// crashSlack returns the most that a bank which crashed can have let a subject spend unknown to its backups.
func (b *bank) crashSlack(id uint32, a *book.Account, crash book.Time) (most int64, ok bool) {
	for t := crash - sellsAhead - 4*b.tolerance; t <= crash; {
		r, ok := b.book.RegimeAt(id, t)
		if !ok {
			return 0, false
		}
		most, t = max(most, slack(a, &r)), r.Until
	}
	return product(most, fine(a)), true
}

// enterWindow forgives the debts of any earlier window.
func (b *bank) enterWindow(s *subjects, a *book.Account, w book.Window) {
	if s.asOf < micros(w.Start)*1000 {
		s.forgive(math.MaxInt64)
		s.asOf, s.owed, s.crash = micros(w.Start)*1000, 0, w.Start-1
		if b.isShut(s, a, w) {
			s.owed = mostDebt
		}
	}
}

// openSubjects brings a window's debts up to the bank's time.
func (b *bank) openSubjects(s *subjects, a *book.Account) bool {
	w := a.Period.At(b.time)
	b.enterWindow(s, a, w)
	b.reopenSubjects(s, a, w)
	for _, crash := range b.crashes {
		if crash > s.crash && crash >= a.Born {
			slack, ok := b.crashSlack(s.id, a, crash)
			if !ok {
				return false
			}
			s.owed, s.crash = min(s.owed+slack, mostDebt), crash
		}
	}
	return true
}

// mostOwed returns what a subject of a bucket could lack when the line began to count. After a lowering, that is more than the burst.
func (b *bank) mostOwed(id uint32, a *book.Account) (owed int64, ok bool) {
	for t := a.Born; ; {
		r, ok := b.book.RegimeAt(id, t)
		if !ok {
			return 0, false
		}
		refill := product(int64(max(min(r.Until, b.countsFrom)-r.Since, 0))*1000, r.Limit)
		if owed, t = max(owed-refill, product(r.Burst, fine(a))), r.Until; t > b.countsFrom {
			return owed, true
		}
	}
}

// refillSubjects brings a bucket's debts up to the bank's time.
func (b *bank) refillSubjects(s *subjects, a *book.Account) bool {
	if s.asOf == 0 {
		if s.asOf = micros(max(a.Born, b.countsFrom)) * 1000; b.mayHaveBeenCounted(a) {
			var ok bool
			if s.owed, ok = b.mostOwed(s.id, a); !ok {
				s.asOf = 0
				return false
			}
		}
	}
	for _, crash := range b.crashes {
		if crash > s.crash && crash >= a.Born {
			slack, ok := b.crashSlack(s.id, a, crash)
			if !ok || !b.refillTo(s, min(micros(crash)*1000, b.micros)) {
				return false
			}
			s.owed, s.owedUntil, s.crash = min(s.owed+slack, mostDebt), crash, crash
		}
	}
	return b.refillTo(s, b.micros)
}

func (b *bank) refillTo(s *subjects, to micros) bool {
	for s.asOf < to && (s.owed > 0 || s.debts.Highest() > 0) {
		t := book.Time(s.asOf / 1000)
		r, ok := b.subjectTerms(s.id, t)
		if !ok {
			return false
		}
		until, rate := min(r.Until, book.Time(to/1000)+1), r.Limit
		switch {
		case r.Since > t && r.Since > b.book.Account(s.id).Born: // the rate is forgotten
			until, rate = min(until, r.Since), 0
		case t < b.tookOver:
			until = min(until, b.tookOver)
		case t < b.tookOver+2*b.tolerance: // the last bank's clock may have been behind this one's
			until, rate = min(until, b.tookOver+2*b.tolerance), 0
		}
		if t < s.owedUntil {
			until = min(until, s.owedUntil)
		}
		end := min(micros(until)*1000, to)
		gain := product(int64(end-s.asOf), rate)
		if t >= s.owedUntil {
			first := min(gain, s.owed)
			s.owed, gain = s.owed-first, gain-first
		}
		s.forgive(gain)
		s.asOf = end
	}
	s.asOf = max(s.asOf, to)
	return true
}

// A count is what one item of a hop asks of its subject.
type count struct {
	*subjects
	stake            stakeEntry // in place of that, for a global limit (stakes.go)
	account          *book.Account
	subject          uint64
	cost, debt, most int64 // in fine units; the debt does not include what every subject owes
	owed             int64 // which is this
	rate, slack      int64 // in the operator's
	place            debts.Place
	isFull           bool // the table has no room for a new subject
	awaitsGates      bool // they may have paid for what it would take
	isUnknown        bool // what was counted before a migration is missing
}

func (c *count) isShort() bool {
	return c.isFull || c.isUnknown || c.awaitsGates || c.debt+c.owed+c.cost > c.most
}

// priceSubject fails if the bank cannot count an item now.
func (b *bank) priceSubject(item *hopItem) (c count, ok bool) {
	a := b.book.Account(item.account)
	if a != nil && a.Global {
		return b.priceStake(item)
	}
	if c, ok = b.findSubject(item); ok && !c.isShort() {
		var hasRoom bool
		c.place, hasRoom = c.debts.MakeRoom(c.place, item.subject, false)
		c.isFull, c.awaitsGates = !hasRoom, b.guard(&c)
	}
	return c, ok
}

func (b *bank) findSubject(item *hopItem) (c count, ok bool) {
	a := b.book.Account(item.account)
	r, ok := b.subjectTerms(item.account, b.time)
	if !ok || !a.PerSubject || a.Global || !b.counts(&r) {
		return c, false
	}
	s := b.subjectsOf(item.account, a.Created)
	c = count{subjects: s, account: a, subject: item.subject, cost: product(int64(item.cost), fine(a)), rate: r.Limit, slack: slack(a, &r)}
	if a.Bucket {
		c.most, ok = product(r.Burst, fine(a)), b.refillSubjects(s, a)
	} else {
		c.most, ok = min(item.limit, mostDebt), b.openSubjects(s, a)
	}
	c.isUnknown = ok && b.lacksCarried(s, a, &r)
	c.owed = s.owed
	c.place, c.debt = s.debts.Find(item.subject)
	return c, ok
}

func (b *bank) unbackedOf(id uint32, subject uint64) *unbacked {
	if b.unbacked == nil {
		b.unbacked = make([]unbacked, 1<<unbackedBits)
	}
	return &b.unbacked[subjectKey{id, subject}.hash()>>(64-unbackedBits)]
}

// since returns how much has been used since one flush, and makes newer that of the next.
func (u *unbacked) since(backed, next uint32) float32 {
	isBacked := func(flush uint32) bool { return int32(flush-backed) <= 0 }
	if isBacked(u.olderFlush) {
		u.older = 0
	}
	if u.newerFlush != next {
		if !isBacked(u.newerFlush) {
			u.older, u.olderFlush = u.older+u.newer, u.newerFlush
		}
		u.newer, u.newerFlush = 0, next
	}
	return u.older + u.newer
}

// used returns what a count's subject has used of its slack, and what the count would add to that.
func (b *bank) used(c *count) (u *unbacked, part float32) {
	u = b.unbackedOf(c.id, c.subject)
	u.since(uint32(b.backed), uint32(b.flushed+1))
	return u, float32(c.cost/fine(c.account)) / (float32(c.slack) + 0.5)
}

// countWaits reports whether a count must wait for the backups.
func (b *bank) countWaits(c *count) bool {
	if c.account.Global {
		return true
	}
	u, part := b.used(c)
	return b.closing != open || b.time > b.toAll.until || u.older+u.newer+part > 1
}

func (b *bank) chargeSubject(c *count, waits bool) {
	if c.cost == 0 {
		return
	} else if c.account.Global {
		b.spend(&c.stake, float64(c.cost))
		return
	} else if !waits {
		u, part := b.used(c)
		u.newer += part
	}
	c.debt += c.cost
	c.debts.Set(c.place, c.subject, c.debt)
	b.touchSubject(c.subjects, c.subject, c.debt)
	b.allow(c)
}

// answer says what a subject has left, and when it can make such a call or has gained another unit.
func (c *count) answer(now book.Time, refused bool) receiptItem {
	if c.account.Global {
		return c.answerStake(now, refused)
	}
	unit, left := fine(c.account), c.most-c.debt-c.owed
	if c.isUnknown {
		left = 0
	}
	item := receiptItem{perSubject: true, refused: refused, left: max(left, 0) / unit, at: now}
	// What every subject owes after a crash may not have been spent, so it never makes a window count as spent.
	item.isSpent = refused && !c.isFull && !c.isUnknown && !c.awaitsGates && (c.account.Bucket && c.owed < c.most/2 || c.debt+c.cost > c.most)
	switch {
	case !c.account.Bucket:
		if item.at = max(now, book.Time(c.asOf/1000)); refused {
			item.refillIn = c.account.Period.At(item.at).End - now
		}
	case c.cost > c.most:
		item.refillIn = 60 * 60 * 1000
	case left < c.most && c.rate > 0:
		item.refillIn = book.Time(max(c.cost-left, (item.left+1)*unit-left)/c.rate/1000) + 1
	}
	return item
}

// tendSubjects gives back the memory of some of the tables whose debts have been paid.
func (b *bank) tendSubjects() {
	if b.closing != open {
		return // an heir must find the tables that its sales are of
	} else if b.nextToTidy >= b.subjects.size() {
		b.nextToTidy = 0
	}
	for end := min(b.nextToTidy+sweepStep, b.subjects.size()); b.nextToTidy < end; b.nextToTidy++ {
		place := b.subjects.find(b.nextToTidy)
		if place == nil || *place == nil || (*place).isDirty {
			continue
		}
		s, a := *place, b.book.Account(b.nextToTidy)
		isUsed := a != nil && a.Created == s.created
		if isUsed && !(a.Bucket && b.refillSubjects(s, a) || !a.Bucket && b.openSubjects(s, a)) {
			continue
		}
		if isUsed && (s.debts.Highest() > 0 || s.owed > 0 || b.chitsFrom <= s.offer.until) {
			s.debts.Tidy(int64(b.time))
			continue
		}
		s.debts.Free()
		*place = nil
		b.touchSubjects(s)
	}
}
