package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// This file has gates and fronts send their charges to owners, with the real package hop.
//
// The audit counts a charge when the owner pays it, whether or not its receipt arrives. Since a storm hides most
// overspending, each charge is also checked by itself: at the owner in paid, and at the sender in conclude.

// The first of these accounts retires in playHop, and the second gets its ID.
const retiring, inheriting = 5, 6

// playHop is playQuota with fronts, in which lanes between gates also stall and break, and gates lose their feeds.
func (w *world) playHop() {
	w.hops = true
	w.addGates(0, 0, 2)
	for _, region := range []int{0, 2} {
		g := &gate{process: w.newProcess(fmt.Sprintf("r%d/front", region), region), front: true}
		w.gates = append(w.gates, g)
		g.start()
	}
	w.startQuota()
	if w.chance(0.25) {
		w.passAnIDOn()
		return
	}
	w.put(w.working(), 0, 60, 3)
	w.put(w.working(), 2, 1500, 1)
	w.vex()
	w.wait(6 * time.Second)
	w.quotaStorm()
}

func (w *world) vex() {
	if w.calm {
		return
	}
	switch g := pick(w, w.gates); w.rand.IntN(6) {
	case 0:
		w.note("charges stall", g.name)
		g.stalledUntil = w.now + w.awhile()
	case 1:
		for _, l := range g.quota.lanes {
			l.end()
		}
	case 2:
		w.note("a gate hears no keeper", g.name)
		g.deafUntil = w.now + w.awhile()
	case 3:
		w.upsetGate()
	case 4:
		w.editLimit()
	case 5:
		g.pausesAfterWrite = true
	}
	w.after(w.between(0, 500*time.Millisecond), w.vex)
}

// passAnIDOn holds up a tenant's charges until its account has retired, and another tenant's has the same ID.
func (w *world) passAnIDOn() {
	const retiresWithin = 6 * time.Second // the store waits for minutes, which would take long to play
	w.quota.calling = []int{accounts[retiring].tenant}
	w.put(w.working(), retiring, 100, 1)
	w.wait(5 * time.Second)
	for _, g := range w.gates {
		g.stalledUntil = w.now + retiresWithin + 4*time.Second
	}
	w.wait(hop.Timeout)
	w.deleteLimit(w.working(), retiring)
	w.wait(retiresWithin)
	w.quota.ids[inheriting] = w.quota.ids[retiring]
	w.put(w.working(), inheriting, 100, 1)
	w.note("an ID is used again")
	w.wait(5 * time.Second)
}

// A sentCall is a call whose charge has gone to another gate.
type sentCall struct {
	hop.Errand
	limits []*limit
	paid   bool // by the owner
}

// A chargeLane is one connection. It delivers in order, until it ends.
type chargeLane struct {
	from, to  *node
	sender    hop.Sender
	unsent    []*sentCall
	out, back line
	ended     bool
}

// sendCharge reports whether it has sent a call's charge. A fifth go astray, as they would by an old roster.
func (g *gate) sendCharge(tenant int, limits []*limit) bool {
	w, q := g.w, g.quota
	deal, now := q.Table.Deal(), q.Now()
	region, ok := deal.Latest().RegionNamed(fmt.Sprint("r", g.region))
	if !ok {
		return false
	}
	c := &sentCall{limits: limits}
	c.Begin(q.Table)
	c.Version, c.LeasedUntil, c.Bill, c.Wake = g.version, g.lease.Until(), new(grant.Bill), func() { g.conclude(c) }
	for _, l := range limits {
		c.Add(q.Table, hop.Item{Item: grant.Item{Account: w.quota.ids[l.account]}})
	}
	for owner := range deal.Owners(region, account.ShardOf(fmt.Sprint(tenant)), account.TimeOf(now.Wall)) {
		if w.chance(0.2) {
			continue
		} else if owner.Incarnation == q.Table.Incarnation() {
			return false
		}
		if l := q.laneTo(w.nodes[owner.Incarnation].Host.(*node)); l != nil && l.sender.Add(&c.Errand, now.Mono) {
			l.unsent = append(l.unsent, c)
			g.after(w.between(0, callEvery), l.write)
			return true
		}
	}
	return false
}

func (n *node) laneTo(to *node) *chargeLane {
	n.lanes = slices.DeleteFunc(slices.Clone(n.lanes), func(l *chargeLane) bool { return l.ended })
	if i := slices.IndexFunc(n.lanes, func(l *chargeLane) bool { return l.to == to }); i >= 0 {
		return n.lanes[i]
	} else if !to.running() {
		return nil
	}
	n.lanes = append(n.lanes, &chargeLane{from: n, to: to})
	return n.lanes[len(n.lanes)-1]
}

func (g *gate) expireCharges() {
	for _, l := range g.quota.lanes {
		wake(l.sender.Expire(g.mono(), nil))
	}
}

func wake(errands []*hop.Errand) {
	for _, e := range errands {
		e.Wake()
	}
}

// end leaves what has been written on its way.
func (l *chargeLane) end() {
	l.from.process.handle(func() {
		l.ended = true
		wake(l.sender.GiveUp(nil))
	})
}

// carry takes a message to one end of the lane. Its sender's stall holds it up.
func (l *chargeLane) carry(from, to *node, way *line, arrive func()) {
	w := to.process.w
	w.after(way.wait(w.now, max(from.gate.stalledUntil-w.now, 0)+w.between(0, 3*time.Millisecond)), func() {
		to.process.handle(func() {
			if to.current() == to {
				arrive()
			}
		})
	})
}

func (l *chargeLane) write() {
	for {
		message := l.sender.Next()
		if message == nil {
			return
		}
		// Any that were given up before they could be written are not in the message.
		calls := slices.DeleteFunc(l.unsent, func(c *sentCall) bool { return c.Result == hop.Declined })
		l.unsent = nil
		l.carry(l.from, l.to, &l.out, func() {
			var receipts []byte
			for _, c := range calls {
				charge := new(hop.Charge)
				rest, err := charge.Read(message)
				must(err)
				message, receipts = rest, l.answer(receipts, charge, c, true)
			}
			l.reply(receipts)
		})
		if g := l.from.gate; g.pausesAfterWrite && !g.w.calm {
			g.w.note("pause with a charge out", g.name)
			g.pausesAfterWrite, g.paused = false, true
			g.w.after(g.w.between(0, 4*time.Second), g.resume)
		}
	}
}

func (l *chargeLane) reply(receipts []byte) {
	l.carry(l.to, l.from, &l.back, func() {
		if !l.ended {
			woken, err := l.sender.Receive(receipts, l.from.process.mono(), nil)
			must(err)
			wake(woken)
			l.write()
		}
	})
}

// answer is the owner's part. It knows the call only so as to judge what it has paid.
func (l *chargeLane) answer(receipts []byte, charge *hop.Charge, c *sentCall, mayWait bool) []byte {
	g, q := l.to.gate, l.to
	if q.Leaving || !charge.Admissible(q.Table, g.lease.Until(), g.mono()) {
		return hop.AppendReceipt(receipts, charge.ID, hop.Declined, nil)
	}
	var items []grant.Item
	for _, item := range charge.Items {
		items = append(items, item.Item)
	}
	var bill grant.Bill
	before := g.spentOn(items)
	if q.Table.ChargeItems(items, q.Now(), mayWait, &bill); bill.Outcome == grant.Paid {
		g.paid(c, before, g.spentOn(items))
		g.w.allowed(g, c.limits, bill.Lines)
	}
	if !g.askForUnits(&bill) {
		return hop.AppendReceipt(receipts, charge.ID, hop.Billed, &bill)
	}
	g.after(pick(g.w, []time.Duration{retryAfter, retryAfter, 5 * hop.Timeout}), func() { l.reply(l.answer(nil, charge, c, false)) })
	return hop.AppendReceipt(receipts, charge.ID, pick(g.w, []hop.Result{hop.Soon, hop.Later}), nil)
}

func (g *gate) spentOn(items []grant.Item) (spent []int64) {
	spent = make([]int64, len(items))
	for i, item := range items {
		if a := g.quota.Table.Terms(item.Account); a != nil {
			spent[i] = g.quota.Table.Holding(item.Account, a.Period.At(account.TimeOf(g.wall()))).Spent
		}
	}
	return spent
}

// paid checks a charge that an owner has paid, given what it had spent of each account before and after.
func (g *gate) paid(c *sentCall, before, after []int64) {
	w := g.w
	c.paid = true
	w.covers(g.name+", as an owner,", g.version, w.now-2*time.Second)
	for i, l := range c.limits {
		if g.quota.Table.Account(c.Items[i].Account).Shard != account.ShardOf(fmt.Sprint(accounts[l.account].tenant)) {
			w.fail("bounded: %s charged a call of account %d to another tenant", g.name, l.account)
		} else if after[i]-before[i] < int64(l.cost) {
			w.fail("bounded: %s took %d of account %d for a call that costs %d", g.name, after[i]-before[i], l.account, l.cost)
		}
	}
}

// conclude is the sender's part, each time that an errand is woken.
func (g *gate) conclude(c *sentCall) {
	switch w := g.w; {
	case c.Result != hop.Billed:
		w.tally[[...]string{hop.Later: "a charge waits", hop.Declined: "a charge is declined", hop.Lost: "a charge is lost"}[c.Result]]++
	case c.Bill.Outcome != grant.Paid:
		w.tally["refusal"]++
	case !c.Stands(g.mono()):
		w.tally["a receipt outlives its lease"]++
	case !c.paid:
		w.fail("bounded: %s allowed a call that no owner had paid for", g.name)
	default:
		w.tally["a receipt allows a call"]++
		w.covers(g.name+", with a receipt,", c.Version, w.now-2*time.Second)
	}
}
