// Package custody moves a gate's units of short windows: to other gates in messages, and to the log in deposits. It does no I/O.
//
// It keeps the bound by two rules. Units go from a balance straight into one message (mail.go), and a message is
// received at most once, however often it is repeated (resend.go, deposits.go).
//
// Most moves are chosen by package holder, which calls Send. The rest follow from the ledger, and are made here: for a limit
// that is lowered (debts.go, pledge.go), a shadow bucket (bucketdebts.go), a gate that stops (leave.go, unopened.go), and a bucket that has lost room (surplus.go).
package custody

import (
	"cmp"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// Balances is all that a holder can do with its gate's table: read it, and leave advice for calls. None of it moves a unit.
type Balances interface {
	Incarnation() uint64
	Tolerance() time.Duration
	Deal() *ledger.Deal
	Len() uint32
	Account(id uint32) account.Account
	Terms(id uint32) *account.Account
	Holding(id uint32, w account.Window) grant.Holding
	AwaitsOpening(id uint32, w account.Window) bool
	HasSpent(id uint32, w account.Window) bool
	RefusedWithRoom(id uint32, now clock.Instant) int64
	HoldsGains(id uint32, w account.Window) bool
	Estimate(id uint32, w account.Window) int64
	PrefetchHeads(ids []uint32)
	PrefetchTerms(id uint32, dealing bool)
	PrefetchBalance(id uint32, now clock.Instant)

	Demand(id uint32, now clock.Instant) tuning.Demand
	TakeDemand(id uint32, now clock.Instant) tuning.Demand
	TakeQueue() Queue
	Watch(id uint32, until time.Duration)
	Sleep(id uint32)
	SetNeighbours(linked bool)
	Advise(id uint32, w account.Window, advice Advice)
}

// These let a holder use Balances without importing package grant.
type (
	Advice = grant.Advice
	Queue  = grant.Queue
)

// A Chore is work on one account that Custody leaves for later.
type Chore int

const (
	Settling Chore = iota // call Settle after SettleEvery
	Spilling              // call TendSurplus after SpillEvery
)

// A Holder is told what happens to a gate's units, and knows the gate's neighbours. Whatever it does or answers, it can only lose units.
type Holder interface {
	// BeforeUpdate and AfterUpdate are called around each change to the ledger. Its awards and deliveries come after both.
	BeforeUpdate(*nodev1.LedgerUpdate)
	AfterUpdate(*nodev1.LedgerUpdate)
	Awarded(id uint32)
	BeforeDelivery(*nodev1.Deposit)
	AfterSnapshot()
	// AfterSlotEdit is called when an account has taken new terms from its plan.
	AfterSlotEdit(id uint32)

	// HeardFrom is called for each new frame, and Prefetch before each message, with the accounts of some that are taken in a row.
	HeardFrom(gate uint32)
	Prefetch(accounts []uint32, next int)
	// Take is given another holder's message, once its units are in the table. from is nil if the sender is unknown.
	Take(from *ledger.Gate, terms *account.Account, w account.Window, m *Message)
	// Sent is told of each message, and of the bytes that it adds to its frame.
	Sent(to *ledger.Gate, size int, beginsFrame, optional bool)

	// Gained is called when units reach the gate's region.
	Gained(id uint32)
	// Changed is called when a balance has changed, and the holder did not ask for that.
	Changed(terms *account.Account, w account.Window)
	// Inherited is called when a gate that stops has left this one a window. from may be nil.
	Inherited(from *ledger.Gate, terms *account.Account, w account.Window)

	// Successor returns the neighbour that is to have an account's units when this gate stops, or nil if none is staying.
	Successor(terms *account.Account) *ledger.Gate
	// NeighbourNumbered and IsNeighbour also know the neighbours that have left the roster, and are still linked.
	NeighbourNumbered(number uint32) *ledger.Gate
	IsNeighbour(incarnation uint64) bool

	// Schedule sets a timer for a chore, unless one is set. Scheduled reports whether one is.
	Schedule(chore Chore, id uint32)
	Scheduled(chore Chore, id uint32) bool
}

// A Custody has the care of one gate's units. It is not safe for concurrent use.
// Flush returns the messages that its other methods have made.
type Custody struct {
	name   string // the gate's
	table  *grant.Table
	holder Holder
	now    clock.Instant // as last given to any method; the table reads it too

	roster  *ledger.Roster
	regions []int
	me      *ledger.Gate

	accounts []*accountState // by ID, and as long as the table

	rosterNews  uint32        // counts the updates that have changed any roster
	joinedAt    time.Duration // when me was set
	collectStep time.Duration // the step of SettleEvery in which collects were sent
	collects    int

	debtorsDueUntil time.Duration // until then, a debtor that was away may not have asked
	returningUntil  time.Duration // until then, this gate may be sent units that it missed during a lowering

	handedOver uint32      // the accounts with IDs below this have been handed over
	unopened   []*unopened // what stopped gates have left to this one, and it has yet to adopt

	mail
	deposits
	fencing

	// These are for readAhead.
	ahead         [32]Message
	accountsAhead [32]uint32
}

// An accountState is what custody remembers of one account beside its units.
type accountState struct {
	kept               int32         // how many of its messages are in kept frames
	gaveAt             tuning.Moment // when it last sent a whole call of a bucket; see hidesFromCensus
	movedAt            tuning.Moment // when it last sent more than a second's refill of one; see hidesFromCount
	settled, settledIn uint32        // the steps that Settle has taken, and Custody.rosterNews when it began
}

// New returns the custody of a gate's table. Call Attach before any other method.
func New(table *grant.Table) *Custody {
	c := &Custody{table: table, roster: new(ledger.Roster), mail: newMail(), fencing: newFencing()}
	table.UseClock(&c.now)
	return c
}

// Attach names the gate's holder, and returns what that may see of the table.
func (c *Custody) Attach(holder Holder) Balances {
	c.holder = holder
	return c.table
}

// SetNow gives the present time, for the methods that do not take it.
func (c *Custody) SetNow(now clock.Instant) { c.now = now }

// Now returns the time that was last given.
func (c *Custody) Now() clock.Instant { return c.now }

// Roster returns the latest roster. It is never nil.
func (c *Custody) Roster() *ledger.Roster { return c.roster }

// Regions returns those that have gates in the roster, in rising order.
func (c *Custody) Regions() []int { return c.regions }

// Me returns this gate as a roster last listed it. It is nil until then, and again when an epoch begins.
func (c *Custody) Me() *ledger.Gate { return c.me }

// HandedOver reports whether the gate is stopping, and has given an account away.
func (c *Custody) HandedOver(id uint32) bool { return id < c.handedOver }

// Apply takes in a change to the ledger.
func (c *Custody) Apply(u *nodev1.LedgerUpdate, now clock.Instant) {
	c.now = now
	epoch, roster := c.table.Deal().Epoch, c.table.Deal().Latest()
	if c.me == nil {
		c.joinedAt = now.Mono
	}
	c.table.SetNew(c.isNew())
	var edits []edit
	var lowerBursts []uint32
	tightened := map[uint32]edit{}
	for _, row := range u.Accounts {
		terms := c.table.Terms(row.Id)
		if terms == nil {
			continue
		}
		if row.Burst < terms.Bucket.Burst {
			lowerBursts = append(lowerBursts, row.Id)
		}
		edited := terms.Limit != row.Limit || terms.Shadow != row.Shadow
		if edited {
			edits = append(edits, editOf(terms))
		}
		if edited || row.Edits.GetTightenedIn() != terms.TightenedIn() {
			tightened[row.Id] = editOf(terms)
		}
		if edited || u.Epoch != nil {
			c.accounts[row.Id].settled = 0
		}
	}
	c.holder.BeforeUpdate(u)
	c.table.Apply(u)
	c.accounts = Grow(c.accounts, c.table.Len())
	if c.table.Deal().Epoch != epoch {
		c.enterEpoch()
	}
	if latest := c.table.Deal().Latest(); latest.Number != c.roster.Number || u.Epoch != nil {
		c.adoptRoster(latest)
	}
	if len(u.Rosters) > 0 {
		c.rosterNews++
		c.expectDebtors(roster, u.Epoch != nil)
		c.reconsiderFences()
	}
	for _, row := range u.Accounts {
		c.fenceIfTightened(row.Id, tightened[row.Id], u.Epoch != nil)
	}
	if len(u.Slots) == 0 {
		c.finishEdits()
	}
	c.holder.AfterUpdate(u)
	for _, before := range edits {
		c.followEdit(before)
	}
	for _, row := range u.Accounts {
		c.keepSettling(row.Id) // to begin again at each draw or change of weights might never end
		if n := len(row.Standings); n > 0 && c.time().Sub(account.Time(row.Standings[n-1].From)) < time.Minute {
			c.WatchSurplus(row.Id)
		}
	}
	for _, id := range lowerBursts {
		c.spillAtLowering(c.table.Terms(id))
	}
	for _, d := range u.Awards {
		if d.Gate == c.table.Incarnation() {
			c.holder.Awarded(d.Account)
		}
	}
	for _, d := range u.Deliveries {
		c.holder.BeforeDelivery(d)
		if d.Gate == c.table.Incarnation() {
			c.takeDelivery(d)
		}
	}
	c.forgetTaken(u.Taken)
	if !c.refusesGiven {
		c.given = cmp.Or(u.Given, c.given)
	}
}

// Grow makes a list of states as long as the table. It moves none of them: to grow
// one slice of millions would hold up the feed and the calls for most of a second.
func Grow[State any](states []*State, length uint32) []*State {
	block := make([]State, max(int(length)-len(states), 0))
	for i := range block {
		states = append(states, &block[i])
	}
	return states
}

// Install takes in a snapshot of the ledger as one change, so that no balance is derived from half of it.
func (c *Custody) Install(parts []*nodev1.LedgerUpdate, now clock.Instant) {
	whole := &nodev1.LedgerUpdate{Long: new(nodev1.LongUpdate)}
	var records []*nodev1.Deposit
	for _, part := range parts {
		records = append(records, part.Records...)
		whole.Epoch = cmp.Or(part.Epoch, whole.Epoch)
		whole.Long.Format = cmp.Or(part.Long.GetFormat(), whole.Long.Format)
		whole.Long.Arrears = append(whole.Long.Arrears, part.Long.GetArrears()...)
		whole.EditsFrom = cmp.Or(part.EditsFrom, whole.EditsFrom)
		whole.LateUntil = cmp.Or(part.LateUntil, whole.LateUntil)
		whole.UnsealedEditsFrom = cmp.Or(part.UnsealedEditsFrom, whole.UnsealedEditsFrom)
		whole.Rosters = append(whole.Rosters, part.Rosters...)
		whole.Accounts = append(whole.Accounts, part.Accounts...)
	}
	// A restore may have lost the last accounts. Their IDs will be used again, so their units must not be handed over.
	for id := uint32(len(whole.Accounts)) + 1; c.table.Account(id).Period != 0; id++ {
		whole.Accounts = append(whole.Accounts, &nodev1.AccountRow{Id: id})
	}
	c.Apply(whole, now)
	c.Apply(c.missedAmong(records), now)
	c.holder.AfterSnapshot()
}

// enterEpoch forgets all that was known of other gates, since no unit or gate's number outlives an epoch.
func (c *Custody) enterEpoch() {
	for _, account := range c.accounts {
		account.kept = 0
	}
	c.me, c.unopened = nil, nil
	c.serial, c.given = 0, 0 // the ledger has forgotten both, and a restore numbers its records from an earlier point
	c.mail, c.fencing = newMail(), newFencing()
}

func (c *Custody) adoptRoster(r *ledger.Roster) {
	c.roster, c.regions = r, c.regions[:0]
	for region, gates := range r.Regions {
		if len(gates) > 0 {
			c.regions = append(c.regions, region)
		}
	}
	if me := r.Find(c.table.Incarnation()); me != nil {
		c.me = me
	} else if c.me == nil { // a snapshot may have skipped the rosters that listed it
		c.me = c.table.Deal().Known(c.table.Incarnation())
	}
}

// isNew reports whether the gate joined so lately that debtors may not have asked it yet.
func (c *Custody) isNew() bool { return c.now.Mono-c.joinedAt < settleSteps*SettleEvery }

// SetName tells the holder its gate's name, which it needs if it stops before any roster has.
func (c *Custody) SetName(name string) { c.name = name }

func (c *Custody) time() account.Time { return account.TimeOf(c.now.Wall) }

func (c *Custody) moment() tuning.Moment { return tuning.MomentOf(c.now.Mono) }
