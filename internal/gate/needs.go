package gate

import (
	"sync"
	"sync/atomic"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/gate/courier"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// This file lets the calls of one turn wait together for the gate's neighbours, with no goroutine for each.

// Borrows reports whether a check that is not done needs only a neighbour's answer: a loan, or an owner's receipt.
// In place of Wait, the caller may then add it to some Needs, and call Borrow and Resume.
func (a *Answer) Borrows() bool {
	return a.state == dueAtOwner || a.state == lacksLoan || a.state == dueAtBank
}

// Neighbour tells apart the gates that checks which borrow wait for. It is zero for the region's bank.
func (a *Answer) Neighbour() uint64 {
	switch {
	case a.state == dueAtOwner:
		return a.errand.to.Incarnation
	case a.state == lacksLoan && len(a.bill.Needs) > 0:
		return a.bill.Needs[0].Lender
	}
	return 0
}

// Needs is what some checks lack. It can be reused.
type Needs struct {
	loans     []grant.Need
	borrowers uint64
	charges   []*Answer
	bag       courier.Bag
	hops      []*bank.Charge
}

// Add adds a check that Borrows.
func (n *Needs) Add(a *Answer) {
	if a.state == dueAtBank {
		n.hops = append(n.hops, &a.payment.Charge)
		return
	} else if a.state == dueAtOwner {
		n.charges = append(n.charges, a)
		return
	}
	n.loans, n.borrowers = append(n.loans, a.bill.Needs...), n.borrowers+1
	a.lacked = a.At.Mono
}

// A party is some checks that wait together.
type party struct {
	owed    atomic.Int32
	then    func()
	release func()
}

var parties sync.Pool

func newParty(owed int, then func()) *party {
	p, _ := parties.Get().(*party)
	if p == nil {
		p = new(party)
		p.release = p.countDown
	}
	p.owed.Store(int32(owed))
	p.then = then
	return p
}

func (p *party) countDown() {
	if p.owed.Add(-1) == 0 {
		then := p.then
		p.then = nil
		parties.Put(p)
		then()
	}
}

// Borrow asks neighbours for some needs, in one message to each, and empties them.
// It calls then once, within hop.Timeout. then must not block.
func (g *Gate) Borrow(n *Needs, then func()) {
	p := newParty(len(n.charges)+len(n.hops)+1, then)
	if len(n.hops) > 0 {
		for _, charge := range n.hops {
			charge.Done = p.release
		}
		g.bank.Node.Hop(n.hops, g.bank.Now())
		clear(n.hops)
		n.hops = n.hops[:0]
	}
	if len(n.charges) > 0 {
		now := g.clock.Now()
		for _, a := range n.charges {
			if a.errand.party.Store(p); !g.dispatch(a, &n.bag, now) {
				a.errand.wake()
			}
		}
		g.courier.Send(&n.bag)
	}
	loans := n.loans
	g.quota.CountWaits(n.borrowers)
	clear(n.charges)
	n.loans, n.borrowers, n.charges = n.loans[:0], 0, n.charges[:0]
	if len(loans) > 0 {
		p.owed.Add(1)
		g.quota.Borrow(loans, p.release)
	}
	p.release() // last, since then may hand the needs to somebody else
}

// Resume goes on with a call, after Borrow. If it returns false the caller must go on to Wait.
func (g *Gate) Resume(c *Call, a *Answer) (done bool) {
	if a.state == dueAtBank {
		g.endHop(c, a)
	} else if a.away() && a.errand.leftParty {
		return false
	} else if a.away() {
		g.takeReceipt(a)
	} else {
		deadline := g.unitsDeadline(a, grant.LoanTimeout)
		g.judge((*policy.Policy).Decide, c, g.clock.Now(), a)
		g.proceed(c, a, a.At.Mono < deadline)
	}
	if a.state != ready {
		return false
	}
	g.finishWait(c, a)
	return true
}
