package gate

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// An enforcement can wait only for the counts that the log knows to be somewhere. So from format 10, a call of a shadow limit is allowed
// only if a gate of the roster has its count, or the log has a notice that this process is in arrears (ledger/arrears.go).
// A front that reaches no gate, or a gate that the roster lacks, has its first calls wait for that. With no log to be had either, they get 503.
//
// The roster answers only for tenants' counts. So a gate of the roster has calls wait too, before it owes a subject's.

const (
	// A notice is good for noticeTerm, and is renewed when half of that is left. If its gate dies, the windows that begin within it lack counts.
	noticeTerm = 6 * time.Second
	// notedWithin is how long calls wait for the log. It is less than the longest waitMs, which proxies allow for.
	notedWithin = 900 * time.Millisecond
	// lookForNoteEvery is how often each of them looks.
	lookForNoteEvery = 10 * time.Millisecond
	// noticeHeldFor is how long after a call has looked a notice stays open, though nothing is owed.
	noticeHeldFor = 10 * lookForNoteEvery
)

// A notice is what a gate wants the log to know of its arrears.
type notice struct {
	// until only rises. first is what it was when the gate last fell into arrears: a row from before that is about to be paid.
	first, until account.Time
	accounts     []uint32 // as ledger.JoinAccounts has them; replaced and never edited
	open         bool     // the gate is in arrears, or about to be
	sent         bool     // a keeper may have heard of it, and the log has yet to say that it is paid
	// Calls wait for the log until awaitedUntil, which is zero once that has the notice whose time is awaited. Until heldUntil the notice stays open for them.
	awaited                 account.Time
	awaitedUntil, heldUntil time.Duration
}

// extend makes the notice cover the present, and some accounts.
func (n *notice) extend(now clock.Instant, accounts []uint32) {
	at := account.TimeOf(now.Wall)
	if n.open && n.until >= at.Add(noticeTerm/2) && namesAll(n.accounts, accounts) {
		return
	}
	if n.until = max(at.Add(noticeTerm), n.until+1); !n.open {
		n.open, n.first, n.accounts = true, n.until, accounts
	}
	n.accounts = ledger.JoinAccounts(n.accounts, accounts)
}

func namesAll(named, accounts []uint32) bool {
	return !slices.ContainsFunc(accounts, func(id uint32) bool { return !ledger.NamesAccount(named, id) })
}

// isListed reports whether the log would know if this gate died with counts.
func (g *Gate) isListed() bool {
	table := g.quota.Table()
	return table.Deal().Latest().Find(table.Incarnation()) != nil || g.arrears.answersAsItStops.Load()
}

// needsNotice reports whether the gate may allow a shadow's calls only under a notice.
func (g *Gate) needsNotice() bool { return !g.quota.Table().Deal().BeforeFormat10() && !g.isListed() }

// needsNoticeFor reports whether the gate may owe a call's counts only under a notice.
func (g *Gate) needsNoticeFor(a *Answer) bool {
	hasSubjects, _ := a.subjectLimits()
	return g.needsNotice() || hasSubjects && !g.quota.Table().Deal().BeforeFormat10()
}

// isNoted reports whether the log has a notice that covers a call. If not it has one sent, and says until when to wait for that.
// The caller holds noticeMu, so that the notice is not called paid before the call is among the debts.
func (g *Gate) isNoted(a *Answer, now clock.Instant) (noted bool, awaitUntil time.Duration) {
	n, table := &g.arrears.notice, g.quota.Table()
	if !n.open && g.arrears.stopping.Load() && g.front != nil { // it would have no time to pay
		return false, 0
	}
	var shadows []uint32
	for i := range a.Limits {
		if a.Limits[i].Shadow {
			shadows = append(shadows, a.Limits[i].Account)
		}
	}
	n.extend(now, shadows)
	n.heldUntil = now.Mono + noticeHeldFor
	row := table.Deal().ArrearsOf(table.Incarnation())
	stands := !row.GetPaid() && account.Time(row.GetUntil()) >= max(n.first, account.TimeOf(now.Wall)+1)
	if account.Time(row.GetUntil()) >= n.awaited {
		n.awaitedUntil = 0
	}
	if stands && namesAll(row.Accounts, shadows) {
		// An enforcement that came before the notice does not wait for it. The call is about to be decided by that.
		return !slices.ContainsFunc(shadows, g.isEnforced), a.arrived + notedWithin
	}
	if n.awaitedUntil == 0 {
		n.awaited, n.awaitedUntil = n.until, now.Mono+notedWithin
	}
	return false, min(n.awaitedUntil, a.arrived+notedWithin)
}

// isEnforced goes by the table, which has an edit before the policy does.
func (g *Gate) isEnforced(id uint32) bool {
	own, _ := g.quota.Table().Quote(id)
	return own.Quoted && !own.Shadow
}

// underNotice runs owe, under noticeMu, if the gate may owe a call's counts. If not, it says until when to wait for that.
func (g *Gate) underNotice(a *Answer, now clock.Instant, owe func()) (ran bool, awaitUntil time.Duration) {
	g.arrears.noticeMu.Lock()
	defer g.arrears.noticeMu.Unlock()
	if ran = !g.needsNoticeFor(a); !ran {
		ran, awaitUntil = g.isNoted(a, now)
	}
	if ran {
		owe()
	}
	return ran, awaitUntil
}

// allowShadows is underNotice, for a call that has not been paid for. If allow is not run the call waits, or is refused.
func (g *Gate) allowShadows(a *Answer, mayWait bool, allow func()) (allowed bool) {
	allowed, until := g.underNotice(a, a.At, allow)
	switch {
	case allowed:
	case mayWait && a.At.Mono < until:
		a.state = lacksNotice
	default:
		a.Reason, a.RetryAfter = policy.QuotaUnavailable, 1
	}
	return allowed
}

func (a *Answer) hasShadow() bool {
	return slices.ContainsFunc(a.Limits, func(l policy.Limit) bool { return l.Shadow })
}

// awaitNotice decides a call afresh once the log knows of the gate, or has taken too long.
func (g *Gate) awaitNotice(c *Call, a *Answer) {
	isOutdated := func(l policy.Limit) bool { return l.Shadow && g.isEnforced(l.Account) }
	for waits := true; waits; {
		time.Sleep(lookForNoteEvery)
		now := g.clock.Now()
		mayOwe, until := g.underNotice(a, now, func() {})
		waits = !mayOwe && now.Mono < until && !slices.ContainsFunc(a.Limits, isOutdated)
	}
	g.judgeAside(c, a)
	g.charge(a, true)
}

// dueNotice returns what the log has yet to note of the gate's arrears, or nil.
func (g *Gate) dueNotice() *nodev1.ArrearsRow {
	ar, table, now := g.arrears, g.quota.Table(), g.clock.Now()
	ar.noticeMu.Lock()
	defer ar.noticeMu.Unlock()
	n, owes := &ar.notice, ar.calls.Load() > 0 || ar.dropped.Load() > 0
	if hasOwnCounts := g.front == nil && !g.isListed(); !owes && !hasOwnCounts && now.Mono >= n.heldUntil {
		n.open, n.awaitedUntil = false, 0
	}
	if !n.open && !n.sent {
		return nil
	}
	due := &nodev1.ArrearsRow{Incarnation: table.Incarnation(), Name: g.creds.Identity().Name, Until: int64(n.until), Paid: !n.open, Accounts: n.accounts}
	if !table.Deal().TakesNotice(due, account.TimeOf(now.Wall)) {
		n.sent = n.sent && n.open
		return nil
	}
	n.sent = true
	return due
}

// hasNoticeOut reports whether the log may take the gate to be in arrears.
func (g *Gate) hasNoticeOut() bool {
	g.arrears.noticeMu.Lock()
	defer g.arrears.noticeMu.Unlock()
	return g.arrears.notice.sent
}
