package main

import (
	"math"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// This file has the adversary's moves as an operator, who puts limits and plans, weighs and retires regions, and reopens windows.

func (h *history) drawTerms(period book.Period, bucket bool) terms {
	t := terms{cost: pick[int64](h.world, 1, 1, 1, 1, 3, 10)}
	switch {
	case period == book.Open:
		t.limit, t.cost = h.amount(20), 1
	case bucket:
		t.limit = h.amount(300) * t.cost
		t.burst = max(2*t.limit/int64(period), t.cost) + (h.amount(200)-1)*t.cost
	case period.Fleeting():
		t.limit = h.amount(300)*t.cost + h.Int64N(t.cost)
	default:
		t.limit = h.amount(pick[int64](h.world, 300, 5000, 200_000))*t.cost + h.Int64N(t.cost)
	}
	return t
}

func (h *history) create(int) {
	a := &account{period: pick[book.Period](h.world, 1, 1, 2, 10, 20, 60, 3600, book.Month, book.Month, book.Forever, book.Forever), windows: map[book.Time]*tally{}}
	if a.bucket = h.chance(0.4); a.bucket {
		a.period = pick[book.Period](h.world, 1, 1, 1, 10, 60, 3600)
	}
	if a.shadow = h.chance(0.07); h.chance(0.25) && !a.isBalance() {
		a.subjects = map[subject]*account{}
	}
	h.drawHold(a)
	a.global = a.subjects != nil && a.period != book.Open && h.chance(0.5)
	t, planned, home := h.drawTerms(a.period, a.bucket), h.chance(0.3), h.someHome(0.2)
	h.log.submit(func() {
		a.id, a.created, a.epoch = h.log.ledger.NextID(), h.log.index(), h.log.epoch
		a.steps = []step{{terms: t, index: a.created, sealed: true}}
		spec := a.spec(t)
		if spec.Home = home; planned {
			a.slot = h.putPlan(a, t)
			spec.Slot = a.slot.number
		}
		h.log.ledger.Create(a.id, spec)
		if h.accounts = append(h.accounts, a); a.isBalance() {
			a.steps[0].limit = 0
			h.credit(a, t.limit)
		}
		h.tracef("%v is made, with the home %q", a, home)
	})
}

func (h *history) someHome(odds float64) string {
	if !h.chance(odds) {
		return ""
	}
	return regionName(h.IntN(len(h.gates)))
}

// change commits new terms, which are often near the old.
func (h *history) change(commit func(a *account, t terms)) {
	if len(h.accounts) == 0 {
		return
	}
	a := pick(h.world, h.accounts...)
	t := h.drawTerms(a.period, a.bucket)
	if old := a.latest(); h.chance(0.6) {
		t.cost, t.limit = old.cost, max(int64(float64(old.limit)*(0.3+1.4*h.Float64())), 1)
		if a.bucket {
			t.burst = max(int64(float64(old.burst)*(0.3+1.4*h.Float64())), 2*t.limit/int64(a.period), t.cost)
		}
	}
	h.log.submit(func() {
		if slices.Contains(h.accounts, a) {
			commit(a, t)
			h.tracef("%v is edited, with the cost %d", a, a.latest().cost)
		}
	})
}

// putPlan makes a plan for accounts that are like one.
func (h *history) putPlan(like *account, t terms) *plan {
	p := &plan{uint32(len(h.plans) + 1), like.kind(), t}
	h.log.ledger.PutSlot(p.number, like.spec(t))
	h.plans = append(h.plans, p)
	return p
}

// put gives an account terms, which are a plan's unless that is nil. It brings the account back if it was deleted.
func (h *history) put(a *account, t terms, p *plan, home string) {
	spec := a.spec(t)
	if a.slot, a.deleted, spec.Home = p, 0, home; p != nil {
		spec.Slot = p.number
	}
	h.log.ledger.Edit(a.id, spec)
	a.announce(h.log, t)
}

func (h *history) edit(int) {
	home := h.someHome(0.2)
	h.change(func(a *account, t terms) { h.put(a, t, nil, home) })
}

// changePlan moves an account to a new plan, or to one that it or another has been on.
func (h *history) changePlan(int) {
	h.change(func(a *account, t terms) {
		fitting := slices.DeleteFunc(slices.Clone(h.plans), func(p *plan) bool { return p.kind != a.kind() })
		if len(fitting) == 0 || h.chance(0.4) {
			fitting = []*plan{h.putPlan(a, t)}
		}
		p := pick(h.world, fitting...)
		h.put(a, p.terms, p, "")
	})
}

func (h *history) editPlan(int) {
	h.change(func(edited *account, t terms) {
		p := edited.slot
		if p == nil {
			return
		}
		p.terms = t
		h.log.ledger.PutSlot(p.number, edited.spec(t))
		for _, a := range h.accounts {
			if a.slot == p {
				a.announce(h.log, t)
			}
		}
	})
}

// deleteOne deletes a limit, and soon puts it back as it was or with other terms.
func (h *history) deleteOne(int) {
	h.change(func(a *account, t terms) {
		h.log.ledger.Delete(a.id)
		a.deleted = h.log.index()
		h.after(h.spell(), func() {
			h.log.submit(func() {
				if a.deleted != 0 && slices.Contains(h.accounts, a) {
					h.put(a, pick(h.world, t, a.latest()), nil, "")
				}
			})
		})
	})
}

// toggleShadow enforces a shadow, or makes one of a limit. That is only the policy's business, and the book is not told.
func (h *history) toggleShadow(int) {
	h.change(func(a *account, _ terms) { a.shadow = !a.shadow })
}

// reopen grants units in a long window, in place of a region's or of none. Whether any have been lost is the operator's affair.
func (h *history) reopen(region int) {
	h.change(func(a *account, t terms) {
		b := h.log.ledger.Book()
		if !b.Account(a.id).IsLong() {
			return
		}
		w, fromZero := a.period.At(h.log.time), h.chance(0.3)
		grant := &nodev1.WindowGrant{Account: a.id, Created: a.created, WindowEnd: int64(w.End), Lost: pick(h.world, 0, t.limit/10), Forgiven: t.limit / 2}
		for _, held := range b.Statement(a.id, w).Holdings {
			if held.Region == regionName(region) && h.chance(0.5) {
				grant.Lines = append(grant.Lines, &nodev1.Move{Line: uint32(held.Line), Replaced: held.Left(), Deposited: held.Deposited})
			}
		}
		granted := h.log.ledger.Grant(&nodev1.Grants{Grants: []*nodev1.WindowGrant{grant}, FromZero: fromZero}, math.MaxUint64)
		a.tally(w).isReplacing = a.tally(w).isReplacing || len(grant.Lines) > 0
		a.noteReopening(h.log.index(), w, granted, fromZero || b.FollowsAnEpoch())
	})
}

// retire stops a region's gates and waits for its bank to wind up, as a keeper does. Then it brings the region back.
func (h *history) retire(region int) {
	const patience = 20 * time.Second
	if h.retiring[region] {
		return
	}
	h.retiring[region] = true
	name, deadline := regionName(region), h.now+patience
	isSaved := false
	h.log.submit(func() { h.log.ledger.SetRetiring(name, true); isSaved = true })
	var look func()
	look = func() {
		for _, p := range h.where(func(p *process) bool { return p.region == region && p.role != keeper }) {
			if h.log.ledger.Book().IsRetiring(name) {
				h.stopCleanly(p, false)
			}
		}
		if (!isSaved || h.log.post(region).HasUnits()) && h.now < deadline {
			h.after(200*time.Millisecond, look)
			return
		}
		h.forfeits = h.forfeits || h.now >= deadline
		h.log.submit(func() {
			h.log.ledger.EndLine(name)
			h.log.ledger.SetRetiring(name, false)
		})
		h.after(h.spell(), func() {
			h.retiring[region] = false
			h.start(region, gate)
		})
	}
	h.after(commitTime, look)
}

func (h *history) declare(int) {
	home := h.someHome(0.8)
	h.change(func(a *account, _ terms) { h.log.ledger.SetHome(a.id, home) })
}

func (h *history) weigh(region int) {
	weight := pick[uint8](h.world, 0, 1, 1, 2, 10)
	h.log.submit(func() { h.log.ledger.SetWeight(regionName(region), weight) })
}
