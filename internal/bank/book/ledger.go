package book

import (
	"cmp"
	"maps"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

// A Ledger applies the log's entries to a Book. Every keeper that applies the same entries has the same one.
// It is not safe for concurrent use.
type Ledger struct {
	book     *Book
	weights  map[string]uint32 // by region
	lastLine Line
	endedAt  Time // the time of the last update. That is what is saved, so that rows do not depend on how often they are.

	index uint64           // of the entry being applied
	leap  Time             // that entry's
	seal  *nodev1.BookSeal // that entry's, if it has sealed anything
	// newSlots are those that the entry has made.
	newSlots map[uint32]bool

	alerts []Alert // that have yet to be taken

	unpublished map[rowKey]bool // the rows that this entry has changed, other than by its seal
	unsaved     map[rowKey]bool
}

// NewLedger returns the ledger of an empty log.
func NewLedger() *Ledger {
	return &Ledger{book: New(), weights: map[string]uint32{}, newSlots: map[uint32]bool{}, unpublished: map[rowKey]bool{}, unsaved: map[rowKey]bool{}}
}

// Book returns the ledger's own book, which has no horizon until it is given one. The caller must not Apply to it.
func (l *Ledger) Book() *Book { return l.book }

// An Entry is what the ledger needs to know of every entry of the log.
type Entry struct {
	Index uint64
	Time  Time // the log's, which falls only when an epoch begins
	Leap  Time // by how much that is ahead of the settled time
	Epoch uint64
	// Closed has the first and last time of each span that an earlier epoch may have used. It is read only when an epoch begins.
	Closed []int64
	// OpensNew is read then too. It is set if no operator began the epoch, so those spans do not close long limits that are made in it.
	OpensNew bool
}

// Begin starts an entry. Edits and a command may follow, and End must.
func (l *Ledger) Begin(e Entry) {
	b := l.book
	l.index, l.leap = e.Index, e.Leap
	clear(l.newSlots)
	if e.Epoch != b.epoch && !b.isCarriedPast(e.Epoch) {
		l.enterEpoch(e)
	}
	for _, d := range b.advance(e.Time) {
		l.unsaved[rowKey{dealRow, d.Number}] = true
	}
}

// enterEpoch leaves the rows of accounts and slots as they are, since whoever reads one sees that its epoch is over.
func (l *Ledger) enterEpoch(e Entry) {
	b := l.book
	for _, d := range b.deals {
		l.unsaved[rowKey{dealRow, d.Number}] = true
	}
	for region := range b.regions {
		l.unsaved[rowKey{postRow, uint32(region)}] = true
	}
	b.enterEpoch(e.Epoch)
	if b.closed = slices.Clone(e.Closed); e.OpensNew {
		b.reopenedBy, b.reopenedAfter = e.Index, Never
	}
	l.publish(headRow, 0)
	if b.FollowsAnEpoch() {
		b.setDeal(&Deal{Number: 1})
		l.publish(dealRow, 1)
	}
}

// End finishes an entry, and returns what every book must be told of it, or nil.
func (l *Ledger) End() *nodev1.BookUpdate {
	if len(l.unpublished) == 0 && l.seal == nil {
		return nil
	}
	u := &nodev1.BookUpdate{Time: int64(l.book.time), Seal: l.seal}
	for _, key := range slices.SortedFunc(maps.Keys(l.unpublished), rowKey.compare) {
		l.addRow(u, key)
	}
	l.endedAt, l.unsaved[rowKey{kind: timeRow}] = l.book.time, true
	l.unpublished, l.seal = map[rowKey]bool{}, nil
	return u
}

func (l *Ledger) publish(kind rowKind, number uint32) {
	l.unpublished[rowKey{kind, number}], l.unsaved[rowKey{kind, number}] = true, true
}

// Apply applies a command. An entry has at most one. Gates wrote most of it, so whatever makes no sense is ignored.
func (l *Ledger) Apply(c *nodev1.BankCommand) {
	if c.Epoch != l.book.epoch {
		return
	}
	if c.Seal != nil {
		l.applySeal(c.Seal)
	}
	if c.Appointment != nil {
		l.appoint(c.Region, c.Appointment)
	}
	region, _ := l.book.Region(c.Region)
	if c.Listing != nil {
		l.list(region, NodeID(c.Sender), c.Listing)
	}
	for _, m := range c.Moves {
		if p, line := l.book.Post(region), Line(m.Line); line != 0 && (line == p.Line || p.ended(line) >= 0) {
			l.move(m, line == p.Line)
		}
	}
	for _, id := range c.Forfeits {
		l.tellOfForfeit(id)
	}
	if c.Ending != nil {
		l.windUp(c.Region, NodeID(c.Sender), c.Ending)
	}
	if c.Presence != nil {
		l.redeal(func(region int) bool { return slices.Contains(c.Presence.Regions, uint32(region)) })
	}
}

// applySeal publishes no rows, since every book applies the seal to its own.
func (l *Ledger) applySeal(s *nodev1.BookSeal) {
	accounts, slots, deals := l.book.seal(s.Through, Time(s.Horizon))
	posts := l.book.sealPosts(s.Through, Time(s.Horizon))
	for kind, numbers := range map[rowKind][]uint32{accountRow: accounts, slotRow: slots, dealRow: deals, postRow: posts} {
		for _, n := range numbers {
			l.unsaved[rowKey{kind, n}], l.seal = true, s
		}
	}
}

// A Summary is what a keeper needs of the ledger to seal changes, report presence and carry mail.
// It never changes, so it can be read while the ledger moves on.
type Summary struct {
	Epoch   uint64
	Regions []string // by index, like Posts
	Posts   []*Post
	Deal    *Deal // the latest
	// These are as Ledger.Unsealed returns them.
	FirstUnsealed, LastUnsealed uint64
	Carried                     *nodev1.BookCarried // as Book.Carried returns it
}

// Summary returns the ledger's present summary.
func (l *Ledger) Summary() *Summary {
	b := l.book
	s := &Summary{Epoch: b.epoch, Regions: b.Regions(), Deal: b.DealAt(Never), Carried: b.carried}
	for region := range b.regions {
		s.Posts = append(s.Posts, b.Post(region))
	}
	s.FirstUnsealed, s.LastUnsealed = l.Unsealed()
	return s
}

// Post returns a region's index and its post, or -1 and an empty post.
func (s *Summary) Post(region string) (index int, p *Post) {
	if index = slices.Index(s.Regions, region); index < 0 {
		return index, noPost
	}
	return index, s.Posts[index]
}

// Unsealed returns the indexes of the first and last entries whose changes wait for a seal, or zeros.
func (l *Ledger) Unsealed() (first, last uint64) {
	include := func(index uint64) {
		if index != 0 {
			first, last = min(cmp.Or(first, index), index), max(last, index)
		}
	}
	b := l.book
	for id := range b.unsealedAccounts {
		for _, s := range b.pasts[id].steps {
			include(s.unsealed)
		}
	}
	for number := range b.unsealedSlots {
		for _, s := range b.slots[number] {
			include(s.unsealed)
		}
	}
	for _, d := range b.unsealedDeals() {
		include(d.unsealed)
	}
	for region := range b.regions {
		include(b.Post(region).unsealed)
	}
	return first, last
}

// announce returns the time of a change that this entry makes, given that of the change before.
func (l *Ledger) announce(after Time) Time { return max(after, l.book.time.Add(Lead)) }

// A Spec is what an operator has said of a limit.
type Spec struct {
	// An edit cannot change the period, PerSubject, Global, or whether Burst is zero.
	Period             Period
	PerSubject, Global bool
	Limit, Burst, Cost int64 // the Cost of an open call is the seconds of its hold
	Shadow             bool
	// Slot is zero unless the account takes Limit, Burst, Cost and Shadow from that slot, which must have been put.
	Slot uint32
	// Home is the name of the account's declared home, or "".
	Home string
	// Notify is ignored if there is a slot, which has its own.
	Notify Percents
}

// SpecOf reads a limit.
func SpecOf(l *tollgatev1.Limit) Spec {
	s := Spec{Period: Period(max(l.GetWindowSeconds(), 1)), PerSubject: l.GetPer() != "", Limit: int64(l.GetLimit()), Burst: int64(l.GetBurst())}
	s.Notify, s.Shadow = percentsOf(l.GetNotify()), l.GetShadow()
	s.Global = l.GetScope() == "global"
	if l.GetCalendarMonth() {
		s.Period = Month
	} else if l.GetForever() {
		s.Period = Forever
	} else if l.GetOpen() {
		s.Period, s.PerSubject, s.Cost = Open, true, int64(policy.HoldSeconds(l))
		return s
	}
	if !l.GetCostFromCall() && l.GetMeter() == "" {
		s.Cost = int64(l.GetCost())
	}
	return s
}

func (l *Ledger) stageOf(s Spec) stage {
	next := stage{slot: s.Slot, home: uint8(l.indexRegion(s.Home) + 1)}
	if s.Slot == 0 {
		next.terms, next.unenforced = terms{s.Limit, s.Burst, max(s.Cost, 1)}, s.Shadow
	}
	return next
}

// NextID returns the lowest ID that no account has ever had. IDs begin at 1.
func (l *Ledger) NextID() uint32 { return max(l.book.Size(), 1) }

// Create makes an account, which can be used at once. Any earlier account with that ID must have retired.
func (l *Ledger) Create(id uint32, s Spec) {
	a := Account{Created: l.index, Born: l.book.time, Period: s.Period, Bucket: s.Burst > 0, PerSubject: s.PerSubject, Global: s.Global}
	delete(l.book.told, id)
	l.setNotify(id, s)
	l.setAccount(id, a, past{steps: l.beginWith(l.stageOf(s))})
}

// beginWith returns the timeline of an account that this entry makes.
func (l *Ledger) beginWith(first stage) timeline {
	if first.births = true; first.slot != 0 && l.book.slots[first.slot].noteBirth(l.book.time) {
		l.unsaved[rowKey{slotRow, first.slot}] = true // only a ledger needs to know
	}
	return timeline{{stage: first}}
}

// Edit announces an account's new terms, and brings it back if it was deleted.
func (l *Ledger) Edit(id uint32, s Spec) {
	l.setNotify(id, s)
	l.edit(id, l.stageOf(s))
}

// SetHome is Edit for the home alone.
func (l *Ledger) SetHome(id uint32, home string) {
	next := l.book.past(id).steps.last().stage
	next.home = uint8(l.indexRegion(home) + 1)
	l.edit(id, next)
}

func (l *Ledger) edit(id uint32, next stage) {
	a, p := l.book.accounts[id], l.book.past(id)
	var steps timeline
	changed := true
	if a.Created == l.index && !l.book.IsCarried(&a) {
		steps = l.beginWith(next)
	} else {
		l.noteEnforcement(p.steps.last())
		steps, changed = l.extend(p.steps, next, kind{a.Period, a.Bucket, a.Global})
	}
	if changed || a.deleted {
		a.deleted, p.steps = false, steps
		l.setAccount(id, a, p)
	}
}

// PutSlot makes a slot, or announces its new terms, which are those of every account that follows it.
func (l *Ledger) PutSlot(number uint32, s Spec) {
	s.Slot, s.Home = 0, ""
	steps, changed := timeline{{stage: l.stageOf(s)}}, true
	switch {
	case int(number) >= len(l.book.slots) || l.book.slots[number] == nil:
		l.newSlots[number] = true
	case l.newSlots[number]:
		steps[0].births = l.book.slots[number][0].births
	default:
		steps, changed = l.extend(l.book.slots[number], l.stageOf(s), kind{s.Period, s.Burst > 0, s.Global})
	}
	if setPercents(l.book.slotNotify, number, s.Notify) || changed {
		l.book.setSlot(number, steps)
		l.publish(slotRow, number)
	}
}

// extend announces a step, unless it would change nothing. A timeline grows only here, so this is where it is pruned.
// Terms that an entry sets and then replaces are never in force, so they get no step: a window's reserve would count them.
func (l *Ledger) extend(tl timeline, next stage, k kind) (_ timeline, changed bool) {
	last := tl.last()
	if next.terms == last.terms && next.slot == last.slot && next.home == last.home {
		changed, last.unenforced = last.unenforced != next.unenforced && next.slot == 0, next.unenforced
		return tl, changed
	}
	if last.unsealed == l.index && len(tl) > 1 {
		tl, _ = l.extend(tl[:len(tl)-1], next, k)
		return tl, true
	}
	next.from, next.births = l.announce(last.from), false
	if next.limit < last.limit || next.slot != last.slot {
		tl.noteLowering(l.book.DealAt(Never).Number + 1)
	}
	return append(l.book.prune(tl, k), step{stage: next, due: l.announce(0), unsealed: l.index}), true
}

// Follows returns the slot that an account has last been told to follow. It is zero for none, and once the account is deleted.
func (l *Ledger) Follows(id uint32) uint32 {
	if a := l.book.Account(id); a == nil || a.deleted {
		return 0
	}
	var scratch [1]step
	return l.book.steps(id, &scratch).last().slot
}

// Delete notes that an account's limit is gone. The account carries on, since the limit may come back with all that it has spent.
// Delete returns when it retires: its ID and its limit may then go to new accounts, which begin with nothing spent.
func (l *Ledger) Delete(id uint32) (retires Time) {
	a, p := l.book.accounts[id], l.book.past(id)
	a.deleted = true
	l.setAccount(id, a, p)

	lastUse := l.book.time.Add(earliestUse) // by which every node has heard, or has lost its lease
	if !a.Bucket {
		return a.Period.At(lastUse).End.Add(earliestUse)
	}
	const longestFill = 365 * 24 * time.Hour
	t := l.book.latestTerms(id)
	fill := min(float64(t.burst)/float64(max(t.limit, 1))*float64(a.Period.Duration()), float64(longestFill))
	return lastUse.Add(time.Duration(fill) + earliestUse)
}

func (l *Ledger) setAccount(id uint32, a Account, p past) {
	l.book.setAccount(id, a, p)
	l.publish(accountRow, id)
}

// latestTerms returns the terms that an account has once every change is in force.
func (b *Book) latestTerms(id uint32) terms {
	var scratch [1]step
	s := b.steps(id, &scratch).last()
	if s.slot != 0 {
		s = b.slots[s.slot].last()
	}
	return s.terms
}
