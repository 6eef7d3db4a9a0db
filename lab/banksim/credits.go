package main

import (
	"maps"
	"slices"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// This file has the adversary's moves for prepaid balances. The judge takes a balance for a window whose limit is the sum of
// the grants that stand, which it adds up by itself.

func (a *account) isBalance() bool { return a.period == book.Forever }

// someBalance commits a change of one.
func (h *history) someBalance(commit func(a *account)) {
	balances := slices.DeleteFunc(slices.Clone(h.accounts), func(a *account) bool { return !a.isBalance() })
	if len(balances) == 0 {
		return
	}
	a := pick(h.world, balances...)
	h.log.submit(func() {
		if slices.Contains(h.accounts, a) {
			commit(a)
			h.tracef("%v has the grants %v", a, a.grants)
		}
	})
}

func (h *history) grant(int) {
	calls := h.amount(pick[int64](h.world, 30, 300, 5000, 200_000))
	h.someBalance(func(a *account) { h.credit(a, calls*a.latest().cost) })
}

func (h *history) credit(a *account, units int64) {
	h.log.ledger.Credit(a.id, units)
	a.grants = append(slices.Clip(a.grants), units)
	a.noteCredit(h.log, units)
}

func (h *history) cancelGrant(int) {
	which := h.IntN(1 << 20)
	h.someBalance(func(a *account) {
		if len(a.grants) > 0 {
			i := which % len(a.grants)
			h.log.ledger.Cancel(a.id, a.grants[i])
			a.noteCredit(h.log, -a.grants[i])
			a.grants = slices.Delete(slices.Clone(a.grants), i, i+1)
		}
	})
}

// noteCredit notes a change of a balance. It needs no seal, since no node that lacks it has a later horizon than the log's.
func (a *account) noteCredit(l *log, units int64) {
	t := a.latest()
	t.limit += units
	a.steps = append(a.steps, step{terms: t, index: l.index(), known: l.wall(), from: max(l.horizon, l.time.Add(book.Lead)) + 1, sealed: true})
}

// restoreBalance leaves a balance only what is granted, or reopened, from now on. Gates of the lost history go on with what that had.
func (a *account) restoreBalance(l *log, backedUp *account) {
	lost := *a
	lost.windows, a.windows = maps.Clone(a.windows), map[book.Time]*tally{}
	t := backedUp.latest()
	t.limit = 0
	a.lostHistory, a.grants, a.steps = &lost, backedUp.grants, []step{{terms: t, index: l.index(), sealed: true}}
}

// payer returns the account against which a gate's call is judged.
func (a *account) payer(p *process, l *log) *account {
	if a.lostHistory != nil && p.epoch < l.epoch {
		return a.lostHistory
	}
	return a
}
