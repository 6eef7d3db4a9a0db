package gate

import (
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/tollgate/tollgate/internal/gate/courier"
	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file charges the calls that other gates have decided. Each becomes an Answer with only its limits filled in,
// and so is charged, waits and is held by the same code as the gate's own calls. The sender counts it for usage.

// A guest is another gate's call.
type guest struct {
	Answer
	charge hop.Charge // without its items
}

var spareGuests = sync.Pool{New: func() any { return new(guest) }}

func (a *Answer) isGuest() bool { return a.visit != nil }

// take puts a charge into the gate's terms.
func (v *guest) take(g *Gate, c *hop.Charge, now clock.Instant) {
	if v.gate != g {
		v.gate, v.visit = g, &v.charge
	}
	v.charge.ID, v.charge.Epoch, v.charge.Edited = c.ID, c.Epoch, c.Edited
	v.Version, v.Needs, v.arrived, v.lacked, v.Limits = c.Version, c.Edited, now.Mono-c.Waited, 0, v.Limits[:0]
	for i := range c.Items {
		item := &c.Items[i]
		v.Limits = append(v.Limits, policy.Limit{Account: item.Account, Slot: item.Slot, Shadow: item.Shadow, PerSubject: item.PerSubject, WaitMs: item.WaitMs})
	}
	v.items = v.items[:0]
	for i := range c.Items {
		v.items = append(v.items, c.Items[i].Item)
	}
}

// admit is judge, for a guest. It lets one be charged while this gate has a lease, and every edit of its limits that the sender had.
func (g *Gate) admit(a *Answer, view *view, now clock.Instant) {
	switch a.At, a.RetryAfter = now, 0; {
	case !g.admits(a.visit, view, now):
		a.Reason = policy.Stale
	case view.policy.Version() < a.visit.Edited:
		a.Reason = policy.VersionAhead
	default:
		a.Reason = policy.Allowed
	}
}

func (g *Gate) admits(c *hop.Charge, view *view, now clock.Instant) bool {
	return c.Admissible(g.quota.Table(), view.until, now.Mono) && !g.guests.closed.Load()
}

func (v *guest) answer(d *courier.Desk) {
	result := hop.Billed
	if reachedTable := v.Reason == policy.Allowed || v.bill.Outcome != grant.Paid; !reachedTable {
		result = hop.Declined
	}
	d.Answer(v.charge.ID, result, &v.bill)
}

// guests lets a gate that stops make sure that no guest spends what it hands over.
type guests struct {
	call Call // what every guest that waits is taken to have asked for

	closed  atomic.Bool
	door    sync.RWMutex   // read-locked while charges are answered, and so while waiting is added to
	waiting sync.WaitGroup // the guests that wait, until their last charge
}

// close returns once no guest can be charged any more.
func (gs *guests) close() {
	gs.door.Lock()
	gs.closed.Store(true)
	gs.door.Unlock()
	gs.waiting.Wait()
}

// newReception returns what answers the charges of one lane.
func (g *Gate) newReception() func(*courier.Desk, []hop.Charge) {
	var needs Needs
	var accounts []uint32
	var subjects []grant.Item
	return func(d *courier.Desk, charges []hop.Charge) {
		accounts, subjects = accounts[:0], subjects[:0]
		for i := range charges {
			for j := range charges[i].Items {
				item := &charges[i].Items[j].Item
				if accounts = append(accounts, item.Account); item.PerSubject {
					subjects = append(subjects, *item)
				}
			}
		}
		g.guests.door.RLock()
		defer g.guests.door.RUnlock()
		view, now, v := g.mirror.view.Load(), g.clock.Now(), spareGuests.Get().(*guest)
		g.quota.Table().Prefetch(accounts, now)
		if g.quota.Subjects().IsLarge() {
			g.quota.Subjects().Prefetch(subjects)
		}
		var borrowers []*guest
		for i := range charges {
			if charges[i].Overdue(account.TimeOf(now.Wall), g.quota.Table().Tolerance()) {
				d.Answer(charges[i].ID, hop.Declined, nil)
				continue
			}
			v.take(g, &charges[i], now)
			if g.admit(&v.Answer, view, now); !g.receive(v, d) {
				continue
			}
			if v.Borrows() {
				d.Answer(v.charge.ID, hop.Soon, nil)
				needs.Add(&v.Answer)
				borrowers = append(borrowers, v)
			} else {
				g.keep(v, d)
			}
			v = spareGuests.Get().(*guest)
		}
		if spareGuests.Put(v); len(borrowers) > 0 {
			g.borrowFor(borrowers, &needs, d)
		}
	}
}

// receive charges a guest. It gives it its receipt, or else a place in which it stays to wait.
func (g *Gate) receive(v *guest, d *courier.Desk) (stays bool) {
	a := &v.Answer
	if g.proceed(&g.guests.call, a, true); a.state != ready {
		if stays = g.takeGuestsPlace(a); !stays {
			g.chargeAtOnce(a)
		}
	}
	if !stays {
		v.answer(d)
	}
	return stays
}

// hasEnforced reports whether a guest was decided under a shadow that is no longer one.
// It must be decided again: this gate may have told the others all that it owes for the shadow's calls.
func (g *Gate) hasEnforced(items []grant.Item) bool {
	for i := range items {
		if item := &items[i]; item.Shadow && g.isEnforced(item.Account) && !g.takesLateCount(item, g.clock.Now()) {
			return true
		}
	}
	return false
}

// borrowFor has some guests wait together for loans.
func (g *Gate) borrowFor(borrowers []*guest, needs *Needs, d *courier.Desk) {
	resume := func() {
		for _, v := range borrowers {
			deadline := g.unitsDeadline(&v.Answer, grant.LoanTimeout)
			g.admit(&v.Answer, g.mirror.view.Load(), g.clock.Now())
			if g.proceed(&g.guests.call, &v.Answer, v.At.Mono < deadline); v.state != ready {
				g.keep(v, d)
			} else {
				g.seeOff(v, d)
			}
		}
		d.Flush()
	}
	g.Borrow(needs, func() { go resume() })
}

// keep has a guest wait by itself.
func (g *Gate) keep(v *guest, d *courier.Desk) {
	d.Answer(v.charge.ID, hop.Later, nil)
	go func() {
		g.await(&g.guests.call, &v.Answer)
		g.seeOff(v, d)
		runtime.Gosched() // so that others may add to the write
		d.Flush()
	}()
}

// seeOff answers a guest that has waited.
func (g *Gate) seeOff(v *guest, d *courier.Desk) {
	g.leavePlace(&v.Answer)
	g.guests.waiting.Done()
	v.answer(d)
	spareGuests.Put(v)
}

// takeGuestsPlace is takePlace for a guest, whose first account stands for its tenant.
func (g *Gate) takeGuestsPlace(a *Answer) (ok bool) {
	if a.place, ok = g.guests.call.Places.take(strconv.Itoa(int(a.Limits[0].Account))); ok {
		g.waiting.Add(1)
		g.guests.waiting.Add(1)
	}
	return ok
}
