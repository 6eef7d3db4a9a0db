package gate

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// An enforcement can wait only for the counts that the log knows to be somewhere. So from format 10, a call of a shadow limit is allowed
// only if a gate of the roster has its count, or the log has a notice that this process is in arrears (ledger/arrears.go).
// A front that reaches no gate, or a gate that the roster lacks, has its first calls wait for that. With no log to be had either, they get 503.
//
// A gate of the roster gives notice of its debts too, but has no call wait.

const (
	// A notice is good for noticeTerm, and is renewed when half of that is left. If its gate dies, the windows that begin within it lack counts.
	noticeTerm = 6 * time.Second
	// notedWithin is how long calls wait for the log. It is less than the longest waitMs, which proxies allow for.
	notedWithin = 900 * time.Millisecond
	// lookForNoteEvery is how often each of them looks.
	lookForNoteEvery = 10 * time.Millisecond
)

// A notice is what a gate wants the log to know of its arrears.
type notice struct {
	// until only rises. first is what it was when the gate last fell into arrears: a row from before that is about to be paid.
	first, until account.Time
	open         bool // the gate is in arrears, or about to be
	sent         bool // a keeper may have heard of it, and the log has yet to say that it is paid
	// Calls wait for the log until awaitedUntil, which is zero while it has the notice. Until heldUntil the notice stays open for them.
	awaitedUntil, heldUntil time.Duration
}

// extend makes the notice cover the present.
func (n *notice) extend(now clock.Instant) {
	at := account.TimeOf(now.Wall)
	if !n.open || n.until < at.Add(noticeTerm/2) {
		n.until = max(at.Add(noticeTerm), n.until+1)
	}
	if !n.open {
		n.open, n.first = true, n.until
	}
}

// isListed reports whether the log would know if this gate died with counts.
func (g *Gate) isListed() bool {
	table := g.quota.Table()
	return table.Deal().Latest().Find(table.Incarnation()) != nil || g.arrears.answersAsItStops.Load()
}

// needsNotice reports whether the gate may allow a shadow's calls only under a notice.
func (g *Gate) needsNotice() bool { return !g.quota.Table().Deal().BeforeFormat10() && !g.isListed() }

// underNotice runs allow if the log has the gate's notice, which is not called paid meanwhile. Otherwise it has one sent, and says until when to wait for that.
func (g *Gate) underNotice(now clock.Instant, allow func()) (noted bool, awaitUntil time.Duration) {
	g.arrears.noticeMu.Lock()
	defer g.arrears.noticeMu.Unlock()
	n, table := &g.arrears.notice, g.quota.Table()
	n.extend(now)
	n.heldUntil = now.Mono + 10*lookForNoteEvery
	row := table.Deal().ArrearsOf(table.Incarnation())
	if until := account.Time(row.GetUntil()); !row.GetPaid() && until >= n.first && account.TimeOf(now.Wall) < until {
		n.awaitedUntil = 0
		allow()
		return true, 0
	}
	if n.awaitedUntil == 0 {
		n.awaitedUntil = now.Mono + notedWithin
	}
	return false, n.awaitedUntil
}

// allowShadows runs allow if the gate may allow a call that no gate of the roster counts, and reports whether. Otherwise the call waits, or is refused.
func (g *Gate) allowShadows(a *Answer, mayWait bool, allow func()) bool {
	if !g.needsNotice() {
		allow()
		return true
	}
	noted, until := g.underNotice(a.At, allow)
	if !noted && mayWait && a.At.Mono < min(until, a.arrived+notedWithin) {
		a.state = lacksNotice
	} else if !noted {
		a.Reason, a.RetryAfter = policy.QuotaUnavailable, 1
	}
	return noted
}

func (a *Answer) hasShadow() bool {
	return slices.ContainsFunc(a.Limits, func(l policy.Limit) bool { return l.Shadow })
}

// awaitNotice decides a call afresh once the log knows of the gate, or has taken too long.
func (g *Gate) awaitNotice(c *Call, a *Answer) {
	for waits := true; waits; {
		time.Sleep(lookForNoteEvery)
		now := g.clock.Now()
		_, until := g.underNotice(now, func() {})
		waits = now.Mono < min(until, a.arrived+notedWithin) && g.needsNotice()
	}
	g.judgeAside(c, a)
	g.charge(a, true)
}

// dueNotice returns what the log has yet to note of the gate's arrears, or nil.
func (g *Gate) dueNotice() *nodev1.ArrearsRow {
	ar, table, now := g.arrears, g.quota.Table(), g.clock.Now()
	ar.noticeMu.Lock()
	defer ar.noticeMu.Unlock()
	n, grown := &ar.notice, ar.grown.Swap(false)
	owes := ar.calls.Load() > 0 || ar.dropped.Load() > 0
	if grown && owes {
		n.extend(now)
	} else if hasOwnCounts := g.front == nil && !g.isListed(); !owes && !hasOwnCounts && now.Mono >= n.heldUntil {
		n.open, n.awaitedUntil = false, 0
	}
	if !n.open && !n.sent {
		return nil
	}
	due := &nodev1.ArrearsRow{Incarnation: table.Incarnation(), Name: g.creds.Identity().Name, Until: int64(n.until), Paid: !n.open}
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
