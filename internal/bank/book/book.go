// Package book is what the log decides about quota. It does no I/O.
//
// Keepers run a Ledger, which applies entries. Every gate and keeper has a Book, which is a copy of what the ledger has
// decided, as of some entry. It holds four things:
//
//   - Terms: each account's limit, from time to time (steps.go). An account on a plan follows one of the plan's slots,
//     so an edit of a plan visits no account.
//   - Deals: which regions share every limit, and by what weights (deal.go).
//   - Posts: who is each region's bank, and who backs it up (post.go).
//   - Moves: what banks have drawn from the reserves of windows, and deposited in them (window.go, late.go).
//     With them are reports of spending, and operators' grants (reopen.go).
//
// Terms and a deal make a Regime, from which any node works out each region's base share with no message (regime.go).
// That is safe only if all nodes agree on the regime at any time that they use, however far behind their books are.
// So a node uses no time past its horizon (package lease), and a change takes two entries. The first announces it.
// The second, the seal, fixes its time after the horizon of every node that lacks the first. In between, a node
// uses only what both the old and the new would give it, from the announced time on (doubt.go).
package book

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
)

const (
	// MaxRegions is how many regions can have banks at once.
	MaxRegions = 12
	// Lead is how long after its entry a change comes into force, at the earliest. Horizons are that far ahead.
	Lead = lease.Lead
	// lateUse is how long after its end, by the log's time, a window is remembered for nodes whose clocks are behind.
	lateUse = 5 * time.Second
)

// An Account is where the units of one limit are counted. It stands for a tenant, a name and a kind of window, so what
// has been spent outlives an edit or a deletion of the limit. It fills one cache line, and holds no pointers.
type Account struct {
	// Created is the index of the entry that made the account. It tells apart the uses of an ID.
	Created uint64
	// Born is the log's time at that entry, or zero if that was in an earlier epoch.
	Born Time
	// Period is a window's length, or the time in which a bucket refills by its limit. It never changes, and nor do the next two.
	Period             Period
	Bucket, PerSubject bool
	// Global is set if each subject has the limit over all regions together. It never changes either.
	Global bool

	deleted bool
	only    stage // its terms, unless it has a past
}

// hasPast reports whether the account is in Book.pasts. A stage that stands alone is never a relic, so that flag says so.
func (a *Account) hasPast() bool { return a.only.relic }

// A past is what only an account that has been edited, or whose reserve has moved, needs.
type past struct {
	steps      timeline
	moves      []move
	reopenings []Reopening
	// raiseDrawnBy is the index of an entry, or zero (raises.go).
	raiseDrawnBy uint64
}

// A Book is not safe for concurrent use, but its reading methods write nothing, so readers may share it.
type Book struct {
	epoch   uint64
	closed  []int64  // the first and last time of each span that an earlier epoch may have used
	regions []string // by index; appended to or replaced, and never edited
	time    Time     // the log's, at the latest update
	horizon Time
	latest  uint64
	sudden  suddenTimes

	retiring []string // regions; replaced and never edited
	// The entry reopenedBy has opened later accounts, and windows that begin after reopenedAfter. It is zero if there is none.
	reopenedBy    uint64
	reopenedAfter Time
	carried       *nodev1.BookCarried // nil unless the epoch's first accounts were migrated; never edited

	accounts []Account // by ID; one whose Period is zero does not exist
	pasts    map[uint32]*past
	slots    []timeline // by number
	deals    []*Deal    // in order, with no number missing
	arrivals []uint32   // the numbers of those that have new lines, in order
	posts    [MaxRegions]*Post

	watches // alerts.go

	// These hold the IDs and numbers of exactly the accounts and slots whose last step is unsealed.
	unsealedAccounts, unsealedSlots map[uint32]bool
}

// New returns the book of an empty log.
func New() *Book {
	return &Book{pasts: map[uint32]*past{}, unsealedAccounts: map[uint32]bool{}, unsealedSlots: map[uint32]bool{}, watches: newWatches()}
}

// Epoch changes when the cluster is restored, or its time is put back. No unit outlives its epoch.
func (b *Book) Epoch() uint64 { return b.epoch }

// FollowsAnEpoch reports whether an earlier epoch may have spent from the accounts whose Born is zero, or that are carried.
func (b *Book) FollowsAnEpoch() bool { return len(b.closed) > 0 || b.carried != nil }

// SetHorizon takes a horizon that holds for what has been applied. One for another epoch is ignored.
func (b *Book) SetHorizon(epoch uint64, t Time) {
	if epoch == b.epoch {
		b.horizon = max(b.horizon, t)
	}
}

// Horizon returns the latest time at which anything may be done. It falls only when an epoch begins.
func (b *Book) Horizon() Time { return b.horizon }

// Latest returns the highest Needs of any account.
func (b *Book) Latest() uint64 { return b.latest }

// Size returns a number that is above every ID.
func (b *Book) Size() uint32 { return uint32(len(b.accounts)) }

// Account returns an account, or nil. It is good until the book next changes.
func (b *Book) Account(id uint32) *Account {
	if id >= b.Size() || b.accounts[id].Period == 0 {
		return nil
	}
	return &b.accounts[id]
}

// Region returns a region's index, which it has once it has had a bank, or been a home. It keeps that until it is retired, and another needs it.
func (b *Book) Region(name string) (index int, ok bool) {
	index = slices.Index(b.regions, name)
	return index, index >= 0
}

// Regions returns the regions' names, by index. The result never changes, and the caller must not change it.
func (b *Book) Regions() []string { return slices.Clip(b.regions) }

// steps returns an account's timeline. If it has no past, that is put in scratch.
func (b *Book) steps(id uint32, scratch *[1]step) timeline {
	a := &b.accounts[id]
	if a.hasPast() {
		return b.pasts[id].steps
	}
	scratch[0].stage = a.only
	return scratch[:]
}

// forgotten returns the time by which a window must have ended, for the book to have forgotten it.
func (b *Book) forgotten() Time { return b.time.Add(-lateUse) }

// enterEpoch forgets every time, since an epoch may begin earlier than the last one ended.
func (b *Book) enterEpoch(epoch uint64) {
	for id, p := range b.pasts {
		b.setAccount(id, b.accounts[id], p.inLaterEpoch())
	}
	for i := range b.accounts {
		b.accounts[i].Born, b.accounts[i].only.from = 0, 0
	}
	for number, steps := range b.slots {
		b.slots[number] = steps.timeless()
	}
	clear(b.unsealedAccounts)
	clear(b.unsealedSlots)
	b.sudden = suddenTimes{}
	b.epoch, b.time, b.horizon, b.reopenedBy, b.reopenedAfter = epoch, 0, 0, 0, 0
	b.deals, b.arrivals, b.posts, b.carried = nil, nil, [MaxRegions]*Post{}, nil
}

// seal fixes the time of every change that entries up to through have announced, and names what it has changed.
func (b *Book) seal(through uint64, horizon Time) (accounts, slots, deals []uint32) {
	for id := range b.unsealedAccounts {
		if steps := b.pasts[id].steps; steps.seal(through, horizon) {
			accounts = append(accounts, id)
			note(b.unsealedAccounts, id, steps)
		}
	}
	for number := range b.unsealedSlots {
		if steps := b.slots[number]; steps.seal(through, horizon) {
			slots = append(slots, number)
			note(b.unsealedSlots, number, steps)
		}
	}
	slices.Sort(accounts)
	return accounts, slots, b.sealDeals(through, horizon)
}

// note keeps one of the sets of what is unsealed in step with a timeline.
func note(unsealed map[uint32]bool, key uint32, steps timeline) {
	if steps.last().unsealed != 0 {
		unsealed[key] = true
	} else {
		delete(unsealed, key)
	}
}

// setAccount stores an account with its past.
func (b *Book) setAccount(id uint32, a Account, p past) {
	b.accounts = grown(b.accounts, id)
	a.only = p.steps[0].stage
	a.only.relic = len(p.steps) > 1 || len(p.moves)+len(p.reopenings) > 0
	if a.hasPast() {
		b.pasts[id] = new(p)
	} else {
		delete(b.pasts, id)
	}
	b.accounts[id], b.latest = a, max(b.latest, a.Created, p.raiseDrawnBy)
	b.sudden.note(&b.sudden.accounts[id%suddenGroups], p.steps)
	note(b.unsealedAccounts, id, p.steps)
}

// past returns an account's past, or makes up one.
func (b *Book) past(id uint32) past {
	if a := &b.accounts[id]; !a.hasPast() {
		return past{steps: timeline{{stage: a.only}}}
	}
	return *b.pasts[id]
}

func (b *Book) setSlot(number uint32, steps timeline) {
	b.slots = grown(b.slots, number)
	b.slots[number] = steps
	b.sudden.note(&b.sudden.slots, steps)
	note(b.unsealedSlots, number, steps)
}

// grown returns a slice that has an element i.
func grown[T any](s []T, i uint32) []T {
	return append(s, make([]T, max(int(i)+1-len(s), 0))...)
}
