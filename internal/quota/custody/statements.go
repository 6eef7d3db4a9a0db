package custody

import (
	"maps"
	"math"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A gate answers for all of its fences in one statement: which edits it has had, and of which accounts it owes units. So an edit of a plan
// costs no more messages than one of a tenant. A statement is true whenever it comes, and so may be delayed or repeated.
//
// A gate that stops passes its debts to another, which may have answered already. That changes the roster, so a statement counts only under the roster that it names.

const (
	// fencesAtOnce bounds how long one call of TendFences keeps the holder.
	fencesAtOnce = 1024
	// mostOwing bounds the accounts that a statement lists.
	mostOwing = 1 << 16
	// longestAskPause bounds how seldom a gate asks for statements. They are sent unasked, so this only makes up for those that are lost.
	longestAskPause = 8 * SettleEvery
)

// fencing is the part of a Custody that keeps fences.
type fencing struct {
	fences    map[uint32]*fence // by account
	fenceList []*fence          // oldest first; it may also have those of accounts that have been replaced

	// lastEdit is the last entry that the gate knows to have tightened a limit. editsThrough becomes that once every account has had it.
	lastEdit, editsThrough uint64
	// forgottenThrough is the end of the last window whose debts the gate has stopped following.
	forgottenThrough account.Time

	own        *nodev1.DebtStatement            // from the last review, or nil; never edited
	statements map[uint32]*nodev1.DebtStatement // the latest of each other gate, by its number

	review   *review       // nil unless one is under way
	reviewAt time.Duration // when the next is due, or zero
	askAt    time.Duration // when to ask for the statements that fences still wait for
	askPause time.Duration
	// heardAll is set if the last review had every statement that its fences needed.
	heardAll bool

	counts      map[uint32]*count // the latest of each bucket that the gate owes, by account
	countSerial int64             // of the latest of all
}

func newFencing() fencing {
	return fencing{fences: map[uint32]*fence{}, statements: map[uint32]*nodev1.DebtStatement{}, counts: map[uint32]*count{}}
}

// A review is one pass over all fences, which ends in a statement.
type review struct {
	statement *nodev1.DebtStatement
	others    answers
	owed      map[uint32]int64 // the gate's own debt, for each account that it cannot answer for
	next      int              // in fenceList
	kept      []*fence         // of those before next
	waiting   bool             // some fence waits for another gate
}

// answers sums up the other gates' statements.
type answers struct {
	editsThrough   uint64                  // all of them have had these edits, and have said so under the present roster
	settledThrough uint64                  // one of them knows that nothing is owed for these
	current        []*nodev1.DebtStatement // those made under the present roster
	owing          map[uint32][]debt
	owingFrom      uint32
	since          account.Time
}

// lostOf returns the most that missing gates can owe of a fence's account, if another gate has said.
func (a *answers) lostOf(f *fence) (units int64, told bool) {
	for _, s := range a.current {
		lost := s.Lost[f.id]
		knows := f.lastEdit <= s.CountedThrough || lost > 0 && f.lastEdit <= s.EditsThrough
		if knows && (!told || lost < units) {
			units, told = max(lost, 0), true
		}
	}
	return units, told
}

// vouchFor reports whether another gate knows what came of a fence's edits.
func (a *answers) vouchFor(f *fence) bool {
	return slices.ContainsFunc(a.current, func(s *nodev1.DebtStatement) bool {
		return s.UnvouchedThrough < f.lastEdit && f.lastEdit <= s.EditsThrough
	})
}

// anyClears reports whether another gate has answered for a fence, and so for the gates that are missing from the present roster.
func (a *answers) anyClears(f *fence) bool {
	return slices.ContainsFunc(a.current, func(s *nodev1.DebtStatement) bool {
		_, owes := slices.BinarySearch(s.Owing, f.id)
		return f.lastEdit <= s.EditsThrough && !owes && (s.OwingFrom == 0 || f.id < s.OwingFrom)
	})
}

// knowOnlyLowerings reports whether another gate knows that a fence's enforcement has left no debt.
func (a *answers) knowOnlyLowerings(f *fence) bool {
	return slices.ContainsFunc(a.current, func(s *nodev1.DebtStatement) bool {
		_, listed := slices.BinarySearch(s.OnlyLowered, f.id)
		return listed && f.lastEdit <= s.EditsThrough
	})
}

// clear reports whether all the other gates have answered for a fence.
func (a *answers) clear(f *fence) bool {
	return f.lastEdit <= a.editsThrough && f.id < a.owingFrom && len(a.owing[f.id]) == 0
}

// finishEdits is called once every account has had an update.
func (c *Custody) finishEdits() {
	if c.lastEdit > c.editsThrough {
		c.editsThrough = c.lastEdit
		c.expectStatements()
	}
}

func (c *Custody) expectStatements() {
	c.reviewAt, c.askAt, c.askPause = c.now.Mono, c.now.Mono, SettleEvery
	c.heardAll = false
}

// AwaitsStatements reports whether a fence may be closed only because some gate has yet to be heard.
func (c *Custody) AwaitsStatements() bool { return len(c.fenceList) > 0 && !c.heardAll }

// reconsiderFences is called when the roster has changed, which voids every answer.
func (c *Custody) reconsiderFences() {
	if c.lastEdit == 0 {
		return
	}
	for _, f := range c.fences {
		if terms := c.table.Terms(f.id); f.open && terms != nil && terms.Created == f.created {
			if f.enforced {
				c.closeFence(f, c.now.Mono)
			} else {
				c.closeFence(f, c.now.Mono+returnGrace)
			}
		}
	}
	for number := range c.statements {
		if c.table.Deal().Gate(number) == nil {
			delete(c.statements, number)
		}
	}
	if r := c.review; r != nil {
		c.fenceList, c.review = append(r.kept, c.fenceList[r.next:]...), nil
	}
	c.expectStatements()
}

// mustAnswer reports whether a gate of the roster is another one that may have debts.
func (c *Custody) mustAnswer(g *ledger.Gate) bool {
	return g.Incarnation != c.me.Incarnation && !c.table.Deal().Latest().HasStopped(g.Incarnation)
}

// isCurrent reports whether a statement, which may be nil, was made under the present roster.
func (c *Custody) isCurrent(s *nodev1.DebtStatement) bool {
	latest := c.table.Deal().Latest()
	return s != nil && s.Roster == latest.Number && s.Revision == latest.Revision()
}

func (c *Custody) beginReview() *review {
	latest := c.table.Deal().Latest()
	others := answers{editsThrough: math.MaxUint64, owing: map[uint32][]debt{}, owingFrom: math.MaxUint32}
	for _, g := range latest.Gates {
		if !c.mustAnswer(g) {
			continue
		}
		s := c.statements[g.Number]
		others.settledThrough = max(others.settledThrough, s.GetSettledThrough())
		others.since = max(others.since, account.Time(s.GetSince()))
		if !c.isCurrent(s) {
			others.editsThrough = 0
			continue
		}
		others.editsThrough = min(others.editsThrough, s.EditsThrough)
		others.current = append(others.current, s)
		for i, id := range s.Owing {
			others.owing[id] = append(others.owing[id], debt{max(s.Owed[i], 0), g.Incarnation, latest})
		}
		if s.OwingFrom != 0 {
			others.owingFrom = min(others.owingFrom, s.OwingFrom)
		}
	}
	own := &nodev1.DebtStatement{EditsThrough: c.editsThrough, SettledThrough: c.editsThrough, CountedThrough: c.editsThrough, Roster: latest.Number, Revision: latest.Revision()}
	own.Lost = map[uint32]int64{}
	return &review{statement: own, others: others, owed: map[uint32]int64{}}
}

// keep notes a fence that is still of use.
func (r *review) keep(f *fence) {
	s := r.statement
	r.kept, r.waiting = append(r.kept, f), r.waiting || !f.open
	s.SettledThrough = min(s.SettledThrough, f.after)
	if f.looksEnforced && !f.enforced && len(s.OnlyLowered) < mostOwing {
		s.OnlyLowered = append(s.OnlyLowered, f.id)
	}
	if !f.vouched {
		s.UnvouchedThrough = max(s.UnvouchedThrough, f.lastEdit)
	}
	if !f.census.isWhole() || len(s.Lost) == mostOwing {
		s.CountedThrough = min(s.CountedThrough, f.after)
	} else if f.lost > 0 {
		s.Lost[f.id] = f.lost
	}
}

// finish returns the review's statement.
func (r *review) finish() *nodev1.DebtStatement {
	s := r.statement
	if s.Owing = slices.Sorted(maps.Keys(r.owed)); len(s.Owing) > mostOwing {
		s.Owing, s.OwingFrom = s.Owing[:mostOwing], s.Owing[mostOwing]
	}
	slices.Sort(s.OnlyLowered)
	for _, id := range s.Owing {
		s.Owed = append(s.Owed, r.owed[id])
	}
	return s
}

// TendFences reviews some of the fences, if that is due. It reports whether more are left.
func (c *Custody) TendFences() (more bool) {
	if c.review == nil {
		if c.reviewAt == 0 || c.now.Mono < c.reviewAt {
			return false
		}
		if c.reviewAt = 0; c.me == nil || c.handedOver != 0 { // the roster that lists it begins another
			return false
		}
		c.review = c.beginReview()
	}
	r := c.review
	for end := min(r.next+fencesAtOnce, len(c.fenceList)); r.next < end; r.next++ {
		f := c.fenceList[r.next]
		own := c.ownDebt(f)
		owes, done := c.tendFence(f, own, &r.others)
		if owes {
			r.owed[f.id] = own
		}
		if !done {
			r.keep(f)
		} else if c.fences[f.id] == f {
			delete(c.fences, f.id)
		}
	}
	if r.next < len(c.fenceList) {
		return true
	}
	c.fenceList, c.review = r.kept, nil
	c.heardAll = !r.waiting || r.statement.EditsThrough <= r.others.editsThrough
	if len(r.kept) > 0 && c.reviewAt == 0 {
		c.reviewAt = c.now.Mono + SettleEvery
	}
	if c.handedOver == 0 { // otherwise its debts may have gone to a gate that has answered
		c.publish(r.finish(), r.waiting)
	}
	return false
}

// publish sends the other gates a statement that has news for them. If fences are waiting, it now and then asks for theirs.
func (c *Custody) publish(s *nodev1.DebtStatement, waiting bool) {
	s.Since = int64(max(c.time(), c.forgottenThrough))
	last := c.own
	isNews := !c.isCurrent(last) || last.EditsThrough != s.EditsThrough || !statesSameDebts(last, s)
	isAwaited := last.GetSettledThrough() < s.EditsThrough
	asks := waiting && c.now.Mono >= c.askAt
	if c.own = s; asks {
		c.askAt, c.askPause = c.now.Mono+c.askPause, min(2*c.askPause, longestAskPause)
	}
	for _, g := range c.roster.Gates {
		theirs := c.statements[g.Number]
		hasAnswered := c.isCurrent(theirs) && theirs.EditsThrough >= s.EditsThrough && len(theirs.Owing) == 0
		// A gate that cannot answer itself may yet hear that all did before.
		if ask := asks && (!hasAnswered || len(s.Owing)+len(s.Lost) > 0); c.mustAnswer(g) && (ask || isNews && isAwaited) {
			out := c.outboxTo(g)
			out.wantsStatement = out.wantsStatement || ask
			if c.queueOutbox(out); isNews {
				out.statement = s
			}
		}
	}
}

// statesSameDebts reports whether a statement says no more of debts than the last did.
func statesSameDebts(last, s *nodev1.DebtStatement) bool {
	sameOwn := slices.Equal(last.Owing, s.Owing) && slices.Equal(last.Owed, s.Owed) && last.OwingFrom == s.OwingFrom
	hasCountedMore := s.CountedThrough > max(last.CountedThrough, s.SettledThrough)
	return sameOwn && maps.Equal(last.Lost, s.Lost) && !hasCountedMore
}

// takeStatement acts on what a new frame says or asks of debts. from is nil if its sender is unknown.
func (c *Custody) takeStatement(from *ledger.Gate, f *nodev1.Frame) {
	if from == nil {
		return
	}
	if s := f.Statement; s != nil && len(s.Owing) <= mostOwing && len(s.Owed) == len(s.Owing) {
		c.statements[from.Number] = s
		c.reviewSoon()
	}
	if f.WantsStatement && c.own != nil {
		out := c.outboxTo(from)
		out.statement = c.own
		c.queueOutbox(out)
	}
}

// reviewSoon is called when a fence may have become able to open. The more there are, the longer it waits for further news.
func (c *Custody) reviewSoon() {
	const pauseForEach = 2 * time.Microsecond
	if at := c.now.Mono + time.Duration(len(c.fenceList)-1)*pauseForEach; len(c.fenceList) > 0 && (c.reviewAt == 0 || at < c.reviewAt) {
		c.reviewAt = at
	}
}
