package safety

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A bucketCluster has one limit, a token bucket with a cost of one, and holds every span of true time to its bound.
type bucketCluster struct {
	*cluster
	account uint32
	seconds uint32
	cost    uint32 // that the next edit gives it; no call may be made unless that is one
	plan    int    // whose slot the next edit makes it follow; zero for none
	closes  int64  // of that slot
	shadow  bool   // that the next edit gives it
	edits   []bucketEdit
	allows  []allows
	parcels []parcel
}

type bucketEdit struct {
	at          account.Time
	burst, rate float64
}

type allows struct {
	at       account.Time
	calls    int
	refilled float64 // by then, in all
}

// A parcel is units on their way between two gates.
type parcel struct {
	window      account.Window
	units, room int64
	epoch       uint64
	paid        account.Toll
}

func (c *bucketCluster) putBucket(limit, burst uint64) {
	put := &tollgatev1.Limit{Tenant: "t", Limit: limit, WindowSeconds: c.seconds, Burst: burst, Cost: c.cost, Shadow: c.shadow}
	terms, fresh := account.TermsOf(put), c.account == 0
	var slot *nodev1.Slot
	if c.plan != 0 {
		slot = &nodev1.Slot{Number: uint32(c.plan), Edits: c.slots[c.plan].GetEdits(), Limit: put, Closes: c.closes}
		c.slots[c.plan], terms = slot, account.SlotTerms(slot, c.Ledger.Deal().Epoch)
	}
	if fresh {
		c.account = c.Ledger.NextID()
	}
	c.commit(func(l *ledger.Ledger, _ ledger.Entry) {
		if fresh {
			l.Create(c.account, terms)
		} else if slot != nil && l.Account(c.account).Slot == slot.Number {
			l.EditSlots([]*nodev1.Slot{slot})
		} else {
			l.Edit(c.account, terms)
		}
	})
	c.edits = append(c.edits, bucketEdit{c.now, float64(burst), float64(limit) / float64(c.seconds)})
	c.allows = append(c.allows, allows{c.now, 0, c.refilled()}) // so that a span begins here
}

// spend makes up to so many calls at a gate, and returns how many were allowed.
func (c *bucketCluster) spend(g *gate, calls int) (allowed int) {
	now := g.Now()
	var bill grant.Bill
	for ; allowed < calls && now.Mono < g.lease.Until() && g.Table.Terms(c.account) != nil; allowed++ {
		if g.Table.Charge([]uint32{c.account}, now, true, &bill); bill.Outcome == grant.Wait {
			g.Await(&bill)
		}
		if bill.Outcome != grant.Paid {
			break
		}
	}
	if g.checkBooks(); allowed > 0 {
		c.allows = append(c.allows, allows{c.now, allowed, c.refilled()})
		c.checkSpans()
	}
	return allowed
}

func (c *bucketCluster) spendAll() (allowed int) {
	for _, g := range c.gates {
		allowed += c.spend(g, plenty)
	}
	return allowed
}

// refilled returns all that the bucket can have gained so far. While gates may go by either of two rates, the higher counts.
func (c *bucketCluster) refilled() (calls float64) {
	ends, times := make([]account.Time, len(c.edits)), []account.Time{c.now}
	for i, e := range c.edits {
		if ends[i] = c.now; i+1 < len(c.edits) {
			ends[i] = min(account.Period(1).At(c.edits[i+1].at.Add(2*time.Second)-1).End.Add(tolerance), c.now)
		}
		times = append(times, e.at, ends[i])
	}
	slices.Sort(times)
	for j, from := range times[:len(times)-1] {
		rate := 0.0
		for i, e := range c.edits {
			if e.at <= from && from < ends[i] {
				rate = max(rate, e.rate)
			}
		}
		calls += rate * times[j+1].Sub(from).Seconds()
	}
	return calls
}

// checkSpans checks those that end now. An edit holds from the first second that begins 2 s after it. A span may have
// the burst that it began with, and each moment's refill. Only one in which an edit was made may have two seconds more, at the highest rate.
func (c *bucketCluster) checkSpans() {
	next, first := len(c.edits)-1, len(c.edits)-1 // the edits that may be in force as the span begins
	spent, margin, most := 0, 0.0, c.edits[next]
	for _, a := range slices.Backward(c.allows) {
		for ; next > 0 && c.edits[next].at.Add(2*time.Second) > account.Period(1).At(a.at.Add(-tolerance)).Start; next-- {
			earlier := c.edits[next-1]
			most.burst, most.rate = max(most.burst, earlier.burst), max(most.rate, earlier.rate)
		}
		if len(c.edits) > 1 && a.at <= c.edits[len(c.edits)-1].at {
			margin = 2
		}
		for first > 0 && c.edits[first].at > a.at {
			first--
		}
		burst := 0.0
		for _, e := range c.edits[next : max(first, next)+1] {
			burst = max(burst, e.burst)
		}
		if a.at.Sub(c.edits[0].at) <= 2*time.Second { // a new bucket is full by any terms that it soon gets
			burst = most.burst
		}
		span, refill := c.now.Sub(a.at).Seconds(), c.allows[len(c.allows)-1].refilled-a.refilled
		if spent += a.calls; float64(spent) > burst+refill+most.rate*margin+1e-4 {
			c.t.Fatalf("overspent: %d calls in %.3f s up to %d, where %.1f are promised, with the terms %+v", spent, span, c.now, burst+refill+most.rate*margin, c.edits[next:])
		}
	}
}

func (c *bucketCluster) knows(g *gate) bool {
	g.Holder.Work(g.Now(), 0) // which tells the table the time
	return g.Table.Terms(c.account) != nil
}

const everything = 1 << 40

// withdraw makes a parcel of the window at some offset from now, and reports whether the gate knew of the bucket.
func (c *bucketCluster) withdraw(g *gate, offset time.Duration, most int64) bool {
	if !c.knows(g) {
		return false
	}
	w := account.Period(1).At(c.now.Add(offset))
	paid := g.Table.TollPaid(c.account)
	units := g.Table.Withdraw(c.account, w, most)
	c.parcels = append(c.parcels, parcel{w, units, g.Table.LendRoom(c.account, w, units), g.Table.Deal().Epoch, paid})
	return true
}

func (c *bucketCluster) receive(g *gate, i int) {
	if p := c.parcels[i]; c.knows(g) && p.epoch == g.Table.Deal().Epoch {
		g.Table.ReceiveInBucket(c.account, p.window, p.units, p.room, p.paid, g.Now())
	}
	c.parcels = slices.Delete(c.parcels, i, i+1)
}

// giveWithoutRoom moves all of a gate's units, as a hand-over does.
func (c *bucketCluster) giveWithoutRoom(from, to *gate) {
	if w := account.Period(1).At(c.now); c.knows(from) {
		c.parcels = append(c.parcels, parcel{w, from.Table.Withdraw(c.account, w, everything), 0, from.Table.Deal().Epoch, from.Table.TollPaid(c.account)})
		c.receive(to, len(c.parcels)-1)
	}
}
