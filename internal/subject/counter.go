// Package subject counts the limits that each key, address or attribute has for itself in a region. It does no I/O.
//
// A subject's few units are not worth dividing, so there is no escrow here. Three rules keep the bound:
//
//  1. At any time, at most one gate of a region counts the subjects of a shard of tenants. The log's rosters say which (rota.go).
//  2. That gate keeps a debt for each subject, which only time can lower. No row that has a debt is dropped (table.go).
//  3. A gate records the spans of time whose every charge it knows of. Outside those, it takes each subject to have spent
//     all that it could: a window is full, and a bucket was empty (doubt.go).
//
// A hand-over moves no right to count. It only adds to what the next gate knows (handover.go), so it may be late, lost or repeated.
// When it arrives the change of gates has cost nothing, and when it does not, the cost is refusals.
package subject

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A Counter holds all that one gate knows of subjects. Its methods may be called from any goroutine.
type Counter struct {
	accounts *grant.Table // has the terms of the limits, the rosters and the horizon
	region   string
	memory   memory

	rota         atomic.Pointer[rota] // of some deal that accounts has had
	predecessors sync.Map             // its keys are the stopped incarnations all of whose rows this gate has
	endedEpoch   atomic.Uint64        // of the last parcel that was taken only in part, as of an earlier epoch
	inheriting   atomic.Bool          // see SetInheriting
	senders      atomic.Int32         // see Expect
	leaving      atomic.Bool          // see PrepareToLeave
	stopped      atomic.Bool
	// settled is a deal under which the gate has nothing to hand over, and will have nothing. It saves Heirs a look at every shard.
	settled atomic.Pointer[ledger.Deal]
	lessons atomic.Uint64 // how often a parcel has said what is known of a shard

	inDoubt, crowdedOut atomic.Uint64 // see Stats

	shards [account.Shards]shard
}

// New returns a counter whose tables take about so many bytes at most. The seed must be one that callers cannot guess.
func New(accounts *grant.Table, region string, bytes int64, seed uint64) *Counter {
	c := &Counter{accounts: accounts, region: region, memory: memory{most: bytes / rowBytes, seed: seed}}
	for i := range c.shards {
		c.shards[i].number = uint16(i)
	}
	accounts.OnNewRate(c.changeRate)
	return c
}

// changeRate has a bucket's debts fall at its new rate from now on. Its next call may be hours away.
func (c *Counter) changeRate(account uint32, now clock.Instant) {
	quoted, number := c.accounts.Quote(account)
	s := &c.shards[number]
	s.mu.Lock()
	defer s.mu.Unlock()
	id := limitID{account: uint64(account), created: quoted.Created}
	for _, t := range append([]*table{s.tables[id]}, s.tabs[id]...) {
		if t != nil {
			c.advance(s, momentOf(now), now.Mono)
			t.follow(s)
			t.rate = c.presentRate(t.id, t.rate)
		}
	}
}

// presentRate returns a bucket's rate by the terms that the gate has, or otherwise if it has none.
func (c *Counter) presentRate(id limitID, otherwise rate) rate {
	if terms, exists := c.termsOf(id); exists {
		return rateOf(&terms)
	}
	return otherwise
}

func (c *Counter) termsOf(id limitID) (terms grant.SubjectTerms, exists bool) {
	exists = c.accounts.SubjectTerms(&grant.Item{Account: uint32(id.account), Quoted: true, Created: id.created}, &terms)
	return terms, exists
}

// A moment is a time in Unix microseconds.
type moment int64

const (
	millisecond moment = 1000
	second      moment = 1000 * millisecond
)

func momentOf(now clock.Instant) moment { return moment(now.Wall / int64(time.Microsecond)) }
func startOf(t account.Time) moment     { return moment(t) * millisecond }
func (m moment) time() account.Time     { return account.Time(m / millisecond) }

// view returns the rota, and the first moment for which a roster that the gate has not heard of could change it.
func (c *Counter) view() (r *rota, horizon moment) {
	h := c.accounts.Horizon() // first, so that the deal is as new as it requires
	deal := c.accounts.Deal()
	if r = c.rota.Load(); r == nil || r.deal != deal {
		r = newRota(deal, c.region)
		c.rota.Store(r)
	}
	if h.Epoch != deal.Epoch {
		return r, 0
	}
	return r, startOf(h.Deal)
}

// Owner returns the gate to which the charges of a shard's subjects should be sent now, or nil if there is none.
func (c *Counter) Owner(shard uint16, now clock.Instant) *ledger.Gate {
	r, _ := c.view()
	return r.at(shard, momentOf(now)).gate
}

// Stop has the gate count no more calls, and take no more parcels.
func (c *Counter) Stop() { c.stopped.Store(true) }

// Stopped reports whether Stop has been called.
func (c *Counter) Stopped() bool { return c.stopped.Load() }

// Stats are for metrics.
type Stats struct {
	Bytes int64 // that the tables take
	// These count the calls that were refused though their subjects may have had room.
	InDoubt, CrowdedOut uint64
}

// Stats returns the present figures.
func (c *Counter) Stats() Stats {
	return Stats{Bytes: c.memory.used.Load() * rowBytes, InDoubt: c.inDoubt.Load(), CrowdedOut: c.crowdedOut.Load()}
}

// TidyEvery is how often Tidy should be called.
const TidyEvery = 10 * time.Second

// Tidy gives back the memory of subjects that have no debt. It holds a shard's lock for one segment at a time.
func (c *Counter) Tidy(now clock.Instant) {
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		c.advance(s, momentOf(now), now.Mono)
		c.settleTabs(s)
		for _, t := range s.list() {
			s.tidy(t)
		}
		s.forgetDoubters()
		c.forgetDrops(s)
		s.mu.Unlock()
	}
}
