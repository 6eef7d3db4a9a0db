package check

import (
	"sync"
	"sync/atomic"

	"github.com/tollgate/tollgate/internal/bank"
)

// This file lets the calls of one turn wait together for the region's bank, with no goroutine for each.

// Borrows reports whether a check that is not done needs only the bank's answer.
// In place of Wait, the caller may then add it to some Needs, and call Borrow and Resume.
func (a *Answer) Borrows() bool { return a.state == lacksReceipt }

// Needs is what some checks lack. It can be reused.
type Needs struct{ hops []*bank.Charge }

// Add adds a check that Borrows.
func (n *Needs) Add(a *Answer) { n.hops = append(n.hops, &a.charge) }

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

// Borrow asks the bank for some needs, in one message, and empties them.
// It calls then once, within bank.HopTimeout. then must not block.
func (k *Checker) Borrow(n *Needs, then func()) {
	p := newParty(len(n.hops)+1, then)
	for _, charge := range n.hops {
		charge.Done = p.release
	}
	k.bank.Node.Hop(n.hops, k.bank.Now())
	clear(n.hops)
	n.hops = n.hops[:0]
	p.release() // last, since then may hand the needs to somebody else
}

// Resume goes on with a call, after Borrow. If it returns false the caller must go on to Wait.
func (k *Checker) Resume(c *Call, a *Answer) (done bool) {
	if k.nextPass(c, a); a.state != ready {
		return false
	}
	k.finishWait(c, a)
	return true
}
